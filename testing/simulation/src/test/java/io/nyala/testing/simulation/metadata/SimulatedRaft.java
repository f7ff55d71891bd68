package io.nyala.testing.simulation.metadata;

import com.google.protobuf.InvalidProtocolBufferException;
import io.nyala.catalog.context.CatalogConfig;
import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.context.ReplicatedLog;
import io.nyala.catalog.proto.CatalogEntry;
import io.nyala.catalog.proto.ReplicaStatus;
import io.nyala.catalog.raft.PeerFilter;
import io.nyala.catalog.raft.VotingGuard;
import io.nyala.catalog.service.CatalogService;
import io.nyala.catalog.state.CatalogImage;
import io.nyala.catalog.state.CatalogStore;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.state.MetadataState;
import io.nyala.testing.simulation.SimulatedNetwork;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * One catalog process: the real CatalogService, CatalogStore and VotingGuard on a plain Raft with pre-votes in place
 * of Ratis, with the timeouts of RaftSettings and RatisLog. Like Ratis, it trusts its disk and has no snapshots here.
 */
final class SimulatedRaft implements ReplicatedLog {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final int HEARTBEAT_TICK_COUNT = 3;
    private static final int MIN_ELECTION_TICK_COUNT = 6;
    private static final int STEP_DOWN_TICK_COUNT = 10;
    private static final int FULL_COMPARISON_TICK_COUNT = 20;

    private static final int STALLED_TICK_COUNT = 60;
    private static final int STATUS_TICK_COUNT = 5;
    private static final long FIRST_WALL_CLOCK_MILLIS = 1_000_000_000;

    final SimulatedTransport process;
    final CatalogStore store = new CatalogStore();
    final CatalogService service;
    final PeerFilter peerFilter;
    private final SimulatedCatalog catalog;
    private final Simulator simulator;
    private final String name;
    private final List<String> peerNames;
    private final CatalogDisk disk;
    private final Map<String, Follower> followers = new TreeMap<>();
    private final Map<Integer, CompletableFuture<CommitResponse>> pendingAppends = new HashMap<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private Map<String, ReplicaStatus> peerStatuses = new TreeMap<>();
    private VotingGuard guard;
    private boolean leading;
    private int appliedCount;
    private long sendCount;
    private long tick;
    private long leaderContactTick = -STEP_DOWN_TICK_COUNT;
    private long electionTick;
    private long stallStartTick;
    private long statusTick;

    private static final class Follower {
        int nextCount;
        int matchCount;
        long answeredSendCount;
        long answerTick;
    }

    private record Waiter(BooleanSupplier condition, CompletableFuture<Void> future) {}

    /** @param matchCount the entries known to match if accepted, and otherwise the count from which to send again */
    private record AppendReply(long term, boolean accepted, int matchCount) {}

    private record VoteReply(long term, boolean granted) {}

    SimulatedRaft(
            SimulatedCatalog catalog,
            SimulatedTransport process,
            CatalogDisk disk,
            CatalogConfig config,
            Set<FenceRule> rules) {
        this.catalog = catalog;
        this.simulator = catalog.network.getSimulator();
        this.process = process;
        this.disk = disk;
        name = process.getLocalIdentity().name();
        peerNames = catalog.names.stream().filter(other -> !other.equals(name)).toList();
        guard = createBarrier(RecoveryState.fromAnswer(false, disk.incomplete));
        process.getClusterIdentity().setId(disk.clusterId);
        process.getClusterIdentity()
                .addListener(() -> disk.clusterId = process.getClusterIdentity().getId());
        service = new CatalogService(
                config,
                new CatalogRuntime(
                        process,
                        store,
                        this,
                        process,
                        disk.seed,
                        catalog.getFirstStartPermit(name),
                        simulator.getRandom(),
                        rules));
        peerFilter = new PeerFilter(process.getClusterIdentity(), service::getClusterEvidence, disk.seed != null);
        process.scheduleRepeating(TICK_INTERVAL, this::handleTick);
    }

    @Override
    public CompletableFuture<CommitResponse> appendEntry(CatalogEntry entry, BooleanSupplier precondition) {
        if (getLeaderTerm() == 0 || !precondition.getAsBoolean()) {
            return CompletableFuture.failedFuture(createLeadershipError());
        }
        CompletableFuture<CommitResponse> response = new CompletableFuture<>();
        disk.entries.add(new CatalogDisk.Entry(disk.term, entry));
        pendingAppends.put(disk.entries.size(), response);
        process.execute(this::replicateEntries);
        return response;
    }

    @Override
    public CompletableFuture<Void> awaitLinearizableRead() {
        long countAtStart = sendCount;
        return waitUntil(() -> isMajority(follower -> follower.answeredSendCount > countAtStart));
    }

    @Override
    public CompletableFuture<Void> awaitFullReplication() {
        int entryCount = appliedCount;
        return waitUntil(() -> followers.values().stream().allMatch(follower -> follower.matchCount >= entryCount));
    }

    @Override
    public long getLeaderTerm() {
        return leading && disk.getTermBefore(appliedCount) == disk.term ? disk.term : 0;
    }

    @Override
    public boolean hasLeader() {
        return leading || tick - leaderContactTick < MIN_ELECTION_TICK_COUNT;
    }

    @Override
    public Map<String, RecoveryState> getReplicaStates() {
        return guard.getReplicaStates(getLeaderTerm());
    }

    @Override
    public int getCommonFeatureLevel() {
        return guard.getCommonFeatureLevel();
    }

    @Override
    public boolean isCaughtUp() {
        return guard.isCaughtUp();
    }

    @Override
    public boolean isCopy() {
        return disk.isCopy;
    }

    @Override
    public void markCaughtUp() {
        disk.isCopy = false;
        guard.markCaughtUp();
    }

    @Override
    public CompletableFuture<Void> archiveState(MetadataState state) {
        disk.archivedStates.add(state);
        return CompletableFuture.completedFuture(null);
    }

    private VotingGuard createBarrier(RecoveryState localState) {
        return new VotingGuard(
                catalog.names.stream().map(SimulatedRaft::formatAddress).toList(), formatAddress(name), localState);
    }

    private static String formatAddress(String replicaName) {
        return SimulatedNetwork.getAddress(replicaName).toString();
    }

    private void handleTick() {
        tick++;
        if (tick >= statusTick) {
            compareLogs();
        }
        if (leading && !isMajority(follower -> tick - follower.answerTick < STEP_DOWN_TICK_COUNT)) {
            stepDown();
        } else if (leading && tick % HEARTBEAT_TICK_COUNT == 0) {
            replicateEntries();
        } else if (!leading && tick >= electionTick) {
            resetElectionTimer();
            requestVotes(true);
        }
    }

    /** Gives the guard the answers to the previous poll, and sends the next. */
    private void compareLogs() {
        Map<String, ReplicaStatus> acceptedStatuses = peerFilter.filterStatuses(getStatus(), peerStatuses);
        if (hasLeader() || acceptedStatuses.size() < 2) {
            stallStartTick = tick;
        }
        guard.recordStatuses(
                disk.getLastEntry(),
                acceptedStatuses,
                tick - stallStartTick > STALLED_TICK_COUNT,
                states -> tick > FULL_COMPARISON_TICK_COUNT && service.hasElectionEvidence(states),
                FIRST_WALL_CLOCK_MILLIS + simulator.getNanos() / 1_000_000);
        observeTerm(guard.getTerm());
        disk.incomplete &= !guard.isCaughtUp();
        if (!store.getState().getWitnessNames().isEmpty()) {
            disk.witnessNames = store.getState().getWitnessNames();
        }
        statusTick = tick + (guard.isCaughtUp() ? STATUS_TICK_COUNT : 1);
        Map<String, ReplicaStatus> statuses = new TreeMap<>();
        peerStatuses = statuses;
        for (String peerName : peerNames) {
            catalog.sendRequest(this, peerName, SimulatedRaft::getStatus, status -> {
                if (statuses == peerStatuses) {
                    statuses.put(formatAddress(peerName), status);
                }
            });
        }
    }

    private ReplicaStatus getStatus() {
        return guard.createStatus(disk.term, disk.getLastEntry(), service.isServing() && leading)
                .setClusterId(process.getClusterIdentity().getId())
                .addAllWitnessNames(disk.witnessNames)
                .build();
    }

    private void resetElectionTimer() {
        electionTick = tick + MIN_ELECTION_TICK_COUNT + simulator.getRandom().nextInt(5);
    }

    private void requestVotes(boolean preVote) {
        long term = disk.term + 1;
        TermIndex lastEntry = disk.getLastEntry();
        if (!guard.mayVote(preVote, term, lastEntry)) {
            return;
        }
        if (!preVote) {
            disk.term = term;
            disk.votedFor = name;
        }
        long termAtStart = disk.term;
        Set<String> voters = new HashSet<>();
        BiConsumer<String, VoteReply> voteCounter = (voter, reply) -> {
            observeTerm(reply.term());
            if (reply.granted()
                    && disk.term == termAtStart
                    && voters.add(voter)
                    && voters.size() == catalog.names.size() / 2 + 1
                    && !hasLeader()) {
                if (preVote) {
                    requestVotes(false);
                } else {
                    becomeLeader();
                }
            }
        };
        voteCounter.accept(name, new VoteReply(0, true));
        callPeers(peer -> peer.handleVoteRequest(preVote, name, term, lastEntry), voteCounter);
    }

    private @Nullable VoteReply handleVoteRequest(boolean preVote, String candidate, long term, TermIndex lastEntry) {
        if (!guard.mayVote(preVote, term, lastEntry)) {
            return null;
        }
        boolean isCurrent = lastEntry.compareTo(disk.getLastEntry()) >= 0;
        if (preVote) {
            return new VoteReply(disk.term, isCurrent && !hasLeader());
        }
        observeTerm(term);
        boolean granted =
                term == disk.term && isCurrent && (disk.votedFor.isEmpty() || disk.votedFor.equals(candidate));
        if (granted) {
            disk.votedFor = candidate;
            resetElectionTimer();
        }
        return new VoteReply(disk.term, granted);
    }

    private void observeTerm(long term) {
        if (term > disk.term) {
            disk.term = term;
            disk.votedFor = "";
            stepDown();
        }
    }

    private void becomeLeader() {
        leading = true;
        for (String peerName : peerNames) {
            Follower follower = new Follower();
            follower.nextCount = disk.entries.size();
            follower.answerTick = tick;
            followers.put(peerName, follower);
        }
        disk.entries.add(new CatalogDisk.Entry(disk.term, null));
        replicateEntries();
    }

    private void stepDown() {
        leading = false;
        followers.clear();
        List<CompletableFuture<?>> futures = new ArrayList<>(pendingAppends.values());
        waiters.forEach(waiter -> futures.add(waiter.future()));
        pendingAppends.clear();
        waiters.clear();
        futures.forEach(future -> future.completeExceptionally(createLeadershipError()));
        service.checkLeadership();
    }

    private void replicateEntries() {
        List.copyOf(followers.keySet()).forEach(this::sendEntries);
        advanceCommit();
    }

    private void sendEntries(String peerName) {
        Follower follower = followers.get(peerName);
        long term = disk.term;
        long sendNumber = ++sendCount;
        int previousCount = follower.nextCount;
        long previousTerm = disk.getTermBefore(previousCount);
        List<CatalogDisk.Entry> entries = List.copyOf(disk.entries.subList(previousCount, disk.entries.size()));
        int commitCount = appliedCount;
        catalog.callReplica(
                this,
                peerName,
                peer -> peer.handleAppend(term, previousCount, previousTerm, entries, commitCount),
                reply -> {
                    observeTerm(reply.term());
                    if (followers.get(peerName) != follower) {
                        return;
                    }
                    follower.answerTick = tick;
                    follower.answeredSendCount = Math.max(follower.answeredSendCount, sendNumber);
                    follower.nextCount = reply.matchCount();
                    follower.matchCount = reply.accepted() ? Math.max(follower.matchCount, reply.matchCount()) : 0;
                    if (!reply.accepted()) {
                        sendEntries(peerName);
                    }
                    advanceCommit();
                });
    }

    private @Nullable AppendReply handleAppend(
            long term, int previousCount, long previousTerm, List<CatalogDisk.Entry> entries, int commitCount) {
        if (!guard.mayHandleAppend(term, disk.term)) {
            return null;
        }
        observeTerm(term);
        if (term < disk.term) {
            return new AppendReply(disk.term, false, 0);
        }
        leaderContactTick = tick;
        resetElectionTimer();
        if (previousCount > disk.entries.size() || disk.getTermBefore(previousCount) != previousTerm) {
            return new AppendReply(term, false, 0);
        }
        int index = previousCount;
        for (CatalogDisk.Entry entry : entries) {
            if (index < disk.entries.size() && disk.entries.get(index).term() != entry.term()) {
                if (index < appliedCount
                        || VotingGuard.isAcrossTermJump(disk.entries.get(index).term(), entry.term())) {
                    setLogAside();
                    return null;
                }
                disk.entries.subList(index, disk.entries.size()).clear();
            }
            if (index++ == disk.entries.size()) {
                disk.entries.add(entry);
            }
        }
        applyEntries(Math.min(commitCount, index));
        return new AppendReply(term, true, index);
    }

    private void setLogAside() {
        stepDown();
        disk.setLogAside();
        appliedCount = 0;
        store.resetTo(CatalogImage.EMPTY);
        guard = createBarrier(RecoveryState.EMPTY);
        peerStatuses = new TreeMap<>();
        statusTick = 0;
    }

    private void advanceCommit() {
        if (!leading) {
            return;
        }
        for (int count = disk.entries.size(); count > appliedCount && disk.getTermBefore(count) == disk.term; count--) {
            int requiredCount = count;
            if (isMajority(follower -> follower.matchCount >= requiredCount)) {
                applyEntries(count);
                service.checkLeadership();
            }
        }
        List<Waiter> released = waiters.stream()
                .filter(waiter -> waiter.condition().getAsBoolean())
                .toList();
        waiters.removeAll(released);
        released.forEach(waiter -> process.execute(() -> waiter.future().complete(null)));
    }

    private void applyEntries(int commitCount) {
        while (appliedCount < commitCount) {
            CatalogEntry content = disk.entries.get(appliedCount++).content();
            CompletableFuture<CommitResponse> pending = pendingAppends.remove(appliedCount);
            try {
                CommitResponse response =
                        content == null ? CommitResponse.getDefaultInstance() : store.applyEntry(content);
                if (pending != null) {
                    process.execute(() -> answerAppend(pending, response));
                }
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        }
    }

    private void answerAppend(CompletableFuture<CommitResponse> pending, CommitResponse response) {
        if (simulator.getRandom().nextInt(50) == 0) {
            pending.completeExceptionally(
                    new NyalaException(SqlState.CONNECTION_FAILURE, "the answer of the log was lost"));
        } else {
            pending.complete(response);
        }
    }

    private CompletableFuture<Void> waitUntil(BooleanSupplier condition) {
        if (getLeaderTerm() == 0) {
            return CompletableFuture.failedFuture(createLeadershipError());
        }
        Waiter waiter = new Waiter(condition, new CompletableFuture<>());
        waiters.add(waiter);
        process.execute(this::replicateEntries);
        return waiter.future();
    }

    private boolean isMajority(Predicate<Follower> condition) {
        return 1 + followers.values().stream().filter(condition).count() > catalog.names.size() / 2;
    }

    private <T> void callPeers(Function<SimulatedRaft, @Nullable T> handler, BiConsumer<String, T> listener) {
        peerNames.forEach(
                peerName -> catalog.callReplica(this, peerName, handler, reply -> listener.accept(peerName, reply)));
    }

    private static NyalaException createLeadershipError() {
        return new NyalaException(SqlState.CONNECTION_FAILURE, "this replica is not the leader");
    }
}
