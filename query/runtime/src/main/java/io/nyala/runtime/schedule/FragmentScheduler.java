package io.nyala.runtime.schedule;

import io.nyala.common.NyalaException;
import io.nyala.optimizer.scan.FileCursor;
import io.nyala.optimizer.scan.ScanSet;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.ScanCost;
import io.nyala.plan.ShuffleSizing;
import io.nyala.plan.routing.BoundsRouting;
import io.nyala.runtime.cache.FileAffinity;
import io.nyala.runtime.schedule.Schedule.ReplicatedFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** Places the fragments of one attempt on workers. It does no I/O. */
public final class FragmentScheduler {

    private static final int MAX_HOT_SCAN_FILE_COUNT = 40;
    private static final int MAX_SKEWED_SCAN_FILE_COUNT = 256;
    private static final double RECEIVED_BYTE_NANOS = 4;
    /** The coordinator's processor time for one node's start message and report. */
    private static final double COORDINATION_NANOS = 300_000;
    /** Merging a file's cached aggregate states takes about this share of the time of its scan. */
    private static final double CACHED_WORK_SHARE = 0.1;

    private static final double ROUTED_ROW_NANOS = 20;

    /** ROUTED_ROW_NANOS with the network's time, for a node that gets the rows of all senders. */
    private static final double SKEWED_ROW_NANOS = 80;

    private final List<Fragment> fragments;
    private final IntFunction<ScanSet> scanFiles;
    private final SchedulingInput input;
    private final int fileCount;
    private final ReplicaChooser chooser;
    private final Map<Integer, List<ReplicatedFile>> replicatedFiles = new HashMap<>();
    private final Map<Integer, Map<Participant, Double>> workByFragmentId = new HashMap<>();

    private FragmentScheduler(DistributedPlan plan, IntFunction<ScanSet> scanFiles, SchedulingInput input) {
        this.fragments = plan.fragments();
        this.scanFiles = scanFiles;
        this.input = input;
        this.fileCount = countFiles();
        long maxShuffleBytes = 0;
        for (Fragment fragment : fragments) {
            if (fragment.placement() == Fragment.Placement.HASH) {
                maxShuffleBytes = Math.max(maxShuffleBytes, fragment.estimatedInputBytes());
            }
        }
        this.chooser = new ReplicaChooser(
                input, fileCount, ShuffleSizing.getReceiverCount(maxShuffleBytes, getMaxSenderCount()));
    }

    /**
     * Throws CANNOT_CONNECT_NOW if a file has no usable replica.
     *
     * @param scanFiles the pruned files of a scan id
     */
    public static Schedule createSchedule(DistributedPlan plan, IntFunction<ScanSet> scanFiles, SchedulingInput input) {
        return new FragmentScheduler(plan, scanFiles, input).placeFragments();
    }

    /**
     * Returns other workers that together hold the files of the replaceable fragments of lateNode, each with its share, or
     * none if a file has no other replica.
     */
    public static List<Participant> placeBackups(
            DistributedPlan plan, Schedule schedule, Participant lateNode, SchedulingInput input) {
        input.exclusions().excludeWorker(lateNode.worker);
        FragmentScheduler scheduler = new FragmentScheduler(
                plan, scanId -> lateNode.filesByScanId.getOrDefault(scanId, ScanSet.EMPTY), input);
        Set<Participant> members = new LinkedHashSet<>();
        try {
            for (int fragmentId : lateNode.fragmentIds) {
                if (schedule.replaceableFragmentIds().contains(fragmentId)) {
                    for (Participant member :
                            scheduler.assignFiles(plan.fragments().get(fragmentId))) {
                        member.fragmentIds.add(fragmentId);
                        members.add(member);
                    }
                }
            }
        } catch (NyalaException _) {
            return List.of();
        }
        return List.copyOf(members);
    }

    private Schedule placeFragments() {
        List<List<Participant>> nodesByFragmentId = new ArrayList<>();
        Map<Integer, Integer> consumerIds = new HashMap<>();
        Set<Integer> mergedIds = new HashSet<>();
        Map<Integer, Long> bytesByHashGroup = new HashMap<>();
        for (Fragment fragment : fragments) {
            for (RemoteSource source : PlanTraversal.findNodes(fragment.root(), RemoteSource.class)) {
                consumerIds.put(source.fragmentId(), fragment.id());
                if (!source.mergeKeys().isEmpty()) {
                    mergedIds.add(source.fragmentId());
                }
            }
            if (fragment.placement() == Fragment.Placement.HASH) {
                bytesByHashGroup.merge(fragment.hashGroup(), fragment.estimatedInputBytes(), Math::max);
            }
        }
        Map<Integer, List<Participant>> nodesByHashGroup = new HashMap<>();
        if (isLargeCluster()) {
            chooser.getParticipants().getFirst().receivingNanos +=
                    COORDINATION_NANOS * Math.max(0, getMaxSenderCount() - 1) / input.processorCount();
            bytesByHashGroup.forEach((hashGroup, byteCount) ->
                    reserveReceivers(byteCount).ifPresent(receivers -> nodesByHashGroup.put(hashGroup, receivers)));
        }
        fragments.forEach(fragment -> nodesByFragmentId.add(assignFiles(fragment)));
        bytesByHashGroup.forEach((hashGroup, byteCount) ->
                nodesByHashGroup.computeIfAbsent(hashGroup, _ -> chooseShuffleNodes(byteCount)));
        for (Fragment fragment : fragments) {
            if (fragment.placement() == Fragment.Placement.HASH) {
                nodesByFragmentId.set(
                        fragment.id(), Objects.requireNonNull(nodesByHashGroup.get(fragment.hashGroup())));
            } else if (fragment.placement() == Fragment.Placement.COLOCATED) {
                nodesByFragmentId.set(fragment.id(), nodesByFragmentId.get(fragment.hashGroup()));
            }
            nodesByFragmentId.get(fragment.id()).forEach(node -> node.fragmentIds.add(fragment.id()));
        }
        Set<Integer> replaceableIds = new HashSet<>();
        consumerIds.forEach((fragmentId, consumerId) -> {
            // The outputs of several backup scans do not form one sorted stream.
            if (input.allowsBackups()
                    && !mergedIds.contains(fragmentId)
                    && isReplaceable(
                            fragments.get(fragmentId),
                            nodesByFragmentId.get(consumerId).size())) {
                replaceableIds.add(fragmentId);
                workByFragmentId
                        .getOrDefault(fragmentId, Map.of())
                        .forEach((node, workNanos) -> node.replaceableWorkNanos += workNanos);
            }
        });
        Map<Integer, RouteTable> routeTables = new HashMap<>();
        consumerIds.forEach((fragmentId, consumerId) -> {
            BoundsRouting routing = fragments.get(fragmentId).routing();
            if (routing != null) {
                routeTables.put(
                        fragmentId,
                        new RouteTable(routing, nodesByFragmentId.get(fragmentId), nodesByFragmentId.get(consumerId)));
            }
        });
        return new Schedule(
                chooser.getParticipants(),
                nodesByFragmentId,
                consumerIds,
                replicatedFiles,
                replaceableIds,
                routeTables);
    }

    /**
     * Whether the output of fragment depends on its files alone. Each receiver chooses between a node and its backup scans
     * by itself, so with several receivers both must also produce the same rows.
     */
    private static boolean isReplaceable(Fragment fragment, int receiverCount) {
        // A backup scan omits a TopGroupFilter.
        PlanNode root = fragment.root() instanceof PlanNode.TopGroupFilter filter ? filter.input() : fragment.root();
        return fragment.placement() == Fragment.Placement.SOURCE
                // Another execution would spread the rows differently.
                && fragment.frequentKeys() == null
                && !PlanTraversal.containsNode(
                        root, node -> node instanceof RemoteSource || node instanceof PlanNode.SharedScan)
                && (receiverCount == 1 || PlanProperties.isDeterministic(fragment.root()));
    }

    /** Returns the workers that received files, or the coordinator if none did. */
    private List<Participant> assignFiles(Fragment fragment) {
        Map<Participant, Double> nodes = new LinkedHashMap<>();
        workByFragmentId.put(fragment.id(), nodes);
        for (TableScan scan : PlanTraversal.findNodes(fragment.root(), TableScan.class)) {
            ScanSet files = scanFiles.apply(scan.scanId());
            if (scan.isReplicated()) {
                List<ReplicatedFile> entries = new ArrayList<>();
                for (FileCursor file = files.openCursor(); file.advance(); ) {
                    entries.add(new ReplicatedFile(file.getFile(), chooser.rankReplicas(scan.tableName(), file)));
                }
                replicatedFiles.put(scan.scanId(), entries);
                continue;
            }
            double skewNanos = isLargeCluster() && files.getFileCount() <= MAX_SKEWED_SCAN_FILE_COUNT
                    ? estimateSkewNanos(scan)
                    : 0;
            // A later attempt reads only replicas, so that a failed or slow transfer does not recur.
            boolean mayCopy = (files.getFileCount() <= MAX_HOT_SCAN_FILE_COUNT || skewNanos > 0)
                    && isLargeCluster()
                    && scan.rollup() == null
                    && input.exclusions().isEmpty();
            FileAffinity affinity = input.affinitiesByScanId().get(scan.scanId());
            // The time of a file is linear in its rows.
            double fileNanos = ScanCost.estimateFileNanos(scan, 0) / input.processorCount();
            double rowNanos = ScanCost.estimateRowNanos(scan) / input.processorCount();
            double routedRowNanos = estimateRoutedRowNanos(scan, files) / input.processorCount();
            double scanWorkNanos = fileNanos * files.getFileCount()
                    + rowNanos * (double) files.getPhysicalRowCount()
                    + routedRowNanos * (double) files.getLiveRowCount();
            chooser.expectWork(scanWorkNanos);
            if (!isLargeCluster() && files.hasFileParts()) {
                chooser.expectParts(scanWorkNanos, estimateWorkFactor(fragment));
            }
            List<Participant> readers = new ArrayList<>();
            for (FileCursor file = files.openCursor(); file.advance(); ) {
                double workNanos = fileNanos
                        + rowNanos * (double) file.getPhysicalRowCount()
                        + (routedRowNanos == 0 ? 0 : routedRowNanos * (double) file.getLiveRowCount());
                Participant node =
                        affinity == null || file.isJoinedFile() ? null : chooser.findStateHolder(file, affinity);
                if (node == null) {
                    node = chooser.chooseReplica(scan.tableName(), file, workNanos, mayCopy, skewNanos);
                } else {
                    workNanos *= CACHED_WORK_SHARE;
                    chooser.addWork(node, workNanos);
                }
                if (affinity != null) {
                    affinity.recordAssignment(file.getContentId(), node.worker.name());
                }
                if (node.assignedFiles == null) {
                    node.assignedFiles = new ScanSet.Builder();
                    node.assignedNanos = 0;
                    readers.add(node);
                }
                node.assignedFiles.addFile(file);
                node.assignedNanos += workNanos;
            }
            for (Participant node : readers) {
                node.filesByScanId.put(
                        scan.scanId(),
                        Objects.requireNonNull(node.assignedFiles).build());
                node.assignedFiles = null;
                nodes.merge(node, node.assignedNanos, Double::sum);
            }
        }
        return nodes.isEmpty() ? List.of(chooser.getParticipants().getFirst()) : List.copyOf(nodes.keySet());
    }

    /** Returns the work of fragment over that of its scans, if every row reaches every expression. */
    private static double estimateWorkFactor(Fragment fragment) {
        return 1
                + PlanTraversal.listNodes(fragment.root()).stream()
                        .mapToInt(ExpressionCost::estimateCost)
                        .sum();
    }

    /** Returns the time per row of files that their nodes spend on the rows that are routed to them. */
    private double estimateRoutedRowNanos(TableScan scan, ScanSet files) {
        double routedRowCount = sumRoutedRows(scan, _ -> true);
        return routedRowCount == 0 ? 0 : ROUTED_ROW_NANOS * routedRowCount / (double) (1 + files.getLiveRowCount());
    }

    /** Returns the time of the rows routed to scan that may all have the keys of one file, as a fact table's may. */
    private double estimateSkewNanos(TableScan scan) {
        return SKEWED_ROW_NANOS * sumRoutedRows(scan, BoundsRouting::hasUnclusteredSenders) / input.processorCount();
    }

    private double sumRoutedRows(TableScan scan, Predicate<BoundsRouting> isCounted) {
        double rowCount = 0;
        for (Fragment fragment : fragments) {
            BoundsRouting routing = fragment.routing();
            if (routing != null && routing.receiverFiles().scanId() == scan.scanId() && isCounted.test(routing)) {
                rowCount += routing.estimatedRowCount();
            }
        }
        return rowCount;
    }

    private int countFiles() {
        int count = 0;
        for (Fragment fragment : fragments) {
            for (TableScan scan : PlanTraversal.findNodes(fragment.root(), TableScan.class)) {
                count +=
                        scan.isReplicated() ? 0 : scanFiles.apply(scan.scanId()).getFileCount();
            }
        }
        return count;
    }

    private int getMaxSenderCount() {
        return Math.min(fileCount, input.view().getAvailableWorkers().size());
    }

    private boolean isLargeCluster() {
        return input.view().getAvailableWorkers().size() >= ReplicaChooser.LARGE_CLUSTER_WORKER_COUNT;
    }

    /**
     * Chooses the receivers of a shuffle before the files are assigned, so that they get fewer. Every receiver waits for
     * every sender, so a receiver's own scan would delay all of them. Returns nothing for a shuffle to one node.
     */
    private Optional<List<Participant>> reserveReceivers(long byteCount) {
        int nodeCount = ShuffleSizing.getReceiverCount(byteCount, getMaxSenderCount());
        if (nodeCount == 1) {
            return Optional.empty();
        }
        return Optional.of(
                chooser.chooseReceivers(nodeCount, RECEIVED_BYTE_NANOS * (double) byteCount / input.processorCount()));
    }

    private List<Participant> chooseShuffleNodes(long byteCount) {
        int nodeCount = ShuffleSizing.getReceiverCount(
                byteCount, chooser.getParticipants().size());
        if (nodeCount > 1) {
            return chooser.chooseReceivers(nodeCount, 0);
        }
        // A shuffle to one node stays on the only scanning worker, or else merges at the coordinator.
        List<Participant> scanningNodes = chooser.getParticipants().stream()
                .filter(node -> node.workNanos > 0)
                .toList();
        return scanningNodes.size() == 1
                ? scanningNodes
                : List.of(chooser.getParticipants().getFirst());
    }
}
