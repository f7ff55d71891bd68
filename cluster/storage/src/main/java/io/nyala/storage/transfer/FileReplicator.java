package io.nyala.storage.transfer;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.file.FileIds;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.local.StorageErrors;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Gives uncommitted files their replicas, and replaces each worker that fails with the next one. Its methods block. */
public final class FileReplicator {
    private static final int MAX_CONCURRENT_FILES = 16;

    /** The failed targets after which replication stops. The fault is then probably local, and each retry may time out. */
    private static final int MAX_FAILURE_COUNT = 4;

    /** The live targets that must time out, with no copy confirmed, until this worker counts as partitioned. */
    private static final int MAX_SILENT_COUNT = 2;

    private final ClusterServices services;
    private final ReplicaDirectory directory;
    private final ReplicaCopier copier;
    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_FILES, true);

    public FileReplicator(ClusterServices services, ReplicaDirectory directory, ReplicaCopier copier) {
        this.services = services;
        this.directory = directory;
        this.copier = copier;
    }

    /** The files of a write go around the ring, so that a load through one worker is spread over the cluster. */
    public List<String> storeFile(FileIdentity file, Path temporaryPath) {
        permits.acquireUninterruptibly();
        try {
            directory.installFile(file.fileId(), temporaryPath);
            copier.checkWriteIsOpen(file.fileId());
            long startIndex = FileIds.getWriteId(file.fileId()) + file.fileId() % FileIds.SEQUENCE_LIMIT;
            List<String> holderNames = addHolders(
                    startIndex,
                    List.of(),
                    target -> copier.requestCopies(
                            target, List.of(file), List.of(services.getLocalName()), CopyMode.WRITE));
            if (!holderNames.contains(services.getLocalName())) {
                directory.deleteFile(file.fileId());
            }
            return holderNames;
        } catch (IOException e) {
            throw StorageErrors.createWriteError(e);
        } finally {
            permits.release();
        }
    }

    /** Copies files, all of which holderNames have fsynced, until they have enough replicas. Returns all holders. */
    public List<String> completeReplicas(List<FileIdentity> files, List<String> holderNames) {
        return addHolders(
                services.createPlacement()
                        .findStartIndex(
                                holderNames.getFirst(),
                                HashCommon.murmurHash3(files.getFirst().fileId())),
                holderNames,
                target -> copier.requestCopies(target, files, holderNames, CopyMode.WRITE));
    }

    private List<String> addHolders(
            long startIndex, List<String> initialNames, Function<String, CompletableFuture<?>> copyRequester) {
        List<String> holderNames = new ArrayList<>(initialNames);
        Map<String, NyalaException> failures = new LinkedHashMap<>();
        while (true) {
            ReplicaPlacement placement = services.createPlacement();
            List<String> targetNames = placement.chooseWorkers(startIndex, holderNames, failures.keySet());
            long slowFailureCount = failures.values().stream()
                    .filter(failure -> failure.getSqlState() != SqlState.DISK_FULL)
                    .count();
            if (targetNames.isEmpty()
                    || slowFailureCount >= MAX_FAILURE_COUNT
                    || isPartitioned(holderNames, failures)) {
                checkReplicaCount(holderNames.size(), placement.getMinimumCount(), failures);
                return List.copyOf(holderNames);
            }
            List<CompletableFuture<?>> copies =
                    targetNames.stream().map(copyRequester).toList();
            for (int index = 0; index < copies.size(); index++) {
                try {
                    Futures.awaitResult(copies.get(index));
                    holderNames.add(targetNames.get(index));
                } catch (NyalaException e) {
                    if (e.getSqlState() == SqlState.QUERY_CANCELED) {
                        throw e;
                    }
                    failures.put(targetNames.get(index), e);
                }
            }
        }
    }

    private boolean isPartitioned(List<String> holderNames, Map<String, NyalaException> failures) {
        long silentCount = failures.entrySet().stream()
                .filter(failure -> failure.getValue() instanceof ConnectionClosedException closed
                        && closed.getReason() == ConnectionClosedException.Reason.SILENCE
                        && !isDead(failure.getKey()))
                .count();
        return silentCount >= MAX_SILENT_COUNT && holderNames.stream().allMatch(services.getLocalName()::equals);
    }

    private boolean isDead(String workerName) {
        WorkerInfo worker = services.membership().getView().findWorker(workerName);
        return worker == null || worker.state() == WorkerState.DEAD;
    }

    private static void checkReplicaCount(int replicaCount, int minimumCount, Map<String, NyalaException> failures) {
        if (replicaCount >= minimumCount) {
            return;
        }
        NyalaException cause = failures.values().stream()
                .filter(failure -> failure.getSqlState() == SqlState.DISK_FULL)
                .findFirst()
                .or(() -> failures.values().stream().findFirst())
                .orElse(new NyalaException(SqlState.CONNECTION_FAILURE, "too few workers are running"));
        throw new NyalaException(
                cause.getSqlState() == SqlState.DISK_FULL ? SqlState.DISK_FULL : SqlState.CONNECTION_FAILURE,
                "a data file could be stored on %d of the required %d workers: %s"
                        .formatted(replicaCount, minimumCount, cause.getMessage()),
                cause);
    }
}
