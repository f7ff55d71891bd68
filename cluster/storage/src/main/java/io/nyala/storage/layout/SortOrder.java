package io.nyala.storage.layout;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.AttributeColumn;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.TableMetadata;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntPredicate;

/**
 * The SORT BY of a table: ascending, with NULL last.
 *
 * @param columnIds empty for none; may name columns that have been dropped since
 */
public record SortOrder(List<Integer> columnIds) {
    public static final SortOrder NONE = new SortOrder(List.of());

    /** The file attribute that holds getId of the order in which a file was written. */
    public static final int ATTRIBUTE_TAG = 0;

    public static SortOrder of(TableMetadata table) {
        ByteString value = table.getExtensions().getValue(Extension.TABLE_SORT_KEY);
        return value.isEmpty() ? NONE : new SortOrder(new BinaryReader(value).readInts());
    }

    /** Returns the order that new files of table get, which is NONE once all columns of its SORT BY have been dropped. */
    public static SortOrder getEffectiveOrder(TableMetadata table) {
        SortOrder order = of(table);
        return order.findColumns(table.getColumns()).isEmpty() ? NONE : order;
    }

    /** Returns a test of whether the file at an index of manifest was written in this order, or for NONE in no order. */
    public IntPredicate createFileTest(Manifest manifest) {
        AttributeColumn orderIds = manifest.findAttribute(ATTRIBUTE_TAG);
        int orderId = getId();
        return index -> (orderIds != null && orderIds.hasValue(index))
                ? orderIds.getValue(index) == orderId
                : columnIds.isEmpty();
    }

    public Change createChange(int tableId) {
        return new Change.SetExtension(
                tableId,
                Extension.TABLE_SORT_KEY,
                columnIds.isEmpty()
                        ? ByteString.EMPTY
                        : new BinaryWriter().writeFields(columnIds).toBytes());
    }

    /** Returns the columns of the order that are among tableColumns, most significant first. */
    public List<Column> findColumns(List<Column> tableColumns) {
        return columnIds.stream()
                .flatMap(id -> tableColumns.stream().filter(column -> column.id() == id))
                .toList();
    }

    /** It does not change when a column is dropped, so that no file is rewritten for that. */
    public int getId() {
        return columnIds.stream().reduce(0, (hash, id) -> HashCommon.murmurHash3(hash + id)) >>> 1;
    }

    public NewFile markFile(NewFile file) {
        SortedMap<Integer, Long> attributes = file.attributes().toMap();
        attributes.put(ATTRIBUTE_TAG, (long) getId());
        return file.withAttributes(FileAttributes.of(attributes));
    }
}
