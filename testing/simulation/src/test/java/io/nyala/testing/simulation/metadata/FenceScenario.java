package io.nyala.testing.simulation.metadata;

import io.nyala.metadata.worker.WorkerMetadataService;
import io.nyala.rpc.Registration;
import io.nyala.testing.simulation.MembershipCluster;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Random, overlapping faults under a FenceWorkload. The one restriction is the fault model: at any time either one
 * worker's disk or the catalog's disks may be outdated, but not both.
 */
final class FenceScenario {
    private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(14);
    private static final Duration STEP = Duration.ofMillis(40);
    private static final int STEPS_PER_FAULT = 30;
    private static final int STEPS_PER_STAGED_FAULT = 500;

    private final MetadataCluster cluster;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final FenceWorkload workload;
    private final Set<String> faultyNames = new HashSet<>();
    private BooleanSupplier diskRecovered = () -> true;

    FenceScenario(MetadataCluster cluster, FenceWorkload workload) {
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        this.random = simulator.getRandom();
        this.workload = workload;
    }

    /** Runs faults and clients for duration or until a violation, and then lets every fault end. */
    void runFaults(Duration duration) {
        cluster.network.setConditions(Duration.ofMillis(random.nextInt(1, 30)), random.nextInt(3) * 0.01);
        // Among many other faults the witness set seldom changes, so some runs have only the staged one.
        boolean isStagedOnly = random.nextInt(5) == 0;
        for (long step = 0;
                step < duration.dividedBy(STEP) && workload.getViolations().isEmpty();
                step++) {
            if (isStagedOnly && step % STEPS_PER_STAGED_FAULT == 0) {
                isolateReadQuorumInStages();
            } else if (!isStagedOnly && random.nextInt(STEPS_PER_FAULT) == 0) {
                injectFault();
            }
            runClientStep(true);
        }
        cluster.network.setConditions(Duration.ofMillis(2), 0);
        simulator.runFor(MAX_FAULT_DURATION.plusSeconds(16));
    }

    void runClientStep(boolean writes) {
        String name = simulator.chooseElement(cluster.getWorkerNames());
        if (cluster.network.getProcess(name).isRunning()) {
            if (writes && random.nextInt(4) == 0) {
                workload.startWrite(name, random.nextInt(5) > 0);
            } else {
                workload.startRead(name);
            }
        }
        simulator.runFor(STEP);
    }

    private void injectFault() {
        switch (random.nextInt(13)) {
            case 0, 1, 2 -> partitionFromCatalog();
            case 3, 4 -> splitWorkers();
            case 5 -> pauseProcess(chooseWorker());
            case 6, 7, 8 -> restartWorker(chooseWorker());
            case 9 -> failOverCatalog();
            case 10 -> restartCatalog();
            case 11 -> isolateReadQuorumInStages();
            default -> pauseProcess(MembershipCluster.HEALTH);
        }
    }

    /** Prefers witnesses, which matter most in a large cluster. */
    private String chooseWorker() {
        String anyName = simulator.chooseElement(cluster.getWorkerNames());
        List<String> witnessNames = cluster.getService(anyName).getSnapshot().getWitnessNames();
        return witnessNames.isEmpty() || random.nextBoolean() ? anyName : simulator.chooseElement(witnessNames);
    }

    private Set<String> chooseWorkers() {
        return Stream.generate(this::chooseWorker).limit(random.nextInt(1, 6)).collect(Collectors.toSet());
    }

    private void partitionFromCatalog() {
        Set<String> names = chooseWorkers();
        boolean blocksUpdates = random.nextInt(4) > 0;
        boolean blocksReports = !blocksUpdates || random.nextBoolean();
        endLater(
                cluster.network.addPartition((sender, receiver) -> (blocksUpdates
                                && cluster.catalog.names.contains(sender)
                                && names.contains(receiver))
                        || (blocksReports && cluster.catalog.names.contains(receiver) && names.contains(sender)))
                        ::close);
    }

    private void splitWorkers() {
        Set<String> names = chooseWorkers();
        Registration partition = random.nextInt(4) > 0
                ? cluster.network.isolateMachines(names)
                : cluster.network.addPartition(
                        (sender, receiver) -> names.contains(sender) && !names.contains(receiver));
        endLater(partition::close);
    }

    /**
     * Isolates a coordinator with one or two witnesses, later the rest of a read quorum apart from them, and then joins
     * both groups. The quorum then lacks recent commits, and may be of a former witness set or have an old disk.
     */
    private void isolateReadQuorumInStages() {
        String coordinatorName = simulator.chooseElement(cluster.getWorkerNames());
        List<String> witnessNames = new ArrayList<>(
                cluster.getService(coordinatorName).getSnapshot().getWitnessNames());
        if (witnessNames.size() < 3) {
            return;
        }
        Collections.shuffle(witnessNames, random);
        int firstCount = random.nextInt(1, 3);
        Set<String> firstGroup = new HashSet<>(witnessNames.subList(0, firstCount));
        firstGroup.add(coordinatorName);
        Set<String> secondGroup = Set.copyOf(witnessNames.subList(firstCount, 3));
        Registration firstPartition = cluster.network.isolateMachines(firstGroup);
        simulator.schedule(simulator.chooseDuration(Duration.ofSeconds(10)), () -> {
            Registration secondPartition = cluster.network.isolateMachines(secondGroup);
            if (random.nextBoolean()) {
                restartWorker(witnessNames.get(2));
            }
            simulator.schedule(simulator.chooseDuration(Duration.ofSeconds(2)), () -> {
                firstPartition.close();
                secondPartition.close();
                Set<String> bothGroups = new HashSet<>(firstGroup);
                bothGroups.addAll(secondGroup);
                endLater(cluster.network.isolateMachines(bothGroups)::close);
            });
        });
    }

    private void pauseProcess(String name) {
        if (faultyNames.add(name)) {
            SimulatedTransport process = cluster.network.getProcess(name);
            process.pauseProcess();
            endLater(() -> {
                faultyNames.remove(name);
                process.resumeProcess();
            });
        }
    }

    private void restartWorker(String name) {
        if (!faultyNames.add(name)) {
            return;
        }
        cluster.network.getProcess(name).killProcess();
        cluster.getDisk(name).losePower();
        if (diskRecovered.getAsBoolean()) {
            cluster.getDisk(name).revertToOlderCopy(random);
            WorkerMetadataService killedService = cluster.getService(name);
            diskRecovered = () -> cluster.getService(name) != killedService
                    && cluster.getService(name).isCaughtUp();
        }
        simulator.schedule(
                simulator.chooseDuration(random.nextBoolean() ? Duration.ofMillis(200) : MAX_FAULT_DURATION), () -> {
                    faultyNames.remove(name);
                    cluster.startWorker(name);
                });
    }

    private void failOverCatalog() {
        if (!faultyNames.contains("catalog")) {
            cluster.catalog.findLeaderName().ifPresent(name -> {
                if (random.nextBoolean()) {
                    pauseProcess(name);
                } else {
                    endLater(cluster.network.isolateMachines(Set.of(name))::close);
                }
            });
        }
    }

    private void restartCatalog() {
        if (!faultyNames.add("catalog")) {
            return;
        }
        SimulatedCatalog catalog = cluster.catalog;
        catalog.names.forEach(name -> cluster.network.getProcess(name).killProcess());
        if (diskRecovered.getAsBoolean() && random.nextBoolean()) {
            boolean isEmptied = random.nextInt(4) == 0;
            int keptCount = Math.max(
                    0, catalog.disks.get(catalog.names.getFirst()).entries.size() - random.nextInt(30));
            catalog.disks.replaceAll((_, disk) -> isEmptied ? new CatalogDisk() : disk.copy());
            catalog.disks
                    .values()
                    .forEach(disk -> disk.entries
                            .subList(Math.min(keptCount, disk.entries.size()), disk.entries.size())
                            .clear());
            diskRecovered = () -> catalog.findLeader().isPresent();
        }
        endLater(() -> {
            faultyNames.remove("catalog");
            catalog.names.forEach(catalog::startReplica);
        });
    }

    private void endLater(Runnable repair) {
        simulator.schedule(simulator.chooseDuration(MAX_FAULT_DURATION), repair);
    }
}
