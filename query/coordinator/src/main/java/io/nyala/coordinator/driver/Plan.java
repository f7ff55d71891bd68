package io.nyala.coordinator.driver;

import io.nyala.coordinator.system.SnapshotScope;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.planner.AdaptivePlanner;
import io.nyala.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/** A plan with the scope that it was made in. */
public record Plan(
        SnapshotScope scope,
        PlannedQuery query,
        PlanNode analyzedRoot,
        @Nullable AdaptivePlanner planner) {
    /** Creates a plan that is never revised. */
    public Plan(SnapshotScope scope, PlannedQuery query, PlanNode analyzedRoot) {
        this(scope, query, analyzedRoot, null);
    }
}
