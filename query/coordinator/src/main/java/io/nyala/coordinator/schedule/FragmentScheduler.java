package io.nyala.coordinator.schedule;

import io.nyala.coordinator.schedule.Schedule.ReplicatedFile;
import io.nyala.metadata.DataFile;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.ScanCost;
import io.nyala.plan.ShuffleSizing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;

/** Places the fragments of one attempt on workers. It does no I/O. */
public final class FragmentScheduler {
    private final List<Fragment> fragments;
    private final IntFunction<List<DataFile>> scanFiles;
    private final SchedulingInput input;
    private final ReplicaChooser chooser;
    private final Map<Integer, List<ReplicatedFile>> replicatedFiles = new HashMap<>();

    private FragmentScheduler(DistributedPlan plan, IntFunction<List<DataFile>> scanFiles, SchedulingInput input) {
        this.fragments = plan.fragments();
        this.scanFiles = scanFiles;
        this.input = input;
        this.chooser = new ReplicaChooser(input);
    }

    /**
     * Throws CANNOT_CONNECT_NOW if a file has no usable replica.
     *
     * @param scanFiles the pruned files of a scan id
     */
    public static Schedule createSchedule(
            DistributedPlan plan, IntFunction<List<DataFile>> scanFiles, SchedulingInput input) {
        return new FragmentScheduler(plan, scanFiles, input).placeFragments();
    }

    private Schedule placeFragments() {
        List<List<Participant>> nodesByFragmentId = new ArrayList<>();
        Map<Integer, Integer> consumerIds = new HashMap<>();
        Map<Integer, Long> bytesByHashGroup = new HashMap<>();
        for (Fragment fragment : fragments) {
            nodesByFragmentId.add(assignFiles(fragment));
            PlanTraversal.findNodes(fragment.root(), RemoteSource.class)
                    .forEach(source -> consumerIds.put(source.fragmentId(), fragment.id()));
            if (fragment.placement() == Fragment.Placement.HASH) {
                bytesByHashGroup.merge(fragment.hashGroup(), fragment.estimatedInputBytes(), Math::max);
            }
        }
        Map<Integer, List<Participant>> nodesByHashGroup = new HashMap<>();
        bytesByHashGroup.forEach(
                (hashGroup, byteCount) -> nodesByHashGroup.put(hashGroup, chooseShuffleNodes(byteCount)));
        for (Fragment fragment : fragments) {
            if (fragment.placement() == Fragment.Placement.HASH) {
                nodesByFragmentId.set(
                        fragment.id(), Objects.requireNonNull(nodesByHashGroup.get(fragment.hashGroup())));
            } else if (fragment.placement() == Fragment.Placement.COLOCATED) {
                nodesByFragmentId.set(fragment.id(), nodesByFragmentId.get(fragment.hashGroup()));
            }
            nodesByFragmentId.get(fragment.id()).forEach(node -> node.fragmentIds.add(fragment.id()));
        }
        return new Schedule(chooser.getParticipants(), nodesByFragmentId, consumerIds, replicatedFiles);
    }

    /** Returns the workers that received files, or the coordinator if none did. */
    private List<Participant> assignFiles(Fragment fragment) {
        Set<Participant> nodes = new LinkedHashSet<>();
        for (TableScan scan : PlanTraversal.findNodes(fragment.root(), TableScan.class)) {
            List<DataFile> files = scanFiles.apply(scan.scanId());
            if (scan.isReplicated()) {
                replicatedFiles.put(
                        scan.scanId(),
                        files.stream()
                                .map(file -> new ReplicatedFile(file, chooser.rankReplicas(scan.tableName(), file)))
                                .toList());
                continue;
            }
            for (DataFile file : files) {
                double workNanos = ScanCost.estimateNanos(
                                1, file.rowCount(), scan.columns().size())
                        / input.processorCount();
                Participant node = chooser.chooseReplica(scan.tableName(), file, workNanos);
                node.filesByScanId
                        .computeIfAbsent(scan.scanId(), _ -> new ArrayList<>())
                        .add(file);
                nodes.add(node);
            }
        }
        return nodes.isEmpty() ? List.of(chooser.getParticipants().getFirst()) : List.copyOf(nodes);
    }

    private List<Participant> chooseShuffleNodes(long byteCount) {
        int nodeCount = ShuffleSizing.getReceiverCount(
                byteCount, chooser.getParticipants().size());
        if (nodeCount > 1) {
            return chooser.chooseWorkers(nodeCount);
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
