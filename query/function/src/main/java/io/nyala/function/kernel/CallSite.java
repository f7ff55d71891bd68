package io.nyala.function.kernel;

import io.nyala.function.EvaluationContext;
import io.nyala.function.datetime.TimeZone;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is known about a call when it is compiled. */
public record CallSite(String name, List<Expression> arguments, DataType resultType, EvaluationContext context) {
    public static List<DataType> getTypes(List<? extends Expression> expressions) {
        List<DataType> types = new ArrayList<>(expressions.size());
        for (Expression expression : expressions) {
            types.add(expression.type());
        }
        return types;
    }

    public DataType getType(int argumentIndex) {
        return arguments.get(argumentIndex).type();
    }

    /** Returns the value of an argument that is a literal other than NULL, and null for any other argument. */
    public @Nullable Object findLiteral(int argumentIndex) {
        return arguments.get(argumentIndex) instanceof Literal literal ? literal.value() : null;
    }

    /** Returns the zone in which the fields of an argument are computed: the session's for timestamptz, else UTC. */
    public TimeZone getZone(int argumentIndex) {
        return getType(argumentIndex).kind() == TypeKind.TIMESTAMPTZ ? TimeZone.of(context.zone()) : TimeZone.UTC;
    }
}
