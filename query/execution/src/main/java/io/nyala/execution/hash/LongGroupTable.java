package io.nyala.execution.hash;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.ArrayGather;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The GroupTable of one integer key. Each batch takes the cheapest lookup that the keys so far allow: none while they
 * arrive in disjoint ascending runs, an array while their range is dense, and otherwise a hash table.
 */
final class LongGroupTable implements GroupTable {
    private final ArrayPolicy arrayPolicy;
    private final MemoryReservation reservation;
    private final LongGroups groups = new LongGroups();

    /** The last key of each earlier batch by its first key, or null once a batch was not a new ascending run. */
    private @Nullable TreeMap<Long, Long> runs = new TreeMap<>();

    private LongRange keyRange = LongRange.EMPTY;
    private @Nullable LongGroupIndex index;
    private @Nullable FrozenGroupIndex frozenIndex;
    private int nullGroup = -1;
    private int expectedGroupCount;
    private boolean isFrozen;

    LongGroupTable(ArrayPolicy arrayPolicy, MemoryReservation reservation) {
        this.arrayPolicy = arrayPolicy;
        this.reservation = reservation;
    }

    @Override
    public void assignGroups(Vector[] keys, int rowCount, int[] groupIds) {
        LongVector key = (LongVector) keys[0].toFlat();
        boolean[] nulls = key.nulls();
        if (nulls == null) {
            assignValues(key.values(), rowCount, groupIds);
            return;
        }
        int[] valueRows = new int[rowCount];
        int valueCount = Batches.selectRows(nulls, rowCount, false, valueRows);
        int[] valueGroups = new int[valueCount];
        assignValues(ArrayGather.gatherLongs(key.values(), valueRows, valueCount), valueCount, valueGroups);
        if (valueCount < rowCount && nullGroup < 0 && !isFrozen) {
            groups.reserveGroups(1);
            nullGroup = groups.addNullGroup();
        }
        Arrays.fill(groupIds, 0, rowCount, nullGroup);
        for (int entry = 0; entry < valueCount; entry++) {
            groupIds[valueRows[entry]] = valueGroups[entry];
        }
    }

    @Override
    public void expectGroups(int groupCount) {
        expectedGroupCount = groupCount;
    }

    @Override
    public void freezeGroups() {
        isFrozen = true;
    }

    @Override
    public boolean hasDenseKeys() {
        return keyRange.getSize() <= ArrayPolicy.DENSE.getMaxRangeSize(groups.count, 0) && groups.count > 0;
    }

    @Override
    public int getGroupCount() {
        return groups.count;
    }

    @Override
    public Vector[] getKeys(int firstGroup, int groupCount) {
        return new Vector[] {groups.copyKeys(firstGroup, groupCount)};
    }

    /** Returns the key of each group, without copying. */
    long[] getKeyArray() {
        return groups.keys;
    }

    private void assignValues(long[] values, int rowCount, int[] groupIds) {
        if (isFrozen) {
            findValues(values, rowCount, groupIds);
        } else {
            assignValues(values, rowCount, keyRange.includeValues(new LongVector(values, null, rowCount)), groupIds);
        }
    }

    /** Like assignGroups of a frozen table, for values that are not NULL. */
    void findValues(long[] values, int rowCount, int[] groupIds) {
        if (index instanceof ArrayGroupIndex array && hasDenseKeys()) {
            array.findGroups(values, rowCount, groupIds);
            return;
        }
        if (frozenIndex == null) {
            index = null;
            frozenIndex = new FrozenGroupIndex(groups, nullGroup);
            reserveBytes(frozenIndex.getRetainedBytes());
        }
        frozenIndex.findGroups(values, rowCount, groupIds);
    }

    /** Like assignGroups, for values that are not NULL and lie within bounds. */
    void assignValues(long[] values, int rowCount, LongRange bounds, int[] groupIds) {
        if (rowCount == 0) {
            return;
        }
        keyRange = keyRange.union(bounds);
        int addedCount = Math.max(rowCount, expectedGroupCount - groups.count);
        groups.reserveGroups(addedCount);
        if (!tryAssignRun(values, rowCount, groupIds)) {

            prepareIndex(addedCount).assignGroups(values, rowCount, groupIds, groups);
        }
        reserveBytes(0);
    }

    private boolean tryAssignRun(long[] values, int rowCount, int[] groupIds) {
        if (runs == null) {
            return false;
        }
        Map.Entry<Long, Long> previousRun = runs.floorEntry(values[rowCount - 1]);
        int lastGroup = groups.count - 1;
        boolean continuesLastGroup = lastGroup >= 0 && lastGroup != nullGroup && groups.keys[lastGroup] == values[0];
        boolean isDisjoint = previousRun == null
                || previousRun.getValue() < values[0]
                || (previousRun.getValue() == values[0] && continuesLastGroup);
        if (!isDisjoint || !isAscending(values, rowCount)) {
            runs = null;
            return false;
        }
        runs.put(values[0], values[rowCount - 1]);
        long[] groupKeys = groups.keys;
        int group = continuesLastGroup ? lastGroup : lastGroup + 1;
        long previousValue = values[0];
        for (int row = 0; row < rowCount; row++) {
            long difference = values[row] ^ previousValue;
            group += (int) ((difference | -difference) >>> 63);
            previousValue = values[row];
            groupKeys[group] = previousValue;
            groupIds[row] = group;
        }
        groups.count = group + 1;
        return true;
    }

    private static boolean isAscending(long[] values, int rowCount) {
        for (int row = 1; row < rowCount; row++) {
            if (values[row] < values[row - 1]) {
                return false;
            }
        }
        return true;
    }

    /** Returns an index of all groups that has room for the keys of the next rowCount rows. */
    private LongGroupIndex prepareIndex(int rowCount) {
        if (index instanceof ArrayGroupIndex array && array.covers(keyRange)) {
            return array;
        }

        // Only a table that is full is replaced by an array, so that the two do not alternate.
        if (index instanceof HashedGroupIndex hashed && hashed.hasRoom(groups.count + rowCount)) {
            return hashed;
        }

        if (keyRange.getSize() <= arrayPolicy.getMaxRangeSize(groups.count, rowCount)) {
            reserveBytes(keyRange.getSize() * 5);
            index = new ArrayGroupIndex(keyRange);
        } else {
            reserveBytes(HashedGroupIndex.getRequiredBytes((long) groups.count + rowCount));
            index = new HashedGroupIndex((long) groups.count + rowCount);
        }
        for (int group = 0; group < groups.count; group++) {
            if (group != nullGroup) {
                index.putGroup(groups.keys[group], group);
            }
        }
        return index;
    }

    private void reserveBytes(long extraBytes) {
        reservation.setBytes(groups.keys.length * 9L + (index == null ? 0 : index.getRetainedBytes()) + extraBytes);
    }
}
