package io.nyala.runtime.attempt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;

/**
 * Decides which nodes delay an attempt. It does no I/O. Its times count from the start of dispatch, and the caller
 * leaves out the time during which this process was paused. Node 0, the coordinator, is never late.
 */
final class LatenessDetector {
    private static final long MIN_LATENESS_NANOS = 300_000_000;
    private static final long PROBE_DELAY_NANOS = 120_000_000;
    private static final long PROBE_TIMEOUT_NANOS = 200_000_000;
    private static final long FLAGGED_PROBE_TIMEOUT_NANOS = 50_000_000;
    /** While reports keep arriving nobody is probed, since probes would compete with them. */
    private static final long QUIET_NANOS = 40_000_000;

    private static final double TOLERATED_WORK_SHARE = 0.2;
    private static final int PEER_TIME_FACTOR = 3;
    private static final int MIN_PEER_COUNT = 2;
    private static final int MAX_LATE_SHARE_DIVISOR = 20;

    /** @param isConfirmed whether enough peers finished for the fault to be the nodes' and not the coordinator's */
    record LateNodes(List<Integer> nodeIndexes, boolean isConfirmed) {}

    private static final class Node {
        double workNanos;
        long scanEndNanos = -1;
        long probeSentNanos = -1;
        long nextProbeNanos = PROBE_DELAY_NANOS;
        long starvedNanos;
        long exemptUntilNanos;
        boolean isFinished;
    }

    private final List<Node> nodes = new ArrayList<>();
    /** A second attempt repeats all the work, so a large query tolerates more lateness. */
    private final long toleranceNanos;

    private long lastReportNanos;

    /** @param workNanos the estimated scan time of each node */
    LatenessDetector(double[] workNanos) {
        toleranceNanos = (long) (Arrays.stream(workNanos).sum() * TOLERATED_WORK_SHARE);
        for (double work : workNanos) {
            Node node = new Node();
            node.workNanos = work;
            nodes.add(node);
        }
    }

    void recordFinish(int nodeIndex, long nowNanos) {
        recordProgress(nodeIndex, nowNanos, true, 0);
        nodes.get(nodeIndex).isFinished = true;
        lastReportNanos = nowNanos;
    }

    /** Records that backup scans have sent the node's output. If a receiver still needs the node, it is late again. */
    void recordReplacement(int nodeIndex, long nowNanos) {
        nodes.get(nodeIndex).exemptUntilNanos = nowNanos + PROBE_TIMEOUT_NANOS + toleranceNanos;
    }

    /** Records the answer to a probe. Probes of a responsive node thin out as the attempt gets older. */
    void recordProgress(int nodeIndex, long nowNanos, boolean areScansFinished, long starvedNanos) {
        Node node = nodes.get(nodeIndex);
        node.probeSentNanos = -1;
        node.nextProbeNanos = nowNanos + Math.clamp(nowNanos / 2, PROBE_DELAY_NANOS, 1_000_000_000L);
        node.starvedNanos = starvedNanos;
        if (areScansFinished && node.scanEndNanos < 0) {
            node.scanEndNanos = nowNanos;
        }
    }

    /** Returns the nodes to probe now, and records the probes as sent. */
    List<Integer> takeDueProbes(long nowNanos) {
        List<Integer> nodeIndexes = new ArrayList<>();
        for (int nodeIndex = 1; nodeIndex < nodes.size() && nowNanos - lastReportNanos >= QUIET_NANOS; nodeIndex++) {
            Node node = nodes.get(nodeIndex);
            if (!node.isFinished && node.probeSentNanos < 0 && nowNanos >= node.nextProbeNanos) {
                node.probeSentNanos = nowNanos;
                nodeIndexes.add(nodeIndex);
            }
        }
        return nodeIndexes;
    }

    /**
     * Names no node if many are slow, which is overload. Silent nodes may be as many as a rack.
     *
     * @param isFlagged whether the membership view marks a node as slow or suspect, which shortens its probe's timeout
     * @param hasCostlyRows whether a node's rows explain its time, so that another attempt would take as long
     */
    LateNodes findLateNodes(long nowNanos, IntPredicate isFlagged, IntPredicate hasCostlyRows) {
        if (nowNanos < PROBE_DELAY_NANOS) {
            return new LateNodes(List.of(), false);
        }
        List<Node> scanners =
                nodes.stream().skip(1).filter(node -> node.workNanos > 0).toList();
        List<Node> finishedPeers =
                scanners.stream().filter(node -> node.scanEndNanos >= 0).toList();
        int maxLateCount = Math.max(2, nodes.size() / MAX_LATE_SHARE_DIVISOR);
        boolean hasPeers = finishedPeers.size() >= MIN_PEER_COUNT
                && scanners.size() - finishedPeers.size() <= Math.min(maxLateCount, finishedPeers.size());
        double peerEndNanos = getMedian(finishedPeers, node -> (double) node.scanEndNanos);
        double peerWorkNanos = getMedian(finishedPeers, node -> node.workNanos);
        List<Integer> silentIndexes = new ArrayList<>();
        List<Integer> slowIndexes = new ArrayList<>();
        for (int nodeIndex = 1; nodeIndex < nodes.size(); nodeIndex++) {
            Node node = nodes.get(nodeIndex);
            if (node.isFinished || nowNanos < node.exemptUntilNanos) {
                continue;
            }
            if (node.probeSentNanos >= 0
                    && nowNanos - node.probeSentNanos
                            >= (isFlagged.test(nodeIndex)
                                    ? FLAGGED_PROBE_TIMEOUT_NANOS
                                    : PROBE_TIMEOUT_NANOS + toleranceNanos)) {
                silentIndexes.add(nodeIndex);
            } else if (node.workNanos > 0 && node.scanEndNanos < 0) {
                double expectedNanos = peerEndNanos * Math.max(1, node.workNanos / peerWorkNanos);
                boolean isBehindPeers = hasPeers
                        && (double) nowNanos
                                >= Math.max(
                                        expectedNanos + (double) (MIN_LATENESS_NANOS + toleranceNanos),
                                        expectedNanos * PEER_TIME_FACTOR);
                boolean isStarved = scanners.size() <= MIN_PEER_COUNT
                        && node.starvedNanos >= Math.max(MIN_LATENESS_NANOS, nowNanos / 2);
                if ((isBehindPeers && !hasCostlyRows.test(nodeIndex)) || isStarved) {
                    slowIndexes.add(nodeIndex);
                }
            }
        }
        // A silent node also stalls the nodes that exchange rows with it, so only silent nodes are named if there are
        // any.
        List<Integer> lateIndexes = silentIndexes.isEmpty() ? slowIndexes : silentIndexes;
        boolean isConfirmed =
                hasPeers || nodes.size() - 1 - silentIndexes.size() > Math.max(MIN_PEER_COUNT, silentIndexes.size());
        boolean isFew = lateIndexes.size() <= maxLateCount
                || (!silentIndexes.isEmpty() && 2 * silentIndexes.size() < nodes.size());
        return new LateNodes(isFew ? lateIndexes : List.of(), isConfirmed);
    }

    private static double getMedian(List<Node> sample, ToDoubleFunction<Node> property) {
        return sample.stream()
                .mapToDouble(property)
                .sorted()
                .skip(sample.size() / 2)
                .findFirst()
                .orElse(1);
    }
}
