package io.nyala.coordinator.statement;

import io.nyala.coordinator.attempt.AttemptProfile;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.StatementContext;

/** A command whose plan EXPLAIN can show. */
interface Explainable extends Command {
    StatementContext.Plan getPlan(StatementContext context);

    /** Runs the plan with all its effects, and discards its rows. */
    AttemptProfile runProfiled(StatementContext context);
}
