package io.nyala.catalog.raft;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.nyala.catalog.context.CatalogConfig;
import io.nyala.catalog.context.ReplicatedLog;
import io.nyala.catalog.proto.CatalogEntry;
import io.nyala.catalog.proto.ReplicaStatus;
import io.nyala.catalog.service.CatalogService;
import io.nyala.catalog.state.CatalogImage;
import io.nyala.catalog.state.CatalogStore;
import io.nyala.common.DirectoryOrigin;
import io.nyala.common.DurableFiles;
import io.nyala.common.FatalErrors;
import io.nyala.common.FileLookups;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.store.BlobSpiller;
import io.nyala.metadata.store.StateArchive;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.RpcTransport;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's log on Apache Ratis. A supervisor thread compares logs with the other replicas for the VotingGuard,
 * purges the log, restarts a server after a disk error, and sets aside a log that is corrupt or has diverged from the leader's.
 * A second thread makes a leader step down. It accesses no file, since a blocked disk can stop the supervisor.
 */
public final class RatisLog implements ReplicatedLog, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
    private static final int MAX_REQUEST_COUNT = 512;
    private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);
    private static final Duration RECOVERY_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final String DIVERGED_PREFIX = "raft-diverged-";
    private static final String CORRUPT_PREFIX = "raft-corrupt-";

    /** Exists from a start on an empty disk until the replica has caught up, so that a further restart hides nothing. */
    private static final String INCOMPLETE_FILE_NAME = "incomplete";

    private static final Duration RESTART_DELAY = Duration.ofSeconds(2);
    /** How long replicas that start together wait for the last one, even if the RecoveryRule does not need it. */
    private static final Duration FULL_COMPARISON_WAIT = Duration.ofSeconds(2);

    private final CatalogConfig config;
    private final RpcTransport transport;
    private final CatalogStore store;
    private final ExecutorService executor;
    private final Path directory;
    private final WitnessFile witnessFile;
    private final BlobSpiller spiller;
    /** Each request of another replica takes a thread for as long as the disk blocks. */
    private final Semaphore requestPermits = new Semaphore(MAX_REQUEST_COUNT);

    private final CountDownLatch closed = new CountDownLatch(1);
    private volatile @Nullable RaftReplica replica;
    private volatile boolean diverged;
    private volatile boolean isCopy;
    private volatile @Nullable String failureAlert;
    private volatile List<String> setAsideAlerts = List.of();
    private final Map<NodeAddress, String> clusterMismatches = new ConcurrentHashMap<>();
    private List<Future<?>> backgroundTasks = List.of();

    public RatisLog(CatalogConfig config, RpcTransport transport, CatalogStore store, ExecutorService executor)
            throws IOException {
        this.config = config;
        this.transport = transport;
        this.store = store;
        this.executor = executor;
        this.directory = config.dataDirectory().resolve("raft");
        this.spiller = new BlobSpiller(config.dataDirectory());
        this.witnessFile = new WitnessFile(config.dataDirectory());
        this.isCopy = DirectoryOrigin.detectCopy(config.dataDirectory());
    }

    /** Whether dataDirectory has a log that has caught up with a serving leader at some time since its creation. */
    public static boolean hasCompleteLog(Path dataDirectory) throws IOException {
        return FileLookups.exists(dataDirectory.resolve("raft"))
                && !FileLookups.exists(dataDirectory.resolve(INCOMPLETE_FILE_NAME));
    }

    public void start(CatalogService service, PeerFilter peerFilter) throws IOException {
        startReplica(service, peerFilter);
        transport.registerHandler(
                RaftMessages.READ_STATUS,
                message -> message.respondWhenComplete(CompletableFuture.supplyAsync(
                        () -> getReplica().getStatus(service.isServing()).toBuilder()
                                .addAllWitnessNames(witnessFile.getNames())
                                .setReachesWitnesses(service.isReachingWitnesses())
                                .setAddressIndex(config.replicaAddresses().indexOf(transport.getLocalAddress()))
                                .build(),
                        executor)));
        for (int messageType :
                List.of(RaftMessages.REQUEST_VOTE, RaftMessages.APPEND_ENTRIES, RaftMessages.INSTALL_SNAPSHOT)) {
            transport.registerHandler(messageType, message -> {
                byte[] payload = ByteBufUtil.getBytes(message.getPayload());
                executor.execute(() -> handleRequest(messageType, message, payload, peerFilter));
            });
        }
        backgroundTasks = List.of(
                executor.submit(FatalErrors.wrapEssential(() -> superviseReplica(service, peerFilter))),
                executor.submit(FatalErrors.wrapEssential(() -> monitorLeadership(service, peerFilter))));
    }

    @Override
    public CompletableFuture<CommitResponse> appendEntry(CatalogEntry entry, BooleanSupplier precondition) {
        return CompletableFuture.supplyAsync(
                        () -> getReplica().appendEntry(entry.toByteArray(), precondition), executor)
                .thenCompose(Function.identity())
                .thenApply(content -> Payloads.parse(CommitResponse.parser(), Unpooled.wrappedBuffer(content)));
    }

    @Override
    public CompletableFuture<Void> awaitLinearizableRead() {
        return CompletableFuture.supplyAsync(() -> getReplica().awaitLinearizableRead(), executor)
                .thenCompose(Function.identity())
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Void> awaitFullReplication() {
        return CompletableFuture.supplyAsync(() -> getReplica().awaitFullReplication(), executor)
                .thenCompose(Function.identity())
                .thenAccept(_ -> {});
    }

    @Override
    public long getLeaderTerm() {
        RaftReplica current = replica;
        return current == null ? 0 : current.getLeaderTerm();
    }

    @Override
    public boolean hasLeader() {
        RaftReplica current = replica;
        return current != null && current.hasLeader();
    }

    @Override
    public Map<String, RecoveryState> getReplicaStates() {
        RaftReplica current = replica;
        return current == null
                ? config.replicaAddresses().stream()
                        .collect(Collectors.toMap(NodeAddress::toString, _ -> RecoveryState.SILENT))
                : current.getVotingGuard().getReplicaStates(current.getLeaderTerm());
    }

    @Override
    public int getCommonFeatureLevel() {
        RaftReplica current = replica;
        return current == null ? 0 : current.getVotingGuard().getCommonFeatureLevel();
    }

    @Override
    public boolean isCaughtUp() {
        RaftReplica current = replica;
        return current != null && current.getVotingGuard().isCaughtUp();
    }

    @Override
    public boolean isCopy() {
        return isCopy;
    }

    /** Whether this replica has caught up, and has also applied what it received until then. Thread-safe. */
    public boolean hasAppliedBacklog() {
        RaftReplica current = replica;
        return current != null && current.hasAppliedBacklog();
    }

    @Override
    public void markCaughtUp() {
        RaftReplica current = replica;
        if (current != null && current.getLeaderTerm() != 0) {
            current.getVotingGuard().markCaughtUp();
        }
    }

    @Override
    public CompletableFuture<Void> archiveState(MetadataState state) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        StateArchive.writeArchive(
                                config.dataDirectory()
                                        .resolve(DIVERGED_PREFIX + System.currentTimeMillis() + ".backup"),
                                state);
                        updateSetAsideAlerts();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                executor);
    }

    @Override
    public void limitHeap(List<Blob> blobs) {
        spiller.limitHeap(blobs::forEach);
    }

    /** Thread-safe. */
    public List<String> listAlerts() {
        return Stream.of(
                        setAsideAlerts.stream(),
                        clusterMismatches.values().stream(),
                        Stream.ofNullable(failureAlert),
                        Stream.ofNullable(replica).flatMap(RaftReplica::streamAlerts),
                        Stream.ofNullable(replica)
                                .flatMap(current ->
                                        current
                                                .getVotingGuard()
                                                .listLevelAlerts(
                                                        store.getState().getFeatureLevel())
                                                .stream()))
                .flatMap(Function.identity())
                .toList();
    }

    @Override
    public void close() throws IOException {
        closed.countDown();
        backgroundTasks.forEach(Futures::awaitResult);
        stopReplica();
    }

    private RaftReplica getReplica() {
        RaftReplica current = replica;
        if (current == null) {
            throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, "this catalog replica is restarting its log");
        }
        return current;
    }

    private void handleRequest(int messageType, InboundMessage message, byte[] payload, PeerFilter peerFilter) {
        if (!requestPermits.tryAcquire()) {
            message.respondWithError(
                    new NyalaException(SqlState.CANNOT_CONNECT_NOW, "this catalog replica's log is blocked"));
            return;
        }
        try {
            peerFilter.checkPeer(message.getConnection());
            message.respond(Unpooled.wrappedBuffer(
                    getReplica().handleRequest(messageType, payload).toByteArray()));
        } catch (IOException | RuntimeException e) {
            if (e instanceof RaftReplica.DivergedLogException) {
                LOG.error("Setting this replica's log aside: {}", e.getMessage());
                diverged = true;
            }
            message.respondWithError(new NyalaException(SqlState.CANNOT_CONNECT_NOW, String.valueOf(e.getMessage())));
        } finally {
            requestPermits.release();
        }
    }

    private void startReplica(CatalogService service, PeerFilter peerFilter) throws IOException {
        Path incompleteFile = config.dataDirectory().resolve(INCOMPLETE_FILE_NAME);
        RaftDirectory files = new RaftDirectory(directory);
        if (!repairOrSetAside(files)) {
            DurableFiles.replaceFile(incompleteFile, new byte[0]);
        }
        StorageWatchdog watchdog = new StorageWatchdog(files);
        updateSetAsideAlerts();
        RecoveryState localState = RecoveryState.fromAnswer(false, FileLookups.exists(incompleteFile));
        CatalogStateMachine stateMachine = new CatalogStateMachine(
                store,
                new SnapshotPolicy(config.snapshotEntryCount(), config.snapshotApplyTime()),
                spiller,
                watchdog,
                executor,
                service::checkLeadership);
        replica = new RaftReplica(watchdog, config.replicaAddresses(), transport, stateMachine, localState, peerFilter);
    }

    /** Returns whether the replica has any entry afterwards. Otherwise it counts as an empty disk. */
    private boolean repairOrSetAside(RaftDirectory files) throws IOException {
        try {
            return files.repairFiles();
        } catch (CorruptLogException e) {
            LOG.error("Setting this replica's log aside, and recovering from the other nodes: {}", e.getMessage());
            setLogAside(CORRUPT_PREFIX);
            return false;
        }
    }

    private void setLogAside(String namePrefix) throws IOException {
        Files.move(directory, config.dataDirectory().resolve(namePrefix + System.currentTimeMillis()));
    }

    private void updateSetAsideAlerts() throws IOException {
        try (Stream<Path> paths = Files.list(config.dataDirectory())) {
            setAsideAlerts = paths.map(path -> String.valueOf(path.getFileName()))
                    .filter(name -> name.startsWith(DIVERGED_PREFIX) || name.startsWith(CORRUPT_PREFIX))
                    .map(name ->
                            (name.startsWith(CORRUPT_PREFIX) ? "a corrupt log" : "a log that the leader contradicted")
                                    + " is kept in " + name)
                    .toList();
        }
    }

    private void stopReplica() throws IOException {
        RaftReplica stopped = replica;
        replica = null;
        if (stopped != null) {
            stopped.close();
        }
    }

    private void superviseReplica(CatalogService service, PeerFilter peerFilter) {
        long startNanos = System.nanoTime();
        Duration delay = Duration.ZERO;
        while (!awaitClose(delay)) {
            RaftReplica current = replica;
            try {
                if (current == null || diverged || hasFailed(current)) {
                    restartReplica(service, peerFilter);
                    startNanos = System.nanoTime();
                    continue;
                }
                current.compactLog();
                boolean waitedForPeers = System.nanoTime() - startNanos > FULL_COMPARISON_WAIT.toNanos();
                Map<String, ReplicaStatus> statuses =
                        peerFilter.filterStatuses(current.getStatus(false), readPeerStatuses(peerFilter));
                current.compareLogs(statuses, states -> waitedForPeers && service.hasElectionEvidence(states));
                if (current.getVotingGuard().isCaughtUp()) {
                    failureAlert = null;
                    deleteIncompleteFile();
                    if (isCopy) {
                        DirectoryOrigin.markOriginal(config.dataDirectory());
                        isCopy = false;
                    }
                }
                if (witnessFile.saveNames(store.getState().getWitnessNames()) && !isCopy) {
                    // An earlier copy that overwrites this directory then differs in its mark.
                    DirectoryOrigin.markOriginal(config.dataDirectory());
                }
                delay = current.getVotingGuard().isCaughtUp() ? POLL_INTERVAL : RECOVERY_POLL_INTERVAL;
            } catch (IOException | RuntimeException e) {
                recordFailure(e.toString());
                delay = RESTART_DELAY;
            }
        }
    }

    private void monitorLeadership(CatalogService service, PeerFilter peerFilter) {
        while (!awaitClose(POLL_INTERVAL)) {
            RaftReplica current = replica;
            try {
                if (current != null) {
                    current.checkLeadership(current.getLeaderTerm() != 0 && isCutOffFromWitnesses(service, peerFilter));
                }
            } catch (RuntimeException e) {
                // The supervisor may have closed that server meanwhile.
                LOG.warn("Could not check the leadership of this replica; will retry: {}", e.toString());
            }
        }
    }

    private boolean isCutOffFromWitnesses(CatalogService service, PeerFilter peerFilter) {
        return !service.isReachingWitnesses()
                && LeadershipMonitor.isReachedByPeer(
                        store.getState().getWitnessNames(),
                        readPeerStatuses(peerFilter).values().stream()
                                .filter(status -> peerFilter.acceptsCluster(status.getClusterId()))
                                .toList());
    }

    /** Even the deletion of a missing file would block on a frozen file system. */
    private void deleteIncompleteFile() throws IOException {
        Path file = config.dataDirectory().resolve(INCOMPLETE_FILE_NAME);
        if (FileLookups.exists(file)) {
            Files.delete(file);
        }
    }

    private boolean awaitClose(Duration timeout) {
        try {
            return closed.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            throw new IllegalStateException("the supervisor of the catalog log was interrupted", e);
        }
    }

    private boolean hasFailed(RaftReplica current) throws IOException {
        Optional<String> failure =
                store.hasBlobInCorruptFile() ? Optional.of("a metadata file is corrupt") : current.findFailure();
        failure.ifPresent(this::recordFailure);
        return failure.isPresent();
    }

    /** The alert stays until the replica has caught up again. */
    private void recordFailure(String cause) {
        failureAlert = "the catalog log in " + directory + " has failed: " + cause;
        LOG.error("The catalog log in {} has failed: {}", directory, cause);
    }

    private void restartReplica(CatalogService service, PeerFilter peerFilter) throws IOException {
        stopReplica();
        store.resetTo(CatalogImage.EMPTY);
        if (diverged) {
            setLogAside(DIVERGED_PREFIX);
            diverged = false;
        }
        startReplica(service, peerFilter);
    }

    private Map<String, ReplicaStatus> readPeerStatuses(PeerFilter peerFilter) {
        Map<String, CompletableFuture<Optional<ReplicaStatus>>> replies = new LinkedHashMap<>();
        config.replicaAddresses().stream()
                .filter(address -> !address.equals(transport.getLocalAddress()))
                .forEach(address -> replies.put(address.toString(), readPeerStatus(address, peerFilter)));
        Map<String, ReplicaStatus> statuses = new LinkedHashMap<>();
        replies.forEach((name, reply) -> reply.join().ifPresent(status -> statuses.put(name, status)));
        return statuses;
    }

    private CompletableFuture<Optional<ReplicaStatus>> readPeerStatus(NodeAddress address, PeerFilter peerFilter) {
        return transport
                .getConnection(address, Lane.CONTROL)
                .request(
                        RaftMessages.READ_STATUS,
                        Unpooled.EMPTY_BUFFER,
                        payload -> Payloads.parse(ReplicaStatus.parser(), payload),
                        STATUS_TIMEOUT)
                .handle((status, error) -> {
                    clusterMismatches.compute(address, (_, _) -> describeMismatch(address, status, error, peerFilter));
                    return Optional.ofNullable(status).filter(_ -> hasExpectedIndex(address, status));
                });
    }

    private boolean hasExpectedIndex(NodeAddress address, ReplicaStatus status) {
        return !status.hasAddressIndex()
                || status.getAddressIndex() == config.replicaAddresses().indexOf(address);
    }

    private @Nullable String describeMismatch(
            NodeAddress address, ReplicaStatus status, @Nullable Throwable error, PeerFilter peerFilter) {
        if (error == null && !hasExpectedIndex(address, status)) {
            return "catalog-addresses must have the same order on every replica, but %s is entry %d here and entry %d in its own setting"
                    .formatted(address, config.replicaAddresses().indexOf(address) + 1, status.getAddressIndex() + 1);
        } else if (error == null) {
            return peerFilter.acceptsCluster(status.getClusterId())
                    ? null
                    : PeerFilter.describeRefusal(address.toString(), status.getClusterId());
        }
        return NyalaException.from(error) instanceof ConnectionClosedException closure
                        && closure.getReason() == ConnectionClosedException.Reason.OTHER_CLUSTER
                ? closure.getMessage()
                : null;
    }
}
