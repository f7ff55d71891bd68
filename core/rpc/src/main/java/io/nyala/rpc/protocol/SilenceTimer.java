package io.nyala.rpc.protocol;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Decides when a watched connection is pinged and when it is closed. Confined to the connection's event loop. */
public final class SilenceTimer {
    private static final int PINGS_PER_TIMEOUT = 7;
    private static final int TICKS_PER_TIMEOUT = 14;

    /** What the connection does after a tick. */
    public enum Action {
        WAIT,
        PING,
        CLOSE
    }

    private final long timeoutNanos;
    /** Negative until the first tick after a reset, because part of that tick's step preceded the reset. */
    private volatile long silentNanos;

    private int pingCount;

    public SilenceTimer(Duration timeout) {
        this.timeoutNanos = timeout.toNanos();
    }

    public static Duration getTickInterval(Duration timeout) {
        return timeout.dividedBy(TICKS_PER_TIMEOUT);
    }

    /** Call when bytes arrive, and when the connection is no longer watched. */
    public void resetSilence() {
        silentNanos = -1;
        pingCount = 0;
    }

    /** The step comes from a RunningTime. */
    public Action addSilence(long stepNanos) {
        long previousNanos = silentNanos;
        silentNanos = previousNanos < 0 ? 0 : previousNanos + stepNanos;
        if (silentNanos >= timeoutNanos) {
            return Action.CLOSE;
        }
        if (silentNanos < (pingCount + 1) * getPingIntervalNanos()) {
            return Action.WAIT;
        }
        pingCount++;
        return Action.PING;
    }

    /** Any thread may call this. */
    public long getSilentNanos() {
        return Math.max(0, silentNanos);
    }

    public long getPingIntervalNanos() {
        return timeoutNanos / PINGS_PER_TIMEOUT;
    }

    public String describeTimeout() {
        return "no response for " + TimeUnit.NANOSECONDS.toMillis(timeoutNanos) + " ms";
    }
}
