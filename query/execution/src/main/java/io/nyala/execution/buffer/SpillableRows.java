package io.nyala.execution.buffer;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.execution.batch.Batches;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.SinkFactory;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.spill.SpillBlock;
import io.nyala.execution.spill.SpillSpace;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.objects.ObjectIterator;
import it.unimi.dsi.fastutil.objects.ObjectIterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rows that stay in memory until the pool revokes it. From then on they, and all later rows, are written to disk by I/O
 * threads. Readers get the rows in the order of addBatch, wherever they are. Thread-safe; no method waits for the disk.
 */
public final class SpillableRows implements AutoCloseable {
    public static final String SPILLED_BYTES_COUNTER = "spilled bytes";

    private static final long MIN_CHUNK_BYTES = 64 << 10;
    private static final long MAX_CHUNK_BYTES = 1 << 20;
    private static final int CHUNKS_PER_MEMORY_LIMIT = 1024;

    /** Each read costs a round trip to an I/O thread. */
    private static final int CHUNKS_PER_READ = 8;

    /** Rows in a longer queue would survive young collections, and fill the old generation. See journal/spilling.md. */
    private static final int MAX_PENDING_WRITE_COUNT = 64;

    private final List<DataType> types;
    private final PlanNodeContext context;
    private final SpillSpace space;
    private final long chunkBytes;

    /** Never changed under this object's monitor, because a change can call startSpilling of any instance. */
    private final MemoryReservation reservation;

    @GuardedBy("this")
    private List<Chunk> chunks = new ArrayList<>(0);

    /** The chunks before this index are on disk, being written, or released. */
    @GuardedBy("this")
    private int writtenChunkCount;

    @GuardedBy("this")
    private final List<CompletableFuture<Void>> pendingWrites = new ArrayList<>(0);

    private volatile boolean isSpilled;
    private volatile long rowCount;
    private volatile long flatBytes;
    private volatile long maxBatchBytes;

    @GuardedBy("this")
    private int batchCount;

    /** The unit of writes. The monitor of its SpillableRows guards the fields. */
    private static final class Chunk {
        /** Null once the chunk is on disk or released. Immutable once isSealed. */
        @Nullable
        List<Batch> batches = new ArrayList<>();

        @Nullable
        SpillBlock block;

        long heapBytes;
        int rowCount;
        boolean isSealed;
    }

    public SpillableRows(List<DataType> types, PlanNodeContext context) {
        this(types, getChunkBytes(context), context);
    }

    SpillableRows(List<DataType> types, long chunkBytes, PlanNodeContext context) {
        this.types = types;
        this.context = context;
        space = context.spillSpace();
        this.chunkBytes = chunkBytes;
        reservation = context.memory().createRevocableReservation(context.operatorName(), this::startSpilling);
    }

    /** Returns about how many heap bytes of rows are written at a time. */
    public static long getChunkBytes(PlanNodeContext context) {
        return Math.min(
                context.spillSpace().getThresholdBytes(),
                Math.clamp(
                        context.memory().getLimitBytes() / CHUNKS_PER_MEMORY_LIMIT, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES));
    }

    public List<DataType> getTypes() {
        return types;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Estimates the heap bytes of all rows as one batch without dictionaries. */
    public long getFlatBytes() {
        return flatBytes;
    }

    /** Returns the greatest size of one batch, measured like getFlatBytes. */
    public long getMaxBatchBytes() {
        return maxBatchBytes;
    }

    public synchronized int getBatchCount() {
        return batchCount;
    }

    public boolean isSpilled() {
        return isSpilled;
    }

    public void addBatch(Batch batch) {
        if (batch.rowCount() == 0) {
            return;
        }
        Batch compactBatch = Batches.detachDictionaries(Batches.compactBatch(batch, types), types);
        long batchBytes = Batches.getFlatBytes(compactBatch);
        if (batchBytes > space.getThresholdBytes() && batch.rowCount() > 1) {
            int halfCount = batch.rowCount() / 2;
            addBatch(batch.sliceRows(0, halfCount));
            addBatch(batch.sliceRows(halfCount, batch.rowCount() - halfCount));
            return;
        }
        long ownedBytes = Batches.getOwnedBytes(compactBatch);
        // Writing a batch makes an encoded copy of it, which is too large to ignore if the values are very long.
        long heapBytes = ownedBytes > MAX_CHUNK_BYTES ? 2 * ownedBytes : ownedBytes;
        synchronized (this) {
            if (chunks.isEmpty() || chunks.getLast().isSealed) {
                chunks.add(new Chunk());
            }
            Chunk chunk = chunks.getLast();
            Objects.requireNonNull(chunk.batches).add(compactBatch);
            chunk.heapBytes += heapBytes;
            chunk.rowCount += batch.rowCount();
            chunk.isSealed = chunk.heapBytes >= chunkBytes;
            batchCount++;
            rowCount = rowCount + batch.rowCount();
            flatBytes = flatBytes + batchBytes;
            maxBatchBytes = Math.max(maxBatchBytes, batchBytes);
            isSpilled = isSpilled || flatBytes > space.getThresholdBytes();
            if (isSpilled && chunk.isSealed) {
                writeSealedChunks();
                if (space.getPendingWriteCount() > MAX_PENDING_WRITE_COUNT) {
                    context.memory().throttleUntil(pendingWrites.getLast());
                }
            }
        }
        reservation.addBytes(heapBytes);
    }

    /** Starts to write the rows so far, and makes later rows follow. The future completes when the former are on disk. */
    public synchronized CompletableFuture<?> startSpilling() {
        isSpilled = true;
        if (!chunks.isEmpty()) {
            chunks.getLast().isSealed = true;
        }
        writeSealedChunks();
        // The pool repeats a revocation that has freed nothing, so the future is never complete on return.
        return pendingWrites.isEmpty()
                ? space.submitWrite(() -> {})
                : CompletableFuture.allOf(pendingWrites.toArray(CompletableFuture<?>[]::new));
    }

    /** Returns all rows, or null if isSpilled. They stay revocable, so the caller needs a grant for as long as it retains them. */
    public synchronized @Nullable List<Batch> peekBatches() {
        return isSpilled
                ? null
                : chunks.stream()
                        .flatMap(chunk -> Objects.requireNonNull(chunk.batches).stream())
                        .toList();
    }

    /** Removes and returns all rows, or returns null and removes nothing if isSpilled. Not for use beside a reader. */
    public @Nullable List<Batch> takeBatches() {
        List<Batch> batches = new ArrayList<>();
        long heapBytes = 0;
        synchronized (this) {
            if (isSpilled) {
                return null;
            }
            for (Chunk chunk : removeChunks()) {
                batches.addAll(Objects.requireNonNull(chunk.batches));
                heapBytes += chunk.heapBytes;
            }
        }
        reservation.addBytes(-heapBytes);
        return batches;
    }

    /** Returns a sink that adds to these rows. */
    public Sink createSink() {
        return Sink.createSink(this::addBatch, () -> {}, () -> {});
    }

    /** Returns the sink of pipelines that fill these rows. It does not close them. */
    public SinkFactory createSinkFactory() {
        return new SinkFactory() {
            @Override
            public Sink createSink() {
                return SpillableRows.this.createSink();
            }

            @Override
            public CompletableFuture<?> finishInput() {
                return Pipeline.READY;
            }
        };
    }

    /** Returns the rows, which all instances of a pipeline read together. For use after the last addBatch. */
    public SourceFactory createSourceFactory() {
        return shareChunks(false, getReadBytes());
    }

    /** Like createSourceFactory, and releases the memory or disk space of the rows as they are read. */
    public SourceFactory createDrainFactory() {
        return shareChunks(true, getReadBytes());
    }

    public Source openReader() {
        return createSourceFactory().createSource();
    }

    /** Like openReader, and releases the rows as they are read, and the rest when it is closed. */
    public Source openDrain() {
        return Sources.runOnClose(createDrainFactory().createSource(), this::close);
    }

    /** Like openDrain, for one of many readers that are open at the same time. It holds at most two chunks. */
    public Source openMergeDrain() {
        return Sources.runOnClose(shareChunks(true, 1).createSource(), this::close);
    }

    /** Drops the rows. */
    @Override
    public void close() {
        removeChunks().forEach(this::releaseChunk);
    }

    /** Returns the first row of each chunk, followed by the row count. */
    public synchronized int[] getChunkStarts() {
        int[] starts = new int[chunks.size() + 1];
        for (int index = 0; index < chunks.size(); index++) {
            starts[index + 1] = starts[index] + chunks.get(index).rowCount;
        }
        return starts;
    }

    /** Waits for the disk. */
    Iterator<Batch> readChunk(int chunkIndex) {
        Supplier<Iterator<Batch>> reader;
        synchronized (this) {
            reader = createReader(chunks.get(chunkIndex));
        }
        return reader.get();
    }

    private long getReadBytes() {
        return Math.min(MAX_CHUNK_BYTES, CHUNKS_PER_READ * getChunkBytes(context));
    }

    private synchronized List<Chunk> removeChunks() {
        List<Chunk> removedChunks = chunks;
        chunks = new ArrayList<>(0);
        writtenChunkCount = 0;
        batchCount = 0;
        rowCount = 0;
        flatBytes = 0;
        return removedChunks;
    }

    @GuardedBy("this")
    private void writeSealedChunks() {
        pendingWrites.removeIf(write -> write.state() == Future.State.SUCCESS);
        while (writtenChunkCount < chunks.size() && chunks.get(writtenChunkCount).isSealed) {
            Chunk chunk = chunks.get(writtenChunkCount++);
            if (chunk.batches != null) {

                pendingWrites.add(space.submitWrite(() -> writeChunk(chunk)));
            }
        }
    }

    private void writeChunk(Chunk chunk) {
        List<Batch> batches;
        synchronized (this) {
            batches = chunk.batches;
        }
        if (batches == null) {
            return;
        }
        SpillBlock block = space.writeBlock(batches, context.operatorName());
        context.addToCounter(SPILLED_BYTES_COUNTER, block.getByteCount());
        replaceContent(chunk, block);
    }

    private void releaseChunk(Chunk chunk) {
        replaceContent(chunk, null);
    }

    /** Replaces the content of chunk by newBlock, unless the chunk has been released during the write. */
    private void replaceContent(Chunk chunk, @Nullable SpillBlock newBlock) {
        SpillBlock unusedBlock;
        long heapBytes;
        synchronized (this) {
            boolean isInMemory = chunk.batches != null;
            unusedBlock = isInMemory || newBlock == null ? chunk.block : newBlock;
            heapBytes = isInMemory ? chunk.heapBytes : 0;
            chunk.block = isInMemory ? newBlock : null;
            chunk.batches = null;
        }
        if (unusedBlock != null) {
            space.releaseBlock(unusedBlock);
        }
        reservation.addBytes(-heapBytes);
    }

    /** @param readBytes a read takes whole chunks until it has this many heap bytes */
    private synchronized SourceFactory shareChunks(boolean releasesRows, long readBytes) {
        Iterator<Chunk> unreadChunks = chunks.iterator();
        int instanceCount = RangeSourceFactory.getInstanceCount(rowCount);
        return new SourceFactory() {
            @Override
            public int getUsefulInstanceCount() {
                return instanceCount;
            }

            @Override
            public Source createSource() {
                return new ReadAheadSource(() -> {
                    List<Chunk> nextChunks = takeChunks(unreadChunks, readBytes);
                    return nextChunks.isEmpty() ? null : startRead(nextChunks, releasesRows);
                });
            }
        };
    }

    /** A chunk in memory ends the list, since reading it involves no other thread. */
    private synchronized List<Chunk> takeChunks(Iterator<Chunk> unreadChunks, long readBytes) {
        List<Chunk> takenChunks = new ArrayList<>();
        for (long heapBytes = 0; heapBytes < readBytes && unreadChunks.hasNext(); ) {
            Chunk chunk = unreadChunks.next();
            takenChunks.add(chunk);
            heapBytes += chunk.block == null ? readBytes : chunk.heapBytes;
        }
        return takenChunks;
    }

    private CompletableFuture<Iterator<Batch>> startRead(List<Chunk> readChunks, boolean releasesRows) {
        List<Supplier<Iterator<Batch>>> readers = new ArrayList<>(readChunks.size());
        boolean readsDisk = false;
        synchronized (this) {
            for (Chunk chunk : readChunks) {
                readsDisk |= chunk.block != null;
                readers.add(createReader(chunk));
            }
        }
        Supplier<Iterator<Batch>> read = () -> concatenateReads(readers);
        CompletableFuture<Iterator<Batch>> future =
                readsDisk ? space.submitRead(read) : CompletableFuture.completedFuture(read.get());
        return releasesRows ? future.whenComplete((_, _) -> readChunks.forEach(this::releaseChunk)) : future;
    }

    private synchronized Supplier<Iterator<Batch>> createReader(Chunk chunk) {
        SpillBlock block = chunk.block;
        return block == null
                ? Objects.requireNonNull(chunk.batches, "the rows have been released")::iterator
                : () -> space.readBlock(block);
    }

    @SuppressWarnings("unchecked")
    private static Iterator<Batch> concatenateReads(List<Supplier<Iterator<Batch>>> readers) {
        return ObjectIterators.concat(readers.stream()
                .map(reader -> ObjectIterators.asObjectIterator(reader.get()))
                .toArray(ObjectIterator[]::new));
    }
}
