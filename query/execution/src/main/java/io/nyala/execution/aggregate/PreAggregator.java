package io.nyala.execution.aggregate;

import io.nyala.execution.hash.ArrayPolicy;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.vector.Batch;
import org.jspecify.annotations.Nullable;

/**
 * One instance's aggregation of bounded size ahead of a merge. A full table is handed to the caller. The table grows for
 * as long as new keys become rarer. Otherwise a series of tables that fit the processor's cache combines clustered and
 * frequent keys, and if that gains too little, the rows bypass this step. Both end after a while, since data changes.
 */
final class PreAggregator implements AutoCloseable {
    private static final int MAX_GROUP_COUNT = 250 * 1024;
    private static final int FIRST_SAMPLE_GROUP_COUNT = 12 * 1024;
    /** A table grows if new keys become rarer at least as fast as in a uniform sample of this many values. */
    private static final double MAX_DOMAIN_SIZE = 1.2 * MAX_GROUP_COUNT;
    /** A table grows in any case while fewer of its rows start a group. */
    private static final double NEGLIGIBLE_GROUPS_PER_ROW = 0.1;

    private static final int SMALL_TABLE_CAPACITY = 16 * 1024;
    private static final double MAX_GROUPS_PER_ROW = 0.55;
    /** A row that crosses an exchange costs more than one that is only partitioned. */
    private static final double MAX_GROUPS_PER_EXCHANGED_ROW = 0.75;

    private static final long MAX_RETAINED_BYTES = 32 << 20;
    /** The tables of all threads take at most this share of the query's memory limit. */
    private static final double MAX_MEMORY_SHARE = 0.25;

    private static final long RETRY_INTERVAL_ROW_COUNT = 4 << 20;

    private static final long MIN_COLLECTED_BYTES = 1 << 20;
    private static final long COLLECTED_BYTES_PER_GROUP = 32 * 1024;

    private enum Mode {
        GROWING_TABLE,
        /** Grows to the maximum size, which reveals keys that recur in a long cycle. */
        LARGE_TABLE,
        SMALL_TABLES,
        BYPASS
    }

    private final AggregateLayout layout;
    private final PlanNodeContext context;
    private final long maxRetainedBytes;
    private Mode mode = Mode.GROWING_TABLE;
    private long rowCountUntilRetry;
    private @Nullable GroupAggregator aggregator;
    private long aggregatedRowCount;
    private @Nullable CycleDetector cycleDetector;
    // The size of the table and of its input at the last sample. Each sample has twice the groups of the previous one.
    private int sampledGroupCount;
    private long sampledRowCount;

    PreAggregator(AggregateLayout layout, PlanNodeContext context) {
        this.layout = layout;
        this.context = context;
        maxRetainedBytes = Math.min(MAX_RETAINED_BYTES, (long)
                (MAX_MEMORY_SHARE * (double) context.memory().getLimitBytes() / context.getThreadCount()));
    }

    /** Aggregates batch, or returns false if the caller has to pass it on unaggregated. */
    boolean tryAddInput(Batch batch) {
        rowCountUntilRetry -= batch.rowCount();
        if (aggregator == null) {
            mode = mode != Mode.GROWING_TABLE && (rowCountUntilRetry < 0 || detectCycle(batch))
                    ? Mode.LARGE_TABLE
                    : mode;
            if (mode == Mode.BYPASS) {
                return false;
            }
            aggregator = createTable();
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
        int maxGroupCount = mode == Mode.SMALL_TABLES ? SMALL_TABLE_CAPACITY - Batch.TARGET_ROW_COUNT : MAX_GROUP_COUNT;
        if (groupCount >= maxGroupCount
                || aggregator.getRetainedBytes() >= Math.min(getMaxRetainedBytes(), getUsefulBytes(groupCount))) {
            if (!isEffective((double) groupCount / aggregatedRowCount)) {
                enterMode(Mode.BYPASS);
            }
            return takeTable();
        }
        if (mode == Mode.GROWING_TABLE && groupCount >= Math.max(FIRST_SAMPLE_GROUP_COUNT, 2 * sampledGroupCount)) {
            if (!aggregator.hasDenseKeys() && !shouldGrow(groupCount)) {
                enterMode(isEffective((double) groupCount / aggregatedRowCount) ? Mode.SMALL_TABLES : Mode.BYPASS);
                return takeTable();
            }
            sampledGroupCount = groupCount;
            sampledRowCount = aggregatedRowCount;
        }
        return null;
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

    private GroupAggregator createTable() {
        boolean hasAmpleMemory = maxRetainedBytes == MAX_RETAINED_BYTES;
        boolean isSmall = mode == Mode.SMALL_TABLES;
        GroupAggregator table = new GroupAggregator(
                layout, hasAmpleMemory && !isSmall ? ArrayPolicy.SPARSE : ArrayPolicy.DENSE, context);
        if (isSmall && getMaxRetainedBytes() == MAX_RETAINED_BYTES) {
            table.expectGroups(SMALL_TABLE_CAPACITY);
        }
        aggregatedRowCount = 0;
        sampledGroupCount = 0;
        sampledRowCount = 0;
        return table;
    }

    /** Returns whether batch shows that the keys recur in a cycle that fits a large table. */
    private boolean detectCycle(Batch batch) {
        cycleDetector = RETRY_INTERVAL_ROW_COUNT - rowCountUntilRetry > MAX_GROUP_COUNT ? null : cycleDetector;
        return mode == Mode.BYPASS && cycleDetector != null && cycleDetector.addBatch(batch);
    }

    private boolean shouldGrow(int groupCount) {
        if (layout.readsStates() && !layout.emitsStates()) {
            // Earlier steps have combined what they could, and a table of this size is partitioned in the end anyway.
            return groupCount < MAX_GROUPS_PER_ROW * aggregatedRowCount;
        }
        if (sampledGroupCount == 0) {
            return true;
        }
        double earlierRate = (double) sampledGroupCount / sampledRowCount;
        double laterRate = (double) (groupCount - sampledGroupCount) / (aggregatedRowCount - sampledRowCount);
        return laterRate < Math.max(NEGLIGIBLE_GROUPS_PER_ROW, earlierRate * (1 - groupCount / (2 * MAX_DOMAIN_SIZE)));
    }

    private boolean isEffective(double groupsPerRow) {
        return groupsPerRow <= (layout.emitsStates() ? MAX_GROUPS_PER_EXCHANGED_ROW : MAX_GROUPS_PER_ROW);
    }

    private void enterMode(Mode newMode) {
        cycleDetector =
                mode == Mode.GROWING_TABLE && !layout.readsStates() ? new CycleDetector(layout.getKeyCount()) : null;
        mode = newMode;
        rowCountUntilRetry = RETRY_INTERVAL_ROW_COUNT;
        if (newMode == Mode.BYPASS) {
            context.addToCounter("pre-aggregation bypasses", 1);
        }
    }

    private long getMaxRetainedBytes() {
        // The tables of many pipelines double at about the same time, which would pass the limit before any is flushed.
        long instanceBytes = context.memory().getGrantLimitBytes()
                / Math.max(1, context.memory().getActiveInstanceCount());
        return context.memory().isUnderPressure()
                ? context.getBufferBytes()
                : Math.min(
                        Math.min(maxRetainedBytes, instanceBytes),
                        context.spillSpace().getThresholdBytes());
    }

    /** Collected rows do not shrink, so they leave while they are in the cache, once each state is long enough. */
    private long getUsefulBytes(int groupCount) {
        return layout.retainsRows()
                ? Math.max(MIN_COLLECTED_BYTES, groupCount * COLLECTED_BYTES_PER_GROUP)
                : Long.MAX_VALUE;
    }
}
