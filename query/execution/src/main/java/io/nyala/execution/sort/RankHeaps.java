package io.nyala.execution.sort;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.SortKey;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.Batch;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** For each partition of a window, the maxRank least leading words of its sort key so far. Confined to one thread at a time. */
public final class RankHeaps implements AutoCloseable {
    public static final int BYTES_PER_CANDIDATE = Integer.BYTES + Long.BYTES;

    private static final long SLOT_BYTES = 32;

    private final List<Column> columns;
    private final int[] partitionIndexes;
    private final SortKey key;
    private final int maxRank;
    private final long maxWordCount;
    private final MemoryReservation tableReservation;
    private final MemoryReservation heapReservation;
    private final GroupTable partitions;

    /** For each partition, a max-heap of maxRank words, which starts filled with Long.MAX_VALUE. */
    private long[] heaps = new long[0];

    private boolean isFull;

    /** Rows that have been added, with the partition and the word of each. */
    public record Candidates(Batch batch, int[] partitionIds, long[] words) {}

    /**
     * @param columns the layout of the batches
     * @param reservation receives the size of the table and the heaps
     */
    public RankHeaps(
            List<Column> columns,
            List<Column> partitionBy,
            SortKey key,
            int maxRank,
            long maxWordCount,
            MemoryReservation reservation) {
        this.columns = columns;
        this.key = key;
        this.maxRank = maxRank;
        this.maxWordCount = maxWordCount;
        partitionIndexes = Columns.getIndexes(columns, partitionBy);
        tableReservation = reservation.createChild();
        heapReservation = reservation.createChild();
        partitions = GroupTable.create(Columns.getTypes(partitionBy), tableReservation);
    }

    /** Returns a bound on the bytes of the table and the heaps while addRows takes batch. Their arrays grow by doubling. */
    public long estimatePeakBytes(Batch batch) {
        Batch keys = new Batch(Batches.selectColumns(batch, partitionIndexes), batch.rowCount());
        long newPartitionCount = partitionIndexes.length == 0 ? 1 : batch.rowCount();
        long addedBytes = Batches.getFlatBytes(keys)
                + SLOT_BYTES * newPartitionCount
                + Long.BYTES * Math.min(maxWordCount, newPartitionCount * maxRank);
        return 2 * (tableReservation.getBytes() + heapReservation.getBytes() + addedBytes);
    }

    /** Returns null, and adds nothing, once the heaps would exceed maxWordCount. */
    public @Nullable Candidates addRows(Batch batch) {
        int rowCount = batch.rowCount();
        int[] partitionIds = new int[rowCount];
        if (!isFull && partitionIndexes.length > 0) {
            partitions.assignGroups(Batches.selectColumns(batch, partitionIndexes), rowCount, partitionIds);
        }
        isFull = isFull || !growHeaps(Math.max(1, partitions.getGroupCount()));
        if (isFull) {
            return null;
        }
        long[] words = new long[rowCount];
        SortColumn.loadLeadingWords(batch, columns, List.of(key), words);
        for (int row = 0; row < rowCount; row++) {
            if (maxRank == 1) {
                heaps[partitionIds[row]] = Math.min(heaps[partitionIds[row]], words[row]);
            } else {
                addWord(partitionIds[row] * maxRank, words[row]);
            }
        }
        return new Candidates(batch, partitionIds, words);
    }

    /** Returns those of candidates whose word is not greater than all words in the heap of their partition. */
    public Candidates filterRows(Candidates candidates) {
        int rowCount = candidates.batch.rowCount();
        int[] rows = new int[rowCount];
        int selectedCount = 0;
        for (int row = 0; row < rowCount; row++) {
            rows[selectedCount] = row;
            selectedCount += candidates.words[row] <= heaps[candidates.partitionIds[row] * maxRank] ? 1 : 0;
        }
        return selectedCount == rowCount
                ? candidates
                : new Candidates(
                        candidates.batch.gatherRows(rows, selectedCount),
                        ArrayGather.gatherInts(candidates.partitionIds, rows, selectedCount),
                        ArrayGather.gatherLongs(candidates.words, rows, selectedCount));
    }

    @Override
    public void close() {
        tableReservation.close();
        heapReservation.close();
    }

    private boolean growHeaps(int partitionCount) {
        long wordCount = (long) partitionCount * maxRank;
        if (wordCount > heaps.length && wordCount <= maxWordCount) {
            int oldLength = heaps.length;
            int newLength = (int) Math.min(maxWordCount, Math.max(wordCount, 2L * oldLength));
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
        int size = maxRank;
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
}
