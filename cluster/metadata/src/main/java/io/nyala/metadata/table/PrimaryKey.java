package io.nyala.metadata.table;

import com.google.protobuf.ByteString;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Extensions;
import io.nyala.metadata.relation.Relation;
import java.util.List;

/** The primary key of a table. Its columns are NOT NULL, and include the partition key. See journal/primary-keys.md. */
public record PrimaryKey(String name, List<Integer> columnIds) {
    /** Stands for a table without a key. */
    public static final PrimaryKey NONE = new PrimaryKey("", List.of());

    public static PrimaryKey of(Relation relation) {
        return decode(relation.getExtensions());
    }

    public static PrimaryKey decode(Extensions extensions) {
        ByteString value = extensions.getValue(Extension.TABLE_PRIMARY_KEY);
        if (value.isEmpty()) {
            return NONE;
        }
        BinaryReader reader = new BinaryReader(value);
        return new PrimaryKey(reader.readString(), reader.readInts());
    }

    /** @param version tells a key from an equal one that was dropped, so that a write which spans both fails */
    public ByteString encode(long version) {
        return isDefined()
                ? new BinaryWriter().writeFields(name, columnIds, version).toBytes()
                : ByteString.EMPTY;
    }

    public boolean isDefined() {
        return !columnIds.isEmpty();
    }

    public List<Column> listColumns(Relation table) {
        return columnIds.stream()
                .map(columnId -> table.findColumn(columnId).orElseThrow())
                .toList();
    }

    /** Returns the key's entries of row, which begins with one entry per column of table. */
    public <T> List<T> selectValues(Relation table, List<T> row) {
        return listColumns(table).stream()
                .map(column -> row.get(table.getColumns().indexOf(column)))
                .toList();
    }
}
