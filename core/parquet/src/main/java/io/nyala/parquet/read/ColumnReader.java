package io.nyala.parquet.read;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ParquetFormatException;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.ColumnChunk;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.footer.ValueFormat;
import io.nyala.vector.DataType;
import io.nyala.vector.FlatVector;
import io.nyala.vector.TypeKind;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.Vector;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads one file column as one SQL type, from any number of row groups and files with the same schema. Confined to one
 * thread at a time.
 */
public final class ColumnReader {
    private static final long TARGET_VECTOR_BYTES = 2 << 20;

    private final FileColumn.Supported column;
    private final DataType type;
    private final ValueConverter converter;
    private final StatisticsReader statistics;
    private final NullMerger nullMerger;
    private final ReadBuffers buffers = new ReadBuffers();
    private final @Nullable BloomFilterReader bloomFilters;
    private @Nullable PageReader pages;
    private @Nullable ChunkReader chunkReader;

    /** Throws DATATYPE_MISMATCH unless canRead(column, type). */
    public ColumnReader(FileColumn.Supported column, DataType type) {
        this(column, type, false);
    }

    /** @param requiresExactValues whether nanoseconds, and Julian leap days that no longer exist, are errors */
    public ColumnReader(FileColumn.Supported column, DataType type, boolean requiresExactValues) {
        ValueConverter found = findConverter(column, type);
        if (found == null) {
            throw new NyalaException(
                    SqlState.DATATYPE_MISMATCH,
                    "column \"%s\" has type %s in the file, which type %s cannot hold exactly"
                            .formatted(column.name(), column.getType(), type));
        }
        this.column = column;
        this.type = type;
        converter = requiresExactValues ? found.requireExactValues() : found;
        statistics = new StatisticsReader(column, type, found);
        nullMerger = new NullMerger(type);
        bloomFilters = BloomFilterReader.createReader(column, type, buffers);
    }

    /** Whether type holds every value of column exactly, apart from a maximum length. */
    public static boolean canRead(FileColumn.Supported column, DataType type) {
        return findConverter(column, type) != null;
    }

    /**
     * Starts a row group. Nothing is read until a row is requested.
     *
     * @param verifiesCrc whether to check the CRCs of pages, for an input that does not verify its bytes itself
     */
    public void openRowGroup(ParquetInput input, RowGroup rowGroup, boolean verifiesCrc) {
        pages = new PageReader(column, converter, buffers, input, getChunk(rowGroup), verifiesCrc);
        chunkReader = column.isList()
                ? new ListChunkReader(pages, column, type)
                : new ScalarChunkReader(pages, type, column.valueLevel() > 0, nullMerger);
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
        try {
            return Objects.requireNonNull(chunkReader).readRows(firstRow, selectedRows, selectedCount);
        } catch (ArithmeticException | NumberFormatException e) {
            throw new ParquetFormatException("a value of column \"" + column.name() + "\" is out of range", e);
        } catch (InexactValueException e) {
            throw new InexactValueException("column \"" + column.name() + "\": " + e.getMessage());
        }
    }

    /** Returns how many rows of this column one vector should have at most: a power of two, small for long values. */
    public int getMaxBatchRowCount(RowGroup rowGroup) {
        long rowBytes = Math.max(1, getChunk(rowGroup).uncompressedLength() / rowGroup.rowCount());
        return Integer.highestOneBit(Math.clamp(TARGET_VECTOR_BYTES / rowBytes, 1, Integer.MAX_VALUE));
    }

    public ValueBounds getBounds(RowGroup rowGroup) {
        return statistics.getChunkBounds(getChunk(rowGroup), rowGroup.rowCount());
    }

    /** Returns the bounds of every page in row order, or an empty list if there is no page index. */
    public List<ValueBounds.OfPage> readPageBounds(ParquetInput input, RowGroup rowGroup) {
        return statistics.readPageBounds(input, getChunk(rowGroup), rowGroup.rowCount());
    }

    /** Returns false if the row group's Bloom filter proves that it has none of values, which have this reader's type. */
    public boolean mayContainAny(ParquetInput input, RowGroup rowGroup, FlatVector values) {
        return bloomFilters == null || bloomFilters.findAnswer(input, getChunk(rowGroup), values, true);
    }

    /** Returns false if mayContainAny would be false for one of values. */
    boolean mayContainAll(ParquetInput input, RowGroup rowGroup, FlatVector values) {
        return bloomFilters == null || !bloomFilters.findAnswer(input, getChunk(rowGroup), values, false);
    }

    /** Has a nonblocking input fetch the next pages of the open row group. */
    public CompletableFuture<?> fetchNextPages() {
        return Objects.requireNonNull(pages).fetchNextPages();
    }

    /** Returns the number of file bytes requested since construction, except from an input that is in memory. */
    public long getReadByteCount() {
        return buffers.readByteCount;
    }

    public long getRetainedBytes() {
        return buffers.getRetainedBytes();
    }

    private ColumnChunk getChunk(RowGroup rowGroup) {
        return rowGroup.chunks().get(column.chunkIndex());
    }

    private static @Nullable ValueConverter findConverter(FileColumn.Supported column, DataType type) {
        boolean isArray = type.kind() == TypeKind.ARRAY;
        if (column.isList() != isArray && (column.isList() || column.scalar().format() != ValueFormat.ALWAYS_NULL)) {
            return null;
        }
        return ValueConverter.findConverter(column.scalar(), column.isList() ? type.getElementType() : type);
    }
}
