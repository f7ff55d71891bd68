package io.nyala.execution.join;

import io.nyala.execution.filter.KeyBitmap;
import io.nyala.execution.hash.LongRange;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.vector.LongVector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What the structures over the rowCount rows of one build side need in order to be filled in parallel. */
record BuildScope(int rowCount, PlanNodeContext context, MemoryReservation reservation) {
    static final int ROWS_PER_JOB = 32 * 1024;

    /** Below this row count, atomic updates cost more than further threads gain. */
    private static final int MIN_CONCURRENT_ROW_COUNT = 4 * ROWS_PER_JOB;

    @FunctionalInterface
    interface RangeJob {
        void processRange(int firstRow, int endRow);
    }

    boolean isConcurrent() {
        return rowCount >= MIN_CONCURRENT_ROW_COUNT && context.getThreadCount() > 1;
    }

    /** Runs job over all rows, on several threads if isConcurrent. */
    CompletableFuture<Void> processRows(RangeJob job) {
        return runJobs(
                Math.ceilDiv(rowCount, ROWS_PER_JOB),
                index -> job.processRange(index * ROWS_PER_JOB, Math.min(rowCount, (index + 1) * ROWS_PER_JOB)));
    }

    /** Runs jobs that together make one pass over the rows, on several threads if isConcurrent. */
    CompletableFuture<Void> runJobs(int jobCount, IntConsumer job) {
        if (rowCount >= MIN_CONCURRENT_ROW_COUNT) {
            return context.runInParallel(jobCount, job);
        }
        for (int index = 0; index < jobCount; index++) {
            job.accept(index);
        }
        return Pipeline.READY;
    }

    /** Returns an empty bitmap for the values of keys, which span range, or null if it would be too large. */
    @Nullable
    KeyBitmap allocateBitmap(List<LongVector> keys, LongRange range) {
        // The other half is for the ranks of KeyPositions.
        return KeyBitmap.allocateBitmap(keys, rowCount, range, context.getBufferBytes() / 2, reservation);
    }

    int[] allocateInts(int length) {
        reservation.addBytes(length * 4L);
        return new int[length];
    }
}
