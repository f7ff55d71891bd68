package io.nyala.testing.sql.logic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.sql.OutcomeComparison;
import io.nyala.testing.sql.QueryOutcome;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a file of SQLite's sqllogictest suite. An answer is right if it equals the file's or, where the dialects differ,
 * PostgreSQL's. Indexes and primary keys, which do not affect the results, are left out on Nyala.
 */
public final class SqliteSuiteRunner {
    /**
     * @param queryCount the queries that PostgreSQL answers
     * @param fileMatchCount the answers that equal the file's
     * @param failures the wrong answers and the errors
     */
    public record Report(int queryCount, int fileMatchCount, List<String> failures) {}

    private static final Pattern HASH_LINE = Pattern.compile("\\d+ values hashing to \\p{XDigit}+");

    private final Connection nyala;
    private final Connection postgres;

    public SqliteSuiteRunner(Connection nyala, Connection postgres) {
        this.nyala = nyala;
        this.postgres = postgres;
    }

    /** Runs all statements of the class path resource, and every queryStride-th query. */
    public Report runFile(String resourceName, int queryStride) throws IOException, SQLException {
        String schemaName = resourceName.replaceAll("\\W", "_");
        for (Connection connection : List.of(nyala, postgres)) {
            LocalCluster.executeSql(connection, "DROP SCHEMA IF EXISTS " + schemaName + " CASCADE");
            LocalCluster.executeSql(connection, "CREATE SCHEMA " + schemaName + "; SET search_path = " + schemaName);
        }
        List<String> failures = new ArrayList<>();
        List<String> pendingStatements = new ArrayList<>();
        int queryIndex = 0;
        int queryCount = 0;
        int fileMatchCount = 0;
        for (LogicRecord record : LogicRecord.parseRecords(readResource(resourceName))) {
            if (!record.appliesTo(LogicTestRunner.POSTGRESQL)
                    || (record.isQuery() && queryIndex++ % queryStride != 0)) {
                continue;
            }
            QueryOutcome expected = QueryOutcome.executeStatement(postgres, record.sql());
            if (expected.isError() || record.sql().matches("(?s)CREATE (UNIQUE )?INDEX.*")) {
                continue;
            } else if (!record.isQuery()) {
                pendingStatements.add(record.sql().replace(" PRIMARY KEY", ""));
                continue;
            }
            // One transaction for consecutive statements, so that single-row inserts share a file.
            LocalCluster.executeSql(nyala, String.join(";\n", pendingStatements));
            pendingStatements.clear();
            queryCount++;
            QueryOutcome actual = QueryOutcome.executeStatement(nyala, record.sql());
            if (!actual.isError() && formatValues(record, actual).equals(record.resultLines())) {
                fileMatchCount++;
                continue;
            }
            String difference = OutcomeComparison.findDifference(
                    expected, actual, record.sql().contains("ORDER BY"));
            if (difference != null) {
                failures.add(
                        "%s%n  %s:%d%n  %s".formatted(difference, resourceName, record.lineNumber(), record.sql()));
            }
        }
        return new Report(queryCount, fileMatchCount, failures);
    }

    private static String readResource(String resourceName) throws IOException {
        try (InputStream stream = requireNonNull(ClassLoader.getSystemResourceAsStream(resourceName), resourceName)) {
            return new String(stream.readAllBytes(), UTF_8);
        }
    }

    /** Returns the result in the suite's form: one value per line, or a hash of those lines. */
    private static List<String> formatValues(LogicRecord record, QueryOutcome outcome) {
        String typeLetters = record.header().get(1);
        List<String[]> rows = new ArrayList<>();
        for (List<@Nullable String> row : outcome.rows()) {
            rows.add(IntStream.range(0, row.size())
                    .mapToObj(index -> formatValue(
                            row.get(index), outcome.getTypeLetter(index) == 'T' ? 'T' : typeLetters.charAt(index)))
                    .toArray(String[]::new));
        }
        if (record.header().contains("rowsort")) {
            rows.sort(Arrays::compare);
        }
        Stream<String> values = rows.stream().flatMap(Arrays::stream);
        List<String> lines = (record.header().contains("valuesort") ? values.sorted() : values).toList();
        boolean isHashed = record.resultLines().size() == 1
                && HASH_LINE.matcher(record.resultLines().getFirst()).matches();
        return isHashed ? List.of(lines.size() + " values hashing to " + hashLines(lines)) : lines;
    }

    private static String formatValue(@Nullable String value, char typeLetter) {
        if (value == null) {
            return "NULL";
        }
        return switch (typeLetter) {
            case 'I' -> new BigDecimal(value).toBigInteger().toString();
            case 'R' -> new BigDecimal(value).setScale(3, RoundingMode.HALF_UP).toPlainString();
            default -> value.isEmpty() ? "(empty)" : value;
        };
    }

    private static String hashLines(List<String> lines) {
        try {
            MessageDigest digest = MessageDigest.getInstance("MD5");
            lines.forEach(line -> digest.update((line + "\n").getBytes(UTF_8)));
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every JDK provides MD5", exception);
        }
    }
}
