package io.nyala.coordinator.modification;

import io.nyala.analyzer.context.ChangedRows;
import io.nyala.function.expression.Expression.Column;
import io.nyala.metadata.file.DataFile;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How many rows a statement changes, and in which files.
 *
 * @param changedRowCount the distinct target rows that are updated or deleted
 * @param hasDuplicates whether several source rows change one target row
 * @param countsByFileId has an entry for each file with a changed row
 */
record FileChanges(
        long changedRowCount, long insertedRowCount, boolean hasDuplicates, Map<Long, Counts> countsByFileId) {
    /** @param changedRowCount includes deletedRowCount */
    record Counts(long changedRowCount, long deletedRowCount) {}

    /** Returns per file id the count of rows, of deletions and, if mayHaveDuplicates, of distinct rows. */
    static PlanNode createQuery(ChangedRows rows, boolean mayHaveDuplicates, ColumnAllocator allocator) {
        List<AggregateCall> calls = new ArrayList<>(
                List.of(createCount(List.of(), null, allocator), createCount(List.of(), rows.isDeleted(), allocator)));
        if (mayHaveDuplicates) {
            calls.add(createCount(List.of(rows.rowIndex()), null, allocator));
        }
        return new PlanNode.Aggregate(rows.root(), List.of(rows.fileId()), calls, PlanNode.AggregateStep.SINGLE);
    }

    /** @param batches the result of createQuery */
    static FileChanges decodeBatches(Iterable<Batch> batches) {
        Map<Long, Counts> counts = new HashMap<>();
        long changedRowCount = 0;
        long insertedRowCount = 0;
        boolean hasDuplicates = false;
        for (Batch batch : batches) {
            List<DataType> types = Collections.nCopies(batch.columns().length, DataType.BIGINT);
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                List<Object> row = batch.getRow(types, rowIndex);
                long rowCount = (Long) row.get(1);
                long distinctCount = row.size() > 3 ? (Long) row.get(3) : rowCount;
                if (row.getFirst() instanceof Long fileId) {
                    counts.put(fileId, new Counts(distinctCount, Math.min((Long) row.get(2), distinctCount)));
                    changedRowCount += distinctCount;
                    hasDuplicates |= distinctCount < rowCount;
                } else {
                    insertedRowCount = rowCount;
                }
            }
        }
        return new FileChanges(changedRowCount, insertedRowCount, hasDuplicates, counts);
    }

    List<Long> listFileIds() {
        return countsByFileId.keySet().stream().sorted().toList();
    }

    long countRemainingRows(DataFile file) {
        return file.getLiveRowCount() - getCounts(file).deletedRowCount();
    }

    long countChangedRows(DataFile file) {
        return getCounts(file).changedRowCount();
    }

    long countUpdatedRows(DataFile file) {
        return countChangedRows(file) - getCounts(file).deletedRowCount();
    }

    private Counts getCounts(DataFile file) {
        return Objects.requireNonNull(countsByFileId.get(file.fileId()));
    }

    private static AggregateCall createCount(
            List<Column> distinctColumns, @Nullable Column filter, ColumnAllocator allocator) {
        return new AggregateCall(
                "count",
                distinctColumns,
                filter,
                !distinctColumns.isEmpty(),
                List.of(),
                List.of(),
                List.of(allocator.allocateColumn("count", DataType.BIGINT)));
    }
}
