package io.nyala.runtime.attempt;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Decides when the files of a node are also given to their other replicas. A pending node has a first deadline, and further
 * ones at doubling intervals. It does no I/O. Its times count from the start of dispatch, without the pauses of this process.
 * See journal/backup-scans.md.
 */
final class ScanTracker {
    /** The time of a start message and its report, and of compiling the fragments. */
    private static final double OVERHEAD_NANOS = 5_000_000;

    private static final double MARGIN_NANOS = 3_000_000;

    /** The multiple of the peers' median time at which a node is late, once only one in TAIL_DIVISOR is pending. */
    private static final double TAIL_FACTOR = 1.3;

    private static final int TAIL_DIVISOR = 10;

    /** The same once half have delivered, for faults of more than a tenth of the nodes. */
    private static final double MAJORITY_FACTOR = 3;

    /** Without a median, up to this many pending nodes are compared with their estimates and with the first delivery. */
    private static final int MAX_UNCOMPARED_NODE_COUNT = 3;

    private static final double ESTIMATE_FACTOR = 4;
    private static final double FIRST_DELIVERY_FACTOR = 1.5;

    /** @param isSilent whether the node has answered no probe since its previous deadline */
    record LateNode(int nodeIndex, boolean isSilent) {}

    private static final class Scan {
        final int nodeIndex;
        final double workNanos;
        final long sentNanos;
        long lastDeadlineNanos;
        int deadlineCount;
        boolean awaitsAnswer;

        Scan(int nodeIndex, double workNanos, long sentNanos) {
            this.nodeIndex = nodeIndex;
            this.workNanos = workNanos;
            this.sentNanos = sentNanos;
            this.lastDeadlineNanos = sentNanos;
        }
    }

    private final Map<Integer, Scan> pendingScans = new LinkedHashMap<>();
    private final BitSet undeliveredIndexes = new BitSet();
    private final DoubleArrayList deliveredNanos = new DoubleArrayList();
    private final DoubleArrayList deliveredWorkNanos = new DoubleArrayList();
    /** When the first node delivered, the coordinator included, or -1. */
    private long firstDeliveryNanos = -1;

    /** @param workNanos the estimated time of the node's replaceable fragments */
    void addScan(int nodeIndex, double workNanos, long sentNanos) {
        undeliveredIndexes.set(nodeIndex);
        pendingScans.put(nodeIndex, new Scan(nodeIndex, workNanos, sentNanos));
    }

    /** Returns the nodes that have not sent their output themselves, also those that backup scans have replaced. */
    IntStream streamUndeliveredIndexes() {
        return undeliveredIndexes.stream();
    }

    /** Records that the node itself has sent the output of its replaceable fragments. */
    void recordDelivery(int nodeIndex, long nowNanos) {
        firstDeliveryNanos = firstDeliveryNanos < 0 ? nowNanos : firstDeliveryNanos;
        undeliveredIndexes.clear(nodeIndex);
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

    /** Records the node's answer to a probe. */
    void recordAnswer(int nodeIndex) {
        Scan scan = pendingScans.get(nodeIndex);
        if (scan != null) {
            scan.awaitsAnswer = false;
        }
    }

    /** Returns the nodes that have reached a deadline, and sets their next ones. The caller probes them. */
    List<LateNode> takeLateNodes(long nowNanos) {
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
        boolean isTail = pendingScans.size() <= Math.ceilDiv(deliveredCount + pendingScans.size(), TAIL_DIVISOR);
        double peerFactor = isTail ? TAIL_FACTOR : MAJORITY_FACTOR;
        List<LateNode> lateNodes = new ArrayList<>();
        for (Scan scan : pendingScans.values()) {
            double costNanos = scan.workNanos + OVERHEAD_NANOS;
            double timeoutNanos = hasPeers
                    ? peerFactor * peerNanos * Math.max(1, costNanos / (peerWorkNanos + OVERHEAD_NANOS))
                    : Math.max(ESTIMATE_FACTOR * costNanos, FIRST_DELIVERY_FACTOR * (double) firstDeliveryNanos);
            if ((double) (nowNanos - scan.lastDeadlineNanos)
                    > Math.scalb(timeoutNanos + MARGIN_NANOS, scan.deadlineCount)) {
                lateNodes.add(new LateNode(scan.nodeIndex, scan.awaitsAnswer));
                scan.deadlineCount++;
                scan.lastDeadlineNanos = nowNanos;
                scan.awaitsAnswer = true;
            }
        }
        return lateNodes;
    }

    private static double getMedian(DoubleArrayList values) {
        double[] sortedValues = values.toDoubleArray();
        Arrays.sort(sortedValues);
        return sortedValues[sortedValues.length / 2];
    }
}
