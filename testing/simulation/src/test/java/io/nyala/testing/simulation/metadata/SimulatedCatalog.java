package io.nyala.testing.simulation.metadata;

import com.google.protobuf.InvalidProtocolBufferException;
import io.nyala.catalog.CatalogConfig;
import io.nyala.catalog.proto.CatalogEntry;
import io.nyala.catalog.service.CatalogRuntime;
import io.nyala.catalog.service.CatalogService;
import io.nyala.catalog.service.ReplicatedLog;
import io.nyala.catalog.state.CatalogStore;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.NodeAddress;
import io.nyala.testing.simulation.SimulatedNetwork;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Three real catalog services on an ideal consensus log in place of Ratis. A deposed leader keeps believing that it
 * leads until one of its appends or reads fails, and an append whose answer is lost may still take effect.
 */
final class SimulatedCatalog {
    static final List<String> NAMES = List.of("catalog-0", "catalog-1", "catalog-2");
    static final List<NodeAddress> ADDRESSES =
            NAMES.stream().map(SimulatedNetwork::getAddress).toList();

    private static final Duration MAX_CONSENSUS_DELAY = Duration.ofMillis(5);

    private final SimulatedNetwork network;
    private final Simulator simulator;
    private final Set<FenceRule> rules;
    private final MetadataState seed;
    private final List<CatalogEntry> committedEntries = new ArrayList<>();
    private final Map<String, Replica> replicas = new TreeMap<>();
    private long currentTerm;
    private String leaderName = NAMES.getFirst();

    SimulatedCatalog(SimulatedNetwork network, Set<FenceRule> rules) {
        this.network = network;
        this.simulator = network.getSimulator();
        this.rules = rules;
        MetadataEditor editor = new MetadataEditor(MetadataState.INITIAL);
        MetadataState.createBootstrapChanges("admin", null).forEach(editor::applyChange);
        seed = editor.finish().state();
    }

    /** Starts or restarts every replica, and elects one. */
    void startReplicas() {
        NAMES.forEach(name -> replicas.put(name, new Replica(network.startProcess(name))));
        electLeader();
    }

    void killReplicas() {
        NAMES.forEach(name -> network.getProcess(name).killProcess());
    }

    /** Loses the end of the log, as if every replica had come back with an old or empty disk. */
    void revertDisks() {
        killReplicas();
        int lostCount = simulator.getRandom().nextInt(4) == 0
                ? committedEntries.size()
                : simulator.getRandom().nextInt(30);
        committedEntries
                .subList(Math.max(0, committedEntries.size() - lostCount), committedEntries.size())
                .clear();
    }

    void electLeader() {
        leaderName = simulator.chooseElement(NAMES);
        Replica leader = replicas.get(leaderName);
        long term = ++currentTerm;
        leader.process.execute(() -> {
            leader.applyEntries();
            leader.term = term;
        });
    }

    String getLeaderName() {
        return leaderName;
    }

    boolean isServing() {
        Replica leader = replicas.get(leaderName);
        return !leader.process.isKilled() && leader.term == currentTerm && leader.service.isServing();
    }

    private final class Replica implements ReplicatedLog {
        final SimulatedTransport process;
        final CatalogStore store = new CatalogStore();
        final CatalogService service;
        long term;
        int appliedCount;

        Replica(SimulatedTransport process) {
            this.process = process;
            service = new CatalogService(
                    new CatalogConfig(Path.of("unused"), ADDRESSES),
                    new CatalogRuntime(process, store, this, process, currentTerm == 0 ? seed : null, rules));
        }

        @Override
        public CompletableFuture<CommitResponse> appendEntry(CatalogEntry entry) {
            return runAsLeader(() -> {
                committedEntries.add(entry);
                CommitResponse response = applyEntries();
                if (simulator.getRandom().nextInt(50) == 0) {
                    throw new NyalaException(SqlState.CONNECTION_FAILURE, "the answer of the log was lost");
                }
                return response;
            });
        }

        @Override
        public CompletableFuture<Void> awaitLinearizableRead() {
            return runAsLeader(() -> null);
        }

        @Override
        public long getLeaderTerm() {
            return term;
        }

        @Override
        public boolean isTrusted() {
            return false;
        }

        CommitResponse applyEntries() {
            CommitResponse response = CommitResponse.getDefaultInstance();
            try {
                while (appliedCount < committedEntries.size()) {
                    response = store.applyEntry(committedEntries.get(appliedCount++));
                }
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
            return response;
        }

        private <T> CompletableFuture<T> runAsLeader(Supplier<T> action) {
            long requestTerm = term;
            return CompletableFuture.supplyAsync(
                    () -> {
                        if (requestTerm != currentTerm) {
                            term = term == currentTerm ? term : 0;
                            throw new NyalaException(SqlState.CONNECTION_FAILURE, "not the leader");
                        }
                        return action.get();
                    },
                    task -> process.schedule(simulator.chooseDuration(MAX_CONSENSUS_DELAY), task));
        }
    }
}
