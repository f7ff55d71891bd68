package io.nyala.execution.hash;

import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.List;

/** Numbers distinct keys 0, 1, 2 and so on. Confined to one thread at a time. */
public interface GroupTable {
    /** @param reservation charged for the table, before each growth of its slots */
    static GroupTable create(List<DataType> keyTypes, MemoryReservation reservation) {
        return create(keyTypes, ArrayPolicy.DENSE, reservation);
    }

    static GroupTable create(List<DataType> keyTypes, ArrayPolicy arrayPolicy, MemoryReservation reservation) {
        return new LongRunGroupCache(createRowTable(keyTypes, arrayPolicy, reservation));
    }

    private static GroupTable createRowTable(
            List<DataType> keyTypes, ArrayPolicy arrayPolicy, MemoryReservation reservation) {
        if (keyTypes.stream().anyMatch(FloatKeyGroupTable::isFloat)) {
            return new FloatKeyGroupTable(keyTypes, types -> createRowTable(types, arrayPolicy, reservation));
        }
        if (keyTypes.size() == 1) {
            boolean isLong = keyTypes.getFirst().getPhysicalType() == PhysicalType.LONG;
            return new DictionaryGroupCache(
                    isLong
                            ? new RunGroupCache(new LongGroupTable(arrayPolicy, reservation))
                            : new HashGroupTable(keyTypes, reservation));
        }
        return keyTypes.stream().allMatch(GroupTable::hasIdenticalKeys)
                ? new RunGroupCache(new PackedGroupTable(keyTypes, arrayPolicy, reservation))
                : new HashGroupTable(keyTypes, reservation);
    }

    /** Whether equal values of type are identical, so that groups can share one. 0 and -0, or 1.0 and 1.00, are not. */
    static boolean hasIdenticalKeys(DataType type) {
        return switch (type.getPhysicalType()) {
            case LONG, INT128, BYTES -> true;
            case DOUBLE, OBJECT, LIST, STRUCT -> false;
        };
    }

    /** Writes the group of each of rowCount rows to groupIds, and adds the keys that are new. */
    void assignGroups(Vector[] keys, int rowCount, int[] groupIds);

    /**
     * Ends the addition of keys. From now on assignGroups writes a negative number for a key that is absent, and may also do
     * so for one that collides with an earlier key.
     */
    void freezeGroups();

    int getGroupCount();

    /** Lets an empty table allocate room for groupCount groups at once, instead of growing. */
    void expectGroups(int groupCount);

    /** Whether the keys index an array, whose lookups cost less than any other use of a row. */
    default boolean hasDenseKeys() {
        return false;
    }

    /** Returns the key columns of groupCount groups from firstGroup. */
    Vector[] getKeys(int firstGroup, int groupCount);

    /** Adds keys, writes the first row of each new key to newRows in ascending order, and returns their count. */
    default int selectNewRows(Vector[] keys, int rowCount, int[] newRows) {
        int firstNewGroup = getGroupCount();
        int[] groupIds = new int[rowCount];
        assignGroups(keys, rowCount, groupIds);
        boolean[] isSeen = new boolean[getGroupCount() - firstNewGroup];
        int newCount = 0;
        for (int row = 0; row < rowCount && newCount < isSeen.length; row++) {
            int newGroup = groupIds[row] - firstNewGroup;
            if (newGroup >= 0 && !isSeen[newGroup]) {
                isSeen[newGroup] = true;
                newRows[newCount++] = row;
            }
        }
        return newCount;
    }
}
