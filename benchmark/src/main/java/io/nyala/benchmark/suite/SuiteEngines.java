package io.nyala.benchmark.suite;

import io.nyala.benchmark.suite.QuerySuite.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** Makes the same Parquet files available as tables in each engine. */
public final class SuiteEngines {
    private static final int REPLICA_COUNT = 3;

    private SuiteEngines() {}

    /** Returns an in-process DuckDB with one thread per available processor. */
    public static Connection openDuckDb(SuiteData data) throws SQLException {
        Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET threads = " + Runtime.getRuntime().availableProcessors());
            statement.execute("SET integer_division = true");
            statement.execute("SET parquet_metadata_cache = true");
            statement.execute("SET max_temp_directory_size = '16GB'");
            statement.execute("SET temp_directory = "
                    + SuiteData.quoteLiteral(data.directory().resolve("duckdb-spill")));
            for (TableDefinition table : data.suite().listTables()) {
                statement.execute("CREATE VIEW %s AS FROM read_parquet(%s)"
                        .formatted(
                                table.name(),
                                SuiteData.quoteLiteral(
                                        data.getTableDirectory(table).resolve("*.parquet"))));
            }
        }
        return connection;
    }

    /**
     * Imports the tables that are still empty, and selects their schema for connection. The files are hard-linked into
     * importDirectories, which must be on the same file system.
     */
    public static void prepareNyala(SuiteData data, Connection connection, List<Path> importDirectories)
            throws SQLException, IOException {
        String schema = data.suite().getName();
        int linkCount = 0;
        try (Statement statement = connection.createStatement()) {
            statement.execute("CREATE SCHEMA IF NOT EXISTS " + schema);
            statement.execute("SET search_path = " + schema);
            for (TableDefinition table : data.suite().listTables()) {
                statement.execute("CREATE TABLE IF NOT EXISTS %s (%s)".formatted(table.name(), table.formatColumns()));
                if (!QueryAnswer.fetchAnswer(connection, "SELECT 1 FROM " + table.name() + " LIMIT 1")
                        .rows()
                        .isEmpty()) {
                    continue;
                }
                String relativePath = schema + "/" + table.name();
                for (int partIndex = 0; partIndex < table.fileCount(); partIndex++) {
                    Path file = data.getFile(table, partIndex);
                    for (int replica = 0; replica < Math.min(REPLICA_COUNT, importDirectories.size()); replica++) {
                        Path importDirectory = importDirectories.get(linkCount++ % importDirectories.size());
                        Path link = Files.createDirectories(importDirectory.resolve(relativePath))
                                .resolve(file.getFileName());
                        Files.deleteIfExists(link);
                        Files.createLink(link, file);
                    }
                }
                statement.execute("ALTER TABLE %s IMPORT FILES FROM '%s'".formatted(table.name(), relativePath));
            }
        }
    }

    /**
     * Connects to Trino, and registers and analyzes the tables that it lacks.
     *
     * @param url a JDBC URL that names a Hive catalog whose local:/// is the data directory
     */
    public static Connection openTrino(SuiteData data, String url) throws SQLException {
        String schema = data.suite().getName();
        Connection connection = DriverManager.getConnection(url, "benchmark", null);
        try (Statement statement = connection.createStatement()) {
            statement.execute("CREATE SCHEMA IF NOT EXISTS " + schema);
            connection.setSchema(schema);
            List<List<Object>> existingNames =
                    QueryAnswer.fetchAnswer(connection, "SHOW TABLES").rows();
            for (TableDefinition table : data.suite().listTables()) {
                if (!existingNames.contains(List.<Object>of(table.name()))) {
                    statement.execute(
                            "CREATE TABLE %1$s (%2$s) WITH (external_location = 'local:///%3$s/%1$s', format = 'PARQUET')"
                                    .formatted(table.name(), table.formatColumns(), schema));
                    statement.execute("ANALYZE " + table.name());
                }
            }
        }
        return connection;
    }
}
