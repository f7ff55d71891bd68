package io.nyala.plan;

/** The number of nodes that receive a shuffle. The cost model and the scheduler share it. See journal/scheduling.md. */
public final class ShuffleSizing {
    /** Each stream has a fixed cost, so the share of a receiver grows with the senders. */
    private static final long BYTES_PER_SENDER = 1 << 20;

    private static final long MIN_BYTES_PER_RECEIVER = 8 << 20;
    private static final long MAX_BYTES_PER_RECEIVER = 32 << 20;

    /** Streams grow as senders times receivers, so a shuffle goes wider than this only to fit in memory. */
    private static final int WIDE_RECEIVER_COUNT = 20;

    private static final long WIDE_BYTES_PER_RECEIVER = 64 << 20;

    private ShuffleSizing() {}

    /** Returns at least 1. The caller limits the result to the number of workers. */
    public static int getReceiverCount(long byteCount, int senderCount) {
        long bytesPerReceiver =
                Math.clamp(senderCount * BYTES_PER_SENDER, MIN_BYTES_PER_RECEIVER, MAX_BYTES_PER_RECEIVER);
        long receiverCount = Math.max(
                Math.min(Math.ceilDiv(byteCount, bytesPerReceiver), WIDE_RECEIVER_COUNT),
                byteCount / WIDE_BYTES_PER_RECEIVER);
        return Math.clamp(receiverCount, 1, Integer.MAX_VALUE);
    }
}
