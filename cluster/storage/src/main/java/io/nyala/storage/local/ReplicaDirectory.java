package io.nyala.storage.local;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.VersionedFile;
import io.nyala.metadata.file.FileIds;
import io.nyala.storage.disk.DiskProbes;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data files on one disk: replicas in "files", and everything that a restart may discard in "temporary".
 * Thread-safe.
 */
public final class ReplicaDirectory {
    private static final String FORMAT_VERSION = "1";
    private static final String VERSION_FILE_NAME = "format-version";
    private static final String SUFFIX = ".parquet";

    private static final Logger LOG = LoggerFactory.getLogger(ReplicaDirectory.class);
    private static final VersionedFile OWNER_FORMAT =
            new VersionedFile(VersionedFile.Layout.LINES, 2, Pattern.compile("(-?[0-9]+ [0-9]+\n)"));
    private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{16}\\.parquet");

    private final Path ownerFile;
    private final Path root;
    private final Path fileDirectory;
    private final Path temporaryDirectory;

    private final AtomicLong temporaryCount = new AtomicLong();

    @GuardedBy("this")
    private final Long2ObjectMap<LongSet> fileIdsByWriteId = new Long2ObjectOpenHashMap<>();

    @GuardedBy("this")
    private long fileCount;

    private volatile long maxWriteId;
    private volatile long initialEndWriteId;
    private volatile String listedIdentity = "";

    /** Does no I/O. The directory is empty until loadFileIds. */
    public ReplicaDirectory(Path root) {
        this.root = root;
        fileDirectory = root.resolve("files");
        temporaryDirectory = root.resolve("temporary");
        ownerFile = root.resolve("owner");
    }

    /** Creates the layout under root if it is absent, and deletes the temporary files of the previous process. */
    public static ReplicaDirectory openDirectory(Path root) throws IOException {
        ReplicaDirectory directory = new ReplicaDirectory(root);
        directory.createLayout();
        directory.loadFileIds();
        directory.deleteTemporaryFiles();
        return directory;
    }

    void createLayout() throws IOException {
        Files.createDirectories(fileDirectory);
        Files.createDirectories(temporaryDirectory);
        checkFormatVersion(root);
    }

    void deleteTemporaryFiles() throws IOException {
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(temporaryDirectory)) {
            for (Path path : paths) {
                Files.delete(path);
            }
        } catch (DirectoryIteratorException e) {
            throw new IOException(e);
        }
    }

    /** Lists the replicas on disk, and forgets those that are no longer there. */
    void loadFileIds() throws IOException {
        String identity = readIdentity();
        LongSet absentIds = copyFileIds();
        long endWriteId = 1;
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(fileDirectory)) {
            for (Path path : paths) {
                String name = path.getFileName().toString();
                if (FILE_NAME.matcher(name).matches()) {
                    long fileId = HexFormat.fromHexDigitsToLong(name, 0, name.length() - SUFFIX.length());
                    registerFile(fileId);
                    absentIds.remove(fileId);
                    endWriteId = Math.max(endWriteId, FileIds.getWriteId(fileId) + 1);
                }
            }
        } catch (DirectoryIteratorException e) {
            throw new IOException(e);
        }
        absentIds.forEach(this::unregisterFile);
        initialEndWriteId = endWriteId;
        listedIdentity = identity;
    }

    /** Whether root now leads to another directory than at loadFileIds, as after two disks have swapped their mount points. */
    boolean isReplaced() throws IOException {
        String identity = readIdentity();
        return !identity.isEmpty() && !identity.equals(listedIdentity);
    }

    /** Call before a change of an existing file. An only disk stays online after it has been replaced. */
    private void checkNotReplaced() throws IOException {
        if (isReplaced()) {
            throw new IOException(root + " has been replaced since its files were listed");
        }
    }

    /** As readIdentity, but without the device number, which can change at a reboot. */
    String readDiskIdentity() throws IOException {
        Path file = root.resolve(VERSION_FILE_NAME);
        return FileLookups.exists(file)
                ? Files.getAttribute(file, "unix:ino") + " " + Files.getLastModifiedTime(file)
                : "";
    }

    /** Device and inode numbers can repeat on another disk. Returns "" if there is no layout. */
    private String readIdentity() throws IOException {
        try {
            BasicFileAttributes attributes =
                    Files.readAttributes(root.resolve(VERSION_FILE_NAME), BasicFileAttributes.class);
            return attributes.fileKey() + " " + attributes.lastModifiedTime();
        } catch (NoSuchFileException _) {
            return "";
        }
    }

    public DiskProbes getProbes() {
        return new DiskProbes(fileDirectory, temporaryDirectory, this::createTemporaryPath);
    }

    boolean containsPath(Path path) {
        return path.startsWith(root);
    }

    public static String getFileName(long fileId) {
        return HexFormat.of().toHexDigits(fileId) + SUFFIX;
    }

    /**
     * Records that the directory belongs to clusterId from now on, and returns the least write id from which all its files
     * are known to be of that cluster. The files that were there before may be of another.
     */
    public long claimForCluster(long clusterId) throws IOException {
        checkNotReplaced();
        String prefix = clusterId + " ";
        // A damaged file counts as that of another cluster.
        VersionedFile.Content content = OWNER_FORMAT.findContent(ownerFile).orElse(new VersionedFile.Content(0, ""));
        String line = content.body();
        boolean isClaimed = line.matches(prefix + "\\d{1,18}\n");
        long firstWriteId =
                isClaimed ? Long.parseLong(line.substring(prefix.length()).strip()) : initialEndWriteId;
        try {
            if (!isClaimed || content.version() < OWNER_FORMAT.version()) {
                OWNER_FORMAT.writeBody(ownerFile, prefix + firstWriteId + "\n");
            }
        } catch (IOException e) {
            if (!isClaimed) {
                throw e;
            }
            // The caller reclaims files, which a full disk must not prevent.
            LOG.warn("Could not add a checksum to {}: {}", ownerFile, e.toString());
        }
        return firstWriteId;
    }

    /** Returns the clusterId of the last claimForCluster, or 0 if that is unknown. */
    long readClusterId() throws IOException {
        return OWNER_FORMAT
                .findContent(ownerFile)
                .map(content -> new BigInteger(
                                content.body().substring(0, content.body().indexOf(' ')))
                        .longValue())
                .orElse(0L);
    }

    public Path getPath(long fileId) {
        return fileDirectory.resolve(getFileName(fileId));
    }

    public Path createTemporaryPath() {
        return temporaryDirectory.resolve(temporaryCount.incrementAndGet() + SUFFIX);
    }

    /** Moves temporaryPath over any earlier copy. It is durable once both it and syncDirectory have been fsynced. */
    public void installFile(long fileId, Path temporaryPath) throws IOException {
        checkNotReplaced();
        Files.move(temporaryPath, getPath(fileId), StandardCopyOption.ATOMIC_MOVE);
        registerFile(fileId);
    }

    /** Adds a replica as a hard link to source. Returns false if source is on another file system or at its link limit. */
    public boolean linkFile(long fileId, Path source) throws IOException {
        try {
            Files.createLink(getPath(fileId), source);
        } catch (FileSystemException e) {
            return false;
        }
        registerFile(fileId);
        return true;
    }

    /**
     * Installs an fsynced copy of source, which may be the replica itself, in a new inode. Returns false, and changes
     * nothing, if the copy does not match file.
     */
    public boolean copyFile(FileIdentity file, Path source) throws IOException {
        return installCopy(file.fileId(), target -> ChecksumFiles.copyVerified(source, target, file)) != null;
    }

    /** As copyFile, for a source whose content is not yet known. contentListener receives its bytes. */
    BlockChecksums copySource(long fileId, Path source, Consumer<ByteBuffer> contentListener) throws IOException {
        return Objects.requireNonNull(
                installCopy(fileId, target -> ChecksumFiles.copySource(source, target, contentListener)));
    }

    @FunctionalInterface
    private interface CopyWriter {
        /** Returns null if target must not be installed. */
        @Nullable
        BlockChecksums writeCopy(Path target) throws IOException;
    }

    private @Nullable BlockChecksums installCopy(long fileId, CopyWriter writer) throws IOException {
        Path temporaryPath = createTemporaryPath();
        try {
            BlockChecksums checksums = writer.writeCopy(temporaryPath);
            if (checksums != null) {
                DurableFiles.syncPath(temporaryPath);
                installFile(fileId, temporaryPath);
                ChecksumFiles.saveChecksums(getPath(fileId), checksums);
            }
            return checksums;
        } finally {
            Files.deleteIfExists(temporaryPath);
        }
    }

    /** Whether the replica shares its inode with another path, such as the source of an import. */
    public boolean isHardLinked(long fileId) throws IOException {
        return hasOtherLinks(getPath(fileId));
    }

    public static boolean hasOtherLinks(Path path) throws IOException {
        return (Integer) Files.getAttribute(path, "unix:nlink") > 1;
    }

    /** Whether the replica exists with the size of file. */
    public boolean hasRightSize(FileIdentity file) {
        return containsFile(file.fileId()) && getPath(file.fileId()).toFile().length() == file.sizeBytes();
    }

    public void syncDirectory() throws IOException {
        DurableFiles.syncPath(fileDirectory);
    }

    public void deleteFile(long fileId) throws IOException {
        checkNotReplaced();
        ChecksumFiles.deleteDataFile(getPath(fileId));
        unregisterFile(fileId);
    }

    /** As deleteFile, but only forgets the file if keeper is another path to this directory, so that it has a single copy. */
    void deleteDuplicate(long fileId, ReplicaDirectory keeper) throws IOException {
        if (FileLookups.exists(fileDirectory) && Files.isSameFile(fileDirectory, keeper.fileDirectory)) {
            unregisterFile(fileId);
        } else {
            deleteFile(fileId);
        }
    }

    /** Whether this process has found or stored the file. It may have been deleted from outside since. */
    public synchronized boolean containsFile(long fileId) {
        LongSet fileIds = fileIdsByWriteId.get(FileIds.getWriteId(fileId));
        return fileIds != null && fileIds.contains(fileId);
    }

    /** Reads the whole replica, if there is one. */
    public boolean hasIntactCopy(FileIdentity file, ReadListener readListener) {
        try {
            Path path = getPath(file.fileId());
            BlockChecksums checksums =
                    containsFile(file.fileId()) ? ChecksumFiles.computeChecksums(path, readListener) : null;
            if (checksums == null || !checksums.matchesFile(file)) {
                return false;
            }
            if (ChecksumFiles.readChecksums(path, file) == null) {
                ChecksumFiles.saveChecksums(path, checksums);
            }
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    public synchronized boolean containsWrite(long writeId) {
        return fileIdsByWriteId.containsKey(writeId);
    }

    /** Returns the highest write id of a file that this process has found or stored, or 0. */
    public long getMaxWriteId() {
        return maxWriteId;
    }

    public synchronized long getFileCount() {
        return fileCount;
    }

    public synchronized long[] listFileIds(long writeId) {
        LongSet fileIds = fileIdsByWriteId.get(writeId);
        return fileIds == null ? new long[0] : fileIds.toLongArray();
    }

    public synchronized LongSet copyFileIds() {
        LongSet fileIds = new LongOpenHashSet();
        fileIdsByWriteId.values().forEach(fileIds::addAll);
        return fileIds;
    }

    public long getUsableBytes() {
        return fileDirectory.toFile().getUsableSpace();
    }

    private synchronized void registerFile(long fileId) {
        maxWriteId = Math.max(maxWriteId, FileIds.getWriteId(fileId));
        if (fileIdsByWriteId
                .computeIfAbsent(FileIds.getWriteId(fileId), _ -> new LongOpenHashSet(1))
                .add(fileId)) {
            fileCount++;
        }
    }

    synchronized void unregisterFile(long fileId) {
        LongSet fileIds = fileIdsByWriteId.get(FileIds.getWriteId(fileId));
        if (fileIds == null || !fileIds.remove(fileId)) {
            return;
        }
        fileCount--;
        if (fileIds.isEmpty()) {
            fileIdsByWriteId.remove(FileIds.getWriteId(fileId));
        }
    }

    private static void checkFormatVersion(Path root) throws IOException {
        Path versionFile = root.resolve(VERSION_FILE_NAME);
        if (!FileLookups.exists(versionFile)) {
            DurableFiles.replaceFile(versionFile, (FORMAT_VERSION + "\n").getBytes(StandardCharsets.UTF_8));
            DurableFiles.syncPath(root.resolve(".."));
        }
        String version = Files.readString(versionFile).strip();
        if (!version.equals(FORMAT_VERSION)) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "storage directory %s has format version %s, and this build reads version %s"
                            .formatted(root, version, FORMAT_VERSION));
        }
    }
}
