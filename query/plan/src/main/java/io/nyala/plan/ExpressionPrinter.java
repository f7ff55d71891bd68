package io.nyala.plan;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.vector.type.TypeKind;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Collectors;

/** Formats expressions in SQL-like text for EXPLAIN. */
public final class ExpressionPrinter {
    private static final int MAX_PRINTED_CANDIDATES = 20;

    private ExpressionPrinter() {}

    public static String formatExpression(Expression expression) {
        return switch (expression) {
            case Expression.Column column -> column.name();
            case Literal literal -> formatLiteral(literal);
            case Expression.Call call when isOperator(call) -> joinOperands(call.arguments(), " " + call.name() + " ");
            case Expression.Call call -> call.name() + "(" + formatExpressions(call.arguments()) + ")";
            case Expression.Cast cast -> formatOperand(cast.operand()) + "::" + cast.type();
            case Expression.Coalesce coalesce -> "coalesce(" + formatExpressions(coalesce.operands()) + ")";
            case Expression.Case node -> formatCase(node);
            case Expression.Comparison comparison ->
                joinOperands(
                        comparison.getChildren(), " " + comparison.operator().getSymbol() + " ");
            case Expression.And and -> joinOperands(and.operands(), " AND ");
            case Expression.Or or -> joinOperands(or.operands(), " OR ");
            case Expression.Not(Expression.IsNull(Expression operand)) -> formatOperand(operand) + " IS NOT NULL";
            case Expression.Not not -> "NOT " + formatOperand(not.operand());
            case Expression.IsNull isNull -> formatOperand(isNull.operand()) + " IS NULL";
            case Expression.InList inList -> formatInList(inList);
        };
    }

    public static String formatExpressions(List<? extends Expression> expressions) {
        return expressions.stream().map(ExpressionPrinter::formatExpression).collect(Collectors.joining(", "));
    }

    private static String formatLiteral(Literal literal) {
        Object value = literal.value();
        return switch (value) {
            case null -> "NULL";
            case Long days
            when literal.type().kind() == TypeKind.DATE && Math.abs(days) < 1e8 ->
                "'" + LocalDate.ofEpochDay(days) + "'";
            case String text -> "'" + text.replace("'", "''") + "'";
            default -> value.toString();
        };
    }

    private static String formatCase(Expression.Case node) {
        StringBuilder text = new StringBuilder("CASE");
        for (int index = 0; index < node.conditions().size(); index++) {
            text.append(" WHEN ").append(formatExpression(node.conditions().get(index)));
            text.append(" THEN ").append(formatExpression(node.results().get(index)));
        }
        return text + " ELSE " + formatExpression(node.defaultResult()) + " END";
    }

    private static String formatInList(Expression.InList inList) {
        List<Expression> candidates = inList.candidates();
        int omittedCount = Math.max(0, candidates.size() - MAX_PRINTED_CANDIDATES);
        return formatOperand(inList.operand()) + " IN ("
                + formatExpressions(candidates.subList(0, candidates.size() - omittedCount))
                + (omittedCount == 0 ? ")" : ", and " + omittedCount + " more)");
    }

    private static String joinOperands(List<Expression> operands, String separator) {
        return operands.stream().map(ExpressionPrinter::formatOperand).collect(Collectors.joining(separator));
    }

    private static String formatOperand(Expression operand) {
        boolean needsParentheses = operand instanceof Expression.Condition
                || (operand instanceof Expression.Call call && isOperator(call));
        return needsParentheses ? "(" + formatExpression(operand) + ")" : formatExpression(operand);
    }

    private static boolean isOperator(Expression.Call call) {
        return call.arguments().size() == 2
                && !Character.isJavaIdentifierStart(call.name().charAt(0));
    }
}
