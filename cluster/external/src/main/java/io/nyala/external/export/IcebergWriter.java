package io.nyala.external.export;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * One update of an exported Iceberg table. The name of each data file starts with a key that identifies its rows, so the files
 * themselves record what has been exported. Confined to one thread. See journal/iceberg-export.md.
 */
public final class IcebergWriter implements Closeable {
    /** Marks the snapshots of an export, and holds the state of its caller. */
    private static final String STATE_KEY = "nyala.export";

    private static final String SOURCE_KEY = "nyala.source";
    private static final String ADDRESS_KEY = "nyala.source-address";

    /** The table that a snapshot was exported from. Both parts are empty if release 0.5 has written it. */
    public record Source(String name, String addressDigest) {}

    private final TableDirectory directory;
    private final @Nullable TableMetadata committed;
    private final Map<String, DataFile> filesByKey = new HashMap<>();
    private final List<Path> uncommittedPaths = new ArrayList<>();
    private @Nullable TableMetadata pending;

    public IcebergWriter(Path root) throws IOException {
        directory = new TableDirectory(root);
        try {
            committed = directory.readMetadata();
            pending = committed;
            if (committed != null) {
                listFiles(committed);
            }
        } catch (IOException | RuntimeException e) {
            directory.close();
            throw e;
        }
    }

    /** Returns the state of the last commit, or the empty string. */
    public String getState() {
        return committed == null ? "" : committed.currentSnapshot().summary().getOrDefault(STATE_KEY, "");
    }

    /** Returns the source of the last commit. */
    public Source getSource() {
        Map<String, String> summary =
                committed == null ? Map.of() : committed.currentSnapshot().summary();
        return new Source(summary.getOrDefault(SOURCE_KEY, ""), summary.getOrDefault(ADDRESS_KEY, ""));
    }

    /** Returns the committed scale of each leaf of a column, or otherScale for one that is no decimal. */
    public List<Integer> listLeafScales(int columnId, int otherScale) {
        return ExportSchemas.listLeafTypes(Objects.requireNonNull(committed), columnId).stream()
                .map(type -> type instanceof Types.DecimalType decimal ? decimal.scale() : otherScale)
                .toList();
    }

    public boolean hasFile(String key) {
        return filesByKey.containsKey(key);
    }

    /** Returns the path for a new data file, which is deleted unless it is committed. */
    public Path createPath(String key) {
        uncommittedPaths.add(directory.getDataDirectory().resolve(key + "_" + UUID.randomUUID() + ".parquet"));
        return uncommittedPaths.getLast();
    }

    /** Evolves the schema. If that is impossible, it starts a new table without files, and returns false. */
    public boolean setColumns(List<Column> columns, List<String> keyNames) {
        Optional<TableMetadata> evolved =
                committed == null || (pending != null && !pending.uuid().equals(committed.uuid()))
                        ? Optional.empty()
                        : ExportSchemas.evolveTable(committed, columns);
        if (evolved.isEmpty()) {
            replaceTable(columns, keyNames);
        }
        pending = evolved.orElse(pending);
        return evolved.isPresent();
    }

    public void replaceTable(List<Column> columns, List<String> keyNames) {
        filesByKey.clear();
        pending = TableMetadata.buildFrom(ExportSchemas.createTable(directory.getLocation(), columns, keyNames))
                .setProperties(directory.describeReplacedTables(committed))
                .build();
    }

    /**
     * Commits a snapshot unless nothing has changed, and returns the current metadata file.
     *
     * @param addedPaths results of createPath, each with at least one row and the columns of setColumns
     */
    public Path commitFiles(
            Set<String> keptKeys, List<Path> addedPaths, String state, Source source, Duration retention)
            throws IOException {
        List<DataFile> keptFiles = keptKeys.stream().map(filesByKey::remove).toList();
        if (pending == committed
                && filesByKey.isEmpty()
                && addedPaths.isEmpty()
                && getSource().name.equals(source.name)) {
            directory.updateVersionHint();
            return directory.getMetadataFile();
        }
        BaseTable table = openPendingTable();
        OverwriteFiles overwrite = table.newOverwrite()
                .set(STATE_KEY, state)
                .set(SOURCE_KEY, source.name)
                .set(ADDRESS_KEY, source.addressDigest);
        filesByKey.values().forEach(overwrite::deleteFile);
        for (Path path : addedPaths) {
            ExportedParquet.writeFieldIds(path, table.schema());
            overwrite.addFile(ExportedParquet.describeFile(path, table.schema(), table.spec()));
        }
        // pyiceberg cannot decode the bounds of an int as those of a long.
        if (committed != null && ExportSchemas.promotesInteger(committed.schema(), table.schema())) {
            for (DataFile file : keptFiles) {
                overwrite.deleteFile(file);
                overwrite.addFile(ExportedParquet.describeFile(
                        LocalFileIo.getPath(file.location()), table.schema(), table.spec()));
            }
        }
        overwrite.commit();
        Instant expiry = Instant.now().minus(retention);
        table.expireSnapshots()
                .expireOlderThan(expiry.toEpochMilli())
                .retainLast(2)
                .deleteWith(_ -> {})
                .commit();
        TableMetadata metadata = table.operations().current();
        uncommittedPaths.removeAll(Set.copyOf(addedPaths));
        directory.commitMetadata(metadata);
        // The files of a table that has just been replaced may still have readers.
        if (metadata.snapshots().size() > 1) {
            directory.deleteUnusedFiles(metadata, expiry);
        }
        return directory.getMetadataFile();
    }

    @Override
    public void close() throws IOException {
        try (directory) {
            for (Path path : uncommittedPaths) {
                Files.deleteIfExists(path);
            }
        }
    }

    private void listFiles(TableMetadata metadata) throws IOException {
        if (!metadata.location().equals(directory.getLocation())
                || !metadata.snapshots().stream()
                        .allMatch(snapshot -> snapshot.summary().containsKey(STATE_KEY))) {
            throw new NyalaException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "the Iceberg table in " + directory.getLocation()
                                    + " was moved, or another program has changed it")
                    .withHint("Export to a new directory.");
        }
        try (CloseableIterable<FileScanTask> tasks =
                openPendingTable().newScan().planFiles()) {
            tasks.forEach(task ->
                    filesByKey.put(task.file().location().replaceFirst("(?s).*/([^/]*)_[^/]*", "$1"), task.file()));
        }
    }

    /** The commits of the result change only pending. */
    private BaseTable openPendingTable() {
        StaticTableOperations operations = new StaticTableOperations(directory.getLocation(), new LocalFileIo()) {
            @Override
            public TableMetadata current() {
                return Objects.requireNonNull(pending);
            }

            @Override
            public void commit(TableMetadata base, TableMetadata metadata) {
                pending = metadata;
            }

            @Override
            public String metadataFileLocation(String fileName) {
                return directory.getMetadataDirectory().resolve(fileName).toString();
            }
        };
        return new BaseTable(operations, directory.getLocation(), _ -> {});
    }
}
