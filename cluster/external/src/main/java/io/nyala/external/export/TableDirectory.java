package io.nyala.external.export;

import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.CloseableIterable;
import org.jspecify.annotations.Nullable;

/**
 * The directory of an exported Iceberg table, locked against other exports. It has the layout of a table without a catalog, where
 * creating metadata/vN.metadata.json is the commit. Confined to one thread.
 */
final class TableDirectory implements Closeable {
    private static final Pattern VERSION_NAME = Pattern.compile("v(\\d{1,18})\\.metadata\\.json");

    /** The last version of each table that this one, or one before it, has replaced. */
    private static final String REPLACED_KEY = "nyala.replaced-versions";

    private final Path root;
    private final FileChannel lockFile;
    private long version;

    TableDirectory(Path path) throws IOException {
        root = Files.createDirectories(path).toRealPath();
        Path lockPath = root.resolve(".nyala-export");
        if (!FileLookups.exists(lockPath) && !listFiles(root).isEmpty()) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    path + " is neither empty nor an Iceberg table that nyala export has written");
        }
        lockFile = FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lockFile.tryLock() == null) {
            lockFile.close();
            throw new NyalaException(SqlState.OBJECT_IN_USE, "another export to " + path + " is running");
        }
        Files.createDirectories(getDataDirectory());
        version = listFiles(Files.createDirectories(getMetadataDirectory())).stream()
                .mapToLong(TableDirectory::parseVersion)
                .max()
                .orElse(0);
    }

    String getLocation() {
        return "file://" + root;
    }

    Path getDataDirectory() {
        return root.resolve("data");
    }

    Path getMetadataDirectory() {
        return root.resolve("metadata");
    }

    Path getMetadataFile() {
        return getMetadataFile(version);
    }

    /** Returns the properties of a table that replaces current, by which deleteUnusedFiles finds the former tables. */
    Map<String, String> describeReplacedTables(@Nullable TableMetadata current) {
        if (current == null) {
            return Map.of();
        }
        List<Long> versions = new ArrayList<>(listReplacedVersions(current));
        versions.add(version);
        return Map.of(REPLACED_KEY, versions.stream().map(String::valueOf).collect(Collectors.joining(",")));
    }

    @Nullable
    TableMetadata readMetadata() {
        return version == 0
                ? null
                : TableMetadataParser.read(new LocalFileIo(), getMetadataFile().toString());
    }

    /** The data files of metadata must be durable. */
    void commitMetadata(TableMetadata metadata) throws IOException {
        Snapshot snapshot = metadata.currentSnapshot();
        for (ManifestFile manifest : snapshot.allManifests(new LocalFileIo())) {
            DurableFiles.syncPath(LocalFileIo.getPath(manifest.path()));
        }
        Path temporaryPath = getMetadataDirectory().resolve(".next");
        Files.deleteIfExists(temporaryPath);
        Files.writeString(temporaryPath, TableMetadataParser.toJson(metadata));
        for (Path path : List.of(
                temporaryPath,
                LocalFileIo.getPath(snapshot.manifestListLocation()),
                getDataDirectory(),
                getMetadataDirectory(),
                root,
                root.resolve(".."))) {
            DurableFiles.syncPath(path);
        }
        version++;
        Files.move(temporaryPath, getMetadataFile());
        updateVersionHint();
    }

    /** pyiceberg reads only the version that the hint names, and a crash after a commit leaves an earlier one there. */
    void updateVersionHint() throws IOException {
        Path temporaryPath = getMetadataDirectory().resolve(".next-hint");
        DurableFiles.syncPath(Files.writeString(temporaryPath, Long.toString(version)));
        Files.move(temporaryPath, getHintFile(), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncPath(getMetadataDirectory());
    }

    /** Deletes the files of expired snapshots and of failed exports, and the metadata files from before expiry except the last two. */
    void deleteUnusedFiles(TableMetadata metadata, Instant expiry) throws IOException {
        Set<Path> usedPaths = new HashSet<>(List.of(getHintFile()));
        addUsedPaths(metadata, usedPaths);
        for (long replacedVersion : listReplacedVersions(metadata)) {
            if (isModifiedAfter(getMetadataFile(replacedVersion + 1), expiry)
                    && FileLookups.exists(getMetadataFile(replacedVersion))) {
                usedPaths.add(getMetadataFile(replacedVersion));
                TableMetadata replaced = TableMetadataParser.read(
                        new LocalFileIo(), getMetadataFile(replacedVersion).toString());
                // An export with a shorter retention may have deleted its snapshots.
                if (FileLookups.exists(
                        LocalFileIo.getPath(replaced.currentSnapshot().manifestListLocation()))) {
                    addUsedPaths(replaced, usedPaths);
                }
            }
        }
        for (Path directory : List.of(getDataDirectory(), getMetadataDirectory())) {
            for (Path path : listFiles(directory)) {
                boolean isRecent =
                        parseVersion(path) > 0 && (parseVersion(path) >= version - 1 || isModifiedAfter(path, expiry));
                if (!isRecent
                        && !usedPaths.contains(path)
                        && path.toString().matches("(?s).*\\.(parquet|avro|metadata\\.json)")) {
                    Files.delete(path);
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }

    private Path getMetadataFile(long fileVersion) {
        return getMetadataDirectory().resolve("v" + fileVersion + ".metadata.json");
    }

    private static List<Long> listReplacedVersions(TableMetadata metadata) {
        return Arrays.stream(metadata.property(REPLACED_KEY, "").split(",", -1))
                .filter(text -> !text.isEmpty())
                .map(Long::valueOf)
                .toList();
    }

    private static boolean isModifiedAfter(Path path, Instant time) throws IOException {
        return FileLookups.exists(path)
                && Files.getLastModifiedTime(path).toInstant().isAfter(time);
    }

    private static void addUsedPaths(TableMetadata metadata, Set<Path> usedPaths) throws IOException {
        LocalFileIo io = new LocalFileIo();
        for (Snapshot snapshot : metadata.snapshots()) {
            Path listPath = LocalFileIo.getPath(snapshot.manifestListLocation());
            usedPaths.add(listPath);
            for (ManifestFile manifest : snapshot.allManifests(io)) {
                if (usedPaths.add(LocalFileIo.getPath(manifest.path()))) {
                    try (CloseableIterable<String> locations =
                            ManifestFiles.readPaths(manifest, io, metadata.specsById())) {
                        locations.forEach(location -> usedPaths.add(LocalFileIo.getPath(location)));
                    }
                }
            }
        }
    }

    private Path getHintFile() {
        return getMetadataDirectory().resolve("version-hint.text");
    }

    /** Returns 0 for any other file than a metadata file. */
    private static long parseVersion(Path path) {
        Matcher matcher = VERSION_NAME.matcher(path.getFileName().toString());
        return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.toList();
        }
    }
}
