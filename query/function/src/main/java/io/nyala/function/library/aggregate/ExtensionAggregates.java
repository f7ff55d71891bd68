package io.nyala.function.library.aggregate;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.OrderDependence;
import io.nyala.function.aggregate.ChosenValueAccumulator;
import io.nyala.function.aggregate.CollectingAccumulator.Definition;
import io.nyala.function.aggregate.IntegerSetAccumulator;
import io.nyala.function.aggregate.SimpleAggregate;
import io.nyala.function.cast.CommonTypes;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.Declarations;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.vector.type.DataType;
import java.util.List;

/** The aggregates that PostgreSQL lacks, and that other analytic engines share. */
public final class ExtensionAggregates {
    public static final Declarations FUNCTIONS = new Declarations();

    static {
        declareExtremeRow("max_by arg_max", "greatest", 1);
        declareExtremeRow("min_by arg_min", "least", -1);
        FUNCTIONS
                .declareStable(
                        "$distinct_count(N) int8 for int2 int4 int8",
                        "count(DISTINCT value), with states that can be merged.")
                .markInternal()
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(_ -> new SimpleAggregate(
                        DataType.BIGINT, List.of(DataType.BYTEA), _ -> new IntegerSetAccumulator()));
        FUNCTIONS
                .declareStable("count_if countif(bool) int8", "The number of true values.")
                .rewriteCall(arguments -> new Call(
                        "count",
                        List.of(new Case(
                                arguments,
                                List.of(Literal.TRUE),
                                new Literal(null, DataType.BOOLEAN),
                                DataType.BOOLEAN)),
                        DataType.BIGINT))
                .setOrderDependence(OrderDependence.NONE)
                .bindAggregate(types -> FunctionRegistry.getAggregate("count", types));
        FUNCTIONS
                .declareStable(
                        "median(N) N for float8 numeric interval timestamp timestamptz",
                        "The middle value, or the exact mean of the two middle values.")
                .setOrderDependence(OrderDependence.AMONG_EQUAL_VALUES)
                .bindAggregate(types -> new Definition(
                        types,
                        1,
                        true,
                        CommonTypes.removeModifiers(types.getFirst()),
                        (columns, _, _) -> OrderedSetAggregates.findMedian(columns[0], types.getFirst())));
        FUNCTIONS
                .declareStable("median(date) timestamp", "The same for the starts of dates.")
                .rewriteCall(arguments -> new Call(
                        "median",
                        List.of(new Cast(arguments.getFirst(), DataType.TIMESTAMP, false)),
                        DataType.TIMESTAMP))
                .setOrderDependence(OrderDependence.AMONG_EQUAL_VALUES)
                .bindAggregate(_ -> FunctionRegistry.getAggregate("median", List.of(DataType.TIMESTAMP)));
    }

    private ExtensionAggregates() {}

    private static void declareExtremeRow(String names, String adjective, int direction) {
        FUNCTIONS
                .declareStable(
                        names + "(T, any) T",
                        "The first argument in a row with the " + adjective
                                + " second argument. Rows in which either is NULL are ignored.")
                .setOrderDependence(OrderDependence.ARBITRARY)
                .bindAggregate(types -> {
                    if (types.getLast().kind().isJson()) {
                        throw new NyalaException(
                                SqlState.UNDEFINED_FUNCTION,
                                "could not identify an ordering operator for type " + types.getLast());
                    }
                    CommonTypes.rejectJsonbComparison(types.getLast());
                    return new SimpleAggregate(
                            types.getFirst(), types, context -> new ChosenValueAccumulator(types, direction, context));
                });
    }
}
