package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Project;
import io.nyala.vector.type.DataType;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An exact average is a boxed division per group. Of the groups below a TopN, few need it. */
final class DeferredAverages {
    private DeferredAverages() {}

    /**
     * Returns a Project that computes the exact averages of aggregate, other than neededColumns, from a sum and a count.
     * Returns null if there is none.
     */
    static @Nullable Project splitAverages(
            Aggregate aggregate, Collection<Column> neededColumns, PlanningContext context) {
        List<AggregateCall> averages = Plans.filterList(
                aggregate.calls(),
                call -> AggregateRollup.isAverage(call)
                        && call.outputs().getFirst().type().equals(DataType.NUMERIC)
                        && AggregateRollup.canRollUp(call)
                        && !neededColumns.contains(call.outputs().getFirst()));
        if (averages.isEmpty() || aggregate.keys().isEmpty()) {
            return null;
        }
        AggregateRollup rollup = new AggregateRollup(averages, context);
        List<AggregateCall> calls = Plans.concatenate(
                Plans.filterList(aggregate.calls(), call -> !averages.contains(call)), rollup.getLowerCalls());
        return rollup.finishResults(
                new Aggregate(aggregate.input(), aggregate.keys(), calls, aggregate.step()),
                aggregate.getOutputColumns());
    }
}
