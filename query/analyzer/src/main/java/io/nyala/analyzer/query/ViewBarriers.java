package io.nyala.analyzer.query;

import io.nyala.analyzer.scope.PlanErrors;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.SecurityBarrier.Pruning;
import io.nyala.plan.PlanTraversal;
import java.util.Collections;
import java.util.List;

/** Decides from the plan of a view what its security barrier must stop. */
final class ViewBarriers {
    private ViewBarriers() {}

    static SecurityBarrier createBarrier(PlanNode view, String viewName, PlanErrors errors) {
        return new SecurityBarrier(
                view, viewName, choosePruning(view, errors), PlanTraversal.containsNode(view, errors::canFailOnRow));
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
                return PlanTraversal.containsNode(node, errors::canFailOnRow) ? Pruning.NONE : Pruning.DEFERRED;
            }
        }
        for (PlanNode input : node.getInputs()) {
            pruning = Collections.max(List.of(pruning, choosePruning(input, errors)));
        }
        return pruning;
    }
}
