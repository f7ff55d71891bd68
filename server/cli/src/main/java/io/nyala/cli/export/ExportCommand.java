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
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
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
        description =
                "Writes a table as a tree of Parquet files, with a column=value directory per partition, or as an Iceberg table.")
public final class ExportCommand implements Callable<Integer> {
    /** The limit of Linux file systems. An escaped name is ASCII. */
    private static final int MAX_DIRECTORY_NAME_LENGTH = 255;

    /** Readers would take the text of such a key for another value than the same one in a file. */
    private static final Set<String> STORED_KEY_TYPES = Set.of("float4", "bytea");

    private static final Pattern PLAIN_KEY_NAME = Pattern.compile("(?![_.])[-.\\w]+");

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

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description =
                    "parquet, the default, or iceberg. A later export to the same Iceberg table writes only the partitions that have changed.")
    private String format = "parquet";

    @Option(
            names = "--retain-hours",
            paramLabel = "HOURS",
            description = "How long an Iceberg table keeps its snapshots before the last two. Default: 24.")
    private int retainedHours = 24;

    @Parameters(paramLabel = "DIRECTORY", description = "The tree to create. It appears only when it is complete.")
    private Path root = Path.of("");

    @Override
    public Integer call() throws IOException, SQLException {
        if (format.equalsIgnoreCase("iceberg")) {
            try (Connection connection = connectionOptions.openConnection("nyala export")) {
                String summary = IcebergExporter.exportTable(
                        connection,
                        SourceTable.beginRead(connection, tableName),
                        root,
                        Duration.ofHours(retainedHours));
                printWarnings(connection);
                Objects.requireNonNull(spec).commandLine().getOut().println(summary);
                return 0;
            }
        } else if (!format.equalsIgnoreCase("parquet")) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE, "--format must be parquet or iceberg, but is " + format);
        } else if (FileLookups.exists(root)) {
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
        SourceTable table = SourceTable.beginRead(connection, tableName);
        List<List<PartitionPath.Assignment>> partitions = table.partitions();
        long rowCount = 0;
        ExportedFiles files = new ExportedFiles(connection);
        // Spark refuses a directory with an empty value, pyarrow skips one that starts with _, and DuckDB decodes no
        // name.
        Set<String> storedKeyNames = partitions.stream()
                .flatMap(List::stream)
                .map(table::removePadding)
                .filter(assignment ->
                        STORED_KEY_TYPES.contains(table.typeNames().get(assignment.name()))
                                || "".equals(assignment.text())
                                || !PLAIN_KEY_NAME.matcher(assignment.name()).matches()
                                || PartitionPath.formatAssignment(assignment).length() > MAX_DIRECTORY_NAME_LENGTH)
                .map(PartitionPath.Assignment::name)
                .collect(Collectors.toSet());
        for (int index = 0; index < partitions.size(); index++) {
            List<PartitionPath.Assignment> partition = partitions.get(index);
            List<String> storedNames = new ArrayList<>(table.columnNames());
            Path directory = tree;
            for (PartitionPath.Assignment assignment : partition) {
                if (!storedKeyNames.contains(assignment.name())) {
                    directory = directory.resolve(PartitionPath.formatAssignment(table.removePadding(assignment)));
                    storedNames.remove(assignment.name());
                }
            }
            String fileName = storedKeyNames.isEmpty() ? "data.parquet" : "data-" + index + ".parquet";
            // A file omits the columns of its directories, unless the table has no others.
            String sql = table.formatQuery(
                    (storedNames.isEmpty() ? table.columnNames() : storedNames)
                            .stream().map(SqlQuoting::quoteIdentifier),
                    partition);
            rowCount += files.addFile(Files.createDirectories(directory).resolve(fileName), sql);
        }
        files.unifySchemas();
        printWarnings(connection);
        return "Exported %d rows of %s to %d %s in %s"
                .formatted(
                        rowCount, table.sqlName(), partitions.size(), partitions.size() == 1 ? "file" : "files", root);
    }

    private void printWarnings(Connection connection) throws SQLException {
        Set<String> messages = new LinkedHashSet<>();
        for (SQLWarning notice = connection.getWarnings(); notice != null; notice = notice.getNextWarning()) {
            messages.add("warning: " + notice.getMessage());
        }
        messages.forEach(Objects.requireNonNull(spec).commandLine().getErr()::println);
    }
}
