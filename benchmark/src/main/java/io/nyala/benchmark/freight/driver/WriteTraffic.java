package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.LiveShipments;
import io.nyala.benchmark.freight.data.SensorReadings;
import io.nyala.benchmark.freight.data.ShipmentUpserts;
import io.nyala.benchmark.freight.data.TableSpec;
import io.nyala.benchmark.freight.driver.RunRecord.WriteOutcome;
import io.nyala.benchmark.freight.driver.WriterSession.Write;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The loaders and engineers: two new partitions a second, and every 5 s an INSERT ... SELECT and an ALTER. */
final class WriteTraffic {
    static final String ROLE_NAME = "loader";
    private static final Duration LOAD_INTERVAL = Duration.ofMillis(500);
    private static final Duration CHANGE_INTERVAL = Duration.ofSeconds(5);
    private static final Duration UPSERT_INTERVAL = Duration.ofSeconds(1);
    private static final List<String> ALTER_ACTIONS =
            List.of("ADD COLUMN remark text", "RENAME COLUMN remark TO annotation", "DROP COLUMN annotation");
    private static final List<String> ALTERED_TABLES = List.of("sensor_readings", "shipments");

    /** Numbered writes that are sent one at a time. */
    private record Series(String kind, Duration interval, WriteCounter counter, IntFunction<Write> writes) {}

    final WriteCounter shipmentWrites = new WriteCounter();
    final WriteCounter upserts = new WriteCounter();
    final WriteCounter partitionLoads = new WriteCounter();
    final Queue<WriteOutcome> outcomes = new ConcurrentLinkedQueue<>();
    private final FreightData data;
    private final List<String> urls;
    private final WriteCounter alters = new WriteCounter();

    WriteTraffic(FreightData data, List<String> urls) {
        this.data = data;
        this.urls = urls;
    }

    /** Only a table's owner may alter it. */
    static String formatOwnerChanges() {
        return Stream.of("shipments", "shipment_events", "sensor_readings")
                .map(table -> "ALTER TABLE %s OWNER TO %s".formatted(table, ROLE_NAME))
                .collect(Collectors.joining("; "));
    }

    /** Undoes the writes of an earlier run. */
    void resetTables() throws SQLException {
        if (urls.isEmpty()) {
            return;
        }
        try (Connection connection = WriterSession.connectToAnyWorker(urls);
                Statement statement = connection.createStatement()) {
            statement.execute("ALTER TABLE shipments DROP PARTITION (ship_day = DATE '%s')"
                    .formatted(FreightData.getDate(FreightData.DAY_COUNT)));
            statement.execute("ALTER TABLE sensor_readings DROP PARTITION (reading_day >= DATE '%s')"
                    .formatted(FreightData.getDate(FreightData.DAY_COUNT)));
            statement.execute(
                    "ALTER TABLE shipment_events DROP PARTITION (event_day = DATE '%s')".formatted(AppendTraffic.DATE));
            statement.execute(ShipmentUpserts.formatReset());
            for (String table : ALTERED_TABLES) {
                statement.execute("ALTER TABLE %s DROP COLUMN IF EXISTS remark".formatted(table));
                statement.execute("ALTER TABLE %s DROP COLUMN IF EXISTS annotation".formatted(table));
            }
        }
    }

    void startWrites(ExecutorService executor, TrafficOptions options, ShipmentUpserts shipmentUpserts, long endNanos) {
        List<Series> allSeries = new ArrayList<>(List.of(
                new Series(
                        "load a partition",
                        Duration.ofNanos((long) (LOAD_INTERVAL.toNanos() / data.sliceShare)),
                        partitionLoads,
                        this::createLoad),
                new Series(
                        "insert or overwrite",
                        CHANGE_INTERVAL,
                        shipmentWrites,
                        index -> Write.ofSql(LiveShipments.formatWrite(data, index))),
                new Series("alter", CHANGE_INTERVAL, alters, WriteTraffic::createAlter)));
        if (options.upsertRate > 0) {
            allSeries.add(new Series(
                    "upsert", UPSERT_INTERVAL, upserts, index -> Write.ofSql(shipmentUpserts.formatUpsert(index))));
        }
        allSeries.forEach(series -> executor.execute(() -> repeatWrite(series, options.usesLabels, endNanos)));
        if (options.appendRate > 0) {
            AppendTraffic appends = new AppendTraffic(data, urls, outcomes);
            executor.execute(
                    () -> appends.appendRows(options.appendRate * data.sliceShare, options.usesLabels, endNanos));
        }
        if (!options.usesLabels) {
            // Its two sessions would not survive a fault.
            executor.execute(() -> measureVisibility(endNanos));
        }
    }

    /** A refused write is sent again at the next interval. One with an unknown outcome ends the series. */
    private void repeatWrite(Series series, boolean usesLabels, long endNanos) {
        try (WriterSession session = new WriterSession(urls, usesLabels)) {
            for (long dueNanos = System.nanoTime();
                    Math.max(dueNanos, System.nanoTime()) < endNanos;
                    dueNanos += series.interval.toNanos()) {
                int writeIndex = series.counter.acknowledgedCount.get();
                Write write = series.writes.apply(writeIndex);
                WorkloadDriver.sleepUntil(dueNanos);
                long startNanos = System.nanoTime();
                series.counter.sentCount.set(writeIndex + 1);
                String error = session.commitWrite(write);
                if (error == null) {
                    series.counter.acknowledgedCount.incrementAndGet();
                }
                outcomes.add(new WriteOutcome(
                        series.kind,
                        WorkloadDriver.getElapsedMillis(startNanos),
                        error == null ? null : series.kind + ": " + error));
            }
        } catch (SQLException | IOException e) {
            outcomes.add(new WriteOutcome(series.kind, 0, series.kind + " stopped: " + e.getMessage()));
        }
    }

    /** Times how long a second worker takes to report a version that the first has just reported. */
    private void measureVisibility(long endNanos) {
        try (Connection first = WriterSession.connectToAnyWorker(urls);
                Connection second = WriterSession.connectToAnyWorker(urls)) {
            for (int seenCount = 0;
                    System.nanoTime() < endNanos;
                    WorkloadDriver.sleepUntil(System.nanoTime() + 1_000_000)) {
                if (alters.acknowledgedCount.get() > seenCount) {
                    seenCount = alters.acknowledgedCount.get();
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
        TableSpec table = data.readings.getTable();
        return CopyText.createCopy(
                table,
                CopyText.formatRows(
                        table.getAllColumns(),
                        SensorReadings.getFirstId(partitionIndex),
                        data.readings.getRowCount(partitionIndex))
                        .stream());
    }

    private static Write createAlter(int alterIndex) {
        return Write.ofSql("ALTER TABLE %s %s"
                .formatted(
                        ALTERED_TABLES.get(alterIndex / ALTER_ACTIONS.size() % ALTERED_TABLES.size()),
                        ALTER_ACTIONS.get(alterIndex % ALTER_ACTIONS.size())));
    }

    private static long readVersion(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT metadata_version()")) {
            return Long.parseLong(AnswerChecker.readRows(rows).getFirst());
        }
    }
}
