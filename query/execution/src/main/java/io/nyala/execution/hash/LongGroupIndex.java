package io.nyala.execution.hash;

/**
 * Maps integer keys to group ids. A batch is looked up in two passes. The first has no unpredictable branch, so that its
 * cache misses overlap, and lists the rows that it could not resolve for the second.
 */
sealed interface LongGroupIndex permits ArrayGroupIndex, HashedGroupIndex {
    /** Adds a key that is absent. */
    void putGroup(long key, int group);

    /** @param missingRows scratch space for rowCount entries */
    void assignGroups(long[] values, int rowCount, int[] groupIds, int[] missingRows, LongGroups groups);

    long getRetainedBytes();
}
