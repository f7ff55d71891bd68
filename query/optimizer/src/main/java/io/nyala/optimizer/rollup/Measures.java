package io.nyala.optimizer.rollup;

import io.nyala.function.aggregate.CollectingAccumulator;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.rollup.RollupDefinition.Measure;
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

    private Measures() {}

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
