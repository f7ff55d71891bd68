package io.nyala.daemon.warmup;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** The common shapes of statement that the warm-up and the training run of the AOT cache execute. */
public final class SampleStatements {
    /** The statements that create the tables, query them, and change them. */
    public static final List<String> STATEMENTS = readStatements("warm-up.sql");

    /** The STATEMENTS that only read. */
    public static final List<String> QUERIES = STATEMENTS.stream()
            .filter(Pattern.compile("\\A(--.*\n)*(SELECT|WITH) ").asPredicate())
            .toList();

    /** They enlarge a table of STATEMENTS, and create the tables of LARGE_QUERIES. */
    public static final List<String> LARGE_INSERTS = readStatements("more-rows.sql");

    public static final List<String> LARGE_QUERIES = readStatements("large-queries.sql");

    /** Each has one integer parameter, and spends most of its time in code that runs once per query. */
    private static final List<String> SMALL_QUERIES = readStatements("small-queries.sql");

    private static final int PARAMETER_VALUE_COUNT = 997;

    private SampleStatements() {}

    /** Returns the statements that set a session up for a round. Small tables alone would get cached results, and no exchange. */
    public static String getRoundSettings(int roundIndex) {
        return switch (roundIndex % 4) {
            case 0 -> "RESET ALL";
            case 2 -> "RESET ALL; SET query_cache = off";
            default ->
                "SET query_cache = off; SET node_opening_micros = 0;"
                        + " SET disabled_optimizer_rules = 'check_benefits,gather_small_inputs'";
        };
    }

    /** Consecutive values of queryIndex give other shapes and literals. A third of the queries are prepared. */
    public static void executeSmallQuery(Connection connection, int queryIndex) throws SQLException {
        String sql = SMALL_QUERIES.get(queryIndex % SMALL_QUERIES.size());
        int value = queryIndex % PARAMETER_VALUE_COUNT;
        if (queryIndex % 3 == 0) {
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                statement.setInt(1, value);
                statement.execute();
            }
        } else {
            executeStatement(connection, sql.replace("?", Integer.toString(value)));
        }
    }

    static void executeStatement(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static List<String> readStatements(String name) {
        try (InputStream input = Objects.requireNonNull(SampleStatements.class.getResourceAsStream(name))) {
            return List.of(new String(input.readAllBytes(), StandardCharsets.UTF_8).split(";\n", 0));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
