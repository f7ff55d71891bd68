package io.nyala.optimizer.rule;

import io.nyala.common.WindowFrames.BoundKind;
import io.nyala.common.WindowFrames.Exclusion;
import io.nyala.common.WindowFrames.FrameUnit;
import io.nyala.function.FunctionKind;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.RowOrder;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.WindowCall;
import io.nyala.plan.WindowCall.Bound;
import io.nyala.plan.WindowCall.Frame;
import java.util.List;
import java.util.Set;

/**
 * Makes explicit the row order that order-sensitive aggregates, windows without ORDER BY, LIMIT and the result take from
 * a sorted subquery in PostgreSQL. Parallel operators, and the joins that replace subqueries, would otherwise lose it.
 */
public final class InheritInputOrder implements OptimizerRule {
    private static final Set<String> POSITIONAL_WINDOW_FUNCTIONS = Set.of("row_number", "lag", "lead", "ntile");
    private static final Bound PARTITION_START = new Bound(BoundKind.UNBOUNDED_PRECEDING, null);
    private static final Bound PARTITION_END = new Bound(BoundKind.UNBOUNDED_FOLLOWING, null);

    private final ImpliedOrder impliedOrder;

    public InheritInputOrder(ColumnAllocator allocator) {
        impliedOrder = new ImpliedOrder(allocator);
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return restoreOrder(PlanTraversal.rewriteBottomUp(root, node -> switch (node) {
            case Aggregate aggregate
            when aggregate.calls().stream().anyMatch(InheritInputOrder::needsOrder) -> orderAggregate(aggregate);
            case Window window
            when window.orderBy().isEmpty() && window.calls().stream().anyMatch(InheritInputOrder::needsOrder) ->
                orderWindow(window);
            case Limit limit -> PlanTraversal.rewriteInputs(limit, this::restoreOrder);
            default -> node;
        }));
    }

    private PlanNode restoreOrder(PlanNode node) {
        if (!ImpliedOrder.canBeLost(node)) {
            return node;
        }
        RowOrder order = impliedOrder.exposeOrder(node);
        return order.keys().isEmpty()
                ? node
                : Plans.selectColumns(new Sort(order.node(), order.keys()), node.getOutputColumns());
    }

    private static boolean needsOrder(AggregateCall call) {
        return PlanProperties.isOrderSensitive(call.name()) && call.orderBy().isEmpty() && !call.isDistinct();
    }

    private static boolean needsOrder(WindowCall call) {
        if (POSITIONAL_WINDOW_FUNCTIONS.contains(call.name())) {
            return true;
        }
        Frame frame = call.frame();
        // Without ORDER BY all rows are peers, so a frame that excludes peers has at most one row.
        if (frame.exclusion() == Exclusion.GROUP || frame.exclusion() == Exclusion.TIES) {
            return false;
        }
        return PlanProperties.isOrderSensitive(call.name())
                || (FunctionRegistry.findKind(call.name()).orElseThrow() == FunctionKind.AGGREGATE
                        && frame.unit() == FrameUnit.ROWS
                        && !(frame.start().equals(PARTITION_START)
                                && frame.end().equals(PARTITION_END)));
    }

    /** An added ORDER BY changes the peer groups, so the calls that need no order stay in a window without it. */
    private PlanNode orderWindow(Window window) {
        RowOrder order = impliedOrder.exposeOrder(window.input());
        if (order.keys().isEmpty()) {
            return window;
        }
        List<WindowCall> unorderedCalls = Plans.filterList(window.calls(), call -> !needsOrder(call));
        return new Window(
                unorderedCalls.isEmpty()
                        ? order.node()
                        : new Window(order.node(), window.partitionBy(), List.of(), unorderedCalls),
                window.partitionBy(),
                order.keys(),
                Plans.mapList(
                        Plans.filterList(window.calls(), InheritInputOrder::needsOrder),
                        InheritInputOrder::useRowsFrame));
    }

    /** Without ORDER BY, every RANGE frame is the whole partition. */
    private static WindowCall useRowsFrame(WindowCall call) {
        if (call.frame().unit() == FrameUnit.ROWS || POSITIONAL_WINDOW_FUNCTIONS.contains(call.name())) {
            return call;
        }
        Frame frame = new Frame(
                FrameUnit.ROWS, PARTITION_START, PARTITION_END, call.frame().exclusion(), null);
        return new WindowCall(call.name(), call.arguments(), call.filter(), frame, call.output());
    }

    private PlanNode orderAggregate(Aggregate aggregate) {
        RowOrder order = impliedOrder.exposeOrder(aggregate.input());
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
