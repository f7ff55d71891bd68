package io.nyala.function;

import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.kernel.ComparisonKernels;
import io.nyala.vector.Values;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates an expression for one row, as lazily as PostgreSQL. Calls and casts run as constants. */
record ReferenceInterpreter(List<Object> row) {
    @Nullable
    Object evaluateExpression(Expression expression) {
        return switch (expression) {
            case Column column -> row.get(column.id());
            case Literal literal -> literal.value();
            case And and -> evaluateLogical(and.operands(), false);
            case Or or -> evaluateLogical(or.operands(), true);
            case Not not -> evaluateExpression(not.operand()) instanceof Boolean value ? !value : null;
            case IsNull isNull -> evaluateExpression(isNull.operand()) == null;
            case Comparison comparison ->
                compareValues(
                        comparison.operator(),
                        evaluateExpression(comparison.left()),
                        evaluateExpression(comparison.right()));
            case InList inList -> {
                inList.candidates().forEach(this::evaluateExpression);
                yield evaluateLogical(
                        inList.candidates().stream()
                                .<Expression>map(candidate ->
                                        new Comparison(ComparisonOperator.EQUAL, inList.operand(), candidate))
                                .toList(),
                        true);
            }
            case Coalesce coalesce ->
                coalesce.operands().stream()
                        .map(this::evaluateExpression)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
            case Case node ->
                evaluateExpression(IntStream.range(0, node.conditions().size())
                        .filter(index -> Objects.equals(
                                evaluateExpression(node.conditions().get(index)), true))
                        .mapToObj(node.results()::get)
                        .findFirst()
                        .orElse(node.defaultResult()));
            case Call _, Cast _ ->
                ConstantFolder.evaluateConstant(
                        expression.withChildren(expression.getChildren().stream()
                                .<Expression>map(child -> new Literal(evaluateExpression(child), child.type()))
                                .toList()),
                        TestExpressions.CONTEXT);
        };
    }

    private @Nullable Boolean evaluateLogical(List<Expression> operands, boolean decidingValue) {
        boolean hasNull = false;
        for (Expression operand : operands) {
            Object value = evaluateExpression(operand);
            if (Objects.equals(value, decidingValue)) {
                return decidingValue;
            }
            hasNull |= value == null;
        }
        return hasNull ? null : !decidingValue;
    }

    private static @Nullable Boolean compareValues(
            ComparisonOperator operator, @Nullable Object left, @Nullable Object right) {
        if ((left == null || right == null) && !ComparisonKernels.isNullSafe(operator)) {
            return null;
        }
        return ComparisonKernels.acceptsOrder(operator, Values.compareValues(left, right));
    }
}
