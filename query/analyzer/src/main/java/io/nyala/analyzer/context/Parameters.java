package io.nyala.analyzer.context;

import io.nyala.function.expression.Expression.Literal;
import io.nyala.vector.type.DataType;
import java.util.List;

/** The parameters $1, $2, ... of a statement. */
public sealed interface Parameters {
    Parameters NONE = new Bound(List.of());

    /**
     * Types only, to describe a prepared statement. The resulting plan must not be executed.
     *
     * @param types one for each parameter of the statement; DataType.UNKNOWN for a type to infer
     */
    record Declared(List<DataType> types) implements Parameters {}

    /** @param values with the types that the analysis of the Declared parameters returned */
    record Bound(List<Literal> values) implements Parameters {}
}
