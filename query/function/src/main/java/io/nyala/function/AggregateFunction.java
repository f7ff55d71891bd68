package io.nyala.function;

import io.nyala.vector.type.DataType;
import java.util.List;

/** An aggregate bound to its argument types. Every aggregate can be split into partial and final steps. */
public interface AggregateFunction {
    DataType getResultType();

    /** Returns the types of the columns that carry a partial state. */
    List<DataType> getStateTypes();

    Accumulator createAccumulator(EvaluationContext context);
}
