package io.nyala.coordinator.copy;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.coordinator.copy.InputBuffer.IncompleteInputException;
import io.nyala.execution.memory.MemoryQuota;
import io.nyala.execution.memory.QuotaCharge;
import io.nyala.function.EvaluationContext;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.runtime.spool.InputSpool;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.BytesVectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * Decodes COPY's text, CSV and binary formats. The calling thread only finds the ends of the rows, and DecoderPool parses
 * chunks of them in parallel. Batches and errors come in the order of the input.
 */
public final class CopyReader implements CopyInput {
    /** The capacity of the spool, unless a longer row needs more. */
    public static final long SPOOL_BYTES = getSpoolBytes(64 << 20);

    private static final int MAX_CHUNK_BYTES = 1 << 20;
    private static final int MAX_PENDING_BYTES = 8 << 20;
    private static final int MAX_PENDING_CHUNK_COUNT = Math.min(2 * DecoderPool.THREAD_COUNT, 32);

    /** With this much input in the spool, a chunk is incomplete only if a row is very long. */
    private static final long MIN_BUFFERED_BYTES = 8 << 20;

    /** A chunk is held as input and as vectors, in which a short number takes 8 bytes. */
    private static final int HEAP_BYTES_PER_INPUT_BYTE = 3;

    private record PendingChunk(int sizeBytes, CompletableFuture<Batch> batch) {}

    private final InputSpool spool;
    private final InputBuffer input;
    private final RowSplitter splitter;
    private final TableMetadata table;
    private final Supplier<RowDecoder> decoderFactory;
    private final Queue<RowDecoder> idleDecoders = new ConcurrentLinkedQueue<>();
    private final Queue<PendingChunk> chunks = new ArrayDeque<>();
    private final QuotaCharge charge;
    private long requiredBufferedBytes = MIN_BUFFERED_BYTES;
    private long pendingBytes;
    private int previousChunkBytes;
    private CopyOptions.Header pendingHeader;
    private boolean isInputEnded;

    public CopyReader(
            InputSpool spool,
            CopyOptions options,
            TableMetadata table,
            List<Column> inputColumns,
            MemoryQuota quota,
            EvaluationContext context) {
        charge = new QuotaCharge(quota);
        this.spool = spool;
        this.table = table;
        input = new InputBuffer(spool.openReader());
        splitter = options.isBinary()
                ? new BinaryRowSplitter(input, inputColumns.size())
                : new TextRowSplitter(input, options);
        decoderFactory = () -> new RowDecoder(options, table, inputColumns, context);
        pendingHeader = options.header();
    }

    /** Pending chunks are returned even if the client has stalled, so that a stalled COPY holds none. */
    @Override
    public boolean tryPrepareBatch() {
        while (!isInputEnded && spool.isBuffered(requiredBufferedBytes) && (chunks.isEmpty() || canReadAhead())) {
            try {
                submitChunk();
                requiredBufferedBytes = MIN_BUFFERED_BYTES;
            } catch (NyalaException e) {
                isInputEnded = true;
                chunks.add(new PendingChunk(
                        0,
                        CompletableFuture.failedFuture(
                                RowDecoder.addLocation(e, table, "line " + splitter.getLineNumber()))));
            } catch (IncompleteInputException _) {
                long rowBytes = Math.min(2 * input.getUnmarkedByteCount(), RowSplitter.MAX_ROW_BYTES);
                requiredBufferedBytes = Math.max(SPOOL_BYTES, getSpoolBytes(rowBytes));
                spool.ensureCapacity(requiredBufferedBytes);
                input.resetToMark();
            }
        }
        boolean isPrepared = isInputEnded || !chunks.isEmpty();
        if (!isPrepared) {
            input.resetToMark();
        }
        return isPrepared;
    }

    @Override
    public CompletableFuture<?> getReadableFuture() {
        return spool.getBufferedFuture(isInputEnded || !chunks.isEmpty() ? 0 : requiredBufferedBytes);
    }

    @Override
    public boolean hasNext() {
        while (!tryPrepareBatch()) {
            Futures.awaitResult(getReadableFuture());
        }
        return !chunks.isEmpty();
    }

    @Override
    public Batch next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        PendingChunk chunk = chunks.remove();
        addPendingBytes(-chunk.sizeBytes);
        return Futures.awaitResult(chunk.batch);
    }

    /** The pending tasks end by themselves within milliseconds. */
    @Override
    public void close() {
        charge.close();
    }

    /** Returns the capacity that holds a row of rowBytes wherever in a chunk it starts. */
    private static long getSpoolBytes(long rowBytes) {
        return Math.ceilDiv(rowBytes, InputSpool.CHUNK_BYTES) * InputSpool.CHUNK_BYTES + 2L * InputSpool.CHUNK_BYTES;
    }

    private void addPendingBytes(long deltaBytes) {
        pendingBytes += deltaBytes;
        charge.setBytes(HEAP_BYTES_PER_INPUT_BYTE * pendingBytes);
    }

    private boolean canReadAhead() {
        return chunks.size() < MAX_PENDING_CHUNK_COUNT && pendingBytes < MAX_PENDING_BYTES && !charge.isQuotaFull();
    }

    /** Also submits the rows before one that cannot be split, since they may have an earlier error. */
    private void submitChunk() throws IncompleteInputException {
        if (pendingHeader != CopyOptions.Header.ABSENT) {
            readHeader();
            return;
        }
        long[] lineNumbers = new long[Batch.TARGET_ROW_COUNT];
        BytesVectorBuilder builder = new BytesVectorBuilder(DataType.BYTEA, lineNumbers.length);
        builder.reserveBytes(previousChunkBytes * 9L / 8);
        long startByteCount = input.getConsumedByteCount();
        int rowCount = 0;
        try {
            while (!isInputEnded
                    && rowCount < lineNumbers.length
                    && input.getConsumedByteCount() - startByteCount < MAX_CHUNK_BYTES) {
                isInputEnded = !splitter.splitRow(builder);
                lineNumbers[rowCount] = splitter.getLineNumber();
                rowCount += isInputEnded ? 0 : 1;
            }
        } finally {
            if (rowCount > 0) {
                BytesVector rows = builder.build();
                int sizeBytes = rows.starts()[rowCount - 1] + rows.lengths()[rowCount - 1];
                previousChunkBytes = Math.min(sizeBytes, MAX_CHUNK_BYTES);
                addPendingBytes(sizeBytes);
                // A short input gains nothing from another thread.
                chunks.add(new PendingChunk(
                        sizeBytes,
                        CompletableFuture.supplyAsync(
                                () -> decodeRows(rows, lineNumbers),
                                isInputEnded ? Runnable::run : DecoderPool.EXECUTOR)));
            }
        }
    }

    private void readHeader() throws IncompleteInputException {
        BytesVectorBuilder header = new BytesVectorBuilder(DataType.BYTEA, 1);
        isInputEnded = !splitter.splitRow(header);
        if (!isInputEnded && pendingHeader == CopyOptions.Header.MATCH) {
            decoderFactory.get().checkHeader(header.build());
        }
        pendingHeader = CopyOptions.Header.ABSENT;
    }

    private Batch decodeRows(BytesVector rows, long[] lineNumbers) {
        RowDecoder idleDecoder = idleDecoders.poll();
        RowDecoder decoder = idleDecoder == null ? decoderFactory.get() : idleDecoder;
        Batch batch = decoder.decodeRows(rows, lineNumbers);
        idleDecoders.add(decoder);
        return batch;
    }
}
