package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Columns;
import io.nyala.function.AggregateFunction;
import io.nyala.function.aggregate.CollectingAccumulator;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** An Aggregate node bound to its functions. Input batches hold getInputColumns(), and state batches getStateTypes(). */
public final class AggregateLayout {
    final PlanNode.Aggregate node;
    final List<AggregateFunction> functions = new ArrayList<>();
    private final List<Column> inputColumns;
    private final boolean retainsRows;

    public AggregateLayout(PlanNode.Aggregate node) {
        this.node = node;
        inputColumns = new ArrayList<>(node.keys());
        Set<Column> rowColumns = new LinkedHashSet<>();
        for (AggregateCall call : node.calls()) {
            functions.add(FunctionRegistry.getAggregate(call.name(), Columns.getTypes(call.arguments())));
            if (readsStates()) {
                inputColumns.addAll(call.inputStates());
            } else {
                rowColumns.addAll(call.arguments());
                call.orderBy().forEach(key -> rowColumns.add(key.column()));
                if (call.filter() != null) {
                    rowColumns.add(call.filter());
                }
            }
        }
        node.keys().forEach(rowColumns::remove);
        inputColumns.addAll(rowColumns);
        retainsRows = !isMergeable() || functions.stream().anyMatch(CollectingAccumulator.Definition.class::isInstance);
    }

    /** Whether the result of call depends on the order of its rows, as those of array_agg and string_agg do. */
    public static boolean isOrderSensitive(AggregateCall call) {
        return call.name().endsWith("_agg");
    }

    /** Returns the keys, followed by the other columns that the calls read. */
    public List<Column> getInputColumns() {
        return inputColumns;
    }

    /** Returns the types of the keys, followed by those of each call's state. */
    List<DataType> getStateTypes() {
        List<DataType> types = Columns.getTypes(node.keys());
        functions.forEach(function -> types.addAll(function.getStateTypes()));
        return types;
    }

    int getKeyCount() {
        return node.keys().size();
    }

    boolean emitsStates() {
        return node.step() == AggregateStep.PARTIAL || node.step() == AggregateStep.MERGE;
    }

    boolean readsStates() {
        return node.step() == AggregateStep.MERGE || node.step() == AggregateStep.FINAL;
    }

    /** Whether the rows of one group may be aggregated in several parts. */
    boolean isMergeable() {
        for (AggregateCall call : node.calls()) {
            if (call.isDistinct() || !call.orderBy().isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** Whether the state of a group grows with its rows, so that aggregating them early would save no memory. */
    boolean retainsRows() {
        return retainsRows;
    }
}
