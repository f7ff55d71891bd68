package io.nyala.storage.importing;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.DurableFiles;
import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.epoch.Lineage;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.NodeIdentity;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.Throttle;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sources of IMPORT FILES ... MOVE on one worker. They leave their paths before the commit, since all replicas may share
 * their inodes, and wait in a hidden directory of the import directory, one per write. If the write commits they are deleted;
 * otherwise they return to their paths. The directory alone records this, so a restart continues it, and so
 * do the workers that share the import directory of a removed one. Thread-safe.
 */
public final class MovedSources {
    private static final Logger LOG = LoggerFactory.getLogger(MovedSources.class);

    /** Covers the abort of a write, which follows ROLLBACK in the background. */
    static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(5);

    static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(250);

    /** Without the health service, a write is aborted once its coordinator has been unreachable for this long. */
    private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(10);

    /** Stands for any cluster but this one. */
    private static final long FOREIGN_CLUSTER_ID = -1;

    @FunctionalInterface
    interface SourceTaker {
        /** Returns the new path of the source at index, or null if it is gone. */
        @Nullable
        Path takeSource(int index) throws IOException;
    }

    /**
     * @param isCommitted whether this cluster has committed a write with that id
     * @param isForeign whether another cluster issued the id, so that the outcome of its write is unknown
     * @param durability completes once no recovery can change isCommitted
     */
    private record Outcome(boolean isCommitted, boolean isForeign, CompletableFuture<Void> durability) {}

    /** @param clusterId as in SourcePaths */
    private record StagedWrite(Path root, long clusterId) {}

    private final Path importDirectory;
    private final ClusterServices services;

    @GuardedBy("this")
    private final Map<StagingDirectory, StagedWrite> writesByDirectory = new HashMap<>();

    /** The writes whose sources are still being taken. */
    @GuardedBy("this")
    private final Set<Long> takingWriteIds = new HashSet<>();

    @GuardedBy("this")
    private final Map<StagingDirectory, Outcome> outcomesByDirectory = new HashMap<>();

    /** The System.nanoTime since which isUnreachable has been true for the coordinator of a staged write. */
    @GuardedBy("this")
    private final Map<StagingDirectory, Long> outageStartNanosByDirectory = new HashMap<>();

    /** The roots of the running listings, as long as no write has taken sources from them. */
    @GuardedBy("this")
    private final Map<Thread, Path> listedRoots = new HashMap<>();

    private volatile boolean isDraining;

    /** Does no I/O, since a worker serves queries without its import directory. */
    public MovedSources(Path importDirectory, ClusterServices services) {
        this.importDirectory = importDirectory;
        this.services = services;
    }

    /**
     * Deletes or returns the sources of the writes that are durably closed, or that belong to a lost history. The next call
     * repeats what fails.
     */
    public synchronized void finishClosedWrites() {
        try {
            loadWrites();
        } catch (NyalaException e) {
            LOG.debug("Each import reports this error", e);
        }
        finishKnownWrites();
    }

    /**
     * Aborts the open writes whose sources this worker has staged, and blocks until they are finished or timeout has passed.
     * Call it before a removed worker exits.
     *
     * @param executor runs the I/O, so that timeout also covers a blocked import directory
     */
    public void drainWrites(Duration timeout, Executor executor) {
        isDraining = true;
        Runnable drainTask = () -> {
            for (finishClosedWrites(); hasLocalWrites(); finishClosedWrites()) {
                Throttle.sleepFor(DRAIN_POLL_INTERVAL);
            }
        };
        try {
            CompletableFuture.runAsync(drainTask, executor)
                    .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException e) {
            LOG.error("Sources of an unfinished MOVE may remain staged in {}", importDirectory, e);
        }
    }

    private synchronized boolean hasLocalWrites() {
        return writesByDirectory.keySet().stream().anyMatch(this::isLocal);
    }

    private boolean isLocal(StagingDirectory directory) {
        return directory.workerName().equals(services.getLocalName());
    }

    private synchronized void finishKnownWrites() {
        updateOutcomes();
        Map.copyOf(outcomesByDirectory).forEach((directory, outcome) -> {
            if (outcome.durability.isCompletedExceptionally()) {
                outcomesByDirectory.remove(directory);
            } else if (outcome.durability.state() == Future.State.SUCCESS && finishWrite(directory, outcome)) {
                outcomesByDirectory.remove(directory);
                writesByDirectory.remove(directory);
                outageStartNanosByDirectory.remove(directory);
            }
        });
    }

    static NyalaException createConflictError() {
        return new NyalaException(SqlState.SERIALIZATION_FAILURE, "it was moved or deleted during the import")
                .withHint("Another IMPORT FILES ... MOVE may have taken it. The statement might succeed if retried.");
    }

    /** Makes this worker finish directory, as if another cluster had left it under this worker's name. */
    synchronized void adoptWrite(StagingDirectory directory) throws IOException {
        StagingDirectory.SourcePaths paths = directory.readPaths();
        boolean isOwn = paths.clusterId() != 0 && paths.clusterId() == getClusterId();
        writesByDirectory.putIfAbsent(
                directory,
                new StagedWrite(
                        importDirectory.resolve(paths.rootPath()), isOwn ? paths.clusterId() : FOREIGN_CLUSTER_ID));
    }

    long getClusterId() {
        return getLineage(services.metadata().getSnapshot()).getClusterId();
    }

    /** Calls listing while no source under relativePath is away and may return, so that it misses none. */
    <T> T listSettledTree(String relativePath, Supplier<T> listing) {
        Path root = importDirectory.resolve(relativePath);
        awaitSettledTree(root, () -> addListing(root));
        try {
            T result = listing.get();
            if (!removeListing()) {
                throw createConflictError();
            }
            return result;
        } finally {
            removeListing();
        }
    }

    /**
     * Throws unless this write gets every source: on this worker, or on another that shares its import directory.
     *
     * @param action takes each of relativePaths, by its index
     */
    void takeSources(long writeId, String rootPath, List<String> relativePaths, Consumer<SourceTaker> action)
            throws IOException {
        Path root = importDirectory.resolve(rootPath);
        StagingDirectory directory = new StagingDirectory(importDirectory, services.getLocalName(), writeId);
        long clusterId = getClusterId();
        awaitSettledTree(root, () -> startTaking(directory, new StagedWrite(root, clusterId)));
        try {
            directory.createDirectory(new StagingDirectory.SourcePaths(clusterId, rootPath, relativePaths));
            Set<String> missingPaths = ConcurrentHashMap.newKeySet();
            action.accept(index -> {
                try {
                    return Files.move(
                            importDirectory.resolve(relativePaths.get(index)),
                            directory.getTakenPath(index),
                            StandardCopyOption.ATOMIC_MOVE);
                } catch (NoSuchFileException _) {
                    missingPaths.add(relativePaths.get(index));
                    return null;
                }
            });
            DurableFiles.syncPath(directory.getPath());
            if (!missingPaths.isEmpty()) {
                missingPaths.removeAll(directory.listSourcesOfWrite());
            }
            if (!missingPaths.isEmpty()) {
                throw StorageErrors.addFileName(Collections.min(missingPaths), createConflictError());
            }
        } finally {
            synchronized (this) {
                takingWriteIds.remove(writeId);
            }
        }
    }

    /** Finds the writes of earlier processes. It is repeated, since the import directory may be mounted after the start. */
    private synchronized void loadWrites() {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        try {
            for (StagingDirectory directory :
                    StagingDirectory.listDirectories(importDirectory, services.getLocalName())) {
                loadWrite(directory, _ -> true);
            }
            for (String name : services.listWorkerNames()) {
                if (snapshot.getWorkerLifecycle(name) == WorkerLifecycle.REMOVED) {
                    loadWritesOfRemovedWorker(name, getLineage(snapshot).getClusterId());
                }
            }
        } catch (IOException e) {
            throw new NyalaException(
                    SqlState.IO_ERROR, "could not look for the sources of an unfinished MOVE: " + e, e);
        }
    }

    private void loadWritesOfRemovedWorker(String workerName, long clusterId) throws IOException {
        for (StagingDirectory directory : StagingDirectory.listDirectories(importDirectory, workerName)) {
            try {
                loadWrite(directory, id -> id == clusterId);
            } catch (IOException e) {
                LOG.debug("Each import warns of the unreadable directory {}", directory.getPath(), e);
            }
        }
    }

    private synchronized void loadWrite(StagingDirectory directory, LongPredicate clusterIdFilter) throws IOException {
        if (!writesByDirectory.containsKey(directory)) {
            StagingDirectory.SourcePaths paths = directory.readPaths();
            if (clusterIdFilter.test(paths.clusterId())) {
                writesByDirectory.put(
                        directory, new StagedWrite(importDirectory.resolve(paths.rootPath()), paths.clusterId()));
            }
        }
    }

    private synchronized void addListing(Path root) {
        listedRoots.put(Thread.currentThread(), root);
    }

    private synchronized boolean removeListing() {
        return listedRoots.remove(Thread.currentThread()) != null;
    }

    private synchronized void startTaking(StagingDirectory directory, StagedWrite write) {
        if (writesByDirectory.putIfAbsent(directory, write) != null) {
            throw new NyalaException(
                    SqlState.OBJECT_IN_USE, directory.getPath() + " still holds the sources of another cluster's MOVE");
        }
        takingWriteIds.add(directory.writeId());
        listedRoots.values().removeIf(listedRoot -> isOverlapping(write.root, listedRoot));
    }

    /** Waits until no source under root can return any more, and runs action before another write can take one. */
    void awaitSettledTree(Path root, Runnable action) {
        loadWrites();
        long startNanos = System.nanoTime();
        while (!runIfSettled(root, action)) {
            if (System.nanoTime() - startNanos > SETTLE_TIMEOUT.toNanos()) {
                throw new NyalaException(SqlState.OBJECT_IN_USE, "an open transaction is moving files from this path");
            }
            Throttle.sleepFor(POLL_INTERVAL);
            finishKnownWrites();
        }
    }

    private synchronized boolean runIfSettled(Path root, Runnable action) {
        for (Map.Entry<StagingDirectory, StagedWrite> write : writesByDirectory.entrySet()) {
            Outcome outcome = outcomesByDirectory.get(write.getKey());
            if (isOverlapping(root, write.getValue().root) && (outcome == null || !outcome.isCommitted)) {
                return false;
            }
        }
        action.run();
        return true;
    }

    static boolean isOverlapping(Path firstRoot, Path secondRoot) {
        return firstRoot.startsWith(secondRoot) || secondRoot.startsWith(firstRoot);
    }

    /** Also aborts the writes of dead coordinators, which would otherwise stay open until their timeout. */
    private synchronized void updateOutcomes() {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        Lineage lineage = getLineage(snapshot);
        Map<StagingDirectory, Boolean> isForeignByClosedWrite = new HashMap<>();
        writesByDirectory.forEach((directory, write) -> {
            long writeId = directory.writeId();
            boolean isForeign = write.clusterId == FOREIGN_CLUSTER_ID
                    || (write.clusterId != 0
                            && lineage.getClusterId() != 0
                            && write.clusterId != lineage.getClusterId());
            NodeIdentity coordinator =
                    isForeign ? null : snapshot.getOpenWrites().get(writeId);
            if (coordinator != null
                    && ((isDraining && isLocal(directory)) || detectCoordinatorFailure(directory, coordinator))) {
                services.metadata().abortWrite(writeId);
            } else if ((isForeign || snapshot.isWriteClosed(writeId) || lineage.isWriteUnknown(writeId))
                    && !takingWriteIds.contains(writeId)
                    && !outcomesByDirectory.containsKey(directory)) {
                isForeignByClosedWrite.put(directory, isForeign);
            }
        });
        if (!isForeignByClosedWrite.isEmpty()) {
            LongSet closedWriteIds = LongOpenHashSet.toSet(
                    isForeignByClosedWrite.keySet().stream().mapToLong(StagingDirectory::writeId));
            LongSet committedWriteIds = findCommittedWrites(snapshot, closedWriteIds);
            CompletableFuture<Void> durability = services.metadata().waitUntilDurable(snapshot);
            isForeignByClosedWrite.forEach((directory, isForeign) -> outcomesByDirectory.put(
                    directory, new Outcome(committedWriteIds.contains(directory.writeId()), isForeign, durability)));
        }
    }

    /** Returns whether coordinator is dead, or has been unreachable in every call for directory during COORDINATOR_TIMEOUT. */
    private synchronized boolean detectCoordinatorFailure(StagingDirectory directory, NodeIdentity coordinator) {
        MembershipView view = services.membership().getView();
        if (view.isDead(coordinator.name(), coordinator.incarnation())) {
            return true;
        } else if (!isUnreachable(view.findWorker(coordinator.name()))) {
            outageStartNanosByDirectory.remove(directory);
            return false;
        }
        long nowNanos = System.nanoTime();
        return nowNanos - outageStartNanosByDirectory.computeIfAbsent(directory, _ -> nowNanos)
                > COORDINATOR_TIMEOUT.toNanos();
    }

    /** False while the health service can declare worker dead, and without the catalog, since this worker may then be the partitioned one. */
    private boolean isUnreachable(@Nullable WorkerInfo worker) {
        return worker != null
                && worker.state() == WorkerState.SUSPECT
                && !services.membership().isServiceConnected()
                && services.metadata().isCatalogReachable();
    }

    /** Returns false if it has to be called again. */
    private static boolean finishWrite(StagingDirectory directory, Outcome outcome) {
        try {
            if (outcome.isCommitted && outcome.isForeign) {
                // The commit is either that write's, restored from a backup, or that of an unrelated write.
                directory.keepSources();
                LOG.error(
                        "Sources of another cluster's import remain in {}, as this cluster may have their rows",
                        directory.getKeptPath());
            } else if (outcome.isCommitted) {
                FileTrees.deleteTree(directory.getPath());
            } else if (!directory.returnSources()) {
                LOG.error(
                        "Sources of an aborted import remain in {}, as other files have their paths",
                        directory.getKeptPath());
            }
            return true;
        } catch (IOException | UncheckedIOException e) {
            LOG.error(
                    "Could not yet clear the sources of a finished import from {}: {}",
                    directory.getPath(),
                    e.toString());
            return false;
        }
    }

    private static Lineage getLineage(MetadataSnapshot snapshot) {
        return ((MetadataState) snapshot).getLineage();
    }

    /** A write below feature level 3 is not recorded, and is known only by its files. */
    private static LongSet findCommittedWrites(MetadataSnapshot snapshot, LongSet writeIds) {
        LongSet committedIds = new LongOpenHashSet();
        snapshot.getImportedFiles(ImportedFiles.MOVED_WRITES_ID)
                .streamEntries()
                .mapToLong(ImportedFiles.Entry::fingerprint)
                .filter(writeIds::contains)
                .forEach(committedIds::add);
        if (committedIds.size() == writeIds.size()) {
            return committedIds;
        }
        Stream.concat(
                        snapshot.getTables().flatMap(table -> table.getManifests().stream()),
                        snapshot.getRetiredManifests().stream())
                .forEach(manifest -> {
                    for (int index = 0; index < manifest.getFileCount(); index++) {
                        long writeId = FileIds.getWriteId(manifest.getContentId(index));
                        if (writeIds.contains(writeId)) {
                            committedIds.add(writeId);
                        }
                    }
                });
        return committedIds;
    }
}
