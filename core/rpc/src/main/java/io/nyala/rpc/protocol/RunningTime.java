package io.nyala.rpc.protocol;

import io.nyala.common.MonotonicClock;
import java.time.Duration;

/** The own-pause rule: measures the time between periodic ticks, counting only the time that this process ran. */
public final class RunningTime {
    private final MonotonicClock clock;
    private final long maxStepNanos;
    private long lastTickNanos;

    /** A step longer than maxStep means that this process was paused, and counts as maxStep. */
    public RunningTime(MonotonicClock clock, Duration maxStep) {
        this.clock = clock;
        this.maxStepNanos = maxStep.toNanos();
        this.lastTickNanos = clock.getNanos();
    }

    /** Returns the running time since the previous call. */
    public long takeStepNanos() {
        long nowNanos = clock.getNanos();
        long stepNanos = Math.min(nowNanos - lastTickNanos, maxStepNanos);
        lastTickNanos = nowNanos;
        return stepNanos;
    }
}
