package io.nyala.storage.external;

import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.state.Lineage;
import io.nyala.metadata.state.MetadataState;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.Throttle;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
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

    /** Holds FORMAT_VERSION, the imported path, and the path of each source, separated by NUL.
     * The sources are named by their indexes. */
    private static final String PATHS_FILE_NAME = "paths";

    private static final String FORMAT_VERSION = "1";
    private static final int HEADER_FIELD_COUNT = 2;

    /** Covers the abort of a write, which follows ROLLBACK in the background. */
    private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    @FunctionalInterface
    interface SourceTaker {
        /** Returns the new path of the source at index, or null if it is gone: workers may share an import directory. */
        @Nullable
        Path takeSource(int index) throws IOException;
    }

    private final Path importDirectory;
    private final Path stagingDirectory;
    private final ClusterServices services;
    private final Map<Long, Path> rootsByWriteId = new ConcurrentHashMap<>();

    /** The keys of rootsByWriteId whose sources are no longer being taken. */
    private final Set<Long> stagedWriteIds = ConcurrentHashMap.newKeySet();

    public MovedSources(Path importDirectory, ClusterServices services) throws IOException {
        this.importDirectory = importDirectory;
        this.services = services;
        stagingDirectory = importDirectory.resolve(".moving-" + services.getLocalName());
        if (FileLookups.isDirectory(stagingDirectory)) {
            try (DirectoryStream<Path> paths = Files.newDirectoryStream(stagingDirectory, "[0-9]*[0-9]")) {
                for (Path path : paths) {
                    long writeId = Long.parseLong(String.valueOf(path.getFileName()));
                    rootsByWriteId.put(
                            writeId, importDirectory.resolve(readPathsFile(path).get(1)));
                    stagedWriteIds.add(writeId);
                }
            }
        }
    }

    /** Deletes or returns the sources of the writes that have been closed, or that belong to a lost history. */
    public synchronized void finishClosedWrites() {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        Lineage lineage = ((MetadataState) snapshot).getLineage();
        LongSet closedWriteIds = new LongOpenHashSet();
        stagedWriteIds.stream()
                .filter(writeId -> snapshot.isWriteClosed(writeId) || lineage.isWriteUnknown(writeId))
                .forEach(closedWriteIds::add);
        if (closedWriteIds.isEmpty()) {
            return;
        }
        LongSet committedWriteIds = findCommittedWrites(snapshot, closedWriteIds);
        for (long writeId : closedWriteIds) {
            Path directory = getDirectory(writeId);
            stagedWriteIds.remove(writeId);
            try {
                if (committedWriteIds.contains(writeId)) {
                    FileTrees.deleteTree(directory);
                } else {
                    returnSources(directory);
                }
            } catch (IOException | UncheckedIOException e) {
                LOG.error("Sources of a finished import remain in {}: {}", directory, e.toString());
            }
            rootsByWriteId.remove(writeId);
        }
    }

    /** Waits until no source under relativePath can return any more, so that a listing misses none. */
    void awaitSettledTree(String relativePath) {
        Path root = importDirectory.resolve(relativePath);
        long startNanos = System.nanoTime();
        while (rootsByWriteId.values().stream().anyMatch(taken -> taken.startsWith(root) || root.startsWith(taken))) {
            if (System.nanoTime() - startNanos > SETTLE_TIMEOUT.toNanos()) {
                throw new NyalaException(SqlState.OBJECT_IN_USE, "an open transaction is moving files from this path");
            }
            Throttle.sleepFor(POLL_INTERVAL);
            finishClosedWrites();
        }
    }

    /** @param action takes each of relativePaths, by its index */
    void takeSources(long writeId, String rootPath, List<String> relativePaths, Consumer<SourceTaker> action)
            throws IOException {
        Path directory = Files.createDirectories(getDirectory(writeId));
        rootsByWriteId.put(writeId, importDirectory.resolve(rootPath));
        try {
            String content = FORMAT_VERSION + '\0' + rootPath + '\0' + String.join("\0", relativePaths);
            DurableFiles.replaceFile(directory.resolve(PATHS_FILE_NAME), content.getBytes(StandardCharsets.UTF_8));
            DurableFiles.syncPath(stagingDirectory);
            DurableFiles.syncPath(importDirectory);
            action.accept(index -> {
                try {
                    return Files.move(
                            importDirectory.resolve(relativePaths.get(index)),
                            directory.resolve(Integer.toString(index)),
                            StandardCopyOption.ATOMIC_MOVE);
                } catch (NoSuchFileException e) {
                    return null;
                }
            });
            DurableFiles.syncPath(directory);
        } finally {
            stagedWriteIds.add(writeId);
        }
    }

    private Path getDirectory(long writeId) {
        return stagingDirectory.resolve("%02d".formatted(writeId));
    }

    /** A write whose files have all been purged since counts as aborted. Its sources then share no inode with a replica. */
    private static LongSet findCommittedWrites(MetadataSnapshot snapshot, LongSet writeIds) {
        LongSet committedIds = new LongOpenHashSet();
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

    /** Never replaces a file: if a path is in use again, its source stays in directory, and this throws at the end. */
    private void returnSources(Path directory) throws IOException {
        List<String> fields = readPathsFile(directory);
        IOException failure = null;
        for (int index = 0; index < fields.size() - HEADER_FIELD_COUNT; index++) {
            Path takenPath = directory.resolve(Integer.toString(index));
            Path originalPath = importDirectory.resolve(fields.get(HEADER_FIELD_COUNT + index));
            try {
                if (FileLookups.exists(takenPath, LinkOption.NOFOLLOW_LINKS)) {
                    Files.createDirectories(Objects.requireNonNull(originalPath.getParent()));
                    Files.move(takenPath, originalPath);
                }
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
        FileTrees.deleteTree(directory);
    }

    /** A crash may have left directory without the file, in which case no source has been taken. */
    private static List<String> readPathsFile(Path directory) throws IOException {
        Path file = directory.resolve(PATHS_FILE_NAME);
        List<String> fields = FileLookups.exists(file)
                ? List.of(Files.readString(file).split("\0", -1))
                : List.of(FORMAT_VERSION, "");
        if (!fields.getFirst().equals(FORMAT_VERSION)) {
            throw new IOException("%s has format version %s, and this build reads version %s"
                    .formatted(file, fields.getFirst(), FORMAT_VERSION));
        }
        return fields;
    }
}
