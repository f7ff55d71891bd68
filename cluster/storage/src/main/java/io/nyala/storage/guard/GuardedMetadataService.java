package io.nyala.storage.guard;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitClient;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.NewFile;
import io.nyala.storage.compaction.CompactionBacklog;
import io.nyala.storage.references.AnnouncedFiles;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.ReplicaCopier;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The metadata service for everything that commits data files or removes workers: commits pass the guards first. */
public final class GuardedMetadataService implements MetadataService {
    /** The copies and the confirmations may each take this fraction of a commit's timeout. */
    private static final int CONFIRMATION_TIMEOUT_DIVISOR = 3;

    private final ClusterServices services;
    private final MetadataService delegate;
    private final CommitGuard guard;
    private final RemovalGuard removalGuard;
    /** The first write of every transaction passes a barrier. */
    private final RequestCoalescer<Long> barriers;

    private final Map<Long, MembershipView> initialViewsByWriteId = new ConcurrentHashMap<>();
    private final AnnouncedFiles announcedFiles = new AnnouncedFiles();
    private final CompactionBacklog backlog = new CompactionBacklog();

    /** The state in which each holder has confirmed the announced files of a write, by write id. */
    private final Map<Long, Map<String, CommitGuard.HolderState>> confirmationsByWriteId = new HashMap<>();

    public GuardedMetadataService(ClusterServices services, ReplicaCopier copier) {
        this.services = services;
        delegate = services.metadata();
        barriers = new RequestCoalescer<>(() -> delegate.waitForOverdueCommits(TIMEOUT));
        guard = new CommitGuard(services, copier);
        removalGuard = new RemovalGuard(services, copier);
    }

    @Override
    public CompletableFuture<Void> waitUntilDurable(MetadataSnapshot snapshot) {
        return delegate.waitUntilDurable(snapshot);
    }

    @Override
    public CompletableFuture<Long> waitForOverdueCommits(Duration timeout) {
        return timeout.equals(TIMEOUT) ? barriers.requestResult() : delegate.waitForOverdueCommits(timeout);
    }

    @Override
    public long beginWrite(boolean sync, boolean isTemporary, Duration timeout) {
        MembershipView view = services.membership().getView();
        long writeId = delegate.beginWrite(sync, isTemporary, timeout);
        initialViewsByWriteId.put(writeId, view);
        return writeId;
    }

    @Override
    public void announceChanges(List<? extends Change> changes) {
        listAllNewFiles(changes).forEach(announcedFiles::addFile);
    }

    @Override
    public Optional<List<String>> findHolders(long fileId) {
        return announcedFiles.findHolders(fileId);
    }

    /** Makes the commits of the open writes ask workerName to confirm its replicas, as after its restart. */
    public void recordDiskChange(String workerName) {
        initialViewsByWriteId.replaceAll((_, view) -> new MembershipView(view.getWorkers().stream()
                .filter(worker -> !worker.name().equals(workerName))
                .toList()));
    }

    public CompactionBacklog getCompactionBacklog() {
        return backlog;
    }

    public AnnouncedFiles getAnnouncedFiles() {
        return announcedFiles;
    }

    /**
     * Has each holder that restarted or lost a disk fetch the files of open writes that it lacks. It cannot find them
     * missing by itself, since the metadata does not list them yet. For one thread.
     */
    public void restoreAnnouncedFiles(ToLongFunction<WorkerInfo> diskChangeCounter) {
        announcedFiles.removeOtherWrites(initialViewsByWriteId.keySet());
        confirmationsByWriteId.keySet().retainAll(initialViewsByWriteId.keySet());
        announcedFiles.forEachWrite((writeId, files) -> {
            MembershipView initialView = initialViewsByWriteId.get(writeId);
            if (initialView != null) {
                guard.restoreFiles(
                        files,
                        initialView,
                        diskChangeCounter,
                        confirmationsByWriteId.computeIfAbsent(writeId, _ -> new HashMap<>()));
            }
        });
    }

    @Override
    public CommitResult commitChanges(
            List<? extends Change> changes, List<Long> writeIds, boolean sync, Duration timeout) {
        return commitChanges(changes, writeIds, sync, null, timeout);
    }

    @Override
    public CommitResult commitChanges(
            List<? extends Change> changes,
            List<Long> writeIds,
            boolean sync,
            @Nullable CommitClient client,
            Duration timeout) {
        long startNanos = System.nanoTime();
        Duration remainingTimeout;
        List<Change> guardedChanges;
        try {
            Duration stepTimeout = timeout.dividedBy(CONFIRMATION_TIMEOUT_DIVISOR);
            // A removed worker may still run, and must not count as a confirmed holder.
            MetadataSnapshot snapshot = getSnapshot();
            guardedChanges = changes.stream()
                    .map(change -> mapNewFiles(
                            change,
                            file -> file.withWorkerNames(WorkerLifecycle.omitRemovedHolders(
                                    file.workerNames(), snapshot::getWorkerLifecycle))))
                    .toList();
            UnaryOperator<NewFile> addHolder = guard.addHolders(listAllNewFiles(guardedChanges), stepTimeout);
            guardedChanges = guardedChanges.stream()
                    .map(change -> mapNewFiles(change, addHolder))
                    .toList();
            guard.checkNewFiles(listAllNewFiles(guardedChanges), initialViewsByWriteId, stepTimeout);
            remainingTimeout = timeout.minusMillis((System.nanoTime() - startNanos) / 1_000_000);
            List<String> removedNames = listRemovedWorkers(changes);
            if (!removedNames.isEmpty()) {
                guardedChanges = Stream.concat(
                                removalGuard
                                        .checkRemoval(
                                                removedNames, client == null ? () -> {} : client.cancellationCheck())
                                        .stream(),
                                guardedChanges.stream())
                        .toList();
            }
        } catch (RuntimeException e) {
            writeIds.forEach(this::abortWrite);
            throw e;
        }
        writeIds.forEach(initialViewsByWriteId::remove);
        CommitResult result =
                delegate.commitChanges(renewTime(guardedChanges), writeIds, sync, client, remainingTimeout);
        // The delay follows the commit, which has released the locks that compaction may need. It must not throw.
        LockSupport.parkNanos(backlog.recordCommit(changes).toNanos());
        return result;
    }

    @Override
    public void retainWrite(long writeId) {
        announcedFiles.retainWrite(writeId);
        delegate.retainWrite(writeId);
    }

    @Override
    public void abortWrite(long writeId) {
        initialViewsByWriteId.remove(writeId);
        announcedFiles.releaseWrite(writeId);
        delegate.abortWrite(writeId);
    }

    @Override
    public long getCommitOutageNanos() {
        return delegate.getCommitOutageNanos();
    }

    @Override
    public boolean isCatalogReachable() {
        return delegate.isCatalogReachable();
    }

    @Override
    public boolean hasStorageFailed() {
        return delegate.hasStorageFailed();
    }

    @Override
    public boolean isStorageBlocked() {
        return delegate.isStorageBlocked();
    }

    @Override
    public MetadataSnapshot getSnapshot() {
        return delegate.getSnapshot();
    }

    @Override
    public CompletableFuture<MetadataSnapshot> getFencedSnapshot(long minVersion, boolean allowStale) {
        return delegate.getFencedSnapshot(minVersion, allowStale);
    }

    @Override
    public void addSnapshotListener(Consumer<MetadataSnapshot> listener) {
        delegate.addSnapshotListener(listener);
    }

    @Override
    public void setDeletionListener(Consumer<FileDeletion> listener) {
        delegate.setDeletionListener(listener);
    }

    @Override
    public int allocateObjectId(Duration timeout) {
        return delegate.allocateObjectId(timeout);
    }

    private static List<NewFile> listAllNewFiles(List<? extends Change> changes) {
        return changes.stream()
                .flatMap(change -> change.listNewFiles().stream())
                .filter(file -> !file.isExternal())
                .toList();
    }

    private static Change mapNewFiles(Change change, UnaryOperator<NewFile> mapper) {
        List<NewFile> files = change.listNewFiles().stream().map(mapper).toList();
        return switch (change) {
            case Change.AddFiles add -> new Change.AddFiles(add.tableId(), files, add.statistics());
            case Change.OverwritePartitions overwrite ->
                new Change.OverwritePartitions(overwrite.tableId(), files, overwrite.statistics());
            case Change.ReplaceFiles replace ->
                new Change.ReplaceFiles(replace.tableId(), replace.removedFileIds(), files);
            case Change.DeleteRows delete -> new Change.DeleteRows(delete.tableId(), files, delete.entries());
            case Change.DeleteFiles _,
                    Change.DropPartitions _,
                    Change.SetFileAttributes _,
                    Change.RecordImport _,
                    Change.DefinitionChange _,
                    Change.Bookkeeping _,
                    Change.FingerprintedRequest _,
                    Operation _ -> change;
        };
    }

    private static List<String> listRemovedWorkers(List<? extends Change> changes) {
        List<String> names = new ArrayList<>();
        for (Change change : changes) {
            if (change instanceof Change.SetWorkerLifecycle set && set.lifecycle() == WorkerLifecycle.REMOVED) {
                names.add(set.workerName());
            }
        }
        return names;
    }

    /** The checks can take minutes, and a commit that enters the log long after its time looks like one from a wrong clock. */
    private static List<Change> renewTime(List<Change> changes) {
        Change time = new Change.RecordTime(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        return changes.stream()
                .map(change -> change instanceof Change.RecordTime ? time : change)
                .toList();
    }
}
