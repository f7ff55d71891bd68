package io.nyala.benchmark.freight.peer;

import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.TableSpec;
import io.nyala.benchmark.freight.driver.AnswerChecker;
import io.nyala.benchmark.freight.driver.WorkloadDriver;
import io.nyala.vector.type.DataType;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Trino with the freight tables registered and analyzed.
 *
 * @param url a JDBC URL that names a Hive catalog whose local:///freight is the directory of the generated files
 */
public record TrinoTarget(String url) implements WorkloadDriver.Target {
    private static final String SCHEMA = "freight";

    public void registerTables(FreightData data) throws SQLException {
        try (Connection connection = openSession(0);
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE SCHEMA IF NOT EXISTS " + SCHEMA);
            List<String> existingNames = AnswerChecker.readRows(statement.executeQuery("SHOW TABLES"));
            for (TableSpec table : data.getHotTables()) {
                if (existingNames.contains(table.name())) {
                    continue;
                }
                String columns = table.getAllColumns().stream()
                        .map(column -> column.name() + " " + formatType(column.type()))
                        .collect(Collectors.joining(", "));
                String partitionKey = table.partitionKey().stream()
                        .map(column -> "'" + column.name() + "'")
                        .collect(Collectors.joining(", "));
                statement.execute(
                        "CREATE TABLE %1$s (%2$s) WITH (external_location = 'local:///%3$s/%1$s', format = 'PARQUET', partitioned_by = ARRAY[%4$s])"
                                .formatted(table.name(), columns, SCHEMA, partitionKey));
                if (!partitionKey.isEmpty()) {
                    statement.execute(
                            "CALL system.sync_partition_metadata('%s', '%s', 'FULL')".formatted(SCHEMA, table.name()));
                }
                statement.execute("ANALYZE " + table.name());
            }
        }
    }

    @Override
    public Connection openSession(int sessionIndex) throws SQLException {
        Connection connection = DriverManager.getConnection(url, "benchmark", null);
        connection.setSchema(SCHEMA);
        return connection;
    }

    private static String formatType(DataType type) {
        return switch (type.kind()) {
            case TEXT -> "varchar";
            case TIMESTAMP -> "timestamp";
            case NUMERIC -> "decimal(%d,%d)".formatted(type.precision(), type.scale());
            default -> type.toString();
        };
    }
}
