package io.nyala.metadata.column;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The name that each column has inside a data file. A column without an entry reads as NULL from that file. */
public record ColumnMapping(Map<Integer, String> namesByColumnId) {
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
}
