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
 * The groups whose keys fall into one hash partition. The first partition merges its batches promptly. Its group count predicts that
 * of the others, whose batches queue up until merging them saves memory. A partition of nearly distinct keys therefore builds its
 * table only at the end, at its final size, in parts that fit the processor's cache. See journal/aggregation-tables.md.
 * When its memory is revoked, the table turns into states, and the partition only collects batches on disk. Thread-safe.
 */
final class AggregatePartition implements AutoCloseable {
    private static final long MIN_QUEUE_LIMIT_BYTES = 256 * 1024;
    private static final long MAX_QUEUE_LIMIT_BYTES = 1 << 20;

    /** A group in a table takes about as much memory as this many queued rows. */
    private static final int MAX_QUEUED_ROWS_PER_GROUP = 3;

    private static final int MAX_CACHED_GROUP_COUNT = 96 * 1024;
    private static final int PART_GROUP_COUNT = 24 * 1024;

    private final AggregateLayout layout;
    private final PlanNodeContext context;
    private final GroupInput queue;
    private final MemoryReservation tableReservation;
    private final ReentrantLock tableLock = new ReentrantLock();
    private final AggregatePartition firstPartition;
    private @Nullable GroupAggregator table;
    private volatile int mergedGroupCount;

    /** @param firstPartition null for the first partition */
    AggregatePartition(AggregateLayout layout, @Nullable AggregatePartition firstPartition, PlanNodeContext context) {
        this.firstPartition = firstPartition == null ? this : firstPartition;
        this.layout = layout;
        this.context = context;
        queue = GroupInput.createEmpty(layout, context);
        tableReservation = context.memory().createRevocableReservation(context.operatorName(), this::revokeTable);
    }

    /** Adds a batch of input rows or of states. */
    void addBatch(Batch batch, boolean holdsStates) {
        (holdsStates ? queue.states() : queue.rows()).addBatch(batch);
        if (isMergeDue() && canMerge() && tableLock.tryLock()) {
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
            int groupCount = estimateGroupCount();
            GroupAggregator mergedTable = table;
            table = null;
            if (mergedTable != null) {
                return finishTable(mergedTable, queue);
            }
            return groupCount > MAX_CACHED_GROUP_COUNT
                    ? aggregateInParts(groupCount)
                    : finishTable(createTable(groupCount), queue);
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

    private Source aggregateInParts(int groupCount) {
        int partCount = Math.min(Math.ceilDiv(groupCount, PART_GROUP_COUNT), PartitionedRows.MAX_PARTITION_COUNT);
        return queue.splitInput(
                queue.rows().openDrain(),
                layout.getKeyCount(),
                partCount,
                1,
                context,
                part -> finishTable(createTable((int) Math.min(part.getRowCount(), groupCount / partCount)), part));
    }

    /** input can still be revoked, and is read wherever it is by then. */
    private static Source finishTable(GroupAggregator finalTable, GroupInput input) {
        Source merge = Sources.continueWith(
                Sources.consumeBatches(input.states().openDrain(), finalTable::mergeStates),
                () -> Sources.consumeBatches(input.rows().openDrain(), finalTable::addInput));
        return Sources.runOnClose(
                Sources.continueWith(merge, () -> new SupplierSource(finalTable.drainResults())), finalTable::close);
    }

    private boolean isMergeDue() {
        if (this == firstPartition) {
            return queue.getFlatBytes() >= MIN_QUEUE_LIMIT_BYTES / 2;
        }
        return queue.getFlatBytes() >= getQueueLimitBytes()
                && (queue.getRowCount()
                        >= (long) MAX_QUEUED_ROWS_PER_GROUP
                                * Math.max(mergedGroupCount, firstPartition.mergedGroupCount));
    }

    /** Returns a little more than the likely number of groups in the queue. */
    private int estimateGroupCount() {
        return (int)
                Math.min(queue.getRowCount(), firstPartition.mergedGroupCount * 17L / 16 + Batch.TARGET_ROW_COUNT / 2);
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

    private GroupAggregator createTable(int groupCount) {
        GroupAggregator newTable = new GroupAggregator(layout, ArrayPolicy.DENSE, context.withParent(tableReservation));
        newTable.expectGroups(groupCount);
        return newTable;
    }

    private GroupAggregator getOrCreateTable() {
        table = table == null ? createTable(firstPartition.mergedGroupCount) : table;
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
        mergedGroupCount = table == null ? mergedGroupCount : table.getGroupCount();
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
