package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.TableSpec;
import io.nyala.benchmark.freight.driver.RunRecord.WriteOutcome;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Appends events at a fixed rate, to a day that no query reads. The rows of a commit have its number as their event_id, so
 * a count at the end shows whether each commit is stored whole and once.
 */
final class AppendTraffic {
    static final LocalDate DATE = FreightData.getDate(FreightData.DAY_COUNT + 10);
    private static final String KIND = "append";
    private static final int ROWS_PER_COMMIT = 5000;
    /** There are enough sessions for commits that take this long. */
    private static final int MAX_COMMIT_SECONDS = 2;

    private final TableSpec table;
    private final List<String> rowsWithoutId;
    private final List<String> urls;
    private final Queue<WriteOutcome> outcomes;
    private final AtomicInteger commitCount = new AtomicInteger();
    private final AtomicInteger unknownCount = new AtomicInteger();
    private final Set<String> expectedCounts = ConcurrentHashMap.newKeySet();

    AppendTraffic(FreightData data, List<String> urls, Queue<WriteOutcome> outcomes) {
        this.urls = urls;
        this.outcomes = outcomes;
        table = data.events.getTable();
        rowsWithoutId =
                CopyText.formatRows(table.columns().subList(1, table.columns().size()), 0, ROWS_PER_COMMIT);
    }

    /** A commit's latency counts from the time at which it was due. */
    void appendRows(double rowRate, boolean usesLabels, long endNanos) {
        double commitRate = rowRate / ROWS_PER_COMMIT;
        long startNanos = System.nanoTime();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < commitRate * MAX_COMMIT_SECONDS; index++) {
                executor.execute(() -> runSession(usesLabels, startNanos, (long) (1e9 / commitRate), endNanos));
            }
        }
        try {
            verifyCounts();
        } catch (SQLException e) {
            outcomes.add(new WriteOutcome(KIND, 0, "counting the appended rows failed: " + e.getMessage()));
        }
    }

    private void runSession(boolean usesLabels, long startNanos, long intervalNanos, long endNanos) {
        try (WriterSession session = new WriterSession(urls, usesLabels)) {
            while (true) {
                int commitIndex = commitCount.getAndIncrement();
                long dueNanos = startNanos + commitIndex * intervalNanos;
                if (Math.max(dueNanos, System.nanoTime()) >= endNanos) {
                    return;
                }
                WriterSession.Write copy = CopyText.createCopy(
                        table, rowsWithoutId.stream().map(row -> commitIndex + "\t" + row + "\t" + DATE));
                WorkloadDriver.sleepUntil(dueNanos);
                String error = session.commitWrite(copy);
                outcomes.add(new WriteOutcome(KIND, WorkloadDriver.getElapsedMillis(dueNanos), error));
                if (error == null) {
                    expectedCounts.add(commitIndex + "|" + ROWS_PER_COMMIT);
                }
            }
        } catch (SQLException | IOException e) {
            outcomes.add(new WriteOutcome(KIND, 0, "an append has an unknown outcome: " + e.getMessage()));
            unknownCount.incrementAndGet();
        }
    }

    private void verifyCounts() throws SQLException {
        try (Connection connection = WriterSession.connectToAnyWorker(urls);
                Statement statement = connection.createStatement()) {
            Set<String> counts = Set.copyOf(AnswerChecker.readRows(statement.executeQuery(
                    "SELECT event_id, count(*) FROM shipment_events WHERE event_day = DATE '%s' GROUP BY 1"
                            .formatted(DATE))));
            if (!counts.containsAll(expectedCounts) || counts.size() > expectedCounts.size() + unknownCount.get()) {
                outcomes.add(new WriteOutcome(KIND, 0, AnswerChecker.WRONG_ANSWER));
            }
        }
    }
}
