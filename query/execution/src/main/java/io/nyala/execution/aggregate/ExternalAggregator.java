package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.buffer.PartitionedRows;
import io.nyala.execution.buffer.RowStore;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.hash.ArrayPolicy;
import io.nyala.execution.hash.KeyEquality;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.Sources;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.execution.pipeline.WorkingSet;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates a GroupInput within a working set. If the table outgrows that, it is dropped, the input is split by
 * another hash function, and each part is aggregated in turn.
 *
 * <p>When the calls retain rows, one group can outgrow the working set. The most frequent key therefore gets a part of its
 * own, and a LargeGroupAggregator takes over if that part does not fit either.
 */
final class ExternalAggregator {
    /** An upper estimate of the table's size per byte of input, and per row for its slots. */
    private static final int TABLE_BYTES_PER_INPUT_BYTE = 4;

    private static final int TABLE_BYTES_PER_ROW = 48;

    /** The states of collected rows are encoded, with as little as a byte per integer. */
    private static final int TABLE_BYTES_PER_ENCODED_BYTE = 20;

    private final GroupInput input;
    private final AggregateLayout layout;
    private final PlanNodeContext context;
    private final int level;
    private final int[] keyIndexes;

    /** The key of all rows as vectors of one row, or null if they may have several keys. */
    private final Vector @Nullable [] commonKey;

    private final WorkingSet workingSet;
    private final GroupAggregator table;
    private long maxTableBytes;
    private Batch lastBatch = Batches.EMPTY;
    private long addedRowCount;

    private ExternalAggregator(
            GroupInput input,
            int level,
            Vector @Nullable [] commonKey,
            AggregateLayout layout,
            PlanNodeContext context) {
        this.input = input;
        this.level = level;
        this.commonKey = commonKey;
        this.layout = layout;
        this.context = context;
        keyIndexes = RowRanges.getRange(0, layout.getKeyCount());
        workingSet = new WorkingSet(context);
        reserveTableBytes((layout.retainsRows() && layout.readsStates()
                                ? TABLE_BYTES_PER_ENCODED_BYTE
                                : TABLE_BYTES_PER_INPUT_BYTE)
                        * input.getFlatBytes()
                + TABLE_BYTES_PER_ROW * input.getRowCount());
        table = new GroupAggregator(layout, ArrayPolicy.DENSE, workingSet.getContext());
    }

    /** Returns the result rows for input, which is one partition of the first level, and closes input. */
    static Source aggregateGroups(GroupInput input, AggregateLayout layout, PlanNodeContext context) {
        return openResults(input, 1, layout.getKeyCount() == 0 ? new Vector[0] : null, layout, context);
    }

    private static Source openResults(
            GroupInput input,
            int level,
            Vector @Nullable [] commonKey,
            AggregateLayout layout,
            PlanNodeContext context) {
        if (input.getRowCount() == 0 && layout.getKeyCount() > 0) {
            return Sources.EMPTY;
        }
        ExternalAggregator aggregator = new ExternalAggregator(input, level, commonKey, layout, context);
        Source steps = Sources.continueWith(
                aggregator.addRows(input.states(), aggregator.table::mergeStates),
                () -> aggregator.addRows(input.rows(), aggregator.table::addInput));
        // Only the first stage refers to the aggregator, so that a dropped table is garbage during the recursion.
        return Sources.runOnClose(Sources.continueWith(steps, aggregator::finishPass), aggregator.workingSet::close);
    }

    private void reserveTableBytes(long tableBytes) {
        // The rest of the grant is for the table's growth, or for sorting the rows of calls with ORDER BY.
        int grantDivisor = layout.isMergeable() ? 2 : 3;
        maxTableBytes = Math.max(
                maxTableBytes,
                workingSet.reserveUpTo(Math.min(grantDivisor * tableBytes, WorkingSet.getMaxSharedBytes(context)))
                        / grantDivisor);
    }

    private Source addRows(SpillableRows rows, Consumer<Batch> consumer) {

        return Sources.stopWhen(
                Sources.consumeBatches(layout.splitInput(rows.openReader()), batch -> {
                    consumer.accept(batch);
                    lastBatch = batch;
                    addedRowCount += batch.rowCount();
                    if (workingSet.getUsedBytes() > maxTableBytes) {
                        reserveTableBytes(2 * workingSet.getUsedBytes());
                    }
                }),
                this::hasOverflowed);
    }

    private boolean hasOverflowed() {
        boolean canShrink = layout.retainsRows()
                ? commonKey != null || level < PartitionedRows.MAX_LEVEL
                : table.getGroupCount() > 1 && level < PartitionedRows.MAX_LEVEL;
        return canShrink
                && addedRowCount > 0
                && addedRowCount < input.getRowCount()
                && (workingSet.getUsedBytes() > maxTableBytes || workingSet.getUsedBytes() > RowStore.MAX_BYTES);
    }

    private Source finishPass() {
        if (!hasOverflowed()) {
            input.close();
            return new SupplierSource(table.drainResults());
        }
        long requiredBytes =
                (long) ((double) workingSet.getUsedBytes() * (double) input.getRowCount() / (double) addedRowCount);
        workingSet.close();
        context.addToCounter("repartitioned inputs", 1);
        if (commonKey != null) {
            return LargeGroupAggregator.aggregateGroup(input.rows(), commonKey, layout, context);
        }
        return splitInput(
                input,
                level,
                PartitionedRows.choosePartitionCount(2 * requiredBytes),
                layout.retainsRows() ? findFrequentKey() : null,
                layout,
                context);
    }

    /** @param separateKey a key whose rows form a part of their own, or null */
    private static Source splitInput(
            GroupInput input,
            int level,
            int partCount,
            Vector @Nullable [] separateKey,
            AggregateLayout layout,
            PlanNodeContext context) {
        GroupInput separateGroup = GroupInput.createEmpty(layout, context);
        Source otherRows = separateKey == null
                ? input.rows().openDrain()
                : Sources.mapBatches(
                        input.rows().openDrain(), batch -> extractGroup(batch, separateKey, separateGroup.rows()));
        Source results = input.splitInput(
                otherRows,
                layout.getKeyCount(),
                partCount,
                level,
                context,
                part -> openResults(part, level + 1, null, layout, context));
        return Sources.continueWith(results, () -> openResults(separateGroup, level + 1, separateKey, layout, context));
    }

    /** Adds the rows of batch that have key to group, and returns the others. */
    private static Batch extractGroup(Batch batch, Vector[] key, SpillableRows group) {
        int rowCount = batch.rowCount();
        boolean[] isDifferent = new boolean[rowCount];
        KeyEquality.markDifferences(
                Arrays.copyOf(batch.columns(), key.length),
                RowRanges.getSequence(rowCount),
                key,
                new int[rowCount],
                rowCount,
                isDifferent);
        int[] rows = new int[rowCount];
        group.addBatch(batch.gatherRows(rows, Batches.selectRows(isDifferent, rowCount, false, rows)));
        return batch.gatherRows(rows, Batches.selectRows(isDifferent, rowCount, true, rows));
    }

    /** Returns the key of the majority of lastBatch if there is one, and otherwise any key: the Boyer-Moore vote. */
    private Vector[] findFrequentKey() {
        Vector[] keys = Batches.selectColumns(lastBatch, keyIndexes);
        int candidateRow = 0;
        for (int row = 0, voteCount = 0; row < lastBatch.rowCount(); row++) {
            candidateRow = voteCount == 0 ? row : candidateRow;
            voteCount += KeyEquality.equalRows(keys, candidateRow, keys, row) ? 1 : -1;
        }
        return Batches.gatherColumns(keys, new int[] {candidateRow}, 1);
    }
}
