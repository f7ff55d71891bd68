package io.nyala.metadata.column;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The name that each column has inside a data file. A column without an entry reads as NULL from that file.
 *
 * @param namesByColumnId under getReadOptionsKey also what an import has decided about reading a column, in the
 *     notation of ReadOptions
 */
public record ColumnMapping(Map<Integer, String> namesByColumnId) {
    private static final int READ_OPTIONS_OFFSET = 1 << 30;

    public ColumnMapping {
        namesByColumnId = Map.copyOf(namesByColumnId);
    }

    /** Maps each column to its current name. Partition key columns are left out, since manifests hold their values. */
    public static ColumnMapping of(List<Column> columns, List<Column> partitionKey) {
        return new ColumnMapping(columns.stream()
                .filter(column -> !partitionKey.contains(column))
                .collect(Collectors.toMap(Column::id, Column::name)));
    }

    public @Nullable String findName(int columnId) {
        return namesByColumnId.get(columnId);
    }

    /** Returns the key under which namesByColumnId has the read options of the column. */
    public static int getReadOptionsKey(int columnId) {
        return READ_OPTIONS_OFFSET + columnId;
    }

    public @Nullable String findReadOptions(int columnId) {
        return namesByColumnId.get(getReadOptionsKey(columnId));
    }
}
