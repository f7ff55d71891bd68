package io.nyala.benchmark.freight.peer;

import io.nyala.benchmark.freight.data.FileSpec;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.TableSpec;
import io.nyala.benchmark.freight.driver.WorkloadDriver;
import io.nyala.benchmark.freight.query.FreightQuery;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;

/**
 * DuckDB in this process, at its best: each query names only the files of its partitions, as a catalog would supply
 * them, footers are cached, and each query runs on its caller's thread.
 */
public final class DuckDbTarget implements WorkloadDriver.Target, AutoCloseable {
    private static final Pattern GATEWAY_CONDITION = Pattern.compile("gateway_id = (\\d+)");

    private final DuckDBConnection database;
    private final Path directory;
    private final Map<TableSpec, NavigableMap<String, List<FileSpec>>> filesByDate = new LinkedHashMap<>();

    public DuckDbTarget(FreightData data, Path directory) throws SQLException {
        this.directory = directory;
        this.database = DriverManager.getConnection("jdbc:duckdb:").unwrap(DuckDBConnection.class);
        try (Statement statement = database.createStatement()) {
            statement.execute("SET GLOBAL threads = 1; SET GLOBAL parquet_metadata_cache = true");
            for (TableSpec table : data.getHotTables()) {
                if (table.partitionKey().isEmpty()) {
                    statement.execute("CREATE VIEW %s AS %s"
                            .formatted(
                                    table.name(),
                                    formatScan(table, table.files().get())));
                } else {
                    filesByDate.put(
                            table,
                            table.files()
                                    .get()
                                    .collect(Collectors.groupingBy(
                                            file -> file.partitionPath().split("[=/]", -1)[1],
                                            TreeMap::new,
                                            Collectors.toList())));
                }
            }
        }
    }

    @Override
    public Connection openSession(int sessionIndex) throws SQLException {
        return database.duplicate();
    }

    @Override
    public String formatSql(FreightQuery query) {
        Matcher gateway = GATEWAY_CONDITION.matcher(query.sql());
        String pathSuffix = gateway.find() ? "gateway_id=" + gateway.group(1) : "";
        List<String> definitions = new ArrayList<>();
        filesByDate.forEach((table, files) -> {
            Matcher dates = Pattern.compile(table.partitionKey().getFirst().name()
                            + " (?:=|BETWEEN) DATE '([^']+)'(?: AND DATE '([^']+)')?")
                    .matcher(query.sql());
            if (dates.find()) {
                Stream<FileSpec> selectedFiles = files
                        .subMap(dates.group(1), true, Objects.requireNonNullElse(dates.group(2), dates.group(1)), true)
                        .values()
                        .stream()
                        .flatMap(List::stream)
                        .filter(file -> file.partitionPath().endsWith(pathSuffix));
                definitions.add("%s AS (%s)".formatted(table.name(), formatScan(table, selectedFiles)));
            }
        });
        return (definitions.isEmpty() ? "" : "WITH " + String.join(", ", definitions) + " ") + query.sql();
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }

    private String formatScan(TableSpec table, Stream<FileSpec> files) {
        return files.map(file -> "'"
                        + directory
                                .resolve(table.name())
                                .resolve(file.getRelativePath())
                                .toString()
                                .replace("'", "''") + "'")
                .collect(Collectors.joining(", ", "FROM read_parquet([", "], hive_partitioning = true)"));
    }
}
