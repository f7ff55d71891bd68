package io.nyala.storage.service;

/**
 * The state of one worker's store. The last five are totals since the process started.
 *
 * @param damagedCount the replicas that are known to be missing or corrupt, and are not yet restored
 * @param unknownCount the files that are kept because a lost history or another cluster may have committed them
 * @param mergedCount the small files that compaction has replaced
 */
public record StorageStatistics(
        long replicaCount,
        long usableBytes,
        long damagedCount,
        long unknownCount,
        long restoredCount,
        long scrubbedCount,
        long movedSetCount,
        long mergedCount,
        long deletedCount) {}
