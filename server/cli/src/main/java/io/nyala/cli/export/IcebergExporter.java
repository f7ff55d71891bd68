package io.nyala.cli.export;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.copy.ParquetCopyWriter;
import io.nyala.external.export.ExportedParquet;
import io.nyala.external.export.IcebergWriter;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.column.Column;
import io.nyala.parquet.footer.FileColumn;
import io.nyala.storage.importing.PartitionPath;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Exports the partitions whose files have changed since the last export to an Iceberg table. Confined to one thread. */
final class IcebergExporter {
    private final Connection connection;
    private final SourceTable table;
    private final IcebergWriter writer;
    private final ExportedFiles files;
    private final Map<String, List<PartitionPath.Assignment>> unwrittenPartitionsByKey = new LinkedHashMap<>();
    private final List<Path> addedPaths = new ArrayList<>();
    private long rowCount;

    private IcebergExporter(Connection connection, SourceTable table, IcebergWriter writer) {
        this.connection = connection;
        this.table = table;
        this.writer = writer;
        files = new ExportedFiles(connection);
    }

    /** Returns a summary. */
    static String exportTable(Connection connection, SourceTable table, Path root, Duration retention)
            throws IOException, SQLException {
        try (IcebergWriter writer = new IcebergWriter(root)) {
            return new IcebergExporter(connection, table, writer).updateTable(retention);
        }
    }

    private String updateTable(Duration retention) throws IOException, SQLException {
        String tableId = queryMap("SELECT '', %s::regclass::oid".formatted(SqlQuoting.quoteLiteral(table.sqlName())))
                .getOrDefault("", "");
        Map<String, String> columnIdsByName =
                queryMap("SELECT attname, attnum FROM pg_catalog.pg_attribute WHERE attrelid = " + tableId);
        Map.Entry<String, String> name = queryMap(
                        "SELECT nspname, relname FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE c.oid = "
                                + tableId)
                .entrySet()
                .iterator()
                .next();
        List<DataType> types = readTypes();
        assignKeys(name.getKey(), name.getValue(), types);
        List<String> expressions = chooseExpressions(types);

        // A file without rows carries the schema. The state is the table's id, and then the scales of its unconstrained
        // numerics.
        Path schemaPath = writer.createPath("schema");
        files.addFile(schemaPath, table.formatQuery(expressions.stream(), List.of()) + " LIMIT 0");
        String exportedId = writer.getState().split(",", -1)[0];
        String address =
                String.valueOf(queryMap("SELECT '', min(address) FROM system.nodes WHERE lifecycle <> 'removed'")
                        .get(""));
        IcebergWriter.Source source = new IcebergWriter.Source(
                name.getKey() + "." + name.getValue(),
                UUID.nameUUIDFromBytes(address.getBytes(StandardCharsets.UTF_8)).toString());
        checkSameSource(exportedId, tableId, source);
        if (exportedId.equals(tableId)) {
            files.requestScales(listExportedScales(schemaPath, readColumns(schemaPath, columnIdsByName)));
        } else {

            writer.replaceTable(readColumns(schemaPath, columnIdsByName), table.keyNames());
        }
        do {
            writeMissingPartitions(expressions);
            files.unifySchemas();
        } while (!writer.setColumns(readColumns(schemaPath, columnIdsByName), table.keyNames())
                && !unwrittenPartitionsByKey.isEmpty());

        String newState =
                tableId + files.getScales().stream().map(scale -> "," + scale).collect(Collectors.joining());
        Path metadataFile =
                writer.commitFiles(unwrittenPartitionsByKey.keySet(), addedPaths, newState, source, retention);
        return "Exported %d rows of %s in %d of its %d partitions to %s"
                .formatted(
                        rowCount,
                        table.sqlName(),
                        addedPaths.size(),
                        addedPaths.size() + unwrittenPartitionsByKey.size(),
                        metadataFile);
    }

    /**
     * Throws unless the table has the exported one's name, or is that table after a rename. Another cluster issues the same ids, so
     * a rename also needs the same lowest address of a worker, or an unchanged partition. Release 0.5 recorded no name.
     */
    private void checkSameSource(String exportedId, String tableId, IcebergWriter.Source source) {
        if (exportedId.equals(tableId)
                && (writer.getSource().addressDigest().equals(source.addressDigest())
                        || unwrittenPartitionsByKey.keySet().stream().anyMatch(writer::hasFile))) {
            return;
        }
        String exportedName = writer.getSource().name();

        if (!exportedName.isEmpty() && !exportedName.equals(source.name())) {
            throw new NyalaException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "the directory holds the export of table %s, which that of %s would replace"
                                    .formatted(exportedName, source.name()))
                    .withHint("Export to a new directory, or delete this one first.");
        }
    }

    /** Returns the scale that each unconstrained numeric of columns has in the Iceberg table, or 0 for a new one. */
    private List<Integer> listExportedScales(Path schemaPath, List<Column> columns) throws IOException {
        List<List<FileColumn.Leaf>> leavesByColumn = ExportedFiles.readLeaves(schemaPath);
        List<Integer> scales = new ArrayList<>();
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            List<FileColumn.Leaf> leaves = leavesByColumn.get(columnIndex);
            List<Integer> exportedScales =
                    writer.listLeafScales(columns.get(columnIndex).id(), ParquetCopyWriter.TEXT_SCALE);
            for (int index = 0; index < leaves.size(); index++) {
                if (ExportedFiles.hasScale(leaves.get(index).scalar())) {
                    scales.add(exportedScales.size() == leaves.size() ? exportedScales.get(index) : 0);
                }
            }
        }
        return scales;
    }

    private void writeMissingPartitions(List<String> expressions) throws IOException, SQLException {
        for (String key : List.copyOf(unwrittenPartitionsByKey.keySet())) {
            if (!writer.hasFile(key)) {
                Path path = writer.createPath(key);
                long fileRowCount = files.addFile(
                        path,
                        table.formatQuery(
                                expressions.stream(), Objects.requireNonNull(unwrittenPartitionsByKey.remove(key))));
                rowCount += fileRowCount;
                if (fileRowCount > 0) {
                    addedPaths.add(path);
                }
            }
        }
    }

    /** A file id names immutable rows, but a new or restored cluster issues it again. A partition whose files the role cannot see, as under a row policy, gets a new key each time. */
    private void assignKeys(String schemaName, String tableName, List<DataType> types) throws SQLException {
        // A change of such a type changes the text of all rows, but neither their files nor the Iceberg schema.
        String textTypes = types.stream()
                .filter(type -> type.isNested() && isExportedAsText(type))
                .map(DataType::formatDeclaration)
                .collect(Collectors.joining());
        Map<String, String> digestsByPartition =
                queryMap("""
                SELECT partition, md5(string_agg(concat_ws(' ', file_id, size_bytes, row_count, checksum), ',' ORDER BY file_id))
                FROM system.files WHERE schema_name = %s AND table_name = %s GROUP BY partition
                """.formatted(SqlQuoting.quoteLiteral(schemaName), SqlQuoting.quoteLiteral(tableName)));
        for (List<PartitionPath.Assignment> partition : table.partitions()) {
            String digest = digestsByPartition.get(
                    partition.stream().map(this::formatListedValue).collect(Collectors.joining("/")));
            String identity = digest
                    + textTypes
                    + partition.stream().map(PartitionPath::formatAssignment).collect(Collectors.joining("/"));
            unwrittenPartitionsByKey.put(
                    (digest == null
                                    ? UUID.randomUUID()
                                    : UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8)))
                            .toString(),
                    partition);
        }
    }

    /** Returns the text that system.files has for assignment. */
    private String formatListedValue(PartitionPath.Assignment assignment) {
        String text = assignment.text();
        return assignment.name() + "="
                + (text == null
                        ? "NULL"
                        : "bool".equals(table.typeNames().get(assignment.name())) ? text.substring(0, 1) : text);
    }

    /** Iceberg has no intervals and no time 24:00, and Spark refuses a whole table that has a time column. */
    private static boolean isExportedAsText(DataType type) {
        return type.containsKind(kind -> kind == TypeKind.INTERVAL || kind == TypeKind.TIME);
    }

    private List<DataType> readTypes() throws IOException, SQLException {
        Path path = writer.createPath("types");
        new ExportedFiles(connection)
                .addFile(
                        path,
                        table.formatQuery(table.columnNames().stream().map(SqlQuoting::quoteIdentifier), List.of())
                                + " LIMIT 0");
        return ExportedParquet.readTypes(path);
    }

    private List<String> chooseExpressions(List<DataType> types) {
        return IntStream.range(0, types.size())
                .mapToObj(index -> (isExportedAsText(types.get(index)) ? "%1$s::text AS %1$s" : "%s")
                        .formatted(
                                SqlQuoting.quoteIdentifier(table.columnNames().get(index))))
                .toList();
    }

    private List<Column> readColumns(Path path, Map<String, String> columnIdsByName) throws IOException {
        List<DataType> types = ExportedParquet.readTypes(path);
        List<Column> columns = new ArrayList<>();
        for (String name : table.columnNames()) {
            columns.add(new Column(
                    Integer.parseInt(Objects.requireNonNull(columnIdsByName.get(name))),
                    name,
                    types.get(columns.size()),
                    false));
        }
        return columns;
    }

    private Map<String, String> queryMap(String sql) throws SQLException {
        Map<String, String> values = new HashMap<>();
        try (Statement statement = connection.createStatement()) {
            for (ResultSet result = statement.executeQuery(sql); result.next(); ) {
                values.put(result.getString(1), result.getString(2));
            }
        }
        return values;
    }
}
