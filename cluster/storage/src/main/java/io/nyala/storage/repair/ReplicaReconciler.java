package io.nyala.storage.repair;

import io.nyala.storage.references.SetSizes;
import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipView;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.state.RestoredState;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.references.AnnouncedFiles;
import io.nyala.storage.references.FileState;
import io.nyala.storage.references.StoredFile;
import io.nyala.storage.repair.RepairPlanner.Move;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.CopyMode;
import io.nyala.storage.transfer.ReplicaCopier;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives replica sets the members that they should have, for files of every FileState. New members first copy every file of
 * a set, and only then does the set change. One thread calls moveReplicaSets.
 */
public final class ReplicaReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaReconciler.class);
    private static final int CONFIRMATION_FILE_COUNT = 1024;
    private static final int CONCURRENT_BATCH_COUNT = 2;
    private static final int CONCURRENT_MOVE_COUNT = 8;
    private static final int MAX_COMMIT_ATTEMPTS = 20;
    private static final long RETRY_NANOS = Duration.ofSeconds(10).toNanos();

    public final LongAdder movedSetCount = new LongAdder();

    private final ClusterServices services;
    private final ReplicaCopier copier;
    private final Supplier<MembershipView> repairView;
    private final ReplicaSetStore store;
    private final MonotonicClock clock;
    private final Map<String, Long> workerFailureNanos = new ConcurrentHashMap<>();
    private final Map<Integer, Long> setFailureNanos = new HashMap<>();

    /** The targets that have failed in the repair of a set. They are tried again only when no other is left. */
    private final Map<Integer, Set<String>> failedTargetsBySetId = new ConcurrentHashMap<>();

    private ReplicaReconciler(
            ClusterServices services,
            ReplicaCopier copier,
            Supplier<MembershipView> repairView,
            ReplicaSetStore store,
            MonotonicClock clock) {
        this.repairView = repairView;
        this.clock = clock;
        this.services = services;
        this.copier = copier;
        this.store = store;
    }

    public static ReplicaReconciler forCommittedFiles(
            ClusterServices services,
            ReplicaCopier copier,
            Supplier<MembershipView> repairView,
            Duration repairDelay,
            MonotonicClock clock) {
        RepairPlanner planner = new RepairPlanner(services.getLocalName(), repairDelay, clock.getNanos());
        return new ReplicaReconciler(services, copier, repairView, new CommittedSets(services, copier, planner, new SetSizes()), clock);
    }

    public static ReplicaReconciler forTemporaryTables(
            ClusterServices services,
            ReplicaCopier copier,
            AnnouncedFiles files,
            Supplier<MembershipView> repairView,
            Duration repairDelay) {
        return new ReplicaReconciler(
                services,
                copier,
                repairView,
                new TemporarySets(services, copier, files, repairDelay),
                MonotonicClock.SYSTEM);
    }

    /** Runs the moves that are due, several at a time, since they have different targets. */
    public void moveReplicaSets() {
        for (List<Move> moves = planNextMoves(); !moves.isEmpty(); moves = planNextMoves()) {
            moves.stream()
                    .gather(Gatherers.mapConcurrent(CONCURRENT_MOVE_COUNT, this::tryMove))
                    .flatMap(Optional::stream)
                    .forEach(setId -> setFailureNanos.put(setId, clock.getNanos()));
        }
    }

    /** Returns the id of the set if the move has failed. */
    private Optional<Integer> tryMove(Move move) {
        try {
            move.split()
                    .ifPresentOrElse(
                            split -> services.metadata().commitChanges(List.of(split), List.of(), true),
                            () -> runMove(move));
            return Optional.empty();
        } catch (NyalaException e) {
            LOG.warn(
                    "Could not move replica set {} to {}; will retry: {}",
                    move.set().workerNames(),
                    move.workerNames(),
                    e.getMessage());
            return Optional.of(move.set().id());
        }
    }

    private List<Move> planNextMoves() {
        long nowNanos = clock.getNanos();
        setFailureNanos.values().removeIf(failureNanos -> nowNanos - failureNanos > RETRY_NANOS);
        workerFailureNanos.values().removeIf(failureNanos -> nowNanos - failureNanos > 3 * RETRY_NANOS);
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        MembershipView view = repairView.get();
        store.excludeFromBalancing(setFailureNanos.keySet(), workerFailureNanos.keySet());
        List<Move> plannedRepairs = store.planRepairs(snapshot, view, this::listFailedTargets, nowNanos);
        failedTargetsBySetId
                .keySet()
                .retainAll(plannedRepairs.stream().map(move -> move.set().id()).collect(Collectors.toSet()));
        List<Move> repairs = plannedRepairs.stream()
                .filter(move -> !setFailureNanos.containsKey(move.set().id()))
                .limit(CONCURRENT_MOVE_COUNT)
                .toList();
        return repairs.isEmpty()
                ? store.planBalancing(snapshot, view, nowNanos).stream().toList()
                : repairs;
    }

    private Set<String> listFailedTargets(int setId) {
        Set<String> names = new HashSet<>(workerFailureNanos.keySet());
        names.addAll(failedTargetsBySetId.getOrDefault(setId, Set.of()));
        return names;
    }

    /**
     * Writes may add files to the set meanwhile. The commit is then refused, and the next attempt copies only those. A
     * target may lose its copies by a restart at any time, so it confirms all of them ahead of each commit.
     */
    private void runMove(Move move) {
        List<String> targetNames = move.listTargetNames(repairView.get());
        LongSet copiedFileIds = new LongOpenHashSet();
        for (int attempt = 1; ; attempt++) {
            ReplicaSetStore.SetContent content = store.readSet(move.set().id());
            ReplicaSet set = content.set();
            if (!set.workerNames().equals(move.set().workerNames())) {
                return;
            }
            if (targetNames.isEmpty()) {
                throw new NyalaException(SqlState.CONNECTION_FAILURE, "none of the remaining workers is running");
            }
            List<StoredFile> newFiles = content.files().stream()
                    .filter(file -> copiedFileIds.add(file.getFileId()))
                    .toList();
            for (FileState state : FileState.values()) {
                copyRequiredFiles(StoredFile.selectFiles(newFiles, state), state, targetNames, set, move);
            }
            throwFirst(copyFiles(
                    StoredFile.selectFiles(content.files(), FileState.LIVE), targetNames, set, CopyMode.CONFIRMATION));
            try {
                store.replaceMembers(set, move.workerNames(), targetNames);
                movedSetCount.increment();
                LOG.info(
                        "Moved {} files from workers {} to {}",
                        copiedFileIds.size(),
                        set.workerNames(),
                        move.workerNames());
                return;
            } catch (NyalaException e) {
                if (!e.hasKind(ErrorKind.CONFLICT)) {
                    throw e;
                } else if (attempt == MAX_COMMIT_ATTEMPTS) {
                    splitBusySet(move);
                    throw e;
                }
            }
        }
    }

    /** Copies files, which all have state, and throws if one that could not be copied must block move. */
    private void copyRequiredFiles(
            List<FileIdentity> files, FileState state, List<String> targetNames, ReplicaSet set, Move move) {
        List<NyalaException> errors = copyFiles(files, targetNames, set, CopyMode.REPAIR);
        if (errors.isEmpty()) {
            return;
        } else if (state == FileState.LIVE) {
            addMembersBesideBackup(set, move.getAddedNames());
            throw errors.getFirst();
        } else if (RestoredState.needsBackup(set)) {
            copyIntactBackupFiles(files, targetNames, set, move);
        }
        // A retired file blocks the move only while a leaving member may have it, so dropping a lost file unblocks it.
        if (state == FileState.UNCOMMITTED || releasesWorker(move)) {
            throwFirst(errors.stream()
                    .filter(error -> !ReplicaCopier.isLostFileError(error))
                    .toList());
        }
    }

    private boolean releasesWorker(Move move) {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        return move.set().workerNames().stream()
                .anyMatch(name -> !move.workerNames().contains(name)
                        && snapshot.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED);
    }

    /** A failed copy does not show that the backup lacks a file, so each of files that it may have must reach targetNames. */
    private void copyIntactBackupFiles(List<FileIdentity> files, List<String> targetNames, ReplicaSet set, Move move) {
        try {
            throwFirst(copyFiles(copier.getRestoreSource().omitDamagedFiles(files), targetNames, set, CopyMode.REPAIR));
        } catch (NyalaException e) {
            addMembersBesideBackup(set, move.getAddedNames());
            throw e;
        }
    }

    /** Steady writes can refuse every commit of a balancing move. The part of a split receives no new file, and so can move. */
    private void splitBusySet(Move move) {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        ReplicaSet set = move.set();
        if (move.workerNames().size() == set.workerNames().size()
                && RepairPlanner.areAllServing(snapshot, repairView.get(), set)) {
            SplitPlanner.planSplit(snapshot, set.id(), 1)
                    .ifPresent(split -> services.metadata().commitChanges(List.of(split), List.of(), true));
        }
    }

    /**
     * Makes the other files of a restored set readable although one could not be copied. The backup stays a member, and
     * addedNames report that file as damaged and go on searching for it.
     */
    private void addMembersBesideBackup(ReplicaSet set, List<String> addedNames) {
        if (RestoredState.needsBackup(set) && !addedNames.isEmpty()) {
            List<String> workerNames = Stream.concat(set.workerNames().stream(), addedNames.stream())
                    .toList();
            Change update = new Change.UpdateReplicaSet(set.id(), set.modifiedVersion(), workerNames);
            services.metadata().commitChanges(List.of(update), List.of(), true);
        }
    }

    private static void throwFirst(List<NyalaException> errors) {
        if (!errors.isEmpty()) {
            throw errors.getFirst();
        }
    }

    /** Copies every file that has a readable replica, and returns the errors of the sources. */
    private List<NyalaException> copyFiles(
            List<FileIdentity> files, List<String> targetNames, ReplicaSet set, CopyMode mode) {
        return targetNames.stream()
                .flatMap(targetName -> copyReadableFiles(files, targetName, set, mode).stream())
                .toList();
    }

    private List<NyalaException> copyReadableFiles(
            List<FileIdentity> files, String targetName, ReplicaSet set, CopyMode mode) {
        try {
            return files.stream()
                    .gather(Gatherers.windowFixed(
                            mode == CopyMode.REPAIR ? RetainedFiles.BATCH_FILE_COUNT : CONFIRMATION_FILE_COUNT))
                    .gather(Gatherers.mapConcurrent(
                            CONCURRENT_BATCH_COUNT, batch -> copyBatch(batch, targetName, set, mode)))
                    .flatMap(List::stream)
                    .toList();
        } catch (NyalaException e) {
            workerFailureNanos.put(targetName, clock.getNanos());
            failedTargetsBySetId.computeIfAbsent(set.id(), _ -> new HashSet<>()).add(targetName);
            throw e;
        }
    }

    /** Throws an error of the target, and returns one of the sources. */
    private List<NyalaException> copyBatch(List<FileIdentity> batch, String targetName, ReplicaSet set, CopyMode mode) {
        try {
            Futures.awaitResult(store.requestCopies(targetName, batch, set, mode));
            return List.of();
        } catch (NyalaException e) {
            if (!ReplicaCopier.isSourceError(e)) {
                throw e;
            }
            return List.of(e);
        }
    }
}
