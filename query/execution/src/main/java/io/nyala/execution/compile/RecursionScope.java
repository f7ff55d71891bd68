package io.nyala.execution.compile;

import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.join.JoinBuild;
import io.nyala.plan.PlanNode;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the step of a recursive query reads without computing it: the work tables, and the results of the subplans and
 * join builds that are the same in every iteration. The last two are keyed by node identity.
 */
record RecursionScope(
        Map<Integer, SpillableRows> workTables,
        IdentityHashMap<PlanNode, SpillableRows> storedRows,
        IdentityHashMap<PlanNode, JoinBuild> joinBuilds) {
    static final RecursionScope NONE =
            new RecursionScope(new HashMap<>(), new IdentityHashMap<>(), new IdentityHashMap<>());

    RecursionScope copyScope() {
        return new RecursionScope(
                new HashMap<>(workTables), new IdentityHashMap<>(storedRows), new IdentityHashMap<>(joinBuilds));
    }

    SpillableRows getWorkTable(int workTableId) {
        return Objects.requireNonNull(workTables.get(workTableId), "a WorkTableScan is outside its RecursiveUnion");
    }

    @Nullable
    SpillableRows findRows(PlanNode node) {
        return storedRows.get(node);
    }

    @Nullable
    JoinBuild findJoinBuild(PlanNode node) {
        return joinBuilds.get(node);
    }
}
