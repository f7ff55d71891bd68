package io.nyala.function.library.aggregate;

import io.nyala.function.AggregateFunction;
import io.nyala.function.OrderDependence;
import io.nyala.function.aggregate.BoxedSumAccumulator;
import io.nyala.function.aggregate.ChosenValueAccumulator;
import io.nyala.function.aggregate.CountAccumulator;
import io.nyala.function.aggregate.ExactSumAccumulator;
import io.nyala.function.aggregate.FloatSumAccumulator;
import io.nyala.function.aggregate.LongFoldAccumulator;
import io.nyala.function.aggregate.LongFoldAccumulator.Operation;
import io.nyala.function.aggregate.SimpleAggregate;
import io.nyala.function.number.Decimals;
import io.nyala.function.registry.Declarations;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;

/** Counts, sums, extremes, and the boolean and bitwise aggregates. */
public final class BasicAggregates {
    public static final Declarations FUNCTIONS = new Declarations();

    private static final String ORDERED_TYPES =
            "int2 int4 int8 float4 float8 numeric text bpchar date time timestamp timestamptz interval oid T[]";

    static {
        FUNCTIONS
                .declareStable("count(any?) int8", "The number of rows, or of values that are not NULL.")
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(_ -> SimpleAggregate.ofResultState(DataType.BIGINT, _ -> new CountAccumulator()));
        FUNCTIONS
                .declareStable("sum(N) int8 for int2 int4", "Sum.")
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(types -> createSum(types.getFirst(), false));
        FUNCTIONS
                .declareStable("sum(int8) numeric", "Sum.")
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(types -> createSum(types.getFirst(), false));
        FUNCTIONS
                .declareStable("sum(N) N for numeric float4 float8 interval", "Sum.")
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(types -> createSum(types.getFirst(), false));
        FUNCTIONS
                .declareStable("avg(N) numeric for int2 int4 int8 numeric", "Arithmetic mean.")
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(types -> createSum(types.getFirst(), true));
        FUNCTIONS
                .declareStable("avg(N) float8 for float4 float8", "Arithmetic mean.")
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(types -> createSum(types.getFirst(), true));
        FUNCTIONS
                .declareStable("avg(interval) interval", "Arithmetic mean.")
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(types -> createSum(types.getFirst(), true));
        FUNCTIONS
                .declareStable(WideSums.SUM + "(numeric) numeric", "Sum of a numeric(p,s), of any size.")
                .markInternal()
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(types -> ExactSumAccumulator.createWideFunction(types.getFirst(), false));
        FUNCTIONS
                .declareStable(WideSums.AVERAGE + "(numeric) numeric", "Mean of a numeric(p,s) with a sum of any size.")
                .markInternal()
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(types -> ExactSumAccumulator.createWideFunction(types.getFirst(), true));
        declareFold("min(N) N for " + ORDERED_TYPES, "The least value.", Operation.MIN);
        declareFold("max(N) N for " + ORDERED_TYPES, "The greatest value.", Operation.MAX);
        declareFold("bool_and every(bool) bool", "Whether every value is true.", Operation.MIN);
        declareFold("bool_or(bool) bool", "Whether any value is true.", Operation.MAX);
        declareFold("bit_and(N) N for int2 int4 int8", "Bitwise AND.", Operation.AND);
        declareFold("bit_or(N) N for int2 int4 int8", "Bitwise OR.", Operation.OR);
        declareFold("bit_xor(N) N for int2 int4 int8", "Bitwise exclusive OR.", Operation.XOR);
        FUNCTIONS
                .declareStable("any_value(T) T", "An arbitrary value that is not NULL.")
                .setOrderDependence(OrderDependence.ARBITRARY)
                .bindAggregate(types -> SimpleAggregate.ofResultState(
                        types.getFirst(), context -> new ChosenValueAccumulator(types.getFirst(), 0, context)));
    }

    private BasicAggregates() {}

    private static AggregateFunction createSum(DataType type, boolean isAverage) {
        if (Decimals.isFixedPoint(type)) {
            return isAverage ? ExactSumAccumulator.createAverage(type) : ExactSumAccumulator.createSum(type);
        }
        return type.kind().isFloatingPoint()
                ? FloatSumAccumulator.createFunction(isAverage ? DataType.DOUBLE : type, isAverage)
                : BoxedSumAccumulator.createFunction(type, isAverage);
    }

    private static void declareFold(String signature, String description, Operation operation) {
        FUNCTIONS
                .declareStable(signature, description)
                .markComparing()
                .setOrderDependence(OrderDependence.AMONG_EQUAL_VALUES)
                .bindAggregate(types -> {
                    DataType type = types.getFirst();
                    boolean isPrimitive = type.getPhysicalType() == PhysicalType.LONG
                            || type.getPhysicalType() == PhysicalType.DOUBLE;
                    return SimpleAggregate.ofResultState(
                            type,
                            context -> isPrimitive
                                    ? new LongFoldAccumulator(type, operation)
                                    : new ChosenValueAccumulator(type, operation == Operation.MIN ? -1 : 1, context));
                });
    }
}
