package io.nyala.cli.export;

import io.nyala.cli.connection.ConnectionOptions;
import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.text.SqlQuoting;
import io.nyala.storage.importing.PartitionPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** nyala export. One transaction reads all partitions, so the tree holds one version of the table. */
@Command(
        name = "export",
        description = "Writes a table as a tree of Parquet files, with a column=value directory per partition.")
public final class ExportCommand implements Callable<Integer> {
    /** The limit of Linux file systems. An escaped name is ASCII. */
    private static final int MAX_DIRECTORY_NAME_LENGTH = 255;

    /** The columns of SHOW PARTITIONS after those of the key. */
    private static final int TOTAL_COLUMN_COUNT = 3;

    @Spec
    private @Nullable CommandSpec spec;

    @Mixin
    private ConnectionOptions connectionOptions = new ConnectionOptions();

    @Option(
            names = "--table",
            required = true,
            paramLabel = "TABLE",
            description = "The table, as NAME or SCHEMA.NAME.")
    private String tableName = "";

    @Parameters(paramLabel = "DIRECTORY", description = "The tree to create. It appears only when it is complete.")
    private Path root = Path.of("");

    @Override
    public Integer call() throws IOException, SQLException {
        if (FileLookups.exists(root)) {
            throw new NyalaException(SqlState.INVALID_PARAMETER_VALUE, root + " already exists");
        }
        Path parent = Files.createDirectories(
                Objects.requireNonNull(root.toAbsolutePath().normalize().getParent()));
        Path temporaryDirectory = Files.createTempDirectory(parent, ".export-");
        try (Connection connection = connectionOptions.openConnection("nyala export")) {
            Path tree = Files.createDirectory(temporaryDirectory.resolve("tree"));
            String summary = writeTree(connection, tree);
            try (Stream<Path> paths = Files.walk(tree)) {
                for (Path path : paths.toList()) {
                    DurableFiles.syncPath(path);
                }
            }
            // The rename of a directory can replace only an empty directory.
            Files.move(tree, root);
            DurableFiles.syncPath(parent);
            Objects.requireNonNull(spec).commandLine().getOut().println(summary);
            return 0;
        } finally {
            FileTrees.deleteTree(temporaryDirectory);
        }
    }

    private String writeTree(Connection connection, Path tree) throws IOException, SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL TIME ZONE 'UTC'");
            String sqlName = resolveTable(connection);
            List<String> headerNames = describeColumnNames(connection, "SHOW PARTITIONS " + sqlName);
            List<String> keyNames = headerNames.subList(0, headerNames.size() - TOTAL_COLUMN_COUNT);
            ResultSet noRows = statement.executeQuery("SELECT * FROM " + sqlName + " LIMIT 0");
            List<String> columnNames = readColumnNames(noRows.getMetaData());
            Map<String, String> typeNames = new HashMap<>();
            for (int index = 0; index < columnNames.size(); index++) {
                typeNames.put(columnNames.get(index), noRows.getMetaData().getColumnTypeName(index + 1));
            }
            List<List<PartitionPath.Assignment>> partitions = listPartitions(statement, sqlName, keyNames, typeNames);
            long rowCount = 0;
            ExportedFiles files = new ExportedFiles(connection);
            // Spark refuses a tree that has a directory with an empty value.
            Set<String> storedKeyNames = partitions.stream()
                    .flatMap(List::stream)
                    .filter(assignment -> "".equals(assignment.text())
                            || PartitionPath.formatAssignment(assignment).length() > MAX_DIRECTORY_NAME_LENGTH)
                    .map(PartitionPath.Assignment::name)
                    .collect(Collectors.toSet());
            for (int index = 0; index < partitions.size(); index++) {
                List<PartitionPath.Assignment> partition = partitions.get(index);
                List<String> storedNames = new ArrayList<>(columnNames);
                Path directory = tree;
                for (PartitionPath.Assignment assignment : partition) {
                    if (!storedKeyNames.contains(assignment.name())) {
                        directory = directory.resolve(PartitionPath.formatAssignment(assignment));
                        storedNames.remove(assignment.name());
                    }
                }
                String fileName = storedKeyNames.isEmpty() ? "data.parquet" : "data-" + index + ".parquet";
                // A file omits the columns of its directories, unless the table has no others.
                String sql =
                        formatQuery(sqlName, storedNames.isEmpty() ? columnNames : storedNames, typeNames, partition);
                rowCount += files.addFile(Files.createDirectories(directory).resolve(fileName), sql);
            }
            files.unifySchemas();
            printWarnings(connection);
            return "Exported %d rows of %s to %d %s in %s"
                    .formatted(rowCount, sqlName, partitions.size(), partitions.size() == 1 ? "file" : "files", root);
        }
    }

    private void printWarnings(Connection connection) throws SQLException {
        Set<String> messages = new LinkedHashSet<>();
        for (SQLWarning notice = connection.getWarnings(); notice != null; notice = notice.getNextWarning()) {
            messages.add("warning: " + notice.getMessage());
        }
        messages.forEach(Objects.requireNonNull(spec).commandLine().getErr()::println);
    }

    private String resolveTable(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("SELECT CAST(CAST(? AS regclass) AS text)")) {
            statement.setString(1, tableName);
            ResultSet result = statement.executeQuery();
            result.next();
            return result.getString(1);
        }
    }

    /**
     * Tells partitions apart by their text, since values such as 1 mon and 30 days compare as equal. An empty table gets
     * one partition without key values, so that a file keeps its columns.
     */
    private static List<List<PartitionPath.Assignment>> listPartitions(
            Statement statement, String sqlName, List<String> keyNames, Map<String, String> typeNames)
            throws SQLException {
        List<List<PartitionPath.Assignment>> partitions = new ArrayList<>();
        if (!keyNames.isEmpty()) {
            ResultSet result = statement.executeQuery(keyNames.stream()
                    .map(name -> formatKeyText(name, typeNames))
                    .collect(Collectors.joining(", ", "SELECT DISTINCT ", " FROM " + sqlName)));
            while (result.next()) {
                List<PartitionPath.Assignment> partition = new ArrayList<>();
                for (String name : keyNames) {
                    partition.add(new PartitionPath.Assignment(name, result.getString(partition.size() + 1)));
                }
                partitions.add(partition);
            }
        }
        return partitions.isEmpty() ? List.of(List.of()) : partitions;
    }

    /** Does not execute sql, which a row policy may forbid. */
    private static List<String> describeColumnNames(Connection connection, String sql) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            return readColumnNames(statement.getMetaData());
        }
    }

    private static List<String> readColumnNames(ResultSetMetaData columns) throws SQLException {
        List<String> names = new ArrayList<>();
        for (int number = 1; number <= columns.getColumnCount(); number++) {
            names.add(columns.getColumnLabel(number));
        }
        return names;
    }

    /** The cast of bpchar to text would remove its trailing spaces. */
    private static String formatKeyText(String columnName, Map<String, String> typeNames) {
        return ("bpchar".equals(typeNames.get(columnName))
                        ? "CASE WHEN %1$s IS NOT NULL THEN concat(%1$s) END"
                        : "%s::text")
                .formatted(SqlQuoting.quoteIdentifier(columnName));
    }

    private static String formatQuery(
            String sqlName,
            List<String> columnNames,
            Map<String, String> typeNames,
            List<PartitionPath.Assignment> partition) {
        StringJoiner condition = new StringJoiner(" AND ").setEmptyValue("true");
        for (PartitionPath.Assignment assignment : partition) {
            String text = assignment.text();
            String name = SqlQuoting.quoteIdentifier(assignment.name());
            String comparison = text == null ? " IS NULL" : " = " + SqlQuoting.quoteLiteral(text);
            condition.add(formatKeyText(assignment.name(), typeNames) + comparison);
            // Equality finds the partition quickly, but json has none.
            if (!String.valueOf(typeNames.get(assignment.name())).endsWith("json")) {
                condition.add(name + comparison);
            }
        }
        String columns = columnNames.stream().map(SqlQuoting::quoteIdentifier).collect(Collectors.joining(", "));
        return "SELECT %s FROM %s WHERE %s".formatted(columns, sqlName, condition);
    }
}
