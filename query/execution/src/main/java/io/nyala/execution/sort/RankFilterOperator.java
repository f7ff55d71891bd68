package io.nyala.execution.sort;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.Operator;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.PlanNode;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps, for each partition, the maxRank least leading words of the sort key seen so far, and drops the rows whose word
 * is greater than all of them. Rows that arrive worst first all pass that test at first, so they are buffered and tested
 * again. Past MAX_WORD_COUNT words it passes everything.
 */
public final class RankFilterOperator implements Operator {
    private static final long MAX_WORD_COUNT = 1 << 20;
    private static final long MAX_BUFFER_BYTES = 8 << 20;
    private static final int BATCH_OVERHEAD_BYTES = 256;

    private final PlanNode.RankFilter node;
    private final List<Column> columns;
    private final int[] partitionIndexes;
    private final MemoryReservation tableReservation;
    private final MemoryReservation heapReservation;
    private final MemoryReservation bufferReservation;
    private final GroupTable partitions;
    private final Queue<Batch> outputs = new ArrayDeque<>();

    /** For each partition, a max-heap of maxRank words, which starts filled with Long.MAX_VALUE. */
    private long[] heaps = new long[0];

    private List<Candidates> buffer = new ArrayList<>();
    private long bufferBytes;
    private long grantedBytes;
    private boolean isPassingAll;

    private record Candidates(Batch batch, int[] partitionIds, long[] words) {
        long getRetainedBytes() {
            return BATCH_OVERHEAD_BYTES + batch.getRetainedBytes() + (long) (Integer.BYTES + Long.BYTES) * words.length;
        }
    }

    public RankFilterOperator(PlanNode.RankFilter node, List<Column> columns, OperatorContext context) {
        this.node = node;
        this.columns = columns;
        partitionIndexes = Columns.getIndexes(columns, node.partitionBy());
        tableReservation = context.createReservation();
        heapReservation = context.createReservation();
        bufferReservation = context.createReservation();
        partitions = GroupTable.create(Columns.getTypes(node.partitionBy()), tableReservation);
    }

    @Override
    public void pushBatch(Batch batch) {
        int rowCount = batch.rowCount();
        int[] partitionIds = new int[rowCount];
        if (!isPassingAll && partitionIndexes.length > 0) {
            partitions.assignGroups(Batches.selectColumns(batch, partitionIndexes), rowCount, partitionIds);
        }
        isPassingAll = isPassingAll || !growHeaps(Math.max(1, partitions.getGroupCount()));
        if (isPassingAll) {
            finishInput();
            outputs.add(batch);
            return;
        }
        long[] words = new long[rowCount];
        SortColumn.loadLeadingWords(batch, columns, List.of(node.key()), words);
        for (int row = 0; row < rowCount; row++) {
            addWord(partitionIds[row] * node.maxRank(), words[row]);
        }
        addCandidates(new Candidates(batch, partitionIds, words));
        if (!reserveBuffer(bufferBytes)) {
            filterBuffer();
            if (!reserveBuffer(2 * bufferBytes)) {
                emitBuffer();
            }
        }
    }

    @Override
    public @Nullable Batch pollOutput() {
        return outputs.poll();
    }

    @Override
    public void finishInput() {
        filterBuffer();
        emitBuffer();
    }

    @Override
    public void close() {
        tableReservation.close();
        heapReservation.close();
        bufferReservation.close();
    }

    private boolean reserveBuffer(long byteCount) {
        if (byteCount > grantedBytes && byteCount <= MAX_BUFFER_BYTES) {
            grantedBytes = bufferReservation.reserveUpTo(Math.min(MAX_BUFFER_BYTES, 2 * byteCount));
        }
        return byteCount <= grantedBytes;
    }

    private boolean growHeaps(int partitionCount) {
        long wordCount = (long) partitionCount * node.maxRank();
        if (wordCount > heaps.length && wordCount <= MAX_WORD_COUNT) {
            int oldLength = heaps.length;
            int newLength = (int) Math.min(MAX_WORD_COUNT, Math.max(wordCount, 2L * oldLength));
            heapReservation.setBytes((long) newLength * Long.BYTES);
            heaps = Arrays.copyOf(heaps, newLength);
            Arrays.fill(heaps, oldLength, newLength, Long.MAX_VALUE);
        }
        return wordCount <= heaps.length;
    }

    /** Replaces the greatest word of the heap at rootIndex by word, if that is less. */
    private void addWord(int rootIndex, long word) {
        if (word >= heaps[rootIndex]) {
            return;
        }
        int size = node.maxRank();
        int parent = 0;
        for (int child = 1; child < size; child = 2 * parent + 1) {
            int greaterChild =
                    child + 1 < size && heaps[rootIndex + child + 1] > heaps[rootIndex + child] ? child + 1 : child;
            if (heaps[rootIndex + greaterChild] <= word) {
                break;
            }
            heaps[rootIndex + parent] = heaps[rootIndex + greaterChild];
            parent = greaterChild;
        }
        heaps[rootIndex + parent] = word;
    }

    /** Buffers those of candidates that pass the current bounds. */
    private void addCandidates(Candidates candidates) {
        int rowCount = candidates.batch.rowCount();
        int[] rows = new int[rowCount];
        int selectedCount = 0;
        for (int row = 0; row < rowCount; row++) {
            rows[selectedCount] = row;
            selectedCount += candidates.words[row] <= heaps[candidates.partitionIds[row] * node.maxRank()] ? 1 : 0;
        }
        if (selectedCount > 0) {
            buffer.add(
                    selectedCount == rowCount
                            ? candidates
                            : new Candidates(
                                    candidates.batch.gatherRows(rows, selectedCount),
                                    ArrayGather.gatherInts(candidates.partitionIds, rows, selectedCount),
                                    ArrayGather.gatherLongs(candidates.words, rows, selectedCount)));
            bufferBytes += buffer.getLast().getRetainedBytes();
        }
    }

    private void filterBuffer() {
        List<Candidates> previous = buffer;
        buffer = new ArrayList<>();
        bufferBytes = 0;
        previous.forEach(this::addCandidates);
    }

    private void emitBuffer() {
        buffer.forEach(candidates -> outputs.add(candidates.batch));
        buffer.clear();
        bufferBytes = 0;
    }
}
