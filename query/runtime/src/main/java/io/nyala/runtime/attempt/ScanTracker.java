package io.nyala.runtime.attempt;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when the files of a node are also given to their other replicas. It does no I/O. Its times count from the start
 * of dispatch, without the pauses of this process. See journal/backup-scans.md.
 */
final class ScanTracker {
    /** The time of a start message and its report, and of compiling the fragments. */
    private static final double OVERHEAD_NANOS = 5_000_000;
    /** How many times longer than estimated a healthy node may take, when no peer of the attempt shows it. */
    private static final double UNCOMPARED_FACTOR = 4;

    private static final double PEER_FACTOR = 3;
    /** The scans of the last few pending nodes are cheap to repeat, and determine the attempt's latency. */
    private static final double TAIL_PEER_FACTOR = 1.5;

    private static final int TAIL_DIVISOR = 16;
    private static final double MAX_BUSY_FACTOR = 2;
    private static final double MARGIN_NANOS = 5_000_000;
    /** With more scanning nodes than this, half of them must have delivered before any is late. */
    private static final int MAX_UNCOMPARED_NODE_COUNT = 3;
    /** A first group of backup scans may meet another late node. */
    private static final int MAX_GROUP_COUNT = 2;

    private static final class Scan {
        final int nodeIndex;
        final double workNanos;
        final long sentNanos;
        long lastStartNanos;
        int groupCount;

        Scan(int nodeIndex, double workNanos, long sentNanos) {
            this.nodeIndex = nodeIndex;
            this.workNanos = workNanos;
            this.sentNanos = sentNanos;
            this.lastStartNanos = sentNanos;
        }
    }

    private final double tailFactor;
    private final double busyFactor;
    private final Map<Integer, Scan> pendingScans = new LinkedHashMap<>();
    private final DoubleArrayList deliveredNanos = new DoubleArrayList();
    private final DoubleArrayList deliveredWorkNanos = new DoubleArrayList();
    /** When the first node delivered, the coordinator included, or -1. */
    private long firstDeliveryNanos = -1;

    /** @param tailFactor 1 in an idle cluster. In a busy one more nodes are late, and repeating their work adds load */
    ScanTracker(double tailFactor) {
        this.tailFactor = tailFactor;
        this.busyFactor = Math.clamp(tailFactor / 2, 1, MAX_BUSY_FACTOR);
    }

    /** @param workNanos the estimated time of the node's replaceable fragments */
    void addScan(int nodeIndex, double workNanos, long sentNanos) {
        pendingScans.put(nodeIndex, new Scan(nodeIndex, workNanos, sentNanos));
    }

    boolean hasPendingScans() {
        return !pendingScans.isEmpty();
    }

    boolean isPending(int nodeIndex) {
        return pendingScans.containsKey(nodeIndex);
    }

    /** Records that the node itself has sent the output of its replaceable fragments. */
    void recordDelivery(int nodeIndex, long nowNanos) {
        firstDeliveryNanos = firstDeliveryNanos < 0 ? nowNanos : firstDeliveryNanos;
        Scan scan = pendingScans.remove(nodeIndex);
        if (scan != null) {
            deliveredNanos.add((double) (nowNanos - scan.sentNanos));
            deliveredWorkNanos.add(scan.workNanos);
        }
    }

    /** Records that a whole group of backup scans has sent its output. */
    void recordReplacement(int nodeIndex) {
        pendingScans.remove(nodeIndex);
    }

    /** Returns the nodes that are due for a group of backup scans, and records those groups as started. */
    List<Integer> takeLateNodes(long nowNanos) {
        int deliveredCount = deliveredNanos.size();
        boolean hasPeers = deliveredCount >= 2 && deliveredCount >= pendingScans.size();
        if (pendingScans.isEmpty() || (!hasPeers && pendingScans.size() > MAX_UNCOMPARED_NODE_COUNT)) {
            return List.of();
        }
        if (firstDeliveryNanos < 0 && pendingScans.size() > 1) {
            // If all nodes exceed the estimate, it is too low, and backup scans would only add work.
            return List.of();
        }
        double peerNanos = hasPeers ? getMedian(deliveredNanos) : 0;
        double peerWorkNanos = hasPeers ? getMedian(deliveredWorkNanos) : 0;
        boolean isTail = pendingScans.size() <= Math.max(1, deliveredCount / (TAIL_DIVISOR * tailFactor));
        double peerFactor = isTail ? TAIL_PEER_FACTOR : PEER_FACTOR * busyFactor;
        List<Integer> nodeIndexes = new ArrayList<>();
        for (Scan scan : pendingScans.values()) {
            double costNanos = scan.workNanos + OVERHEAD_NANOS;
            double timeoutNanos = hasPeers
                    ? peerFactor * peerNanos * Math.max(1, costNanos / (peerWorkNanos + OVERHEAD_NANOS))
                    : Math.max(
                            UNCOMPARED_FACTOR * busyFactor * costNanos, TAIL_PEER_FACTOR * (double) firstDeliveryNanos);
            if (scan.groupCount < MAX_GROUP_COUNT
                    && (double) (nowNanos - scan.lastStartNanos)
                            > (timeoutNanos + MARGIN_NANOS * tailFactor * tailFactor) * (1 + scan.groupCount)) {
                scan.groupCount++;
                scan.lastStartNanos = nowNanos;
                nodeIndexes.add(scan.nodeIndex);
            }
        }
        return nodeIndexes;
    }

    private static double getMedian(DoubleArrayList values) {
        double[] sortedValues = values.toDoubleArray();
        Arrays.sort(sortedValues);
        return sortedValues[sortedValues.length / 2];
    }
}
