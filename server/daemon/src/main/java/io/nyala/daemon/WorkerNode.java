package io.nyala.daemon;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.Coordinator;
import io.nyala.coordinator.log.LogRecorder;
import io.nyala.coordinator.log.SystemLogService;
import io.nyala.coordinator.security.Authenticator;
import io.nyala.coordinator.security.HiddenRows;
import io.nyala.coordinator.system.SystemLog;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.Settings;
import io.nyala.daemon.identity.IdentityProviders;
import io.nyala.daemon.proto.NodeStatus;
import io.nyala.daemon.warmup.CompilerPriority;
import io.nyala.daemon.warmup.HeapGrowthLimiter;
import io.nyala.daemon.warmup.WarmUp;
import io.nyala.daemon.warmup.WorkerActivity;
import io.nyala.daemon.web.ClusterOverview;
import io.nyala.daemon.web.WebBackend;
import io.nyala.execution.ExecutionConfig;
import io.nyala.execution.ExecutionEngine;
import io.nyala.execution.LocalWriteRunner;
import io.nyala.execution.memory.QuotaCharge;
import io.nyala.execution.scan.FileTableAccess;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.function.datetime.ZoneNames;
import io.nyala.health.MembershipClient;
import io.nyala.health.MembershipConfig;
import io.nyala.health.MembershipView;
import io.nyala.health.PauseEstimator;
import io.nyala.health.ProcessorMeter;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.protocol.FileSearch;
import io.nyala.metadata.worker.MetadataConfig;
import io.nyala.metadata.worker.WorkerMetadataService;
import io.nyala.parquet.write.PageCompression;
import io.nyala.pgwire.PgServer;
import io.nyala.pgwire.PgServerConfig;
import io.nyala.rpc.RpcTransport;
import io.nyala.rpc.config.TlsConfig;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.runtime.attempt.QueryRunner;
import io.nyala.storage.config.StorageConfig;
import io.nyala.storage.derived.DerivedStore;
import io.nyala.storage.disk.DiskWatchdog;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.StorageDirectories;
import io.nyala.storage.service.StorageService;
import io.nyala.topic.Topic;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's process. It joins the cluster once it can run fragments, and accepts clients once it has metadata. */
final class WorkerNode implements Node {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerNode.class);
    /** The time for the other coordinators to learn that this worker is draining. Each start message renews it. */
    private static final Duration DRAIN_NOTICE = Duration.ofMillis(300);

    private static final Duration STOP_HANDOVER_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration CACHE_CHARGE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration WAIT_NOTICE_INTERVAL = Duration.ofSeconds(10);

    private final DaemonContext context;
    private final MembershipClient membership;
    private final WorkerMetadataService metadata;
    private final ExecutionEngine engine;
    private final Coordinator coordinator;
    private final Authenticator authenticator;
    private final DiskSet disks;
    private final StorageService storage;
    private final ExternalTables externalTables;
    private final SystemLogService systemLogs;
    private final QueryMetrics queryMetrics = new QueryMetrics();
    private final CountDownLatch metadataLoaded = new CountDownLatch(1);
    private volatile Instant metadataAppliedAt = Instant.EPOCH;
    private volatile @Nullable PgServer sqlServer;
    private volatile boolean hasJoined;

    WorkerNode(DaemonContext context) throws IOException {
        this.context = context;
        Settings settings = context.settings;
        RpcTransport transport = context.transport;
        Path dataDirectory = context.openDataDirectory();
        loadResources();
        String rack = settings.findValue(DaemonSetting.RACK)
                .orElse(transport.getLocalAddress().host());
        membership = context.startMembership(
                MembershipConfig.forWorker(settings.getValue(DaemonSetting.HEALTH_ADDRESS), rack), dataDirectory);
        membership.checkNameIsFree();
        membership.setCalibrationSupplier(new ProcessorMeter()::measureMicros);
        StorageConfig storageConfig = createStorageConfig(settings, dataDirectory);
        // A recovering catalog acts on this worker's first report, so the data files are listed before it is sent.
        disks = context.addResource(new StorageDirectories(
                        dataDirectory,
                        settings.findValue(DaemonSetting.STORAGE_DIRECTORIES).orElse(List.of(dataDirectory)),
                        transport.getClusterIdentity()))
                .openDisks(transport.getLocalIdentity().name(), storageConfig.reservedBytes());
        LocalReplicas replicas = new LocalReplicas(disks);
        FileSearch.registerHandler(transport, replicas::containsFile);
        metadata = context.addResource(WorkerMetadataService.start(
                new MetadataConfig(
                        dataDirectory.resolve("metadata"),
                        settings.getValue(DaemonSetting.CATALOG_ADDRESSES),
                        replicas::getMaxWriteId),
                transport,
                membership));
        membership.getNameConflict().thenAccept(metadata.getHaltReason()::complete);
        storage = context.addResource(StorageService.start(
                storageConfig,
                replicas,
                transport,
                membership,
                metadata,
                settings.getValue(DaemonSetting.CATALOG_ADDRESSES)));
        externalTables = new ExternalTables(settings, disks);
        storage.setExternalFiles(externalTables.getFiles());
        ExecutionConfig executionConfig = ExecutionSettings.createExecutionConfig(settings, disks);
        DerivedStore derivedStore = new DerivedStore(disks);
        engine = context.addResource(new ExecutionEngine(executionConfig, new FileTableAccess(storage, derivedStore)));
        membership.setPauseSupplier(new PauseEstimator(
                engine.getCapacity(),
                engine::getReservedBytes,
                engine.getMemoryPool()::getReservedBytes,
                PauseEstimator.CollectorSample::measureProcess));
        storage.startCompaction(new LocalWriteRunner(engine));
        coordinator = new Coordinator(
                transport,
                membership,
                storage.getGuardedMetadata(),
                storage,
                engine,
                executionConfig,
                dataDirectory.resolve("spool"),
                settings.findValue(DaemonSetting.SPOOL_LIMIT)
                        .map(DiskLimit::ofBytes)
                        .orElse(DiskLimit.ofFreeSpace(dataDirectory, 4)),
                externalTables.getFiles());
        externalTables.startRefreshes(context, coordinator.getServices());
        context.addResource(coordinator
                .getServices()
                .derivedData()
                .startBuilding(
                        derivedStore,
                        settings.findValue(DaemonSetting.AUTOMATIC_ROLLUP_SPACE)
                                .orElse(Math.max(1, disks.getUsableBytes() / 20))));
        storage.startWatchdog(engine.getSpillWatchdog());
        if (ExecutionSettings.spillsToStorageDirectories(settings)) {
            // A blocked disk fails only its own spill files while another one works.
            context.addResource(transport.getControlLoop().scheduleRepeating(DiskWatchdog.CHECK_INTERVAL, () -> {
                if (disks.getWorkingDiskCount() > 1) {
                    engine.getSpillWatchdog().recordProgress();
                }
            }));
        }
        storage.startWatchdog(coordinator.getQueryRunner().getSpools().getWatchdog());
        coordinator.getQueryRunner().setDiskBacklog(disks::sampleReadBacklog);
        QuotaCharge cacheCharge = new QuotaCharge(coordinator.getMemory().caches());
        context.addResource(transport
                .getControlLoop()
                .scheduleRepeating(
                        CACHE_CHARGE_INTERVAL, () -> cacheCharge.setBytes(storage.getCachedMetadataBytes())));
        systemLogs = startSystemLogs(dataDirectory);
        ClusterOverview overview =
                new ClusterOverview(transport, membership, metadata, queryMetrics.latencyHistory, settings);
        authenticator = new Authenticator(
                metadata,
                context.network.transport().secret(),
                coordinator.getServices().auditLog(),
                IdentityProviders.createProviders(settings));
        new WebBackend(transport, membership, coordinator, overview, authenticator, context.network.transport())
                .registerHandlers();
    }

    @Override
    public void startServing() throws IOException, InterruptedException {
        metadata.addSnapshotListener(this::handleSnapshot);
        handleSnapshot(metadata.getSnapshot());
        if (context.removal.isDone()) {
            return;
        }
        Settings settings = context.settings;
        context.addResource(HeapGrowthLimiter.startLimiting(engine::getReservedBytes));
        if (CompilerPriority.IS_ENABLED) {
            context.addResource(CompilerPriority.startLowering(coordinator.getQueryRunner()::isWarm));
        }
        TransportConfig network = context.network.transport();
        TlsConfig tls = network.tls();
        SSLContext tlsContext = tls == null ? null : tls.createJdkServerContext();
        if (settings.getValue(DaemonSetting.WARM_UP_ROUNDS) > 0) {
            context.addResource(WarmUp.startRounds(
                    settings.getValue(DaemonSetting.DATA_DIRECTORY).resolve("warm-up"),
                    settings.getValue(DaemonSetting.WARM_UP_ROUNDS),
                    settings.getValue(DaemonSetting.WARM_UP_TIMEOUT),
                    tlsContext,
                    new WorkerActivity(
                            coordinator,
                            queryMetrics.finishedCount::sum,
                            () -> hasJoined && !membership.getConnectedFuture().isDone())));
        }
        connectToPeers();
        while (!metadataLoaded.await(WAIT_NOTICE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
            if (getHaltReason().isDone()) {
                return;
            }
            LOG.warn(
                    "Waiting for metadata of feature level {} or higher from the catalog at {}",
                    FeatureLevel.MINIMUM,
                    context.settings.getValue(DaemonSetting.CATALOG_ADDRESSES));
        }

        InetSocketAddress address =
                new InetSocketAddress(network.bindHost(), context.settings.getValue(DaemonSetting.SQL_PORT));
        PgServerConfig config = new PgServerConfig(
                address,
                tlsContext,
                context.settings.getValue(DaemonSetting.MAX_CONNECTIONS),
                coordinator.getMemory().messages());
        try {
            sqlServer = context.addResource(PgServer.start(config, authenticator, coordinator));
        } catch (IOException e) {
            throw new NyalaException(
                    SqlState.SYSTEM_ERROR, "cannot listen on sql-port " + address + ": " + e.getMessage(), e);
        }
    }

    @Override
    public boolean isServing() {
        return sqlServer != null;
    }

    @Override
    public boolean hasFailedDisk() {
        return storage.findDiskFailure().isPresent();
    }

    @Override
    public CompletableFuture<String> getHaltReason() {
        return metadata.getHaltReason();
    }

    @Override
    public RecoveryStatus getRecoveryStatus() {
        return metadata.getRecoveryStatus();
    }

    @Override
    public MembershipView getView() {
        return membership.getView();
    }

    @Override
    public void addHealthFields(Map<String, Object> fields) {
        fields.put("metadata_version", metadata.getSnapshot().getVersion());
        fields.put("metadata_applied_at", metadataAppliedAt);
        fields.putIfAbsent(
                "alerts",
                Stream.concat(metadata.listAlerts().stream(), storage.streamAlerts())
                        .toList());
        fields.put("witnesses", metadata.getSnapshot().getWitnessNames());
        fields.put("witness_count", metadata.getSnapshot().getWitnessNames().size());
        fields.put(
                "active_workers",
                membership.getView().getWorkers().stream()
                        .filter(worker ->
                                metadata.getSnapshot().getWorkerLifecycle(worker.name()) == WorkerLifecycle.ACTIVE)
                        .count());
        fields.put("health_service_reachable", membership.isServiceConnected());
        fields.put("catalog_service_reachable", metadata.isCatalogReachable() && metadata.isCaughtUp());
    }

    @Override
    public void addStatusFields(NodeStatus.Builder status) {
        status.setMetadataVersion(metadata.getSnapshot().getVersion())
                .setRunningQueryCount(coordinator.getQueryHistory().getRunningQueryCount())
                .setConnectionCount(getConnectionCount())
                .setQueryMemoryBytes(engine.getReservedBytes())
                .addAllLatencySlots(queryMetrics.latencyHistory.getSlots());
    }

    @Override
    public void addMetrics(Metrics metrics) {
        metrics.addTopicBytes(Topic.MEMBERSHIP.getReceivedBytes(context.transport), metadata.getReceivedBytes());
        metrics.addMetadataVersion(metadata.getSnapshot().getVersion());
        metrics.addGauge(
                "nyala_service_reachable",
                "1 if this worker is connected to the service",
                "service",
                Map.of(
                        "health",
                        membership.isServiceConnected() ? 1 : 0,
                        "catalog",
                        metadata.isCatalogReachable() ? 1 : 0));
        metrics.addGauge("nyala_client_connections", "Open client connections", getConnectionCount());
        metrics.addGauge(
                "nyala_failed_disks",
                "Storage directories that have failed or are blocked",
                disks.listAlerts().size());
        queryMetrics.addTo(metrics);
        externalTables.addMetrics(metrics);
        WorkerMetrics.addLoad(metrics, coordinator, engine);
        WorkerMetrics.addStorage(metrics, storage.getStatistics());
    }

    @Override
    public boolean readsHiddenRows() {
        return HiddenRows.existIn(metadata.getSnapshot());
    }

    /** Ends client sessions as they become idle, and then waits for the fragments of other coordinators. */
    @Override
    public void drainWork() throws InterruptedException {
        Duration timeout = context.settings.getValue(DaemonSetting.DRAIN_TIMEOUT);
        List<SystemLog> allLogs = List.of(SystemLog.AUDIT_LOG, SystemLog.QUERY_HISTORY);
        if (context.removal.isDone()) {
            // The operator may turn the machine off without waiting for its sessions.
            systemLogs.handOverRecords(allLogs, STOP_HANDOVER_TIMEOUT);
        }
        drainQueries(timeout);
        if (context.removal.isDone()) {
            systemLogs.handOverRecords(allLogs, timeout);
            storage.drainMovedSources(timeout);
        } else if (isServing()) {
            // The worker may be removed while it is stopped.
            systemLogs.handOverRecords(List.of(SystemLog.AUDIT_LOG), STOP_HANDOVER_TIMEOUT);
        }
    }

    private void connectToPeers() {
        long startNanos = System.nanoTime();
        membership.joinCluster();
        hasJoined = true;
        membership.getConnectedFuture().join();
        LOG.info("Connected to the known workers in {} ms", (System.nanoTime() - startNanos) / 1_000_000);
    }

    private SystemLogService startSystemLogs(Path dataDirectory) throws IOException {
        Settings settings = context.settings;
        SystemLogService logs = context.addResource(new SystemLogService(
                coordinator.getServices(),
                context.transport,
                dataDirectory.resolve("system-logs"),
                settings.getValue(DaemonSetting.QUERY_HISTORY_INTERVAL)));
        int auditDays = settings.getValue(DaemonSetting.AUDIT_LOG_DAYS);
        if (auditDays > 0) {
            LogRecorder auditRecorder = logs.openLog(SystemLog.AUDIT_LOG, auditDays);
            coordinator
                    .getServices()
                    .auditLog()
                    .startRecording(settings.getValue(DaemonSetting.NAME), auditRecorder::addRecord);
        }
        int retentionDays = settings.getValue(DaemonSetting.QUERY_HISTORY_DAYS);
        LogRecorder recorder = retentionDays == 0 ? null : logs.openLog(SystemLog.QUERY_HISTORY, retentionDays);
        Duration slowStatementThreshold = settings.getValue(DaemonSetting.SLOW_STATEMENT_THRESHOLD);
        StatementLog statementLog = new StatementLog(slowStatementThreshold);
        coordinator.getQueryHistory().setCompletionListener(slowStatementThreshold, query -> {
            queryMetrics.recordQuery(query.getInfo());
            statementLog.logStatement(query.getInfo());
            if (recorder != null) {
                recorder.addRecord(query.estimateHeapBytes(), query::isFinal, query::createRecord);
            }
        });
        return logs;
    }

    private void drainQueries(Duration timeout) throws InterruptedException {
        PgServer server = sqlServer;
        if (server == null) {
            return;
        }
        long startNanos = System.nanoTime();
        membership.startDraining();
        server.drainConnections(timeout);
        QueryRunner runner = coordinator.getQueryRunner();
        waitForFragments(runner::getReceivedStartCount, runner::getHostedAttemptCount, startNanos + timeout.toNanos());
    }

    /** Returns once no attempt is hosted and no start message has arrived for DRAIN_NOTICE, or after deadlineNanos. */
    static void waitForFragments(LongSupplier startCount, LongSupplier hostedCount, long deadlineNanos)
            throws InterruptedException {
        long previousStartCount;
        do {
            previousStartCount = startCount.getAsLong();
            Thread.sleep(DRAIN_NOTICE);
        } while ((startCount.getAsLong() != previousStartCount || hostedCount.getAsLong() > 0)
                && System.nanoTime() - deadlineNanos < 0);
    }

    /** Class initializers read these files, and a later lack of descriptors or of temporary space would fail them permanently. */
    private static void loadResources() {
        ZoneNames.parseZone("Europe/Berlin");
        try {
            PageCompression.loadLibraries();
        } catch (IOException e) {
            LOG.error("This worker cannot export Parquet files: {}", e.getMessage());
        }
    }

    private int getConnectionCount() {
        PgServer server = sqlServer;
        return server == null ? 0 : server.getConnectionCount();
    }

    private void handleSnapshot(MetadataSnapshot snapshot) {
        metadataAppliedAt = Instant.now();
        if (metadata.isRetired()) {
            context.removal.complete(null);
        }
        // Below this level a peer may lack operators that plans use. The catalog raises the level before it serves.
        if (snapshot.getVersion() > 0 && snapshot.getFeatureLevel() >= FeatureLevel.MINIMUM) {
            metadataLoaded.countDown();
        }
    }

    private static StorageConfig createStorageConfig(Settings settings, Path dataDirectory) {
        StorageConfig defaults = new StorageConfig(
                dataDirectory.resolve("files"),
                settings.findValue(DaemonSetting.IMPORT_DIRECTORY).orElse(dataDirectory.resolve("import")));
        int diskCount = settings.findValue(DaemonSetting.STORAGE_DIRECTORIES)
                .map(List::size)
                .orElse(1);
        return new StorageConfig(
                defaults.dataDirectory(),
                defaults.importDirectory(),
                settings.getValue(DaemonSetting.FILE_CACHE_SIZE),
                settings.getValue(DaemonSetting.DISK_RESERVE),
                settings.getValue(DaemonSetting.REPAIR_DELAY),
                settings.findValue(DaemonSetting.REPAIR_RATE).orElse(StorageConfig.REPAIR_RATE_PER_DISK * diskCount),
                settings.getValue(DaemonSetting.SCRUB_PERIOD),
                settings.getValue(DaemonSetting.SCRUB_INTERVAL),
                settings.getValue(DaemonSetting.COMPACTION_DELAY));
    }
}
