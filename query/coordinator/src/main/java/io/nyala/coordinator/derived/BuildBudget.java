package io.nyala.coordinator.derived;

import io.nyala.common.MonotonicClock;

/** The processor time and disk space that some sets of a worker share. Confined to the thread of the DerivedDataBuilder. */
final class BuildBudget {
    private static final double MAX_CREDIT_NANOS = 2e9;

    private final double threadShare;
    private final long limitBytes;
    private final MonotonicClock clock;
    private double creditNanos = MAX_CREDIT_NANOS;
    private long updateNanos;
    private long usedBytes;

    /** @param threadShare the build time per elapsed time */
    BuildBudget(double threadShare, long limitBytes, MonotonicClock clock) {
        this.threadShare = threadShare;
        this.limitBytes = limitBytes;
        this.clock = clock;
        updateNanos = clock.getNanos();
    }

    boolean allowsBuild() {
        long nowNanos = clock.getNanos();
        creditNanos = Math.min(MAX_CREDIT_NANOS, creditNanos + threadShare * (double) (nowNanos - updateNanos));
        updateNanos = nowNanos;
        return creditNanos > 0 && hasSpace();
    }

    boolean hasSpace() {
        return usedBytes < limitBytes;
    }

    void recordBuild(long buildNanos, long byteCount) {
        creditNanos -= (double) buildNanos;
        usedBytes += byteCount;
    }

    void setUsedBytes(long byteCount) {
        usedBytes = byteCount;
    }
}
