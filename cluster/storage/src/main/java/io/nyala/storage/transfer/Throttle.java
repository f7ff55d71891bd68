package io.nyala.storage.transfer;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Limits the rate of background I/O by making its threads sleep. Thread-safe. */
public final class Throttle {
    public static final Throttle UNLIMITED = new Throttle(Long.MAX_VALUE);

    /** The cost of a file beyond its bytes, which also bounds the rate for tiny files. */
    public static final long FILE_OVERHEAD_BYTES = 64 * 1024;

    private final LongSupplier bytesPerSecond;
    private final long minCostBytes;
    private final long burstNanos;

    @GuardedBy("this")
    private long nextFreeNanos = System.nanoTime();

    /** For work that runs on idle workers too, where waking a thread costs more than reading a small file. */
    public Throttle(long bytesPerSecond) {
        this(() -> bytesPerSecond, FILE_OVERHEAD_BYTES, Duration.ofMillis(250));
    }

    /** @param burst shorter waits accumulate */
    Throttle(LongSupplier bytesPerSecond, long minCostBytes, Duration burst) {
        this.minCostBytes = minCostBytes;
        this.bytesPerSecond = bytesPerSecond;
        burstNanos = burst.toNanos();
    }

    /** Waits once earlier calls exceed the rate by the burst. A call costs at least minCostBytes. */
    public void acquireBytes(long byteCount) {
        acquireBytes(byteCount, Long.MAX_VALUE);
    }

    /** Exceeds the rate where that is needed to return within maxWaitNanos. */
    void acquireBytes(long byteCount, long maxWaitNanos) {
        long costNanos = (long) (Math.max(byteCount, minCostBytes) * 1e9 / bytesPerSecond.getAsLong());
        long waitNanos;
        synchronized (this) {
            long nowNanos = System.nanoTime();
            waitNanos = Math.clamp(nextFreeNanos - nowNanos, 0, maxWaitNanos);
            nextFreeNanos = nowNanos + waitNanos + costNanos;
        }
        if (waitNanos >= burstNanos) {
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
