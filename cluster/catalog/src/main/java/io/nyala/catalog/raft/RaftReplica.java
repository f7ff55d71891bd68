package io.nyala.catalog.raft;

import static io.nyala.catalog.raft.RaftDirectory.GROUP_ID;
import static io.nyala.catalog.raft.RaftRequests.createLeadershipError;

import io.nyala.catalog.proto.ReplicaStatus;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.rpc.ClusterIdentity;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.RpcTransport;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.ReplicationLevel;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.function.CheckedSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a Ratis server on one directory, behind its VotingGuard. Thread-safe. */
final class RaftReplica implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftReplica.class);
    private static final long LOG_LOCK_TIMEOUT_MILLIS = 10_000;
    private static final long ELECTION_WAIT_NANOS = Duration.ofSeconds(6).toNanos();

    private final VotingGuard guard;
    private final RaftLink link;
    private final ClusterIdentity clusterIdentity;
    private final CatalogStateMachine stateMachine;
    private final StorageWatchdog watchdog;
    private final int addressCount;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final RaftRequests requests;
    private final LeadershipMonitor leadershipMonitor = new LeadershipMonitor();
    /** Held while a request changes the log, or may raise the term. */
    private final Lock logLock = new ReentrantLock();

    private long electionStartNanos = System.nanoTime();

    /** The log holds an entry that may be committed, and that the current leader's log would overwrite. */
    static final class DivergedLogException extends IOException {
        private static final long serialVersionUID = 1L;

        DivergedLogException(String message) {
            super(message);
        }
    }

    /** Ratis formats a missing directory. That is safe, since the guard treats an empty disk as a very old one. */
    RaftReplica(
            StorageWatchdog watchdog,
            List<NodeAddress> replicaAddresses,
            RpcTransport transport,
            CatalogStateMachine stateMachine,
            RecoveryState localState,
            PeerFilter peerFilter)
            throws IOException {
        this.stateMachine = stateMachine;
        this.watchdog = watchdog;
        this.addressCount = replicaAddresses.size();
        this.clusterIdentity = transport.getClusterIdentity();
        Map<RaftPeerId, NodeAddress> addresses = new LinkedHashMap<>();
        replicaAddresses.forEach(address -> addresses.put(getPeerId(addresses.size()), address));
        guard = new VotingGuard(
                replicaAddresses.stream().map(NodeAddress::toString).toList(),
                transport.getLocalAddress().toString(),
                localState);
        link = new RaftLink(transport, addresses, guard, peerFilter, watchdog);
        Parameters parameters = new Parameters();
        parameters.put(TransportRpcType.FACTORY_PARAMETER, link, ServerFactory.class);
        server = RaftServer.newBuilder()
                .setServerId(getPeerId(replicaAddresses.indexOf(transport.getLocalAddress())))
                .setGroup(RaftGroup.valueOf(
                        GROUP_ID,
                        addresses.keySet().stream()
                                .map(id -> RaftPeer.newBuilder().setId(id).build())
                                .toList()))
                .setProperties(
                        RaftSettings.createProperties(watchdog.getDirectory().getRoot(), addresses.size()))
                .setParameters(parameters)
                .setStateMachine(stateMachine)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        try {
            server.start();
            division = server.getDivision(GROUP_ID);
            requests = new RaftRequests(division);
            stateMachine.setCloseListener(CacheEviction.getThread(division.getRaftLog())::close);
            watchdog.getDirectory().syncDirectories();
        } catch (IOException | RuntimeException e) {
            // A server that has failed to start keeps the lock of its directory, which would fail every later start.
            server.close();
            throw e;
        }
        findGroupAlert().ifPresent(LOG::error);
    }

    VotingGuard getVotingGuard() {
        return guard;
    }

    /** Returns why this server must be restarted. Call repeatedly. */
    Optional<String> findFailure() throws IOException {
        watchdog.checkTerm(division.getInfo().getCurrentTerm(), System.nanoTime());
        return watchdog.findFailure()
                .or(() -> division.getInfo().isAlive() ? Optional.empty() : Optional.of("Ratis has closed it"));
    }

    Stream<String> streamAlerts() {
        return Stream.of(stateMachine.findSnapshotAlert(), leadershipMonitor.findAlert(), findGroupAlert())
                .flatMap(Optional::stream);
    }

    /** Ratis takes the members of its group from the log, and from the settings only if the log is empty. */
    private Optional<String> findGroupAlert() {
        int memberCount = division.getRaftConf().getCurrentPeers().size();
        return memberCount == addressCount
                ? Optional.empty()
                : Optional.of(
                        "the number of catalog-addresses is %d, but was %d when this replica's log was created. Undo that change, or see \"Changing the number of catalog replicas\" in docs/operations.md"
                                .formatted(addressCount, memberCount));
    }

    long getLeaderTerm() {
        return requests.getLeaderTerm();
    }

    private TermIndex getLastEntry() {
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        return lastEntry != null ? lastEntry : snapshot != null ? snapshot.getTermIndex() : TermIndex.INITIAL_VALUE;
    }

    boolean hasAppliedBacklog() {
        return guard.isCaughtUpAt(division.getStateMachine().getLastAppliedTermIndex());
    }

    boolean hasLeader() {
        return division.getInfo().getLeaderId() != null;
    }

    CompletableFuture<ByteBuffer> awaitFullReplication() {
        return requests.submitQuery(RaftClientRequest.watchRequestType(
                division.getRaftLog().getLastCommittedIndex(), ReplicationLevel.ALL));
    }

    ReplicaStatus getStatus(boolean serving) {
        return guard.createStatus(division.getInfo().getCurrentTerm(), getLastEntry(), serving && getLeaderTerm() != 0)
                .setSupportedFeatureLevel(FeatureLevel.SUPPORTED)
                .setClusterId(clusterIdentity.getId())
                .build();
    }

    /** Updates the guard. The wall clock serves only as a source of a term that no lost history has used. */
    void compareLogs(Map<String, ReplicaStatus> peerStatuses, Predicate<Map<String, RecoveryState>> hasEvidence)
            throws IOException {
        if (hasLeader() || peerStatuses.size() < 2) {
            electionStartNanos = System.nanoTime();
        }
        boolean electionStalled = System.nanoTime() - electionStartNanos > ELECTION_WAIT_NANOS;
        guard.recordStatuses(getLastEntry(), peerStatuses, electionStalled, hasEvidence, System.currentTimeMillis());
        if (division.getInfo().getCurrentTerm() < guard.getTerm()) {
            // A vote request is the only way to raise the term of a Ratis server. Nobody counts the answer.
            RaftPeerId otherId = getPeerId(server.getId().equals(getPeerId(0)) ? 1 : 0);
            server.requestVote(RequestVoteRequestProto.newBuilder()
                    .setServerRequest(createHeader(otherId, server.getId()))
                    .setCandidateTerm(guard.getTerm())
                    .build());
        }
    }

    /**
     * Completes once the state machine has every entry that any leader committed before this call. Ratis's read confirms
     * the leadership only once per commit index, and joins a confirmation that began earlier, so it serves only to wait
     * for the state machine.
     */
    CompletableFuture<?> awaitLinearizableRead() {
        long term = getLeaderTerm();
        if (term == 0) {
            throw createLeadershipError(null);
        }
        return link.confirmTerm(term, followerId -> createHeader(server.getId(), followerId))
                .thenCompose(isConfirmed -> isConfirmed
                        ? requests.submitQuery(RaftClientRequest.readRequestType())
                        : CompletableFuture.failedFuture(createLeadershipError(null)))
                .thenRun(() -> {
                    if (getLeaderTerm() != term) {
                        throw createLeadershipError(null);
                    }
                });
    }

    /** Steps down if the LeadershipMonitor says so. Call repeatedly. */
    void checkLeadership(boolean isCutOffFromWitnesses) {
        LeadershipMonitor.Observation observation = new LeadershipMonitor.Observation(
                getLeaderTerm() != 0,
                link.isMajorityResponsive(),
                division.getRaftLog().getFlushIndex(),
                link.getHighestMatchIndex(),
                isCutOffFromWitnesses);
        leadershipMonitor.findReasonToStepDown(observation, System.nanoTime()).ifPresent(this::stepDown);
    }

    /** Returns before this replica has become a follower. */
    private void stepDown(String reason) {
        if (link.isMajorityResponsive()) {
            link.suspendCandidacy();
        }
        LOG.warn("Giving up the leadership of term {}: {}", division.getInfo().getCurrentTerm(), reason);
        requests.requestStepDown();
    }

    /** Returns the state machine's reply. */
    CompletableFuture<ByteBuffer> appendEntry(byte[] content, BooleanSupplier precondition) {
        return requests.submitWrite(ByteString.copyFrom(content), precondition);
    }

    /**
     * Lets Ratis ask for the state machine's latest snapshot, and purge the log up to it. Call repeatedly: Ratis ignores
     * the request until an entry after that snapshot has been applied.
     */
    void compactLog() {
        if (stateMachine.hasUnreportedSnapshot()) {
            requests.requestSnapshot();
        }
    }

    /** Answers a request of another replica. Blocks until appended entries are on the disk. */
    MessageLite handleRequest(int messageType, byte[] payload) throws IOException {
        if (messageType == RaftMessages.REQUEST_VOTE) {
            RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(payload);
            return request.getPreVote() ? handleVote(request) : callWithLogLock(() -> handleVote(request));
        } else if (messageType == RaftMessages.APPEND_ENTRIES) {
            AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(payload);
            return request.getEntriesCount() == 0
                            && request.getLeaderTerm() <= division.getInfo().getCurrentTerm()
                    ? handleAppend(request)
                    : callWithLogLock(() -> handleAppend(request));
        }
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(payload);
        return callWithLogLock(() -> handleSnapshot(request));
    }

    /**
     * Ratis checks the term of an append under its lock, but changes the log after releasing it. A vote in between would be
     * for a log that lacks entries which this replica then acknowledges.
     */
    private MessageLite callWithLogLock(CheckedSupplier<MessageLite, IOException> handler) throws IOException {
        try {
            if (!logLock.tryLock(LOG_LOCK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
                throw new IOException("this replica is still writing the entries of an earlier request");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for the log");
        }
        try {
            return handler.get();
        } finally {
            logLock.unlock();
        }
    }

    private MessageLite handleVote(RequestVoteRequestProto request) throws IOException {
        RaftLink.checkMayVote(guard, request);
        MessageLite reply = server.requestVote(request);
        if (!request.getPreVote()) {
            watchdog.getDirectory().syncVote();
        }
        return reply;
    }

    private MessageLite handleAppend(AppendEntriesRequestProto request) throws IOException {
        checkMayFollow(request.getLeaderTerm());
        if (isCurrent(request.getLeaderTerm())) {
            checkNotDiverged(request);
        }
        AppendEntriesReplyProto reply = server.appendEntries(request);
        // The replica's own candidacy raises the term without the lock.
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS && !isCurrent(request.getLeaderTerm())) {
            throw new IOException("this replica has left term " + request.getLeaderTerm() + " during the append");
        }
        return reply;
    }

    private MessageLite handleSnapshot(InstallSnapshotRequestProto request) throws IOException {
        checkMayFollow(request.getLeaderTerm());
        if (request.getSnapshotChunk().getRequestIndex() == 0 && isCurrent(request.getLeaderTerm())) {
            checkNotReplaced(request.getSnapshotChunk().getTermIndex().getTerm());
            truncateConflict(request);
            // Each installation gets a new directory, and Ratis never deletes those of interrupted ones.
            FileUtils.deleteFully(stateMachine.getInstallationDirectory());
        }
        MessageLite reply = server.installSnapshot(request);
        if (request.getSnapshotChunk().getDone()) {
            watchdog.getDirectory().syncDirectories();
        }
        return reply;
    }

    /**
     * Ratis discards the log only if it ends within the snapshot. Otherwise it would keep a deposed leader's uncommitted entries
     * below its commit index, and could send them to other replicas.
     */
    private void truncateConflict(InstallSnapshotRequestProto request) throws IOException {
        TermIndex snapshotEntry = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
        RaftLog log = division.getRaftLog();
        TermIndex localEntry = log.getTermIndex(snapshotEntry.getIndex());
        if (localEntry == null
                || localEntry.equals(snapshotEntry)
                || snapshotEntry.getIndex() <= log.getLastCommittedIndex()) {
            return;
        }
        // A replica that still leads must stop before its log is changed.
        handleAppend(RaftLink.createHeartbeat(request.getServerRequest(), request.getLeaderTerm()));
        if (isCurrent(request.getLeaderTerm())) {
            log.truncate(snapshotEntry.getIndex()).join();
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
        watchdog.getDirectory().close();
    }

    /** Ratis refuses the requests of an earlier leader, whose log therefore proves nothing. */
    private boolean isCurrent(long leaderTerm) {
        return leaderTerm >= division.getInfo().getCurrentTerm();
    }

    private void checkMayFollow(long leaderTerm) throws IOException {
        if (!guard.mayHandleAppend(leaderTerm, division.getInfo().getCurrentTerm())) {
            throw new IOException(
                    "this replica has restarted and may not follow the leader of term " + leaderTerm + " yet");
        }
    }

    /** Terms never fall along a log, so an entry of a later term at or before the commit index is of another history. */
    private void checkNotDiverged(AppendEntriesRequestProto request) throws DivergedLogException {
        TermIndex applied = division.getStateMachine().getLastAppliedTermIndex();
        TermIndex committed = Objects.requireNonNullElse(
                division.getRaftLog().getTermIndex(division.getRaftLog().getLastCommittedIndex()), applied);
        Optional<TermIndex> conflict = Stream.concat(
                        Stream.of(TermIndex.valueOf(request.getPreviousLog())),
                        request.getEntriesList().stream().map(TermIndex::valueOf))
                .filter(entry -> entry.getIndex() <= committed.getIndex() && entry.getTerm() > committed.getTerm())
                .findFirst();
        if (conflict.isPresent()) {
            throw new DivergedLogException(
                    "the leader's entry " + conflict.get() + " contradicts the committed entry " + committed);
        }
        // A restarted replica does not know its commit index, so Ratis would truncate committed entries too.
        for (LogEntryProto entry : request.getEntriesList()) {
            TermIndex localEntry = division.getRaftLog().getTermIndex(entry.getIndex());
            if (localEntry != null && VotingGuard.isAcrossTermJump(localEntry.getTerm(), entry.getTerm())) {
                throw new DivergedLogException(
                        "the leader's entry " + TermIndex.valueOf(entry) + " would overwrite the entry " + localEntry);
            }
        }
    }

    /** A snapshot replaces the whole log, and does not tell whether it contains that log. */
    private void checkNotReplaced(long snapshotTerm) throws DivergedLogException {
        TermIndex lastEntry = getLastEntry();
        if (lastEntry.getIndex() >= 0 && VotingGuard.isAcrossTermJump(lastEntry.getTerm(), snapshotTerm)) {
            throw new DivergedLogException(
                    "the leader's snapshot of term " + snapshotTerm + " may lack the entry " + lastEntry);
        }
    }

    private static RaftRpcRequestProto createHeader(RaftPeerId senderId, RaftPeerId receiverId) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(senderId.toByteString())
                .setReplyId(receiverId.toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP_ID))
                .build();
    }

    private static RaftPeerId getPeerId(int replicaIndex) {
        return RaftPeerId.valueOf("replica-" + replicaIndex);
    }
}
