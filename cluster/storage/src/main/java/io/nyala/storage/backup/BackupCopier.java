package io.nyala.storage.backup;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.RestoredState;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.local.BackupDirectory;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.proto.BackupRequest;
import io.nyala.storage.proto.BackupResponse;
import io.nyala.storage.references.FileReferences;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.RestoreSource;
import io.nyala.storage.transfer.Throttle;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Has the workers copy all data files of one metadata version into a backup directory, in parallel. It pins nothing in the
 * cluster. If a file was deleted before its turn, as after compaction, it goes on with the current version, which needs only
 * the files that were added since. Its methods block.
 */
public final class BackupCopier {
    private static final int BATCH_FILE_COUNT = 8;
    private static final int BATCHES_PER_WORKER = 2;

    /** The number of consecutive versions with a file that no worker can copy, after which the backup fails or omits it. */
    private static final int MAX_FAILURE_COUNT = 5;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** The connection's own watch detects a worker that has stopped. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofHours(2);

    /** Receives the progress of a round, on the calling thread. */
    @FunctionalInterface
    public interface ProgressListener {
        void reportProgress(long copiedBytes, long totalBytes);
    }

    /**
     * @param copiedCount the files that the directory lacked
     * @param lostFiles the files of state that were omitted, since all their holders have answered that they have no intact replica
     */
    public record Result(MetadataState state, long copiedCount, long copiedBytes, Set<FileIdentity> lostFiles) {}

    /**
     * @param workerNames in the order in which they are asked
     * @param isRestoring whether a restore may have yet to fetch some of files from its backup
     */
    private record FileBatch(List<FileIdentity> files, List<String> workerNames, boolean isRestoring) {}

    /** @param areFilesLost whether every worker of batch has answered that it has no intact replica of failedFiles */
    private record Outcome(FileBatch batch, List<FileIdentity> failedFiles, boolean areFilesLost, String problem) {}

    private final RpcTransport transport;
    private final Supplier<MembershipView> viewSource;
    private final RestoreSource restoreSource;
    private final BackupDirectory directory;
    private final boolean verifiesExistingFiles;
    private final Set<FileIdentity> doneFiles = new HashSet<>();
    private final Map<FileIdentity, Integer> failureCounts = new HashMap<>();
    private final Set<FileIdentity> lostFiles = new HashSet<>();
    private long copiedCount;
    private long copiedBytes;

    /** @param verifiesExistingFiles whether the workers read the files that directory already has, and replace bad ones */
    public BackupCopier(
            RpcTransport transport,
            Supplier<MembershipView> viewSource,
            RestoreSource restoreSource,
            BackupDirectory directory,
            boolean verifiesExistingFiles) {
        this.transport = transport;
        this.viewSource = viewSource;
        this.restoreSource = restoreSource;
        this.directory = directory;
        this.verifiesExistingFiles = verifiesExistingFiles;
    }

    /** Returns once every file of one result of stateSource is durable in the directory, or lost. */
    public Result copyFiles(Supplier<MetadataState> stateSource, ProgressListener listener) throws IOException {
        MetadataState state = stateSource.get();
        while (!runRound(state, listener)) {
            Throttle.sleepFor(RETRY_DELAY);
            state = stateSource.get();
        }
        directory.syncDirectories();
        return new Result(state, copiedCount, copiedBytes, Set.copyOf(lostFiles));
    }

    private boolean runRound(MetadataState state, ProgressListener listener) {
        List<FileBatch> batches = planBatches(state);
        long totalBytes = copiedBytes
                + batches.stream()
                        .flatMap(batch -> batch.files.stream())
                        .mapToLong(FileIdentity::sizeBytes)
                        .sum();
        long workerCount = batches.stream()
                .flatMap(batch -> batch.workerNames.stream())
                .distinct()
                .count();
        List<Outcome> failures = new ArrayList<>();
        batches.stream()
                .gather(Gatherers.mapConcurrent(
                        (int) Math.max(1, BATCHES_PER_WORKER * workerCount), batch -> copyBatch(state, batch)))
                .forEach(outcome -> {
                    for (FileIdentity file : outcome.batch.files) {
                        recordVerification(file, !outcome.failedFiles.contains(file));
                        if (!outcome.failedFiles.contains(file)) {
                            doneFiles.add(file);
                            copiedCount++;
                            copiedBytes += file.sizeBytes();
                        }
                    }
                    if (!outcome.failedFiles.isEmpty()) {
                        failures.add(outcome);
                    }
                    listener.reportProgress(copiedBytes, totalBytes);
                });
        lostFiles.clear();
        failures.forEach(outcome -> recordFailure(state, outcome));
        return failures.stream().allMatch(outcome -> lostFiles.containsAll(outcome.failedFiles));
    }

    /** A worker reads an existing copy before it replaces it, but may not have answered. */
    private void recordVerification(FileIdentity file, boolean isCopied) {
        try {
            directory.recordVerification(file, isCopied || directory.hasReadableCopy(file));
        } catch (IOException e) {
            throw StorageErrors.createWriteError(e);
        }
    }

    private List<FileBatch> planBatches(MetadataState state) {
        Map<Integer, List<FileIdentity>> filesBySetId = new HashMap<>();
        FileReferences.ofLiveFiles(state).streamFiles().forEach(storedFile -> {
            FileIdentity file = storedFile.identity();
            if (!doneFiles.contains(file) && (verifiesExistingFiles || !directory.containsTrustedFile(file))) {
                filesBySetId
                        .computeIfAbsent(storedFile.replicaSetId(), _ -> new ArrayList<>())
                        .add(file);
            }
        });
        List<FileBatch> batches = new ArrayList<>();
        filesBySetId.forEach((setId, files) -> files.stream()
                .gather(Gatherers.windowFixed(BATCH_FILE_COUNT))
                .forEach(window -> {
                    List<String> workerNames =
                            new ArrayList<>(state.getReplicaSet(setId).workerNames());
                    boolean isRestoring = workerNames.removeIf(RestoredState.BACKUP_MEMBER_NAME::equals);
                    Collections.rotate(workerNames, batches.size());
                    batches.add(new FileBatch(window, workerNames, isRestoring));
                }));
        // Neighbouring batches have the same workers.
        Collections.shuffle(batches);
        return batches;
    }

    private Outcome copyBatch(MetadataState state, FileBatch batch) {
        List<FileIdentity> remainingFiles = batch.files;
        StringJoiner problems = new StringJoiner("; ");
        boolean haveAllAnswered = true;
        for (String name : batch.workerNames) {
            if (remainingFiles.isEmpty()) {
                break;
            }
            try {
                List<Long> missingIds = requestCopies(name, remainingFiles).getMissingFileIdsList();
                remainingFiles = remainingFiles.stream()
                        .filter(file -> missingIds.contains(file.fileId()))
                        .toList();
                problems.add(name + " has no intact replica");
            } catch (NyalaException e) {
                problems.add(name + ": " + e.getMessage());
                haveAllAnswered &= state.getWorkerLifecycle(name) == WorkerLifecycle.REMOVED;
            }
        }
        Set<FileIdentity> uncopiedFiles = Set.copyOf(remainingFiles);
        List<FileIdentity> failedFiles = batch.files.stream()
                .filter(file -> uncopiedFiles.contains(file) || !directory.containsFile(file))
                .toList();
        if (!uncopiedFiles.containsAll(failedFiles)) {
            return new Outcome(
                    batch,
                    failedFiles,
                    false,
                    "a worker copied it, but its " + directory.root() + " is another directory");
        }
        return new Outcome(batch, remainingFiles, haveAllAnswered, problems.toString());
    }

    private BackupResponse requestCopies(String workerName, List<FileIdentity> files) {
        WorkerInfo worker = viewSource.get().findWorker(workerName);
        if (worker == null || worker.state() == WorkerState.DEAD) {
            throw new NyalaException(SqlState.CONNECTION_FAILURE, "it is not running");
        }
        BackupRequest request = BackupRequest.newBuilder()
                .setDirectory(directory.root().toString())
                .addAllFiles(files.stream().map(FileIdentity::encode).toList())
                .build();
        return Futures.awaitResult(worker.getConnection(transport, Lane.BULK)
                .request(ClusterServices.BACKUP_MESSAGE, request, BackupResponse.parser(), REQUEST_TIMEOUT));
    }

    private void recordFailure(MetadataState state, Outcome outcome) {
        for (FileIdentity file : outcome.failedFiles) {
            if (failureCounts.merge(file, 1, Integer::sum) < MAX_FAILURE_COUNT) {
                continue;
            } else if (!outcome.areFilesLost) {
                throw createCopyError(state, file, outcome.problem)
                        .withHint(
                                "Every worker must reach the directory under the same path, and run as the user that owns it. Earlier backups are intact, and the next run keeps the files that were copied.");
            } else if (outcome.batch.isRestoring) {
                checkRestoreLacksFile(state, file);
            }
            lostFiles.add(file);
        }
    }

    /** Throws unless file, which no worker has, is known to be missing or damaged in restoreSource too. */
    private void checkRestoreLacksFile(MetadataState state, FileIdentity file) {
        String problem;
        try {
            if (!restoreSource.canSupplyFile(file)) {
                return;
            }
            problem = "the restore has yet to fetch it";
        } catch (NyalaException e) {
            problem = "only the restored backup may have it, and " + e.getMessage();
        }
        throw createCopyError(state, file, problem)
                .withHint(
                        "Keep the restored backup accessible, and repeat the command when the workers have fetched its files. If that backup is lost, drop the partition of this file.");
    }

    private static NyalaException createCopyError(MetadataState state, FileIdentity file, String problem) {
        String tableNames = state.getTables()
                .filter(table ->
                        FileReferences.ofTable(table).streamIdentities().anyMatch(file::equals))
                .map(table -> state.getSchemaName(table) + "." + table.getName())
                .collect(Collectors.joining(", "));
        return new NyalaException(
                SqlState.IO_ERROR,
                "cannot back up data file %s of table %s (%s)"
                        .formatted(ReplicaDirectory.getFileName(file.fileId()), tableNames, problem));
    }
}
