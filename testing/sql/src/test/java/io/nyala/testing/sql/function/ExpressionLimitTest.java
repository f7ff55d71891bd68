package io.nyala.testing.sql.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No expression exhausts the heap of a small worker, or outlives its statement. */
class ExpressionLimitTest {
    private static final long HEAP_BYTES = 256 << 20;

    /** A text of 20 MB per row, which is small as long as all rows refer to one copy. */
    private static final String LONG_TEXT = "substr(repeat('a', 20000000), i)";

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(directory, 1, 1, HEAP_BYTES, Map.of("spill-limit", "256m"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** All rows together exceed the heap, so the batch must be refused by its charge and evaluated in slices. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '¦',
            quoteCharacter = '"',
            value = {
                "300 ¦ repeat('ab', 500000 + i)",
                "150 ¦ lpad('a', 1000000 + i, 'é')",
                "300 ¦ replace(repeat('a', 1000), 'a', repeat('b', 1000 + i))",
                "300 ¦ format('%*s', 1000000 + i, i)",
                "16 ¦ i || " + LONG_TEXT,
                "16 ¦ upper(" + LONG_TEXT + ")",
                "32 ¦ CASE WHEN i % 2 = 0 THEN " + LONG_TEXT + " ELSE 'b' END",
                "16 ¦ greatest(" + LONG_TEXT + ", 'b')",
                "64 ¦ string_to_array(repeat('a', 100000 + i), NULL)"
            })
    void batchBeyondTheMemoryLimitIsSliced(String rowCount, String expression) throws SQLException {
        assertThat(cluster.executeSql(
                        0, "SELECT count(" + expression + ") FROM generate_series(1, " + rowCount + ") AS i"))
                .containsExactly(List.of(rowCount));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "translate(" + LONG_TEXT + ", 'a', 'b')",
                "string_to_array(repeat('a', 4000000 + i), NULL)",
                "regexp_match(" + LONG_TEXT + ", '((((((((((((.*))))))))))))')",
                "array_fill(repeat('a', 1000), ARRAY[1000000 + i])",
                "to_json(repeat(chr(1), 5000000 + i))"
            })
    void valueBeyondTheMemoryLimitFails(String expression) {
        assertFails("SELECT count(" + expression + ") FROM generate_series(1, 64) AS i", "53200");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT string_agg(" + LONG_TEXT + ", '') FROM generate_series(1, 4096) AS i",
                "SELECT max(" + LONG_TEXT + ") FROM generate_series(1, 4096) AS i GROUP BY i"
            })
    void aggregatesBeyondTheSpillLimitFail(String sql) {
        assertFails(sql, "53100");
    }

    @Test
    void setFunctionBeyondTheMemoryLimitFails() {
        assertFails("SELECT count(*) FROM string_to_table(repeat('a', 4000000), NULL)", "53200");
    }

    @Test
    void longValuesThatFitSucceed() throws SQLException {
        assertThat(cluster.executeSql(
                        0, "SELECT sum(length(repeat('a', 1000 + i % 2))) FROM generate_series(1, 200000) AS i"))
                .containsExactly(List.of("200100000"));
    }

    /** Each expression takes more than a minute unless it is cancelled. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "repeat('a', 2000000) LIKE '%' || repeat('a_', 300000) || 'b%'",
                "strpos(repeat('a', 2000000), repeat('a', 1000000) || 'ba') > 0",
                "btrim(repeat('a', 1000000), repeat('b', 1000000) || 'a') = ''",
                "string_to_array(repeat('a', 2000000), repeat('a', 1000000) || 'ba') IS NULL",
                "('[' || repeat('0,', 100000) || '1]')::jsonb @> ('[' || repeat('1,', 100000) || '1]')::jsonb",
                "(SELECT count(*) > 0 FROM generate_series(1, 100000000) AS i WHERE repeat('ab', 2000000) ~ ('(.{99}){99}c' || i))",
                "(SELECT count(factorial(32000 + i % 2) % 7) > 0 FROM generate_series(1, 100000000) AS i)"
            })
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void longComputationEndsWithItsStatement(String condition) throws SQLException {
        cluster.executeSql(0, "CREATE TABLE IF NOT EXISTS results (result boolean)");
        assertFails("SET statement_timeout = 300; SELECT " + condition, "57014");
        assertFails("SET statement_timeout = 300; INSERT INTO results VALUES (" + condition + ")", "57014");
    }

    /** Each level doubles the size of the expression or of its type. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '¦',
            quoteCharacter = '"',
            value = {
                "((@, i) < (i > 2, 3)) ¦ i > 1 ¦ SELECT @ FROM generate_series(1, 3) AS i ¦ 54001",
                "((CASE WHEN @ THEN now() END, interval '1 day') OVERLAPS (now(), now())) ¦ i > 1 ¦ SELECT @ FROM generate_series(1, 3) AS i ¦ 54001",
                "(SELECT named_struct('x', i, 'y', i) AS i FROM @ AS s) ¦ (SELECT 1 AS i) ¦ SELECT i FROM @ AS s ¦ 54000"
            })
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void exponentialStatementIsRefused(String template, String innermost, String statement, String expectedState) {
        String text = innermost;
        for (int level = 0; level < 40; level++) {
            text = template.replace("@", text);
        }
        String sql = statement.replace("@", text);
        assertThatThrownBy(() -> cluster.executeSql(0, sql)).hasFieldOrPropertyWithValue("SQLState", expectedState);
    }

    /** The JVM's own OutOfMemoryError has the same SQLSTATE, so the message must name a limit. */
    private static void assertFails(String sql, String expectedState) {
        assertThatThrownBy(() -> cluster.executeSql(0, sql)).isInstanceOfSatisfying(SQLException.class, error -> {
            assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(expectedState);
            assertThat(error.getMessage()).containsAnyOf("MiB", "2 GiB", "statement timeout");
        });
    }
}
