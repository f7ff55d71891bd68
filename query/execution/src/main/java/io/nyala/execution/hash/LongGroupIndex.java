package io.nyala.execution.hash;

/** Maps integer keys to group ids. */
sealed interface LongGroupIndex permits ArrayGroupIndex, HashedGroupIndex {
    /** Adds a key that is absent. */
    void putGroup(long key, int group);

    /** Writes the group of each value, and adds the new ones to groups, which has room for rowCount > 0 more. */
    void assignGroups(long[] values, int rowCount, int[] groupIds, LongGroups groups);

    long getRetainedBytes();
}
