package io.nyala.execution.join;

import io.nyala.execution.filter.FilterProvider;
import io.nyala.execution.filter.RuntimeFilter;
import io.nyala.function.column.Vectors;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.AsofKey;
import io.nyala.plan.PlanNode;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The runtime filter of a join condition "probe column &lt; build column", or of another inequality. A probe row that
 * satisfies it for some build row does so for the greatest or least build value, such as that of a scalar subquery.
 */
public final class InequalityFilter implements FilterProvider {
    /** The extreme of more rows rarely rejects any. */
    private static final int MAX_BUILD_ROW_COUNT = 1024;

    private final Column probeColumn;
    private final ComparisonOperator operator;
    private final int buildColumnIndex;
    private final CompletableFuture<Void> readyFuture;
    private @Nullable Literal bound;

    private InequalityFilter(
            Column probeColumn,
            ComparisonOperator operator,
            int buildColumnIndex,
            CompletableFuture<Void> readyFuture) {
        this.probeColumn = probeColumn;
        this.operator = operator;
        this.buildColumnIndex = buildColumnIndex;
        this.readyFuture = readyFuture;
    }

    static List<InequalityFilter> findFilters(
            PlanNode.Join join, List<Column> buildColumns, CompletableFuture<Void> readyFuture) {
        List<InequalityFilter> filters = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
            if (conjunct instanceof Expression.Comparison(ComparisonOperator operator, Column left, Column right)
                    && AsofKey.isInequality(operator)
                    && buildColumns.contains(left) != buildColumns.contains(right)
                    && (left.type().getPhysicalType() == PhysicalType.LONG
                            || left.type().getPhysicalType() == PhysicalType.DOUBLE)) {
                filters.add(
                        buildColumns.contains(right)
                                ? new InequalityFilter(left, operator, buildColumns.indexOf(right), readyFuture)
                                : new InequalityFilter(
                                        right, operator.swapOperands(), buildColumns.indexOf(left), readyFuture));
            }
        }
        return filters;
    }

    public Column getProbeColumn() {
        return probeColumn;
    }

    @Override
    public CompletableFuture<Void> subscribe() {
        return readyFuture;
    }

    @Override
    public boolean rejectsNull() {
        return true;
    }

    @Override
    public @Nullable RuntimeFilter getFilter() {
        Literal literal = bound;
        return literal == null ? null : value -> new Expression.Comparison(operator, value, literal);
    }

    void computeBound(JoinTable table) {
        int rowCount = table.getRowCount();
        if (rowCount == 0 || rowCount > MAX_BUILD_ROW_COUNT) {
            return;
        }
        DataType type = table.getColumns().get(buildColumnIndex).type();
        Vector values = table.referenceRows(new int[] {buildColumnIndex}, RowRanges.getSequence(rowCount), rowCount)[0];
        Comparator<Object> order = Values::compareValues;
        boolean isUpperBound = operator == ComparisonOperator.LESS || operator == ComparisonOperator.LESS_OR_EQUAL;
        bound = Vectors.listValues(values, type).stream()
                .filter(Objects::nonNull)
                .max(isUpperBound ? order : order.reversed())
                .map(value -> new Literal(value, type))
                .orElse(null);
    }
}
