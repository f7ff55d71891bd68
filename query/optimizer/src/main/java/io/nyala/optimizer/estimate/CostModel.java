package io.nyala.optimizer.estimate;

import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.partition.PrunedScan;
import io.nyala.optimizer.partition.ScanRanges;
import io.nyala.plan.ScanCost;
import io.nyala.plan.ShuffleSizing;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The CPU time of operators in nanoseconds, summed over all nodes. Only the ratios between the constants matter. */
public final class CostModel {
    private static final double PROBE_ROW_NANOS = 6;
    private static final double BUILD_ROW_NANOS = 18;
    private static final double BUILD_BYTE_NANOS = 0.4;
    private static final double OUTPUT_ROW_NANOS = 2;
    private static final double OUTPUT_BYTE_NANOS = 0.15;
    private static final double PAIR_NANOS = 3;
    private static final double GROUP_ROW_NANOS = 4;
    private static final double GROUP_KEY_BYTE_NANOS = 0.4;
    private static final double SORT_ROW_NANOS = 100;
    /** Weighs work on few nodes against work on many: 0 would minimize total CPU time, and 1 latency. */
    private static final double LATENCY_EXPONENT = 0.75;

    private static final double CACHE_BYTES = 1 << 20;
    private static final double CACHE_MISS_NANOS = 15;

    /** The Bloom filter of more keys, at 2 bytes each, no longer fits in the cache of a core. */
    private static final double MAX_CACHED_KEY_COUNT = 4 << 20;

    private static final double TRANSFER_ROW_NANOS = 4;
    private static final double TRANSFER_BYTE_NANOS = 1;
    private static final double SCAN_BYTE_NANOS = 0.5;

    /** One sender and receiver pair of an exchange, which carries at least one message. */
    private static final double STREAM_NANOS = 40_000;

    /** Finding, sending and indexing one key range of an exchange that is routed by file bounds. */
    private static final double ROUTED_RANGE_NANOS = 2000;

    /** How much more than a receiver of a shuffle one node may process, and what it may process in any case. */
    private static final double MAX_IMBALANCE = 1.5;

    private static final double ALWAYS_BALANCED_BYTES = 16 << 20;

    /** The set-up of a fragment on one node, and the latency of waiting for it. */
    private static final double STAGE_NANOS = 400_000;

    /** What the coordinator processes in the time that a shuffle needs to start. */
    private static final double GATHER_BYTES = 2 << 20;

    /** What the coordinator merges in the time that a receiver needs for one more stream. */
    private static final double GATHER_BYTES_PER_SENDER = 20_000;
    /** The share of a node's query memory that the rows of one broadcast build side may fill. */
    private static final double MAX_BROADCAST_MEMORY_SHARE = 0.15;

    /** The share of a scan's rows, and the maximum row count, that estimateBroadcastRisk assumes for a filter. */
    private static final double FREQUENT_VALUE_SHARE = 0.002;

    private static final double MAX_FREQUENT_VALUE_ROW_COUNT = 50_000;
    private static final int MIN_WIDE_BROADCAST_RECEIVER_COUNT = 16;

    private record RouteKey(ScanRanges receivers, @Nullable ScanRanges senders, int senderCount) {}

    private final Map<RouteKey, RouteEstimate> routeEstimates = new HashMap<>();
    private final int workerCount;
    private final double maxBroadcastBytes;

    public CostModel(PlanningContext context) {
        this.workerCount = Math.max(1, context.workerCount());
        this.maxBroadcastBytes = (double) context.nodeMemoryBytes() * MAX_BROADCAST_MEMORY_SHARE;
    }

    /** Returns the cost of a join, without its output, under its cheapest distribution. */
    public double estimateJoin(Estimate probe, Estimate build, boolean hasKeys, boolean canBroadcast) {
        if (!hasKeys) {
            double pairCost = probe.rowCount() * build.rowCount() * PAIR_NANOS;
            return estimateBroadcast(probe, build) + (canBroadcast ? pairCost : pairCost * probe.nodeCount());
        }
        return probe.rowCount() * PROBE_ROW_NANOS
                + (canBroadcast && prefersBroadcast(probe, build)
                        ? estimateBroadcast(probe, build)
                        : estimatePartitioning(probe, build));
    }

    public boolean prefersBroadcast(Estimate probe, Estimate build) {
        return fitsEveryNode(build) && estimateBroadcast(probe, build) <= estimatePartitioning(probe, build);
    }

    /**
     * Returns what a semi join with broadcast keys saves by cutting probe to result: its rows are not decoded or sent.
     *
     * @param build the rows that have the keys, and that are kept until the join itself reads them
     */
    public double estimateReductionSaving(Estimate probe, Estimate build, Estimate keys, Estimate result) {
        double savedRowCount = probe.rowCount() - result.rowCount();
        // Every node builds a table of all keys, and the scan waits for it.
        double missNanos = keys.rowCount() > MAX_CACHED_KEY_COUNT ? CACHE_MISS_NANOS : 0;
        return savedRowCount / probe.rowCount() * estimateTransfer(probe)
                + savedRowCount * (PROBE_ROW_NANOS + probe.rowBytes() * SCAN_BYTE_NANOS)
                - missNanos * (probe.rowCount() + result.rowCount() + 2 * keys.rowCount() * probe.nodeCount())
                - estimateBroadcast(probe, keys)
                - estimateMaterialization(missNanos > 0 ? build : keys);
    }

    /** Returns the cost of keeping rows for several readers, and of reading them once. */
    public double estimateMaterialization(Estimate rows) {
        return 2 * estimateOutput(rows) + 2 * estimateStage(rows.nodeCount());
    }

    public boolean canMaterialize(Estimate rows) {
        return rows.getTotalBytes() <= maxBroadcastBytes * rows.nodeCount();
    }

    /** Whether a broadcast is cheaper through the coordinator than directly from every sender to every receiver. */
    public boolean prefersRelay(Estimate rows, int senderCount, int receiverCount) {
        return estimateRelay(rows, senderCount, receiverCount) < (double) senderCount * receiverCount * STREAM_NANOS;
    }

    private double estimateRelay(Estimate rows, int senderCount, int receiverCount) {
        // The coordinator alone sends every copy, which adds latency in proportion to all of them.
        return (senderCount + receiverCount) * STREAM_NANOS
                + estimateStage(receiverCount)
                + receiverCount * estimateTransfer(rows);
    }

    public double estimateBroadcast(Estimate probe, Estimate build) {
        return estimateBroadcast(build, build.nodeCount(), probe.nodeCount());
    }

    public double estimatePartitioning(Estimate probe, Estimate build) {
        int receiverCount = estimateReceiverCount(
                probe.getTotalBytes() + build.getTotalBytes(), Math.max(probe.nodeCount(), build.nodeCount()));
        return estimateShuffle(probe, probe.nodeCount(), receiverCount)
                + estimateShuffle(build, build.nodeCount(), receiverCount)
                + estimateBuild(build);
    }

    public double estimateOutput(Estimate output) {
        return output.rowCount() * (OUTPUT_ROW_NANOS + output.rowBytes() * OUTPUT_BYTE_NANOS);
    }

    /** Returns the cost of both steps of an aggregate and the exchange between them. */
    public double estimateAggregate(Estimate input, double keyBytes, Estimate output) {
        int nodeCount = input.nodeCount();
        double rowNanos = GROUP_ROW_NANOS + keyBytes * GROUP_KEY_BYTE_NANOS;
        if (output.getTotalBytes() > CACHE_BYTES) {
            rowNanos += CACHE_MISS_NANOS;
        }
        Estimate states = estimateStates(input, output.rowCount(), output.rowBytes());
        double serialWeight = Math.pow(Math.max(1, (double) nodeCount / output.nodeCount()), LATENCY_EXPONENT);
        return input.rowCount() * rowNanos
                + (states.rowCount() * rowNanos + estimateTransfer(states)) * serialWeight
                + (double) nodeCount * output.nodeCount() * STREAM_NANOS
                + estimateStage(nodeCount);
    }

    public double estimateSort(Estimate input) {
        return estimateTransfer(input) + input.rowCount() * SORT_ROW_NANOS;
    }

    public double estimateBuild(Estimate build) {
        return build.rowCount() * (BUILD_ROW_NANOS + build.rowBytes() * BUILD_BYTE_NANOS);
    }

    /** Returns the cost of sending build to receiverCount nodes, each of which builds a hash table of it. */
    public double estimateBroadcast(Estimate build, int senderCount, int receiverCount) {
        return receiverCount * (estimateTransfer(build) + estimateBuild(build))
                + Math.min(
                        (double) senderCount * receiverCount * STREAM_NANOS,
                        estimateRelay(build, senderCount, receiverCount));
    }

    /**
     * Returns the expected excess cost of broadcasting build, if its filter on scannedRowCount rows selects a frequent value.
     * No statistic reveals such values. See journal/join-routing.md.
     */
    public double estimateBroadcastRisk(Estimate build, long scannedRowCount, int receiverCount) {
        double excessRowCount = Math.min(FREQUENT_VALUE_SHARE * (double) scannedRowCount, MAX_FREQUENT_VALUE_ROW_COUNT)
                - build.rowCount();
        if (receiverCount < MIN_WIDE_BROADCAST_RECEIVER_COUNT || excessRowCount <= 0) {
            return 0;
        }
        Estimate excess = build.withRows(excessRowCount, build.rowBytes());
        return receiverCount * (estimateTransfer(excess) + estimateBuild(excess));
    }

    public double estimateShuffle(Estimate input, int senderCount, int receiverCount) {
        return estimateTransfer(input) + (double) senderCount * receiverCount * STREAM_NANOS;
    }

    /** Caches RouteEstimate.estimateRoute, which visits every file, since several passes ask about one join. */
    public RouteEstimate estimateRoute(ScanRanges receivers, @Nullable ScanRanges senders, int senderCount) {
        return routeEstimates.computeIfAbsent(
                new RouteKey(receivers, senders, senderCount),
                _ -> RouteEstimate.estimateRoute(receivers, senders, senderCount));
    }

    /** Returns the cost of sending each row of input to the nodes whose files may hold its key. */
    public double estimateRouting(Estimate input, RouteEstimate route, int senderCount, int receiverCount) {
        return route.estimateCopyCount(receiverCount) * estimateTransfer(input)
                + Math.min(route.streamCount(), (double) senderCount * receiverCount) * STREAM_NANOS
                + route.filePairCount() * ROUTED_RANGE_NANOS;
    }

    /** Returns the most of byteCount bytes that one node can process without being slower than their shuffle. */
    public double getMaxBalancedBytes(double byteCount, int senderCount) {
        return Math.max(
                ALWAYS_BALANCED_BYTES, MAX_IMBALANCE * byteCount / estimateReceiverCount(byteCount, senderCount));
    }

    /** Returns the cost of one more fragment on nodeCount nodes. */
    public double estimateStage(int nodeCount) {
        return nodeCount * STAGE_NANOS;
    }

    public double estimateScan(PrunedScan files, double rowBytes) {
        return files.getFileCount() * ScanCost.FILE_NANOS + (double) files.getRowCount() * rowBytes * SCAN_BYTE_NANOS;
    }

    public boolean fitsEveryNode(Estimate build) {
        return build.getTotalBytes() <= maxBroadcastBytes;
    }

    public int estimateReceiverCount(double byteCount, int senderCount) {
        return Math.min(workerCount, ShuffleSizing.getReceiverCount((long) byteCount, senderCount));
    }

    public int estimateScanNodeCount(long fileCount) {
        return Math.clamp(fileCount, 1, workerCount);
    }

    /** Returns the partial states that the nodes of input produce for groupCount groups. */
    public static Estimate estimateStates(Estimate input, double groupCount, double rowBytes) {
        return input.withRows(Math.min(input.rowCount(), groupCount * input.nodeCount()), rowBytes);
    }

    /** A join runs where its larger input is, or on about as many nodes if it is shuffled. */
    public static int estimateJoinNodeCount(Estimate left, Estimate right) {
        return (left.getTotalBytes() >= right.getTotalBytes() ? left : right).nodeCount();
    }

    int estimateMergingNodeCount(Estimate states) {
        return prefersGather(states.getTotalBytes(), states.nodeCount())
                ? 1
                : estimateReceiverCount(states.getTotalBytes(), states.nodeCount());
    }

    /** Whether the coordinator processes byteCount bytes sooner than a shuffle delivers them to other nodes. */
    public boolean prefersGather(double byteCount, int senderCount) {
        return byteCount <= GATHER_BYTES + senderCount * GATHER_BYTES_PER_SENDER;
    }

    private double estimateTransfer(Estimate input) {
        return input.rowCount() * (TRANSFER_ROW_NANOS + input.rowBytes() * TRANSFER_BYTE_NANOS);
    }
}
