package io.nyala.storage.transfer;

import io.nyala.common.DurableFiles;
import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.ThreadPools;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.state.RestoredState;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Registration;
import io.nyala.storage.config.StorageConfig;
import io.nyala.storage.disk.DiskHealth;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.local.ChecksumFiles;
import io.nyala.storage.local.Disk;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.local.ReplicaFailureException;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.proto.Acknowledgement;
import io.nyala.storage.proto.CopyRequest;
import io.nyala.storage.transfer.FileDownloader.Download;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requests and makes durable copies of files. The receiver always pulls, so it controls the rate. */
public final class ReplicaCopier {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaCopier.class);
    private static final int MAX_CONCURRENT_COPIES = 8;

    /** A small file takes a round trip and an fsync, and concurrent fsyncs share one commit of the file system's journal. */
    private static final int MAX_REPAIR_DOWNLOADS = 32;

    /** Files of one size finish together. The next ones are downloaded during their fsyncs, since the throttle grants no credit for that time. */
    private static final int MAX_CONCURRENT_REPAIRS = 2 * MAX_REPAIR_DOWNLOADS;

    private static final Duration BASE_COPY_TIMEOUT = Duration.ofMinutes(2);

    /** A repair shares the receiver's rate with all others. The connection's own watch detects a worker that has stopped. */
    private static final Duration BASE_REPAIR_TIMEOUT = Duration.ofMinutes(30);

    private static final int CONFIRMATION_FILE_COUNT = 1024;
    private static final long MIN_BYTES_PER_SECOND = 512 * 1024;

    private final ClusterServices services;
    private final LocalReplicas replicas;
    private final FileDownloader downloader;
    private final SuspectReplicas suspects;
    private final ReplicaPins pins;
    private final RestoreSource restoreSource;
    private final Executor executor;

    private final long repairBytesPerSecond;
    private final Throttle repairThrottle;

    /** Platform threads, because copies on a blocked disk would hold the carriers of all virtual threads. */
    private final Executor writeExecutor = ThreadPools.createOnDemandPool("storage-copy", MAX_CONCURRENT_COPIES);

    private final Semaphore repairPermits = new Semaphore(MAX_CONCURRENT_REPAIRS, true);
    private final Semaphore repairDownloadPermits = new Semaphore(MAX_REPAIR_DOWNLOADS, true);

    private final AtomicBoolean hasRepairedFile = new AtomicBoolean();

    /** @param executor runs tasks that block */
    public ReplicaCopier(
            StorageConfig config,
            ClusterServices services,
            LocalReplicas replicas,
            SuspectReplicas suspects,
            ReplicaPins pins,
            RestoreSource restoreSource,
            Executor executor) {
        this.restoreSource = restoreSource;
        this.suspects = suspects;
        this.pins = pins;
        this.services = services;
        this.replicas = replicas;
        this.executor = executor;
        downloader = new FileDownloader(services, replicas);

        repairBytesPerSecond = config.repairBytesPerSecond();
        repairThrottle = new RepairRate(services, repairBytesPerSecond).createThrottle();
    }

    public RestoreSource getRestoreSource() {
        return restoreSource;
    }

    public long getRepairBytesPerSecond() {
        return repairBytesPerSecond;
    }

    public static long getRepairCostBytes(FileIdentity file) {
        return Math.max(file.sizeBytes(), RepairRate.MIN_COST_BYTES);
    }

    /** Returns true once after repairs have added replicas, as soon as none is running. For one consumer. */
    public boolean pollRepairCompletion() {
        return repairPermits.availablePermits() == MAX_CONCURRENT_REPAIRS && hasRepairedFile.getAndSet(false);
    }

    public void registerHandler() {
        services.transport()
                .registerHandler(
                        ClusterServices.COPY_MESSAGE,
                        message -> message.respondWhenComplete(serveCopy(message.parsePayload(CopyRequest.parser()))));
    }

    /** Completes once targetName, which may be this worker, has fsynced a verified copy of each of files. */
    public CompletableFuture<Acknowledgement> requestCopies(
            String targetName, List<FileIdentity> files, List<String> sourceNames, CopyMode mode) {
        return sendRequest(targetName, files, createRequest(targetName, sourceNames, mode));
    }

    /** As requestCopies with CopyMode.WRITE. targetName passes placementGroup to DiskSet.chooseDisk. */
    CompletableFuture<Acknowledgement> requestNewCopies(
            String targetName, List<FileIdentity> files, List<String> sourceNames, int placementGroup) {
        return sendRequest(
                targetName,
                files,
                createRequest(targetName, sourceNames, CopyMode.WRITE).setPlacementGroup(placementGroup));
    }

    /** As requestCopies from the members of set. Until the set changes, targetName deletes none of its files. */
    public CompletableFuture<Acknowledgement> requestSetCopies(
            String targetName, List<FileIdentity> files, ReplicaSet set, CopyMode mode) {
        CopyRequest.Builder request = createRequest(targetName, set.workerNames(), mode);
        if (!set.workerNames().contains(targetName)) {
            request.setJoinedSetId(set.id()).setJoinedSetVersion(set.modifiedVersion());
        }
        return sendRequest(targetName, files, request);
    }

    /** Completes once targetName has confirmed that it holds each of files. It fetches missing ones from sourceNames. */
    public CompletableFuture<?> requestConfirmation(
            String targetName, List<FileIdentity> files, List<String> sourceNames) {
        return requestInBatches(files, batch -> requestCopies(targetName, batch, sourceNames, CopyMode.CONFIRMATION));
    }

    /**
     * As requestConfirmation, but targetName verifies every checksum. Call it before another copy is given up.
     *
     * @param skipsLostFiles whether a file of which no source has an intact replica is ignored
     */
    public CompletableFuture<?> requestVerification(
            String targetName, List<FileIdentity> files, List<String> sourceNames, boolean skipsLostFiles) {
        return requestInBatches(
                files,
                batch -> requestCopies(targetName, batch, sourceNames, CopyMode.REPAIR)
                        .exceptionallyCompose(error ->
                                skipsLostFiles && NyalaException.from(error).hasKind(ErrorKind.LOST_FILE)
                                        ? CompletableFuture.completedFuture(Acknowledgement.getDefaultInstance())
                                        : CompletableFuture.failedFuture(error)));
    }

    private static CompletableFuture<?> requestInBatches(
            List<FileIdentity> files, Function<List<FileIdentity>, CompletableFuture<Acknowledgement>> sender) {
        CompletableFuture<?> confirmed = CompletableFuture.completedFuture(null);
        for (List<FileIdentity> batch : files.stream()
                .gather(Gatherers.windowFixed(CONFIRMATION_FILE_COUNT))
                .toList()) {
            confirmed = confirmed.thenCompose(_ -> sender.apply(batch));
        }
        return confirmed;
    }

    private static CopyRequest.Builder createRequest(String targetName, List<String> sourceNames, CopyMode mode) {
        return CopyRequest.newBuilder()
                .addAllSourceNames(sourceNames.stream()
                        .filter(name -> !name.equals(targetName))
                        .toList())
                .setIsRepair(mode != CopyMode.WRITE)
                .setIsConfirmation(mode == CopyMode.CONFIRMATION);
    }

    private CompletableFuture<Acknowledgement> sendRequest(
            String targetName, List<FileIdentity> files, CopyRequest.Builder request) {
        long byteCount = 0;
        for (FileIdentity file : files) {
            request.addFiles(file.encode());
            byteCount += file.sizeBytes() + Throttle.FILE_OVERHEAD_BYTES;
        }
        if (targetName.equals(services.getLocalName())) {
            return serveCopy(request.build());
        }
        Duration timeout = (request.getIsRepair() ? BASE_REPAIR_TIMEOUT : BASE_COPY_TIMEOUT)
                .plusSeconds(byteCount / MIN_BYTES_PER_SECOND);
        // The request and its response are small, whatever the size of the files.
        Lane lane = request.getIsRepair() ? Lane.BULK : Lane.DATA;
        return services.sendRequest(
                targetName, lane, ClusterServices.COPY_MESSAGE, request.build(), Acknowledgement.parser(), timeout);
    }

    /** Blocks. Whether each local disk with one of files still has it. It looks up one file per disk. */
    public boolean areDisksMounted(List<FileIdentity> files) {
        Set<Disk> checkedDisks = new HashSet<>();
        return files.stream()
                .allMatch(file -> !checkedDisks.add(replicas.getDisk(file.fileId())) || replicas.hasRightSize(file));
    }

    /** Throws DISK_FULL unless byteCount more bytes leave the reserve untouched. */
    public void checkFreeSpace(long byteCount) {
        if (!replicas.getDisks().hasFreeSpace(byteCount)) {
            throw new NyalaException(SqlState.DISK_FULL, "the disk of worker " + services.getLocalName() + " is full");
        }
    }

    /**
     * Call after installing an uncommitted file. If its write was closed first, the deletion record has already been
     * applied, and would never remove the file. A committed file stays, since repair may have made this worker its holder.
     */
    public void checkWriteIsOpen(long fileId) throws IOException {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        if (snapshot.isWriteClosed(FileIds.getWriteId(fileId))) {
            if (!isCommitted(snapshot, fileId)) {
                replicas.deleteFile(fileId);
            }
            throw new NyalaException(SqlState.QUERY_CANCELED, "the write was aborted");
        }
    }

    private boolean isCommitted(MetadataSnapshot snapshot, long fileId) {
        return services.fileIndex()
                .getFiles(snapshot)
                .findUnreferencedIds(LongStream.of(fileId))
                .isEmpty();
    }

    private CompletableFuture<Acknowledgement> serveCopy(CopyRequest request) {
        if (request.getIsRepair()) {
            return startCopy(request);
        }
        CompletableFuture<Acknowledgement> refusal = new CompletableFuture<>();
        Registration watch =
                replicas.getDisks().watchAllDisks(DiskHealth::getSyncWatchdog, refusal::completeExceptionally);
        return refusal.isDone()
                ? refusal
                : startCopy(request).applyToEither(refusal, Function.identity()).whenComplete((_, _) -> watch.close());
    }

    private CompletableFuture<Acknowledgement> startCopy(CopyRequest request) {
        return CompletableFuture.supplyAsync(
                () -> copyFiles(request), request.getIsRepair() ? executor : writeExecutor);
    }

    private Acknowledgement copyFiles(CopyRequest request) {
        if (services.metadata().getSnapshot().getVersion() == 0) {
            // It has no cluster id yet, and may turn out to belong to another cluster.
            throw new NyalaException(
                    SqlState.CANNOT_CONNECT_NOW, "worker " + services.getLocalName() + " has no metadata yet");
        }
        List<FileIdentity> files =
                request.getFilesList().stream().map(FileIdentity::decode).toList();
        try {
            if (request.getIsRepair()) {
                repairFiles(files, request);
            } else {
                copyUncommittedFiles(files, request);
            }
            return Acknowledgement.getDefaultInstance();
        } catch (IOException e) {
            throw StorageErrors.createWriteError(e);
        }
    }

    private void copyUncommittedFiles(List<FileIdentity> files, CopyRequest request) throws IOException {
        for (FileIdentity file : files) {
            checkFreeSpace(0);
            if (copyFile(file, request, Throttle.UNLIMITED)) {
                checkWriteIsOpen(file.fileId());
            }
        }
        replicas.syncDirectories(files.stream().mapToLong(FileIdentity::fileId));
    }

    /**
     * A file that no source can supply does not keep the others from being copied. It then fails the request with
     * an UNAVAILABLE_FILE error.
     */
    private void repairFiles(List<FileIdentity> files, CopyRequest request) throws IOException {
        pinJoinedSet(request);
        List<NyalaException> errors = files.stream()
                .filter(file -> !request.getIsConfirmation() || !isConfirmed(file))
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_REPAIRS, file -> repairFile(file, request)))
                .flatMap(Optional::stream)
                .toList();
        LongSet copiedIds = LongOpenHashSet.toSet(files.stream().mapToLong(FileIdentity::fileId));
        for (NyalaException error : errors) {
            if (!(error instanceof ReplicaFailureException failure)) {
                throw error;
            }
            copiedIds.remove(failure.getFileId());
        }
        replicas.syncDirectories(copiedIds.longStream());
        for (NyalaException error : errors) {
            if (!error.hasKind(ErrorKind.CORRUPTION)) {
                throw new NyalaException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, error.getMessage(), error);
            }
        }
        if (!errors.isEmpty()) {
            throw new NyalaException(SqlState.UNDEFINED_FILE, errors.getFirst().getMessage(), errors.getFirst());
        }
    }

    /** A replica that is a hard link changes with the source of its import, and may keep its size, so it is read. */
    private boolean isConfirmed(FileIdentity file) {
        try {
            return !suspects.containsFile(file.fileId())
                    && replicas.hasRightSize(file)
                    && (!replicas.isHardLinked(file.fileId())
                            || replicas.hasIntactCopy(file, repairThrottle::acquireBytes));
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns an error, since throwing it would interrupt the other copies of the request. */
    private Optional<NyalaException> repairFile(FileIdentity file, CopyRequest request) {
        repairPermits.acquireUninterruptibly();
        boolean isNewCopy = true;
        try {
            try {
                isNewCopy = copyFile(file, request, repairThrottle);
            } catch (ReplicaFailureException e) {
                boolean isBackupHolder = request.getSourceNamesList().contains(RestoredState.BACKUP_MEMBER_NAME);
                if (!replicas.copyFromOfflineDisk(file) && !restoreSource.copyFile(file, replicas, isBackupHolder)) {
                    throw e;
                }
            }
            pinJoinedSet(request);
            return Optional.empty();
        } catch (IOException | NyalaException e) {
            return Optional.of(StorageErrors.convertWriteError(e));
        } finally {
            if (isNewCopy && replicas.containsFile(file.fileId())) {
                hasRepairedFile.set(true);
            }
            repairPermits.release();
        }
    }

    private void pinJoinedSet(CopyRequest request) {
        if (request.hasJoinedSetId()) {
            pins.pinSet(new ReplicaSet(
                    request.getJoinedSetId(), request.getSourceNamesList(), request.getJoinedSetVersion()));
        }
    }

    /** Returns whether the file had to be fetched. */
    private boolean copyFile(FileIdentity file, CopyRequest request, Throttle throttle) throws IOException {
        Disk holder = replicas.findIntactCopy(file, throttle::acquireBytes).orElse(null);
        if (holder != null && makeDurable(file, holder)) {
            return false;
        }
        // No other worker gets a replica that this one has lost.
        if (!suspects.containsFile(file.fileId()) || !replicas.getDisks().hasSpaceForRestoration(file.sizeBytes())) {
            checkFreeSpace(file.sizeBytes());
        }
        Download download = downloadFile(file, request, throttle);
        Disk disk = replicas.getDisks().getDisk(download.path());
        try {
            disk.runAction(() -> DurableFiles.syncPath(download.path()));
            disk.getHealth().getSyncWatchdog().recordProgress();
            replicas.installFile(file.fileId(), download.path());
        } catch (IOException e) {
            disk.runAction(() -> ChecksumFiles.deleteDataFile(download.path()));
            throw e;
        }
        disk.runAction(
                () -> ChecksumFiles.saveChecksums(disk.getDirectory().getPath(file.fileId()), download.checksums()));
        return true;
    }

    private Download downloadFile(FileIdentity file, CopyRequest request, Throttle throttle) {
        long requestNanos = System.nanoTime();
        if (request.getIsRepair()) {
            repairDownloadPermits.acquireUninterruptibly();
        }
        try {
            return downloader.downloadFile(
                    file, request.getSourceNamesList(), throttle, request.getPlacementGroup(), requestNanos);
        } finally {
            if (request.getIsRepair()) {
                repairDownloadPermits.release();
            }
        }
    }

    /**
     * Makes an intact copy durable, and independent of the source of an import: a repair may be about to release the only
     * other copy that is. Returns false if the copy has changed meanwhile.
     */
    private boolean makeDurable(FileIdentity file, Disk disk) throws IOException {
        Path path = disk.getDirectory().getPath(file.fileId());
        try {
            if (!disk.runCall(() -> ReplicaDirectory.hasOtherLinks(path))) {
                disk.runAction(() -> replicas.syncFile(path));
                disk.getHealth().getSyncWatchdog().recordProgress();
                replicas.deleteOtherCopies(disk, file.fileId());
                return true;
            }
        } catch (IOException e) {
            LOG.warn("Could not fsync {}, and will write it again: {}", path, e.toString());
        }
        checkFreeSpace(file.sizeBytes());
        return replicas.copyFile(file, path);
    }
}
