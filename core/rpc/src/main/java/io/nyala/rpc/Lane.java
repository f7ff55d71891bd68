package io.nyala.rpc;

/** A class of traffic. Each lane has its own connections, and CONTROL also has its own event loop. */
public enum Lane {
    /** Small messages whose latency matters: heartbeats, topics, starts, cancels, fence polls. */
    CONTROL(Integer.MAX_VALUE),
    /** Rows and small files. A worker with few enough peers opens these connections ahead of need, and keeps them. */
    DATA(320),
    /** Other files, and manifests. */
    BULK(0);

    private static final int MAX_CONTROL_BYTES = 64 << 10;
    private static final int MAX_SMALL_TRANSFER_BYTES = 512 << 10;

    private final int maxIdleConnectionCount;

    Lane(int maxIdleConnectionCount) {
        this.maxIdleConnectionCount = maxIdleConnectionCount;
    }

    /** Returns the number of outbound connections above which a process closes idle ones. */
    public int getMaxIdleConnectionCount() {
        return maxIdleConnectionCount;
    }

    /** Returns the lane of a control message that is sometimes large enough to delay the others. */
    public static Lane selectBySize(int sizeBytes) {
        return sizeBytes > MAX_CONTROL_BYTES ? BULK : CONTROL;
    }

    /**
     * Returns the lane of a transfer between workers for which a statement waits. A small one costs less than the handshake of a
     * BULK connection, and all workers may start one with the same peer after a commit. See journal/small-transfers.md.
     */
    public static Lane selectForTransfer(long sizeBytes) {
        return sizeBytes > MAX_SMALL_TRANSFER_BYTES ? BULK : DATA;
    }
}
