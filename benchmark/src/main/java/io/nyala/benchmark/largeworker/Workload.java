package io.nyala.benchmark.largeworker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/** The statements of one measurement. Each answer is compared with the one that the data's formulas imply. */
enum Workload {
    LOOKUP(96, 1, false),
    DASHBOARD(96, 1, false),
    LOOKUP_ROLES(204, 200, false),
    DASHBOARD_ROLES(204, 200, false),
    LOOKUP_EXTENDED(96, 1, true),
    DASHBOARD_EXTENDED(96, 1, true),
    COPY(24, 1, false);

    static final String SETUP_SQL = """
        CREATE TABLE depots AS SELECT g AS depot_id, 'depot ' || g AS depot_name FROM generate_series(0, 999) g;
        CREATE TABLE shipments PARTITIONED BY (day) AS
        SELECT g::bigint AS id, (g::bigint * 7919 % 1000)::int AS depot_id, g % 1000 AS weight, g / 50000 AS day
        FROM generate_series(0, 999999) g;
        CREATE TABLE scans (id bigint, depot_id int, note text)""";

    private static final int COPIED_ROW_COUNT = 100_000;
    private static final byte[] COPIED_ROWS = IntStream.range(0, COPIED_ROW_COUNT)
            .mapToObj(id -> id + "\t" + id * 7919 % 1000 + "\tscanned at gate " + id % 97 + "\n")
            .collect(Collectors.joining())
            .getBytes(UTF_8);

    /** Of all clusters together. */
    final int sessionCount;

    final int roleCount;
    final boolean usesExtendedProtocol;

    Workload(int sessionCount, int roleCount, boolean usesExtendedProtocol) {
        this.sessionCount = sessionCount;
        this.roleCount = roleCount;
        this.usesExtendedProtocol = usesExtendedProtocol;
    }

    void runStatement(Connection connection) throws SQLException, IOException {
        switch (this) {
            case LOOKUP, LOOKUP_ROLES, LOOKUP_EXTENDED -> {
                int id = ThreadLocalRandom.current().nextInt(1_000_000);
                checkAnswer(
                        runQuery(
                                connection, "SELECT weight FROM shipments WHERE day = %s AND id = %s", id / 50_000, id),
                        id % 1000);
            }
            case DASHBOARD, DASHBOARD_ROLES, DASHBOARD_EXTENDED -> {
                int weight = ThreadLocalRandom.current().nextInt(1, 901);
                String sql = """
                    SELECT sum(n)::bigint FROM (SELECT depot_name, count(*) AS n FROM shipments JOIN depots USING (depot_id)
                    WHERE day = %s AND weight >= %s GROUP BY 1) t""";
                checkAnswer(
                        runQuery(connection, sql, ThreadLocalRandom.current().nextInt(20), weight),
                        50L * (1000 - weight));
            }
            case COPY ->
                checkAnswer(
                        connection
                                .unwrap(PGConnection.class)
                                .getCopyAPI()
                                .copyIn("COPY scans FROM STDIN", new ByteArrayInputStream(COPIED_ROWS)),
                        COPIED_ROW_COUNT);
        }
    }

    private long runQuery(Connection connection, String template, int first, int second) throws SQLException {
        if (!usesExtendedProtocol) {
            try (Statement statement = connection.createStatement()) {
                return readValue(statement.executeQuery(template.formatted(first, second)));
            }
        }
        try (PreparedStatement statement = connection.prepareStatement(template.replace("%s", "?"))) {
            statement.setInt(1, first);
            statement.setInt(2, second);
            return readValue(statement.executeQuery());
        }
    }

    private long readValue(ResultSet result) throws SQLException {
        if (!result.next()) {
            throw new IllegalStateException(this + " returned no row");
        }
        return result.getLong(1);
    }

    private void checkAnswer(long actual, long expected) {
        if (actual != expected) {
            throw new IllegalStateException("%s returned %d instead of %d".formatted(this, actual, expected));
        }
    }
}
