package io.nyala.benchmark.suite;

import io.nyala.benchmark.suite.QuerySuite.TableDefinition;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The Parquet files of a suite, in directory/suite/table. DuckDB writes them, so no engine reads a layout that was
 * chosen for it by this project.
 */
public record SuiteData(QuerySuite suite, Path directory) {

    public Path getTableDirectory(TableDefinition table) {
        return directory.resolve(suite.getName()).resolve(table.name()).toAbsolutePath();
    }

    public Path getFile(TableDefinition table, int partIndex) {
        return getTableDirectory(table).resolve("part-%04d.parquet".formatted(partIndex));
    }

    /** Generates the files that do not exist yet. */
    public void generateFiles() throws InterruptedException, ExecutionException {
        List<Callable<Path>> tasks = new ArrayList<>();
        for (TableDefinition table : suite.listTables()) {
            IntStream.range(0, table.fileCount())
                    .filter(partIndex -> !Files.exists(getFile(table, partIndex)))
                    .forEach(partIndex -> tasks.add(() -> generateFile(table, partIndex)));
        }
        try (ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
            for (Future<Path> task : executor.invokeAll(tasks)) {
                task.get();
            }
        }
    }

    static String quoteLiteral(Object value) {
        return "'" + value.toString().replace("'", "''") + "'";
    }

    private Path generateFile(TableDefinition table, int partIndex) throws IOException, SQLException {
        Files.createDirectories(getTableDirectory(table));
        Path textFile = Files.createTempFile(directory, table.name(), ".tsv");
        Path parquetFile = Files.createTempFile(directory, table.name(), ".tmp");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("SET threads = 1");
            statement.execute("CREATE TABLE part_rows (" + table.formatColumns() + ")");
            switch (table.source()) {
                case QuerySuite.RowScript script ->
                    statement.execute(script.formatScript(partIndex, table.fileCount()));
                case QuerySuite.RowGenerator generator -> {
                    writeText(generator.generateRows(partIndex, table.fileCount()), textFile);
                    statement.execute(
                            "COPY part_rows FROM %s (DELIMITER '\t', QUOTE '', HEADER false, AUTO_DETECT false)"
                                    .formatted(quoteLiteral(textFile)));
                }
            }
            statement.execute("COPY part_rows TO %s (FORMAT parquet, %s)"
                    .formatted(quoteLiteral(parquetFile), suite.formatFileOptions()));
            return Files.move(parquetFile, getFile(table, partIndex));
        } finally {
            Files.delete(textFile);
            Files.deleteIfExists(parquetFile);
        }
    }

    private static void writeText(Stream<List<String>> rows, Path file) throws IOException {
        try (Writer writer = Files.newBufferedWriter(file)) {
            for (Iterator<List<String>> iterator = rows.iterator(); iterator.hasNext(); ) {
                writer.write(iterator.next().stream()
                        .map(value -> Objects.requireNonNullElse(value, ""))
                        .collect(Collectors.joining("\t", "", "\n")));
            }
        }
    }
}
