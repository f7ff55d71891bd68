package io.nyala.testing.simulation.metadata;

import io.nyala.health.FailureDetectorConfig;
import io.nyala.health.MembershipClient;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.proto.RecoveryRequest;
import io.nyala.metadata.proto.RecoveryResponse;
import io.nyala.metadata.protocol.FileSearch;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.worker.MetadataRuntime;
import io.nyala.metadata.worker.WorkerMetadataService;
import io.nyala.rpc.Lane;
import io.nyala.testing.simulation.MembershipCluster;
import io.nyala.testing.simulation.SimulatedNetwork;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The real metadata services of workers, with real membership and a SimulatedCatalog, in one SimulatedNetwork. */
final class MetadataCluster {
    final Simulator simulator;
    final SimulatedNetwork network;
    final MembershipCluster membership;
    final SimulatedCatalog catalog;
    final long clusterId;
    final Set<FenceRule> rules;
    private final Map<String, SimulatedDisk> disks = new TreeMap<>();
    private final Map<String, WorkerMetadataService> services = new TreeMap<>();

    /** Returns once every worker has caught up and the witness set is complete. */
    private final int processorCount;

    MetadataCluster(long seed, int workerCount, Set<FenceRule> rules) {
        this(seed, 3, workerCount, rules);
    }

    MetadataCluster(long seed, int replicaCount, int workerCount, Set<FenceRule> rules) {
        this(seed, replicaCount, workerCount, rules, 1);
    }

    MetadataCluster(long seed, int replicaCount, int workerCount, Set<FenceRule> rules, int processorCount) {
        this.rules = rules;
        this.processorCount = processorCount;
        simulator = new Simulator(seed);
        network = new SimulatedNetwork(simulator);
        membership = new MembershipCluster(network, workerCount, FailureDetectorConfig.DEFAULT, true);
        catalog = new SimulatedCatalog(network, replicaCount, rules);
        membership.startHealthService();
        catalog.names.forEach(catalog::startReplica);
        getWorkerNames().forEach(this::startWorker);
        waitUntilSettled();
        clusterId = getService(getWorkerNames().getFirst())
                .getSnapshot()
                .getLineage()
                .getClusterId();
    }

    List<String> getWorkerNames() {
        return membership.getWorkerNames();
    }

    WorkerMetadataService getService(String name) {
        return services.get(name);
    }

    SimulatedDisk getDisk(String name) {
        return disks.computeIfAbsent(name, _ -> new SimulatedDisk());
    }

    void replaceDisk(String name, SimulatedDisk disk) {
        disks.put(name, disk);
    }

    /** Starts or restarts the worker's process. */
    void startWorker(String name) {
        MembershipClient client = membership.startWorker(name);
        SimulatedTransport process = network.getProcess(name);
        // A restore may adopt any later state. RecoveryWorkload reports a violation if one of its files is missing.
        FileSearch.registerHandler(process, _ -> true);
        try {
            services.put(
                    name,
                    WorkerMetadataService.start(
                            catalog.addresses,
                            process,
                            client,
                            new MetadataRuntime(
                                    getDisk(name), process, process, processorCount, simulator.getRandom(), rules)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void waitUntilSettled() {
        simulator.runUntil("all workers have caught up under one confirmed witness set", Duration.ofSeconds(60), () -> {
            MetadataState first = getService(getWorkerNames().getFirst()).getSnapshot();
            return catalog.findLeader().isPresent()
                    && first.getWitnessNames().size() == Math.min(5, services.size())
                    && first.getWitnesses().previousNames().isEmpty()
                    && getWorkerNames().stream()
                            .allMatch(name -> getService(name).isCaughtUp()
                                    && getService(name).isCatalogReachable()
                                    && getService(name)
                                            .getSnapshot()
                                            .getPosition()
                                            .equals(first.getPosition())
                                    && membership
                                                    .getClient(name)
                                                    .getView()
                                                    .getAvailableWorkers()
                                                    .size()
                                            == services.size());
        });
    }

    /** Sends the request of nyala recover to every replica. */
    void sendRecoveryRequest(RecoveryRequest request) {
        SimulatedTransport operator = network.startProcess("operator");
        catalog.addresses.forEach(address -> operator.getConnection(address, Lane.CONTROL)
                .request(MetadataMessages.RECOVER, request, RecoveryResponse.parser(), MetadataService.TIMEOUT));
    }
}
