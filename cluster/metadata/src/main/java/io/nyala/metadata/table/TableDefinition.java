package io.nyala.metadata.table;

import com.google.protobuf.ByteString;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.vector.type.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The columns of a table and their statistics. A table keeps it encoded, and decodes it when it is queried. */
public record TableDefinition(
        List<Column> columns,
        List<Integer> partitionColumnIds,
        int nextColumnId,
        Map<Integer, ColumnStatistics> statistics,
        Extensions extensions) {
    public static TableDefinition decode(Blob blob) {
        BinaryReader reader = new BinaryReader(blob.getContent());
        return new TableDefinition(
                reader.readColumns(),
                reader.readInts(),
                reader.readInt(),
                reader.readMap(reader::readInt, reader::readColumnStatistics),
                reader.isAtEnd() ? Extensions.EMPTY : reader.readExtensions());
    }

    public Blob encode() {
        BinaryWriter writer = new BinaryWriter().writeFields(columns, partitionColumnIds, nextColumnId, statistics);
        return new Blob((extensions.isEmpty() ? writer : writer.writeFields(extensions)).toBytes());
    }

    public List<Column> getPartitionKey() {
        return partitionColumnIds.stream()
                .flatMap(columnId -> columns.stream().filter(column -> column.id() == columnId))
                .toList();
    }

    /** Keeps the statistics of the columns whose type is unchanged. */
    public TableDefinition withColumns(List<Column> newColumns) {
        Map<Integer, ColumnStatistics> newStatistics = new HashMap<>(statistics);
        Map<Integer, DataType> newTypes = newColumns.stream().collect(Collectors.toMap(Column::id, Column::type));
        columns.stream()
                .filter(column -> !column.type().equals(newTypes.get(column.id())))
                .forEach(column -> newStatistics.remove(column.id()));
        return new TableDefinition(
                newColumns,
                partitionColumnIds,
                Math.max(nextColumnId, newColumns.getLast().id() + 1),
                newStatistics,
                extensions);
    }

    public TableDefinition withStatistics(Map<Integer, ColumnStatistics> changedStatistics) {
        Map<Integer, ColumnStatistics> newStatistics = new HashMap<>(statistics);
        newStatistics.putAll(changedStatistics);
        return new TableDefinition(columns, partitionColumnIds, nextColumnId, newStatistics, extensions);
    }

    public TableDefinition withExtensions(Extensions newExtensions) {
        return new TableDefinition(columns, partitionColumnIds, nextColumnId, statistics, newExtensions);
    }

    public TableDefinition withoutComments() {
        Map<Integer, ByteString> valuesByTag = new HashMap<>(extensions.valuesByTag());
        valuesByTag.keySet().removeIf(tag -> tag < 0);
        return withExtensions(new Extensions(valuesByTag));
    }
}
