package io.nyala.parquet.read;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ParquetFormatException;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.ColumnChunk;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.vector.ArrayPool;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Vector;
import io.nyala.vector.kernel.Selection;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one file column as one SQL type, from any number of row groups and files with the same schema. Confined to one
 * thread at a time.
 */
public final class ColumnReader {
    private static final long TARGET_VECTOR_BYTES = 2 << 20;
    /** The two levels and the value of one entry of a nested column. */
    private static final long ENTRY_BYTES = 16;

    private static final long MIN_PLANNED_BYTES = 256 << 10;

    private final FileColumn.Supported column;
    private final DataType type;
    private final List<LeafReader> leaves;
    private final NullMerger nullMerger;
    /** Null for a scalar, which alone has statistics. */
    private final @Nullable NestedChunkReader nestedReader;

    private final @Nullable StatisticsReader statistics;
    private final @Nullable BloomFilterReader bloomFilters;
    private @Nullable ChunkReader chunkReader;

    /** Throws DATATYPE_MISMATCH unless canRead(column, type). */
    public ColumnReader(FileColumn.Supported column, DataType type) {
        this(column, type, false);
    }

    /** @param requiresExactValues whether nanoseconds, and Julian leap days that no longer exist, are errors */
    public ColumnReader(FileColumn.Supported column, DataType type, boolean requiresExactValues) {
        if (!canRead(column, type)) {
            throw new NyalaException(
                    SqlState.DATATYPE_MISMATCH,
                    "column \"%s\" has type %s in the file, which type %s cannot hold exactly"
                            .formatted(column.name(), column.getType(), type));
        }
        this.column = column;
        this.type = type;
        nullMerger = new NullMerger(type);
        if (column instanceof FileColumn.Leaf leaf) {
            nestedReader = null;
            leaves = List.of(new LeafReader(leaf, type, requiresExactValues));
            statistics = new StatisticsReader(
                    leaf, type, Objects.requireNonNull(ValueConverter.findConverter(leaf.scalar(), type)));
            bloomFilters = BloomFilterReader.createReader(leaf, type, leaves.getFirst().buffers);
        } else {
            nestedReader = new NestedChunkReader(column, type, requiresExactValues);
            leaves = nestedReader.listLeaves();
            statistics = null;
            bloomFilters = null;
        }
    }

    /** Returns the heap that a reader of type takes at least. Nothing is allocated. */
    public static long estimateInitialBytes(DataType type) {
        int leafCount = type.countLeaves();
        return type.children().isEmpty() ? LeafReader.OBJECT_BYTES : leafCount * EntryReader.getInitialBytes(leafCount);
    }

    /** Whether type holds every value of column exactly, apart from a maximum length and from fields that it lacks. */
    public static boolean canRead(FileColumn.Supported column, DataType type) {
        return type.equals(chooseReadType(column, type));
    }

    /** Returns targetType, with the file's type in place of each part that cannot hold the values of column exactly. */
    public static DataType chooseReadType(FileColumn.Supported column, DataType targetType) {
        return switch (column) {
            case FileColumn.Absent _ -> targetType;
            case FileColumn.Leaf leaf
            when ValueConverter.findConverter(leaf.scalar(), targetType) != null -> targetType;
            case FileColumn.Leaf leaf
            when leaf.scalar().durationUnit() != null && isNumber(targetType.kind()) ->
                leaf.scalar().type();
            case FileColumn.Struct struct
            when targetType.kind() == TypeKind.STRUCT ->
                targetType.withChildren(IntStream.range(0, targetType.children().size())
                        .mapToObj(index -> chooseReadType(
                                struct.selectField(targetType.getFieldName(index)), targetType.getChildType(index)))
                        .toList());
            case FileColumn.Repeated list
            when targetType.kind() == (list.isMap() ? TypeKind.MAP : TypeKind.ARRAY) ->
                targetType.withChildren(List.of(chooseReadType(list.element(), targetType.getElementType())));
            default -> column.getType();
        };
    }

    private static boolean isNumber(TypeKind kind) {
        return kind.isInteger() || kind.isFloatingPoint() || kind == TypeKind.NUMERIC;
    }

    /**
     * Starts a row group. Nothing is read until a row is requested.
     *
     * @param verifiesCrc whether to check the CRCs of pages, for an input that does not verify its bytes itself
     */
    public void openRowGroup(ParquetInput input, RowGroup rowGroup, boolean verifiesCrc) {
        openChunks(input, rowGroup, verifiesCrc, false);
    }

    /** Starts a row group of which only some pages are needed, and finds those by the offset index if there is one. */
    public void openRowGroupPart(ParquetInput input, RowGroup rowGroup) {
        openChunks(input, rowGroup, false, true);
    }

    /** Whether openRowGroupPart reaches a row without reading the headers of all earlier pages. */
    public boolean canSeek(RowGroup rowGroup) {
        return leaves.stream().allMatch(leaf -> leaf.canSeek(rowGroup));
    }

    /** Whether the offset indexes that openRowGroupPart would use match the page headers. */
    boolean verifyOffsetIndexes(ParquetInput input, RowGroup rowGroup) {
        return leaves.stream().allMatch(leaf -> leaf.verifyOffsetIndex(input, rowGroup));
    }

    private void openChunks(ParquetInput input, RowGroup rowGroup, boolean verifiesCrc, boolean seeksPages) {
        if (nestedReader == null) {
            LeafReader leaf = leaves.getFirst();
            chunkReader = new ScalarChunkReader(
                    leaf.openPages(input, rowGroup, verifiesCrc, seeksPages),
                    type,
                    leaf.column.valueLevel(),
                    nullMerger,
                    leaf.buffers);
        } else {
            nestedReader.openRowGroup(input, rowGroup, verifiesCrc, seeksPages);
            chunkReader = nestedReader;
        }
    }

    /**
     * Returns the rows firstRow + selectedRows[i] of the open row group. Dictionary-encoded pages give a
     * DictionaryVector.
     *
     * @param firstRow past every row that earlier calls returned
     * @param selectedRows strictly ascending
     * @param selectedCount at least 1
     */
    public Vector readRows(int firstRow, int[] selectedRows, int selectedCount) {
        return readRows(firstRow, Selection.ofRows(selectedRows, selectedCount));
    }

    /** Like the other readRows. A later call must start after all rows of selection, selected or not. */
    public Vector readRows(int firstRow, Selection selection) {
        try {
            return Objects.requireNonNull(chunkReader).readRows(firstRow, selection);
        } catch (ArithmeticException | NumberFormatException | InexactValueException e) {
            throw describeError(e);
        }
    }

    /** Makes reading a page with more than maxPageBytes uncompressed bytes throw PageSizeException. */
    public void setMaxPageBytes(long maxPageBytes) {
        leaves.forEach(leaf -> leaf.buffers.maxPageBytes = maxPageBytes);
    }

    /** Makes later row groups of a scalar column take the arrays of their vectors from pool. */
    public void setArrayPool(ArrayPool pool) {
        if (nestedReader == null) {
            leaves.getFirst().buffers.pool = pool;
        }
    }

    /** @param allocator returns an array of at least the given length, with any content; only transient vectors refer to it */
    public void setAllocator(IntFunction<byte[]> allocator) {
        leaves.forEach(leaf -> leaf.buffers.allocator = allocator);
    }

    /** Declares that the caller reads no vector, except for its dictionary, after the next call that reads or matches rows. */
    public void allowTransientVectors() {
        leaves.forEach(leaf -> leaf.buffers.allowsTransientVectors = true);
    }

    /**
     * Loads the page of firstRow, and returns the number of its rows from firstRow on, or 0 if matchRows does not support it.
     *
     * @param firstRow past every row of earlier calls of readRows and matchRows
     */
    public int countEncodedRows(int firstRow) {
        try {
            return chunkReader instanceof ScalarChunkReader reader ? reader.countEncodedRows(firstRow) : 0;
        } catch (ArithmeticException | NumberFormatException | InexactValueException e) {
            throw describeError(e);
        }
    }

    /** Returns the dictionary of the page of countEncodedRows. If the column is optional, the last entry is NULL. */
    public FlatVector getPageDictionary() {
        return ((ScalarChunkReader) Objects.requireNonNull(chunkReader)).getPageDictionary();
    }

    /**
     * Fills a bitmap of RowBitmaps for at most countEncodedRows(firstRow) rows. readRows can still return those rows.
     *
     * @param entryFlags the bit for each entry of getPageDictionary; must not change afterwards
     */
    public void matchRows(int firstRow, int rowCount, byte[] entryFlags, long[] bits) {
        ((ScalarChunkReader) Objects.requireNonNull(chunkReader)).matchRows(firstRow, rowCount, entryFlags, bits);
    }

    /** Returns how many rows of this column one vector should have at most: a power of two, small for long values. */
    public int getMaxBatchRowCount(RowGroup rowGroup) {
        long rowBytes = 0;
        for (LeafReader leaf : leaves) {
            ColumnChunk chunk = leaf.getChunk(rowGroup);
            if (rowGroup.isWrittenByNyala() && chunk.entryCount() > EntryReader.MAX_ENTRY_COUNT) {
                // Only a run of very long lists overfills such a row group, and each of them alone fits a batch.
                return 1;
            }
            long entryBytes = leaf.column.repetitionLevel() > 0 ? ENTRY_BYTES * chunk.entryCount() : 0;
            rowBytes += Math.max(
                    nestedReader == null ? 1 : ENTRY_BYTES,
                    Math.max(chunk.uncompressedLength(), entryBytes) / rowGroup.rowCount());
        }
        return Integer.highestOneBit(Math.clamp(TARGET_VECTOR_BYTES / Math.max(1, rowBytes), 1, Integer.MAX_VALUE));
    }

    public ValueBounds getBounds(RowGroup rowGroup) {
        return statistics == null
                ? ValueBounds.UNKNOWN
                : statistics.getChunkBounds(getChunk(rowGroup), rowGroup.rowCount());
    }

    /** Returns the bounds of every page in row order, or an empty list if there is no page index. */
    public List<ValueBounds.OfPage> readPageBounds(ParquetInput input, RowGroup rowGroup) {
        return statistics == null
                ? List.of()
                : statistics.readPageBounds(
                        input,
                        getChunk(rowGroup),
                        rowGroup.rowCount(),
                        leaves.getFirst().buffers.createWindow());
    }

    /** Returns false if the row group's Bloom filter proves that it has none of values, which have this reader's type. */
    public boolean mayContainAny(ParquetInput input, RowGroup rowGroup, FlatVector values) {
        return bloomFilters == null || bloomFilters.findAnswer(input, getChunk(rowGroup), values, true);
    }

    /** Returns false if mayContainAny would be false for one of values. */
    boolean mayContainAll(ParquetInput input, RowGroup rowGroup, FlatVector values) {
        return bloomFilters == null || !bloomFilters.findAnswer(input, getChunk(rowGroup), values, false);
    }

    /** Allows readRows to start again at the firstRow of its last call, also if that call has thrown an exception. */
    public void rewindToCheckpoint() {
        Objects.requireNonNull(chunkReader).rewindToCheckpoint();
    }

    /** Returns the stored size of the chunks that this reader uses. */
    public long getChunkBytes(RowGroup rowGroup) {
        return leaves.stream()
                .mapToLong(leaf -> leaf.getChunk(rowGroup).length())
                .sum();
    }

    /** Adds the ranges that addPageRanges reads. */
    public void addIndexRanges(List<ByteRange> ranges) {
        leaves.forEach(leaf -> leaf.getPages().addIndexRange(ranges));
    }

    /**
     * Adds the ranges that readRows needs for the selected rows of rowGroup, which is open, from firstRow on.
     *
     * @param maxFraction the ranges of a chunk end once they have this fraction of its size
     */
    public void addPageRanges(
            RowGroup rowGroup, RowSelection rows, int firstRow, double maxFraction, List<ByteRange> ranges) {
        for (LeafReader leaf : leaves) {
            long maxBytes = (long)
                    (Math.min(1, maxFraction) * (double) leaf.getChunk(rowGroup).length());
            leaf.getPages().addPageRanges(rows, firstRow, Math.max(MIN_PLANNED_BYTES, maxBytes), ranges);
        }
    }

    /** Returns the number of file bytes requested since construction, except from an input that is in memory. */
    public long getReadByteCount() {
        long byteCount = 0;
        for (LeafReader leaf : leaves) {
            byteCount += leaf.buffers.readByteCount;
        }
        return byteCount;
    }

    public long getRetainedBytes() {
        long byteCount = nestedReader == null ? 0 : nestedReader.getRetainedBytes();
        for (LeafReader leaf : leaves) {
            byteCount += leaf.buffers.getRetainedBytes();
        }
        return byteCount;
    }

    /** Returns the size of the latest dictionaries and text pages. Vectors share those, so getRetainedBytes omits them. */
    public long getDecodedBytes() {
        long byteCount = 0;
        for (LeafReader leaf : leaves) {
            byteCount += leaf.buffers.dictionaryBytes + leaf.buffers.textPageBytes;
        }
        return byteCount;
    }

    /** Returns a reader of the field at fieldIndex of this reader's struct type. */
    ColumnReader createFieldReader(int fieldIndex) {
        return new ColumnReader(column.selectField(type.getFieldName(fieldIndex)), type.getChildType(fieldIndex));
    }

    private ColumnChunk getChunk(RowGroup rowGroup) {
        return leaves.getFirst().getChunk(rowGroup);
    }

    private RuntimeException describeError(RuntimeException error) {
        return error instanceof InexactValueException
                ? new InexactValueException("column \"" + column.name() + "\": " + error.getMessage())
                : new ParquetFormatException("a value of column \"" + column.name() + "\" is out of range", error);
    }
}
