package io.nyala.optimizer.numeric;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Computes an operand of a join condition, such as mean + 3 * deviation, once per build row instead of once per pair. It
 * moves only sums and products of unconstrained numerics, which are slow, and fail only beyond 131,072 digits.
 */
public final class PrecomputeJoinOperands implements OptimizerRule {
    private static final Set<String> OPERATORS = Set.of("+", "-", "*");
    private static final double MIN_PROBE_ROWS_PER_BUILD_ROW = 8;

    private final PlanningState state;

    public PrecomputeJoinOperands(PlanningState state) {
        this.state = state;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(root, node -> node instanceof Join join ? precomputeOperands(join) : node);
    }

    private PlanNode precomputeOperands(Join join) {
        if (join.condition() instanceof Literal) {
            return join;
        }
        Set<Column> buildColumns = Plans.getOutputSet(join.right());
        Map<Column, Expression> assignments = new LinkedHashMap<>();
        Expression condition = Expressions.rewriteBottomUp(join.condition(), expression -> {
            // An operand may have been replaced already. PruneColumns removes its column.
            Expression original = Expressions.replaceColumns(expression, assignments);
            return expression instanceof Call
                            && isMovable(original, buildColumns)
                            && !Expressions.getColumns(original).isEmpty()
                    ? Plans.assignColumn(original, assignments, state.getAllocator())
                    : expression;
        });
        if (assignments.isEmpty()
                || !state.context()
                        .acceptsRewrite(estimateRowCount(join.left())
                                >= MIN_PROBE_ROWS_PER_BUILD_ROW * estimateRowCount(join.right()))) {
            return join;
        }
        PlanNode build = Plans.appendColumns(join.right(), assignments);
        return Plans.selectColumns(
                new Join(join.kind(), join.left(), build, join.keys(), condition, join.mark(), join.asofKey()),
                join.getOutputColumns());
    }

    private double estimateRowCount(PlanNode node) {
        return state.estimator().estimateNode(node).rowCount();
    }

    private static boolean isMovable(Expression expression, Set<Column> buildColumns) {
        return switch (expression) {
            case Literal _ -> true;
            case Column column -> buildColumns.contains(column);
            case Cast cast -> !FunctionRegistry.canFail(cast) && isMovable(cast.operand(), buildColumns);
            case Call call ->
                OPERATORS.contains(call.name())
                        && call.type().equals(DataType.NUMERIC)
                        && call.arguments().stream().allMatch(argument -> isMovable(argument, buildColumns));
            default -> false;
        };
    }
}
