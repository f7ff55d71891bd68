package io.nyala.coordinator.driver;

import io.nyala.optimizer.PlannedQuery;
import io.nyala.runtime.attempt.QueryOutcome;

/** Supplies the plan for each round of a QueryDriver. All are on the statement's snapshot. */
interface PlanBinder {
    /** Returns the plan to run next, with its files. It may run further queries. */
    PlannedQuery bindPlan();

    /** Returns whether bindPlan has another plan, now that outcome has ended the last one. */
    default boolean revisePlan(QueryOutcome outcome) {
        return false;
    }
}
