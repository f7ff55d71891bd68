package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.RowOrder;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SortKey;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The order in which PostgreSQL, which processes one row at a time, emits the rows above a sorted subquery. */
public final class ImpliedOrder {
    private final ColumnAllocator allocator;

    public ImpliedOrder(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    /** Whether the rows of node pass an operator that keeps their order in PostgreSQL, but not here. */
    static boolean canBeLost(PlanNode node) {
        return switch (node) {
            case Filter _, Project _, SecurityBarrier _, Unnest _ -> canBeLost(((Unary) node).input());
            case DependentJoin _, Window _ -> true;
            default -> false;
        };
    }

    /** The result's node need not emit its rows in the order of its keys. */
    public RowOrder exposeOrder(PlanNode node) {
        return RowOrder.exposeOrder(node, source -> switch (source) {
            case DependentJoin join
            when join.kind() == JoinKind.SINGLE || join.kind() == JoinKind.MARK ->
                extendOrder(
                        join,
                        order -> new RowOrder(
                                new DependentJoin(
                                        join.kind(), order.node(), join.right(), join.condition(), join.mark()),
                                order.keys()));
            case Window window -> extendOrder(window, order -> passWindow(window, order));
            case Unnest unnest -> extendOrder(unnest, order -> passUnnest(unnest, order));
            case Expand expand -> extendOrder(expand, order -> passExpand(expand, order));
            case UnionAll union
            when union.inputs().size() == 2
                    && union.inputs().getFirst() instanceof Expand
                    && union.inputs().getLast() instanceof Values emptySets ->
                extendOrder(union, order -> passEmptySets(union, emptySets, order));
            default -> new RowOrder(source, List.of());
        });
    }

    /** Applies extension to the order of the first input of node, if that has one. */
    private RowOrder extendOrder(PlanNode node, UnaryOperator<RowOrder> extension) {
        RowOrder order = exposeOrder(node.getInputs().getFirst());
        return order.keys().isEmpty() ? new RowOrder(node, List.of()) : extension.apply(order);
    }

    private static RowOrder passWindow(Window window, RowOrder order) {
        return window.orderBy().isEmpty() || window.orderBy().equals(order.keys())
                ? new RowOrder(PlanTraversal.replaceInput(window, order.node()), order.keys())
                : new RowOrder(window, List.of());
    }

    /** Numbers the input rows, so that the outputs of rows with equal keys are not interleaved. */
    private RowOrder passUnnest(Unnest unnest, RowOrder order) {
        Column rowNumber = allocator.allocateColumn("row_number", DataType.BIGINT);
        Column ordinality = unnest.ordinality() == null
                ? allocator.allocateColumn("ordinality", DataType.BIGINT)
                : unnest.ordinality();
        PlanNode input = Plans.numberRows(order.node(), List.of(), order.keys(), rowNumber);
        List<SortKey> keys = List.of(new SortKey(rowNumber, false, false), new SortKey(ordinality, false, false));
        // A Limit above needs the Sort. Otherwise RemoveUnusedSorts removes it.
        return new RowOrder(new Sort(new Unnest(input, unnest.calls(), ordinality), keys), keys);
    }

    private RowOrder passExpand(Expand expand, RowOrder order) {
        List<Column> sources = NodeExpressions.getSortColumns(order.keys());
        List<Column> copies = Plans.allocateCopies(sources, allocator);
        return new RowOrder(
                new Expand(
                        order.node(),
                        Plans.concatenate(expand.outputs(), copies),
                        Plans.mapList(expand.projections(), row -> Plans.concatenate(row, sources))),
                renameKeys(order.keys(), copies));
    }

    /** The aggregate calls ignore the rows of emptySets, so their keys are NULL. */
    private RowOrder passEmptySets(UnionAll union, Values emptySets, RowOrder order) {
        List<Column> sources = NodeExpressions.getSortColumns(order.keys());
        List<Column> nullColumns = Plans.allocateCopies(sources, allocator);
        List<Literal> nulls = Plans.mapList(sources, source -> new Literal(null, source.type()));
        Values values = new Values(
                Plans.concatenate(emptySets.outputs(), nullColumns),
                Plans.mapList(emptySets.rows(), row -> Plans.concatenate(row, nulls)));
        List<Column> copies = Plans.allocateCopies(sources, allocator);
        return new RowOrder(
                new UnionAll(
                        List.of(order.node(), values),
                        List.of(
                                Plans.concatenate(union.inputColumns().getFirst(), sources),
                                Plans.concatenate(union.inputColumns().getLast(), nullColumns)),
                        Plans.concatenate(union.outputs(), copies)),
                renameKeys(order.keys(), copies));
    }

    private static List<SortKey> renameKeys(List<SortKey> keys, List<Column> columns) {
        return IntStream.range(0, keys.size())
                .mapToObj(index -> new SortKey(
                        columns.get(index),
                        keys.get(index).isDescending(),
                        keys.get(index).isNullsFirst()))
                .toList();
    }
}
