package io.nyala.execution.hash;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVectorBuilder;
import io.nyala.vector.RowRanges;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The GroupTable of any keys, which are stored by column. A batch is first matched by its 64-bit hashes alone. The keys
 * are then compared one column at a time, and the rare rows that differ try again with their hash plus one.
 */
final class HashGroupTable implements OrderedGroupTable {
    private static final long MAX_EXPECTED_STRING_BYTES = 8 << 20;

    private final List<DataType> keyTypes;
    private final MemoryReservation reservation;
    private final VectorBuilder[] keyBuilders;
    private final LongGroups groups = new LongGroups();
    private HashedGroupIndex index = new HashedGroupIndex(0);
    private int expectedGroupCount;
    private @Nullable FrozenGroupIndex frozenIndex;

    // Scratch arrays with one entry per row of the current attempt.
    private long[] hashes = new long[0];
    private int[] rowGroups = new int[0];
    private int[] newRows = new int[0];
    private int[] matchedRows = new int[0];
    private boolean[] isDifferent = new boolean[0];

    HashGroupTable(List<DataType> keyTypes, MemoryReservation reservation) {
        this.keyTypes = keyTypes;
        this.reservation = reservation;
        keyBuilders = new VectorBuilder[keyTypes.size()];
        expectGroups(0);
    }

    @Override
    public void expectGroups(int groupCount) {
        expectedGroupCount = groupCount;
        for (int column = 0; column < keyBuilders.length; column++) {
            keyBuilders[column] = VectorBuilder.create(keyTypes.get(column), groupCount);
        }
    }

    @Override
    public void assignGroups(Vector[] keys, int rowCount, int[] groupIds) {
        if (frozenIndex != null) {
            findGroups(frozenIndex, keys, rowCount, groupIds);
            return;
        }
        prepareRows(keys, rowCount);
        int[] rows = RowRanges.getSequence(rowCount);
        for (int pendingCount = rowCount; pendingCount > 0; rows = matchedRows) {
            pendingCount = retainMismatches(keys, matchHashes(keys, rows, pendingCount, groupIds));
        }
        reservation.setBytes(getRetainedBytes());
    }

    @Override
    public void freezeGroups() {
        frozenIndex = new FrozenGroupIndex(groups, -1);
        index = new HashedGroupIndex(0);
        reservation.setBytes(getRetainedBytes() + frozenIndex.getRetainedBytes());
    }

    @Override
    public int getGroupCount() {
        return groups.count;
    }

    @Override
    public Vector[] getKeys(int firstGroup, int selectedCount) {
        return new Batch(buildKeys(), groups.count)
                .sliceRows(firstGroup, selectedCount)
                .columns();
    }

    @Override
    public void addDistinctKeys(Vector[] keys, int rowCount) {
        prepareRows(keys, rowCount);
        for (int row = 0; row < rowCount; row++) {
            int group = groups.count;
            for (long hash = hashes[row]; groups.count == group; hash++) {
                index.addKeyIfAbsent(hash, groups);
            }
        }
        for (int column = 0; column < keys.length; column++) {
            keyBuilders[column].appendVector(keys[column]);
        }
        reservation.setBytes(getRetainedBytes());
    }

    /** Makes room for rowCount new groups, and writes the hash of each row to hashes. */
    private void prepareRows(Vector[] keys, int rowCount) {
        int addedCount = Math.max(rowCount, expectedGroupCount - groups.count);
        if (!index.hasRoom(groups.count + addedCount)) {
            growIndex((long) groups.count + addedCount);
        }
        groups.reserveGroups(addedCount);
        for (int column = 0; groups.count == 0 && rowCount > 0 && column < keys.length; column++) {
            if (keyBuilders[column] instanceof BytesVectorBuilder strings) {
                long byteCount = Batches.getStringBytes(keys[column]) * expectedGroupCount / rowCount;
                strings.reserveBytes(Math.min(byteCount + byteCount / 16, MAX_EXPECTED_STRING_BYTES));
            }
        }
        hashRows(keys, rowCount);
    }

    private void findGroups(FrozenGroupIndex hashIndex, Vector[] keys, int rowCount, int[] groupIds) {
        hashRows(keys, rowCount);
        hashIndex.findGroups(hashes, rowCount, groupIds);
        int matchCount = 0;
        for (int row = 0; row < rowCount; row++) {
            matchedRows[matchCount] = row;
            rowGroups[matchCount] = groupIds[row];
            matchCount += ~groupIds[row] >>> 31;
        }
        if (KeyEquality.markDifferences(keys, matchedRows, buildKeys(), rowGroups, matchCount, isDifferent)) {
            for (int entry = 0; entry < matchCount; entry++) {
                groupIds[matchedRows[entry]] = isDifferent[entry] ? -1 : rowGroups[entry];
            }
            Arrays.fill(isDifferent, 0, matchCount, false);
        }
    }

    private void hashRows(Vector[] keys, int rowCount) {
        if (hashes.length < rowCount) {
            hashes = new long[rowCount];
            rowGroups = new int[rowCount];
            newRows = new int[rowCount];
            matchedRows = new int[rowCount];
            isDifferent = new boolean[rowCount];
        }
        KeyHasher.hashRows(keys, rowCount, KeyHasher.TABLE_SEED, hashes);
    }

    private Vector[] buildKeys() {
        Vector[] keys = new Vector[keyBuilders.length];
        for (int column = 0; column < keys.length; column++) {
            keys[column] = keyBuilders[column].build();
        }
        return keys;
    }

    /** Adds the rows whose hash is absent. Leaves the others in matchedRows and rowGroups, and returns their count. */
    private int matchHashes(Vector[] keys, int[] rows, int rowCount, int[] groupIds) {
        int firstNewGroup = groups.count;
        index.assignGroups(hashes, rowCount, rowGroups, groups);
        int newCount = 0;
        for (int entry = 0; entry < rowCount; entry++) {
            int row = rows[entry];
            int group = rowGroups[entry];
            groupIds[row] = group;
            newRows[newCount] = row;
            matchedRows[entry - newCount] = row;
            rowGroups[entry - newCount] = group;
            // New groups are numbered in row order.
            newCount += (firstNewGroup + newCount - 1 - group) >>> 31;
        }
        for (int column = 0; column < keys.length && newCount > 0; column++) {
            keyBuilders[column].appendRows(
                    keys[column], newCount == rowCount && rows != matchedRows ? rows : newRows, newCount);
        }
        return rowCount - newCount;
    }

    /** Keeps those of matchedRows whose key is not their group's, with their next hashes, and returns their count. */
    private int retainMismatches(Vector[] keys, int rowCount) {
        if (!KeyEquality.markDifferences(keys, matchedRows, buildKeys(), rowGroups, rowCount, isDifferent)) {
            return 0;
        }
        int mismatchCount = 0;
        for (int entry = 0; entry < rowCount; entry++) {
            if (isDifferent[entry]) {
                hashes[mismatchCount] = groups.keys[rowGroups[entry]] + 1;
                matchedRows[mismatchCount++] = matchedRows[entry];
            }
        }
        Arrays.fill(isDifferent, 0, rowCount, false);
        return mismatchCount;
    }

    private void growIndex(long maxGroupCount) {
        reservation.setBytes(getRetainedBytes() * 2 + HashedGroupIndex.getRequiredBytes(maxGroupCount));
        index = new HashedGroupIndex(maxGroupCount);
        for (int group = 0; group < groups.count; group++) {
            index.putGroup(groups.keys[group], group);
        }
    }

    private long getRetainedBytes() {
        long byteCount = index.getRetainedBytes() + groups.keys.length * 8L;
        for (VectorBuilder builder : keyBuilders) {
            byteCount += builder.getRetainedBytes();
        }
        return byteCount;
    }
}
