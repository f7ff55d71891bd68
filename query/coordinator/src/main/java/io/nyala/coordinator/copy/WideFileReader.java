package io.nyala.coordinator.copy;

import com.google.protobuf.ByteString;
import io.nyala.coordinator.spool.SpoolFile;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.vector.Batch;
import io.nyala.vector.BatchCodec;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads every row of a Parquet file within a memory limit. Reading a row group needs a page and a dictionary of each
 * column, often 3 MB. If those do not fit, it is decoded one column at a time into a spool file, and the batches are
 * assembled from there. Only close may be called by another thread.
 */
final class WideFileReader implements AutoCloseable {
    /** The usual limit of a page and of a dictionary. */
    private static final long PAGE_BYTES = 1 << 20;

    /** A compressed page, the same page uncompressed, and a dictionary. */
    private static final int PAGES_PER_COLUMN = 3;

    private static final int WRITE_BUFFER_BYTES = 256 << 10;

    /** A column to read. Each reader that the factory creates has its own buffers. */
    record Source(FileColumn.Supported column, Supplier<ColumnReader> readerFactory) {}

    private final ParquetInput input;
    private final Iterator<RowGroup> rowGroups;
    private final List<Source> sources;
    private final long limitBytes;
    private final SpoolFile file;
    /** For each column, where its next vector starts. A vector is stored as its length and its encoding. */
    private final long[] positions;

    private List<ColumnReader> readers = List.of();
    private @Nullable BatchFileReader directReader;
    private int spooledBatchCount;

    WideFileReader(ParquetInput input, List<RowGroup> rowGroups, List<Source> sources, UploadResources resources) {
        this.input = input;
        this.rowGroups = rowGroups.iterator();
        this.sources = sources;
        limitBytes = resources.decoderBytes();
        file = resources.spools().createFile();
        positions = new long[sources.size()];
    }

    /** Returns null after the last batch. */
    @Nullable
    Batch readBatch() {
        while (true) {
            Batch batch =
                    spooledBatchCount > 0 ? readSpooledBatch() : directReader == null ? null : directReader.readBatch();
            if (batch != null || !rowGroups.hasNext()) {
                return batch;
            }
            openRowGroup(rowGroups.next());
        }
    }

    @Override
    public void close() {
        file.close();
    }

    private void openRowGroup(RowGroup rowGroup) {
        long bufferBytes = sources.stream()
                .mapToLong(source -> PAGES_PER_COLUMN
                        * Math.min(
                                PAGE_BYTES,
                                rowGroup.chunks()
                                        .get(source.column().chunkIndex())
                                        .uncompressedLength()))
                .sum();
        if (bufferBytes <= limitBytes) {
            readers = readers.isEmpty() ? createReaders() : readers;
            directReader = new BatchFileReader(input, List.of(rowGroup), readers);
            return;
        }
        readers = List.of();
        directReader = null;
        int batchRowCount = BatchFileReader.computeBatchRowCount(rowGroup, createReaders());
        long position = 0;
        for (int index = 0; index < positions.length; index++) {
            positions[index] = position;
            position = spoolColumn(sources.get(index).readerFactory().get(), rowGroup, batchRowCount, position);
        }
        spooledBatchCount = Math.ceilDiv(rowGroup.rowCount(), batchRowCount);
    }

    private List<ColumnReader> createReaders() {
        return sources.stream().map(source -> source.readerFactory().get()).toList();
    }

    /** Returns the position after the column. */
    private long spoolColumn(ColumnReader reader, RowGroup rowGroup, int batchRowCount, long startPosition) {
        reader.openRowGroup(input, rowGroup, true);
        ByteArrayOutputStream buffer = new ByteArrayOutputStream();
        long position = startPosition;
        for (int firstRow = 0; firstRow < rowGroup.rowCount(); ) {
            int rowCount = Math.min(batchRowCount, rowGroup.rowCount() - firstRow);
            Vector values = reader.readRows(firstRow, RowRanges.getSequence(rowCount), rowCount)
                    .toFlat();
            ByteString encoded = BatchCodec.encodeBatch(new Batch(new Vector[] {values}, rowCount));
            buffer.writeBytes(
                    ByteBuffer.allocate(Integer.BYTES).putInt(encoded.size()).array());
            buffer.writeBytes(encoded.toByteArray());
            firstRow += rowCount;
            if (buffer.size() >= WRITE_BUFFER_BYTES || firstRow == rowGroup.rowCount()) {
                file.writeBytes(position, buffer.toByteArray(), 0, buffer.size());
                position += buffer.size();
                buffer.reset();
            }
        }
        return position;
    }

    private Batch readSpooledBatch() {
        spooledBatchCount--;
        Vector[] vectors = new Vector[positions.length];
        for (int index = 0; index < vectors.length; index++) {
            vectors[index] = BatchCodec.decodeBatch(
                            readBytes(index, readBytes(index, Integer.BYTES).getInt()))
                    .getColumn(0);
        }
        return new Batch(vectors, vectors[0].size());
    }

    private ByteBuffer readBytes(int columnIndex, int length) {
        byte[] bytes = new byte[length];
        file.readBytes(positions[columnIndex], bytes, 0, length);
        positions[columnIndex] += length;
        return ByteBuffer.wrap(bytes);
    }
}
