package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.IndexedRows;
import io.nyala.execution.buffer.PagedRows;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.WorkingSet;
import io.nyala.execution.sort.ExternalSorter;
import io.nyala.execution.sort.KeyChangeDetector;
import io.nyala.function.Accumulator;
import io.nyala.function.AggregateFunction;
import io.nyala.function.aggregate.CollectingAccumulator;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.type.Padding;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.SortKey;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Computes the calls of one group whose rows do not fit in memory, with one pass over the rows per call. DISTINCT,
 * ORDER BY, percentiles and mode use an external sort. Only a result that holds every value, as that of array_agg does,
 * has to fit in memory.
 */
final class LargeGroupAggregator {
    private final SpillableRows rows;
    private final AggregateLayout layout;
    private final PlanNodeContext context;
    private final MemoryReservation resultReservation;
    private final List<Vector> outputs;

    private LargeGroupAggregator(SpillableRows rows, Vector[] key, AggregateLayout layout, PlanNodeContext context) {
        this.rows = rows;
        this.layout = layout;
        this.context = context;
        resultReservation = context.createReservation();
        outputs = new ArrayList<>(List.of(key));
    }

    /** Returns the one result row for rows, which are the node's input for key, and closes rows. */
    static Source aggregateGroup(SpillableRows rows, Vector[] key, AggregateLayout layout, PlanNodeContext context) {
        LargeGroupAggregator aggregator = new LargeGroupAggregator(rows, key, layout, context);
        Source calls = Sources.concatenateSources(
                IntStream.range(0, layout.functions.size()).boxed().toList(), aggregator::computeCall);
        Source result = Sources.continueWith(
                Sources.runOnClose(calls, rows::close),
                () -> Sources.createBatchSource(new Batch(aggregator.outputs.toArray(Vector[]::new), 1)));
        return Sources.runOnClose(result, aggregator.resultReservation::close);
    }

    /** Returns a source without rows, whose last step adds the result of a call to outputs. */
    private Source computeCall(int callIndex) {
        AggregateCall call = layout.node.calls().get(callIndex);
        AggregateFunction function = layout.functions.get(callIndex);
        if (!(function instanceof CollectingAccumulator.Definition definition)) {
            return accumulateRows(call, function);
        }
        if (definition.rankFinisher() != null) {
            return computeByRank(call, definition);
        }
        // One value at a time, so that each may take the whole limit, whatever the number of threads.
        CompletableFuture<Void> endFuture = new CompletableFuture<>();
        return Sources.runOnClose(
                Sources.continueAfter(
                        context.memory().enqueueExclusiveStep(endFuture), _ -> accumulateRows(call, function)),
                () -> endFuture.complete(null));
    }

    private Source accumulateRows(AggregateCall call, AggregateFunction function) {
        Accumulator accumulator = function.createAccumulator(context.evaluationContext());
        MemoryReservation reservation = resultReservation.createChild();
        Source steps = Sources.consumeBatches(openArguments(call), batch -> {
            if (layout.readsStates()) {
                accumulator.mergeStates(null, 1, batch.columns(), batch.rowCount());
            } else {
                accumulator.addRows(
                        null, 1, Arrays.copyOf(batch.columns(), call.arguments().size()), batch.rowCount());
            }
            reservation.setBytes(accumulator.getRetainedBytes());
        });
        return Sources.continueWith(steps, () -> {
            outputs.add(accumulator.getResults(0, 1));
            reservation.setBytes(outputs.getLast().getRetainedBytes());
            return Sources.EMPTY;
        });
    }

    /** Returns the states of call, or its arguments and sort keys after FILTER, ORDER BY and DISTINCT. */
    private Source openArguments(AggregateCall call) {
        List<SortKey> sortKeys = new ArrayList<>(CallState.getSortKeys(call));
        List<Column> columns = new ArrayList<>(layout.readsStates() ? call.inputStates() : call.arguments());
        sortKeys.forEach(key -> columns.add(key.column()));
        if (call.isDistinct()) {
            call.arguments().forEach(column -> sortKeys.add(new SortKey(column, false, false)));
        }
        int[] columnIndexes = Columns.getIndexes(layout.getInputColumns(), columns);
        Column filter = call.filter();
        Source selectedRows = Sources.mapBatches(layout.splitInput(rows.openReader()), batch -> {
            Batch selected = new Batch(Batches.selectColumns(batch, columnIndexes), batch.rowCount());
            if (filter == null) {
                return selected;
            }
            Vector flags = batch.getColumn(Columns.getIndex(layout.getInputColumns(), filter));
            int[] trueRows = new int[batch.rowCount()];
            return selected.gatherRows(trueRows, Batches.selectTrueRows(flags, batch.rowCount(), trueRows));
        });
        Source sortedRows =
                sortKeys.isEmpty() ? selectedRows : ExternalSorter.sortRows(selectedRows, columns, sortKeys, context);
        if (!call.isDistinct()) {
            return sortedRows;
        }
        KeyChangeDetector detector =
                new KeyChangeDetector(RowRanges.getRange(0, call.arguments().size()));
        return Sources.mapBatches(sortedRows, batch -> {
            boolean[] isNew = new boolean[batch.rowCount()];
            detector.markChanges(batch, isNew);
            int[] newRows = new int[isNew.length];
            return batch.gatherRows(newRows, Batches.selectRows(isNew, isNew.length, true, newRows));
        });
    }

    /** The first argument or state holds the values, and the others are parameters that are equal in all rows. */
    private Source computeByRank(AggregateCall call, CollectingAccumulator.Definition definition) {
        Column valueColumn = call.arguments().getFirst();
        List<DataType> parameterTypes =
                definition.argumentTypes().subList(1, call.arguments().size());
        List<Object> parameters = new ArrayList<>(Collections.nCopies(parameterTypes.size(), null));
        Source values = Sources.flatMapBatches(openArguments(call), batch -> {
            for (int row = 0; row < batch.rowCount() && parameters.contains(null); row++) {
                for (int index = 0; index < parameterTypes.size(); index++) {
                    if (!batch.getColumn(index + 1).isNull(row)) {
                        parameters.set(index, batch.getColumn(index + 1).getValue(parameterTypes.get(index), row));
                    }
                }
            }
            return listValues(batch.getColumn(0), batch.rowCount());
        });
        SpillableRows sortedValues = new SpillableRows(List.of(valueColumn.type()), context);
        Source sort = Sources.consumeBatches(sortValues(values, valueColumn), sortedValues::addBatch);
        Source steps = Sources.continueWith(
                sort,
                () -> Sources.continueAfter(
                        context.spillSpace()
                                .submitBlockingJob(() -> selectResult(definition, sortedValues, parameters)),
                        result -> {
                            outputs.add(result);
                            return Sources.EMPTY;
                        }));
        return Sources.runOnClose(steps, sortedValues::close);
    }

    /** Returns values in ascending order, as the first column. The padding of bpchar is not significant. */
    private Source sortValues(Source values, Column valueColumn) {
        if (!Padding.holdsPadding(valueColumn.type())) {
            return ExternalSorter.sortRows(
                    values, List.of(valueColumn), List.of(new SortKey(valueColumn, false, false)), context);
        }
        Column keyColumn = new Column(-1, "unpadded", valueColumn.type());
        Source keyedValues = Sources.mapBatches(values, batch -> {
            Vector key = Padding.removeVectorPadding(batch.getColumn(0).toFlat(), valueColumn.type());
            return new Batch(new Vector[] {batch.getColumn(0), key}, batch.rowCount());
        });
        return ExternalSorter.sortRows(
                keyedValues, List.of(valueColumn, keyColumn), List.of(new SortKey(keyColumn, false, false)), context);
    }

    /** Returns batches of the values that are not NULL, in column or in the states that it holds. */
    private Source listValues(Vector column, int rowCount) {
        int[] valueRows =
                IntStream.range(0, rowCount).filter(row -> !column.isNull(row)).toArray();
        Vector values = column.gatherRows(valueRows, valueRows.length);
        if (!layout.readsStates()) {
            return Sources.createBatchSource(new Batch(new Vector[] {values}, valueRows.length));
        }
        BytesVector states = (BytesVector) values.toFlat();
        return Sources.concatenateSources(
                IntStream.range(0, valueRows.length).boxed().toList(),
                row -> RangeSourceFactory.ofBatch(CollectingAccumulator.decodeState(states, row))
                        .createSource());
    }

    private Vector selectResult(
            CollectingAccumulator.Definition definition, SpillableRows sortedValues, List<Object> parameters) {
        try (WorkingSet cache = new WorkingSet(context)) {
            PagedRows values = new PagedRows(sortedValues, cache.getContext());
            IntFunction<Object> valueReader = rank -> {
                IndexedRows.Page page = values.getPage(rank);
                return Objects.requireNonNull(page.batch()
                        .getColumn(0)
                        .getValue(sortedValues.getTypes().getFirst(), rank - page.firstRow()));
            };
            VectorBuilder result = VectorBuilder.create(definition.resultType(), 1);
            result.appendValue(
                    values.getRowCount() == 0
                            ? null
                            : Objects.requireNonNull(definition.rankFinisher())
                                    .computeResult(values.getRowCount(), valueReader, parameters));
            return result.build();
        }
    }
}
