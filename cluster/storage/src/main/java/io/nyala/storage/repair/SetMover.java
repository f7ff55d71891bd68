package io.nyala.storage.repair;

import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipView;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.state.RestoredState;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.references.FileState;
import io.nyala.storage.references.IndexedFiles;
import io.nyala.storage.references.StoredFile;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.CopyMode;
import io.nyala.storage.transfer.ReplicaCopier;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out one move. Its methods block.
 *
 * @param targetFailureListener receives the name of a worker that could not take copies
 */
record SetMover(
        ClusterServices services,
        ReplicaCopier copier,
        Supplier<MembershipView> repairView,
        ReplicaSetStore store,
        Move move,
        TaskProgress progress,
        Consumer<String> targetFailureListener) {
    private static final Logger LOG = LoggerFactory.getLogger(SetMover.class);
    private static final int CONFIRMATION_FILE_COUNT = 1024;
    private static final int CONCURRENT_BATCH_COUNT = 4;
    private static final int MAX_COMMIT_ATTEMPTS = 20;

    /** A repair splits a set into units that take this long at the repair rate, and which different workers copy. */
    private static final long UNIT_SECONDS = 600;

    /** A set is never deleted, so a unit has at least this fraction of the bytes of its leader. */
    private static final int MAX_UNITS_PER_WORKER = 32;

    /** Returns whether it has split the set, which replaces the move. */
    boolean trySplitSet(boolean isRepair) {
        Optional<Change.SplitReplicaSet> split = isRepair ? planRepairUnit() : move.split();
        split.ifPresent(this::commitChange);
        return split.isPresent();
    }

    /** Returns the split of a set that is too large for one target. The next plan moves both parts. */
    private Optional<Change.SplitReplicaSet> planRepairUnit() {
        if (move.getAddedNames().isEmpty() || RestoredState.needsBackup(move.set())) {
            return Optional.empty();
        }
        double liveBytes = (double)
                StoredFile.sumBytes(selectFiles(store.readSet(move.set().id()).files(), FileState.LIVE));
        double unitBytes = (double) UNIT_SECONDS * copier.getRepairBytesPerSecond();
        if (liveBytes < 1.5 * unitBytes) {
            return Optional.empty();
        }
        IndexedFiles files = services.fileIndex().getFiles(services.metadata().getSnapshot());
        unitBytes = Math.max(
                unitBytes,
                Math.max(liveBytes, (double) StoredFile.sumBytes(files.findLocalFiles(_ -> true)))
                        / MAX_UNITS_PER_WORKER);
        return liveBytes < 1.5 * unitBytes
                ? Optional.empty()
                : SplitPlanner.planUnit(files, move.set().id(), (long) unitBytes);
    }

    private void commitChange(Change change) {
        services.metadata().commitChanges(List.of(change), List.of(), true);
    }

    private static List<StoredFile> selectFiles(List<StoredFile> files, FileState state) {
        return files.stream().filter(file -> file.state() == state).toList();
    }

    /**
     * Writes may add files to the set meanwhile. The commit is then refused, and the next attempt copies only those. A
     * target may lose its copies by a restart at any time, so it confirms all of them ahead of each commit.
     *
     * @return false if another move has changed the set
     */
    boolean runMove() {
        List<String> targetNames = move.listTargetNames(repairView.get());
        LongSet copiedFileIds = new LongOpenHashSet();
        for (int attempt = 1; ; attempt++) {
            ReplicaSetStore.SetContent content = store.readSet(move.set().id());
            ReplicaSet set = content.set();
            if (!set.workerNames().equals(move.set().workerNames())) {
                return false;
            }
            if (targetNames.isEmpty()) {
                throw new NyalaException(SqlState.CONNECTION_FAILURE, "none of the remaining workers is running");
            }
            List<StoredFile> newFiles = content.files().stream()
                    .filter(file -> copiedFileIds.add(file.getFileId()))
                    .toList();
            progress.setRemainingBytes(StoredFile.sumBytes(newFiles) * targetNames.size() + move.laterBytes());
            for (FileState state : FileState.values()) {
                copyRequiredFiles(selectFiles(newFiles, state), state, targetNames, set);
            }
            throwFirst(
                    copyFiles(selectFiles(content.files(), FileState.LIVE), targetNames, set, CopyMode.CONFIRMATION));
            try {
                store.replaceMembers(set, move.workerNames(), targetNames);

                LOG.info(
                        "Moved {} files from workers {} to {}",
                        copiedFileIds.size(),
                        set.workerNames(),
                        move.workerNames());
                return true;
            } catch (NyalaException e) {
                if (!e.hasKind(ErrorKind.CONFLICT)) {
                    throw e;
                } else if (attempt == MAX_COMMIT_ATTEMPTS) {
                    splitBusySet();
                    throw e;
                }
            }
        }
    }

    /** Copies files, which all have state, and throws if one that could not be copied must block move. */
    private void copyRequiredFiles(List<StoredFile> files, FileState state, List<String> targetNames, ReplicaSet set) {
        List<NyalaException> errors = copyFiles(files, targetNames, set, CopyMode.REPAIR);
        if (errors.isEmpty()) {
            return;
        } else if (state == FileState.LIVE) {
            addMembersBesideBackup(set, move.getAddedNames());
            throw errors.getFirst();
        } else if (RestoredState.needsBackup(set)) {
            copyIntactBackupFiles(files, targetNames, set);
        }
        // A retired file blocks the move only while a leaving member may have it, so dropping a lost file unblocks it.
        if (state == FileState.UNCOMMITTED || releasesWorker()) {
            throwFirst(errors.stream()
                    .filter(error -> !error.hasKind(ErrorKind.LOST_FILE))
                    .toList());
        }
    }

    private boolean releasesWorker() {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        return move.set().workerNames().stream()
                .anyMatch(name -> !move.workerNames().contains(name)
                        && snapshot.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED);
    }

    /** A failed copy does not show that the backup lacks a file, so each of files that it may have must reach targetNames. */
    private void copyIntactBackupFiles(List<StoredFile> files, List<String> targetNames, ReplicaSet set) {
        try {
            Set<FileIdentity> intactFiles = Set.copyOf(copier.getRestoreSource()
                    .omitDamagedFiles(files.stream().map(StoredFile::identity).toList()));
            throwFirst(copyFiles(
                    files.stream()
                            .filter(file -> intactFiles.contains(file.identity()))
                            .toList(),
                    targetNames,
                    set,
                    CopyMode.REPAIR));
        } catch (NyalaException e) {
            addMembersBesideBackup(set, move.getAddedNames());
            throw e;
        }
    }

    /** Steady writes can refuse every commit of a balancing move. The part of a split receives no new file, and so can move. */
    private void splitBusySet() {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        ReplicaSet set = move.set();
        if (move.workerNames().size() == set.workerNames().size()
                && RepairPlanner.areAllServing(snapshot, repairView.get(), set)) {
            SplitPlanner.planSplit(services.fileIndex().getFiles(snapshot), set.id(), 1)
                    .ifPresent(this::commitChange);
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
            commitChange(new Change.UpdateReplicaSet(set.id(), set.modifiedVersion(), workerNames));
        }
    }

    private static void throwFirst(List<NyalaException> errors) {
        if (!errors.isEmpty()) {
            throw errors.getFirst();
        }
    }

    /** Copies every file that has a readable replica, and returns the errors of the sources. */
    private List<NyalaException> copyFiles(
            List<StoredFile> files, List<String> targetNames, ReplicaSet set, CopyMode mode) {
        return targetNames.stream()
                .flatMap(targetName -> copyReadableFiles(files, targetName, set, mode).stream())
                .toList();
    }

    private List<NyalaException> copyReadableFiles(
            List<StoredFile> files, String targetName, ReplicaSet set, CopyMode mode) {
        try {
            return (mode == CopyMode.REPAIR
                            ? FileBatches.divideFiles(
                                    files, RetainedFiles.BATCH_FILE_COUNT, copier.getRepairBytesPerSecond())
                            : FileBatches.divideFiles(files, CONFIRMATION_FILE_COUNT, Long.MAX_VALUE))
                    .stream()
                            .gather(Gatherers.mapConcurrent(
                                    CONCURRENT_BATCH_COUNT, batch -> copyBatch(batch, targetName, set, mode)))
                            .flatMap(List::stream)
                            .toList();
        } catch (NyalaException e) {
            if (!e.hasKind(ErrorKind.CONFLICT)) {
                targetFailureListener.accept(targetName);
            }
            throw e;
        }
    }

    /** Throws an error of the target, and returns one of the sources. */
    private List<NyalaException> copyBatch(List<StoredFile> batch, String targetName, ReplicaSet set, CopyMode mode) {
        try {
            Futures.awaitResult(store.requestCopies(
                    targetName, batch.stream().map(StoredFile::identity).toList(), set, mode));
            progress.addDoneBytes(mode == CopyMode.REPAIR ? StoredFile.sumBytes(batch) : 0);
            return List.of();
        } catch (NyalaException e) {
            if (!e.hasKind(ErrorKind.UNAVAILABLE_FILE)) {
                throw e;
            }
            return List.of(e);
        }
    }
}
