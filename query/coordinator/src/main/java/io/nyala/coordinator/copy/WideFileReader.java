package io.nyala.coordinator.copy;

import io.nyala.common.Futures;
import io.nyala.execution.memory.QuotaCharge;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.footer.ColumnChunk;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.parquet.footer.RowGroup;
import io.nyala.parquet.read.BatchFileReader;
import io.nyala.parquet.read.ColumnReader;
import io.nyala.runtime.spool.SpoolFile;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.codec.BatchCodec;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads every row of a Parquet file within a memory limit. Reading a row group needs a page and a dictionary of each
 * column, often 3 MB. If those do not fit, it is decoded one column at a time into a spool file, and the batches are
 * assembled from there. Otherwise DecoderPool decodes and converts the columns in parallel, one step of a few batches
 * ahead. Only close may be called by another thread.
 */
final class WideFileReader implements AutoCloseable {
    /** The usual limit of a page and of a dictionary. */
    private static final long PAGE_BYTES = 1 << 20;

    /** A compressed page, the same page uncompressed, and a dictionary. */
    private static final int PAGES_PER_COLUMN = 3;

    private static final int WRITE_BUFFER_BYTES = 256 << 10;

    private static final long STEP_BYTES = 4 << 20;

    /** Fewer values are decoded by the calling thread. */
    private static final long MIN_PARALLEL_VALUE_COUNT = 32_768;

    /**
     * A column to read. Each reader that the factory creates has its own buffers.
     *
     * @param conversion applied to each vector, by one thread at a time
     */
    record Source(
            FileColumn.Supported column, Supplier<ColumnReader> readerFactory, UnaryOperator<Vector> conversion) {}

    private record Extent(long position, int length, int checksum) {}

    private final ParquetInput input;
    private final Iterator<RowGroup> rowGroups;
    private final List<Source> sources;
    private final long limitBytes;
    private final QuotaCharge charge;
    private final SpoolFile file;
    /** For each column, its unread vectors in file. */
    private final List<Queue<Extent>> extents = new ArrayList<>();

    private List<ColumnReader> readers = List.of();
    private final Queue<Batch> decodedBatches = new ArrayDeque<>();

    /** For each column, its vectors of the step that is being decoded. Empty after the last step of a row group. */
    private List<CompletableFuture<List<Vector>>> pendingColumns = List.of();

    private int batchRowCount;
    private int stepRowCount;
    private int nextRow;
    private int endRow;
    private int spooledBatchCount;

    WideFileReader(ParquetInput input, List<RowGroup> rowGroups, List<Source> sources, UploadResources resources) {
        this.input = input;
        this.rowGroups = rowGroups.iterator();
        this.sources = sources;
        limitBytes = resources.decoderBytes();
        charge = new QuotaCharge(resources.decoderQuota());
        file = resources.spools().createFile();
    }

    /** Returns null after the last batch. */
    @Nullable
    Batch readBatch() {
        while (decodedBatches.isEmpty() && spooledBatchCount == 0) {
            if (!pendingColumns.isEmpty()) {
                finishStep();
            } else if (rowGroups.hasNext()) {
                openRowGroup(rowGroups.next());
            } else {
                return null;
            }
        }
        return decodedBatches.isEmpty() ? readSpooledBatch() : decodedBatches.remove();
    }

    @Override
    public void close() {
        charge.close();
        file.close();
    }

    private void openRowGroup(RowGroup rowGroup) {
        long bufferBytes = streamChunks(rowGroup)
                .mapToLong(chunk -> PAGES_PER_COLUMN * Math.min(PAGE_BYTES, chunk.uncompressedLength()))
                .sum();
        if (bufferBytes <= limitBytes) {
            readers = readers.isEmpty() ? createReaders() : readers;
            readers.forEach(reader -> reader.openRowGroup(input, rowGroup, true));
            batchRowCount = BatchFileReader.computeBatchRowCount(rowGroup, readers);
            stepRowCount = batchRowCount * Math.clamp(STEP_BYTES / estimateRowBytes(rowGroup) / batchRowCount, 1, 64);
            // One step is decoded while the previous one is consumed.
            charge.setBytes(bufferBytes + 2 * estimateRowBytes(rowGroup) * Math.min(stepRowCount, rowGroup.rowCount()));
            nextRow = 0;
            endRow = rowGroup.rowCount();
            startStep();
            return;
        }
        readers = List.of();
        charge.setBytes(PAGES_PER_COLUMN * PAGE_BYTES + STEP_BYTES);
        batchRowCount = BatchFileReader.computeBatchRowCount(rowGroup, createReaders());
        long position = 0;
        extents.clear();
        for (Source source : sources) {
            extents.add(new ArrayDeque<>());
            position = spoolColumn(source.readerFactory().get(), rowGroup, position);
        }
        spooledBatchCount = Math.ceilDiv(rowGroup.rowCount(), batchRowCount);
    }

    private long estimateRowBytes(RowGroup rowGroup) {
        return Math.max(
                1,
                streamChunks(rowGroup)
                        .mapToLong(chunk -> (Long.BYTES * Math.max(chunk.entryCount(), rowGroup.rowCount())
                                        + chunk.uncompressedLength())
                                / rowGroup.rowCount())
                        .sum());
    }

    private Stream<ColumnChunk> streamChunks(RowGroup rowGroup) {
        return sources.stream()
                .flatMap(source -> source.column().listLeaves().stream())
                .map(leaf -> rowGroup.chunks().get(leaf.chunkIndex()));
    }

    private void startStep() {
        int firstRow = nextRow;
        int rowCount = Math.min(stepRowCount, endRow - firstRow);
        nextRow += rowCount;
        Executor executor =
                (long) endRow * sources.size() < MIN_PARALLEL_VALUE_COUNT ? Runnable::run : DecoderPool.EXECUTOR;
        pendingColumns = IntStream.range(0, rowCount == 0 ? 0 : sources.size())
                .mapToObj(
                        index -> CompletableFuture.supplyAsync(() -> decodeColumn(index, firstRow, rowCount), executor))
                .toList();
    }

    private List<Vector> decodeColumn(int columnIndex, int firstRow, int rowCount) {
        List<Vector> vectors = new ArrayList<>();
        for (int offset = 0; offset < rowCount; offset += batchRowCount) {
            int count = Math.min(batchRowCount, rowCount - offset);
            Vector values = readers.get(columnIndex).readRows(firstRow + offset, RowRanges.getSequence(count), count);
            vectors.add(sources.get(columnIndex).conversion().apply(values));
        }
        return vectors;
    }

    private void finishStep() {
        List<List<Vector>> columns =
                pendingColumns.stream().map(Futures::awaitResult).toList();
        for (int index = 0; index < columns.getFirst().size(); index++) {
            int batchIndex = index;
            Vector[] vectors =
                    columns.stream().map(column -> column.get(batchIndex)).toArray(Vector[]::new);
            decodedBatches.add(new Batch(vectors, vectors[0].size()));
        }
        startStep();
        if (pendingColumns.isEmpty() && rowGroups.hasNext()) {
            openRowGroup(rowGroups.next());
        }
    }

    private List<ColumnReader> createReaders() {
        return sources.stream().map(source -> source.readerFactory().get()).toList();
    }

    /** Fills the last queue of extents, and returns the position after the column. */
    private long spoolColumn(ColumnReader reader, RowGroup rowGroup, long startPosition) {
        reader.openRowGroup(input, rowGroup, true);
        ByteArrayOutputStream buffer = new ByteArrayOutputStream();
        long position = startPosition;
        for (int firstRow = 0; firstRow < rowGroup.rowCount(); ) {
            int rowCount = Math.min(batchRowCount, rowGroup.rowCount() - firstRow);
            Vector values = reader.readRows(firstRow, RowRanges.getSequence(rowCount), rowCount)
                    .toFlat();
            byte[] encoded = BatchCodec.encodeBatch(new Batch(new Vector[] {values}, rowCount))
                    .toByteArray();
            extents.getLast()
                    .add(new Extent(
                            position + buffer.size(),
                            encoded.length,
                            SpoolFile.computeChecksum(encoded, encoded.length)));
            buffer.writeBytes(encoded);
            firstRow += rowCount;
            if (buffer.size() >= WRITE_BUFFER_BYTES || firstRow == rowGroup.rowCount()) {
                file.writeAndWait(position, buffer.toByteArray(), 0, buffer.size());
                position += buffer.size();
                buffer.reset();
            }
        }
        return position;
    }

    private Batch readSpooledBatch() {
        spooledBatchCount--;
        Vector[] vectors = new Vector[sources.size()];
        for (int index = 0; index < vectors.length; index++) {
            ByteBuffer encoded = readExtent(extents.get(index).remove());
            vectors[index] = sources.get(index)
                    .conversion()
                    .apply(BatchCodec.decodeBatch(encoded).getColumn(0));
        }
        return new Batch(vectors, vectors[0].size());
    }

    private ByteBuffer readExtent(Extent extent) {
        byte[] bytes = new byte[extent.length];
        file.readAndWait(extent.position, bytes, bytes.length, extent.checksum);
        return ByteBuffer.wrap(bytes);
    }
}
