package io.nyala.execution;

import io.nyala.execution.buffer.SpillableRows;
import java.util.List;
import java.util.Map;

/**
 * The work of one query attempt on one node.
 *
 * @param cpuNanos the processor time of its tasks
 * @param queuedNanos the time that it waited for a first pool thread, plus the time that each of its threads was descheduled
 * @param starvedNanos the elapsed time in which it had a runnable task but less than one processor
 * @param scannedRowCount the rows that table scans have emitted
 */
public record ExecutionStatistics(
        long cpuNanos,
        long queuedNanos,
        long starvedNanos,
        long peakMemoryBytes,
        long scannedRowCount,
        List<FragmentStatistics> fragments) {

    /** Returns the bytes that the operators have written to spill files. */
    public long getSpilledBytes() {
        return sumCounter(SpillableRows.SPILLED_BYTES_COUNTER);
    }

    public long sumCounter(String counterName) {
        long sum = 0;
        for (FragmentStatistics fragment : fragments) {
            for (OperatorStatistics operator : fragment.operators()) {
                sum += operator.counters().getOrDefault(counterName, 0L);
            }
        }
        return sum;
    }

    /**
     * Times count from ExecutionEngine.startQuery, and are 0 until the event has happened.
     *
     * @param instanceCount the greatest number of tasks of one pipeline that have read a row
     * @param startNanos when the last of several such tasks read its first row, or else when the fragment had been compiled
     * @param operators one entry per plan node, in pre-order: a node, then each of getInputs()
     */
    public record FragmentStatistics(
            int fragmentId, int instanceCount, long startNanos, long endNanos, List<OperatorStatistics> operators) {}

    /** @param outputBytes the size of the output with 8 bytes per number, estimated from a sample of the strings */
    public record OperatorStatistics(
            long outputRowCount, long outputBytes, long cpuNanos, Map<String, Long> counters) {}
}
