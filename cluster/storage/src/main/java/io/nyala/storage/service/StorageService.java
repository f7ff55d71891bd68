package io.nyala.storage.service;

import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.ThreadPools;
import io.nyala.health.MembershipService;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.RestoredState;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.write.WrittenFile;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.storage.ExternalFileAccess;
import io.nyala.storage.FileStore;
import io.nyala.storage.HandoverEstimate;
import io.nyala.storage.backup.BackupServer;
import io.nyala.storage.config.StorageConfig;
import io.nyala.storage.disk.DiskExecutor;
import io.nyala.storage.disk.DiskHealth;
import io.nyala.storage.disk.DiskWatchdog;
import io.nyala.storage.guard.GuardedMetadataService;
import io.nyala.storage.importing.ImportOptions;
import io.nyala.storage.importing.ImportResult;
import io.nyala.storage.importing.ImportServer;
import io.nyala.storage.importing.MovedSources;
import io.nyala.storage.importing.PartitionPath.ValueParser;
import io.nyala.storage.importing.TableImport;
import io.nyala.storage.importing.TreeDescription;
import io.nyala.storage.importing.TreeListing;
import io.nyala.storage.local.Disk;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.FileOpener;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.OpenFile;
import io.nyala.storage.local.ReplicaFailureException;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.local.UploadFiles;
import io.nyala.storage.proto.DiskStatus;
import io.nyala.storage.proto.TaskStatus;
import io.nyala.storage.read.ReadAccount;
import io.nyala.storage.repair.HandoverEstimator;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.DeletionVectorCache;
import io.nyala.storage.transfer.DiskReporter;
import io.nyala.storage.transfer.FileDownloader;
import io.nyala.storage.transfer.FileReplicator;
import io.nyala.storage.transfer.RemoteFileCache;
import io.nyala.storage.transfer.ReplicaCopier;
import io.nyala.storage.transfer.ReplicaPins;
import io.nyala.storage.transfer.ReplicaReports;
import io.nyala.storage.transfer.ReplicaServer;
import io.nyala.storage.transfer.RestoreSource;
import io.nyala.storage.write.SortingWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The file store of a worker in a cluster: the entry class of this module. */
public final class StorageService implements FileStore, AutoCloseable {
    private final ClusterServices services;
    private final LocalReplicas replicas;
    private final DiskSet disks;
    private final FileOpener opener;
    private final ExecutorService blockingExecutor = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("storage-io-", 0).factory());
    /** Platform threads, because computation on a virtual thread would keep other tasks off its carrier. */
    private final ExecutorService shortWriteExecutor;

    private final ExecutorService fileExecutor;
    private final SuspectReplicas suspects = new SuspectReplicas();
    private final List<Registration> registrations = new ArrayList<>();
    private final List<DiskWatchdog> watchdogs = new CopyOnWriteArrayList<>();
    private final ReplicaReports reports;
    private final GuardedMetadataService guardedMetadata;
    private final ReplicaCopier copier;
    private final RestoreSource restoreSource;
    private final FileReplicator replicator;

    private final RemoteFileCache cache;
    private final DeletionVectorCache vectorCache;
    private final Maintenance maintenance;
    private final DiskReporter reporter;
    private final MovedSources movedSources;
    private final ImportServer importServer;
    private volatile @Nullable ExternalFileAccess externalFiles;

    private StorageService(
            StorageConfig config, LocalReplicas replicas, ClusterServices services, RestoreSource restoreSource)
            throws IOException {
        this.services = services;
        this.restoreSource = restoreSource;
        opener = new FileOpener(fileId -> !services.metadata().getSnapshot().isInitialLevelFile(fileId));
        this.replicas = replicas;
        disks = replicas.getDisks();
        int processorCount = Runtime.getRuntime().availableProcessors();
        shortWriteExecutor = disks.createPool("storage-short-write", processorCount, Thread.NORM_PRIORITY);
        fileExecutor = disks.createPool("storage-file", processorCount, ThreadPools.LOAD_PRIORITY);
        ReplicaPins pins = new ReplicaPins(MonotonicClock.SYSTEM);
        copier = new ReplicaCopier(config, services, replicas, suspects, pins, restoreSource, blockingExecutor);
        reports = new ReplicaReports(services, suspects);
        guardedMetadata = new GuardedMetadataService(services, copier);
        reports.setDiskChangeListener(guardedMetadata::recordDiskChange);
        replicator = new FileReplicator(services, replicas, copier);
        maintenance = new Maintenance(config, services, replicas, copier, suspects, reports, pins, blockingExecutor);
        reporter = new DiskReporter(services, disks, maintenance::streamTasks);
        cache = new RemoteFileCache(
                new FileDownloader(services, replicas),
                opener,
                disks,
                blockingExecutor,
                services.getLocalName(),
                config.cacheBytes());
        vectorCache = new DeletionVectorCache(services, replicas, suspects, blockingExecutor);
        movedSources = new MovedSources(config.importDirectory(), services);
        importServer = new ImportServer(
                config.importDirectory(),
                Files.createDirectories(config.dataDirectory().resolve("source-checksums")),
                services,
                replicas,
                copier,
                movedSources,
                fileExecutor);
    }

    /** Waits for no other node. */
    public static StorageService start(
            StorageConfig config,
            LocalReplicas replicas,
            RpcTransport transport,
            MembershipService membership,
            MetadataService metadata,
            List<NodeAddress> catalogAddresses)
            throws IOException {
        StorageService service = new StorageService(
                config,
                replicas,
                new ClusterServices(transport, membership, metadata),
                new RestoreSource(transport, catalogAddresses));
        service.copier.registerHandler();
        service.reporter.registerHandler();
        new ReplicaServer(config, service.services, service.replicas, service.suspects::addFile)
                .registerHandlers(transport, service.blockingExecutor);
        new BackupServer(service.replicas, service.suspects).registerHandler(transport);
        service.registrations.addAll(service.reports.start());
        service.registrations.add(transport
                .getControlLoop()
                .scheduleRepeating(
                        DiskWatchdog.CHECK_INTERVAL,
                        () -> service.disks.checkDisks(service.suspects.getFileCount() > 0
                                || metadata.hasStorageFailed()
                                || metadata.isStorageBlocked())));
        service.maintenance.start(service.guardedMetadata);
        service.maintenance.startPolling("cleanup of moved sources", service.movedSources::finishClosedWrites);
        service.importServer.registerHandlers(service.blockingExecutor);
        return service;
    }

    /** Runs the checks of watchdog until close, and includes its state in findDiskFailure. Call it during the start. */
    public void startWatchdog(DiskWatchdog watchdog) {
        watchdogs.add(watchdog);
        registrations.add(services.transport()
                .getControlLoop()
                .scheduleRepeating(DiskWatchdog.CHECK_INTERVAL, watchdog::checkDisk));
    }

    /** Returns the heap bytes of the cached footers and checksums. */
    public long getCachedMetadataBytes() {
        return opener.getCachedBytes() + vectorCache.getCachedBytes() + importServer.getCachedBytes();
    }

    public void startCompaction(SortingWriter sortingWriter) {
        maintenance.startCompaction(this, guardedMetadata, sortingWriter);
    }

    /** Returns the metadata service through which sessions must commit, so that their replicas are confirmed. */
    public MetadataService getGuardedMetadata() {
        return guardedMetadata;
    }

    /** Call it before the worker runs queries. */
    public void setExternalFiles(ExternalFileAccess access) {
        externalFiles = access;
    }

    @Override
    public LongPredicate getConfirmations(WorkerInfo worker) {
        return reports.getConfirmations(worker);
    }

    @Override
    public boolean isFileLost(DataFile file) {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        List<String> holderNames = snapshot.getReplicaSet(file.replicaSetId()).workerNames().stream()
                .filter(name -> snapshot.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED)
                .toList();
        try {
            Futures.awaitResult(copier.requestVerification(
                    services.getLocalName(), List.of(FileIdentity.of(file)), holderNames, false));
            return false;
        } catch (NyalaException e) {
            return e.hasKind(ErrorKind.LOST_FILE)
                    && !(RestoredState.needsBackup(snapshot.getReplicaSet(file.replicaSetId()))
                            && isFileInBackup(file));
        }
    }

    /** A copy from an unmounted backup fails as if the file were missing there. */
    private boolean isFileInBackup(DataFile file) {
        try {
            return restoreSource.canSupplyFile(FileIdentity.of(file));
        } catch (NyalaException e) {
            throw new NyalaException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "the restored backup may have file %d: %s".formatted(file.fileId(), e.getMessage()),
                            e)
                    .withHint(
                            "Mount the backup. If it is lost, delete restore-source in the data directory of each catalog replica, and restart them.");
        }
    }

    @Override
    public MembershipView getMaintenanceView(MembershipView view) {
        return reports.getMaintenanceView(view);
    }

    @Override
    public boolean isOutdated(String workerName) {
        return reports.isOutdated(workerName);
    }

    @Override
    public boolean hasDamagedReplicas(WorkerInfo worker) {
        return reports.hasDamagedReplicas(worker);
    }

    /** Throws ReplicaFailureException if the replica is on a blocked disk. */
    @Override
    public OpenFile openLocalFile(DataFile file) {
        if (file.isExternal()) {
            return Objects.requireNonNull(externalFiles).openBlocking(file);
        }
        Disk disk = replicas.getDisk(file.getContentId());
        if (disk.getExecutor().isBlocked()) {
            throw new ReplicaFailureException(
                    services.getLocalName(), file.getContentId(), DiskExecutor.createBlockedError());
        }
        return opener.openForMaintenance(
                disk.getDirectory().getPath(file.getContentId()),
                FileIdentity.of(file),
                disk.getReadQueue(),
                error -> reportFailure(file, error));
    }

    @Override
    public CompletableFuture<OpenFile> openNonblocking(DataFile file, ReadAccount account) {
        if (file.isExternal()) {
            return Objects.requireNonNull(externalFiles).openNonblocking(file, account);
        }
        Disk disk = replicas.getDisk(file.getContentId());
        return opener.openNonblocking(
                disk.getDirectory().getPath(file.getContentId()),
                FileIdentity.of(file),
                disk.getReadQueue(),
                account,
                error -> reportFailure(file, error));
    }

    private ReplicaFailureException reportFailure(DataFile file, IOException error) {
        suspects.addFile(file.getContentId());
        replicas.getDisk(file.getContentId()).getHealth().reportError();
        return new ReplicaFailureException(services.getLocalName(), file.getContentId(), error);
    }

    @Override
    public CompletableFuture<OpenFile> openRemoteFile(DataFile file, List<String> workerNames) {
        return cache.openFile(FileIdentity.of(file), workerNames);
    }

    @Override
    public CompletableFuture<OpenFile> openRemoteNonblocking(
            DataFile file, List<String> workerNames, ReadAccount account) {
        return cache.openNonblocking(FileIdentity.of(file), workerNames, account);
    }

    @Override
    public void prefetchFile(DataFile file, List<String> workerNames) {
        cache.prefetchFile(FileIdentity.of(file), workerNames);
    }

    @Override
    public CompletableFuture<RoaringBitmap> readDeletedRows(DeletionVector vector, List<String> workerNames) {
        return vectorCache.readDeletedRows(vector, workerNames);
    }

    @Override
    public Registration addSuspectTargets(long writeId, Collection<String> workerNames) {
        return replicator.addSuspectTargets(writeId, workerNames);
    }

    @Override
    public Registration watchDisk(Consumer<NyalaException> failureListener) {
        return disks.watchAllDisks(DiskHealth::getSyncWatchdog, failureListener);
    }

    @Override
    public <T> CompletableFuture<T> watchBufferedWrites(CompletableFuture<T> future) {
        return disks.watchBufferedWrites(future);
    }

    @Override
    public <T> CompletableFuture<T> watchTemporaryFile(Path temporaryPath, CompletableFuture<T> future) {
        return disks.watchTemporaryFile(temporaryPath, future);
    }

    @Override
    public <T> CompletableFuture<T> watchUsableDisks(CompletableFuture<T> future) {
        return disks.watchUsableDisks(future);
    }

    @Override
    public Path createTemporaryPath() {
        return replicas.createTemporaryPath();
    }

    @Override
    public Path createTemporaryPath(int placementGroup) {
        return disks.chooseDisk(0, placementGroup).getDirectory().createTemporaryPath();
    }

    @Override
    public CompletableFuture<List<String>> storeFile(long fileId, Path temporaryPath, WrittenFile content) {
        return storeFile(fileId, temporaryPath, content, DiskSet.NO_PLACEMENT_GROUP);
    }

    @Override
    public CompletableFuture<List<String>> storeFile(
            long fileId, Path temporaryPath, WrittenFile content, int placementGroup) {
        FileIdentity file = new FileIdentity(fileId, content.sizeBytes(), content.checksum());
        return CompletableFuture.supplyAsync(
                () -> replicator.storeFile(file, temporaryPath, placementGroup), blockingExecutor);
    }

    @Override
    public ParquetInput spoolUpload(InputStream source, long maxBytes) throws IOException {
        return UploadFiles.spoolFile(source, maxBytes, disks);
    }

    @Override
    public CompletableFuture<ImportResult> importFiles(
            TableMetadata table, ImportOptions options, long writeId, ValueParser parser) {
        CompletableFuture<ImportResult> result = new CompletableFuture<>();
        Future<?> task = blockingExecutor.submit(() -> result.completeAsync(
                () -> new TableImport(services, replicator, table, writeId, parser).importFiles(options),
                Runnable::run));
        result.exceptionally(_ -> {
            task.cancel(result.isCancelled());
            return null;
        });
        return result;
    }

    @Override
    public CompletableFuture<TreeDescription> describeTree(ImportOptions options) {
        return CompletableFuture.supplyAsync(() -> TreeListing.describeTree(services, options), blockingExecutor);
    }

    @Override
    public HandoverEstimate estimateHandover(String workerName, Runnable cancellationCheck) {
        return new HandoverEstimator(services, copier).estimateHandover(workerName, cancellationCheck);
    }

    @Override
    public List<DiskStatus> listDisks() {
        return reporter.collectReports().getDisksList();
    }

    @Override
    public List<TaskStatus> listMaintenanceTasks() {
        return reporter.collectReports().getTasksList();
    }

    @Override
    public Executor getFileExecutor() {
        return fileExecutor;
    }

    @Override
    public Executor getShortWriteExecutor() {
        return shortWriteExecutor;
    }

    /** Returns the cause while no disk of the data files works, or a watched disk is blocked. */
    public Optional<String> findDiskFailure() {
        return disks.findFailure()
                .or(() -> watchdogs.stream()
                        .flatMap(watchdog -> watchdog.findFailure().stream())
                        .findFirst());
    }

    public Stream<String> streamAlerts() {
        return Stream.concat(
                disks.listAlerts().stream(), watchdogs.stream().flatMap(watchdog -> watchdog.findFailure().stream()));
    }

    /** See MovedSources.drainWrites. */
    public void drainMovedSources(Duration timeout) {
        movedSources.drainWrites(timeout, blockingExecutor);
    }

    public StorageStatistics getStatistics() {
        return maintenance.getStatistics();
    }

    @Override
    public void close() {
        registrations.forEach(Registration::close);
        blockingExecutor.shutdownNow();
        fileExecutor.shutdownNow();
        shortWriteExecutor.shutdownNow();
    }
}
