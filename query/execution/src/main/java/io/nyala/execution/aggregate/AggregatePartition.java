package io.nyala.execution.aggregate;

import io.nyala.execution.buffer.PartitionedRows;
import io.nyala.execution.hash.ArrayPolicy;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.vector.Batch;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The groups whose keys fall into one hash partition. Batches queue up until they fill their share of the memory and are
 * half as large as the table, and are then aggregated together, so memory stays proportional to the groups. Most partitions
 * therefore build their table only at the end, at its final size, and drop it while it is still in the cache.
 * When its memory is revoked, the table turns into states, and the partition only collects batches on disk. Thread-safe.
 */
final class AggregatePartition implements AutoCloseable {
    private static final long MIN_QUEUE_LIMIT_BYTES = 256 * 1024;
    private static final long MAX_QUEUE_LIMIT_BYTES = 8 << 20;

    private final AggregateLayout layout;
    private final PlanNodeContext context;
    private final GroupInput queue;
    private final MemoryReservation tableReservation;
    private final ReentrantLock tableLock = new ReentrantLock();
    private @Nullable GroupAggregator table;

    AggregatePartition(AggregateLayout layout, PlanNodeContext context) {
        this.layout = layout;
        this.context = context;
        queue = GroupInput.createEmpty(layout, context);
        tableReservation = context.memory().createRevocableReservation(context.operatorName(), this::revokeTable);
    }

    /** Adds a batch of input rows or of states. */
    void addBatch(Batch batch, boolean holdsStates) {
        (holdsStates ? queue.states() : queue.rows()).addBatch(batch);
        boolean isMergeDue = queue.getFlatBytes() >= Math.max(getQueueLimitBytes(), tableReservation.getBytes() / 2);
        if (isMergeDue && canMerge() && tableLock.tryLock()) {
            try {
                mergeQueue();
            } finally {
                tableLock.unlock();
            }
        }
    }

    /** Returns the result rows of the groups. Called once, after the last addBatch. */
    Source openResults() {
        tableReservation.pinBytes();
        if (!tableLock.tryLock()) {
            return Sources.continueAfter(revokeTable(), _ -> openResults());
        }
        try {
            if (!canMerge()) {
                moveTableToQueue();
                return ExternalAggregator.aggregateGroups(queue, layout, context);
            }
            boolean isQueueComplete = table == null && queue.getFlatBytes() <= getQueueLimitBytes();
            GroupAggregator finalTable = getOrCreateTable();
            if (isQueueComplete) {
                finalTable.expectGroups((int) queue.getRowCount());
            }
            table = null;
            // The queue can still be revoked, and is read wherever it is by then.
            Source merge = Sources.continueWith(
                    Sources.consumeBatches(queue.states().openDrain(), finalTable::mergeStates),
                    () -> Sources.consumeBatches(queue.rows().openDrain(), finalTable::addInput));
            return Sources.runOnClose(
                    Sources.continueWith(merge, () -> new SupplierSource(finalTable.drainResults())),
                    finalTable::close);
        } finally {
            tableLock.unlock();
        }
    }

    @Override
    public void close() {
        tableReservation.pinBytes();
        tableReservation.close();
        queue.close();
    }

    /** The queues of all partitions together take two buffers per thread. */
    private long getQueueLimitBytes() {
        return Math.clamp(
                2 * context.getBufferBytes() * context.getThreadCount() / PartitionedRows.MAX_PARTITION_COUNT,
                MIN_QUEUE_LIMIT_BYTES,
                MAX_QUEUE_LIMIT_BYTES);
    }

    private boolean canMerge() {
        return !layout.retainsRows() && !queue.isSpilled();
    }

    private GroupAggregator getOrCreateTable() {
        if (table == null) {
            table = new GroupAggregator(layout, ArrayPolicy.DENSE, context.withParent(tableReservation));
        }
        return table;
    }

    private void mergeQueue() {
        for (Batch batch : Objects.requireNonNullElse(queue.states().takeBatches(), List.<Batch>of())) {
            context.checkCancellation();
            getOrCreateTable().mergeStates(batch);
        }
        for (Batch batch : Objects.requireNonNullElse(queue.rows().takeBatches(), List.<Batch>of())) {
            context.checkCancellation();
            getOrCreateTable().addInput(batch);
        }
    }

    private CompletableFuture<Void> revokeTable() {
        return context.spillSpace().submitWrite(() -> {
            tableLock.lock();
            try {
                if (table != null) {
                    queue.rows().startSpilling();
                    queue.states().startSpilling();
                    moveTableToQueue();
                }
            } finally {
                tableLock.unlock();
            }
        });
    }

    private void moveTableToQueue() {
        if (table != null) {
            table.drainStates().forEachBatch(queue.states()::addBatch);
            table = null;
        }
    }
}
