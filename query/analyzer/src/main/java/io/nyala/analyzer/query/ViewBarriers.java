package io.nyala.analyzer.query;

import io.nyala.analyzer.scope.PlanErrors;
import io.nyala.function.EvaluationContext;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.SecurityBarrier.Pruning;
import io.nyala.plan.PlanTraversal;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;

/** Decides from the plan of a view what its security barrier must stop. */
public final class ViewBarriers {
    private ViewBarriers() {}

    static SecurityBarrier createBarrier(PlanNode view, String viewName, PlanErrors errors) {
        return new SecurityBarrier(
                view, viewName, choosePruning(view, errors), PlanTraversal.containsNode(view, errors::canFailOnRow));
    }

    /**
     * Permits pruning below each barrier of root that forbids it only because of scalar subqueries, if all of these pass
     * isSingleRow. Returns root itself if there is no such barrier.
     */
    public static PlanNode permitPruning(
            PlanNode root, MetadataSnapshot snapshot, EvaluationContext context, Predicate<PlanNode> isSingleRow) {
        return permitPruning(root, snapshot, context, isSingleRow, new IdentityHashMap<>());
    }

    /** @param results keeps one node object for all references of a WITH query */
    private static PlanNode permitPruning(
            PlanNode node,
            MetadataSnapshot snapshot,
            EvaluationContext context,
            Predicate<PlanNode> isSingleRow,
            IdentityHashMap<PlanNode, PlanNode> results) {
        PlanNode result = results.get(node);
        if (result == null) {
            result = PlanTraversal.rewriteInputs(
                    node, input -> permitPruning(input, snapshot, context, isSingleRow, results));
            if (result instanceof SecurityBarrier barrier
                    && !barrier.permitsPruning()
                    && choosePruning(barrier, new PlanErrors(snapshot, context, _ -> false)) == Pruning.NONE
                    && choosePruning(barrier, new PlanErrors(snapshot, context, _ -> true)) != Pruning.NONE
                    && choosePruning(barrier, new PlanErrors(snapshot, context, isSingleRow)) != Pruning.NONE) {
                result = new SecurityBarrier(barrier.input(), barrier.viewName(), Pruning.DEFERRED, barrier.canFail());
            }
            results.put(node, result);
        }
        return result;
    }

    /** The operators above the last one that excludes rows see only rows that contribute to the view's result. */
    private static Pruning choosePruning(PlanNode node, PlanErrors errors) {
        Pruning pruning;
        switch (node) {
            case PlanNode.TableScan _, PlanNode.Values _, PlanNode.Project _, PlanNode.UnionAll _, SecurityBarrier _ ->
                pruning = Pruning.UNRESTRICTED;
            case PlanNode.Aggregate _, PlanNode.Expand _, PlanNode.Window _, PlanNode.Sort _ ->
                pruning = Pruning.DEFERRED;
            default -> {
                return PlanTraversal.containsNode(
                                node, descendant -> errors.canFailOnRow(descendant) || errors.canFailOnFile(descendant))
                        ? Pruning.NONE
                        : Pruning.DEFERRED;
            }
        }
        for (PlanNode input : node.getInputs()) {
            pruning = Collections.max(List.of(pruning, choosePruning(input, errors)));
        }
        return pruning;
    }
}
