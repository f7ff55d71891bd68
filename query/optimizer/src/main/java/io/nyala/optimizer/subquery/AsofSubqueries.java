package io.nyala.optimizer.subquery;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;
import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.type.CastRules;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.optimizer.tree.RowOrder;
import io.nyala.plan.AsofKey;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SortKey;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns a subquery such as (SELECT ... WHERE r.k = l.k AND r.t <= l.t ORDER BY r.t DESC LIMIT 1) into an ASOF join. A
 * domain join would first form every pair that satisfies the inequality.
 */
final class AsofSubqueries {
    private final Set<Column> leftColumns;
    private final RowOrder order;
    private final ColumnAllocator allocator;
    private final List<Comparison> equalities = new ArrayList<>();

    /** The conditions that fail for all later rows of the order if they fail for one. */
    private final List<Expression> residuals = new ArrayList<>();

    private @Nullable Comparison inequality;

    private AsofSubqueries(Set<Column> leftColumns, RowOrder order, ColumnAllocator allocator) {
        this.leftColumns = leftColumns;
        this.order = order;
        this.allocator = allocator;
    }

    /** Returns null unless the right input of dependent, which refers to its left input, is such a subquery. */
    static @Nullable PlanNode convertJoin(Join dependent, ColumnAllocator allocator) {
        boolean isInner = dependent.kind() == JoinKind.INNER;
        PlanNode unlimited = removeLimit(dependent.right());
        if (unlimited == null
                || !(isInner
                        || (dependent.kind() == JoinKind.LEFT
                                && dependent.condition().equals(Literal.TRUE)))) {
            return null;
        }
        Set<Column> leftColumns = Plans.getOutputSet(dependent.left());
        RowOrder order = RowOrder.exposeOrder(unlimited);
        // A second limit, or a filter, between the sort and the limit would select among the sorted rows.
        LiftedPredicates lifted = order.keys().isEmpty() || !(skipProjections(order.node()) instanceof Sort)
                ? null
                : LiftedPredicates.liftPredicates(order.node(), leftColumns);
        AsofSubqueries conversion = new AsofSubqueries(leftColumns, order, allocator);
        if (lifted == null
                || !lifted.predicates().stream().allMatch(conversion::addPredicate)
                || conversion.inequality == null) {
            return null;
        }
        Join join = conversion.createJoin(dependent.left(), lifted.node(), conversion.inequality);
        Expression isMatched =
                Predicates.createIsNotNull(requireNonNull(join.asofKey()).right());
        return isInner
                ? Plans.addFilter(join, Plans.concatenate(List.of(isMatched), splitConjuncts(dependent.condition())))
                : join;
    }

    /** Returns node without the LIMIT 1 below its projections, or null if it has none. */
    private static @Nullable PlanNode removeLimit(PlanNode node) {
        if (node instanceof Project project) {
            PlanNode input = removeLimit(project.input());
            return input == null ? null : PlanTraversal.replaceInput(project, input);
        }
        return node instanceof Limit limit && limit.offset() == 0 && limit.rowCount() == 1 ? limit.input() : null;
    }

    private static PlanNode skipProjections(PlanNode node) {
        return node instanceof Project project ? skipProjections(project.input()) : node;
    }

    /** Returns false if an ASOF join cannot apply predicate. */
    private boolean addPredicate(Expression predicate) {
        // The join evaluates the operands for rows that the subquery would not have reached.
        if (FunctionRegistry.isVolatile(predicate) || Predicates.needsGuard(predicate)) {
            return false;
        }
        if (Predicates.usesOnly(predicate, leftColumns)) {
            return residuals.add(predicate);
        }
        Comparison comparison = Predicates.orientComparison(predicate, column -> !leftColumns.contains(column));
        if (comparison != null && Predicates.isEquality(comparison)) {
            return equalities.add(comparison);
        }
        if (comparison == null || !AsofKey.isInequality(comparison.operator()) || !isSortKey(comparison.right())) {
            return false;
        }
        SortKey sortKey = order.keys().getFirst();
        boolean isDescending = new AsofKey(sortKey.column(), comparison.operator(), sortKey.column())
                .getNearestFirstOrder()
                .isDescending();
        if (isDescending != sortKey.isDescending()) {
            return residuals.add(comparison);
        }
        boolean isFirst = inequality == null;
        inequality = comparison;
        return isFirst;
    }

    private boolean isSortKey(Expression expression) {
        Expression operand =
                expression instanceof Cast cast && preservesOrder(cast.operand().type(), cast.type())
                        ? cast.operand()
                        : expression;
        return operand.equals(order.keys().getFirst().column());
    }

    private static boolean preservesOrder(DataType source, DataType target) {
        return CastRules.isLossless(source, target)
                || (source.kind() == TypeKind.DATE && target.kind() == TypeKind.TIMESTAMP);
    }

    private Join createJoin(PlanNode left, PlanNode right, Comparison nearest) {
        Map<Column, Expression> leftAssignments = new LinkedHashMap<>();
        Map<Column, Expression> rightAssignments = new LinkedHashMap<>();
        AsofKey key = new AsofKey(
                Plans.assignColumn(nearest.left(), leftAssignments, allocator),
                nearest.operator(),
                Plans.assignColumn(nearest.right(), rightAssignments, allocator));
        List<Column> tieColumns = new ArrayList<>(List.of(key.right()));
        List<Expression> conjuncts = new ArrayList<>();
        for (Comparison equality : equalities) {
            tieColumns.add(Plans.assignColumn(equality.right(), rightAssignments, allocator));
            conjuncts.add(new Comparison(equality.operator(), equality.left(), tieColumns.getLast()));
        }
        conjuncts.addAll(residuals);
        return new Join(
                JoinKind.ASOF,
                Plans.appendColumns(left, leftAssignments),
                breakTies(Plans.appendColumns(right, rightAssignments), tieColumns),
                List.of(),
                combineConjuncts(conjuncts),
                null,
                key);
    }

    /** Keeps, of the rows that agree in tieColumns, the first by the remaining sort keys. */
    private PlanNode breakTies(PlanNode rows, List<Column> tieColumns) {
        if (order.keys().size() == 1) {
            return rows;
        }
        Column rowNumber = allocator.allocateColumn("row_number", DataType.BIGINT);
        return new Filter(
                Plans.numberRows(
                        rows,
                        tieColumns.stream().distinct().toList(),
                        order.keys().subList(1, order.keys().size()),
                        rowNumber),
                Predicates.createEquality(rowNumber, new Literal(1L, DataType.BIGINT)));
    }
}
