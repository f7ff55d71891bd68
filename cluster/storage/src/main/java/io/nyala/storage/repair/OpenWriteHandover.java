package io.nyala.storage.repair;

import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipView;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.protocol.FileSearch;
import io.nyala.storage.local.BlockChecksums;
import io.nyala.storage.local.ChecksumFiles;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.proto.HandoverRequest;
import io.nyala.storage.proto.HandoverResponse;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.ReplicaCopier;
import io.nyala.storage.transfer.ReplicaPlacement;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands over a leaving worker's files of open writes whose coordinator does not answer. It may be only paused, and the files
 * may be those of temporary tables, which its TemporarySets then searches for. Only that coordinator knows their
 * checksums, so each file goes to a worker that lacks it, and replaces no other copy.
 */
public record OpenWriteHandover(
        ClusterServices services, LocalReplicas replicas, ReplicaCopier copier, Supplier<MembershipView> repairView) {
    private static final Logger LOG = LoggerFactory.getLogger(OpenWriteHandover.class);

    /** Each copy has a timeout of its own, and the connection's watch detects a worker that has stopped. */
    public static final Duration HANDOVER_TIMEOUT = Duration.ofDays(1);

    /**
     * Blocks until leavingName has handed over its files of writeIds. Returns the workers whose copies replace them.
     *
     * @param isDraining if false, an unreachable leavingName counts as stopped, and the result is empty
     */
    public static Optional<List<String>> requestHandover(
            ClusterServices services,
            String leavingName,
            List<Long> writeIds,
            boolean isDraining,
            Runnable cancellationCheck) {
        CompletableFuture<Optional<List<String>>> response = services.sendRequest(
                        leavingName,
                        ClusterServices.HANDOVER_MESSAGE,
                        HandoverRequest.newBuilder().addAllWriteIds(writeIds).build(),
                        HandoverResponse.parser(),
                        HANDOVER_TIMEOUT)
                .thenApply(handover -> Optional.<List<String>>of(handover.getKeeperNamesList()))
                .exceptionally(error -> {
                    NyalaException cause = NyalaException.from(error);
                    boolean isStopped = !isDraining && cause.hasKind(ErrorKind.UNREACHABLE_PEER);
                    if (!isStopped) {
                        throw createWaitError(leavingName, cause.getMessage());
                    }
                    return Optional.empty();
                });
        Optional<List<String>> keeperNames = Futures.awaitResult(response, cancellationCheck);
        // A keeper whose drain begins later finds the files on its disk.
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        for (String name : keeperNames.orElse(List.of())) {
            if (snapshot.getWorkerLifecycle(name) != WorkerLifecycle.ACTIVE) {
                throw createWaitError(leavingName, name + " is being removed too");
            }
        }
        return keeperNames;
    }

    private static NyalaException createWaitError(String leavingName, String cause) {
        return new NyalaException(
                SqlState.OBJECT_IN_USE, leavingName + " has yet to hand over the files of open writes: " + cause);
    }

    /** @param executor runs tasks that block */
    public void registerHandler(Executor executor) {
        services.transport().registerHandler(ClusterServices.HANDOVER_MESSAGE, message -> {
            List<Long> writeIds = message.parsePayload(HandoverRequest.parser()).getWriteIdsList();
            message.respondWhenComplete(CompletableFuture.supplyAsync(
                    () -> {
                        Set<String> keeperNames = new TreeSet<>();
                        writeIds.forEach(writeId -> keeperNames.addAll(handOverWrite(writeId)));
                        return HandoverResponse.newBuilder()
                                .addAllKeeperNames(keeperNames)
                                .build();
                    },
                    executor));
        });
    }

    /** Tries the active workers until each file is copied, or all of them have it. Returns those that have taken part. */
    private Set<String> handOverWrite(long writeId) {
        List<Long> pendingIds =
                LongStream.of(replicas.listFileIds(writeId)).boxed().collect(Collectors.toCollection(ArrayList::new));
        ReplicaPlacement placement =
                new ReplicaPlacement(repairView.get(), services.metadata().getSnapshot());
        Set<String> triedNames = new HashSet<>(Set.of(services.getLocalName()));
        Set<String> keeperNames = new HashSet<>();
        NyalaException lastError = new NyalaException(SqlState.CONNECTION_FAILURE, "no other worker is running");
        while (!pendingIds.isEmpty()) {
            List<String> candidateNames = placement.chooseWorkers(writeId, List.of(), triedNames);
            if (candidateNames.isEmpty() && keeperNames.isEmpty()) {
                throw new NyalaException(SqlState.OBJECT_IN_USE, lastError.getMessage(), lastError);
            } else if (candidateNames.isEmpty()) {
                break;
            }
            String name = candidateNames.getFirst();
            triedNames.add(name);
            try {
                pendingIds.removeAll(copyMissingFiles(name, pendingIds));
                keeperNames.add(name);
            } catch (NyalaException e) {
                lastError = e;
            }
        }
        return keeperNames;
    }

    /** Returns those of fileIds that targetName lacked. */
    private Set<Long> copyMissingFiles(String targetName, List<Long> fileIds) {
        List<Long> missingIds =
                Futures.awaitResult(FileSearch.findMissingFiles(services.getConnection(targetName), fileIds));
        List<FileIdentity> files = missingIds.stream()
                .flatMap(fileId -> readIdentity(fileId).stream())
                .toList();
        Futures.awaitResult(copier.requestVerification(targetName, files, List.of(services.getLocalName()), true));
        return Set.copyOf(missingIds);
    }

    /** Returns empty for an unreadable file, which must not block the removal of its disk. */
    private Optional<FileIdentity> readIdentity(long fileId) {
        try {
            BlockChecksums checksums =
                    replicas.getDisk(fileId).runCall(() -> ChecksumFiles.computeChecksums(replicas.getPath(fileId)));
            return Optional.of(new FileIdentity(fileId, checksums.sizeBytes(), checksums.fileChecksum()));
        } catch (IOException e) {
            LOG.warn("Could not hand over {}: {}", replicas.getPath(fileId), e.toString());
            return Optional.empty();
        }
    }
}
