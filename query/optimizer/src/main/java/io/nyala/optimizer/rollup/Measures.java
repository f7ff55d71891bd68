package io.nyala.optimizer.rollup;

import io.nyala.function.aggregate.CollectingAccumulator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.library.aggregate.WideSums;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.rollup.RollupDefinition.Measure;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which aggregates a rollup can store, and which need no stored state. */
final class Measures {
    static final String DISTINCT_COUNT = "$distinct_count";

    /** They differ only in their last step. */
    private static final Set<String> VARIANCES =
            Set.of("variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop");

    private static final Set<String> DUPLICATE_INSENSITIVE_NAMES = Set.of(
            "min",
            "max",
            "bool_and",
            "every",
            "bool_or",
            "bit_and",
            "bit_or",
            "any_value",
            "max_by",
            "min_by",
            "approx_count_distinct");

    /** Their states can hold any values of a type that is not nested. Some can still fail when they compute a result. */
    private static final Set<String> INFALLIBLE_NAMES = Set.of(
            "count",
            "regr_count",
            "min",
            "max",
            "bool_and",
            "every",
            "bool_or",
            "bit_and",
            "bit_or",
            "bit_xor",
            "any_value",
            "max_by",
            "arg_max",
            "min_by",
            "arg_min",
            "var_samp",
            "approx_count_distinct",
            DISTINCT_COUNT,
            WideSums.SUM);
    /** Leaves ten digits of a sum for the row count. */
    private static final int MAX_INFALLIBLE_SUM_PRECISION = DataType.MAX_PRECISION - 10;

    private Measures() {}

    /** Whether some rows can make the computation of the states of measure fail, apart from its expressions. */
    static boolean canFail(Measure measure) {
        List<Expression> arguments = measure.arguments();
        return switch (measure.name()) {
            case "sum", "avg" -> {
                DataType type = arguments.getFirst().type();
                yield !(type.kind().isInteger()
                        || type.equals(DataType.REAL)
                        || (type.isFixedNumeric() && type.precision() <= MAX_INFALLIBLE_SUM_PRECISION));
            }
            case "approx_percentile" ->
                !(arguments.getLast() instanceof Literal(Double fraction, DataType _)
                        && fraction >= 0
                        && fraction <= 1);
            default ->
                !INFALLIBLE_NAMES.contains(measure.name())
                        || arguments.stream()
                                .anyMatch(argument -> argument.type().isNested());
        };
    }

    /** Returns the measure with the states of a call, or null if they would depend on the order or retain the rows. */
    static @Nullable Measure findStoredForm(AggregateCall call, Measure measure) {
        if (!call.orderBy().isEmpty()
                || PlanProperties.isOrderSensitive(call)
                || AggregateCalls.getFunction(call) instanceof CollectingAccumulator.Definition) {
            return null;
        } else if (call.isDistinct()) {
            return call.name().equals("count")
                            && call.arguments().getFirst().type().kind().isInteger()
                    ? new Measure(DISTINCT_COUNT, measure.arguments(), measure.filter())
                    : null;
        }
        return VARIANCES.contains(call.name())
                ? new Measure("var_samp", measure.arguments(), measure.filter())
                : measure;
    }

    /** Whether the number of times that a row occurs has no effect on the result of call. */
    static boolean ignoresDuplicates(AggregateCall call) {
        return call.isDistinct() || DUPLICATE_INSENSITIVE_NAMES.contains(call.name());
    }
}
