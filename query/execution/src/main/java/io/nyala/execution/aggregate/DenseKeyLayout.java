package io.nyala.execution.aggregate;

import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.hash.LongRange;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps the keys of a group to one int, whose digits are the codes of the columns. The layout is chosen from a sample, so
 * DenseKeyEncoder checks every key against it. Immutable.
 *
 * @param digits from the most significant to the least
 * @param slotBits this many low bits of a code are its slot, and the others its partition
 */
record DenseKeyLayout(List<Digit> digits, int slotBits) {
    /** A sample of up to 2^MAX_SLOT_BITS codes gets one partition. */
    static final int MAX_SLOT_BITS = 18;

    static final int PARTITION_COUNT = 4096;

    /** The words of this many slots fit the second-level cache. */
    private static final int CACHED_SLOT_COUNT = 1 << 16;
    /** Appending to more partitions at a time misses the cache as often as a hash table does. */
    private static final int MAX_SAMPLED_PARTITION_COUNT = PARTITION_COUNT / 4;

    private static final int MAX_LISTED_VALUE_COUNT = 2048;
    private static final long MAX_LISTED_BYTES = 256 * 1024;

    /** The codes of one key column, from 0 to size - 1. */
    sealed interface Digit {
        int column();

        int size();
    }

    /** The code of a value is its offset from base, in wrapping arithmetic. If isNullable, code 0 stands for NULL only. */
    record RangeDigit(int column, int size, long base, boolean isNullable) implements Digit {}

    /** The code of a value, or of NULL, is its index in values. */
    record ListDigit(int column, FlatVector values) implements Digit {
        @Override
        public int size() {
            return values.size();
        }
    }

    /** Returns a layout that holds the keys of sample and similar ones, or null if they are too sparse. */
    static @Nullable DenseKeyLayout fitSample(Vector[] sample, List<DataType> types, PlanNodeContext context) {
        long maxCodeCount = (long) MAX_SAMPLED_PARTITION_COUNT * scaleSlotCount(CACHED_SLOT_COUNT, context);
        List<Digit> digits = new ArrayList<>();
        long codeCount = 1;
        for (int column = 0; column < sample.length; column++) {
            Digit digit = fitColumn(sample, column, types.get(column), maxCodeCount / codeCount, context);
            if (digit == null) {
                return null;
            }
            digits.add(digit);
            codeCount *= digit.size();
        }
        digits.sort(Comparator.comparingInt(digit -> digit instanceof RangeDigit ? -digit.size() : 0));
        int minorCount = (int) (codeCount / digits.getFirst().size());
        long usedCount = codeCount + 2L * minorCount;
        int slotCount = usedCount <= scaleSlotCount(1 << MAX_SLOT_BITS, context)
                ? Math.max(Long.SIZE, 2 * Integer.highestOneBit((int) usedCount - 1))
                : scaleSlotCount(CACHED_SLOT_COUNT, context);
        if (digits.getFirst() instanceof RangeDigit first) {
            digits.set(0, widenDigit(first, minorCount, PARTITION_COUNT * slotCount));
        }
        return new DenseKeyLayout(List.copyOf(digits), Integer.numberOfTrailingZeros(slotCount));
    }

    /** Returns the key columns of rowCount codes from firstRow, and overwrites those codes. */
    Vector[] decodeKeys(int[] codes, int firstRow, int rowCount) {
        Vector[] keys = new Vector[digits.size()];
        for (int index = keys.length - 1; index >= 0; index--) {
            Digit digit = digits.get(index);
            int[] digitCodes = new int[rowCount];
            if (index == 0) {
                System.arraycopy(codes, firstRow, digitCodes, 0, rowCount);
            } else {
                removeLastDigit(codes, firstRow, digit.size(), digitCodes);
            }
            keys[digit.column()] = switch (digit) {
                case RangeDigit range -> decodeRange(range, digitCodes);
                case ListDigit list -> new DictionaryVector(list.values(), digitCodes, rowCount);
            };
        }
        return keys;
    }

    private static @Nullable Digit fitColumn(
            Vector[] sample, int column, DataType type, long maxSize, PlanNodeContext context) {
        boolean isInteger = type.getPhysicalType() == PhysicalType.LONG;
        FlatVector values = sample.length == 1 ? null : listValues(sample[column], type, context);
        RangeDigit range = isInteger ? fitRange((LongVector) sample[column].toFlat(), column, maxSize) : null;
        if (values == null || (range != null && range.size() <= 2L * values.size())) {
            return range;
        }
        return values.size() <= maxSize ? new ListDigit(column, values) : null;
    }

    private static @Nullable RangeDigit fitRange(LongVector values, int column, long maxSize) {
        LongRange range = LongRange.of(values, values.size());
        int nullCodeCount = values.nulls() == null ? 0 : 1;
        long margin = range.getSize() / 64;
        if (range.getSize() > maxSize - 2 * margin - nullCodeCount) {
            return null;
        }
        return new RangeDigit(
                column,
                (int) (range.getSize() + 2 * margin + nullCodeCount),
                range.minimum() - margin - nullCodeCount,
                nullCodeCount > 0);
    }

    private static int scaleSlotCount(int slotCount, PlanNodeContext context) {
        return Math.max(Long.SIZE, Integer.highestOneBit(context.scaleAggregationCount(slotCount)));
    }

    /**
     * Gives the first digit all remaining codes, since partitions without rows cost nothing. Its values start at a partition:
     * the first if they are ids from about 0 or include NULL, and otherwise the middle one.
     */
    private static RangeDigit widenDigit(RangeDigit digit, int minorCount, int codeCount) {
        boolean startsAtZero = digit.base() >= -1 - digit.size() / 32 && digit.base() <= 1;
        long lowerCount = digit.isNullable() ? 0 : startsAtZero ? 1 : Math.ceilDiv(codeCount / 2, minorCount);
        return new RangeDigit(digit.column(), codeCount / minorCount, digit.base() - lowerCount, true);
    }

    /** Returns the distinct values of column, or null if they are too many. */
    private static @Nullable FlatVector listValues(Vector column, DataType type, PlanNodeContext context) {
        if (!GroupTable.hasIdenticalKeys(type)) {
            return null;
        }
        int maxValueCount = Math.max(16, context.scaleAggregationCount(MAX_LISTED_VALUE_COUNT));
        try (MemoryReservation reservation = context.createReservation()) {
            GroupTable table = GroupTable.create(List.of(type), reservation);
            int[] groupIds = new int[MAX_LISTED_VALUE_COUNT];
            for (int row = 0; row < column.size() && table.getGroupCount() <= maxValueCount; row += groupIds.length) {
                int rowCount = Math.min(groupIds.length, column.size() - row);
                Vector slice = column.gatherRows(RowRanges.getRange(row, rowCount), rowCount);
                table.assignGroups(new Vector[] {slice}, rowCount, groupIds);
            }
            if (table.getGroupCount() > maxValueCount) {
                return null;
            }
            VectorBuilder builder = VectorBuilder.create(type, table.getGroupCount());
            builder.appendVector(table.getKeys(0, table.getGroupCount())[0]);
            FlatVector values = builder.build();
            return values.getRetainedBytes() <= MAX_LISTED_BYTES ? values : null;
        }
    }

    private static void removeLastDigit(int[] codes, int firstRow, int size, int[] digitCodes) {
        for (int row = 0; row < digitCodes.length; row++) {
            int code = codes[firstRow + row];
            int quotient = code / size;
            digitCodes[row] = code - quotient * size;
            codes[firstRow + row] = quotient;
        }
    }

    private static LongVector decodeRange(RangeDigit digit, int[] codes) {
        long[] values = new long[codes.length];
        long base = digit.base();
        int signs = 0;
        for (int row = 0; row < codes.length; row++) {
            values[row] = base + codes[row];
            signs |= codes[row] - 1;
        }
        boolean[] nulls = digit.isNullable() && signs < 0 ? new boolean[codes.length] : null;
        for (int row = 0; nulls != null && row < codes.length; row++) {
            nulls[row] = codes[row] == 0;
            values[row] = nulls[row] ? 0 : values[row];
        }
        return new LongVector(values, nulls, codes.length);
    }
}
