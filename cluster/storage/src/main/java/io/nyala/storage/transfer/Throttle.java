package io.nyala.storage.transfer;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.time.Duration;

/** Limits the rate of background I/O by making its threads sleep. Thread-safe. */
public final class Throttle {
    public static final Throttle UNLIMITED = new Throttle(Long.MAX_VALUE);

    /** The cost of a file beyond its bytes, which also bounds the rate for tiny files. */
    public static final long FILE_OVERHEAD_BYTES = 64 * 1024;

    /** Shorter waits accumulate, because waking a thread costs more than reading a small file. */
    private static final long MIN_WAIT_NANOS = Duration.ofMillis(250).toNanos();

    private final long bytesPerSecond;
    private final long minCostBytes;

    @GuardedBy("this")
    private long nextFreeNanos = System.nanoTime();

    public Throttle(long bytesPerSecond) {
        this(bytesPerSecond, FILE_OVERHEAD_BYTES);
    }

    public Throttle(long bytesPerSecond, long minCostBytes) {
        this.minCostBytes = minCostBytes;
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Waits once earlier calls exceed the rate by MIN_WAIT_NANOS. A call costs at least minCostBytes. */
    public void acquireBytes(long byteCount) {
        long waitNanos;
        synchronized (this) {
            long nowNanos = System.nanoTime();
            waitNanos = Math.max(0, nextFreeNanos - nowNanos);
            nextFreeNanos = nowNanos + waitNanos + (long) (Math.max(byteCount, minCostBytes) * 1e9 / bytesPerSecond);
        }
        if (waitNanos >= MIN_WAIT_NANOS) {
            sleepFor(Duration.ofNanos(waitNanos));
        }
    }

    public static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new NyalaException(SqlState.ADMIN_SHUTDOWN, "the worker is stopping", e);
        }
    }
}
