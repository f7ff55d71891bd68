package io.nyala.cli.load;

import io.nyala.cli.connection.ConnectionOptions;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.inference.TableInference;
import io.nyala.function.text.SqlQuoting;
import io.nyala.parquet.footer.FileSchema;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.importing.ColumnCoverage;
import io.nyala.storage.importing.PartitionPath;
import io.nyala.vector.type.Names;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** nyala load. Everything, CREATE TABLE included, happens in one transaction. */
@Command(
        name = "load",
        description =
                "Loads a Parquet, ORC, CSV or JSON lines file, or a directory tree of them, as one atomic commit.")
public final class LoadCommand implements Callable<Integer> {
    private static final String IDENTIFIER = "([\\p{L}_][\\p{L}\\p{N}_$]*|\"([^\"]|\"\")+\")";

    /** SQL folds only these. */
    private static final Pattern ASCII_CAPITAL = Pattern.compile("[A-Z]");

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

    @Option(names = "--create", description = "Creates the table from the files' columns, unless it exists.")
    private boolean shouldCreate;

    @Option(
            names = "--partition-by",
            split = ",",
            paramLabel = "COLUMN",
            description = "With --create, the partition key. The default is the columns of column=value directories.")
    private List<String> partitionKey = List.of();

    @Option(
            names = "--primary-key",
            split = ",",
            paramLabel = "COLUMN",
            description = "With --create, the primary key. It must include the partition key.")
    private List<String> primaryKey = List.of();

    @Option(names = "--upsert", description = "Updates the rows whose primary key exists, and inserts the others.")
    private boolean isUpsert;

    @Option(
            names = "--exclude-column",
            split = ",",
            paramLabel = "COLUMN",
            description =
                    "A column of the files that is not loaded, and that --create leaves out. * allows any that the table lacks.")
    private List<String> excludedNames = List.of();

    @Option(
            names = "--allow-rounding",
            description =
                    "Converts values as INSERT does, instead of refusing those that a column cannot hold exactly.")
    private boolean allowsRounding;

    @Option(
            names = "--skip-hidden-files",
            description =
                    "Leaves out the files and directories whose names start with . or _, or end like .tmp, instead of refusing them.")
    private boolean skipsHiddenFiles;

    @Option(
            names = "--all-files-current",
            description =
                    "States that the data files of an Iceberg, Delta Lake or transactional Hive table hold only current rows.")
    private boolean areAllFilesCurrent;

    @Option(
            names = "--label",
            paramLabel = "LABEL",
            description = "Makes a repeated load of the same rows with this label a no-op.")
    private String label = "";

    @Option(
            names = "--json",
            description = "Reads every text file as JSON lines, not only those named .json, .jsonl or .ndjson.")
    private boolean isTextJson;

    @Mixin
    private CsvOptions csvOptions = new CsvOptions();

    @Parameters(paramLabel = "PATH", description = "A file, or a tree that may have column=value directories.")
    private Path root = Path.of("");

    @Override
    public Integer call() throws IOException, SQLException {
        try {
            loadFiles();
            return 0;
        } catch (PSQLException e) {
            throw CopyStream.unwrapServerError(e);
        }
    }

    private void loadFiles() throws IOException, SQLException {
        long startNanos = System.nanoTime();
        PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
        PrintWriter errorOutput = spec.commandLine().getErr();
        Warnings warnings = new Warnings(errorOutput);
        String sqlName = quoteTableName(tableName);
        List<InputFile> files = TextContent.selectDataFiles(
                InputFile.listFiles(root, skipsHiddenFiles, areAllFilesCurrent, isTextJson, warnings),
                csvOptions,
                warnings);
        ColumnCoverage coverage = new ColumnCoverage(excludedNames, warnings::printWarning);
        try (Connection connection = connectionOptions.openConnection("nyala load");
                Statement statement = connection.createStatement()) {
            String definition =
                    shouldCreate && !hasTable(statement, sqlName) ? inferTable(files, sqlName, coverage) : null;
            // One snapshot for DESCRIBE and every COPY, so that a concurrent ALTER cannot give a name another meaning.
            // An upsert copies into a table of its own, and must see the rows that others commit meanwhile.
            statement.execute("BEGIN ISOLATION LEVEL %s; SET LOCAL TIME ZONE 'UTC'"
                    .formatted(isUpsert ? "READ COMMITTED" : "REPEATABLE READ"));
            if (!label.isEmpty()) {
                statement.execute("SET LOCAL load_label = " + SqlQuoting.quoteLiteral(label));
            }
            if (definition != null) {
                statement.execute(definition);
            }
            if (!primaryKey.isEmpty()) {
                checkPrimaryKey(TargetTable.listKeyNames(statement, sqlName), sqlName);
            }
            StagedUpsert upsert = isUpsert ? StagedUpsert.prepareStaging(statement, sqlName) : null;
            TargetTable table = new TargetTable(
                    isUpsert ? StagedUpsert.STAGING_NAME : sqlName,
                    TargetTable.describeColumns(connection, sqlName),
                    coverage,
                    allowsRounding);
            long rowCount;
            try {
                rowCount = sendFiles(connection, table, files, errorOutput);
            } catch (NyalaException e) {
                throw upsert == null ? e : upsert.replaceStagingName(e);
            }
            table.checkExcludedNames();
            for (SQLWarning notice = connection.getWarnings(); notice != null; notice = notice.getNextWarning()) {
                warnings.printWarning(String.valueOf(notice.getMessage()));
            }
            if (upsert != null) {
                statement.execute(upsert.formatStatement(table));
            }
            statement.execute("COMMIT");
            if (statement.getWarnings() != null) {
                output.println("Nothing loaded: " + statement.getWarnings().getMessage());
                return;
            } else if (definition != null) {
                output.println(definition);
            }
            output.printf(
                    "Loaded %d rows from %d %s into %s in %.1f s%n",
                    rowCount,
                    files.size(),
                    files.size() == 1 ? "file" : "files",
                    sqlName,
                    (System.nanoTime() - startNanos) / 1e9);
        }
    }

    /** Under another key than that of --primary-key, a load would admit duplicates, or an upsert would overwrite other rows. */
    private void checkPrimaryKey(List<String> tableKeyNames, String sqlName) {
        if (!primaryKey.stream()
                .map(Names::normalizeName)
                .collect(Collectors.toSet())
                .equals(Set.copyOf(tableKeyNames))) {
            throw new NyalaException(
                            SqlState.INVALID_COLUMN_REFERENCE,
                            "--primary-key is (%s), but table %s has %s"
                                    .formatted(
                                            String.join(", ", primaryKey),
                                            sqlName,
                                            tableKeyNames.isEmpty()
                                                    ? "none"
                                                    : "(" + String.join(", ", tableKeyNames) + ")"))
                    .withHint("Omit the option, or change the key with ALTER TABLE.");
        }
    }

    /** Reads name as SQL would, except that it may be a keyword. Text that is no SQL name is taken literally. */
    private static String quoteTableName(String name) {
        if (!name.matches(IDENTIFIER + "(\\." + IDENTIFIER + ")?")) {
            return SqlQuoting.quoteIdentifier(name);
        }
        return Pattern.compile(IDENTIFIER)
                .matcher(name)
                .results()
                .map(MatchResult::group)
                .map(part -> part.startsWith("\"")
                        ? part
                        : SqlQuoting.quoteIdentifier(ASCII_CAPITAL
                                .matcher(part)
                                .replaceAll(letter -> letter.group().toLowerCase(Locale.ROOT))))
                .collect(Collectors.joining("."));
    }

    private static boolean hasTable(Statement statement, String sqlName) throws SQLException {
        try {
            return statement.execute("DESCRIBE " + sqlName);
        } catch (SQLException e) {
            if (SqlState.UNDEFINED_TABLE.getCode().equals(e.getSQLState())) {
                return false;
            }
            throw e;
        }
    }

    private String inferTable(List<InputFile> files, String sqlName, ColumnCoverage coverage) {
        TableInference inference = new TableInference(csvOptions.getNotation(), coverage);
        CsvHeaders headers = new CsvHeaders(csvOptions);
        for (InputFile file : files) {
            try {
                FileSchema schema = file.parquetSchema();
                if (file.format() == InputFile.Format.JSON) {
                    JsonRecords.inferColumns(file, csvOptions, inference, coverage.warningSink());
                } else if (schema == null) {
                    new CsvInference(csvOptions, inference, headers).addFile(file);
                } else {
                    inference.addParquetSchema(schema);
                    headers.addParquetSchema(schema);
                }
                inference.addDirectories(PartitionPath.extendToTableRoot(file.name(), file.pathInTree()));
            } catch (IOException | NyalaException e) {
                throw StorageErrors.addFileName(file.name(), e);
            }
        }
        headers.checkAgreement();
        String columns = inference.getColumns().stream()
                .map(column -> SqlQuoting.quoteIdentifier(column.name()) + " "
                        + column.type().formatDeclaration())
                .collect(Collectors.joining(", "));
        String key = (partitionKey.isEmpty()
                        ? inference.getPartitionKey().stream()
                        : partitionKey.stream().map(Names::normalizeName))
                .map(SqlQuoting::quoteIdentifier)
                .collect(Collectors.joining(", "));
        return "CREATE TABLE " + sqlName + " (" + columns
                + (primaryKey.isEmpty()
                        ? ""
                        : ", PRIMARY KEY ("
                                + StagedUpsert.joinNames(primaryKey.stream().map(Names::normalizeName)) + ")")
                + ")" + (key.isEmpty() ? "" : " PARTITIONED BY (" + key + ")");
    }

    private long sendFiles(Connection connection, TargetTable table, List<InputFile> files, PrintWriter progressOutput)
            throws IOException, SQLException {
        List<InputFile> parquetFiles =
                files.stream().filter(file -> file.parquetSchema() != null).toList();
        ParquetUpload parquetUpload = new ParquetUpload(table, csvOptions, parquetFiles);
        List<InputFile> csvFiles = files.stream()
                .filter(file -> file.format() == InputFile.Format.CSV)
                .toList();
        List<InputFile> jsonFiles = files.stream()
                .filter(file -> file.format() == InputFile.Format.JSON)
                .toList();
        try (ProgressBar progress = new ProgressBar(
                progressOutput, files.stream().mapToLong(InputFile::sizeBytes).sum())) {
            return (parquetFiles.isEmpty() ? 0 : parquetUpload.sendFiles(connection, progress))
                    + (csvFiles.isEmpty()
                            ? 0
                            : new CsvUpload(table, csvOptions, progress).sendFiles(connection, csvFiles))
                    + (jsonFiles.isEmpty()
                            ? 0
                            : new JsonUpload(table, csvOptions, progress).sendFiles(connection, jsonFiles));
        }
    }
}
