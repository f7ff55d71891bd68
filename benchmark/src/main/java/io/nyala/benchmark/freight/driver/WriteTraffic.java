package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.freight.data.ColumnSpec;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.LiveShipments;
import io.nyala.benchmark.freight.data.SensorReadings;
import io.nyala.benchmark.freight.data.TableSpec;
import io.nyala.benchmark.freight.driver.RunRecord.WriteOutcome;
import io.nyala.common.SqlState;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** The loaders and engineers: two new partitions a second, and every 5 s an INSERT ... SELECT and an ALTER. */
final class WriteTraffic {
    private static final Duration LOAD_INTERVAL = Duration.ofMillis(500);
    private static final Duration CHANGE_INTERVAL = Duration.ofSeconds(5);
    private static final int MAX_LOADED_DAY_COUNT = 100;
    private static final List<String> ALTER_ACTIONS =
            List.of("ADD COLUMN remark text", "RENAME COLUMN remark TO annotation", "DROP COLUMN annotation");
    private static final List<String> ALTERED_TABLES = List.of("sensor_readings", "shipments");

    private interface Write {
        void sendWrite(Connection connection) throws SQLException, IOException;
    }

    final WriteCounter shipmentWrites = new WriteCounter();
    final WriteCounter partitionLoads = new WriteCounter();
    final Queue<WriteOutcome> outcomes = new ConcurrentLinkedQueue<>();
    private final FreightData data;
    private final List<String> urls;
    private final AtomicInteger alterCount = new AtomicInteger();

    WriteTraffic(FreightData data, List<String> urls) {
        this.data = data;
        this.urls = urls;
    }

    /** Undoes the writes of an earlier run. */
    void resetTables() throws SQLException {
        if (urls.isEmpty()) {
            return;
        }
        try (Connection connection = openRandomConnection();
                Statement statement = connection.createStatement()) {
            statement.execute("ALTER TABLE shipments DROP PARTITION (ship_day = DATE '%s')"
                    .formatted(FreightData.getDate(FreightData.DAY_COUNT)));
            for (int day = FreightData.DAY_COUNT; day < FreightData.DAY_COUNT + MAX_LOADED_DAY_COUNT; day++) {
                try (ResultSet rows =
                        statement.executeQuery("SELECT 1 FROM sensor_readings WHERE reading_day >= DATE '%s' LIMIT 1"
                                .formatted(FreightData.getDate(day)))) {
                    if (!rows.next()) {
                        break;
                    }
                }
                statement.execute("ALTER TABLE sensor_readings DROP PARTITION (reading_day = DATE '%s')"
                        .formatted(FreightData.getDate(day)));
            }
            for (String table : ALTERED_TABLES) {
                statement.execute("ALTER TABLE %s DROP COLUMN IF EXISTS remark".formatted(table));
                statement.execute("ALTER TABLE %s DROP COLUMN IF EXISTS annotation".formatted(table));
            }
        }
    }

    void startWrites(ExecutorService executor, long endNanos) {
        executor.execute(
                () -> repeatWrite("load a partition", LOAD_INTERVAL, endNanos, partitionLoads, this::createLoad));
        executor.execute(() -> repeatWrite(
                "insert or overwrite",
                CHANGE_INTERVAL,
                endNanos,
                shipmentWrites,
                index -> connection -> executeSql(connection, LiveShipments.formatWrite(data, index))));
        executor.execute(() ->
                repeatWrite("alter", CHANGE_INTERVAL, endNanos, new WriteCounter(), index -> connection -> {
                    executeSql(
                            connection,
                            "ALTER TABLE %s %s"
                                    .formatted(
                                            ALTERED_TABLES.get(index / ALTER_ACTIONS.size() % ALTERED_TABLES.size()),
                                            ALTER_ACTIONS.get(index % ALTER_ACTIONS.size())));
                    alterCount.incrementAndGet();
                }));
        executor.execute(() -> measureVisibility(endNanos));
    }

    /** A refused write is sent again at the next interval. One with an unknown outcome ends the series. */
    private void repeatWrite(
            String kind, Duration interval, long endNanos, WriteCounter counter, IntFunction<Write> writes) {
        try (Connection connection = openRandomConnection()) {
            for (long dueNanos = System.nanoTime();
                    Math.max(dueNanos, System.nanoTime()) < endNanos;
                    dueNanos += interval.toNanos()) {
                int writeIndex = counter.acknowledgedCount.get();
                Write write = writes.apply(writeIndex);
                WorkloadDriver.sleepUntil(dueNanos);
                long startNanos = System.nanoTime();
                counter.sentCount.set(writeIndex + 1);
                try {
                    write.sendWrite(connection);
                    counter.acknowledgedCount.incrementAndGet();
                    outcomes.add(new WriteOutcome(kind, WorkloadDriver.getElapsedMillis(startNanos), null));
                } catch (SQLException e) {
                    if (connection.isClosed()
                            || SqlState.STATEMENT_COMPLETION_UNKNOWN.getCode().equals(e.getSQLState())) {
                        throw e;
                    }
                    outcomes.add(new WriteOutcome(
                            kind, WorkloadDriver.getElapsedMillis(startNanos), kind + ": " + e.getMessage()));
                }
            }
        } catch (SQLException | IOException e) {
            outcomes.add(new WriteOutcome(kind, 0, kind + " stopped: " + e.getMessage()));
        }
    }

    /** Times how long a second worker takes to report a version that the first has just reported. */
    private void measureVisibility(long endNanos) {
        try (Connection first = openRandomConnection();
                Connection second = openRandomConnection()) {
            for (int seenCount = 0;
                    System.nanoTime() < endNanos;
                    WorkloadDriver.sleepUntil(System.nanoTime() + 1_000_000)) {
                if (alterCount.get() > seenCount) {
                    seenCount = alterCount.get();
                    long version = readVersion(first);
                    long startNanos = System.nanoTime();
                    long seenVersion = readVersion(second);
                    while (seenVersion < version && System.nanoTime() < endNanos) {
                        seenVersion = readVersion(second);
                    }
                    outcomes.add(new WriteOutcome(
                            "visible on another worker", WorkloadDriver.getElapsedMillis(startNanos), null));
                }
            }
        } catch (SQLException e) {
            outcomes.add(new WriteOutcome("visible on another worker", 0, e.getMessage()));
        }
    }

    private Write createLoad(int loadIndex) {
        long partitionIndex = data.readings.getPartitionIndex(FreightData.DAY_COUNT, 0) + loadIndex;
        List<ColumnSpec> columns = data.readings.getTable().getAllColumns();
        Batch batch = TableSpec.generateBatch(
                columns, SensorReadings.getFirstId(partitionIndex), data.readings.getRowCount(partitionIndex));
        StringBuilder text = new StringBuilder();
        for (int row = 0; row < batch.rowCount(); row++) {
            for (int index = 0; index < columns.size(); index++) {
                text.append(formatValue(
                                columns.get(index).type(),
                                batch.getColumn(index)
                                        .getValue(columns.get(index).type(), row)))
                        .append(index + 1 < columns.size() ? '\t' : '\n');
            }
        }
        String sql = "COPY sensor_readings (%s) FROM STDIN".formatted(TableSpec.joinNames(columns));
        return connection ->
                connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(text.toString()));
    }

    private static Object formatValue(DataType type, @Nullable Object value) {
        if (value == null) {
            return "\\N";
        }
        return switch (type.kind()) {
            case DATE -> LocalDate.ofEpochDay((Long) value);
            case TIMESTAMP ->
                LocalDateTime.ofEpochSecond((Long) value / 1_000_000, 0, java.time.ZoneOffset.UTC)
                        .format(java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME);
            default -> value;
        };
    }

    private Connection openRandomConnection() throws SQLException {
        return BenchmarkCluster.openConnection(
                urls.get(ThreadLocalRandom.current().nextInt(urls.size())));
    }

    private static void executeSql(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static long readVersion(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT metadata_version()")) {
            return Long.parseLong(AnswerChecker.readRows(rows).getFirst());
        }
    }
}
