package io.nyala.execution.sort;

import io.nyala.execution.buffer.Batches;
import io.nyala.execution.buffer.Columns;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.MappingOperator;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps, for each partition, the maxRank least leading words of the sort key seen so far, and drops the rows whose word
 * is greater than all of them. It holds no rows. Past MAX_WORD_COUNT words it passes everything.
 */
public final class RankFilterOperator extends MappingOperator {
    private static final long MAX_WORD_COUNT = 1 << 19;
    /** The size of an empty heap, in words. */
    private static final int HEAP_OVERHEAD = 8;

    private final PlanNode.RankFilter node;
    private final List<Column> columns;
    private final int[] partitionIndexes;
    private final MemoryReservation tableReservation;
    private final MemoryReservation heapReservation;
    private final GroupTable partitions;
    private final List<LongHeapPriorityQueue> heaps = new ArrayList<>();

    public RankFilterOperator(PlanNode.RankFilter node, List<Column> columns, OperatorContext context) {
        this.node = node;
        this.columns = columns;
        partitionIndexes = Columns.getIndexes(columns, node.partitionBy());
        tableReservation = context.createReservation();
        heapReservation = context.createReservation();
        partitions = GroupTable.create(Columns.getTypes(node.partitionBy()), tableReservation);
    }

    @Override
    protected Batch mapBatch(Batch batch) {
        if (getWordCount() > MAX_WORD_COUNT) {
            return batch;
        }
        int rowCount = batch.rowCount();
        int[] partitionIds = new int[rowCount];
        if (partitionIndexes.length > 0) {
            partitions.assignGroups(Batches.selectColumns(batch, partitionIndexes), rowCount, partitionIds);
        }
        long[] words = new long[rowCount];
        SortColumn.loadLeadingWords(batch, columns, List.of(node.key()), words);
        // The whole batch tightens the bounds before any of its rows is tested.
        for (int row = 0; row < rowCount; row++) {
            addWord(partitionIds[row], words[row]);
        }
        heapReservation.setBytes(Math.min(getWordCount(), MAX_WORD_COUNT) * Long.BYTES);
        int[] selectedRows = new int[rowCount];
        int selectedCount = 0;
        for (int row = 0; row < rowCount; row++) {
            selectedRows[selectedCount] = row;
            selectedCount += words[row] <= heaps.get(partitionIds[row]).firstLong() ? 1 : 0;
        }
        return selectedCount == rowCount ? batch : batch.gatherRows(selectedRows, selectedCount);
    }

    @Override
    public void close() {
        tableReservation.close();
        heapReservation.close();
    }

    private void addWord(int partitionId, long word) {
        while (heaps.size() <= partitionId) {
            heaps.add(new LongHeapPriorityQueue(LongComparators.OPPOSITE_COMPARATOR));
        }
        LongHeapPriorityQueue heap = heaps.get(partitionId);
        if (heap.size() < node.maxRank()) {
            heap.enqueue(word);
        } else if (word < heap.firstLong()) {
            heap.dequeueLong();
            heap.enqueue(word);
        }
    }

    private long getWordCount() {
        return heaps.size() * (node.maxRank() + (long) HEAP_OVERHEAD);
    }
}
