package io.nyala.runtime.schedule;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.rpc.NodeIdentity;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What the earlier attempts of a query have shown to be faulty or slow. Confined to the query's thread. */
public final class Exclusions {
    private static final int MIN_RACK_COUNT = 4;

    private record Replica(String workerName, long fileId) {}

    private final Set<NodeIdentity> failedNodes = new HashSet<>();
    private final Set<String> avoidedNames = new HashSet<>();
    private final Set<Replica> failedReplicas = new HashSet<>();
    private final Set<Replica> damagedReplicas = new HashSet<>();

    public Exclusions createCopy() {
        Exclusions copy = new Exclusions();
        copy.failedNodes.addAll(failedNodes);
        copy.avoidedNames.addAll(avoidedNames);
        copy.failedReplicas.addAll(failedReplicas);
        copy.damagedReplicas.addAll(damagedReplicas);
        return copy;
    }

    /** No later attempt uses this incarnation. */
    public void excludeNode(NodeIdentity node) {
        failedNodes.add(node);
    }

    public void excludeWorker(WorkerInfo worker) {
        excludeNode(new NodeIdentity(worker.name(), worker.incarnation()));
    }

    /** A later attempt uses this worker only for files that no other usable worker has. */
    public void avoidWorker(String workerName) {
        avoidedNames.add(workerName);
    }

    /** Avoids the rack of lateNames if they share one that is small, since all of it may be partitioned. */
    public void avoidCommonRack(List<String> lateNames, MembershipView view) {
        WorkerInfo first = view.findWorker(lateNames.getFirst());
        Set<String> rackNames = view.getWorkers().stream()
                .filter(worker -> first != null && worker.rack().equals(first.rack()))
                .map(WorkerInfo::name)
                .collect(Collectors.toSet());
        if (rackNames.containsAll(lateNames)
                && MIN_RACK_COUNT * rackNames.size() <= view.getWorkers().size()) {
            avoidedNames.addAll(rackNames);
        }
    }

    public void excludeReplica(String workerName, long fileId) {
        failedReplicas.add(new Replica(workerName, fileId));
    }

    /** Records that an excluded replica is missing or corrupt, and not merely unreachable. */
    public void markDamaged(String workerName, long fileId) {
        damagedReplicas.add(new Replica(workerName, fileId));
    }

    boolean isReplicaDamaged(String workerName, long fileId) {
        return damagedReplicas.contains(new Replica(workerName, fileId));
    }

    boolean isEmpty() {
        return failedNodes.isEmpty() && avoidedNames.isEmpty() && failedReplicas.isEmpty();
    }

    boolean isExcluded(WorkerInfo worker) {
        return !failedNodes.isEmpty() && failedNodes.contains(new NodeIdentity(worker.name(), worker.incarnation()));
    }

    boolean isAvoided(String workerName) {
        return avoidedNames.contains(workerName);
    }

    boolean isReplicaExcluded(String workerName, long fileId) {
        return !failedReplicas.isEmpty() && failedReplicas.contains(new Replica(workerName, fileId));
    }
}
