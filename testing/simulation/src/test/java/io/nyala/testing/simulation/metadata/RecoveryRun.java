package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.proto.RecoveryRequest;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.store.MetadataStorage.Marker;
import io.nyala.metadata.worker.WorkerMetadataService;
import io.nyala.rpc.Registration;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One run of the joint simulation: a cluster with a RecoveryWorkload, the faults and operator commands that a schedule applies, and the final checks. */
final class RecoveryRun implements AutoCloseable {
    private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(40);

    /** An operator acts only on messages that reflect the last change. */
    private static final Duration OPERATOR_DELAY = Duration.ofSeconds(6);

    private static final int TOLERATED_OLD_DISK_COUNT = 2;

    /** What a node finds at its next start. A catalog replica's backup is a seed on an otherwise empty disk. */
    enum Disk {
        INTACT,
        OLD,
        EMPTY,
        BACKUP,
        FOREIGN,
        FOREIGN_WITHOUT_ID
    }

    final MetadataCluster cluster;
    final Simulator simulator;
    final RecoveryWorkload workload;
    final List<String> nodeNames;

    /** The steps so far, for the report of a violation. */
    final List<String> trace = new ArrayList<>();

    /** The nodes that have not caught up since their disk was replaced. */
    private final Map<String, Disk> damagedDisks = new TreeMap<>();

    private final Map<String, SimulatedDisk> savedWorkerDisks = new HashMap<>();
    private final Map<String, CatalogDisk> savedCatalogDisks = new HashMap<>();
    private final List<Registration> partitions = new ArrayList<>();
    private MetadataState backup = MetadataState.INITIAL;
    private boolean hadForeignMajority;

    /** Returns once the table has a row, and copies of all disks are saved. */
    RecoveryRun(long seed, int replicaCount, int workerCount, Set<FenceRule> rules) {
        cluster = new MetadataCluster(seed, replicaCount, workerCount, rules);
        simulator = cluster.simulator;
        workload = new RecoveryWorkload(cluster);
        nodeNames = Stream.concat(cluster.catalog.names.stream(), cluster.getWorkerNames().stream())
                .toList();
        waitFor(cluster.getService("worker-0")
                .submitCommit(List.of(RecoveryWorkload.CREATE_TABLE), List.of(), true, MetadataService.TIMEOUT));
        waitFor(workload.startAppend("worker-0", true));
        simulator.runFor(Duration.ofMillis(400));
        saveDisks();
    }

    /**
     * Runs schedule and the final checks, and returns the violations with the trace, or an empty list.
     *
     * @param mayFork whether an operator may erase halted workers and a forked catalog, as after a majority of foreign replicas
     */
    List<String> checkSchedule(Consumer<RecoveryRun> schedule, boolean mayFork) {
        try {
            schedule.accept(this);
            if (workload.violations.isEmpty()) {
                finishRun(mayFork);
            }
        } catch (AssertionError | RuntimeException e) {
            workload.violations.add(e.toString());
        }
        return workload.violations.isEmpty()
                ? List.of()
                : List.of(
                        workload.violations.getFirst(),
                        "with " + nodeNames.stream().map(this::describeNode).toList(),
                        "after " + trace);
    }

    /** Checks schedule on a new cluster with all rules, in which no operator resolves a fork. */
    static void assertNoViolation(int replicaCount, int workerCount, Consumer<RecoveryRun> schedule) {
        try (RecoveryRun run = new RecoveryRun(1, replicaCount, workerCount, FenceRule.ALL)) {
            assertThat(run.checkSchedule(schedule, false)).isEmpty();
        }
    }

    /** Whether the promises cover these disks: at most two old ones, and in every set of holders one that is intact. */
    static boolean isWithinBudget(Map<String, Disk> disks, int replicaCount, int witnessCount) {
        long catalogCount = countDamagedDisks(disks, "catalog");
        return Collections.frequency(disks.values(), Disk.OLD)
                                + Collections.frequency(disks.values(), Disk.FOREIGN_WITHOUT_ID)
                        <= TOLERATED_OLD_DISK_COUNT
                && (catalogCount <= replicaCount / 2 || countDamagedDisks(disks, "worker") <= witnessCount / 2);
    }

    /** Whether the budget allows these further disks, given those that have not caught up. Removed workers count as lost. */
    boolean mayReplaceDisks(Collection<String> names, Disk disk) {
        damagedDisks.keySet().removeIf(this::isCaughtUp);
        Map<String, Disk> disks = new HashMap<>(damagedDisks);
        names.forEach(name -> disks.put(name, disk));
        workload.removedNames.forEach(name -> disks.putIfAbsent(name, Disk.EMPTY));
        return isWithinBudget(
                disks,
                cluster.catalog.names.size(),
                Math.min(3, cluster.getWorkerNames().size()));
    }

    void saveDisks() {
        cluster.getWorkerNames().stream()
                .filter(name -> !isForeign(name))
                .forEach(
                        name -> savedWorkerDisks.put(name, cluster.getDisk(name).copy()));
        cluster.catalog.names.stream()
                .filter(name -> !isForeign(name))
                .forEach(name -> savedCatalogDisks.put(
                        name, cluster.catalog.disks.get(name).copy()));
        cluster.catalog.findLeader().ifPresent(leader -> backup = leader.store.getState());
    }

    /** Cuts the power of the nodes. */
    void killNodes(Collection<String> names) {
        recordStep("kill", names);
        damagedDisks.keySet().removeIf(this::isCaughtUp);
        for (String name : names) {
            cluster.network.getProcess(name).killProcess();
            if (isWorker(name)) {
                cluster.getDisk(name).losePower();
            }
        }
    }

    /** Call while the node is stopped. */
    void replaceDisk(String name, Disk disk) {
        if (disk == Disk.INTACT) {
            return;
        }
        recordStep(disk.name(), name);
        damagedDisks.put(name, disk);
        if (isWorker(name)) {
            cluster.replaceDisk(
                    name,
                    switch (disk) {
                        case OLD -> savedWorkerDisks.get(name).copy();
                        case FOREIGN, FOREIGN_WITHOUT_ID -> ForeignDisks.createWorkerDisk(disk == Disk.FOREIGN);
                        default -> new SimulatedDisk();
                    });
        } else if (disk == Disk.BACKUP) {
            cluster.catalog.seedDisk(name, backup);
        } else {
            cluster.catalog.disks.put(
                    name,
                    switch (disk) {
                        case OLD -> savedCatalogDisks.get(name).copy();
                        case FOREIGN, FOREIGN_WITHOUT_ID -> ForeignDisks.createCatalogDisk();
                        default -> new CatalogDisk();
                    });
        }
        hadForeignMajority |=
                cluster.catalog.names.stream().filter(this::hasForeignDisk).count() > cluster.catalog.names.size() / 2;
    }

    /** Starts those of the nodes that are stopped. */
    void startNodes(Collection<String> names) {
        recordStep("start", names);
        for (String name : names) {
            if (!cluster.network.getProcess(name).isKilled()) {
                continue;
            }
            if (isWorker(name)) {
                cluster.startWorker(name);
                workload.attachWorker(name);
            } else {
                cluster.catalog.startReplica(name);
            }
        }
    }

    /** Blocks the traffic from each sender to each receiver for which isBlocked holds, until healNetwork. */
    void addPartition(String description, BiPredicate<String, String> isBlocked) {
        recordStep("partition", description);
        partitions.add(cluster.network.addPartition(isBlocked));
    }

    void isolateNodes(Collection<String> names) {
        addPartition(names.toString(), (sender, receiver) -> names.contains(sender) != names.contains(receiver));
    }

    /** Replaces all partitions by the isolation of names, without a moment in between. */
    void regroupNodes(Collection<String> names) {
        List<Registration> earlierPartitions = List.copyOf(partitions);
        partitions.clear();
        isolateNodes(names);
        earlierPartitions.forEach(Registration::close);
    }

    void healNetwork() {
        recordStep("heal", partitions.size());
        partitions.forEach(Registration::close);
        partitions.clear();
    }

    void pauseNodes(Collection<String> names) {
        recordStep("pause", names);
        names.forEach(name -> cluster.network.getProcess(name).pauseProcess());
    }

    void resumeNodes(Collection<String> names) {
        recordStep("resume", names);
        names.forEach(name -> cluster.network.getProcess(name).resumeProcess());
    }

    /** Commits the removal without sync, as nyala node remove does. */
    CompletableFuture<?> removeWorker(String name, String coordinatorName) {
        recordStep("remove", name);
        workload.removedNames.add(name);
        return cluster.getService(coordinatorName)
                .submitCommit(
                        List.of(new Change.SetWorkerLifecycle(name, WorkerLifecycle.REMOVED)),
                        List.of(),
                        false,
                        MetadataService.TIMEOUT);
    }

    /** Sends the request of nyala recover --without to every replica. */
    void abandonNodes(Collection<String> names) {
        recordStep("abandon", names);
        cluster.sendRecoveryRequest(
                RecoveryRequest.newBuilder().addAllAbandonedNames(names).build());
    }

    /** Sends the request of nyala recover --powered-off to every replica. */
    void declarePoweredOff(Collection<String> names) {
        recordStep("declare powered off", names);
        cluster.sendRecoveryRequest(
                RecoveryRequest.newBuilder().addAllPoweredOffNames(names).build());
    }

    /** Returns the witnesses of the serving leader. */
    List<String> getWitnessNames() {
        return cluster.catalog.findLeader().orElseThrow().store.getState().getWitnessNames();
    }

    List<String> listOtherWorkers(Collection<String> names) {
        return cluster.getWorkerNames().stream()
                .filter(name -> !names.contains(name))
                .toList();
    }

    List<String> listRunningWorkers() {
        return cluster.getWorkerNames().stream()
                .filter(name -> cluster.network.getProcess(name).isRunning())
                .toList();
    }

    /** Lets a recovery take place, with a read on every running worker before and after it, and then starts writes. */
    void runClients(Duration duration) {
        listRunningWorkers().forEach(workload::startRead);
        simulator.runFor(duration);
        listRunningWorkers().forEach(workload::startRead);
        listRunningWorkers().forEach(name -> workload.startAppend(name, true));
        simulator.runFor(Duration.ofMillis(100));
    }

    long beginWrite(String workerName) {
        CompletableFuture<Long> writeId =
                cluster.getService(workerName).submitWriteStart(true, false, MetadataService.TIMEOUT);
        waitFor(writeId);
        return writeId.join();
    }

    /** Returns whether request has succeeded. */
    boolean waitFor(CompletableFuture<?> request) {
        simulator.runUntil("a request ends", SETTLE_TIMEOUT, request::isDone);
        return !request.isCompletedExceptionally();
    }

    /** Ends all faults, and checks that the cluster then serves everything that it has acknowledged. */
    private void finishRun(boolean mayFork) {
        healNetwork();
        resumeNodes(nodeNames);
        nodeNames.stream().filter(this::hasForeignDisk).toList().forEach(this::restartWithEmptyDisk);
        startNodes(nodeNames);
        boolean needsOperator = mayFork || hadForeignMajority;
        if (needsOperator) {
            simulator.runFor(OPERATOR_DELAY);
        }
        List<String> remainingNames = cluster.getWorkerNames().stream()
                .filter(name -> !workload.removedNames.contains(name))
                .toList();
        simulator.runUntil("the cluster serves", SETTLE_TIMEOUT, () -> {
            if (hadForeignMajority) {
                eraseForeignReplicas();
            }
            if (needsOperator) {
                resolveForks();
            }
            MetadataState state = cluster.catalog
                    .findLeader()
                    .map(leader -> leader.store.getState())
                    .orElse(MetadataState.INITIAL);
            return state.getVersion() > 0
                    && remainingNames.stream()
                            .map(cluster::getService)
                            .allMatch(service -> service.isCatalogReachable()
                                    && service.getSnapshot().getPosition().equals(state.getPosition()));
        });
        if (!waitFor(workload.startAppend(remainingNames.getFirst(), true))) {
            workload.violations.add("sync writes fail after all faults have ended");
        }
        simulator.runFor(SimulatedCatalog.DELETION_GRACE_PERIOD.plusSeconds(2));
        Set<Long> acknowledgedRows = new HashSet<>(workload.visibleRows);

        for (String name : remainingNames) {
            if (needsOperator && cluster.getService(name).getHaltReason().isDone()) {
                continue;
            }
            CompletableFuture<MetadataSnapshot> read = cluster.getService(name).getFencedSnapshot(0, false);
            waitFor(read);
            workload.checkSnapshot(name, read.join(), acknowledgedRows);
            workload.checkObservedRows(name, read.join());
            workload.checkFiles(name, read.join());
        }
    }

    /** An empty replica that has copied a foreign log takes its cluster id only later, when it applies that log, so it is erased too. */
    private void eraseForeignReplicas() {
        if (cluster.catalog.names.stream().anyMatch(this::isForeign)) {
            simulator.runFor(OPERATOR_DELAY);
            cluster.catalog.names.stream()
                    .filter(name -> isForeign(name) || ForeignDisks.hasForeignLog(cluster.catalog.disks.get(name)))
                    .toList()
                    .forEach(this::restartWithEmptyDisk);
        }
    }

    /** Chooses the witnesses' history for a forked catalog, and for each worker that has halted, or that the catalog names as forked. */
    private void resolveForks() {
        if (cluster.catalog.names.stream()
                .anyMatch(name -> cluster.catalog
                        .getReplica(name)
                        .service
                        .getRecoveryStatus()
                        .getCatalogForked())) {

            cluster.catalog.names.forEach(this::restartWithEmptyDisk);
            simulator.runFor(OPERATOR_DELAY);
        }
        for (String name : listRunningWorkers()) {
            WorkerMetadataService service = cluster.getService(name);
            if (cluster.getDisk(name).readMarker(Marker.FORKED).isPresent()
                    || service.getRecoveryStatus().getForkedNamesList().contains(name)) {

                restartWithEmptyDisk(name);
            } else if (service.getHaltReason().isDone()) {
                // It has halted because most catalog replicas were foreign.
                killNodes(List.of(name));
                startNodes(List.of(name));
            }
        }
    }

    private void restartWithEmptyDisk(String name) {

        killNodes(List.of(name));
        replaceDisk(name, Disk.EMPTY);

        startNodes(List.of(name));
    }

    /** An empty replica may join the cluster of two foreign ones. */
    private boolean isForeign(String name) {
        long clusterId = cluster.network.getProcess(name).getClusterIdentity().getId();
        return (clusterId != 0 && clusterId != cluster.clusterId) || hasForeignDisk(name);
    }

    private boolean hasForeignDisk(String name) {
        return damagedDisks.get(name) == Disk.FOREIGN || damagedDisks.get(name) == Disk.FOREIGN_WITHOUT_ID;
    }

    private boolean isCaughtUp(String name) {
        SimulatedTransport process = cluster.network.getProcess(name);
        return !process.isKilled()
                && process.getClusterIdentity().getId() == cluster.clusterId
                && (isWorker(name)
                        ? cluster.getService(name).isCaughtUp()
                        : cluster.catalog.getReplica(name).isCaughtUp());
    }

    private String describeNode(String name) {
        MetadataState state = isWorker(name)
                ? cluster.getService(name).getSnapshot()
                : cluster.catalog.getReplica(name).store.getState();
        String status = isWorker(name)
                ? cluster.getService(name).getHaltReason().isDone() ? "halted" : ""
                : "term " + cluster.catalog.getReplica(name).getLeaderTerm() + " "
                        + cluster.catalog
                                .getReplica(name)
                                .service
                                .getRecoveryStatus()
                                .getReason()
                                .replace('"', ' ');
        return "%s at %d.%d %s%s"
                .formatted(name, state.getEpoch(), state.getVersion(), isCaughtUp(name) ? "" : "recovering ", status);
    }

    private void recordStep(String action, Object subject) {
        trace.add(simulator.getNanos() / 1_000_000 + " ms: " + action + " " + subject);
    }

    private static long countDamagedDisks(Map<String, Disk> disks, String role) {
        return disks.entrySet().stream()
                .filter(disk -> disk.getKey().startsWith(role) && disk.getValue() != Disk.INTACT)
                .count();
    }

    private static boolean isWorker(String name) {
        return name.startsWith("worker");
    }

    @Override
    public void close() {
        workload.close();
    }
}
