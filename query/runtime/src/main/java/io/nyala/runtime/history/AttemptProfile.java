package io.nyala.runtime.history;

import io.nyala.execution.buffer.SpillableRows;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanPrinter;
import io.nyala.runtime.proto.QueryInfo;
import io.nyala.worker.proto.FragmentProfile;
import io.nyala.worker.proto.NodeStatistics;
import io.nyala.worker.proto.OperatorProfile;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where the time of an attempt went. As plan annotations, it is the body of EXPLAIN ANALYZE.
 *
 * @param nodes the participants that have reported
 * @param backupRowCount the rows of backup scans beyond those that the replaced nodes have reported
 * @param backedUpNames the workers whose files backup scans have read. Their own scans may have ended early
 */
public record AttemptProfile(
        int nodeCount,
        long dispatchNanos,
        long executionNanos,
        List<NodeProfile> nodes,
        int backupScanCount,
        long backupCpuNanos,
        long backupByteCount,
        long backupRowCount,
        Set<String> backedUpNames)
        implements PlanPrinter.Annotations {
    /**
     * @param arrivalNanos when the node received its start message, from the start of dispatch. It includes the
     *     report's way back, so it is an upper bound
     */
    public record NodeProfile(String workerName, long arrivalNanos, NodeStatistics statistics) {
        /** Returns the time of this report for a fragment that has not finished. */
        public long getEndNanos(FragmentProfile fragment) {
            return arrivalNanos + (fragment.getEndNanos() > 0 ? fragment.getEndNanos() : statistics.getElapsedNanos());
        }

        long getStartNanos() {
            return arrivalNanos + statistics.getLastStartNanos();
        }

        long getScanEndNanos() {
            return arrivalNanos + statistics.getScanEndNanos();
        }
    }

    /** The profile of a statement that ran no attempt. */
    public static final AttemptProfile EMPTY = new AttemptProfile(0, 0, 0, List.of(), 0, 0, 0, 0, Set.of());

    public long getMaxStarvedNanos() {
        return nodes.stream()
                .mapToLong(node -> node.statistics().getStarvedNanos())
                .max()
                .orElse(0);
    }

    public long sumCpuNanos() {
        return backupCpuNanos
                + nodes.stream()
                        .mapToLong(node -> node.statistics().getCpuNanos())
                        .sum();
    }

    /** Adds the totals to the query's row of system.queries. */
    public QueryInfo.Builder addTotals(QueryInfo.Builder info) {
        info.setNodeCount(nodeCount)
                .setBackupScanCount(backupScanCount)
                .setDispatchNanos(dispatchNanos)
                .setExecutionNanos(executionNanos)
                .setFirstInstanceStartNanos(nodes.stream()
                        .mapToLong(NodeProfile::getStartNanos)
                        .min()
                        .orElse(0));
        return replaceTotals(EMPTY, info);
    }

    /** Updates info, which has the totals of previous, an earlier profile of the same attempt. */
    QueryInfo.Builder replaceTotals(AttemptProfile previous, QueryInfo.Builder info) {
        info.setCpuNanos(info.getCpuNanos() + backupCpuNanos - previous.backupCpuNanos)
                .setScannedByteCount(info.getScannedByteCount() + backupByteCount - previous.backupByteCount)
                .setScannedRowCount(info.getScannedRowCount() + backupRowCount - previous.backupRowCount);
        Set<NodeProfile> replacedNodes = Collections.newSetFromMap(new IdentityHashMap<>(previous.nodes.size()));
        replacedNodes.addAll(previous.nodes);
        for (NodeProfile node : nodes) {
            if (!replacedNodes.remove(node)) {
                addSums(node.statistics(), 1, info)
                        .setPeakMemoryBytes(Math.max(
                                info.getPeakMemoryBytes(), node.statistics().getPeakMemoryBytes()))
                        .setLastInstanceStartNanos(Math.max(info.getLastInstanceStartNanos(), node.getStartNanos()));
                if (node.getScanEndNanos() > info.getSlowestNodeNanos()) {
                    info.setSlowestNodeName(node.workerName()).setSlowestNodeNanos(node.getScanEndNanos());
                }
            }
        }
        replacedNodes.forEach(node -> addSums(node.statistics(), -1, info));
        return info;
    }

    private static QueryInfo.Builder addSums(NodeStatistics statistics, int sign, QueryInfo.Builder info) {
        return info.setInstanceCount(info.getInstanceCount() + sign * statistics.getInstanceCount())
                .setCpuNanos(info.getCpuNanos() + sign * statistics.getCpuNanos())
                .setScannedRowCount(info.getScannedRowCount() + sign * statistics.getScannedRowCount())
                .setScannedByteCount(info.getScannedByteCount() + sign * statistics.getScannedByteCount())
                .setCachedFileCount(info.getCachedFileCount() + sign * statistics.getCachedFileCount())
                .setSpilledByteCount(info.getSpilledByteCount()
                        + sign * sumCounter(statistics, SpillableRows.SPILLED_BYTES_COUNTER));
    }

    @Override
    public String describeFragment(Fragment fragment) {
        int reportedNodeCount = 0;
        int instanceCount = 0;
        long lastEndNanos = 0;
        String lastWorkerName = "";
        int unfinishedCount = 0;
        for (NodeProfile node : nodes) {
            for (FragmentProfile profile : findProfiles(node, fragment).toList()) {
                reportedNodeCount++;
                instanceCount += profile.getInstanceCount();
                unfinishedCount += profile.getEndNanos() == 0 ? 1 : 0;
                if (node.getEndNanos(profile) >= lastEndNanos) {
                    lastEndNanos = node.getEndNanos(profile);
                    lastWorkerName = node.workerName();
                }
            }
        }
        return reportedNodeCount == 0
                ? "stopped early"
                : "nodes=%d instances=%d %s at %s"
                        .formatted(
                                reportedNodeCount,
                                instanceCount,
                                unfinishedCount > 0 ? "unfinished=" + unfinishedCount : "slowest=" + lastWorkerName,
                                formatMillis(lastEndNanos));
    }

    @Override
    public String describeNode(Fragment fragment, int nodeIndex, PlanNode node) {
        Map<String, Long> totals = new LinkedHashMap<>();
        long cpuNanos = 0;
        for (OperatorProfile operator : listOperators(fragment, nodeIndex)) {
            totals.merge("rows", operator.getRowCount(), Long::sum);
            totals.merge("bytes", operator.getByteCount(), Long::sum);
            operator.getCountersMap().forEach((name, value) -> totals.merge(name, value, Long::sum));
            cpuNanos += operator.getCpuNanos();
        }
        return totals.isEmpty()
                ? ""
                : totals.entrySet().stream()
                        .map(Object::toString)
                        .collect(Collectors.joining(" ", "", " cpu=" + formatMillis(cpuNanos)));
    }

    /** Returns each worker's figures for the plan node with nodeIndex. */
    public List<OperatorProfile> listOperators(Fragment fragment, int nodeIndex) {
        return nodes.stream()
                .flatMap(node -> findProfiles(node, fragment))
                .filter(profile -> nodeIndex < profile.getOperatorsCount())
                .map(profile -> profile.getOperators(nodeIndex))
                .toList();
    }

    public static String formatMillis(long nanos) {
        return String.format(Locale.ROOT, "%.2f ms", (double) nanos / 1e6);
    }

    private static Stream<FragmentProfile> findProfiles(NodeProfile node, Fragment fragment) {
        return node.statistics().getFragmentsList().stream()
                .filter(profile -> profile.getFragmentId() == fragment.id());
    }

    private static long sumCounter(NodeStatistics statistics, String counterName) {
        return statistics.getFragmentsList().stream()
                .flatMap(fragment -> fragment.getOperatorsList().stream())
                .mapToLong(operator -> operator.getCountersOrDefault(counterName, 0))
                .sum();
    }
}
