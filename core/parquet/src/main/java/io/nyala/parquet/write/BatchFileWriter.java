package io.nyala.parquet.write;

import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.Release;
import io.nyala.common.SqlState;
import io.nyala.parquet.encoding.ByteSink;
import io.nyala.parquet.write.ChunkWriter.WrittenChunk;
import io.nyala.vector.Batch;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches as one Parquet file with statistics, a page index, Bloom filters and page CRCs. Confined to one thread. The file is
 * complete only after finishFile, and is not fsynced.
 */
public final class BatchFileWriter implements Closeable {
    public static final int ROW_GROUP_ROW_COUNT = 32 * Batch.TARGET_ROW_COUNT;

    /** A multiple of the batch size, so that a scan's batches do not span pages. */
    private static final int PAGE_ROW_COUNT = 4 * Batch.TARGET_ROW_COUNT;

    private static final int MAX_PREALLOCATED_COLUMN_COUNT = 64;
    private static final int METADATA_BYTES_PER_CHUNK = 768;
    private static final long MAX_PAGE_BYTES = 2 << 20;
    private static final long MAX_VALUE_BYTES = 128 << 20;
    private static final long MAX_ROW_GROUP_BYTES = 96L << 20;
    private static final long MAX_RETAINED_BYTES = HeapBudget.UNMONITORED_ROW_GROUP.getLimitBytes();

    private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

    private final int topLevelCount;
    private final List<StoredColumn> columns = new ArrayList<>();
    private final List<ColumnBuffer> buffers = new ArrayList<>();
    private final PageCompression compression;
    private final CRC32C checksum = new CRC32C();
    private final CountingOutput output;
    private final List<RowGroup> rowGroups = new ArrayList<>();
    private final List<WrittenChunk> chunks = new ArrayList<>();
    private final Set<Integer> unconstrainedChunkIndexes = new HashSet<>();
    private int bufferedRowCount;
    private long bufferedBytes;
    private long retainedBytes;
    private long pathBytesPerRowGroup;
    private long footerBytes;
    private long rowCount;

    /** Writes a file that every Parquet reader can open. */
    public BatchFileWriter(Path path, List<String> columnNames, List<DataType> types) throws IOException {
        this(path, columnNames, types, PageCompression.SNAPPY);
    }

    /** Creates or replaces the file at path. There must be at least one column. */
    public BatchFileWriter(Path path, List<String> columnNames, List<DataType> types, PageCompression compression)
            throws IOException {
        this(new ChannelOutput(path), columnNames, types, compression);
    }

    /** Takes ownership of target. */
    public BatchFileWriter(
            OutputStream target, List<String> columnNames, List<DataType> types, PageCompression compression)
            throws IOException {
        this.compression = compression;
        topLevelCount = types.size();
        for (int index = 0; index < topLevelCount; index++) {
            for (StoredColumn column : FileSchemas.createColumns(columnNames.get(index), types.get(index))) {
                columns.add(column);
                pathBytesPerRowGroup += column.path().stream()
                        .mapToLong(element -> element.getName().getBytes(StandardCharsets.UTF_8).length + 1)
                        .sum();
                buffers.add(new ColumnBuffer(column, index));
            }
        }
        output = new CountingOutput(new CheckedOutputStream(target, checksum));
        output.write(MAGIC);
    }

    /** Gives the DECIMAL leaf at chunkIndex the mark FormatExtensions.NUMERIC_DECIMAL. */
    public void markAsUnconstrainedNumeric(int chunkIndex) {
        unconstrainedChunkIndexes.add(chunkIndex);
    }

    public void writeBatch(Batch batch) throws IOException {
        for (int firstRow = 0; firstRow < batch.rowCount(); ) {
            int sliceRowCount = Math.min(
                    batch.rowCount() - firstRow, Batch.TARGET_ROW_COUNT - bufferedRowCount % Batch.TARGET_ROW_COUNT);
            Batch slice = batch.sliceRows(firstRow, sliceRowCount);
            firstRow += sliceRowCount;
            bufferedRowCount += sliceRowCount;
            long openPageBytes = 0;
            for (ColumnBuffer buffer : buffers) {
                buffer.appendRows(buffer.column.selectLeaf(slice.getColumn(buffer.batchColumnIndex)));
                openPageBytes += buffer.openPage == null ? 0 : buffer.openPage.getRetainedBytes();
            }
            if (bufferedRowCount == ROW_GROUP_ROW_COUNT
                    || bufferedBytes >= MAX_ROW_GROUP_BYTES
                    || retainedBytes + openPageBytes >= MAX_RETAINED_BYTES) {
                flushRowGroup();
            }
        }
    }

    /** Ends the current row group, if any, which releases its buffers. */
    public void flushRowGroup() throws IOException {
        if (bufferedRowCount == 0) {
            return;
        }
        ByteSink scratch = new ByteSink();
        RowGroup rowGroup = new RowGroup(new ArrayList<>(), 0, bufferedRowCount).setFile_offset(output.getPosition());
        List<@Nullable ChunkBloomFilter> bloomFilters = new ArrayList<>();
        for (ColumnBuffer buffer : buffers) {
            buffer.sealPage();
            ChunkWriter writer = new ChunkWriter(buffer.column, compression, scratch);
            WrittenChunk chunk = writer.writeChunk(buffer.pages, output);
            bloomFilters.add(writer.getBloomFilter());
            buffer.pages.clear();
            chunks.add(chunk);
            rowGroup.addToColumns(chunk.metadata());
            rowGroup.setTotal_byte_size(rowGroup.getTotal_byte_size()
                    + chunk.metadata().getMeta_data().getTotal_uncompressed_size());
        }
        rowGroups.add(rowGroup.setTotal_compressed_size(output.getPosition() - rowGroup.getFile_offset()));
        for (int index = 0; index < bloomFilters.size(); index++) {
            ChunkBloomFilter filter = bloomFilters.get(index);
            if (filter != null) {
                filter.writeFilter(rowGroup.getColumns().get(index).getMeta_data(), output);
            }
        }
        rowCount += bufferedRowCount;
        bufferedRowCount = 0;
        bufferedBytes = 0;
        retainedBytes = 0;
    }

    /** Returns the size of the flushed row groups. */
    public long getWrittenBytes() {
        return output.getPosition();
    }

    /** Estimates the heap bytes of the metadata that finishFile will write. */
    public long getMetadataBytes() {
        return (long) METADATA_BYTES_PER_CHUNK * (columns.size() + chunks.size());
    }

    /** Returns more than the bytes that the flushed row groups add to the footer, which repeats each column's path. */
    public long estimateFooterBytes() {
        return (long) METADATA_BYTES_PER_CHUNK * chunks.size() + pathBytesPerRowGroup * rowGroups.size();
    }

    /** Returns the size of the footer after finishFile. */
    public long getFooterBytes() {
        return footerBytes;
    }

    public WrittenFile finishFile() throws IOException {
        flushRowGroup();
        for (WrittenChunk chunk : chunks) {
            writePageIndex(chunk);
        }
        FileMetaData footer = new FileMetaData(1, FileSchemas.createSchema(topLevelCount, columns), rowCount, rowGroups)
                .setKey_value_metadata(FileSchemas.createFooterMetadata(columns, unconstrainedChunkIndexes))
                .setColumn_orders(Collections.nCopies(columns.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())))
                .setCreated_by("nyala version " + Release.VERSION + " (build unknown)");
        long footerPosition = output.getPosition();
        Util.writeFileMetaData(footer, output);
        footerBytes = output.getPosition() - footerPosition;
        output.write(ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(Math.toIntExact(footerBytes))
                .array());
        output.write(MAGIC);
        output.close();
        return new WrittenFile(output.getPosition(), rowCount, (int) checksum.getValue());
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    /** Puts a chunk's two indexes side by side, so that one read fetches both. */
    private void writePageIndex(WrittenChunk chunk) throws IOException {
        ColumnChunk metadata = chunk.metadata();
        if (chunk.offsetIndex().getPage_locationsSize() > 1) {
            metadata.setOffset_index_offset(output.getPosition());
            Util.writeOffsetIndex(chunk.offsetIndex(), output);
            metadata.setOffset_index_length((int) (output.getPosition() - metadata.getOffset_index_offset()));
        }
        if (chunk.columnIndex() != null) {
            metadata.setColumn_index_offset(output.getPosition());
            Util.writeColumnIndex(chunk.columnIndex(), output);
            metadata.setColumn_index_length((int) (output.getPosition() - metadata.getColumn_index_offset()));
        }
    }

    /** One leaf of the open row group. The choice of its encoding waits until all of its pages are known. */
    private final class ColumnBuffer {
        final StoredColumn column;
        final List<PageContent> pages = new ArrayList<>();
        final int batchColumnIndex;
        private @Nullable VectorBuilder openPage;

        ColumnBuffer(StoredColumn column, int batchColumnIndex) {
            this.column = column;
            this.batchColumnIndex = batchColumnIndex;
        }

        void appendRows(Vector rows) {
            boolean isPageLikelyShort = (rows.size() < Batch.TARGET_ROW_COUNT && pages.isEmpty())
                    || columns.size() > MAX_PREALLOCATED_COLUMN_COUNT;
            int expectedRowCount = isPageLikelyShort ? rows.size() : PAGE_ROW_COUNT;
            VectorBuilder page =
                    openPage == null ? VectorBuilder.create(column.pathType(), expectedRowCount) : openPage;
            openPage = page;
            page.appendVector(rows);
            if (bufferedRowCount % PAGE_ROW_COUNT == 0 || page.getRetainedBytes() > MAX_PAGE_BYTES) {
                sealPage();
            }
        }

        void sealPage() {
            if (openPage != null) {
                addPages(openPage.build());
                openPage = null;
            }
        }

        /** Halves a page of very long values, since readers limit the size of a page. */
        private void addPages(FlatVector rows) {
            PageContent page = PageContent.fromRows(column, rows);
            long sizeBytes = page.estimateSizeBytes();
            if (sizeBytes > 4 * MAX_PAGE_BYTES && rows.size() > 1) {
                int half = rows.size() / 2;
                addPages(rows.gatherRows(RowRanges.getSequence(half), half));
                addPages(rows.gatherRows(IntStream.range(half, rows.size()).toArray(), rows.size() - half));
            } else if (sizeBytes > MAX_VALUE_BYTES) {
                throw new NyalaException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "a value of column \"" + column.path().getFirst().getName() + "\" exceeds 128 MiB");
            } else {
                pages.add(page);
                bufferedBytes += sizeBytes;
                retainedBytes += page.getRetainedBytes();
            }
        }
    }
}
