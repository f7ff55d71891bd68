package io.nyala.optimizer.estimate;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.expression.Expressions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Estimates the share of rows that pass a condition, assuming uniform values and independent columns. */
final class FilterSelectivity {
    private static final double DEFAULT_SELECTIVITY = 0.25;
    private static final double INEQUALITY_SELECTIVITY = 0.35;
    private static final double PATTERN_SELECTIVITY = 0.08;
    /** Statistics lag behind writes, so a range beyond the known one is not assumed to be empty. */
    private static final double MIN_RANGE_SELECTIVITY = 1e-4;

    private static final double MIN_GUESSED_SELECTIVITY = 0.02;

    private static final double MIN_CORRELATED_ROW_COUNT = 1e6;
    private static final double MAX_CORRELATED_SELECTIVITY = 0.005;

    private FilterSelectivity() {}

    /** Returns the selectivity of conjuncts, and narrows columns to the rows that pass. */
    static double applyConjuncts(List<Expression> conjuncts, ColumnEstimates columns) {
        double selectivity = 1;
        for (Expression conjunct : conjuncts) {
            selectivity *= applyCondition(conjunct, columns);
        }
        return selectivity;
    }

    /**
     * Like applyConjuncts, for the filter of a scan of rowCount rows. Several selective conditions are more often
     * correlated, as a city and its postal code are, than they are as rare together as independence says. So in a large
     * table, a small result is estimated with each further column counting half as much as the more selective one.
     */
    static double applyScanConjuncts(List<Expression> conjuncts, ColumnEstimates columns, double rowCount) {
        Map<Set<Column>, Double> selectivities = new HashMap<>();
        for (Expression conjunct : conjuncts) {
            selectivities.merge(
                    Expressions.getColumns(conjunct),
                    applyCondition(conjunct, columns),
                    (first, second) -> first * second);
        }
        double independent = 1;
        double correlated = 1;
        double exponent = 1;
        for (double selectivity : selectivities.values().stream().sorted().toList()) {
            independent *= selectivity;
            correlated *= Math.pow(selectivity, exponent);
            exponent /= 2;
        }
        return rowCount < MIN_CORRELATED_ROW_COUNT
                ? independent
                : Math.max(independent, Math.min(correlated, MAX_CORRELATED_SELECTIVITY));
    }

    /** Returns the selectivity of condition, and leaves columns unchanged. */
    static double estimateCondition(Expression condition, ColumnEstimates columns) {
        ColumnEstimates copy = new ColumnEstimates();
        for (Column column : Expressions.getColumns(condition)) {
            copy.putEstimate(column, columns.estimateExpression(column));
        }
        return applyCondition(condition, copy);
    }

    private static double applyCondition(Expression condition, ColumnEstimates columns) {
        return switch (condition) {
            case Literal literal -> literal.equals(Literal.TRUE) ? 1 : 0;
            case And and -> applyConjuncts(and.operands(), columns);
            case Or or -> {
                double rejectedShare = 1;
                for (Expression operand : or.operands()) {
                    rejectedShare *= 1 - estimateCondition(operand, columns);
                }
                yield 1 - rejectedShare;
            }
            case Not(IsNull isNull) -> {
                ColumnEstimate operand = columns.estimateExpression(isNull.operand());
                narrowOperand(isNull.operand(), operand.withNullFraction(0), columns);
                yield Math.max(1 - operand.nullFraction(), MIN_RANGE_SELECTIVITY);
            }
            case Not not -> Math.max(1 - estimateCondition(not.operand(), columns), 0.05);
            case IsNull isNull ->
                Math.max(columns.estimateExpression(isNull.operand()).nullFraction(), 0.001);
            case InList inList ->
                applyMembership(inList.operand(), inList.candidates().size(), columns);
            case Comparison comparison
            when comparison.left() instanceof Literal ->
                applyComparison(comparison.operator().swapOperands(), comparison.right(), comparison.left(), columns);
            case Comparison comparison ->
                applyComparison(comparison.operator(), comparison.left(), comparison.right(), columns);
            case Call call when call.name().startsWith("~") -> PATTERN_SELECTIVITY;
            case Call call when call.name().startsWith("!~") -> 1 - PATTERN_SELECTIVITY;
            case Column _ -> 0.5;
            default -> DEFAULT_SELECTIVITY;
        };
    }

    private static double applyMembership(Expression operand, int valueCount, ColumnEstimates columns) {
        ColumnEstimate estimate = columns.estimateExpression(operand);
        narrowOperand(operand, estimate.restrictDomain(valueCount), columns);
        return Math.min(1, valueCount * estimate.getValueShare()) * (1 - estimate.nullFraction());
    }

    private static double applyComparison(
            ComparisonOperator operator, Expression left, Expression right, ColumnEstimates columns) {
        ColumnEstimate leftEstimate = columns.estimateExpression(left);
        ColumnEstimate rightEstimate = columns.estimateExpression(right);
        double equalShare = Math.min(leftEstimate.getValueShare(), rightEstimate.getValueShare());
        return switch (operator) {
            case EQUAL, NOT_DISTINCT -> {
                if (!(right instanceof Literal)) {
                    yield equalShare;
                }
                narrowOperand(left, leftEstimate.withRange(rightEstimate.minimum(), rightEstimate.maximum()), columns);
                yield applyMembership(left, 1, columns);
            }
            case NOT_EQUAL, DISTINCT -> Math.max(1 - equalShare, 0.1);
            default ->
                right instanceof Literal && leftEstimate.hasRange() && rightEstimate.hasRange()
                        ? applyBound(operator, left, rightEstimate.minimum(), columns)
                        : INEQUALITY_SELECTIVITY;
        };
    }

    private static double applyBound(
            ComparisonOperator operator, Expression operand, double bound, ColumnEstimates columns) {
        ColumnEstimate estimate = columns.estimateExpression(operand);
        double step = ColumnEstimate.isDiscrete(operand.type()) ? 1 : 0;
        double minimum = estimate.minimum();
        double maximum = estimate.maximum();
        switch (operator) {
            case LESS -> maximum = Math.min(maximum, bound - step);
            case LESS_OR_EQUAL -> maximum = Math.min(maximum, bound);
            case GREATER -> minimum = Math.max(minimum, bound + step);
            default -> minimum = Math.max(minimum, bound);
        }
        double oldWidth = estimate.maximum() - estimate.minimum() + step;
        double share = oldWidth > 0 ? (maximum - minimum + step) / oldWidth : 1;
        double minShare = estimate.isMeasured()
                ? Math.clamp(1 / estimate.domainSize(), MIN_RANGE_SELECTIVITY, MIN_GUESSED_SELECTIVITY)
                : MIN_GUESSED_SELECTIVITY;
        share = Math.clamp(share, minShare, 1);
        narrowOperand(
                operand,
                estimate.restrictDomain(estimate.domainSize() * share).withRange(minimum, Math.max(minimum, maximum)),
                columns);
        return share * (1 - estimate.nullFraction());
    }

    private static void narrowOperand(Expression operand, ColumnEstimate estimate, ColumnEstimates columns) {
        if (operand instanceof Column column) {
            columns.putEstimate(column, estimate);
        }
    }
}
