package io.nyala.worker;

import io.nyala.rpc.Registration;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches the disk while a write's fragments that store no file are idle. They may be waiting to spill or to cache a file,
 * whereas those that still compute do not need the disk. Confined to the control loop.
 */
final class IdleWatch implements Registration {
    static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    /** It exceeds the time for which a writer that waits for stalled targets holds its senders back. */
    static final int IDLE_SAMPLE_COUNT = 25;

    private final Supplier<Registration> watchStarter;
    private @Nullable Registration watch;
    private long lastCpuNanos;
    private int idleCount;

    IdleWatch(Supplier<Registration> watchStarter) {
        this.watchStarter = watchStarter;
    }

    /** Call every SAMPLE_INTERVAL with the processor time that the fragments have used. */
    void recordSample(long cpuNanos) {
        if (cpuNanos != lastCpuNanos) {
            lastCpuNanos = cpuNanos;
            idleCount = 0;
            close();
        } else if (++idleCount == IDLE_SAMPLE_COUNT) {
            watch = watchStarter.get();
        }
    }

    @Override
    public void close() {
        if (watch != null) {
            watch.close();
            watch = null;
        }
    }
}
