package io.nyala.testing.simulation.metadata;

import io.nyala.catalog.context.CatalogConfig;
import io.nyala.catalog.context.FirstStartPermit;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.NodeAddress;
import io.nyala.testing.simulation.SimulatedNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The processes and disks of the catalog replicas. */
final class SimulatedCatalog {
    static final Duration DELETION_GRACE_PERIOD = Duration.ofSeconds(2);

    final SimulatedNetwork network;
    final List<String> names;
    final List<NodeAddress> addresses;
    final Map<String, CatalogDisk> disks = new TreeMap<>();
    private final Set<FenceRule> rules;
    private final Set<String> permittedNames = new HashSet<>();
    private final Map<String, SimulatedRaft> replicas = new TreeMap<>();
    int firstStartWorkerCount = 1;

    /** Bootstraps the disks, and starts nothing yet. */
    SimulatedCatalog(SimulatedNetwork network, int replicaCount, Set<FenceRule> rules) {
        this.network = network;
        this.rules = rules;
        names = IntStream.range(0, replicaCount)
                .mapToObj(index -> "catalog-" + index)
                .toList();
        addresses = names.stream().map(SimulatedNetwork::getAddress).toList();
        bootstrapDisks();
    }

    /** Gives the stopped replicas the disks of a new cluster, and the permit of a first start. */
    void bootstrapDisks() {
        permittedNames.addAll(names);
        restoreFirstDisks();
    }

    /** Gives the stopped replicas copies of their disks from before the first start. */
    void restoreFirstDisks() {
        MetadataEditor editor = new MetadataEditor(MetadataState.INITIAL);
        MetadataState.createBootstrapChanges("admin", null).forEach(editor::applyChange);
        MetadataState seed = editor.finish().state();
        names.forEach(name -> seedDisk(name, seed));
    }

    /** Gives a stopped replica a new disk, as a bootstrap or the restore of a backup does. */
    void seedDisk(String name, MetadataState seed) {
        CatalogDisk disk = new CatalogDisk();
        disk.seed = seed;
        disks.put(name, disk);
    }

    /** Starts or restarts the replica's process. */
    void startReplica(String name) {
        CatalogConfig config = new CatalogConfig(
                Path.of("unused"),
                addresses,
                DELETION_GRACE_PERIOD,
                Duration.ofHours(1),
                1,
                Duration.ZERO,
                firstStartWorkerCount);
        replicas.put(name, new SimulatedRaft(this, network.startProcess(name), disks.get(name), config, rules));
    }

    FirstStartPermit getFirstStartPermit(String name) {
        return new FirstStartPermit() {
            @Override
            public boolean isGranted() {
                return permittedNames.contains(name);
            }

            @Override
            public int getMinWorkerCount() {
                return firstStartWorkerCount;
            }

            @Override
            public CompletableFuture<Void> revokePermit() {
                permittedNames.remove(name);
                return CompletableFuture.completedFuture(null);
            }
        };
    }

    SimulatedRaft getReplica(String name) {
        return replicas.get(name);
    }

    /** Returns the running replica that serves in the highest term. */
    Optional<SimulatedRaft> findLeader() {
        return replicas.values().stream()
                .filter(replica ->
                        replica.process.isRunning() && replica.service.isServing() && replica.getLeaderTerm() != 0)
                .max(Comparator.comparingLong(SimulatedRaft::getLeaderTerm));
    }

    Optional<String> findLeaderName() {
        return findLeader().map(leader -> leader.process.getLocalIdentity().name());
    }

    /** As sendRequest, for a Raft request, which both replicas' PeerFilter must accept. */
    <T> void callReplica(
            SimulatedRaft caller, String name, Function<SimulatedRaft, @Nullable T> handler, Consumer<T> listener) {
        sendRequest(
                caller,
                name,
                callee -> acceptsPeer(caller, callee) && acceptsPeer(callee, caller) ? handler.apply(callee) : null,
                listener);
    }

    private static boolean acceptsPeer(SimulatedRaft replica, SimulatedRaft peer) {
        return replica.peerFilter.acceptsCluster(
                peer.process.getClusterIdentity().getId());
    }

    /** Runs handler on another replica of the same cluster, and passes its result back unless that is null. */
    <T> void sendRequest(
            SimulatedRaft caller, String name, Function<SimulatedRaft, @Nullable T> handler, Consumer<T> listener) {
        SimulatedRaft callee = replicas.get(name);
        if (callee != null) {
            network.sendPacket(caller.process, callee.process, () -> {
                T reply = handler.apply(callee);
                if (reply != null) {
                    network.sendPacket(callee.process, caller.process, () -> listener.accept(reply));
                }
            });
        }
    }
}
