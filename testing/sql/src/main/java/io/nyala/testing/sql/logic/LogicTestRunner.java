package io.nyala.testing.sql.logic;

import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.PostgresServer;
import io.nyala.testing.sql.QueryOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the project's .slt files. A header is "statement ok", "statement error SQLSTATE", "query error SQLSTATE", or
 * "query" with one type letter per column and the options rowsort (the row order is undefined), names (the first line
 * has the column names) and types (the next line has the type names). Each other result line is one row.
 */
public final class LogicTestRunner {
    public static final String NYALA = "nyala";
    public static final String POSTGRESQL = "postgresql";
    private static final Set<String> OPTIONS = Set.of("rowsort", "names", "types");

    private final Connection connection;
    private final String engineName;

    /** Runs in a new schema, so that files do not see each other's tables. */
    public LogicTestRunner(Connection connection, String engineName, String schemaName) throws SQLException {
        this.connection = connection;
        this.engineName = engineName;
        LocalCluster.executeSql(connection, "CREATE SCHEMA " + schemaName);
        LocalCluster.executeSql(connection, "SET search_path = " + schemaName);
        LocalCluster.executeSql(connection, "SET TIME ZONE 'UTC'");
    }

    /** Returns a description of each record whose outcome differs from the file's. */
    public List<String> findFailures(Path file) throws IOException {
        List<String> failures = new ArrayList<>();
        for (LogicRecord expected : LogicRecord.parseRecords(Files.readString(file))) {
            if (expected.appliesTo(engineName)) {
                QueryOutcome outcome = executeRecord(expected);
                LogicRecord actual = describeOutcome(expected, outcome);
                if (!actual.equals(expected)) {
                    failures.add("%s:%d on %s%n%sbut received: %s %s%n%s%n"
                            .formatted(
                                    file.getFileName(),
                                    expected.lineNumber(),
                                    engineName,
                                    expected.formatBody(),
                                    String.join(" ", actual.header()),
                                    outcome.errorMessage(),
                                    String.join("\n", actual.resultLines())));
                }
            }
        }
        return failures;
    }

    /** Replaces the expected outcomes in file by this system's, except in records that do not apply to it. */
    public void recordOutcomes(Path file) throws IOException {
        StringBuilder text = new StringBuilder();
        for (LogicRecord record : LogicRecord.parseRecords(Files.readString(file))) {
            record.prelude().forEach(line -> text.append(line).append('\n'));
            text.append((record.appliesTo(engineName) ? describeOutcome(record, executeRecord(record)) : record)
                    .formatBody());
        }
        Files.writeString(file, text);
    }

    private QueryOutcome executeRecord(LogicRecord record) {
        String sql = engineName.equals(POSTGRESQL) ? PostgresServer.removePartitioning(record.sql()) : record.sql();
        return QueryOutcome.executeStatement(connection, sql);
    }

    private static LogicRecord describeOutcome(LogicRecord record, QueryOutcome outcome) {
        List<String> header = new ArrayList<>(List.of(record.header().getFirst()));
        List<String> lines = new ArrayList<>();
        if (outcome.sqlState() != null) {
            header.addAll(List.of("error", outcome.sqlState()));
        } else if (!record.isQuery()) {
            header.add("ok");
        } else {
            StringBuilder typeLetters = new StringBuilder();
            IntStream.range(0, outcome.typeNames().size())
                    .forEach(index -> typeLetters.append(outcome.getTypeLetter(index)));
            header.add(typeLetters.toString());
            record.header().stream().filter(OPTIONS::contains).forEach(header::add);
            outcome.rows().forEach(row -> lines.add(formatRow(row)));
            if (header.contains("rowsort")) {
                Collections.sort(lines);
            }
            if (header.contains("types")) {
                lines.addFirst(String.join(" ", outcome.typeNames()));
            }
            if (header.contains("names")) {
                lines.addFirst(String.join(" ", outcome.columnNames()));
            }
        }
        return new LogicRecord(record.lineNumber(), record.prelude(), header, record.sql(), lines);
    }

    private static String formatRow(List<@Nullable String> row) {
        return row.stream()
                .map(value -> value == null ? "NULL" : value.isEmpty() ? "(empty)" : value.replace("\n", "\\n"))
                .collect(Collectors.joining(" "));
    }
}
