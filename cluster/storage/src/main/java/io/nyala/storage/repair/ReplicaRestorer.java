package io.nyala.storage.repair;

import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.proto.TaskStatus;
import io.nyala.storage.references.FileState;
import io.nyala.storage.references.StoredFile;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.CopyMode;
import io.nyala.storage.transfer.ReplicaCopier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces this worker's bad replicas with copies from the other current and former members of their replica sets. That changes no
 * metadata, so it works while the catalog is down.
 */
public final class ReplicaRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRestorer.class);
    private static final int CONCURRENT_BATCH_COUNT = 8;
    private static final int BATCH_FILE_COUNT = 64;
    private static final long MAX_RETRY_SECONDS = 8;

    /** A round takes about this long at the repair rate. The next one sees new reports and the current metadata. */
    private static final long ROUND_SECONDS = 120;
    /** How many workers outside its replica set are asked for a file at each retry. */
    private static final int SEARCHED_WORKER_COUNT = 4;

    private record Failure(long fileId, NyalaException error) {}

    public final LongAdder restoredCount = new LongAdder();

    private final ClusterServices services;
    private final ReplicaCopier copier;
    private final SuspectReplicas suspects;
    private long retrySeconds = 1;
    private volatile boolean lacksSpace;
    private volatile @Nullable TaskProgress progress;
    private boolean hasPostponedFiles;

    public ReplicaRestorer(ClusterServices services, ReplicaCopier copier, SuspectReplicas suspects) {
        this.suspects = suspects;
        this.services = services;
        this.copier = copier;
    }

    /** Whether the last round could not restore a live file because the disks are full. Thread-safe. */
    public boolean lacksSpace() {
        return lacksSpace;
    }

    /** Thread-safe. */
    public Stream<TaskStatus> streamTasks() {
        return Stream.ofNullable(progress).map(TaskProgress::getStatus);
    }

    /** Waits for a report or for the time to retry earlier failures, and handles the pending files for about ROUND_SECONDS. */
    public void restoreReplicas() throws InterruptedException {
        boolean hasReport = hasPostponedFiles
                || suspects.awaitAddition(suspects.getFileCount() == 0 ? Long.MAX_VALUE : retrySeconds);
        retrySeconds = hasReport ? 1 : Math.min(2 * retrySeconds, MAX_RETRY_SECONDS);
        Set<Long> fileIds = suspects.copyFileIds();
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        List<StoredFile> suspectFiles = services.fileIndex().getFiles(snapshot).findLocalFiles(fileIds::contains);
        TaskProgress task = Objects.requireNonNullElseGet(
                progress, () -> new TaskProgress("restoration", "", MonotonicClock.SYSTEM));
        task.setRemainingBytes(StoredFile.sumBytes(suspectFiles));
        progress = task;
        Map<Boolean, List<StoredFile>> filesByIsLive = selectRoundFiles(suspectFiles, fileIds).stream()
                .collect(Collectors.partitioningBy(file -> file.state() == FileState.LIVE));
        List<StoredFile> files = filesByIsLive.getOrDefault(true, List.of());
        files.forEach(file -> fileIds.remove(file.getFileId()));
        List<Failure> errors = restoreInBatches(files, snapshot);
        task.setError(
                errors.isEmpty() ? "" : String.valueOf(errors.getFirst().error.getMessage()));
        lacksSpace = errors.stream().anyMatch(failure -> failure.error.hasKind(ErrorKind.NO_DISK_SPACE));
        hasPostponedFiles &= errors.size() < files.size();
        if (!errors.isEmpty()) {
            LOG.error(
                    "Could not restore {} of {} replicas; will retry. First error: {}",
                    errors.size(),
                    files.size(),
                    errors.getFirst().error.getMessage());
        } else if (!files.isEmpty()) {
            LOG.warn(
                    "Restored {} missing or damaged replicas, such as {}",
                    files.size(),
                    ReplicaDirectory.getFileName(files.getFirst().getFileId()));
        }
        restoreRetiredFiles(filesByIsLive.getOrDefault(false, List.of()), fileIds, snapshot);
        if (suspects.getFileCount() == 0) {
            progress = null;
        }
    }

    /** Returns random files for one round, so that all replica sets supply some, and removes the others from fileIds. */
    private List<StoredFile> selectRoundFiles(List<StoredFile> files, Set<Long> fileIds) {
        List<StoredFile> shuffledFiles = new ArrayList<>(files);
        Collections.shuffle(shuffledFiles);
        List<StoredFile> roundFiles = FileBatches.selectPrefix(
                shuffledFiles, ReplicaCopier::getRepairCostBytes, copier.getRepairBytesPerSecond(), ROUND_SECONDS);
        shuffledFiles.subList(roundFiles.size(), files.size()).forEach(file -> fileIds.remove(file.getFileId()));
        hasPostponedFiles = roundFiles.size() < files.size();
        return roundFiles;
    }

    /**
     * Handles the suspect fileIds that no table has. The file of an earlier version or a dropped table is given up once all
     * members of its set run and answer that they lack it, so that dropping a lost file's partition ends the damage.
     */
    private void restoreRetiredFiles(List<StoredFile> files, Set<Long> fileIds, MetadataSnapshot snapshot) {
        MembershipView view = services.membership().getView();
        List<Failure> errors = restoreInBatches(files, snapshot);
        files.stream()
                .filter(file -> !snapshot.getReplicaSet(file.replicaSetId()).workerNames().stream()
                        .allMatch(view::isAlive))
                .forEach(file -> fileIds.remove(file.getFileId()));
        errors.stream()
                .filter(failure -> !failure.error.hasKind(ErrorKind.LOST_FILE))
                .forEach(failure -> fileIds.remove(failure.fileId));
        fileIds.forEach(suspects::removeFile);
        if (!errors.isEmpty()) {
            LOG.warn(
                    "Could not restore {} replicas of earlier versions. First error: {}",
                    errors.size(),
                    errors.getFirst().error.getMessage());
        }
    }

    private List<Failure> restoreInBatches(List<StoredFile> files, MetadataSnapshot snapshot) {
        return files.stream().collect(Collectors.groupingBy(StoredFile::replicaSetId)).values().stream()
                .flatMap(setFiles ->
                        FileBatches.divideFiles(setFiles, BATCH_FILE_COUNT, copier.getRepairBytesPerSecond()).stream())
                .gather(Gatherers.mapConcurrent(CONCURRENT_BATCH_COUNT, batch -> restoreFiles(batch, snapshot)))
                .flatMap(List::stream)
                .toList();
    }

    /** Returns a failure for each of files, all of one replica set, that could not be restored. */
    private List<Failure> restoreFiles(List<StoredFile> files, MetadataSnapshot snapshot) {
        int setId = files.getFirst().replicaSetId();
        List<String> sourceNames = Stream.concat(
                        snapshot.getReplicaSet(setId).workerNames().stream(),
                        snapshot.listReleasedWorkers(setId).stream()
                                .filter(name -> snapshot.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED))
                .distinct()
                .toList();
        List<Failure> errors = copyFiles(files, sourceNames);
        List<StoredFile> remainingFiles = errors.isEmpty() ? List.of() : selectUnrestored(files);
        if (remainingFiles.isEmpty()) {
            return List.of();
        }
        // The target of an unfinished move may have the last copy, and the metadata does not name it.
        List<String> otherNames = services.membership().getView().getAvailableWorkers().stream()
                .map(WorkerInfo::name)
                .filter(name -> !sourceNames.contains(name))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(otherNames);
        if (copyFiles(
                        remainingFiles,
                        otherNames.stream().limit(SEARCHED_WORKER_COUNT).toList())
                .isEmpty()) {
            return List.of();
        }
        return selectUnrestored(remainingFiles).stream()
                .map(file -> new Failure(file.getFileId(), errors.getFirst().error))
                .toList();
    }

    /** The error of a batch does not say which of its files were restored. This asks no peer, which may take a timeout. */
    private List<StoredFile> selectUnrestored(List<StoredFile> failedBatch) {
        return failedBatch.size() == 1
                ? failedBatch
                : failedBatch.stream()
                        .filter(file -> !copyFiles(List.of(file), List.of()).isEmpty())
                        .toList();
    }

    /** Returns a failure for each of files, or none. */
    private List<Failure> copyFiles(List<StoredFile> files, List<String> sourceNames) {
        try {
            Futures.awaitResult(copier.requestCopies(
                    services.getLocalName(),
                    files.stream().map(StoredFile::identity).toList(),
                    sourceNames,
                    CopyMode.REPAIR));
            files.forEach(file -> suspects.removeFile(file.getFileId()));
            restoredCount.add(files.size());
            Objects.requireNonNull(progress).addDoneBytes(StoredFile.sumBytes(files));
            return List.of();
        } catch (NyalaException e) {
            return files.stream().map(file -> new Failure(file.getFileId(), e)).toList();
        }
    }
}
