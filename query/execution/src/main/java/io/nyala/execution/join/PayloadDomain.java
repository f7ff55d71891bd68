package io.nyala.execution.join;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.hash.DenseCode;
import io.nyala.execution.hash.GroupTable;
import io.nyala.execution.hash.LongRange;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The range of an integer column of a join's build side, or the few values of another column. Thread-safe. */
final class PayloadDomain {
    private static final int MAX_VALUE_COUNT = 2048;
    private static final long MAX_VALUE_BYTES = 256 * 1024;
    /** Hashing each value twice costs more than copying it, so most rows must come in dictionaries. */
    private static final int MIN_ROWS_PER_ENTRY = 4;

    private static final int ALWAYS_HASHED_ENTRY_COUNT = 16 * 1024;

    private final DataType type;
    private final MemoryReservation reservation;
    // This object's monitor guards the table and the mutable fields.
    private final @Nullable GroupTable table;
    private LongRange range = LongRange.EMPTY;
    private boolean isNullable;
    private @Nullable FlatVector lastEntries;
    private long hashingBudget = ALWAYS_HASHED_ENTRY_COUNT;
    private boolean isTooLarge;

    /** @param isNullable whether code 0 must stand for NULL */
    PayloadDomain(DataType type, boolean isNullable, MemoryReservation parent) {
        this.type = type;
        this.isNullable = isNullable;
        reservation = parent.createChild();
        table = type.getPhysicalType() == PhysicalType.LONG ? null : GroupTable.create(List.of(type), reservation);
        if (table != null && isNullable) {
            table.assignGroups(new Vector[] {ConstantVector.of(type, null, 1)}, 1, new int[1]);
        }
    }

    void addValues(Vector column) {
        FlatVector entries = Batches.getValues(column);
        if (table != null) {
            addEntries(table, entries, column.size());
        } else {
            addRange(LongRange.of((LongVector) entries, entries.size()), entries.nulls() != null);
        }
    }

    /** Returns the digit that holds all values so far, or null if it would have more than maxSize codes or is too costly. */
    synchronized DenseCode.@Nullable Digit createDigit(int column, int maxSize) {
        if (table != null) {
            return isTooLarge || table.getGroupCount() > maxSize
                    ? null
                    : DenseCode.ListDigit.copyKeys(column, table, type);
        }
        int nullCodeCount = isNullable ? 1 : 0;
        return range.getSize() > maxSize - nullCodeCount
                ? null
                : new DenseCode.RangeDigit(
                        column, (int) range.getSize() + nullCodeCount, range.minimum() - nullCodeCount, isNullable);
    }

    private synchronized void addRange(LongRange addedRange, boolean hasNulls) {
        range = range.union(addedRange);
        isNullable |= hasNulls;
    }

    private synchronized void addEntries(GroupTable values, FlatVector entries, int rowCount) {
        hashingBudget += rowCount / MIN_ROWS_PER_ENTRY - (entries == lastEntries ? 0 : entries.size());
        isTooLarge |= hashingBudget < 0 || Batches.getStringBytes(entries) > MAX_VALUE_BYTES;
        if (entries != lastEntries && !isTooLarge) {
            lastEntries = entries;

            values.assignGroups(new Vector[] {entries}, entries.size(), new int[entries.size()]);
            isTooLarge = values.getGroupCount() > MAX_VALUE_COUNT || reservation.getBytes() > 4 * MAX_VALUE_BYTES;
        }
    }
}
