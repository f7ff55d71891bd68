package io.nyala.analyzer.scope;

import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.CoercionContext;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Binds parameters and infers their types. A parameter without a type is a column with a negative id and the type
 * UNKNOWN; as in PostgreSQL, the first coercion of it decides the type for all later uses.
 */
public final class ParameterTypes {
    private final @Nullable List<Literal> values;
    private final List<DataType> types;
    private boolean hasUntypedUse;
    private boolean hasUntypedOutput;

    public ParameterTypes(Parameters parameters) {
        switch (parameters) {
            case Parameters.Bound bound -> {
                values = bound.values();
                types = values.stream().map(Literal::type).toList();
            }
            case Parameters.Declared declared -> {
                values = null;
                types = new ArrayList<>(declared.types());
            }
        }
    }

    /** Whether parameters have values. If not, each typed parameter stands as a NULL constant. */
    public boolean hasValues() {
        return values != null;
    }

    public Expression bindParameter(int number) {
        if (number > types.size()) {
            throw new NyalaException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
        }
        if (values != null) {
            return values.get(number - 1);
        }
        DataType type = types.get(number - 1);
        if (type.kind() != TypeKind.UNKNOWN) {
            return new Literal(null, type);
        }
        hasUntypedUse = true;
        return new Column(-number, "$" + number, type);
    }

    /** Records the target of each cast of an untyped parameter, and returns expression with the typed parameter. */
    public Expression inferTypes(Expression expression) {
        return hasUntypedUse ? Expressions.rewriteBottomUp(expression, this::inferType) : expression;
    }

    private Expression inferType(Expression node) {
        if (!(node instanceof Cast cast) || !(cast.operand() instanceof Column parameter) || parameter.id() >= 0) {
            return node;
        }
        int index = -parameter.id() - 1;
        if (types.get(index).kind() == TypeKind.UNKNOWN) {
            types.set(index, TypeResolver.removeModifiers(cast.type()));
        }
        return TypeCoercion.coerceExpression(
                new Literal(null, types.get(index)), cast.type(), CoercionContext.EXPLICIT);
    }

    /** Returns the text form of an untyped select list entry, without deciding the type of a parameter. */
    public Expression getTextOutput(Expression untypedValue) {
        if (untypedValue instanceof Column) {
            hasUntypedOutput = true;
            return new Literal(null, DataType.TEXT);
        }
        return TypeCoercion.coerceExpression(untypedValue, DataType.TEXT, CoercionContext.IMPLICIT);
    }

    /** Whether a result column's type was chosen before the type of its parameter was known. */
    public boolean hasUntypedOutput() {
        return hasUntypedOutput;
    }

    /** Gives the type text to each parameter that has none yet. */
    public void fixTypes() {
        if (values == null) {
            Collections.copy(types, getTypes());
        }
    }

    public List<DataType> getTypes() {
        return types.stream()
                .map(type -> type.kind() == TypeKind.UNKNOWN ? DataType.TEXT : type)
                .toList();
    }
}
