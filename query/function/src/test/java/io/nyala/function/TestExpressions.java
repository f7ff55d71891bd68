package io.nyala.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.text.TextFormat;
import io.nyala.vector.FlatVector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds and evaluates expressions in tests. */
public final class TestExpressions {
    public static final EvaluationContext CONTEXT =
            new EvaluationContext(ZoneId.of("America/New_York"), 0, 0, SessionFunctions.UNAVAILABLE);

    private TestExpressions() {}

    public static Literal createNumber(Object value) {
        return TypeCoercion.createNumberLiteral(value.toString());
    }

    public static Literal createString(@Nullable String text) {
        return new Literal(text, DataType.UNKNOWN);
    }

    public static Literal parseLiteral(String text, DataType type) {
        return new Literal(TextFormat.parseValue(type, text, CONTEXT), type);
    }

    public static Expression buildOperator(Expression left, String symbol, Expression right) {
        return FunctionRegistry.resolveOperator(symbol, List.of(left, right));
    }

    public static Expression buildCall(String name, Expression... arguments) {
        return FunctionRegistry.resolveCall(name, List.of(arguments));
    }

    public static Expression foldConstants(Expression expression) {
        return ConstantFolder.foldConstants(expression, CONTEXT);
    }

    static FlatVector buildVector(DataType type, List<?> values) {
        VectorBuilder builder = VectorBuilder.create(type, values.size());
        values.forEach(builder::appendValue);
        return builder.build();
    }

    public static void assertFails(Runnable action, SqlState expectedState) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        NyalaException.class,
                        error -> assertThat(error.getSqlState()).isEqualTo(expectedState));
    }
}
