package io.nyala.storage.external;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.DurableFiles;
import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.state.Lineage;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.NodeIdentity;
import io.nyala.storage.local.StorageErrors;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sources of IMPORT FILES ... MOVE on one worker. They leave their paths before the commit, since all replicas may share
 * their inodes, and wait in a hidden directory of the import directory, one per write. If the write commits they are deleted;
 * otherwise they return to their paths. The directory alone records this, so a restart continues it. Thread-safe.
 */
public final class MovedSources {
    private static final Logger LOG = LoggerFactory.getLogger(MovedSources.class);

    /** Covers the abort of a write, which follows ROLLBACK in the background. */
    private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    @FunctionalInterface
    interface SourceTaker {
        /** Returns the new path of the source at index, or null if it is gone. */
        @Nullable
        Path takeSource(int index) throws IOException;
    }

    /** @param durability completes once no recovery can change isCommitted */
    private record Outcome(boolean isCommitted, CompletableFuture<Void> durability) {}

    private final Path importDirectory;
    private final ClusterServices services;

    @GuardedBy("this")
    private final Map<Long, Path> rootsByWriteId = new HashMap<>();

    /** The keys of rootsByWriteId whose sources are still being taken. */
    @GuardedBy("this")
    private final Set<Long> takingWriteIds = new HashSet<>();

    @GuardedBy("this")
    private final Map<Long, Outcome> outcomesByWriteId = new HashMap<>();

    /** The roots of the running listings, as long as no write has taken sources from them. */
    @GuardedBy("this")
    private final Map<Thread, Path> listedRoots = new HashMap<>();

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

    private synchronized void finishKnownWrites() {
        updateOutcomes();
        Map.copyOf(outcomesByWriteId).forEach((writeId, outcome) -> {
            if (outcome.durability.isCompletedExceptionally()) {
                outcomesByWriteId.remove(writeId);
            } else if (outcome.durability.state() == Future.State.SUCCESS
                    && finishWrite(getDirectory(writeId), outcome.isCommitted)) {
                outcomesByWriteId.remove(writeId);
                rootsByWriteId.remove(writeId);
            }
        });
    }

    static NyalaException createConflictError() {
        return new NyalaException(SqlState.SERIALIZATION_FAILURE, "it was moved or deleted during the import")
                .withHint("Another IMPORT FILES ... MOVE may have taken it. The statement might succeed if retried.");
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
        StagingDirectory directory = getDirectory(writeId);
        awaitSettledTree(root, () -> startTaking(writeId, root));
        try {
            directory.createDirectory(new StagingDirectory.SourcePaths(rootPath, relativePaths));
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

        try {
            for (StagingDirectory directory :
                    StagingDirectory.listDirectories(importDirectory, services.getLocalName())) {
                if (!rootsByWriteId.containsKey(directory.writeId())) {
                    rootsByWriteId.put(
                            directory.writeId(),
                            importDirectory.resolve(directory.readPaths().rootPath()));
                }
            }

        } catch (IOException e) {
            throw new NyalaException(
                    SqlState.IO_ERROR, "could not look for the sources of an unfinished MOVE: " + e, e);
        }
    }

    private synchronized void addListing(Path root) {
        listedRoots.put(Thread.currentThread(), root);
    }

    private synchronized boolean removeListing() {
        return listedRoots.remove(Thread.currentThread()) != null;
    }

    private synchronized void startTaking(long writeId, Path root) {
        rootsByWriteId.put(writeId, root);
        takingWriteIds.add(writeId);
        listedRoots.values().removeIf(listedRoot -> isOverlapping(root, listedRoot));
    }

    /** Waits until no source under root can return any more, and runs action before another write can take one. */
    private void awaitSettledTree(Path root, Runnable action) {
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
        for (Map.Entry<Long, Path> write : rootsByWriteId.entrySet()) {
            Outcome outcome = outcomesByWriteId.get(write.getKey());
            if (isOverlapping(root, write.getValue()) && (outcome == null || !outcome.isCommitted)) {
                return false;
            }
        }
        action.run();
        return true;
    }

    private static boolean isOverlapping(Path firstRoot, Path secondRoot) {
        return firstRoot.startsWith(secondRoot) || secondRoot.startsWith(firstRoot);
    }

    /** Also aborts the writes of dead coordinators, which would otherwise stay open until their timeout. */
    private synchronized void updateOutcomes() {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        Lineage lineage = ((MetadataState) snapshot).getLineage();
        LongSet closedWriteIds = new LongOpenHashSet();
        for (long writeId : rootsByWriteId.keySet()) {
            NodeIdentity coordinator = snapshot.getOpenWrites().get(writeId);
            if (coordinator != null
                    && services.membership().getView().isDead(coordinator.name(), coordinator.incarnation())) {
                services.metadata().abortWrite(writeId);
            } else if ((snapshot.isWriteClosed(writeId) || lineage.isWriteUnknown(writeId))
                    && !takingWriteIds.contains(writeId)
                    && !outcomesByWriteId.containsKey(writeId)) {
                closedWriteIds.add(writeId);
            }
        }
        if (!closedWriteIds.isEmpty()) {
            LongSet committedWriteIds = findCommittedWrites(snapshot, closedWriteIds);
            CompletableFuture<Void> durability = services.metadata().waitUntilDurable(snapshot);
            for (long writeId : closedWriteIds) {
                outcomesByWriteId.put(writeId, new Outcome(committedWriteIds.contains(writeId), durability));
            }
        }
    }

    /** Returns false if it has to be called again. */
    private static boolean finishWrite(StagingDirectory directory, boolean isCommitted) {
        try {
            if (isCommitted) {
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

    private StagingDirectory getDirectory(long writeId) {
        return new StagingDirectory(importDirectory, services.getLocalName(), writeId);
    }

    /** A write below FeatureLevel.VERIFIED_COMMITS is not recorded, and is known only by its files. */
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
                        long writeId = FileIds.getWriteId(manifest.getFileId(index));
                        if (writeIds.contains(writeId)) {
                            committedIds.add(writeId);
                        }
                    }
                });
        return committedIds;
    }
}
