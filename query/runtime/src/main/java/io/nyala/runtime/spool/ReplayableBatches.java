package io.nyala.runtime.spool;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.ThreadPools;
import io.nyala.vector.Batch;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A prefix of a source that can be read only once. Each iterator returns the same batches, so a write of them can be retried.
 * Thread-safe.
 */
public final class ReplayableBatches implements Iterable<Batch>, AutoCloseable {
    /** A prefix ends for lack of disk space only if it has 1/MIN_SIZE_DIVISOR of maxBytes. Shorter ones would give small files. */
    private static final int MIN_SIZE_DIVISOR = 8;

    /** The reader of a failed attempt is interrupted, which must not affect source. This thread owns the mutable fields. */
    private final ExecutorService executor = ThreadPools.createOnDemandPool("copy-reader", 1, Thread.MIN_PRIORITY);

    private final Supplier<Optional<Batch>> source;
    private final SpoolDirectory directory;
    private final ResultSpool spool;
    private final long maxBytes;
    private int batchCount;
    private boolean isEnded;
    /** Why the spool was discarded, or null if it has every batch. */
    private @Nullable String discardReason;

    private @Nullable NyalaException failure;

    /**
     * @param source returns the next batch, or empty to end the prefix
     * @param maxBytes the size of the spool at which the prefix ends
     */
    public ReplayableBatches(Supplier<Optional<Batch>> source, SpoolDirectory directory, long maxBytes) {
        this.source = source;
        this.directory = directory;
        this.maxBytes = maxBytes;
        spool = directory.createSpool();
    }

    @Override
    public Iterator<Batch> iterator() {
        return Stream.iterate(0, index -> index + 1)
                .map(index -> Futures.awaitResult(executor.submit(() -> readBatch(index))))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .iterator();
    }

    @Override
    public void close() {
        executor.shutdownNow().forEach(task -> ((Future<?>) task).cancel(false));
        spool.close();
    }

    /** An error is permanent, because source may have lost a batch by it. */
    private Optional<Batch> readBatch(int index) {
        if (failure != null) {
            throw failure;
        }
        try {
            return index < batchCount ? Optional.of(replayBatch(index)) : readNewBatch();
        } catch (RuntimeException | Error e) {
            failure = NyalaException.from(e);
            throw failure;
        }
    }

    private Batch replayBatch(int index) {
        if (discardReason != null) {
            throw new NyalaException(
                            SqlState.DISK_FULL,
                            "the write has failed, and cannot be retried because its rows were not kept: "
                                    + discardReason)
                    .withHint("Repeat the statement, or raise spool-limit.");
        }
        return spool.readBatch(index);
    }

    private Optional<Batch> readNewBatch() {
        while (!isEnded) {
            Optional<Batch> batch = source.get();
            isEnded = batch.isEmpty();
            if (batch.isPresent() && batch.get().rowCount() > 0) {
                batchCount++;
                if (discardReason == null) {
                    storeBatch(batch.get());
                }
                return batch;
            }
        }
        return Optional.empty();
    }

    /** Leaves half of the directory's limit to results, which cannot do without it. */
    private void storeBatch(Batch batch) {
        try {
            Futures.awaitResult(spool.getWritableFuture());
            spool.addWholeBatch(batch);
        } catch (NyalaException e) {
            discardSpool(e.getMessage());
            return;
        }
        boolean lacksSpace = directory.isHalfFull();
        isEnded = spool.getFileBytes() >= (lacksSpace ? maxBytes / MIN_SIZE_DIVISOR : maxBytes);
        if (lacksSpace && !isEnded) {
            discardSpool("half of spool-limit was in use");
        }
    }

    private void discardSpool(String reason) {
        discardReason = reason;
        spool.close();
    }
}
