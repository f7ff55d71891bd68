package io.nyala.metadata.bounds;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the columns for which the new files of a table get bounds. */
public final class BoundColumns {
    /** With the 17 bytes of its other fields, a file takes at most 100 bytes of a manifest, and usually half of that. */
    private static final int BUDGET_BYTES = 80;

    private BoundColumns() {}

    /** Returns the stored columns that can have bounds. */
    public static List<Column> listCandidates(TableMetadata table) {
        List<Column> partitionKey = table.getPartitionKey();
        return table.getColumns().stream()
                .filter(column -> BoundsCodec.getMaxBytes(column.type()) > 0 && !partitionKey.contains(column))
                .toList();
    }

    public static List<Integer> chooseColumnIds(TableMetadata table) {
        return chooseColumnIds(table, readColumnIds(table, Extension.TABLE_BOUND_COLUMNS));
    }

    /**
     * Fills the budget with the first column of SORT BY, with preferredIds, and then by guess: the first column, which is usually a key, and the first time
     * column; other times and bigints; other numbers. Other text needs to be preferred.
     */
    public static List<Integer> chooseColumnIds(TableMetadata table, List<Integer> preferredIds) {
        List<Column> candidates = listCandidates(table);
        Set<Column> ranked = new LinkedHashSet<>();
        Stream.concat(readColumnIds(table, Extension.TABLE_SORT_KEY).stream().limit(1), preferredIds.stream())
                .forEach(columnId ->
                        table.findColumn(columnId).filter(candidates::contains).ifPresent(ranked::add));
        candidates.stream().limit(1).forEach(ranked::add);
        candidates.stream().filter(BoundColumns::isTime).limit(1).forEach(ranked::add);
        candidates.stream()
                .filter(column -> isTime(column) || column.type().kind() == TypeKind.BIGINT)
                .forEach(ranked::add);
        candidates.stream().filter(column -> !BoundsCodec.isText(column.type())).forEach(ranked::add);
        List<Integer> columnIds = new ArrayList<>();
        int remainingBytes = BUDGET_BYTES;
        for (Column column : ranked) {
            if (BoundsCodec.getMaxBytes(column.type()) <= remainingBytes) {
                remainingBytes -= BoundsCodec.getMaxBytes(column.type());
                columnIds.add(column.id());
            }
        }
        return columnIds;
    }

    public static Change createPreference(int tableId, List<Integer> preferredIds) {
        return new Change.SetExtension(
                tableId,
                Extension.TABLE_BOUND_COLUMNS,
                new BinaryWriter().writeFields(preferredIds).toBytes());
    }

    /** Returns the indexes of the files that hold column, and whose bounds of it have never been computed. */
    public static BitSet findFilesWithoutBounds(TableMetadata table, Manifest manifest, Column column) {
        ColumnBounds bounds = ColumnBounds.ofStoredColumn(table, manifest, column.id(), column.type());
        BitSet fileIndexes = new BitSet();
        for (int index = 0; index < manifest.getFileCount(); index++) {
            fileIndexes.set(index, !bounds.hasBounds(index));
        }
        return fileIndexes;
    }

    /** Returns the ids of the columns that have bounds in attributes, including columns that have been dropped. */
    public static IntStream listStoredColumnIds(FileAttributes attributes) {
        return Arrays.stream(attributes.getTags()).map(BoundsCodec::getColumnId).filter(columnId -> columnId != 0);
    }

    public static List<Integer> readColumnIds(TableMetadata table, Extension extension) {
        ByteString columnIds = table.getExtensions().getValue(extension);
        return columnIds.isEmpty() ? List.of() : new BinaryReader(columnIds).readInts();
    }

    private static boolean isTime(Column column) {
        TypeKind kind = column.type().kind();
        return kind == TypeKind.DATE || kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
    }
}
