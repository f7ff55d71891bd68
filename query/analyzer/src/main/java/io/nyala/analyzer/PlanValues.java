package io.nyala.analyzer;

import io.nyala.analyzer.scope.PlanExpressions;
import io.nyala.analyzer.scope.QueryPlan;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expressions;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What two plans of different shapes must have in common if they come from equivalent texts of one view.
 *
 * @param literals all but integers, which also number the fields of rows
 * @param rowTypes the field names of each row that a function or the result reads as a whole
 */
record PlanValues(Set<Expression> literals, Set<List<String>> rowTypes) {
    static PlanValues collectValues(QueryPlan plan) {
        PlanValues values = new PlanValues(new HashSet<>(), new HashSet<>());
        plan.getColumns().forEach(column -> values.addRowTypes(column.type()));
        // An untyped select item also has an unused text column where a set operation gives it another type.
        PlanExpressions.rewriteExpressions(
                plan.root(),
                expression -> expression instanceof Expression.Literal
                                && expression.type().equals(DataType.TEXT)
                        ? expression
                        : Expressions.rewriteBottomUp(expression, values::addExpression));
        PlanTraversal.visitNodes(plan.root(), node -> {
            if (node instanceof PlanNode.Aggregate aggregate) {
                aggregate
                        .calls()
                        .forEach(call -> values.addArguments(call.outputs().getFirst(), call.arguments()));
            } else if (node instanceof PlanNode.Window window) {
                window.calls().forEach(call -> values.addArguments(call.output(), call.arguments()));
            }
        });
        return values;
    }

    boolean containsValues(PlanValues other) {
        return literals.containsAll(other.literals) && rowTypes.containsAll(other.rowTypes);
    }

    private Expression addExpression(Expression expression) {
        if (expression instanceof Expression.Literal
                && !containsRow(expression)
                && !expression.type().kind().isInteger()) {
            literals.add(expression);
        }
        if (!(expression instanceof Expression.Call call && call.name().equals("$field"))) {
            addArguments(expression, expression.getChildren());
        }
        return expression;
    }

    /** A function that returns a row only passes its arguments on. */
    private void addArguments(Expression result, List<? extends Expression> arguments) {
        if (!containsRow(result)) {
            arguments.forEach(argument -> addRowTypes(argument.type()));
        }
    }

    private void addRowTypes(DataType type) {
        if (type.kind() == TypeKind.RECORD) {
            rowTypes.add(IntStream.range(0, type.children().size())
                    .mapToObj(type::getFieldName)
                    .toList());
        }
        type.children().forEach(this::addRowTypes);
    }

    private static boolean containsRow(Expression expression) {
        return expression.type().containsKind(kind -> kind == TypeKind.RECORD);
    }
}
