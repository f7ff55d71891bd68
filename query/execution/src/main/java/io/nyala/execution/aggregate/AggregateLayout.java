package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.pipeline.InputUse;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.Sources;
import io.nyala.function.AggregateFunction;
import io.nyala.function.EvaluationContext;
import io.nyala.function.OrderDependence;
import io.nyala.function.StateFold;
import io.nyala.function.aggregate.CollectingAccumulator;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.codec.BatchCodec;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** An Aggregate node bound to its functions. Input batches hold getInputColumns(), and state batches getStateTypes(). */
public final class AggregateLayout {
    static final int MAX_SLICE_VALUE_COUNT = 32 * 1024;

    final PlanNode.Aggregate node;
    final List<AggregateFunction> functions = new ArrayList<>();
    private final List<Column> inputColumns;
    private final boolean retainsRows;
    private final int[] argumentIndexes;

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
        rowColumns.stream().filter(column -> !node.keys().contains(column)).forEach(inputColumns::add);
        argumentIndexes = readsStates()
                ? RowRanges.getRange(getKeyCount(), inputColumns.size() - getKeyCount())
                : Columns.getIndexes(inputColumns, List.copyOf(rowColumns));
        retainsRows = !isMergeable() || functions.stream().anyMatch(CollectingAccumulator.Definition.class::isInstance);
    }

    /** Whether the result of call depends on the order of its rows, as those of array_agg and string_agg do. */
    public static boolean isOrderSensitive(AggregateCall call) {
        return FunctionRegistry.getOrderDependence(call.name()) == OrderDependence.DEFINED;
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

    /** Returns the fold of each state column, or none unless there are keys and all calls are plain folds. */
    List<StateFold> findStateFolds(EvaluationContext context) {
        List<StateFold> folds = new ArrayList<>();
        for (int index = 0; index < functions.size() && getKeyCount() > 0 && isMergeable(); index++) {
            AggregateCall call = node.calls().get(index);
            List<StateFold> callFolds =
                    functions.get(index).createAccumulator(context).getStateFolds();
            if (callFolds.isEmpty()
                    || (!readsStates()
                            && (call.filter() != null || call.arguments().size() > 1))) {
                return List.of();
            }
            folds.addAll(callFolds);
        }
        return folds;
    }

    /** Returns the input columns that the calls read. The caller must not modify the array. */
    int[] getArgumentIndexes() {
        return argumentIndexes;
    }

    /** Returns the use of input by a PreAggregator whose addInput has returned bypassedRows. */
    InputUse getInputUse(Batch input, Batch bypassedRows) {
        return retainsRows ? InputUse.RETAINED : InputUse.ofKeptRows(input, bypassedRows);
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

    /**
     * Returns input in slices whose states hold about MAX_SLICE_VALUE_COUNT collected values each. The size of an
     * encoded state does not bound their number, since consecutive integers take almost no bits.
     */
    Source splitInput(Source input) {
        return readsStates() && retainsRows
                ? Sources.flatMapBatches(
                        input, batch -> Sources.concatenateSources(splitBatch(batch), Sources::createBatchSource))
                : input;
    }

    private List<Batch> splitBatch(Batch batch) {
        List<Batch> slices = new ArrayList<>();
        for (int firstRow = 0, row = 0; row < batch.rowCount(); firstRow = row) {
            for (long valueCount = 0; row < batch.rowCount() && valueCount < MAX_SLICE_VALUE_COUNT; row++) {
                valueCount += countCollectedValues(batch, row, row + 1);
            }
            slices.add(batch.sliceRows(firstRow, row - firstRow));
        }
        return slices;
    }

    /** Returns the number of values in the collecting states of the rows from firstRow to endRow of an input batch. */
    long countCollectedValues(Batch batch, int firstRow, int endRow) {
        long valueCount = 0;
        for (int index = 0, columnIndex = getKeyCount(); readsStates() && index < functions.size(); index++) {
            if (functions.get(index) instanceof CollectingAccumulator.Definition) {
                Vector column = batch.getColumn(columnIndex);
                BytesVector states = (BytesVector) Batches.getValues(column);
                for (int row = firstRow; row < endRow; row++) {
                    valueCount += column.isNull(row)
                            ? 0
                            : BatchCodec.readRowCount(
                                    states.data(), states.starts()[Batches.getValueIndex(column, row)]);
                }
            }
            columnIndex += node.calls().get(index).inputStates().size();
        }
        return valueCount;
    }

    /** Whether the state of a group grows with its rows, so that aggregating them early would save no memory. */
    boolean retainsRows() {
        return retainsRows;
    }
}
