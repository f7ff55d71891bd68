package io.nyala.benchmark.disk;

/** The emulated disks of one worker. */
enum DiskModel {
    /** A RAID 0 of hard disks. */
    HDD(12, 1, 8_000_000, 180_000_000, 4 << 20),
    /** The same disks, with each file on one of them. */
    HDD_CONCATENATED(12, 1, 8_000_000, 180_000_000, 1L << 40),
    SSD(4, 32, 200_000, 2_000_000_000, 4 << 20);

    final int diskCount;
    final int queueDepth;
    final long seekNanos;
    final long bytesPerSecond;
    final long stripeBytes;

    DiskModel(int diskCount, int queueDepth, long seekNanos, long bytesPerSecond, long stripeBytes) {
        this.diskCount = diskCount;
        this.queueDepth = queueDepth;
        this.seekNanos = seekNanos;
        this.bytesPerSecond = bytesPerSecond;
        this.stripeBytes = stripeBytes;
    }

    /** Returns the time of seekCount seeks and byteCount bytes that are spread evenly over all disks. */
    double computeRooflineMillis(double seekCount, double byteCount) {
        double seekMillis = seekCount * (double) seekNanos / 1e6;
        double transferMillis = 1e3 * byteCount / (double) bytesPerSecond;
        return (queueDepth == 1 ? seekMillis + transferMillis : Math.max(seekMillis / queueDepth, transferMillis))
                / diskCount;
    }
}
