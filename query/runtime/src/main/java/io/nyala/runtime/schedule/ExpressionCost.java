package io.nyala.runtime.schedule;

import io.nyala.function.expression.Expression;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.plan.PlanNode;
import java.util.List;

/** Estimates the time of expressions from their types. The unit is the time to scan one row. */
public final class ExpressionCost {
    /** A call on values of variable width takes 15 to 1,300 ns, and most other calls under 15 ns. See docs/kernels.md. */
    private static final int ROWS_PER_SLOW_CALL = 10;

    private ExpressionCost() {}

    /** Returns the cost of the expressions of node for one input row. */
    public static int estimateCost(PlanNode node) {
        return ROWS_PER_SLOW_CALL * countSlowCalls(NodeExpressions.getExpressions(node));
    }

    private static int countSlowCalls(List<Expression> expressions) {
        int callCount = 0;
        for (Expression expression : expressions) {
            List<Expression> operands = expression.getChildren();
            if (expression instanceof Expression.Call || expression instanceof Expression.Cast) {
                boolean isSlow = hasVariableWidth(expression);
                for (Expression operand : operands) {
                    isSlow |= !(operand instanceof Expression.Literal) && hasVariableWidth(operand);
                }
                callCount += isSlow ? 1 : 0;
            }
            callCount += countSlowCalls(operands);
        }
        return callCount;
    }

    private static boolean hasVariableWidth(Expression expression) {
        return switch (expression.type().getPhysicalType()) {
            case LONG, DOUBLE, INT128 -> false;
            default -> true;
        };
    }
}
