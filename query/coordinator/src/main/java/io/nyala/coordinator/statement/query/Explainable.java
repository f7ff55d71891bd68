package io.nyala.coordinator.statement.query;

import io.nyala.coordinator.driver.Plan;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.runtime.history.AttemptProfile;

/** A command whose plan EXPLAIN can show. */
public interface Explainable extends Command {
    Plan getPlan(StatementContext context);

    /** Runs the plan with all its effects, and discards its rows. */
    AttemptProfile runProfiled(StatementContext context);
}
