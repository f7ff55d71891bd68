package io.nyala.storage.config;

import java.nio.file.Path;
import java.time.Duration;

/**
 * @param dataDirectory holds this worker's replicas, and belongs to the store alone
 * @param importDirectory the only directory from which IMPORT FILES reads
 * @param cacheBytes the disk space for copies of other workers' files
 * @param reservedBytes the free disk space below which new replicas are refused, so that metadata can still be written
 * @param repairDelay how long a worker may be dead before its replicas are copied elsewhere
 * @param repairBytesPerSecond the highest rate at which this worker receives repaired replicas
 * @param scrubPeriod the time within which a pass verifies all replicas of this worker
 * @param scrubInterval the pause between two passes over all replicas
 * @param compactionDelay the pause between two rounds of compaction, and the least age of a file that a round merges
 */
public record StorageConfig(
        Path dataDirectory,
        Path importDirectory,
        long cacheBytes,
        long reservedBytes,
        Duration repairDelay,
        long repairBytesPerSecond,
        Duration scrubPeriod,
        Duration scrubInterval,
        Duration compactionDelay) {
    /** The default repair rate, in bytes per second, is this times the number of disks. With 12, it is half of 10 Gbit/s. */
    public static final long REPAIR_RATE_PER_DISK = 50L << 20;

    private static final Duration DEFAULT_COMPACTION_DELAY = Duration.ofMinutes(5);

    /** Uses the default of every other setting. */
    public StorageConfig(Path dataDirectory, Path importDirectory) {
        this(
                dataDirectory,
                importDirectory,
                2L << 30,
                128L << 20,
                Duration.ofMinutes(5),
                REPAIR_RATE_PER_DISK,
                Duration.ofDays(7),
                Duration.ofHours(6),
                DEFAULT_COMPACTION_DELAY);
    }

    /** A compactionDelay above the default is the least age of every merged file, however many files a partition has. */
    public boolean allowsEarlyMerges() {
        return compactionDelay.compareTo(DEFAULT_COMPACTION_DELAY) <= 0;
    }
}
