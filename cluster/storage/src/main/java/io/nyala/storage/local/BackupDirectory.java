package io.nyala.storage.local;

import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A directory of backups, which all workers reach under one path. "files" holds each data file once, however many backups
 * name it, and "metadata" one archive per backup. A backup exists once its archive does, which is written last.
 * "restores" holds a copy of the archive for each running restore.
 */
public record BackupDirectory(Path root) {
    private static final String FORMAT_VERSION = "1";
    private static final String VERSION_FILE_NAME = "format-version";
    private static final Pattern ARCHIVE_NAME = Pattern.compile("[0-9]{1,9}");
    private static final String TEMPORARY_SUFFIX = ".tmp";

    /** Opens root, and creates it if it is absent or empty. Only its owner may enter it, as it holds password verifiers. */
    public static BackupDirectory createDirectory(Path root) throws IOException {
        if (!FileLookups.exists(root) || (FileLookups.isDirectory(root) && isUnused(root))) {
            Files.setPosixFilePermissions(Files.createDirectories(root), PosixFilePermissions.fromString("rwx------"));
            DurableFiles.replaceFile(
                    root.resolve(VERSION_FILE_NAME), (FORMAT_VERSION + "\n").getBytes(StandardCharsets.UTF_8));
            DurableFiles.syncPath(root.resolve(".."));
        }
        BackupDirectory directory = openDirectory(root);
        Files.createDirectories(directory.getFileDirectory());
        Files.createDirectories(directory.getArchiveDirectory());
        DurableFiles.syncPath(root);
        return directory;
    }

    /** Throws unless root is a backup directory of a known format. */
    public static BackupDirectory openDirectory(Path root) throws IOException {
        Path versionFile = root.resolve(VERSION_FILE_NAME);
        if (!FileLookups.exists(versionFile)) {
            throw new NyalaException(SqlState.UNDEFINED_FILE, root + " is not a backup directory, or is not accessible")
                    .withHint(
                            "Every worker must reach the directory under the same path, and run as the user that owns it.");
        }
        String version = Files.readString(versionFile).strip();
        if (!version.equals(FORMAT_VERSION)) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "backup directory %s has format version %s, and this build reads version %s"
                            .formatted(root, version, FORMAT_VERSION));
        }
        return new BackupDirectory(root.toAbsolutePath().normalize());
    }

    /** Returns or throws as soon as the mount answers. */
    void probeMount(boolean testsWrites) throws IOException {
        Files.readString(root.resolve(VERSION_FILE_NAME));
        if (testsWrites) {
            Files.write(
                    root.resolve(UUID.randomUUID() + TEMPORARY_SUFFIX),
                    new byte[1],
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.DELETE_ON_CLOSE);
        }
    }

    /** The name includes the checksum, since a restored cluster and its original may use one file id for different files. */
    public Path getPath(FileIdentity file) {
        return getFileDirectory()
                .resolve(HexFormat.of().toHexDigits((byte) file.checksum()))
                .resolve("%016x-%08x.parquet".formatted(file.fileId(), file.checksum()));
    }

    /** Whether the file exists with the right size. */
    public boolean containsFile(FileIdentity file) {
        return getPath(file).toFile().length() == file.sizeBytes();
    }

    /** Whether the file has the right size, and did not fail its last verification. */
    public boolean containsTrustedFile(FileIdentity file) {
        return containsFile(file) && Files.notExists(getDamageMarker(file));
    }

    /** Stores the result of a verification of an existing copy, since later runs may compare only sizes. */
    public void recordVerification(FileIdentity file, boolean isIntact) throws IOException {
        if (isIntact) {
            Files.deleteIfExists(getDamageMarker(file));
        } else if (containsFile(file)) {
            DurableFiles.replaceFile(getDamageMarker(file), new byte[0]);
        }
    }

    public boolean hasIntactCopy(FileIdentity file) throws IOException {
        return containsFile(file)
                && ChecksumFiles.computeChecksums(getPath(file)).matchesFile(file);
    }

    /** As hasIntactCopy, but returns false after a read error. */
    public boolean hasReadableCopy(FileIdentity file) {
        try {
            return hasIntactCopy(file);
        } catch (IOException _) {
            return false;
        }
    }

    /** Adds a copy of source, whose name is durable after syncDirectories. Returns false if the copy does not match file. */
    public boolean addFile(FileIdentity file, Path source, ReadListener readListener) throws IOException {
        Path path = getPath(file);
        Path temporaryPath = Files.createDirectories(Objects.requireNonNull(path.getParent()))
                .resolve(UUID.randomUUID() + TEMPORARY_SUFFIX);
        try {
            if (ChecksumFiles.copyVerified(source, temporaryPath, file, readListener) == null) {
                return false;
            }
            DurableFiles.syncPath(temporaryPath);
            Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
            return true;
        } finally {
            Files.deleteIfExists(temporaryPath);
        }
    }

    public void syncDirectories() throws IOException {
        for (Path directory : listChildren(getFileDirectory())) {
            DurableFiles.syncPath(directory);
        }
        DurableFiles.syncPath(getFileDirectory());
    }

    /** Deletes all data files but keptFiles, and what interrupted copies have left. Returns how many it deleted. */
    public long retainFiles(Set<FileIdentity> keptFiles) throws IOException {
        Set<Path> keptPaths = keptFiles.stream()
                .flatMap(file -> Stream.of(getPath(file), getDamageMarker(file)))
                .collect(Collectors.toSet());
        long deletedCount = 0;
        for (Path directory : listChildren(getFileDirectory())) {
            for (Path path : listChildren(directory)) {
                deletedCount += !keptPaths.contains(path) && Files.deleteIfExists(path) ? 1 : 0;
            }
        }
        return deletedCount;
    }

    /** Returns the numbers of the complete backups, oldest first. */
    public List<Integer> listBackupNumbers() throws IOException {
        return listChildren(getArchiveDirectory()).stream()
                .map(path -> String.valueOf(path.getFileName()))
                .filter(ARCHIVE_NAME.asMatchPredicate())
                .map(Integer::valueOf)
                .sorted()
                .toList();
    }

    public Path getArchivePath(int backupNumber) {
        return getArchiveDirectory().resolve(Integer.toString(backupNumber));
    }

    /** Returns the path of the empty file that exists if the last verification of the backup has failed. */
    public Path getDamageMarker(int backupNumber) {
        return root.resolve("damaged-" + backupNumber);
    }

    /** Returns the path of the file that tells where the backup was taken. */
    public Path getSourcePath(int backupNumber) {
        return root.resolve("source-" + backupNumber);
    }

    public Path getArchiveDirectory() {
        return root.resolve("metadata");
    }

    /** Returns a new path for a pin of the backup. */
    public Path createPinPath(int backupNumber) throws IOException {
        Files.createDirectories(getPinDirectory());
        DurableFiles.syncPath(root);
        return getPinDirectory().resolve(backupNumber + "-" + UUID.randomUUID());
    }

    public List<Path> listPins() throws IOException {
        return FileLookups.exists(getPinDirectory())
                ? listChildren(getPinDirectory()).stream()
                        .filter(path -> !path.toString().endsWith(TEMPORARY_SUFFIX))
                        .toList()
                : List.of();
    }

    private Path getDamageMarker(FileIdentity file) {
        return Path.of(getPath(file) + ".damaged");
    }

    private Path getPinDirectory() {
        return root.resolve("restores");
    }

    /** A first backup that failed on a full disk leaves the temporary version file. */
    private static boolean isUnused(Path root) throws IOException {
        return listChildren(root).stream().allMatch(root.resolve(VERSION_FILE_NAME + TEMPORARY_SUFFIX)::equals);
    }

    private Path getFileDirectory() {
        return root.resolve("files");
    }

    private static List<Path> listChildren(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.toList();
        }
    }
}
