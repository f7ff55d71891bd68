package io.nyala.optimizer.tree;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SortKey;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A subplan with a defined row order, rewritten so that it emits the columns that define the order.
 *
 * @param keys empty if the order is undefined
 */
public record RowOrder(PlanNode node, List<SortKey> keys) {
    public static RowOrder exposeOrder(PlanNode node) {
        return exposeOrder(node, source -> new RowOrder(source, List.of()));
    }

    /** @param sourceOrder returns the order of a node that neither sorts rows nor only filters or projects them */
    public static RowOrder exposeOrder(PlanNode node, Function<PlanNode, RowOrder> sourceOrder) {
        return switch (node) {
            case Sort sort -> new RowOrder(node, sort.keys());
            case TopN topN -> new RowOrder(node, topN.keys());
            case Filter _, Limit _, SecurityBarrier _ -> {
                RowOrder order = exposeOrder(((Unary) node).input(), sourceOrder);
                yield new RowOrder(PlanTraversal.replaceInput((Unary) node, order.node), order.keys);
            }
            case Project project -> {
                RowOrder order = exposeOrder(project.input(), sourceOrder);
                if (order.keys.isEmpty()) {
                    yield new RowOrder(node, List.of());
                }
                Map<Column, Expression> assignments = Plans.getAssignments(project);
                assignments.putAll(Plans.createPassThrough(NodeExpressions.getSortColumns(order.keys)));
                yield new RowOrder(Plans.createProject(order.node, assignments), order.keys);
            }
            default -> sourceOrder.apply(node);
        };
    }
}
