package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.hash.ArrayPolicy;
import io.nyala.execution.hash.BitmapKeySet;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.vector.Batch;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One instance's aggregation of bounded size ahead of a merge. The table grows while it is likely to hold all keys. If the
 * keys have a long tail, it is frozen while it still fits the processor's cache: it keeps aggregating its frequent keys,
 * and other rows bypass it, until a new table would do better. Otherwise a series of small tables combines clustered keys,
 * and if that gains too little, all rows bypass this step. Each choice ends after a while, since data changes.
 * Dense keys move to a DenseTable instead, or without calls to a bitmap. See journal/aggregation-tables.md.
 */
final class PreAggregator implements AutoCloseable {
    private static final int MAX_GROUP_COUNT = 250 * 1024;
    /** A table grows if new keys become rarer at least as fast as in a uniform sample of this many values. */
    private static final double MAX_DOMAIN_SIZE = 1.2 * MAX_GROUP_COUNT;
    /** A table grows in any case while fewer of its rows start a group. */
    private static final double NEGLIGIBLE_GROUPS_PER_ROW = 0.1;
    /** A tail with a smaller share of the rows mostly fits a table of the maximum size. */
    private static final double MIN_LONG_TAIL_SHARE = 0.25;
    /** The share of rows that a frozen table misses is measured over this many rows. */
    private static final int MISS_SAMPLE_ROW_COUNT = 32 * 1024;

    private static final int SMALL_TABLE_CAPACITY = 16 * 1024;
    private static final double MAX_GROUPS_PER_ROW = 0.55;
    /** A row that crosses an exchange costs more than one that is only partitioned. */
    private static final double MAX_GROUPS_PER_EXCHANGED_ROW = 0.75;

    private static final long MAX_RETAINED_BYTES = 32 << 20;
    /** The tables of all threads take at most this share of the query's memory limit. */
    static final double MAX_MEMORY_SHARE = 0.25;

    private static final int RETRY_INTERVAL_ROW_COUNT = 4 << 20;
    private static final int FREQUENT_KEYS_ROW_COUNT = 16 << 20;
    /** One thread merges up to this many groups faster in one table than in partitions. */
    private static final int MAX_UNPARTITIONED_GROUP_COUNT = 48 * 1024;

    /** The keys of this many groups decide whether a bitmap or a DenseTable replaces a table. */
    private static final int SAMPLE_GROUP_COUNT = 24 * 1024;

    private static final long MIN_DENSE_LIMIT_BYTES = 8 << 20;
    private static final long MAX_DENSE_STATE_BYTES = 64 << 20;
    /** A DenseTable that holds all groups spares the step after it a hash table, which would be larger. */
    private static final long MAX_DENSE_RESULT_BYTES = 1 << 30;
    /** This many rows repay a conversion. A DenseTable that ends with fewer is not followed by another. */
    private static final int MIN_DENSE_ROW_COUNT = 256 * 1024;

    /** One batch of sparse keys adds half as much to a bitmap. */
    private static final long MIN_BITMAP_LIMIT_BYTES = 2L * Batch.TARGET_ROW_COUNT * BitmapKeySet.PAGE_BYTES;

    /** A bitmap that takes more than a hash table ends at MAX_SPARSE_BITMAP_BYTES, and is not followed by another. */
    private static final int MAX_BITMAP_BYTES_PER_KEY = 16;

    private static final long MAX_SPARSE_BITMAP_BYTES = 8 << 20;

    private static final long MIN_COLLECTED_BYTES = 1 << 20;
    private static final long COLLECTED_BYTES_PER_GROUP = 32 * 1024;

    private enum Mode {
        GROWING_TABLE,
        /** Grows to the maximum size, which reveals keys that recur in a long cycle. */
        LARGE_TABLE,
        /** The table has been frozen before it reached the maximum size. */
        FREQUENT_KEYS,
        SMALL_TABLES,
        BYPASS
    }

    private final AggregateLayout layout;
    private final PlanNodeContext context;
    private final DenseTableFactory denseTables;
    private final long maxRetainedBytes;
    private Mode mode = Mode.GROWING_TABLE;
    private long inputRowCount;
    private long rowCountUntilRetry;
    private @Nullable GroupAggregator aggregator;
    private long aggregatedRowCount;
    private @Nullable CycleDetector cycleDetector;
    private NewKeyRates rates = new NewKeyRates();

    private boolean mayUseBitmap = true;
    private boolean mayUseDenseTable = true;
    /** Replaces aggregator while it is set. */
    private @Nullable DenseTable denseTable;

    private boolean hasRejectedBatch;
    // The groups that have been read from the previous DenseTable, and its rows.
    private AtomicLong denseGroupCount = new AtomicLong();
    private long denseRowCount = 1;
    // The rows that the frozen table has received and missed in the current sample.
    private int probedRowCount;
    private int missedRowCount;

    PreAggregator(AggregateLayout layout, DenseTableFactory denseTables, PlanNodeContext context) {
        this.layout = layout;
        this.denseTables = denseTables;
        this.context = context;
        maxRetainedBytes = Math.min(MAX_RETAINED_BYTES, getThreadShareBytes());
    }

    /** Aggregates some rows of batch, and returns the others, which the caller has to pass on. */
    Batch addInput(Batch batch) {
        if (denseTable != null) {
            hasRejectedBatch = !denseTable.tryAddInput(batch);
            aggregatedRowCount += hasRejectedBatch ? 0 : batch.rowCount();
            return hasRejectedBatch ? batch : Batches.EMPTY;
        }
        inputRowCount += batch.rowCount();
        rowCountUntilRetry -= batch.rowCount();
        if (aggregator == null) {
            mode = mode != Mode.GROWING_TABLE && (rowCountUntilRetry < 0 || detectCycle(batch))
                    ? Mode.LARGE_TABLE
                    : mode == Mode.FREQUENT_KEYS ? Mode.GROWING_TABLE : mode;
            if (mode == Mode.BYPASS) {
                return batch;
            }
            aggregator = createTable();
        }
        if (aggregator.isFrozen()) {
            Batch missedRows = aggregator.addToExistingGroups(batch);
            probedRowCount += batch.rowCount();
            missedRowCount += missedRows.rowCount();
            return missedRows;
        }
        aggregator.addInput(batch);
        aggregatedRowCount += batch.rowCount();
        return Batches.EMPTY;
    }

    /** Returns the states of the table and drops it, if it is full or ineffective. */
    SupplierSource.@Nullable BatchSupplier drainFullTable() {
        if (denseTable == null) {
            GroupAggregator fullTable = takeFullTable();
            if (fullTable == null) {
                aggregator = aggregator != null && isConversionDue(aggregator) && tryConvertTable(aggregator)
                        ? null
                        : aggregator;
            } else if (!tryConvertTable(fullTable)) {
                if (mode == Mode.BYPASS) {
                    context.addToCounter("pre-aggregation bypasses", 1);
                }
                return fullTable.drainStates();
            }
            return null;
        }
        if (!hasRejectedBatch && denseTable.getRetainedBytes() < getMaxDenseBytes()) {
            return null;
        }
        mayUseDenseTable = aggregatedRowCount >= context.scaleAggregationCount(MIN_DENSE_ROW_COUNT);
        hasRejectedBatch = false;
        denseGroupCount = denseTable.readGroupCount;
        denseRowCount = aggregatedRowCount;
        return drainTable();
    }

    /** Returns the states of the table and drops it, if there is one. */
    SupplierSource.@Nullable BatchSupplier drainTable() {
        DenseTable dense = takeDenseTable();
        GroupAggregator table = takeTable();
        return dense != null ? dense.drainStates() : table == null ? null : table.drainStates();
    }

    /** Transfers the DenseTable to the caller, if there is one. */
    @Nullable
    DenseTable takeDenseTable() {
        DenseTable table = denseTable;
        denseTable = null;
        return table;
    }

    /** A small input would not repay the conversion, unless the misses of a frozen table would start the hash partitions. */
    private boolean isConversionDue(GroupAggregator table) {
        return inputRowCount >= context.scaleAggregationCount(MIN_DENSE_ROW_COUNT)
                || (table.isFrozen() && !layout.emitsStates());
    }

    /** Moves the groups of table to a new denseTable and closes table, if that is possible and likely to gain. */
    private boolean tryConvertTable(GroupAggregator table) {
        if (!mayUseDenseTable || table.getGroupCount() < context.scaleAggregationCount(SAMPLE_GROUP_COUNT)) {
            return false;
        }
        boolean isPromising = isEffective((double) denseGroupCount.get() / (double) denseRowCount)
                && getMaxDenseBytes() >= MIN_DENSE_LIMIT_BYTES;
        denseTable = isPromising ? denseTables.tryConvertTable(table) : null;
        mayUseDenseTable = denseTable != null;
        mode = mayUseDenseTable ? Mode.GROWING_TABLE : mode;
        return mayUseDenseTable;
    }

    private @Nullable GroupAggregator takeFullTable() {
        if (aggregator == null) {
            return null;
        }
        int groupCount = aggregator.getGroupCount();
        if (mayUseBitmap && groupCount >= context.scaleAggregationCount(SAMPLE_GROUP_COUNT) && !aggregator.isFrozen()) {
            mayUseBitmap = false;
            if (Math.min(maxRetainedBytes, getInstanceShareBytes()) >= MIN_BITMAP_LIMIT_BYTES
                    && aggregator.tryConvertToBitmap(getMaxRetainedBytes() / 2)) {
                context.addToCounter("bitmaps", 1);
            }
        }
        if (aggregator.hasBitmap()) {
            long byteCount = aggregator.getRetainedBytes();
            boolean isDense = byteCount / MAX_BITMAP_BYTES_PER_KEY < groupCount;
            if (byteCount < getMaxRetainedBytes() && (isDense || byteCount < MAX_SPARSE_BITMAP_BYTES)) {
                return null;
            }
            mayUseBitmap = isDense;
            return takeTable();
        }
        double groupsPerRow = (double) groupCount / aggregatedRowCount;
        int maxGroupCount = context.scaleAggregationCount(
                mode == Mode.SMALL_TABLES ? SMALL_TABLE_CAPACITY - Batch.TARGET_ROW_COUNT : MAX_GROUP_COUNT);
        boolean exceedsMemory =
                aggregator.getRetainedBytes() >= Math.min(getMaxRetainedBytes(), getUsefulBytes(groupCount));
        if (aggregator.isFrozen()) {
            boolean isRetryDue = mode == Mode.FREQUENT_KEYS && rowCountUntilRetry < 0;
            return exceedsMemory || isRetryDue || hasFrequentMisses(groupsPerRow) ? takeTable() : null;
        }
        if (groupCount >= maxGroupCount || exceedsMemory) {
            if (!isEffective(groupsPerRow)) {
                enterMode(Mode.BYPASS);
            } else if (!exceedsMemory && mode != Mode.SMALL_TABLES && tryFreezeTable(aggregator)) {
                return null;
            }
            return takeTable();
        }
        if (mode == Mode.GROWING_TABLE
                && rates.trySample(groupCount, aggregatedRowCount)
                && !aggregator.hasDenseKeys()) {
            if (!isFinalStep()
                    && rates.hasLongTail()
                    && rates.getRate() > MIN_LONG_TAIL_SHARE
                    && tryFreezeTable(aggregator)) {
                enterMode(Mode.FREQUENT_KEYS);
            } else if (!shouldGrow(groupCount)) {
                enterMode(isEffective(groupsPerRow) ? Mode.SMALL_TABLES : Mode.BYPASS);
                return takeTable();
            }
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
        if (denseTable != null) {
            denseTable.close();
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
        rates = new NewKeyRates();
        probedRowCount = 0;
        missedRowCount = 0;
        return table;
    }

    /** Returns whether a sample is complete in which the frozen table passed on more than groupsPerRow, as a new one would. */
    private boolean hasFrequentMisses(double groupsPerRow) {
        if (probedRowCount < context.scaleAggregationCount(MISS_SAMPLE_ROW_COUNT)) {
            return false;
        }
        double missesPerRow = (double) missedRowCount / probedRowCount;
        probedRowCount = 0;
        missedRowCount = 0;
        return missesPerRow > groupsPerRow;
    }

    /** Returns whether batch shows that the keys recur in a cycle that fits a large table. */
    private boolean detectCycle(Batch batch) {
        cycleDetector = RETRY_INTERVAL_ROW_COUNT - rowCountUntilRetry > MAX_GROUP_COUNT ? null : cycleDetector;
        return mode == Mode.BYPASS && cycleDetector != null && cycleDetector.addBatch(batch);
    }

    private boolean tryFreezeTable(GroupAggregator table) {
        if (!layout.retainsRows()) {
            table.freezeGroups();
            context.addToCounter("frozen tables", 1);
        }
        return table.isFrozen();
    }

    private boolean isFinalStep() {
        return layout.readsStates() && !layout.emitsStates();
    }

    private boolean shouldGrow(int groupCount) {
        if (isFinalStep()) {
            // Earlier steps have combined what they could, and the tables of several threads are partitioned anyway.
            return groupCount < MAX_GROUPS_PER_ROW * aggregatedRowCount
                    || (context.getThreadCount() == 1
                            && groupCount < context.scaleAggregationCount(MAX_UNPARTITIONED_GROUP_COUNT));
        }
        return rates.getRate() < NEGLIGIBLE_GROUPS_PER_ROW
                || rates.estimateDomainSize() < MAX_DOMAIN_SIZE
                || rates.hasLongTail();
    }

    private boolean isEffective(double groupsPerRow) {
        return groupsPerRow <= (layout.emitsStates() ? MAX_GROUPS_PER_EXCHANGED_ROW : MAX_GROUPS_PER_ROW);
    }

    private void enterMode(Mode newMode) {
        cycleDetector =
                mode == Mode.GROWING_TABLE && !layout.readsStates() ? new CycleDetector(layout.getKeyCount()) : null;
        mode = newMode;
        rowCountUntilRetry = context.scaleAggregationCount(
                newMode == Mode.FREQUENT_KEYS ? FREQUENT_KEYS_ROW_COUNT : RETRY_INTERVAL_ROW_COUNT);
    }

    private long getMaxRetainedBytes() {
        return limitBytes(maxRetainedBytes);
    }

    private long getMaxDenseBytes() {
        return limitBytes(
                Math.min(layout.emitsStates() ? MAX_DENSE_STATE_BYTES : MAX_DENSE_RESULT_BYTES, getThreadShareBytes()));
    }

    private long limitBytes(long maxBytes) {
        return context.memory().isUnderPressure()
                ? context.getBufferBytes()
                : Math.min(
                        Math.min(maxBytes, getInstanceShareBytes()),
                        context.spillSpace().getThresholdBytes());
    }

    private long getThreadShareBytes() {
        return (long) (MAX_MEMORY_SHARE * (double) context.memory().getLimitBytes() / context.getThreadCount());
    }

    /** The tables of many pipelines double at about the same time, which would pass the limit before any is flushed. */
    private long getInstanceShareBytes() {
        return context.memory().getGrantLimitBytes()
                / Math.max(1, context.memory().getActiveInstanceCount());
    }

    /** Collected rows do not shrink, so they leave while they are in the cache, once each state is long enough. */
    private long getUsefulBytes(int groupCount) {
        return layout.retainsRows()
                ? Math.max(MIN_COLLECTED_BYTES, groupCount * COLLECTED_BYTES_PER_GROUP)
                : Long.MAX_VALUE;
    }
}
