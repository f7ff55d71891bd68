package io.nyala.execution.pipeline;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The running totals of one plan node over all its instances. Thread-safe. */
public final class NodeStatistics {
    private final AtomicLong outputRowCount = new AtomicLong();
    private final AtomicLong outputBytes = new AtomicLong();
    private final AtomicLong cpuNanos;
    private final Map<String, Long> counters = new ConcurrentHashMap<>();

    private volatile long maxRowCount = Long.MAX_VALUE;
    private volatile int limitIndex;

    public NodeStatistics() {
        this(new AtomicLong());
    }

    private NodeStatistics(AtomicLong cpuNanos) {
        this.cpuNanos = cpuNanos;
    }

    /** Returns the statistics of an internal step, whose time counts for this node and whose rows do not. */
    public NodeStatistics createTimeOnlyView() {
        return new NodeStatistics(cpuNanos);
    }

    /** Makes recordOutput throw a PlanAssumptionException with newLimitIndex beyond newMaxRowCount rows. */
    public void limitOutput(long newMaxRowCount, int newLimitIndex) {
        limitIndex = newLimitIndex;
        maxRowCount = newMaxRowCount;
    }

    public void recordOutput(long rowCount, long byteCount) {
        outputBytes.addAndGet(byteCount);
        if (outputRowCount.addAndGet(rowCount) > maxRowCount) {
            throw PlanAssumptionException.ofRowLimit(limitIndex);
        }
    }

    public void addCpuNanos(long elapsedNanos) {
        cpuNanos.addAndGet(elapsedNanos);
    }

    public void addToCounter(String name, long increment) {
        counters.merge(name, increment, Long::sum);
    }

    public long getOutputRowCount() {
        return outputRowCount.get();
    }

    public long getOutputBytes() {
        return outputBytes.get();
    }

    public long getCpuNanos() {
        return cpuNanos.get();
    }

    public Map<String, Long> getCounters() {
        return Map.copyOf(counters);
    }
}
