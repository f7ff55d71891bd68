package io.nyala.execution.hash;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The GroupTable of several keys, packed into one integer with the first key in the highest bits. Integers take the
 * bits of their range, and other values are interned. The groups are packed again when a field overflows, and move to
 * a HashGroupTable when the fields exceed one word or a column has too many values to intern.
 */
final class PackedGroupTable implements GroupTable {
    private static final int MAX_BIT_COUNT = 62;

    private final List<DataType> keyTypes;
    private final ArrayPolicy arrayPolicy;
    private final MemoryReservation reservation;
    private final @Nullable KeyInterner[] interners;
    private final LongRange[] ranges;
    private KeyField[] fields;
    private MemoryReservation packedReservation;
    private LongGroupTable packedTable;
    private long[] packedKeys = new long[0];
    private int expectedGroupCount;

    /** Replaces packedTable once it is set. */
    private @Nullable HashGroupTable generalTable;

    PackedGroupTable(List<DataType> keyTypes, ArrayPolicy arrayPolicy, MemoryReservation reservation) {
        this.arrayPolicy = arrayPolicy;
        this.keyTypes = keyTypes;
        this.reservation = reservation;
        interners = new KeyInterner[keyTypes.size()];
        for (int column = 0; column < interners.length; column++) {
            if (keyTypes.get(column).getPhysicalType() != PhysicalType.LONG) {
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

    /** Whether equal values of type are identical, so that groups can share one. 0 and -0, or 1.0 and 1.00, are not. */
    static boolean canPack(DataType type) {
        return switch (type.getPhysicalType()) {
            case LONG, INT128, BYTES -> true;
            case DOUBLE, OBJECT, LIST, STRUCT -> false;
        };
    }

    @Override
    public void assignGroups(Vector[] keys, int rowCount, int[] groupIds) {
        if (generalTable == null) {
            Vector[] integerKeys = expectsManyValues(keys) ? null : convertToIntegers(keys, rowCount);
            if (integerKeys != null && tryFitFields(integerKeys, rowCount)) {
                assignPackedGroups(integerKeys, rowCount, groupIds);
                return;
            }
            generalTable = createGeneralTable();
        }
        generalTable.assignGroups(keys, rowCount, groupIds);
    }

    @Override
    public void expectGroups(int groupCount) {
        expectedGroupCount = groupCount;
    }

    @Override
    public boolean hasDenseKeys() {
        return generalTable == null && packedTable.hasDenseKeys();
    }

    @Override
    public int getGroupCount() {
        return (generalTable == null ? packedTable : generalTable).getGroupCount();
    }

    @Override
    public Vector[] getKeys(int firstGroup, int groupCount) {
        if (generalTable != null) {
            return generalTable.getKeys(firstGroup, groupCount);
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

    /** Returns null if a column cannot be interned. No result has a dictionary that is much larger than rowCount. */
    private Vector @Nullable [] convertToIntegers(Vector[] keys, int rowCount) {
        Vector[] integerKeys = new Vector[keys.length];
        for (int column = 0; column < keys.length; column++) {
            KeyInterner interner = interners[column];
            Vector key = interner == null ? keys[column] : interner.encodeValues(keys[column], rowCount);
            if (key == null) {
                return null;
            }
            integerKeys[column] = Batches.getValues(key).size() > rowCount / 2 ? key.toFlat() : key;
        }
        return integerKeys;
    }

    /** Widens the fields so that they hold integerKeys, or returns false if they would exceed MAX_BIT_COUNT. */
    private boolean tryFitFields(Vector[] integerKeys, int rowCount) {
        KeyField[] newFields = fields.clone();
        int bitCount = 0;
        for (int column = 0; column < fields.length; column++) {
            LongVector values = (LongVector) Batches.getValues(integerKeys[column]);
            KeyField field = fields[column];
            ranges[column] = ranges[column].union(LongRange.of(values, values.size()));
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

    private void assignPackedGroups(Vector[] integerKeys, int rowCount, int[] groupIds) {
        if (packedKeys.length < rowCount) {
            packedKeys = new long[rowCount];
        }
        Arrays.fill(packedKeys, 0, rowCount, 0);
        long minimum = 0;
        long maximum = 0;
        for (int column = 0; column < fields.length; column++) {
            KeyField field = fields[column];
            field.appendCodes(integerKeys[column], rowCount, packedKeys);
            LongRange codeRange = field.getCodeRange(ranges[column]);
            minimum = (minimum << field.bitCount()) + codeRange.minimum();
            maximum = (maximum << field.bitCount()) + codeRange.maximum();
        }
        packedTable.assignValues(packedKeys, rowCount, new LongRange(minimum, maximum), groupIds);
    }

    private void repackGroups(KeyField[] newFields) {
        LongGroupTable oldTable = packedTable;
        KeyField[] oldFields = fields;
        MemoryReservation oldReservation = packedReservation;
        fields = newFields;
        packedReservation = reservation.createChild();
        packedTable = new LongGroupTable(arrayPolicy, packedReservation);
        packedTable.expectGroups(expectedGroupCount);
        int[] groupIds = new int[Math.min(oldTable.getGroupCount(), Batch.TARGET_ROW_COUNT)];
        for (int firstGroup = 0; firstGroup < oldTable.getGroupCount(); firstGroup += groupIds.length) {
            int groupCount = Math.min(groupIds.length, oldTable.getGroupCount() - firstGroup);
            assignPackedGroups(unpackKeys(oldTable, oldFields, firstGroup, groupCount), groupCount, groupIds);
        }
        oldReservation.close();
    }

    private HashGroupTable createGeneralTable() {
        HashGroupTable table = new HashGroupTable(keyTypes, reservation.createChild());
        table.expectGroups(expectedGroupCount);
        for (int firstGroup = 0; firstGroup < getGroupCount(); firstGroup += Batch.TARGET_ROW_COUNT) {
            int groupCount = Math.min(Batch.TARGET_ROW_COUNT, getGroupCount() - firstGroup);
            table.addDistinctKeys(getKeys(firstGroup, groupCount), groupCount);
        }
        packedReservation.close();
        packedTable = new LongGroupTable(arrayPolicy, packedReservation);
        return table;
    }

    private static Vector[] unpackKeys(LongGroupTable table, KeyField[] fields, int firstGroup, int groupCount) {
        Vector[] keys = new Vector[fields.length];
        int shift = 0;
        for (int column = fields.length - 1; column >= 0; column--) {
            keys[column] = fields[column].extractValues(table.getKeyArray(), firstGroup, groupCount, shift);
            shift += fields[column].bitCount();
        }
        return keys;
    }
}
