package io.nyala.function.aggregate;

import io.nyala.function.Accumulator;
import io.nyala.function.AggregateFunction;
import io.nyala.function.EvaluationContext;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.function.Function;

/** An AggregateFunction made of its parts. */
public record SimpleAggregate(
        DataType resultType, List<DataType> stateTypes, Function<EvaluationContext, Accumulator> factory)
        implements AggregateFunction {
    /** Returns an aggregate whose state is a value of its result type. */
    public static SimpleAggregate ofResultState(DataType type, Function<EvaluationContext, Accumulator> factory) {
        return new SimpleAggregate(type, List.of(type), factory);
    }

    @Override
    public DataType getResultType() {
        return resultType;
    }

    @Override
    public List<DataType> getStateTypes() {
        return stateTypes;
    }

    @Override
    public Accumulator createAccumulator(EvaluationContext context) {
        return factory.apply(context);
    }
}
