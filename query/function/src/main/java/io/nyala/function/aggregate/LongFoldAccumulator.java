package io.nyala.function.aggregate;

import static io.nyala.function.aggregate.EntryAccumulator.getEntry;

import io.nyala.function.StateFold;
import io.nyala.function.column.EntryMapper;
import io.nyala.function.column.Vectors;
import io.nyala.function.number.Floats;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * min, max and the boolean and bitwise aggregates of values that are held in a long or a double. max is computed as
 * the min of complements, and OR as the AND of complements.
 */
public final class LongFoldAccumulator extends StrictAccumulator implements EntryAccumulator {
    public enum Operation {
        MIN,
        MAX,
        AND,
        OR,
        XOR
    }

    /** From this many rows per group on, a row rarely changes an extreme, so a branch is predictable. */
    private static final long MIN_PREDICTABLE_ROWS_PER_GROUP = 64;

    private final Operation operation;
    private final boolean isDouble;
    private final long complementMask;
    private final long identity;
    private final EntryMapper keyMapper = new EntryMapper(this::convertToKeys);
    private long[] results = new long[0];

    /** Is false for a group without a value, and true for one that has a value although its result is identity. */
    private boolean[] hasValue = new boolean[0];

    /** Whether the key of some value of min or max has been identity. Until then hasValue needs no update. */
    private boolean hasIdentityKey;

    private long scatteredRowCount;

    public LongFoldAccumulator(DataType type, Operation operation) {
        this.operation = operation;
        isDouble = type.getPhysicalType() == PhysicalType.DOUBLE;
        complementMask = operation == Operation.MAX || operation == Operation.OR ? -1 : 0;
        identity = switch (operation) {
            case MIN, MAX -> Long.MAX_VALUE;
            case AND, OR -> -1;
            case XOR -> 0;
        };
    }

    @Override
    public boolean tryAddRepeatedValues(FlatVector values, int[] counts) {
        if (operation == Operation.XOR) {
            return false;
        }
        int[] usedEntries = new int[counts.length];
        int usedCount = 0;
        for (int entry = 0; entry < counts.length; entry++) {
            usedEntries[usedCount] = entry;
            usedCount += -counts[entry] >>> 31;
        }
        addRows(null, 1, new Vector[] {values.gatherRows(usedEntries, usedCount)}, usedCount);
        return true;
    }

    @Override
    public Vector[] convertToStates(Vector[] arguments, int rowCount) {
        return arguments;
    }

    @Override
    public List<StateFold> getStateFolds() {
        return isExtreme() && !isDouble
                ? List.of(operation == Operation.MIN ? StateFold.MIN : StateFold.MAX)
                : List.of();
    }

    @Override
    public long getRetainedBytes() {
        return 9L * results.length;
    }

    @Override
    void resizeState(int newCapacity) {
        int oldCapacity = results.length;
        results = Arrays.copyOf(results, newCapacity);
        hasValue = Arrays.copyOf(hasValue, newCapacity);
        Arrays.fill(results, oldCapacity, newCapacity, identity);
    }

    @Override
    public boolean readsEntries(FlatVector entries) {
        return isExtreme();
    }

    @Override
    public void addEntries(int @Nullable [] groupIds, Vector argument, int rowCount) {
        Vector keys = keyMapper.mapValues(argument, rowCount);
        EntryAccumulator.super.addEntries(groupIds, keys, rowCount);
        for (int row = 0; hasIdentityKey && row < rowCount; row++) {
            hasValue[getGroup(groupIds, row)] |= !keys.isNull(row);
        }
    }

    @Override
    public void addRun(int group, FlatVector entries, int @Nullable [] ids, int firstRow, int endRow) {
        long[] keys = Vectors.getLongs(entries);
        long mask = complementMask;
        long minimum = results[group];
        if (ids == null) {
            for (int row = firstRow; row < endRow; row++) {
                minimum = Math.min(minimum, keys[row] ^ mask);
            }
        } else {
            for (int row = firstRow; row < endRow; row++) {
                long key = keys[ids[row]] ^ mask;
                if (key < minimum) {
                    minimum = key;
                }
            }
        }
        results[group] = minimum;
    }

    @Override
    public void scatterRows(int[] groupIds, FlatVector entries, int @Nullable [] ids, int firstRow, int endRow) {
        long[] keys = Vectors.getLongs(entries);
        long mask = complementMask;
        long[] state = results;
        scatteredRowCount += endRow - firstRow;
        if (scatteredRowCount >= MIN_PREDICTABLE_ROWS_PER_GROUP * state.length) {
            for (int row = firstRow; row < endRow; row++) {
                long key = keys[getEntry(ids, row)] ^ mask;
                if (key < state[groupIds[row]]) {
                    state[groupIds[row]] = key;
                }
            }
            return;
        }
        for (int row = firstRow; row < endRow; row++) {
            int group = groupIds[row];
            state[group] = Math.min(state[group], keys[getEntry(ids, row)] ^ mask);
        }
    }

    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        if (isExtreme()) {
            addEntries(groupIds, arguments[0], rowCount);
        } else {
            foldBits(groupIds, Vectors.getLongs(arguments[0]), rowCount);
        }
    }

    @Override
    Vector buildResults(int firstGroup, int groupCount) {
        boolean[] nulls = findEmptyGroups(firstGroup, groupCount, this::isEmpty);
        long[] values = new long[groupCount];
        for (int index = 0; index < groupCount; index++) {
            values[index] = isEmpty(firstGroup + index) ? 0 : results[firstGroup + index] ^ complementMask;
        }
        return isDouble
                ? new DoubleVector(
                        Arrays.stream(values)
                                .mapToDouble(key -> Double.longBitsToDouble(Floats.flipNegativeBits(key)))
                                .toArray(),
                        nulls,
                        groupCount)
                : new LongVector(values, nulls, groupCount);
    }

    private void foldBits(int @Nullable [] groupIds, long[] values, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            int group = getGroup(groupIds, row);
            results[group] = operation == Operation.XOR
                    ? results[group] ^ values[row]
                    : results[group] & (values[row] ^ complementMask);
            hasValue[group] = true;
        }
    }

    private boolean isExtreme() {
        return operation == Operation.MIN || operation == Operation.MAX;
    }

    private boolean isEmpty(int group) {
        return results[group] == identity && !hasValue[group];
    }

    /** Returns longs in the order of entries. A NULL entry gets the one that changes no result. */
    private FlatVector convertToKeys(FlatVector entries) {
        int count = entries.size();
        boolean[] nulls = entries.nulls();
        long[] values = isDouble ? convertDoubles(Vectors.getDoubles(entries), count) : Vectors.getLongs(entries);
        long neutralKey = identity ^ complementMask;
        hasIdentityKey |= containsValue(values, count, neutralKey);
        long[] keys = nulls == null || isDouble ? values : new long[count];
        for (int entry = 0; nulls != null && entry < count; entry++) {
            keys[entry] = ((values[entry] ^ neutralKey) & getValueMask(nulls, entry)) ^ neutralKey;
        }
        return new LongVector(keys, nulls, count);
    }

    private static boolean containsValue(long[] values, int count, long expected) {
        long signs = 0;
        for (int index = 0; index < count; index++) {
            long difference = values[index] ^ expected;
            signs |= (difference - 1) & ~difference;
        }
        return signs < 0;
    }

    private static long[] convertDoubles(double[] values, int count) {
        long[] keys = new long[count];
        for (int index = 0; index < count; index++) {
            keys[index] = Floats.flipNegativeBits(Double.doubleToLongBits(values[index]));
        }
        return keys;
    }
}
