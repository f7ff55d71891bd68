package io.nyala.metadata.column;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The name that each column has inside a data file. A column without an entry reads as NULL from that file.
 *
 * @param namesByColumnId under getExcludedFieldsKey also the struct fields that an import has excluded from a column, in the
 *     notation of ExcludedFields
 */
public record ColumnMapping(Map<Integer, String> namesByColumnId) {
    private static final int EXCLUDED_FIELDS_OFFSET = 1 << 30;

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

    /** Returns the key under which namesByColumnId has the excluded fields of the column. */
    public static int getExcludedFieldsKey(int columnId) {
        return EXCLUDED_FIELDS_OFFSET + columnId;
    }

    public @Nullable String findExcludedFields(int columnId) {
        return namesByColumnId.get(getExcludedFieldsKey(columnId));
    }
}
