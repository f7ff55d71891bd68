package io.nyala.function.aggregate;

import io.nyala.function.column.Vectors;
import io.nyala.function.number.Floats;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * min, max and the boolean and bitwise aggregates of values that are held in a long or a double. max is computed as
 * the min of complements, and OR as the AND of complements.
 */
public final class LongFoldAccumulator extends StrictAccumulator {
    public enum Operation {
        MIN,
        MAX,
        AND,
        OR,
        XOR
    }

    private final Operation operation;
    private final boolean isDouble;
    private final long complementMask;
    private final long identity;
    private long[] results = new long[0];
    private boolean[] hasValue = new boolean[0];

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
    boolean hasSingleGroupLoop() {
        return isExtreme();
    }

    @Override
    boolean readsNullMask(FlatVector argument) {
        return isExtreme();
    }

    @Override
    void addToGroup(int group, FlatVector[] arguments, int rowCount) {
        boolean[] nulls = arguments[0].nulls();
        long minimum = isDouble
                ? findMinimumKey(Vectors.getDoubles(arguments[0]), nulls, rowCount)
                : findMinimum(Vectors.getLongs(arguments[0]), nulls, complementMask, rowCount);
        results[group] = Math.min(results[group], minimum);
        hasValue[group] |= minimum != identity || CountAccumulator.countValues(nulls, rowCount) > 0;
    }

    @Override
    void addValues(int @Nullable [] groupIds, FlatVector[] arguments, int rowCount) {
        long[] values =
                isDouble ? convertToKeys(Vectors.getDoubles(arguments[0]), rowCount) : Vectors.getLongs(arguments[0]);
        if (!isExtreme()) {
            foldBits(groupIds, values, rowCount);
            return;
        }
        boolean[] nulls = arguments[0].nulls();
        for (int row = 0; row < rowCount; row++) {
            int group = getGroup(groupIds, row);
            long key = ((values[row] ^ complementMask ^ Long.MAX_VALUE) & getValueMask(nulls, row)) ^ Long.MAX_VALUE;
            results[group] = Math.min(results[group], key);
            hasValue[group] |= nulls == null || !nulls[row];
        }
    }

    @Override
    Vector buildResults(int firstGroup, int groupCount) {
        boolean[] nulls = findEmptyGroups(firstGroup, groupCount, group -> !hasValue[group]);
        long[] values = new long[groupCount];
        for (int index = 0; index < groupCount; index++) {
            values[index] = hasValue[firstGroup + index] ? results[firstGroup + index] ^ complementMask : 0;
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

    private static long findMinimum(long[] values, boolean @Nullable [] nulls, long complementMask, int rowCount) {
        long minimum = Long.MAX_VALUE;
        if (nulls == null) {
            for (int row = 0; row < rowCount; row++) {
                minimum = Math.min(minimum, values[row] ^ complementMask);
            }
            return minimum;
        }
        for (int row = 0; row < rowCount; row++) {
            if ((values[row] ^ complementMask) < minimum && !nulls[row]) {
                minimum = values[row] ^ complementMask;
            }
        }
        return minimum;
    }

    private long findMinimumKey(double[] values, boolean @Nullable [] nulls, int rowCount) {
        long minimum = Long.MAX_VALUE;
        for (int row = 0; row < rowCount; row++) {
            long key = Floats.flipNegativeBits(Double.doubleToLongBits(values[row])) ^ complementMask;
            if (key < minimum && (nulls == null || !nulls[row])) {
                minimum = key;
            }
        }
        return minimum;
    }

    private static long[] convertToKeys(double[] values, int rowCount) {
        long[] keys = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            keys[row] = Floats.flipNegativeBits(Double.doubleToLongBits(values[row]));
        }
        return keys;
    }
}
