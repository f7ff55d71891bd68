package io.nyala.storage.read;

/**
 * The number of reads that a disk gets at once. It converges to the depth at which a read takes TARGET_NANOS: a few for one
 * hard disk, dozens for an array, and the maximum for an SSD. More would only wait inside the device, where a short query
 * cannot overtake them. See journal/cold-reads.md. Its DiskQueue's monitor guards it.
 */
final class DepthLimit {
    static final int MIN_DEPTH = 2;
    static final int MAX_DEPTH = 64;
    static final long TARGET_NANOS = 80_000_000;

    /** The target for this many reads after those of two accounts have met. It costs an array a quarter of its throughput. */
    static final int CONTENDED_READ_COUNT = 128;

    static final long CONTENDED_TARGET_NANOS = 25_000_000;

    /** The target of a single device, and of an array until this many reads have ended without contention. */
    private static final int RECOVERY_READ_COUNT = 512;

    private static final long RECOVERY_TARGET_NANOS = 40_000_000;

    private static final int INITIAL_DEPTH = 16;
    private static final double GAIN = 0.5;
    /** Bounds the effect of one outlier, such as a pause of the process. */
    private static final double MAX_LATENCY_RATIO = 4;

    private final boolean isSingleDevice;
    private double depth;
    private long uncontendedReadCount = RECOVERY_READ_COUNT;

    /** @param isSingleDevice whether the disk is known to be no array. Depth then adds no throughput to a hard disk */
    DepthLimit(boolean isSingleDevice) {
        this.isSingleDevice = isSingleDevice;
        depth = isSingleDevice ? MIN_DEPTH : INITIAL_DEPTH;
    }

    int getDepth() {
        return (int) depth;
    }

    /** Lowers the depth at once, since the queues would otherwise fill before the first slow read ends. */
    void recordContention() {
        depth = Math.max(MIN_DEPTH, depth * CONTENDED_TARGET_NANOS / getTargetNanos());
        uncontendedReadCount = 0;
    }

    /** @param runningCount the reads in progress, this one included. A fast read below the limit says nothing about it. */
    void recordRead(long elapsedNanos, int runningCount) {
        long targetNanos = getTargetNanos();
        uncontendedReadCount++;
        double change = GAIN * (1 - Math.min(MAX_LATENCY_RATIO, (double) elapsedNanos / targetNanos));
        if (change < 0 || runningCount >= getDepth()) {
            depth = Math.clamp(depth + change, MIN_DEPTH, MAX_DEPTH);
        }
    }

    private long getTargetNanos() {
        if (uncontendedReadCount < CONTENDED_READ_COUNT) {
            return CONTENDED_TARGET_NANOS;
        }
        return isSingleDevice || uncontendedReadCount < RECOVERY_READ_COUNT ? RECOVERY_TARGET_NANOS : TARGET_NANOS;
    }
}
