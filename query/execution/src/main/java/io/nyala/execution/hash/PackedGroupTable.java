package io.nyala.execution.hash;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.function.column.EntryMapper;
import io.nyala.function.column.Vectors;
import io.nyala.vector.Batch;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The GroupTable of several keys, packed into one integer with the first key in the highest bits. Integers take the
 * bits of their range. Other values are interned, and so are few integers of a wide range, such as hours in microseconds,
 * which then take the highest bits. The groups are packed again when a field overflows, and move to
 * a HashGroupTable when the fields exceed one word or a column has too many values to intern.
 */
final class PackedGroupTable implements OrderedGroupTable {
    private static final int MAX_BIT_COUNT = 62;

    /** A dictionary of integers is interned if their range is this many times its size. */
    private static final int MIN_INTERNED_RANGE_PER_ENTRY = 1024;

    private final List<DataType> keyTypes;
    private final boolean mayInternIntegers;

    /** The columns from the highest bits to the lowest. */
    private final int[] fieldOrder;

    private final ArrayPolicy arrayPolicy;
    private final MemoryReservation reservation;
    private final @Nullable KeyInterner[] interners;
    private final LongRange[] ranges;

    /** For each column, the last dictionary whose values ranges includes. */
    private final @Nullable FlatVector[] measuredValues;

    private KeyField[] fields;
    private EntryMapper[] nullReplacers = new EntryMapper[0];
    private MemoryReservation packedReservation;
    private LongGroupTable packedTable;
    private long[] packedKeys = new long[0];
    private int expectedGroupCount;
    private boolean isFrozen;

    /** Replaces packedTable once it is set. */
    private @Nullable OrderedGroupTable successor;

    PackedGroupTable(List<DataType> keyTypes, ArrayPolicy arrayPolicy, MemoryReservation reservation) {
        this(keyTypes, arrayPolicy, reservation, _ -> false, true);
    }

    private PackedGroupTable(
            List<DataType> keyTypes,
            ArrayPolicy arrayPolicy,
            MemoryReservation reservation,
            IntPredicate isInternedInteger,
            boolean mayInternIntegers) {
        this.mayInternIntegers = mayInternIntegers;
        fieldOrder = RowRanges.getRange(0, keyTypes.size());
        IntArrays.stableSort(
                fieldOrder,
                (left, right) -> Boolean.compare(isInternedInteger.test(right), isInternedInteger.test(left)));
        measuredValues = new FlatVector[keyTypes.size()];
        this.arrayPolicy = arrayPolicy;
        this.keyTypes = keyTypes;
        this.reservation = reservation;
        interners = new KeyInterner[keyTypes.size()];
        for (int column = 0; column < interners.length; column++) {
            if (keyTypes.get(column).getPhysicalType() != PhysicalType.LONG || isInternedInteger.test(column)) {
                interners[column] = new KeyInterner(keyTypes.get(column), reservation.createChild());
            }
        }
        ranges = new LongRange[interners.length];
        Arrays.fill(ranges, LongRange.EMPTY);
        fields = new KeyField[interners.length];
        Arrays.fill(fields, new KeyField(0, 0, false));
        packedReservation = reservation.createChild();
        packedTable = new LongGroupTable(arrayPolicy, packedReservation);
    }

    @Override
    public void assignGroups(Vector[] keys, int rowCount, int[] groupIds) {
        OrderedGroupTable table = tryAssignPackedGroups(keys, rowCount, groupIds);
        if (table != null) {
            table.assignGroups(keys, rowCount, groupIds);
        }
    }

    @Override
    public void addDistinctKeys(Vector[] keys, int rowCount) {
        OrderedGroupTable table = tryAssignPackedGroups(keys, rowCount, new int[rowCount]);
        if (table != null) {
            table.addDistinctKeys(keys, rowCount);
        }
    }

    /** Returns null if it has assigned the groups, and otherwise the table that must. New groups are numbered in row order. */
    private @Nullable OrderedGroupTable tryAssignPackedGroups(Vector[] keys, int rowCount, int[] groupIds) {
        if (successor == null) {
            Vector[] integerKeys = expectsManyValues(keys) ? null : convertToIntegers(keys, rowCount);
            int sparseColumn = integerKeys == null ? -1 : extendRanges(integerKeys);
            if (integerKeys != null && sparseColumn < 0 && tryFitFields(integerKeys, rowCount)) {
                LongRange bounds = packKeys(integerKeys, rowCount);
                if (isFrozen) {
                    packedTable.findValues(packedKeys, rowCount, groupIds);
                } else {
                    packedTable.assignValues(packedKeys, rowCount, bounds, groupIds);
                }
                return null;
            }
            successor = createSuccessor(sparseColumn);
            if (isFrozen) {
                successor.freezeGroups();
            }
        }
        return successor;
    }

    @Override
    public void expectGroups(int groupCount) {
        expectedGroupCount = groupCount;
    }

    @Override
    public void freezeGroups() {
        isFrozen = true;
        if (successor != null) {
            successor.freezeGroups();
        }
    }

    @Override
    public boolean hasDenseKeys() {
        return successor == null && packedTable.hasDenseKeys();
    }

    @Override
    public int getGroupCount() {
        return (successor == null ? packedTable : successor).getGroupCount();
    }

    @Override
    public Vector[] getKeys(int firstGroup, int groupCount) {
        if (successor != null) {
            return successor.getKeys(firstGroup, groupCount);
        }
        Vector[] keys = unpackKeys(packedTable, fields, firstGroup, groupCount);
        for (int column = 0; column < keys.length; column++) {
            KeyInterner interner = interners[column];
            if (interner != null) {
                keys[column] = interner.decodeValues((LongVector) keys[column]);
            }
        }
        return keys;
    }

    /** Whether a table that will be large should not even try to intern the columns of its first batch. */
    private boolean expectsManyValues(Vector[] keys) {
        for (int column = 0; expectedGroupCount > 0 && getGroupCount() == 0 && column < keys.length; column++) {
            Vector values = Batches.getValues(keys[column]);
            if (interners[column] != null && (values == keys[column] || values.size() > expectedGroupCount / 4)) {
                return true;
            }
        }
        return false;
    }

    /** Returns null if a column cannot be interned. */
    private Vector @Nullable [] convertToIntegers(Vector[] keys, int rowCount) {
        Vector[] integerKeys = new Vector[keys.length];
        for (int column = 0; column < keys.length; column++) {
            KeyInterner interner = interners[column];
            Vector key = interner == null ? keys[column] : interner.encodeValues(keys[column], rowCount);
            if (key == null) {
                return null;
            }
            integerKeys[column] = keepsDictionary(column, Batches.getValues(key), rowCount) ? key : key.toFlat();
        }
        return integerKeys;
    }

    /** The range of a dictionary is computed once. */
    private boolean keepsDictionary(int column, FlatVector values, int rowCount) {
        return values == measuredValues[column] || values.size() <= 2L * rowCount;
    }

    /** Adds integerKeys to ranges. Returns a column of integers that should be interned, or -1. */
    private int extendRanges(Vector[] integerKeys) {
        for (int column = 0; column < ranges.length; column++) {
            LongVector values = (LongVector) Batches.getValues(integerKeys[column]);
            if (values != measuredValues[column]) {
                boolean isDictionary = integerKeys[column] instanceof DictionaryVector;
                measuredValues[column] = isDictionary ? values : null;
                ranges[column] = ranges[column].includeValues(values);
                if (mayInternIntegers
                        && isDictionary
                        && interners[column] == null
                        && ranges[column].getSize() / MIN_INTERNED_RANGE_PER_ENTRY > values.size()) {
                    return column;
                }
            }
        }
        return -1;
    }

    /** Widens the fields so that they hold ranges and the NULLs of integerKeys, or returns false if they would exceed MAX_BIT_COUNT. */
    private boolean tryFitFields(Vector[] integerKeys, int rowCount) {
        KeyField[] newFields = fields.clone();
        int bitCount = 0;
        for (int column = 0; column < fields.length; column++) {
            LongVector values = (LongVector) Batches.getValues(integerKeys[column]);
            KeyField field = fields[column];
            if (!field.covers(ranges[column], values.nulls() != null)) {
                // A large table gains a bit each time, which bounds how often it is packed again.
                int minBitCount = field.bitCount() + (getGroupCount() > rowCount ? 1 : 0);
                newFields[column] =
                        KeyField.fitRange(ranges[column], field.isNullable() || values.nulls() != null, minBitCount);
            }
            bitCount += newFields[column].bitCount();
        }
        if (bitCount > MAX_BIT_COUNT) {
            return false;
        }
        if (!Arrays.equals(newFields, fields)) {
            repackGroups(newFields);
        }
        return true;
    }

    /** Fills packedKeys, and returns a range that includes them. */
    private LongRange packKeys(Vector[] integerKeys, int rowCount) {
        if (packedKeys.length < rowCount) {
            packedKeys = new long[rowCount];
        }
        Arrays.fill(packedKeys, 0, rowCount, 0);
        long minimum = 0;
        long maximum = 0;
        for (int column : fieldOrder) {
            KeyField field = fields[column];
            field.appendCodes(
                    Vectors.canHaveNulls(integerKeys[column])
                            ? nullReplacers[column].mapValues(integerKeys[column], rowCount)
                            : integerKeys[column],
                    rowCount,
                    packedKeys);
            LongRange codeRange = field.getCodeRange(ranges[column]);
            minimum = (minimum << field.bitCount()) + codeRange.minimum();
            maximum = (maximum << field.bitCount()) + codeRange.maximum();
        }
        return new LongRange(minimum, maximum);
    }

    private void repackGroups(KeyField[] newFields) {
        LongGroupTable oldTable = packedTable;
        KeyField[] oldFields = fields;
        MemoryReservation oldReservation = packedReservation;
        fields = newFields;
        nullReplacers = Arrays.stream(fields)
                .map(field -> new EntryMapper(field::replaceNulls))
                .toArray(EntryMapper[]::new);
        packedReservation = reservation.createChild();
        packedTable = new LongGroupTable(arrayPolicy, packedReservation);
        packedTable.expectGroups(expectedGroupCount);
        int[] groupIds = new int[Math.min(oldTable.getGroupCount(), Batch.TARGET_ROW_COUNT)];
        for (int firstGroup = 0; firstGroup < oldTable.getGroupCount(); firstGroup += groupIds.length) {
            int groupCount = Math.min(groupIds.length, oldTable.getGroupCount() - firstGroup);
            LongRange bounds = packKeys(unpackKeys(oldTable, oldFields, firstGroup, groupCount), groupCount);
            packedTable.assignValues(packedKeys, groupCount, bounds, groupIds);
        }
        oldReservation.close();
    }

    private boolean isInternedInteger(int column) {
        return interners[column] != null && keyTypes.get(column).getPhysicalType() == PhysicalType.LONG;
    }

    /** Moves the groups to a table that also interns sparseColumn, or else to one that interns no integers, or else no column. */
    private OrderedGroupTable createSuccessor(int sparseColumn) {
        OrderedGroupTable table;
        if (sparseColumn >= 0) {
            table = new PackedGroupTable(
                    keyTypes,
                    arrayPolicy,
                    reservation,
                    column -> column == sparseColumn || isInternedInteger(column),
                    true);
        } else if (Arrays.stream(fieldOrder).anyMatch(this::isInternedInteger)) {
            table = new PackedGroupTable(keyTypes, arrayPolicy, reservation, _ -> false, false);
        } else {
            table = new HashGroupTable(keyTypes, reservation.createChild());
        }
        table.expectGroups(expectedGroupCount);
        for (int firstGroup = 0; firstGroup < getGroupCount(); firstGroup += Batch.TARGET_ROW_COUNT) {
            int groupCount = Math.min(Batch.TARGET_ROW_COUNT, getGroupCount() - firstGroup);
            table.addDistinctKeys(getKeys(firstGroup, groupCount), groupCount);
        }
        packedReservation.close();
        packedTable = new LongGroupTable(arrayPolicy, packedReservation);
        return table;
    }

    private Vector[] unpackKeys(LongGroupTable table, KeyField[] fields, int firstGroup, int groupCount) {
        Vector[] keys = new Vector[fields.length];
        int shift = 0;
        for (int index = fields.length - 1; index >= 0; index--) {
            int column = fieldOrder[index];
            keys[column] = fields[column].extractValues(table.getKeyArray(), firstGroup, groupCount, shift);
            shift += fields[column].bitCount();
        }
        return keys;
    }
}
