package io.nyala.execution.aggregate;

import io.nyala.execution.hash.DenseCode;
import io.nyala.execution.hash.DenseCode.Digit;
import io.nyala.execution.hash.DenseCode.ListDigit;
import io.nyala.execution.hash.DenseCode.RangeDigit;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.hash.LongRange;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The DenseCode of the keys of a DenseTable. It is chosen from a sample, so later keys may have no code. Immutable.
 *
 * @param slotBits this many low bits of a code are its slot, and the others its partition
 */
record DenseKeyLayout(DenseCode code, int slotBits) {
    /** A sample of up to 2^MAX_SLOT_BITS codes gets one partition. */
    static final int MAX_SLOT_BITS = 18;

    static final int PARTITION_COUNT = 4096;

    /** The words of this many slots fit the second-level cache. */
    private static final int CACHED_SLOT_COUNT = 1 << 16;
    /** Appending to more partitions at a time misses the cache as often as a hash table does. */
    private static final int MAX_SAMPLED_PARTITION_COUNT = PARTITION_COUNT / 4;

    private static final int MAX_LISTED_VALUE_COUNT = 2048;
    private static final long MAX_LISTED_BYTES = 256 * 1024;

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
        return new DenseKeyLayout(new DenseCode(List.copyOf(digits)), Integer.numberOfTrailingZeros(slotCount));
    }

    private static @Nullable Digit fitColumn(
            Vector[] sample, int column, DataType type, long maxSize, PlanNodeContext context) {
        boolean isInteger = type.getPhysicalType() == PhysicalType.LONG;
        ListDigit list = sample.length == 1 ? null : listValues(sample[column], column, type, context);
        RangeDigit range = isInteger ? fitRange((LongVector) sample[column].toFlat(), column, maxSize) : null;
        if (list == null || (range != null && range.size() <= 2L * list.size())) {
            return range;
        }
        return list.size() <= maxSize ? list : null;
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

    /** Returns the digit of the distinct values of a column, or null if they are too many. */
    private static @Nullable ListDigit listValues(Vector values, int column, DataType type, PlanNodeContext context) {
        if (!GroupTable.hasIdenticalKeys(type)) {
            return null;
        }
        int maxValueCount = Math.max(16, context.scaleAggregationCount(MAX_LISTED_VALUE_COUNT));
        try (MemoryReservation reservation = context.createReservation()) {
            GroupTable table = GroupTable.create(List.of(type), reservation);
            int[] groupIds = new int[MAX_LISTED_VALUE_COUNT];
            for (int row = 0; row < values.size() && table.getGroupCount() <= maxValueCount; row += groupIds.length) {
                int rowCount = Math.min(groupIds.length, values.size() - row);
                Vector slice = values.gatherRows(RowRanges.getRange(row, rowCount), rowCount);
                table.assignGroups(new Vector[] {slice}, rowCount, groupIds);
            }
            if (table.getGroupCount() > maxValueCount) {
                return null;
            }
            ListDigit digit = ListDigit.copyKeys(column, table, type);
            return digit.values().getRetainedBytes() <= MAX_LISTED_BYTES ? digit : null;
        }
    }
}
