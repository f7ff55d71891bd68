package io.nyala.storage.transfer;

import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.file.FileIds;
import io.nyala.rpc.Registration;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.LocalReplicas;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
    private final LocalReplicas replicas;
    private final ReplicaCopier copier;
    private final MonotonicClock clock;
    private final StalledTargets stalledTargets;
    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_FILES, true);

    public FileReplicator(ClusterServices services, LocalReplicas replicas, ReplicaCopier copier) {
        this(services, replicas, copier, MonotonicClock.SYSTEM);
    }

    FileReplicator(ClusterServices services, LocalReplicas replicas, ReplicaCopier copier, MonotonicClock clock) {
        stalledTargets = new StalledTargets(services.membership(), clock);
        this.services = services;
        this.replicas = replicas;
        this.copier = copier;
        this.clock = clock;
    }

    /** Spares the files of writeId a second timeout on workerNames, which its statement has found silent. */
    public Registration addSuspectTargets(long writeId, Collection<String> workerNames) {
        return stalledTargets.addSuspects(writeId, workerNames);
    }

    /** The files of a write go around the ring, so that a load through one worker is spread over the cluster. */
    public List<String> storeFile(FileIdentity file, Path temporaryPath, int placementGroup) {
        permits.acquireUninterruptibly();
        try {
            replicas.installFile(file.fileId(), temporaryPath);
            copier.checkWriteIsOpen(file.fileId());
            long startIndex = FileIds.getWriteId(file.fileId()) + file.fileId() % FileIds.SEQUENCE_LIMIT;
            List<String> holderNames = addHolders(
                    FileIds.getWriteId(file.fileId()),
                    startIndex,
                    List.of(),
                    file.sizeBytes(),
                    target -> copier.requestNewCopies(
                            target, List.of(file), List.of(services.getLocalName()), placementGroup));
            if (!holderNames.contains(services.getLocalName())) {
                replicas.deleteFile(file.fileId());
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
        return completeReplicas(files, holderNames, DiskSet.NO_PLACEMENT_GROUP);
    }

    /** @param placementGroup as in DiskSet.chooseDisk */
    public List<String> completeReplicas(List<FileIdentity> files, List<String> holderNames, int placementGroup) {
        return addHolders(
                FileIds.getWriteId(files.getFirst().fileId()),
                services.createPlacement()
                        .findStartIndex(
                                holderNames.getFirst(),
                                HashCommon.murmurHash3(files.getFirst().fileId())),
                holderNames,
                files.stream()
                        .mapToLong(file -> file.sizeBytes() + Throttle.FILE_OVERHEAD_BYTES)
                        .sum(),
                target -> copier.requestNewCopies(target, files, holderNames, placementGroup));
    }

    /** A stalled target is replaced too. It is tried briefly if no other is left, and awaited only if the file would have too few replicas. */
    private List<String> addHolders(
            long writeId,
            long startIndex,
            List<String> initialNames,
            long sizeBytes,
            Function<String, CompletableFuture<?>> copyRequester) {
        List<String> holderNames = new ArrayList<>(initialNames);
        Map<String, NyalaException> failures = new LinkedHashMap<>();
        Map<String, CompletableFuture<?>> stalledCopies = new LinkedHashMap<>();
        while (true) {
            ReplicaPlacement placement = services.createPlacement();
            Set<String> triedNames = new HashSet<>(failures.keySet());
            triedNames.addAll(stalledCopies.keySet());
            Set<String> avoidedNames = new HashSet<>(stalledTargets.listNames());
            avoidedNames.addAll(triedNames);
            List<String> targetNames = placement.chooseWorkers(startIndex, holderNames, avoidedNames);
            if (targetNames.isEmpty()) {
                Set<String> unretriableNames = new HashSet<>(stalledTargets.listUnretriableNames());
                unretriableNames.addAll(triedNames);
                targetNames = placement.chooseWorkers(startIndex, holderNames, unretriableNames);
            }
            if (holderNames.size() + targetNames.size() < placement.getMinimumCount()) {
                targetNames = placement.chooseWorkers(startIndex, holderNames, triedNames);
            }
            long slowFailureCount = stalledCopies.size()
                    + failures.values().stream()
                            .filter(failure -> !failure.hasKind(ErrorKind.NO_DISK_SPACE)
                                    && !failure.hasKind(ErrorKind.NOT_SERVING))
                            .count();
            if (targetNames.isEmpty()
                    || slowFailureCount >= MAX_FAILURE_COUNT
                    || isPartitioned(holderNames, failures)) {
                while (holderNames.size() < placement.getMinimumCount() && !stalledCopies.isEmpty()) {
                    Futures.awaitResult(
                            CompletableFuture.anyOf(stalledCopies.values().toArray(CompletableFuture[]::new))
                                    .handle((_, _) -> true));
                    for (String name : List.copyOf(stalledCopies.keySet())) {
                        if (Objects.requireNonNull(stalledCopies.get(name)).isDone()) {
                            recordResult(
                                    name, Objects.requireNonNull(stalledCopies.remove(name)), holderNames, failures);
                        }
                    }
                }
                checkReplicaCount(holderNames.size(), placement.getMinimumCount(), failures);
                return List.copyOf(holderNames);
            }
            long startNanos = clock.getNanos();
            List<CompletableFuture<?>> copies =
                    targetNames.stream().map(copyRequester).toList();
            for (int index = 0; index < copies.size(); index++) {
                if (stalledTargets.awaitCopy(
                        writeId, targetNames.get(index), copies.get(index), sizeBytes, startNanos)) {
                    recordResult(targetNames.get(index), copies.get(index), holderNames, failures);
                } else {
                    stalledCopies.put(targetNames.get(index), copies.get(index));
                }
            }
        }
    }

    /** Waits for copy, and adds targetName to holderNames or to failures. */
    private static void recordResult(
            String targetName,
            CompletableFuture<?> copy,
            List<String> holderNames,
            Map<String, NyalaException> failures) {
        try {
            Futures.awaitResult(copy);
            holderNames.add(targetName);
        } catch (NyalaException e) {
            if (e.hasKind(ErrorKind.CANCELLATION)) {
                throw e;
            }
            failures.put(targetName, e);
        }
    }

    private boolean isPartitioned(List<String> holderNames, Map<String, NyalaException> failures) {
        long silentCount = failures.entrySet().stream()
                .filter(failure -> StalledTargets.isSilence(failure.getValue()) && !isDead(failure.getKey()))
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
                .filter(failure -> failure.hasKind(ErrorKind.NO_DISK_SPACE))
                .findFirst()
                .or(() -> failures.values().stream().findFirst())
                .orElse(new NyalaException(SqlState.CONNECTION_FAILURE, "too few workers are running"));
        throw new NyalaException(
                cause.hasKind(ErrorKind.NO_DISK_SPACE) ? SqlState.DISK_FULL : SqlState.CONNECTION_FAILURE,
                "a data file could be stored on %d of the required %d workers: %s"
                        .formatted(replicaCount, minimumCount, cause.getMessage()),
                cause);
    }
}
