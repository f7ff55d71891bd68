package io.nyala.analyzer.query;

import io.nyala.analyzer.scope.PlanErrors;
import io.nyala.analyzer.scope.Scope;
import io.nyala.function.EvaluationContext;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.plan.BarrierPruning;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanTraversal;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;

/** Decides from the plan of a view what its security barrier must stop. */
public final class ViewBarriers {
    private ViewBarriers() {}

    static SecurityBarrier createBarrier(PlanNode view, String viewName, Scope scope) {
        PlanErrors errors = new PlanErrors(scope);
        return new SecurityBarrier(
                view,
                viewName,
                choosePruning(view, errors),
                VisibleKeys.findKeys(view, scope),
                PlanTraversal.containsNode(view, errors::canFailOnRow));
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
                    && barrier.pruning() == BarrierPruning.NONE
                    && choosePruning(barrier, new PlanErrors(snapshot, context, _ -> false)) == BarrierPruning.NONE
                    && choosePruning(barrier, new PlanErrors(snapshot, context, _ -> true)) != BarrierPruning.NONE
                    && choosePruning(barrier, new PlanErrors(snapshot, context, isSingleRow)) != BarrierPruning.NONE) {
                result = barrier.withPruning(BarrierPruning.DEFERRED);
            }
            results.put(node, result);
        }
        return result;
    }

    /** The operators above the last one that excludes rows see only rows that contribute to the view's result. */
    private static BarrierPruning choosePruning(PlanNode node, PlanErrors errors) {
        BarrierPruning pruning;
        switch (node) {
            case PlanNode.TableScan _, PlanNode.Values _, PlanNode.Project _, PlanNode.UnionAll _, SecurityBarrier _ ->
                pruning = BarrierPruning.UNRESTRICTED;
            case PlanNode.Aggregate _, PlanNode.Expand _, PlanNode.Window _, PlanNode.Sort _ ->
                pruning = BarrierPruning.DEFERRED;
            default -> {
                return PlanTraversal.containsNode(
                                node, descendant -> errors.canFailOnRow(descendant) || errors.canFailOnFile(descendant))
                        ? BarrierPruning.NONE
                        : BarrierPruning.DEFERRED;
            }
        }
        for (PlanNode input : node.getInputs()) {
            pruning = Collections.max(List.of(pruning, choosePruning(input, errors)));
        }
        return pruning;
    }
}
