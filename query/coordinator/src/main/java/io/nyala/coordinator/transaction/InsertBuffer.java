package io.nyala.coordinator.transaction;

import com.google.protobuf.ByteString;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.vector.Batch;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rows that INSERT ... VALUES statements have added to one table, and that are not yet in a file. */
public final class InsertBuffer {
    /** A list, the entry of a set or map that refers to it, and the headers of its array. */
    private static final int BOXED_ROW_BYTES = 80;
    /** What a boxed value takes beyond its share of byteCount. */
    private static final int BOXED_VALUE_BYTES = 16;

    private final TableMetadata table;
    private final MetadataSnapshot committedSnapshot;
    private final List<DataType> types;
    private final List<Batch> batches = new ArrayList<>();
    private final List<List<Object>> openRows = new ArrayList<>();
    private final Set<List<Object>> keys = new TreeSet<>(Values::compareLists);

    /** The rows whose keys have not been checked, since no client has seen the results of their statements. */
    private final List<List<Object>> uncheckedRows = new ArrayList<>();

    private final @Nullable ConflictAction conflictAction;
    /** With a conflictAction, this has all rows: each is the result of the statements with its key. */
    private final Map<List<Object>, List<Object>> rowsByKey = new LinkedHashMap<>();

    private final List<Integer> keyIndexes;
    private long byteCount;
    private long rowCount;

    /** @param committedSnapshot the snapshot on which the first of the statements was analyzed */
    public InsertBuffer(
            TableMetadata table, MetadataSnapshot committedSnapshot, @Nullable ConflictAction conflictAction) {
        this.conflictAction = conflictAction;
        keyIndexes = PrimaryKey.of(table).listColumns(table).stream()
                .map(table.getColumns()::indexOf)
                .toList();
        this.committedSnapshot = committedSnapshot;
        this.table = table;
        types = table.getColumns().stream().map(Column::type).toList();
    }

    /** Returns a buffer with the same rows, which later additions to this one do not affect. */
    InsertBuffer copyBuffer() {
        InsertBuffer copy = new InsertBuffer(table, committedSnapshot, conflictAction);
        copy.rowsByKey.putAll(rowsByKey);
        copy.batches.addAll(batches);
        copy.openRows.addAll(openRows);
        copy.keys.addAll(keys);
        copy.byteCount = byteCount;
        copy.rowCount = rowCount;
        return copy;
    }

    public TableMetadata getTable() {
        return table;
    }

    public MetadataSnapshot getCommittedSnapshot() {
        return committedSnapshot;
    }

    public @Nullable ConflictAction getConflictAction() {
        return conflictAction;
    }

    /** Returns none without a ConflictAction. */
    public Set<Integer> getAssignedColumnIds() {
        return conflictAction == null ? Set.of() : conflictAction.assignedColumnIds();
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Adds to getByteCount the rows and keys that are held as lists of objects. Each counts as a row of the mean size. */
    public long estimateRetainedBytes() {
        long copyCount = (long) keys.size() + uncheckedRows.size();
        long listCount = copyCount + openRows.size() + 2L * rowsByKey.size();
        return byteCount
                + copyCount * (byteCount / Math.max(1, rowCount))
                + listCount * BOXED_ROW_BYTES
                + (listCount - keys.size()) * BOXED_VALUE_BYTES * types.size();
    }

    /** Returns false if a buffered row already has the primary key values. */
    public boolean addKey(List<Object> values) {
        return keys.add(values);
    }

    public void deferKeyCheck(List<List<Object>> rows) {
        if (!keyIndexes.isEmpty()) {
            uncheckedRows.addAll(rows);
        }
    }

    /** Returns the rows of all calls of deferKeyCheck since the last call. */
    public List<List<Object>> takeUncheckedRows() {
        List<List<Object>> rows = List.copyOf(uncheckedRows);
        uncheckedRows.clear();
        return rows;
    }

    public void addRow(List<Object> row) {
        rowCount++;
        if (conflictAction == null) {
            openRows.add(row);
        } else {
            rowsByKey.merge(keyIndexes.stream().map(row::get).toList(), row, this::assignColumns);
        }
        for (Object value : row) {
            byteCount += switch (value) {
                case String text -> 16 + text.length();
                case ByteString bytes -> 16 + bytes.size();
                case List<?> elements -> 32 * (elements.size() + 1L);
                case null, default -> 16;
            };
        }
        if (openRows.size() == Batch.TARGET_ROW_COUNT) {
            closeBatch();
        }
    }

    /** @param other has the same columns, and is not modified */
    public void addRows(InsertBuffer other) {
        batches.addAll(other.batches);
        other.openRows.forEach(this::addRow);
        other.rowsByKey.values().forEach(this::addRow);
    }

    public List<Batch> getBatches() {
        if (conflictAction != null) {
            return rowsByKey.values().stream()
                    .gather(Gatherers.windowFixed(Batch.TARGET_ROW_COUNT))
                    .map(rows -> Batch.fromRows(types, rows))
                    .toList();
        }
        closeBatch();
        return batches;
    }

    private List<Object> assignColumns(List<Object> earlierRow, List<Object> laterRow) {
        return IntStream.range(0, types.size())
                .mapToObj(index -> (getAssignedColumnIds()
                                        .contains(table.getColumns().get(index).id())
                                ? laterRow
                                : earlierRow)
                        .get(index))
                .toList();
    }

    private void closeBatch() {
        if (!openRows.isEmpty()) {
            batches.add(Batch.fromRows(types, openRows));
            openRows.clear();
        }
    }
}
