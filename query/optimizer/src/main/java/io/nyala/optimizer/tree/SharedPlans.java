package io.nyala.optimizer.tree;

import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The subplans of a statement that are computed once and read by several SharedScans. Before fragmentation, the sharedId
 * of a scan is an index in this table, and its columnIndexes refer to the columns that the subplan had when it was added.
 */
public final class SharedPlans {
    private final List<PlanNode> plans = new ArrayList<>();
    private final List<List<Column>> columnLists = new ArrayList<>();
    private final Map<Integer, List<Column>> preferredKeysById = new HashMap<>();

    private final Set<Integer> optionalIds = new HashSet<>();

    /** Returns the sharedId of plan. */
    public int addPlan(PlanNode plan) {
        plans.add(plan);
        columnLists.add(plan.getOutputColumns());
        return plans.size() - 1;
    }

    /** Adds plan, and returns a scan with the same outputs. */
    public SharedScan sharePlan(PlanNode plan) {
        return createScan(addPlan(plan), plan.getOutputColumns());
    }

    /** Records that a copy of the plan gives the same rows, so that its scans may be replaced by copies. */
    public void markOptional(int sharedId) {
        optionalIds.add(sharedId);
    }

    public boolean isOptional(int sharedId) {
        return optionalIds.contains(sharedId);
    }

    public PlanNode getPlan(int sharedId) {
        return plans.get(sharedId);
    }

    /** plan must emit every column that a scan still reads, in any order. */
    public void replacePlan(int sharedId, PlanNode plan) {
        plans.set(sharedId, plan);
    }

    /** Asks that the plan be partitioned by keys, some of its outputs, if it needs a shuffle anyway. */
    public void setPreferredKeys(int sharedId, List<Column> keys) {
        preferredKeysById.put(sharedId, keys);
    }

    public List<Column> getPreferredKeys(int sharedId) {
        return preferredKeysById.getOrDefault(sharedId, List.of());
    }

    /** Returns a scan of all columns, as outputs. */
    public static SharedScan createScan(int sharedId, List<Column> outputs) {
        return new SharedScan(
                sharedId, outputs, IntStream.range(0, outputs.size()).boxed().toList());
    }

    /** Returns the column of the shared plan for each output of scan. */
    public List<Column> getSourceColumns(SharedScan scan) {
        return Plans.mapList(scan.columnIndexes(), columnLists.get(scan.sharedId())::get);
    }

    /** Returns the ids of the plans that root reads, directly or not. Each comes after those that it reads. */
    public List<Integer> listReadIds(PlanNode root) {
        if (plans.isEmpty()) {
            return List.of();
        }
        Set<Integer> sharedIds = new LinkedHashSet<>();
        collectReadIds(root, sharedIds);
        return List.copyOf(sharedIds);
    }

    /** Applies rewriter to every plan that root reads, and then to root. */
    public PlanNode rewritePlans(PlanNode root, UnaryOperator<PlanNode> rewriter) {
        for (int sharedId : listReadIds(root)) {
            plans.set(sharedId, rewriter.apply(plans.get(sharedId)));
        }
        return rewriter.apply(root);
    }

    private void collectReadIds(PlanNode root, Set<Integer> sharedIds) {
        for (SharedScan scan : PlanTraversal.findNodes(root, SharedScan.class)) {
            if (!sharedIds.contains(scan.sharedId())) {
                collectReadIds(plans.get(scan.sharedId()), sharedIds);
                sharedIds.add(scan.sharedId());
            }
        }
    }
}
