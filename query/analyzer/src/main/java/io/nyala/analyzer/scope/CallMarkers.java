package io.nyala.analyzer.scope;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets grouping tell the call of a SQL function from its body, and from the calls of other functions. The marker is a CASE
 * that always gives the body, and that the optimizer removes.
 */
public final class CallMarkers {
    private CallMarkers() {}

    /** @param unusedArguments decide the query level of an enclosing aggregate, although body ignores them */
    public static Expression addMarker(int functionId, List<Expression> unusedArguments, Expression body) {
        List<Expression> conditions = new ArrayList<>(
                List.of(Literal.FALSE, new Expression.IsNull(new Literal((long) functionId, DataType.BIGINT))));
        unusedArguments.forEach(argument -> conditions.add(new Expression.IsNull(argument)));
        return new Expression.Case(
                List.of(new Expression.And(conditions)), List.of(new Literal(null, body.type())), body, body.type());
    }

    /** Returns the body if expression is a marker, and otherwise expression. */
    public static Expression removeMarker(Expression expression) {
        return expression instanceof Expression.Case node
                        && node.conditions().size() == 1
                        && node.conditions().getFirst() instanceof Expression.And(List<Expression> operands)
                        && operands.getFirst().equals(Literal.FALSE)
                        && node.defaultResult().type().equals(node.type())
                ? node.defaultResult()
                : expression;
    }

    public static Expression removeAllMarkers(Expression expression) {
        return Expressions.rewriteBottomUp(expression, CallMarkers::removeMarker);
    }
}
