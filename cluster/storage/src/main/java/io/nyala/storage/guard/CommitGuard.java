package io.nyala.storage.guard;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.references.HolderGroup;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.CopyMode;
import io.nyala.storage.transfer.ReplicaCopier;
import io.nyala.storage.transfer.ReplicaPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Refuses a commit that relies on replicas which their workers no longer confirm. Its methods block. */
final class CommitGuard {
    private static final Logger LOG = LoggerFactory.getLogger(CommitGuard.class);

    record HolderState(long incarnation, long diskChangeCount) {}

    private final ClusterServices services;
    private final ReplicaCopier copier;

    CommitGuard(ClusterServices services, ReplicaCopier copier) {
        this.services = services;
        this.copier = copier;
    }

    /**
     * Copies the files that were written with too few holders, of which one is stopping or down, to a worker that has returned.
     * Returns the function that adds that holder to a file. A failed copy is left to checkNewFiles.
     */
    UnaryOperator<NewFile> addHolders(List<NewFile> files, Duration timeout) {
        MembershipView view = services.membership().getView();
        Map<HolderGroup, CompletableFuture<List<String>>> namesByGroup = new HashMap<>();
        HolderGroup.groupFiles(files).forEach((group, groupFiles) -> {
            if (group.names().size() < ReplicaPlacement.REPLICA_COUNT
                    && !group.names().stream()
                            .map(view::findWorker)
                            .allMatch(holder -> holder != null && holder.isAvailable())) {
                List<String> targetNames =
                        services.createPlacement().chooseWorkers(group.writeId(), group.names(), Set.of());
                if (!targetNames.isEmpty()) {
                    String name = targetNames.getFirst();
                    namesByGroup.put(
                            group,
                            copier.requestCopies(name, groupFiles, group.names(), CopyMode.WRITE)
                                    .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
                                    .handle((_, error) -> error == null
                                            ? Stream.concat(group.names().stream(), Stream.of(name))
                                                    .toList()
                                            : group.names()));
                }
            }
        });
        return file -> Optional.ofNullable(
                        namesByGroup.get(new HolderGroup(FileIds.getWriteId(file.fileId()), file.workerNames())))
                .map(names -> file.withWorkerNames(Futures.awaitResult(names)))
                .orElse(file);
    }

    /**
     * A holder that has run since the write began confirmed its replicas when it fsynced them, and is not asked again.
     * A restarted one is, and fetches what it has lost from the others.
     *
     * @param initialViews the view from before each write began, by write id
     */
    void checkNewFiles(List<NewFile> files, Map<Long, MembershipView> initialViews, Duration timeout) {
        MembershipView view = services.membership().getView();

        Map<HolderGroup, Map<String, CompletableFuture<?>>> confirmations = new HashMap<>();
        HolderGroup.groupFiles(files).forEach((group, groupFiles) -> {
            MembershipView initialView = initialViews.get(group.writeId());
            List<String> unchangedNames = group.names().stream()
                    .filter(name -> initialView != null && hasRunSince(initialView, view, name))
                    .filter(_ -> !isOnlyCopyInDoubt(group, groupFiles))
                    .toList();
            if (unchangedNames.size() < group.names().size()) {
                confirmations.put(group, requestConfirmations(group, groupFiles, unchangedNames, view));
            }
        });
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        confirmations.forEach((group, futures) -> checkConfirmedCount(group, futures, deadlineNanos));
    }

    /**
     * Asks the running holders that have restarted since initialView, or whose disks have changed, to confirm files, unless
     * confirmedStates has their current state, and adds those that do so.
     */
    void restoreFiles(
            Collection<NewFile> files,
            MembershipView initialView,
            ToLongFunction<WorkerInfo> diskChangeCounter,
            Map<String, HolderState> confirmedStates) {
        MembershipView view = services.membership().getView();
        for (WorkerInfo worker : view.getAvailableWorkers()) {
            String name = worker.name();
            HolderState state = new HolderState(worker.incarnation(), diskChangeCounter.applyAsLong(worker));
            if ((!hasRunSince(initialView, view, name) || state.diskChangeCount > 0)
                    && !state.equals(confirmedStates.get(name))) {
                try {
                    HolderGroup.groupFiles(files).forEach((group, groupFiles) -> {
                        if (group.names().contains(name)) {
                            Futures.awaitResult(copier.requestConfirmation(name, groupFiles, group.names()));
                        }
                    });
                    confirmedStates.put(name, state);
                } catch (NyalaException e) {
                    LOG.debug("Worker {} cannot restore the files of an open write: {}", name, e.getMessage());
                }
            }
        }
    }

    private Map<String, CompletableFuture<?>> requestConfirmations(
            HolderGroup group, List<FileIdentity> files, List<String> unchangedNames, MembershipView view) {
        boolean needsAnswers = unchangedNames.size() < getRequiredCount(group);
        Map<String, CompletableFuture<?>> futures = new TreeMap<>();
        for (String name : group.names()) {
            if (unchangedNames.contains(name)) {
                futures.put(name, CompletableFuture.completedFuture(null));
            } else if (needsAnswers || view.isAlive(name)) {
                futures.put(name, copier.requestConfirmation(name, files, group.names()));
            }
        }
        return futures;
    }

    private void checkConfirmedCount(HolderGroup group, Map<String, CompletableFuture<?>> futures, long deadlineNanos) {
        List<String> problems = new ArrayList<>();
        futures.forEach((name, future) -> {
            try {
                Futures.awaitResult(future.orTimeout(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
            } catch (NyalaException e) {
                problems.add(name + ": " + (e.getCause() instanceof TimeoutException ? "timed out" : e.getMessage()));
            }
        });
        int confirmedCount = futures.size() - problems.size();
        if (confirmedCount < getRequiredCount(group)) {
            throw new NyalaException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not commit: only %d of the required %d workers still confirm a data file of the transaction (%s)"
                                    .formatted(confirmedCount, getRequiredCount(group), String.join("; ", problems)))
                    .withHint("Nothing was changed. The transaction might succeed if retried.");
        }
    }

    /** Probes take seconds to establish the failure of a disk. Only a file with a single holder would be lost by that delay. */
    private boolean isOnlyCopyInDoubt(HolderGroup group, List<FileIdentity> files) {
        return group.names().equals(List.of(services.getLocalName())) && !copier.areDisksMounted(files);
    }

    private int getRequiredCount(HolderGroup group) {
        return Math.min(group.names().size(), services.createPlacement().getMinimumCount());
    }

    private static boolean hasRunSince(MembershipView initialView, MembershipView view, String name) {
        WorkerInfo initial = initialView.findWorker(name);
        return initial != null && view.isAlive(name) && !view.isDead(name, initial.incarnation());
    }
}
