package io.nyala.runtime.attempt;

import io.nyala.worker.proto.NodeStatistics;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The processor time that the nodes of one attempt have reported. It tells a slow worker from one whose rows are costly,
 * and would take as long on any other. Confined to the query's event queue. See journal/backup-scans.md.
 */
final class CpuSamples {
    private static final int PEER_CPU_FACTOR = 2;

    private final double[] estimatedNanos;
    private final long[] cpuNanos;
    private final long[] elapsedNanos;
    private final BitSet finishedIndexes = new BitSet();

    /** @param estimatedNanos the estimated processor time of each node's scans */
    CpuSamples(double[] estimatedNanos) {
        this.estimatedNanos = estimatedNanos;
        cpuNanos = new long[estimatedNanos.length];
        elapsedNanos = new long[estimatedNanos.length];
    }

    void recordSample(int nodeIndex, NodeStatistics statistics, boolean isFinal) {
        cpuNanos[nodeIndex] = statistics.getCpuNanos();
        elapsedNanos[nodeIndex] = statistics.getElapsedNanos();
        finishedIndexes.set(nodeIndex, isFinal && estimatedNanos[nodeIndex] > 0);
    }

    long getCpuNanos(int nodeIndex) {
        return cpuNanos[nodeIndex];
    }

    /** Whether the node has had at least half a processor, and has used much more time than finished nodes needed for its share. */
    boolean hasCostlyRows(int nodeIndex) {
        if (cpuNanos[nodeIndex] == 0 || 2 * cpuNanos[nodeIndex] < elapsedNanos[nodeIndex]) {
            return false;
        }
        double[] ratios = finishedIndexes.stream()
                .mapToDouble(index -> (double) cpuNanos[index] / estimatedNanos[index])
                .toArray();
        Arrays.sort(ratios);
        double cpuPerEstimate = ratios.length == 0 ? 1 : ratios[ratios.length / 2];
        return (double) cpuNanos[nodeIndex] > PEER_CPU_FACTOR * cpuPerEstimate * estimatedNanos[nodeIndex];
    }
}
