package io.nyala.storage.importing;

import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.common.VersionedFile;
import io.nyala.storage.local.LinuxFiles;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The directory in which one worker keeps the sources of one IMPORT FILES ... MOVE until its write is closed. Each source is
 * named by its index in the paths file.
 */
record StagingDirectory(Path importDirectory, String workerName, long writeId) {
    private static final String NAME_PREFIX = ".moving-";
    private static final Pattern WRITE_ID = Pattern.compile("[0-9]{2,18}");

    /** Holds the cluster id, the imported path, and the path of each source, separated by NUL. */
    private static final String PATHS_FILE_NAME = "paths";

    private static final VersionedFile FORMAT =
            new VersionedFile(VersionedFile.Layout.NUL_SEPARATED, 3, Pattern.compile("1\0([^\uFFFD]*)"));
    private static final int FIRST_VERSION_WITH_CLUSTER_ID = 3;

    /**
     * The paths are relative to the import directory.
     *
     * @param clusterId of the cluster that issued the write id, or 0 if it is not recorded
     */
    record SourcePaths(long clusterId, String rootPath, List<String> sourcePaths) {}

    /** Returns the workers, of any cluster, that have ever staged sources in importDirectory. */
    static List<String> listWorkerNames(Path importDirectory) throws IOException {
        return FileLookups.isDirectory(importDirectory)
                ? HiddenEntries.SHARED.listEntries(importDirectory).stream()
                        .map(path -> String.valueOf(path.getFileName()))
                        .filter(name -> name.startsWith(NAME_PREFIX))
                        .map(name -> name.substring(NAME_PREFIX.length()))
                        .toList()
                : List.of();
    }

    static List<StagingDirectory> listDirectories(Path importDirectory, String workerName) throws IOException {
        Path parent = importDirectory.resolve(NAME_PREFIX + workerName);
        return FileLookups.isDirectory(parent)
                ? listNames(parent, "[0-9]*").stream()
                        .filter(WRITE_ID.asMatchPredicate())
                        .map(name -> new StagingDirectory(importDirectory, workerName, Long.parseLong(name)))
                        .toList()
                : List.of();
    }

    Path getPath() {
        return importDirectory.resolve(NAME_PREFIX + workerName).resolve("%02d".formatted(writeId));
    }

    Path getKeptPath() {
        return getPath().resolveSibling("kept-" + writeId);
    }

    void createDirectory(SourcePaths paths) throws IOException {
        Files.createDirectories(getPath());
        List<String> fields = new ArrayList<>(List.of(Long.toString(paths.clusterId), paths.rootPath));
        fields.addAll(paths.sourcePaths);
        FORMAT.writeBody(getPath().resolve(PATHS_FILE_NAME), String.join("\0", fields));
        DurableFiles.syncPath(getPath().resolve(".."));
        DurableFiles.syncPath(importDirectory);
    }

    Path getTakenPath(int index) {
        return getPath().resolve(Integer.toString(index));
    }

    boolean hasSources() throws IOException {
        try {
            return !listNames(getPath(), "[0-9]*").isEmpty();
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** A crash may have left the directory without the file, in which case it has no source. */
    SourcePaths readPaths() throws IOException {
        VersionedFile.Content content;
        try {
            content = FORMAT.readContent(getPath().resolve(PATHS_FILE_NAME));
        } catch (NoSuchFileException _) {
            return new SourcePaths(0, "", List.of());
        }
        List<String> fields = List.of(content.body().split("\0", -1));
        int rootIndex = content.version() >= FIRST_VERSION_WITH_CLUSTER_ID ? 1 : 0;
        return new SourcePaths(
                rootIndex == 0 ? 0 : Long.parseLong(fields.getFirst()),
                fields.get(rootIndex),
                fields.subList(rootIndex + 1, fields.size()));
    }

    /** Returns the sources that any worker with this import directory has taken for the write. */
    Set<String> listSourcesOfWrite() throws IOException {
        Set<String> sourcePaths = new HashSet<>();
        for (String name : listWorkerNames(importDirectory)) {
            sourcePaths.addAll(new StagingDirectory(importDirectory, name, writeId)
                    .listTakenSources()
                    .keySet());
        }
        return sourcePaths;
    }

    /**
     * Moves the sources back, and deletes the directory. It can be repeated after an error. It never replaces a file: it
     * returns false if a source stays, in getKeptPath, because its path has other content now.
     */
    boolean returnSources() throws IOException {
        boolean isComplete = true;
        Set<Path> parents = new HashSet<>();
        for (Map.Entry<String, Path> source : listTakenSources().entrySet()) {
            Path originalPath = importDirectory.resolve(source.getKey());
            Path parent = Objects.requireNonNull(originalPath.getParent());
            if (!isOccupied(originalPath)) {
                Files.createDirectories(parent);
                moveWithoutReplacing(source.getValue(), originalPath);
                parents.add(parent);
            } else if (hasEqualContent(source.getValue(), originalPath)) {
                DurableFiles.syncPath(originalPath);
                DurableFiles.syncPath(parent);
                Files.delete(source.getValue());
            } else {
                isComplete = false;
            }
        }
        for (Path parent : parents) {
            DurableFiles.syncPath(parent);
        }
        if (!isComplete) {
            // If each worker returned its replica at its next start, the rows would be imported once per worker.
            keepSources();
        } else if (FileLookups.exists(getPath())) {
            if (hasSources()) {
                throw new IOException(getPath() + " has sources that its file " + PATHS_FILE_NAME + " does not list");
            }
            // A removed worker may still be adding a source, which must fail the deletion and not be deleted.
            for (String name : listNames(getPath(), "[!0-9]*")) {
                Files.deleteIfExists(getPath().resolve(name));
            }
            Files.deleteIfExists(getPath());
        }
        return isComplete;
    }

    /** Renames the directory to getKeptPath, which is never read. */
    void keepSources() throws IOException {
        // Another worker with this import directory may have renamed it.
        if (FileLookups.exists(getPath())) {
            Files.move(getPath(), getKeptPath(), StandardCopyOption.ATOMIC_MOVE);
        }
        DurableFiles.syncPath(getKeptPath().resolve(".."));
    }

    /** Files.move replaces a target that appears after its check, or that an I/O error hides from it. A link never does. */
    static void moveWithoutReplacing(Path source, Path target) throws IOException {
        try {
            Files.createLink(target, source);
        } catch (FileAlreadyExistsException | NoSuchFileException e) {
            throw e;
        } catch (FileSystemException _) {
            // The file system has no hard links, or another user owns source.
            if (LinuxFiles.tryRenameWithoutReplacing(source, target)) {
                return;
            }
            // It has no such rename either, as with some FUSE drivers. A copy creates target exclusively.
            Files.copy(source, target);
            DurableFiles.syncPath(target);
            DurableFiles.syncPath(Objects.requireNonNull(target.getParent()));
        }
        Files.deleteIfExists(source);
    }

    /** FileAlreadyExistsException would not tell: Files.createDirectories also throws it after an I/O error. */
    private static boolean isOccupied(Path path) throws IOException {
        Path existing = path;
        while (!FileLookups.exists(existing, LinkOption.NOFOLLOW_LINKS)) {
            existing = Objects.requireNonNull(existing.toAbsolutePath().getParent());
        }
        return existing.equals(path) || !FileLookups.isDirectory(existing);
    }

    private static boolean hasEqualContent(Path source, Path other) throws IOException {
        return FileLookups.exists(other, LinkOption.NOFOLLOW_LINKS)
                && Files.readAttributes(other, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
                        .isRegularFile()
                && Files.mismatch(source, other) < 0;
    }

    /** Returns the present paths by the original ones. */
    private Map<String, Path> listTakenSources() throws IOException {
        List<String> sourcePaths = readPaths().sourcePaths;
        Map<String, Path> takenPaths = new HashMap<>();
        for (int index = 0; index < sourcePaths.size(); index++) {
            if (FileLookups.exists(getTakenPath(index), LinkOption.NOFOLLOW_LINKS)) {
                takenPaths.put(sourcePaths.get(index), getTakenPath(index));
            }
        }
        return takenPaths;
    }

    private static List<String> listNames(Path directory, String glob) throws IOException {
        List<String> names = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, glob)) {
            paths.forEach(path -> names.add(String.valueOf(path.getFileName())));
        } catch (DirectoryIteratorException e) {
            throw new IOException("could not list " + directory, e);
        }
        return names;
    }
}
