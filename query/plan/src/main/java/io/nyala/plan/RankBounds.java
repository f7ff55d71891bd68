package io.nyala.plan;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.vector.type.DataType;
import java.util.Set;

/** Finds how many leading rows of each window partition a condition on a rank needs. */
public final class RankBounds {
    public static final int UNBOUNDED = Integer.MAX_VALUE;

    /** Keeping more rows per partition in a heap costs about as much as sorting them. */
    private static final long MAX_RANK = 10_000;

    /** The results of these for a row depend only on the rows before it. */
    private static final Set<String> RANKING_FUNCTIONS = Set.of("row_number", "rank", "dense_rank");

    private RankBounds() {}

    /** Returns n such that window may omit the rows that rank after n others, if condition filters its output; or UNBOUNDED. */
    public static int findMaxRank(PlanNode.Window window, Expression condition) {
        if (window.orderBy().isEmpty()
                || !window.calls().stream().allMatch(call -> RANKING_FUNCTIONS.contains(call.name()))) {
            return UNBOUNDED;
        }
        long maxRank = Long.MAX_VALUE;
        for (WindowCall call : window.calls()) {
            for (Expression conjunct : Expressions.splitConjuncts(condition)) {
                if (!call.name().equals("dense_rank")
                        && conjunct
                                instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)) {
                    maxRank = Math.min(
                            maxRank,
                            left.equals(call.output())
                                    ? getUpperBound(operator, right)
                                    : right.equals(call.output())
                                            ? getUpperBound(operator.swapOperands(), left)
                                            : Long.MAX_VALUE);
                }
            }
        }
        return maxRank < 1 || maxRank > MAX_RANK ? UNBOUNDED : (int) maxRank;
    }

    private static long getUpperBound(ComparisonOperator operator, Expression bound) {
        return switch (operator) {
            case EQUAL, LESS_OR_EQUAL, LESS ->
                bound instanceof Literal(Long value, DataType _) ? value : Long.MAX_VALUE;
            default -> Long.MAX_VALUE;
        };
    }
}
