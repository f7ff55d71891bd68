package io.nyala.execution.hash;

/** Holds the group id plus one at each key's offset in a range. */
final class ArrayGroupIndex implements LongGroupIndex {
    private final long firstKey;
    private final int[] entries;
    private int[] missingRows = new int[0];

    /** Covers range and a margin on both sides, so that a growing range causes few rebuilds. Offsets may wrap around. */
    ArrayGroupIndex(LongRange range) {
        int margin = (int) range.getSize() / 8;
        firstKey = range.minimum() - margin;
        entries = new int[(int) range.getSize() + 2 * margin];
    }

    boolean covers(LongRange range) {
        long offset = range.minimum() - firstKey;
        return offset >= 0 && offset < entries.length && range.getSize() <= entries.length - offset;
    }

    @Override
    public void putGroup(long key, int group) {
        entries[(int) (key - firstKey)] = group + 1;
    }

    @Override
    public void assignGroups(long[] values, int rowCount, int[] groupIds, LongGroups groups) {
        if (!findCoveredGroups(values, rowCount, groupIds)) {
            addGroups(values, selectMissingRows(groupIds, rowCount), groupIds, groups);
        }
    }

    /** Writes the group of each value, or -1. */
    void findGroups(long[] values, int rowCount, int[] groupIds) {
        int[] array = entries;
        long base = firstKey;
        for (int row = 0; row < rowCount; row++) {
            long offset = values[row] - base;
            groupIds[row] = Long.compareUnsigned(offset, array.length) < 0 ? array[(int) offset] - 1 : -1;
        }
    }

    /** Writes the group of each value, which the array covers, or -1. Returns whether all were found. */
    private boolean findCoveredGroups(long[] values, int rowCount, int[] groupIds) {
        int[] array = entries;
        long base = firstKey;
        int signs = 0;
        for (int row = 0; row < rowCount; row++) {
            int group = array[(int) (values[row] - base)] - 1;
            groupIds[row] = group;
            signs |= group;
        }
        return signs >= 0;
    }

    private int selectMissingRows(int[] groupIds, int rowCount) {
        if (missingRows.length < rowCount) {
            missingRows = new int[rowCount];
        }
        int[] rows = missingRows;
        int missingCount = 0;
        for (int row = 0; row < rowCount; row++) {
            rows[missingCount] = row;
            missingCount += groupIds[row] >>> 31;
        }
        return missingCount;
    }

    private void addGroups(long[] values, int missingCount, int[] groupIds, LongGroups groups) {
        int[] array = entries;
        long[] keys = groups.keys;
        int groupCount = groups.count;
        for (int index = 0; index < missingCount; index++) {
            int row = missingRows[index];
            int offset = (int) (values[row] - firstKey);
            int entry = array[offset];
            if (entry == 0) {
                keys[groupCount++] = values[row];
                entry = groupCount;
                array[offset] = entry;
            }
            groupIds[row] = entry - 1;
        }
        groups.count = groupCount;
    }

    @Override
    public long getRetainedBytes() {
        return entries.length * 4L;
    }
}
