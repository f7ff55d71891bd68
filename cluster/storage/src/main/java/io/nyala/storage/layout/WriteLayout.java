package io.nyala.storage.layout;

import io.nyala.metadata.bounds.BoundColumns;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.relation.TableMetadata;
import java.util.List;

/**
 * @param columns the table column of each column of the written batches, the partition key included
 * @param boundColumnIds the columns for which the files get bounds
 */
public record WriteLayout(List<Column> columns, List<Column> partitionKey, List<Integer> boundColumnIds) {
    public static WriteLayout of(TableMetadata table) {
        return new WriteLayout(table.getColumns(), table.getPartitionKey(), BoundColumns.chooseColumnIds(table));
    }

    /** Returns the columns that files hold. Parquet needs one, even if all columns belong to the partition key. */
    public List<Column> getStoredColumns() {
        List<Column> stored = columns.stream()
                .filter(column -> !partitionKey.contains(column))
                .toList();
        return stored.isEmpty() ? List.of(columns.getFirst()) : stored;
    }

    public ColumnMapping getMapping() {
        return ColumnMapping.of(columns, partitionKey);
    }

    /** Returns a number for DiskSet.chooseDisk. It is equal for all writes of a table, as long as its columns stay. */
    public int getPlacementGroup() {
        return columns.stream().mapToInt(column -> column.name().hashCode()).sum();
    }
}
