package io.nyala.catalog.raft;

import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.metadata.store.PackFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots of a replica. After an I/O error or with one bad .md5 file, the superclass reports that there is no
 * snapshot, and stops purging the log. A snapshot has checksums of its own, so its .md5 file is only a cache.
 */
final class SnapshotStorage extends SimpleStateMachineStorage {
    private final Path directory;

    SnapshotStorage(Path directory) {
        this.directory = directory;
    }

    /** Verifies the latest snapshot, writes its digest again, and deletes all other files. No server may be running. */
    Optional<TermIndex> repairFiles() throws IOException {
        Optional<Path> latest = listSnapshots().stream().findFirst();
        if (latest.isPresent()) {
            verifySnapshot(latest.get());
        }
        for (Path file : listFiles()) {
            if (!latest.equals(Optional.of(file))) {
                Files.delete(file);
            }
        }
        if (latest.isPresent()) {
            saveDigest(latest.get());
        }
        return latest.map(SnapshotStorage::getPosition);
    }

    /** Ratis looks for no snapshot by itself, since it could find one that is still being registered. */
    @Override
    public @Nullable SingleFileSnapshotInfo loadLatestSnapshot() {
        return null;
    }

    /** Registers the latest snapshot in the directory. */
    @Nullable
    SingleFileSnapshotInfo registerLatestSnapshot() throws IOException {
        Path file = listSnapshots().stream().findFirst().orElse(null);
        return file == null ? null : registerSnapshot(file, MD5FileUtil.readStoredMd5ForFile(file.toFile()));
    }

    void registerWrittenSnapshot(Path file) throws IOException {
        registerSnapshot(file, saveDigest(file));
    }

    /** @throws CorruptLogException if the latest snapshot does not match its checksums */
    void verifyLatestSnapshot() throws IOException {
        SingleFileSnapshotInfo latest = getLatestSnapshot();
        if (latest != null) {
            verifySnapshot(latest.getFile().getPath());
        }
    }

    /** Keeps the registered snapshot and the one before it, which a transfer may still read. */
    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) throws IOException {
        SingleFileSnapshotInfo latest = getLatestSnapshot();
        for (Path file : listSnapshots().stream()
                .filter(snapshot -> latest != null && getPosition(snapshot).getIndex() < latest.getIndex())
                .skip(1)
                .toList()) {
            Files.deleteIfExists(getDigestPath(file));
            Files.deleteIfExists(file);
        }
    }

    private SingleFileSnapshotInfo registerSnapshot(Path file, MD5Hash digest) {
        return updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file, digest), getPosition(file)));
    }

    /** Returns the latest first. */
    private List<Path> listSnapshots() throws IOException {
        return listFiles().stream()
                .filter(file -> SNAPSHOT_REGEX
                        .matcher(String.valueOf(file.getFileName()))
                        .matches())
                .sorted(Comparator.comparingLong(
                                (Path file) -> getPosition(file).getIndex())
                        .reversed())
                .toList();
    }

    private List<Path> listFiles() throws IOException {
        if (!FileLookups.exists(directory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }

    private static void verifySnapshot(Path file) throws IOException {
        try {
            PackFile.open(file);
        } catch (PackFile.CorruptPackException e) {
            throw new CorruptLogException(String.valueOf(e.getMessage()));
        }
    }

    /** Ratis's own method renames its temporary file also after a failed write. */
    private static MD5Hash saveDigest(Path file) throws IOException {
        MD5Hash digest = MD5FileUtil.computeMd5ForFile(file.toFile());
        DurableFiles.replaceFile(
                getDigestPath(file), (digest + " *" + file.getFileName() + "\n").getBytes(StandardCharsets.UTF_8));
        return digest;
    }

    private static Path getDigestPath(Path file) {
        return MD5FileUtil.getDigestFileForFile(file.toFile()).toPath();
    }

    private static TermIndex getPosition(Path file) {
        return getTermIndexFromSnapshotFile(file.toFile());
    }
}
