package io.nyala.execution.window;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.IndexedRows;
import io.nyala.execution.buffer.RowStore;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.execution.sort.KeyChangeDetector;
import io.nyala.function.expression.Expression.Column;
import io.nyala.vector.Batch;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;

/** Whole partitions of a Window node's input, in the order of the partition keys and then the sort keys. */
record WindowInput(WindowLayout layout, IndexedRows rows, Segments partitions, Segments peers, RowStorage storage) {
    /** Keeps rows that an evaluator derives from the input, in the same way as the input: in memory or in pages. */
    @FunctionalInterface
    interface RowStorage {
        IndexedRows storeRows(List<DataType> types, SupplierSource.BatchSupplier batches);
    }

    /** Returns an input in memory, which is thread-safe. Derived rows are charged to context. partitionKeys change where a partition starts. */
    static WindowInput of(WindowLayout layout, Batch sortedBatch, Vector[] partitionKeys, PlanNodeContext context) {
        boolean[] differsFromPrevious = new boolean[sortedBatch.rowCount()];
        new KeyChangeDetector(RowRanges.getRange(0, partitionKeys.length))
                .markChanges(new Batch(partitionKeys, sortedBatch.rowCount()), differsFromPrevious);
        Segments partitions = Segments.of(differsFromPrevious);
        Segments peers = partitions;
        if (!layout.node().orderBy().isEmpty()
                && layout.node().calls().stream().anyMatch(WindowEvaluator::readsPeers)) {
            new KeyChangeDetector(layout.getOrderIndexes()).markChanges(sortedBatch, differsFromPrevious);
            peers = Segments.of(differsFromPrevious);
        }
        return new WindowInput(layout, IndexedRows.ofBatch(sortedBatch), partitions, peers, (types, batches) -> {
            RowStore store = new RowStore(types, context);
            batches.forEachBatch(store::addBatch);
            return IndexedRows.ofBatch(store.concatenateBatches());
        });
    }

    int getColumnIndex(Column column) {
        return Columns.getIndex(layout.inputColumns(), column);
    }

    /** Returns the values of column at selectedRows. */
    FlatVector gatherColumn(Column column, int[] selectedRows) {
        return rows.gatherColumns(new int[] {getColumnIndex(column)}, selectedRows, selectedRows.length)[0].toFlat();
    }

    /** Returns the rowCount values of column from firstRow. */
    FlatVector sliceColumn(Column column, int firstRow, int rowCount) {
        return gatherColumn(column, RowRanges.getRange(firstRow, rowCount));
    }

    /** Stores the batches that reader returns for consecutive ranges of rowCount rows. */
    IndexedRows storeRanges(
            List<DataType> types, int rowCount, PlanNodeContext context, RangeSourceFactory.RangeReader reader) {
        Source batches = new RangeSourceFactory(rowCount, true, reader).createSource();
        return storage.storeRows(types, () -> {
            context.checkCancellation();
            return batches.pollBatch();
        });
    }

    /** Returns a reader of the node's output rows, which is thread-safe if this input is. */
    RangeSourceFactory.RangeReader createOutputReader(PlanNodeContext context) {
        List<WindowEvaluator> evaluators = layout.node().calls().stream()
                .map(call -> WindowEvaluator.create(call, this, context))
                .toList();
        int[] passedIndexes = Columns.getIndexes(layout.inputColumns(), layout.passedColumns());
        RangeSourceFactory.RangeReader reader = (firstRow, rowCount) -> {
            Vector[] results = new Vector[evaluators.size()];
            Arrays.setAll(results, index -> evaluators.get(index).evaluateRows(firstRow, rowCount));
            Vector[] passedValues = rows.gatherColumns(passedIndexes, RowRanges.getRange(firstRow, rowCount), rowCount);
            return new Batch(Batches.joinColumns(passedValues, results), rowCount);
        };
        return evaluators.stream()
                        .anyMatch(evaluator ->
                                evaluator instanceof FrameAggregator aggregator && aggregator.retainsRows())
                ? new BoundedOutputReader(reader, evaluators.size())
                : reader;
    }
}
