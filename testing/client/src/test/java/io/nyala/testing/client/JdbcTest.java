package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.Await;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JdbcTest extends ClientTestBase {
    private static final String LONG_QUERY = "SELECT count(*) FROM generate_series(1, 1000000000000) n WHERE n % 7 = 3";

    /** Other threads encode most batches. The session encodes the one with the long value, after those before it. */
    @ParameterizedTest
    @ValueSource(strings = {"0", "-1"})
    void largeResultKeepsItsOrderAndValues(String prepareThreshold) throws SQLException {
        try (Connection session = openConnection(1, Map.of("prepareThreshold", prepareThreshold));
                PreparedStatement select = session.prepareStatement("""
                        SELECT n::bigint * n * n * 7919, nullif(n % 7, 0) / 8::float8, repeat('x', CASE n WHEN 50000 THEN 2000000 ELSE n % 40 END)
                        FROM generate_series(1, 100000) n""");
                ResultSet rows = select.executeQuery()) {
            for (long number = 1; number <= 100_000; number++) {
                assertThat(rows.next()).isTrue();
                assertThat(Arrays.<Object>asList(
                                rows.getLong(1),
                                rows.getObject(2),
                                rows.getString(3).length()))
                        .isEqualTo(Arrays.asList(
                                number * number * number * 7919,
                                number % 7 == 0 ? null : number % 7 / 8.0,
                                number == 50_000 ? 2_000_000 : (int) number % 40));
            }
            assertThat(rows.next()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "-1"})
    void valuesSurviveARoundTripInTextAndBinaryFormats(String prepareThreshold) throws SQLException {
        execute(
                "CREATE TABLE t (a bool, b int2, c int4, d int8, e float4, f float8, g numeric(12,2), h numeric(38,10), i text, j varchar(5), k date, l time, m timestamp, n timestamptz, o bytea, p uuid)");
        List<Object> values = List.of(
                true,
                (short) -32768,
                Integer.MIN_VALUE,
                Long.MAX_VALUE,
                1.5f,
                -1e-300,
                new BigDecimal("-0.05"),
                new BigDecimal("1234567890123456789012345678.0000000001"),
                "zürich 🚚",
                "ab",
                LocalDate.of(1969, 12, 31),
                LocalTime.of(23, 59, 59, 999_999_000),
                LocalDateTime.of(1999, 12, 31, 23, 59, 59, 1000),
                OffsetDateTime.parse("2026-03-29T01:30:00Z"),
                new byte[] {0, -1},
                UUID.fromString("00112233-4455-6677-8899-aabbccddeeff"));
        try (Connection session = openConnection(1, Map.of("prepareThreshold", prepareThreshold));
                PreparedStatement insert =
                        session.prepareStatement("INSERT INTO t VALUES (?" + ", ?".repeat(values.size() - 1) + ")");
                PreparedStatement select = session.prepareStatement("SELECT * FROM t")) {
            for (int index = 0; index < values.size(); index++) {
                insert.setObject(index + 1, values.get(index));
            }
            assertThat(insert.executeUpdate()).isEqualTo(1);
            ResultSet rows = select.executeQuery();

            assertThat(rows.next()).isTrue();
            for (int index = 0; index < values.size(); index++) {
                Object expected = values.get(index);
                assertThat(
                                expected instanceof byte[]
                                        ? rows.getBytes(index + 1)
                                        : rows.getObject(index + 1, expected.getClass()))
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void bindsArraysNarrowIntegersAndUntypedNulls() throws SQLException {
        try (PreparedStatement select = connection.prepareStatement(
                "SELECT n FROM generate_series(1::bigint, 9) n WHERE n = ANY (?) AND coalesce(?, n) > ? ORDER BY n LIMIT ?")) {
            select.setObject(1, new long[] {2, 4, 6, 8});
            select.setNull(2, Types.OTHER);
            select.setShort(3, (short) 2);
            select.setShort(4, (short) 2);

            assertThat(readColumn(select.executeQuery(), "n")).containsExactly("4", "6");
            assertThat(select.getParameterMetaData().getParameterTypeName(2)).isEqualTo("int8");
        }
    }

    @Test
    void preparedStatementFollowsASchemaChange() throws SQLException {
        execute("CREATE TABLE t AS SELECT 1 AS a");
        try (PreparedStatement select = connection.prepareStatement("SELECT * FROM t")) {
            for (int run = 0; run < 8; run++) {
                select.executeQuery().close();
            }
            cluster.executeSql(2, "ALTER TABLE " + schemaName + ".t ADD COLUMN b text");

            assertThat(select.executeQuery().getMetaData().getColumnCount()).isEqualTo(2);
        }
    }

    @Test
    void aPreparedStatementFollowsAWidenedNumeric() throws SQLException {
        execute("CREATE TABLE t (rate numeric(8,2))");
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?)");
                PreparedStatement select = connection.prepareStatement(
                        "SELECT rate, rate * ?, ?, coalesce(?, rate) FROM t ORDER BY rate DESC")) {
            for (int index = 0; index < 10; index++) {
                if (index == 9) {
                    cluster.executeSql(1, "ALTER TABLE " + schemaName + ".t ALTER COLUMN rate TYPE numeric(12,4)");
                }
                insert.setObject(1, "1.2345", Types.OTHER);
                insert.execute();
                for (int number = 1; number <= 3; number++) {
                    select.setBigDecimal(number, BigDecimal.valueOf(123, index));
                }
                try (ResultSet rows = select.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                    assertThat(rows.getString(1)).isEqualTo(index == 9 ? "1.2345" : "1.23");
                    assertThat((BigDecimal) rows.getObject(3)).isEqualByComparingTo(BigDecimal.valueOf(123, index));
                }
            }
        }
    }

    @Test
    void theValueOfAParameterMayChangeTheScaleOfAResult() throws SQLException {
        execute(
                "CREATE TABLE t AS SELECT 1.2345::numeric(8,4) AS rate",
                "PREPARE scaled (integer) AS SELECT rate * $1 FROM t");
        connection.setAutoCommit(false);
        try (PreparedStatement select = connection.prepareStatement("SELECT round(rate, ?), rate * ? FROM t")) {
            for (int index = 0; index < 12; index++) {
                select.setInt(1, index % 5);
                select.setInt(2, index * index);
                try (ResultSet rows = select.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                    assertThat(rows.getObject(1))
                            .isEqualTo(new BigDecimal("1.2345").setScale(index % 5, RoundingMode.HALF_UP));
                }
                assertThat(query("EXECUTE scaled (2)")).containsExactly("2.4690");
            }
        }
    }

    @Test
    void interleavesSuspendedPortals() throws SQLException {
        connection.setAutoCommit(false);
        try (Statement first = connection.createStatement();
                Statement second = connection.createStatement()) {
            first.setFetchSize(7);
            second.setFetchSize(5000);
            ResultSet ascending = first.executeQuery("SELECT n FROM generate_series(1, 10000) n ORDER BY n");
            ResultSet descending = second.executeQuery("SELECT n FROM generate_series(1, 10000) n ORDER BY n DESC");
            for (int n = 1; n <= 10_000; n++) {
                assertThat(ascending.next() && descending.next()).isTrue();
                assertThat(List.of(ascending.getInt(1), descending.getInt(1))).containsExactly(n, 10_001 - n);
            }
            assertThat(ascending.next() || descending.next()).isFalse();
        }
    }

    @Test
    void rewrittenBatchBindsThousandsOfParameters() throws SQLException {
        execute("CREATE TABLE t (a int, b text, c date)");
        try (Connection session = openConnection(0, Map.of("reWriteBatchedInserts", "true"));
                PreparedStatement insert = session.prepareStatement("INSERT INTO t VALUES (?, ?, ?)")) {
            for (int n = 1; n <= 3000; n++) {
                insert.setInt(1, n);
                insert.setString(2, "row " + n);
                insert.setDate(3, java.sql.Date.valueOf("2026-01-02"));
                insert.addBatch();
            }
            insert.executeBatch();
        }

        assertThat(query("SELECT sum(a), count(DISTINCT b), max(c) FROM t")).containsExactly("4501500|3000|2026-01-02");
    }

    @Test
    void cancelAndTimeoutLeaveTheConnectionUsable() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(1);
            assertThatThrownBy(() -> statement.execute(LONG_QUERY)).hasMessageContaining("user request");
        }
        execute("SET statement_timeout = '200ms'");
        assertFails(LONG_QUERY, "57014").hasMessageContaining("statement timeout");
        assertFails("SELECT pg_sleep(3600)", "57014");
        execute("RESET statement_timeout", "SELECT pg_sleep(0.001)");

        assertThat(query("SELECT 1")).containsExactly("1");
    }

    @Test
    void disconnectCancelsTheQuery() throws SQLException {
        String stateQuery = "SELECT state FROM system.queries WHERE text LIKE '%AND n > 42'";
        Connection session = openConnection(1, Map.of());
        CompletableFuture<?> execution =
                CompletableFuture.runAsync(() -> assertFails(session, LONG_QUERY + " AND n > 42", "08006"));
        Await.waitUntil("the query runs", () -> query(stateQuery).equals(List.of("running")));

        session.abort(Runnable::run);

        Await.waitUntil("the query has ended", () -> query(stateQuery).equals(List.of("failed")));
        assertThat(execution).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void sqlLevelPreparedStatementsDetectChangedColumns() throws SQLException {
        try (Connection session = openConnection(0, Map.of("preferQueryMode", "simple"))) {
            query(
                    session,
                    "CREATE TABLE t (a int); PREPARE add AS INSERT INTO t VALUES ($1); PREPARE find (int) AS SELECT * FROM t WHERE a > $1");
            query(session, "EXECUTE add (1); EXECUTE add ('2')");

            assertThat(query(session, "EXECUTE find (1)")).containsExactly("2");
            assertFails(session, "EXECUTE find", "42601");
            assertThat(query(session, "EXPLAIN ANALYZE EXECUTE find (1)")).anyMatch(line -> line.contains("Scan"));
            execute("ALTER TABLE t ADD COLUMN b int");
            assertFails(session, "EXECUTE find (1)", "0A000");
            query(session, "DEALLOCATE find");
            assertFails(session, "EXECUTE find (1)", "26000");
        }
    }

    @Test
    void databaseMetadataDescribesTablesAndColumns() throws SQLException {
        execute(
                "CREATE TABLE t (id bigint NOT NULL, weight numeric(12,2), code varchar(7))",
                "CREATE VIEW v AS SELECT id FROM t");
        DatabaseMetaData metadata = connection.getMetaData();

        assertThat(readColumn(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("nyala");
        assertThat(readColumn(metadata.getSchemas(), "TABLE_SCHEM")).contains("public", schemaName);
        assertThat(readColumn(metadata.getTables(null, schemaName, "%", null), "TABLE_TYPE"))
                .containsExactly("TABLE", "VIEW");
        assertThat(readColumn(metadata.getColumns(null, schemaName, "t", "%"), "COLUMN_SIZE"))
                .containsExactly("19", "12", "7");
        assertThat(readColumn(metadata.getColumns(null, schemaName, "t", "%"), "IS_NULLABLE"))
                .containsExactly("NO", "YES", "YES");
        assertThat(readColumn(metadata.getTypeInfo(), "TYPE_NAME")).contains("int4", "timestamptz", "_text");
        assertThat(readColumn(metadata.getTablePrivileges(null, schemaName, "t"), "PRIVILEGE"))
                .contains("SELECT");
        assertThat(metadata.getSQLKeywords()).contains("ilike");
        assertThat(metadata.getMaxColumnNameLength()).isEqualTo(63);
        assertThat(metadata.getMaxColumnsInIndex()).isEqualTo(32);
        assertThat(metadata.getDefaultTransactionIsolation()).isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
        assertThat(connection.getSchema()).isEqualTo(schemaName);
        assertThat(connection.isValid(10)).isTrue();
    }

    @Test
    void databaseMetadataFindsNoKeysIndexesOrRoutines() throws SQLException {
        execute("CREATE TABLE t (id bigint NOT NULL)");
        DatabaseMetaData metadata = connection.getMetaData();

        assertThat(metadata.getPrimaryKeys(null, schemaName, "t").next()).isFalse();
        assertThat(metadata.getImportedKeys(null, schemaName, "t").next()).isFalse();
        assertThat(metadata.getExportedKeys(null, schemaName, "t").next()).isFalse();
        assertThat(metadata.getIndexInfo(null, schemaName, "t", false, false).next())
                .isFalse();
        assertThat(metadata.getBestRowIdentifier(null, schemaName, "t", 0, false)
                        .next())
                .isFalse();
        assertThat(metadata.getFunctions(null, schemaName, "%").next()).isFalse();
        assertThat(metadata.getProcedures(null, schemaName, "%").next()).isFalse();
        assertThat(metadata.getUDTs(null, schemaName, "%", null).next()).isFalse();
    }

    @Test
    void catalogFiltersSkipOnlyRelationsThatCannotMatch() throws SQLException {
        execute("CREATE TABLE a_b (x int)", "CREATE TABLE axb (y int)", "CREATE TABLE \"A\" (z int)");
        String select =
                "SELECT attname FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relnamespace = current_schema::text::regnamespace AND ";

        assertThat(query(select + "relname LIKE 'a_b'")).containsExactlyInAnyOrder("x", "y");
        assertThat(query(select + "relname ~ '^(axb)$'")).containsExactly("y");
        assertThat(query(select + "relname ~* '^(a)$'")).containsExactly("z");
        assertThat(query(select + "relname IN ('A', 'axb') AND relname >= 'a'")).containsExactly("y");
        assertThat(query(select + "relkind = ANY (ARRAY['r'::varchar]) AND c.oid = 'a_b'::regclass"))
                .containsExactly("x");
    }

    @Test
    void resultMetadataNamesTheSourceColumn() throws SQLException {
        execute("CREATE TABLE t (dropped int, weight numeric(12,2) NOT NULL)", "ALTER TABLE t DROP COLUMN dropped");
        try (Statement statement = connection.createStatement()) {
            ResultSetMetaData columns =
                    statement.executeQuery("SELECT weight AS w FROM t").getMetaData();

            assertThat(List.of(columns.getPrecision(1), columns.getScale(1), columns.isNullable(1)))
                    .containsExactly(12, 2, ResultSetMetaData.columnNoNulls);
            assertThat(columns.getTableName(1)).isEqualTo("t");
        }
    }

    @Test
    void everySystemTableCanBeRead() throws SQLException {
        execute(
                "CREATE TABLE t PARTITIONED BY (b) AS SELECT 1 AS a, 2 AS b",
                "CREATE VIEW v AS SELECT a FROM t",
                "GRANT SELECT ON t TO PUBLIC");
        List<String> names = query(
                "SELECT table_schema || '.' || table_name FROM information_schema.tables WHERE table_schema IN ('pg_catalog', 'information_schema', 'system')");

        assertThat(names).contains("pg_catalog.pg_class", "information_schema.columns", "system.files");
        for (String name : names) {
            assertThat(query("SELECT * FROM " + name)).as(name).doesNotContainNull();
        }
    }

    private static List<String> readColumn(ResultSet rows, String columnName) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(columnName));
        }
        return values;
    }
}
