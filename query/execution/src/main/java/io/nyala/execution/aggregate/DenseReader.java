package io.nyala.execution.aggregate;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.function.Accumulator;
import io.nyala.function.AggregateFunction;
import io.nyala.function.StateFold;
import io.nyala.function.column.Vectors;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Returns the groups of a DenseTable in the order of their codes, one partition at a time. A bitmap of the used slots
 * numbers the groups, and the fields of all planes are added to their totals. There is a total for each state column, and
 * after those one more for each, which counts the values of a sum. Not thread-safe.
 */
final class DenseReader implements SupplierSource.BatchSupplier {
    private static final int UNCONDITIONAL_CODE_COUNT = 4;

    private final DenseTable table;
    private final List<WordPlane> planes;
    private final boolean emitsStates;
    private final PlanNodeContext context;
    private final MemoryReservation reservation;
    private final List<StateFold> folds;
    private final List<DataType> stateTypes;
    /** Null for the value count of a state that cannot be NULL. */
    private final long[] @Nullable [] totals;

    private final long[] usedSlots;
    /** The group of the first used slot of each word of usedSlots. */
    private final int[] firstGroups;

    /** The indexes of the words of usedSlots that are not 0. */
    private final int[] usedWords;

    private final int[] chunkSlots = new int[WordPlane.BLOCK_SIZE];
    private final long[] chunkWords = new long[WordPlane.BLOCK_SIZE];
    private int[] codes = new int[0];
    private int groupCount;
    private int nextGroup;
    private boolean isFinished;

    DenseReader(DenseTable table, List<WordPlane> planes, boolean emitsStates, PlanNodeContext context) {
        this.table = table;
        this.planes = planes;
        this.emitsStates = emitsStates;
        this.context = context;
        reservation = context.createReservation();
        folds = table.folds;
        stateTypes = table.layout.getStateTypes();
        usedSlots = new long[(1 << table.keyLayout.slotBits()) / Long.SIZE];
        firstGroups = new int[usedSlots.length];
        usedWords = new int[usedSlots.length];
        totals = new long[2 * folds.size()][];
        Arrays.fill(totals, 0, folds.size(), new long[0]);
        for (WordPlane plane : planes) {
            // Only the last field, which counts all rows, does not stem from a NULL.
            for (WordField field : plane.fields.subList(0, plane.fields.size() - 1)) {
                Arrays.stream(field.totalIndexes()).forEach(index -> totals[index] = new long[0]);
            }
        }
    }

    @Override
    public @Nullable Batch getNextBatch() {
        if (nextGroup == groupCount && !tryReadPartitions()) {
            return null;
        }
        int rowCount = Math.min(Batch.TARGET_ROW_COUNT, groupCount - nextGroup);
        Vector[] states = new Vector[folds.size()];
        Arrays.setAll(states, state -> buildState(state, rowCount));
        Vector[] keys = table.keyLayout.code().decodeColumns(codes, nextGroup, rowCount);
        nextGroup += rowCount;
        table.readGroupCount.addAndGet(rowCount);
        return new Batch(Batches.joinColumns(keys, emitsStates ? states : computeResults(states, rowCount)), rowCount);
    }

    private boolean tryReadPartitions() {
        groupCount = 0;
        nextGroup = 0;
        while (groupCount < Batch.TARGET_ROW_COUNT / 2 && !isFinished) {
            int partition = table.claimPartition();
            if (partition >= DenseKeyLayout.PARTITION_COUNT) {
                isFinished = true;
                table.finishReader();
            } else if (hasRows(partition)) {
                readPartition(partition);
            }
        }
        if (groupCount == 0) {
            reservation.close();
        }
        return groupCount > 0;
    }

    private boolean hasRows(int partition) {
        for (WordPlane plane : planes) {
            if (plane.hasRows(partition)) {
                return true;
            }
        }
        return false;
    }

    private void readPartition(int partition) {
        Arrays.fill(usedSlots, 0);
        for (WordPlane plane : planes) {
            if (plane.definesGroups) {
                plane.readPartition(partition, chunkSlots, chunkWords, this::markSlots);
            }
        }
        addGroups(partition);
        for (WordPlane plane : planes) {
            plane.readPartition(partition, chunkSlots, chunkWords, wordCount -> addWords(plane.fields, wordCount));
            table.releaseBytes(plane.releasePartition(partition));
        }
    }

    private void markSlots(int slotCount) {
        long[] bits = usedSlots;
        int[] slots = chunkSlots;
        for (int index = 0; index < slotCount; index++) {
            bits[slots[index] >>> 6] |= 1L << slots[index];
        }
    }

    /** Appends a group for each of usedSlots. */
    private void addGroups(int partition) {
        int firstGroup = groupCount;
        int wordCount = numberGroups();
        reserveGroups(groupCount + UNCONDITIONAL_CODE_COUNT);
        for (int index = 0; index < totals.length; index++) {
            long[] values = totals[index];
            if (values != null) {
                boolean isExtreme = index < folds.size() && folds.get(index).isExtreme();
                Arrays.fill(values, firstGroup, groupCount, isExtreme ? WordField.NO_KEY : 0);
            }
        }
        listCodes(partition << table.keyLayout.slotBits(), wordCount);
    }

    /** Fills usedWords and their firstGroups, and returns their count. */
    private int numberGroups() {
        long[] bits = usedSlots;
        int[] indexes = usedWords;
        int wordCount = 0;
        for (int index = 0; index < bits.length; index++) {
            indexes[wordCount] = index;
            wordCount += (int) ((bits[index] | -bits[index]) >>> 63);
        }
        int group = groupCount;
        for (int entry = 0; entry < wordCount; entry++) {
            firstGroups[indexes[entry]] = group;
            group += Long.bitCount(bits[indexes[entry]]);
        }
        groupCount = group;
        return wordCount;
    }

    private void listCodes(int firstCode, int wordCount) {
        int[] groupCodes = codes;
        for (int entry = 0; entry < wordCount; entry++) {
            int index = usedWords[entry];
            long bits = usedSlots[index];
            int base = firstCode + index * Long.SIZE;
            // Later words overwrite the excess. A constant count needs no branch.
            for (int group = firstGroups[index]; bits != 0; group += UNCONDITIONAL_CODE_COUNT) {
                for (int offset = 0; offset < UNCONDITIONAL_CODE_COUNT; offset++) {
                    groupCodes[group + offset] = base + Long.numberOfTrailingZeros(bits);
                    bits &= bits - 1;
                }
            }
        }
    }

    private void reserveGroups(int minCapacity) {
        if (codes.length < minCapacity) {
            int capacity = minCapacity + minCapacity / 4;
            reservation.setBytes(capacity * (Integer.BYTES + (long) Long.BYTES * totals.length));
            codes = Arrays.copyOf(codes, capacity);
            for (int index = 0; index < totals.length; index++) {
                long[] values = totals[index];
                totals[index] = values == null ? null : Arrays.copyOf(values, capacity);
            }
        }
    }

    private void addWords(List<WordField> fields, int wordCount) {
        convertSlotsToGroups(chunkSlots, wordCount);
        for (WordField field : fields) {
            for (int totalIndex : field.totalIndexes()) {
                long[] values = totals[totalIndex];
                if (values != null) {
                    field.addWords(chunkWords, chunkSlots, wordCount, values);
                }
            }
        }
    }

    private void convertSlotsToGroups(int[] slots, int slotCount) {
        long[] bits = usedSlots;
        int[] groups = firstGroups;
        for (int index = 0; index < slotCount; index++) {
            int slot = slots[index];
            slots[index] = groups[slot >>> 6] + Long.bitCount(bits[slot >>> 6] & ~(-1L << slot));
        }
    }

    private Vector buildState(int state, int rowCount) {
        StateFold fold = folds.get(state);
        long[] stateTotals = Objects.requireNonNull(totals[state]);
        long[] values = Arrays.copyOfRange(stateTotals, nextGroup, nextGroup + rowCount);
        long[] valueCounts = totals[folds.size() + state];
        boolean[] nulls = fold.isExtreme()
                ? findRows(stateTotals, WordField.NO_KEY, rowCount)
                : valueCounts == null ? null : findRows(valueCounts, 0, rowCount);
        for (int row = 0; fold == StateFold.MIN && row < rowCount; row++) {
            values[row] = ~values[row];
        }
        for (int row = 0; nulls != null && row < rowCount; row++) {
            values[row] = nulls[row] ? 0 : values[row];
        }
        return Vectors.wrapLongs(stateTypes.get(table.layout.getKeyCount() + state), values, nulls, rowCount);
    }

    /** Returns the mask of those of the next rowCount groups whose entry of values equals expected, or null if there is none. */
    private boolean @Nullable [] findRows(long[] values, long expected, int rowCount) {
        boolean[] isEqual = new boolean[rowCount];
        boolean hasRow = false;
        for (int row = 0; row < rowCount; row++) {
            isEqual[row] = values[nextGroup + row] == expected;
            hasRow |= isEqual[row];
        }
        return hasRow ? isEqual : null;
    }

    private Vector[] computeResults(Vector[] states, int rowCount) {
        Vector[] results = new Vector[table.layout.functions.size()];
        for (int index = 0, firstState = 0; index < results.length; index++) {
            AggregateFunction function = table.layout.functions.get(index);
            int stateCount = function.getStateTypes().size();
            results[index] = states[firstState];
            if (stateCount > 1) {
                Accumulator accumulator = function.createAccumulator(context.evaluationContext());
                Vector[] callStates = Arrays.copyOfRange(states, firstState, firstState + stateCount);
                accumulator.mergeStates(RowRanges.getSequence(rowCount), rowCount, callStates, rowCount);
                results[index] = accumulator.getResults(0, rowCount);
            }
            firstState += stateCount;
        }
        return results;
    }
}
