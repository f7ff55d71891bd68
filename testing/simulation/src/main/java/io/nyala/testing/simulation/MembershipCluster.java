package io.nyala.testing.simulation;

import io.nyala.health.FailureDetectorConfig;
import io.nyala.health.HealthServer;
import io.nyala.health.MembershipClient;
import io.nyala.health.MembershipConfig;
import io.nyala.health.ViewStore;
import io.nyala.health.proto.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** The real health service and membership clients in a SimulatedNetwork. Other simulations add their protocols to it. */
public final class MembershipCluster {
    public static final String HEALTH = "health";
    public static final int RACK_COUNT = 10;

    private final SimulatedNetwork network;
    private final FailureDetectorConfig detectorConfig;
    private final boolean connectToPeers;
    private final List<String> workerNames;
    private final Map<String, MembershipClient> clients = new HashMap<>();
    private final Map<String, List<Member>> storedViews = new HashMap<>();

    /** Starts nothing yet. */
    public MembershipCluster(
            SimulatedNetwork network, int workerCount, FailureDetectorConfig detectorConfig, boolean connectToPeers) {
        this.network = network;
        this.detectorConfig = detectorConfig;
        this.connectToPeers = connectToPeers;
        this.workerNames = IntStream.range(0, workerCount)
                .mapToObj(index -> "worker-" + index)
                .toList();
    }

    public List<String> getWorkerNames() {
        return workerNames;
    }

    /** Returns the client of the node's latest process. */
    public MembershipClient getClient(String name) {
        return Objects.requireNonNull(clients.get(name), name);
    }

    /** Starts or restarts the health service. */
    public HealthServer startHealthService() {
        return new HealthServer(
                network.startProcess(HEALTH),
                detectorConfig,
                network.getSimulator().getRandom());
    }

    /** Starts or restarts a worker's process, with the view on its disk. */
    public MembershipClient startWorker(String name) {
        String rack = "rack-" + workerNames.indexOf(name) % RACK_COUNT;
        MembershipClient client =
                startClient(name, new MembershipConfig(SimulatedNetwork.getAddress(HEALTH), rack, connectToPeers));
        client.joinCluster();
        return client;
    }

    public List<Member> readDisk(String name) {
        return storedViews.getOrDefault(name, List.of());
    }

    /** Replaces the stored view by an earlier result of readDisk, or by an empty one. */
    public void replaceDisk(String name, List<Member> members) {
        storedViews.put(name, members);
    }

    private MembershipClient startClient(String name, MembershipConfig config) {
        MembershipClient client = new MembershipClient(network.startProcess(name), config, new ViewStore() {
            @Override
            public List<Member> loadMembers() {
                return readDisk(name);
            }

            @Override
            public void saveMembers(List<Member> members) {
                replaceDisk(name, members);
            }
        });
        clients.put(name, client);
        client.start();
        return client;
    }
}
