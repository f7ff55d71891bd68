package io.nyala.optimizer;

import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import java.util.List;

/** Turns the analyzer's plan into fragments. */
@SuppressWarnings("DoNotCallSuggester")
public final class QueryPlanner {
    private QueryPlanner() {}

    /**
     * Returns a plan whose root fragment emits one column per entry of resultColumns, in that order.
     *
     * @param resultColumns output columns of root; one may occur several times
     */
    public static PlannedQuery planQuery(PlanNode root, List<Column> resultColumns, PlanningContext context) {
        throw new UnsupportedOperationException();
    }
}
