package io.nyala.execution.aggregate;

import io.nyala.execution.hash.ArrayPolicy;
import io.nyala.execution.pipeline.NodeContext;
import io.nyala.vector.Batch;
import org.jspecify.annotations.Nullable;

/**
 * One instance's aggregation of bounded size ahead of a merge. A full table is handed to the caller. If it reduced the
 * row count too little to offset its cost, the following rows bypass it, and it is tried again later.
 */
final class PreAggregator implements AutoCloseable {
    private static final int SAMPLE_GROUP_COUNT = 48 * 1024;
    private static final double MAX_SAMPLE_GROUPS_PER_ROW = 0.93;
    private static final int MAX_GROUP_COUNT = 250 * 1024;
    private static final double MAX_GROUPS_PER_ROW = 0.6;
    private static final long MAX_RETAINED_BYTES = 32 << 20;

    /** The tables of all threads take at most this share of the query's memory limit. */
    private static final double MAX_MEMORY_SHARE = 0.25;

    private static final long BYPASSED_ROW_COUNT = 4 << 20;

    private final AggregateLayout layout;
    private final NodeContext context;
    private final long maxRetainedBytes;
    private @Nullable GroupAggregator aggregator;
    private long aggregatedRowCount;
    private long remainingBypassCount;

    PreAggregator(AggregateLayout layout, NodeContext context) {
        this.layout = layout;
        this.context = context;
        maxRetainedBytes = Math.min(MAX_RETAINED_BYTES, (long)
                (MAX_MEMORY_SHARE * (double) context.memory().getLimitBytes() / context.getThreadCount()));
    }

    /** Aggregates batch, or returns false if the caller has to pass it on unaggregated. */
    boolean tryAddInput(Batch batch) {
        if (remainingBypassCount > 0) {
            remainingBypassCount -= batch.rowCount();
            return false;
        }
        if (aggregator == null) {
            ArrayPolicy arrayPolicy = maxRetainedBytes < MAX_RETAINED_BYTES ? ArrayPolicy.DENSE : ArrayPolicy.SPARSE;
            aggregator = new GroupAggregator(layout, arrayPolicy, context);
            aggregatedRowCount = 0;
        }
        aggregator.addInput(batch);
        aggregatedRowCount += batch.rowCount();
        return true;
    }

    /** Transfers the table to the caller if it is full or ineffective. */
    @Nullable
    GroupAggregator takeFullTable() {
        if (aggregator == null) {
            return null;
        }
        int groupCount = aggregator.getGroupCount();
        double groupsPerRow = (double) groupCount / aggregatedRowCount;
        boolean isFull = groupCount >= MAX_GROUP_COUNT || aggregator.getRetainedBytes() >= getMaxRetainedBytes();
        boolean isIneffective = isFull
                ? groupsPerRow > MAX_GROUPS_PER_ROW
                : groupCount >= SAMPLE_GROUP_COUNT && groupsPerRow > MAX_SAMPLE_GROUPS_PER_ROW;
        if (isIneffective) {
            remainingBypassCount = BYPASSED_ROW_COUNT;
            context.addToCounter("pre-aggregation bypasses", 1);
        }
        return isFull || isIneffective ? takeTable() : null;
    }

    private long getMaxRetainedBytes() {
        return context.memory().isUnderPressure()
                ? context.getBufferBytes()
                : Math.min(maxRetainedBytes, context.spillSpace().getThresholdBytes());
    }

    /** Transfers the table to the caller, if there is one. */
    @Nullable
    GroupAggregator takeTable() {
        GroupAggregator table = aggregator;
        aggregator = null;
        return table;
    }

    @Override
    public void close() {
        if (aggregator != null) {
            aggregator.close();
        }
    }
}
