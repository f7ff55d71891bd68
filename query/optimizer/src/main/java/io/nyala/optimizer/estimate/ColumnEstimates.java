package io.nyala.optimizer.estimate;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.rollup.TimeBucket;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import io.nyala.vector.type.TypeKind;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Estimates for the columns that are in scope at one point of a plan. */
public final class ColumnEstimates {
    /** The number of results of functions that reduce a date or time to one field or unit, if its range is unknown. */
    private static final double DEFAULT_DATE_PART_COUNT = 100;

    private static final Set<String> DATE_PART_FUNCTIONS = Set.of("extract", "date_part");
    private static final Map<String, Double> FIELD_CYCLE_LENGTHS = Map.of(
            "minute", 60.0, "hour", 24.0, "dow", 7.0, "isodow", 7.0, "day", 31.0, "week", 53.0, "month", 12.0,
            "quarter", 4.0, "doy", 366.0);
    private static final Set<String> SHIFT_OPERATORS = Set.of("+", "-");

    private final Map<Column, ColumnEstimate> estimates;

    public ColumnEstimates() {
        estimates = new HashMap<>();
    }

    ColumnEstimates(ColumnEstimates original) {
        estimates = new HashMap<>(original.estimates);
    }

    public void addAll(ColumnEstimates other) {
        estimates.putAll(other.estimates);
    }

    public double getDomainSize(Column column) {
        return estimateExpression(column).domainSize();
    }

    void putEstimate(Column column, ColumnEstimate estimate) {
        estimates.put(column, estimate);
    }

    /** Adds columns about which only the number of rows is known. */
    void addUnknown(Collection<Column> columns, double rowCount) {
        ColumnSource source = new ColumnSource(rowCount);
        for (Column column : columns) {
            estimates.put(column, ColumnEstimate.fromStatistics(column.type(), null, source, rowCount));
        }
    }

    ColumnEstimate estimateExpression(Expression expression) {
        return switch (expression) {
            case Column column -> {
                ColumnEstimate estimate = estimates.get(column);
                yield estimate == null ? ColumnEstimate.createConstant(0L).withRange(Double.NaN, Double.NaN) : estimate;
            }
            case Literal literal -> ColumnEstimate.createConstant(literal.value());
            case Cast cast
            when isNumber(cast.type()) && isNumber(cast.operand().type()) -> estimateExpression(cast.operand());
            case Case node -> combineOperands(Plans.concatenate(node.results(), List.of(node.defaultResult())), true);
            case Coalesce coalesce -> combineOperands(coalesce.operands(), true).withNullFraction(0);
            case Call call
            when DATE_PART_FUNCTIONS.contains(call.name()) ->
                combineOperands(call.arguments(), false).restrictDomain(estimateFieldCount(call));
            case Call call
            when SHIFT_OPERATORS.contains(call.name())
                    && call.arguments().size() == 2
                    && call.type().kind().isInteger()
                    && call.arguments().getLast() instanceof Literal(Long offset, DataType _) -> {
                ColumnEstimate operand = estimateExpression(call.arguments().getFirst());
                double shift = call.name().equals("+") ? offset : -offset;
                yield operand.withRange(operand.minimum() + shift, operand.maximum() + shift);
            }
            default -> {
                ColumnEstimate estimate = combineOperands(expression.getChildren(), false);
                yield expression.type().kind() == TypeKind.BOOLEAN
                        ? estimate.restrictDomain(2)
                        : estimate.limitDomain(estimateMaxResultCount(expression));
            }
        };
    }

    /** Returns the number of distinct combinations of expressions among rowCount rows. */
    public double estimateGroupCount(Collection<? extends Expression> expressions, double rowCount) {
        Map<ColumnSource, Double> combinationsBySource = new LinkedHashMap<>();
        for (Expression expression : expressions) {
            ColumnEstimate estimate = estimateExpression(expression);
            combinationsBySource.merge(estimate.source(), estimate.domainSize(), (first, second) -> first * second);
        }
        double combinationCount = 1;
        for (Map.Entry<ColumnSource, Double> entry : combinationsBySource.entrySet()) {
            combinationCount *= Math.min(entry.getValue(), entry.getKey().filteredRowCount);
        }
        return Math.max(1, Math.min(combinationCount, rowCount));
    }

    /** Returns an upper bound for a function that maps many operands to each result, or NaN. */
    private double estimateMaxResultCount(Expression expression) {
        TimeBucket bucket = TimeBucket.findGranularity(expression);
        if (bucket != null) {
            return 1 + Math.ceil(estimateRangeMicros(bucket.operand()) / bucket.estimateMicros());
        }
        if (!(expression instanceof Call call
                && call.type().kind().isInteger()
                && call.arguments().size() == 2
                && call.arguments().getLast() instanceof Literal(Long divisor, DataType _))) {
            return Double.NaN;
        }
        return switch (call.name()) {
            case "%" -> Math.abs((double) divisor);
            case "/" -> 1 + Math.ceil(getRangeWidth(call.arguments().getFirst()) / Math.abs((double) divisor));
            default -> Double.NaN;
        };
    }

    private double estimateFieldCount(Call extraction) {
        double cycleLength = extraction.arguments().getFirst() instanceof Literal(String field, DataType _)
                ? FIELD_CYCLE_LENGTHS.getOrDefault(field, DEFAULT_DATE_PART_COUNT)
                : DEFAULT_DATE_PART_COUNT;
        double bucketCount = estimateMaxResultCount(extraction);
        return bucketCount < cycleLength ? bucketCount : cycleLength;
    }

    private double estimateRangeMicros(Expression time) {
        return time instanceof Cast cast
                ? estimateRangeMicros(cast.operand())
                : getRangeWidth(time) * (time.type().kind() == TypeKind.DATE ? (double) Interval.MICROS_PER_DAY : 1);
    }

    /** Returns NaN unless expression is a column with a known range. */
    private double getRangeWidth(Expression expression) {
        ColumnEstimate estimate = expression instanceof Column column ? estimates.get(column) : null;
        return estimate == null ? Double.NaN : estimate.maximum() - estimate.minimum();
    }

    /** @param isChoice whether the result is one of operands, and not a function of all */
    private ColumnEstimate combineOperands(List<Expression> operands, boolean isChoice) {
        double domainSize = isChoice ? 0 : 1;
        boolean isMeasured = isChoice;
        ColumnSource source = new ColumnSource(Math.max(1, operands.size()));
        for (Expression operand : operands) {
            ColumnEstimate estimate = estimateExpression(operand);
            domainSize = isChoice ? domainSize + estimate.domainSize() : domainSize * estimate.domainSize();
            isMeasured &= estimate.isMeasured();
            if (estimate.source().totalRowCount > source.totalRowCount) {
                source = estimate.source();
            }
        }
        return new ColumnEstimate(
                Math.min(domainSize, source.totalRowCount), isMeasured, 0, Double.NaN, Double.NaN, source);
    }

    private static boolean isNumber(DataType type) {
        return type.kind().isInteger() || type.kind().isFloatingPoint() || type.kind() == TypeKind.NUMERIC;
    }
}
