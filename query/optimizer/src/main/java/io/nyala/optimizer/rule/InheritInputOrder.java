package io.nyala.optimizer.rule;

import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.RowOrder;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanTraversal;
import java.util.List;
import java.util.Set;

/**
 * Makes explicit the row order that string_agg, array_agg and windows without ORDER BY take from a sorted subquery in
 * PostgreSQL. Parallel operators would otherwise lose it.
 */
public final class InheritInputOrder implements OptimizerRule {
    private static final Set<String> POSITIONAL_WINDOW_FUNCTIONS = Set.of("row_number", "lag", "lead", "ntile");

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(root, node -> switch (node) {
            case Aggregate aggregate
            when aggregate.calls().stream().anyMatch(InheritInputOrder::needsOrder) -> orderAggregate(aggregate);
            case Window window
            when needsOrder(window) -> {
                RowOrder order = RowOrder.exposeOrder(window.input());
                yield new Window(order.node(), window.partitionBy(), order.keys(), window.calls());
            }
            default -> node;
        });
    }

    private static boolean needsOrder(AggregateCall call) {
        return PlanProperties.isOrderSensitive(call) && call.orderBy().isEmpty() && !call.isDistinct();
    }

    /** An added ORDER BY changes the peer groups, which these calls ignore. */
    private static boolean needsOrder(Window window) {
        return window.orderBy().isEmpty()
                && window.calls().stream().allMatch(call -> POSITIONAL_WINDOW_FUNCTIONS.contains(call.name()));
    }

    private static PlanNode orderAggregate(Aggregate aggregate) {
        RowOrder order = RowOrder.exposeOrder(aggregate.input());
        List<AggregateCall> calls = Plans.mapList(
                aggregate.calls(),
                call -> needsOrder(call)
                        ? new AggregateCall(
                                call.name(),
                                call.arguments(),
                                call.filter(),
                                false,
                                order.keys(),
                                List.of(),
                                call.outputs())
                        : call);
        return new Aggregate(order.node(), aggregate.keys(), calls, aggregate.step());
    }
}
