package io.nyala.catalog;

import io.nyala.catalog.context.CatalogConfig;
import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.raft.PeerFilter;
import io.nyala.catalog.raft.RatisLog;
import io.nyala.catalog.service.CatalogService;
import io.nyala.catalog.state.CatalogStore;
import io.nyala.common.FileLookups;
import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.history.ForkHolds;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.RestoredState;
import io.nyala.metadata.store.StateArchive;
import io.nyala.rpc.ClusterIdentity;
import io.nyala.rpc.RpcTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry class of the catalog service: one replica of a group of one or three. */
public final class CatalogServer implements AutoCloseable {
    /** The directory of the catalog within a replica's data directory. */
    public static final String DIRECTORY_NAME = "catalog";

    private static final Logger LOG = LoggerFactory.getLogger(CatalogServer.class);
    public static final String SEED_FILE_NAME = "seed";

    private final RpcTransport transport;
    private final CatalogStore store = new CatalogStore();
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("catalog-", 0).daemon().factory());
    private final RatisLog log;
    private final CatalogService service;
    private final PeerFilter peerFilter;
    private final FirstStartToken firstStartToken;
    private final long seedEpoch;

    private CatalogServer(CatalogConfig config, RpcTransport transport, boolean isBootstrap) throws IOException {
        this.transport = transport;
        MetadataState seed = readSeed(config.dataDirectory());
        // Each replica of a restored copy has a seed with its own cluster id, and only that of the first leader counts.
        if (seed != null
                && transport
                                .getClusterIdentity()
                                .checkPeer(SEED_FILE_NAME, seed.getLineage().getClusterId())
                        != null) {
            seed = null;
        }
        seedEpoch = seed == null ? 0 : seed.getEpoch();
        log = new RatisLog(config, transport, store, executor);
        firstStartToken = FirstStartToken.start(config, isBootstrap, transport.getControlLoop());
        service = new CatalogService(
                config,
                new CatalogRuntime(
                        transport, store, log, executor, seed, firstStartToken, new SecureRandom(), FenceRule.ALL));
        peerFilter = new PeerFilter(transport.getClusterIdentity(), service::getClusterEvidence, seed != null);
    }

    /**
     * Prepares the directory of a replica of a new cluster, with a superuser and the schema public. It does nothing unless
     * canBootstrap. Without this call an empty replica waits for the others or for the workers.
     */
    public static void bootstrapStorage(Path dataDirectory, String administratorName, String scramVerifier)
            throws IOException {
        if (canBootstrap(dataDirectory)) {
            MetadataEditor editor = new MetadataEditor(MetadataState.INITIAL);
            MetadataState.createBootstrapChanges(administratorName, scramVerifier)
                    .forEach(editor::applyChange);
            writeSeed(dataDirectory, editor.finish().state());
        }
    }

    /** Prepares an empty directory from a backup. Workers that have later metadata still take precedence over it. */
    public static long restoreStorage(Path dataDirectory, Path backupFile) throws IOException {
        checkRestorable(dataDirectory);
        MetadataState state = StateArchive.readArchive(backupFile);
        writeSeed(dataDirectory, state);
        return state.getVersion();
    }

    public static void checkRestorable(Path dataDirectory) throws IOException {
        if (isInUse(dataDirectory)) {
            throw new NyalaException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot restore into " + dataDirectory + ", which already holds a catalog");
        }
    }

    /**
     * Returns once the local log is loaded. The replica serves when it has been elected and verified.
     *
     * @param isBootstrap whether the operator states that the cluster has never served
     */
    public static CatalogServer start(CatalogConfig config, RpcTransport transport, boolean isBootstrap)
            throws IOException {
        if (!config.replicaAddresses().contains(transport.getLocalAddress())) {
            throw new NyalaException(
                    SqlState.CONFIG_FILE_ERROR,
                    "this node's address " + transport.getLocalAddress() + " is not among the catalog replicas "
                            + config.replicaAddresses());
        }
        FileTrees.createPrivateDirectory(config.dataDirectory());
        transport.getClusterIdentity().bindDirectory(config.dataDirectory());
        CatalogServer server = new CatalogServer(config, transport, isBootstrap);
        server.log.start(server.service, server.peerFilter);
        return server;
    }

    public boolean isLeader() {
        return log.getLeaderTerm() != 0;
    }

    /** Whether this replica is the leader and has verified its log. */
    public boolean isServing() {
        return service.isServing();
    }

    /** Whether this replica leads a cluster without witnesses, such as a new one, to which no worker has connected. */
    public boolean isAwaitingFirstWorker() {
        return service.isAwaitingFirstWorker();
    }

    /** Whether this replica has applied all that a serving leader had after its start. */
    public boolean isFollowing() {
        return getVersion() > 0 && log.hasAppliedBacklog();
    }

    public RecoveryStatus getRecoveryStatus() {
        return service.getRecoveryStatus();
    }

    /** Returns what an operator should look at: logs that were set aside, peers of another cluster, and unresolved forks. */
    public List<String> listAlerts() {
        return Stream.concat(
                        log.listAlerts().stream(),
                        ForkHolds.readFrom(store.getState()).getWorkerNames().stream()
                                .map(name ->
                                        "worker %s may have another history, whose files are kept until it has caught up and has no archive of it, or is removed (see Forks in docs/recovery.md)"
                                                .formatted(name)))
                .toList();
    }

    /** Completes on the control loop once this replica's log names witnesses, and so shows that the cluster has started. */
    public CompletionStage<Void> waitForFirstStart() {
        return firstStartToken.getUse();
    }

    /** Whether the cluster has served since this replica started, and no file awaits a copy from a backup. */
    public boolean isRestoreComplete() {
        // Without a seed, seedEpoch is 0, and does not exclude the backup's own state during the replay of the log.
        if (!log.hasAppliedBacklog()) {
            return false;
        }
        MetadataState state = store.getState();
        return state.getEpoch() > seedEpoch && state.getReplicaSets().stream().noneMatch(RestoredState::needsBackup);
    }

    /** Returns the metadata version that this replica has applied. */
    public long getVersion() {
        return store.getState().getVersion();
    }

    public long getReceivedBytes() {
        return MetadataMessages.getReceivedBytes(transport);
    }

    @Override
    public void close() throws IOException {
        service.close();
        firstStartToken.close();
        log.close();
        executor.shutdown();
    }

    /** Whether dataDirectory is unused, or has only the log of an empty replica that waited and never joined a cluster. */
    public static boolean canBootstrap(Path dataDirectory) throws IOException {
        return !isInUse(dataDirectory)
                || !(FileLookups.exists(dataDirectory.resolve(SEED_FILE_NAME))
                        || RatisLog.hasCompleteLog(dataDirectory)
                        || ClusterIdentity.readId(dataDirectory) != ClusterIdentity.UNKNOWN);
    }

    public static boolean isInUse(Path dataDirectory) throws IOException {
        return FileLookups.exists(dataDirectory.resolve(SEED_FILE_NAME))
                || FileLookups.exists(dataDirectory.resolve("raft"));
    }

    /**
     * Returns null if the seed is absent, or unreadable and no longer required. It is required until the log is complete, even
     * after its adoption, because it makes the leader's recovery a restore.
     */
    private static @Nullable MetadataState readSeed(Path dataDirectory) throws IOException {
        Path seedFile = dataDirectory.resolve(SEED_FILE_NAME);
        try {
            return FileLookups.exists(seedFile) ? StateArchive.readArchive(seedFile) : null;
        } catch (IOException e) {
            if (!RatisLog.hasCompleteLog(dataDirectory)) {
                throw e;
            }
            LOG.warn(
                    "Starting without {}, which the log supersedes and which can be deleted: {}",
                    seedFile,
                    e.toString());
            return null;
        }
    }

    private static void writeSeed(Path dataDirectory, MetadataState state) throws IOException {
        FileTrees.createPrivateDirectory(dataDirectory);
        StateArchive.writeArchive(dataDirectory.resolve(SEED_FILE_NAME), state);
    }
}
