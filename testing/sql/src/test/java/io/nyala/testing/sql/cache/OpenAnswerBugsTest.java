package io.nyala.testing.sql.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.nyala.testing.harness.KnownBug;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Differences from PostgreSQL 15 that are not fixed. */
class OpenAnswerBugsTest extends CacheTestBase {
    @Test
    @KnownBug(id = "answer-8", failure = "the guarded subquery")
    void caseGuardsEveryOperatorOfASubquery() throws SQLException {
        execute("CREATE TABLE stocked AS SELECT id FROM generate_series(1, 2) id");

        assertThatCode(
                        () -> execute(
                                "SELECT sum(CASE WHEN n = 2 THEN (SELECT max(id) FROM stocked WHERE id = (SELECT id FROM stocked WHERE id >= n)) END) FROM generate_series(1, 2) n"))
                .as("the guarded subquery")
                .doesNotThrowAnyException();
    }

    @Test
    @KnownBug(id = "answer-7", failure = "the captured groups")
    void capturesAnEmptyGroupAsPostgresqlDoes() throws SQLException {
        assertThat(execute("SELECT regexp_match('a', '((){1,1}?)*')"))
                .as("the captured groups")
                .isEqualTo("[[{\"\",\"\"}]]");
    }

    @Test
    @KnownBug(id = "answer-9", failure = "the value under the first key")
    void jsonPathSearchesEveryDuplicateKey() throws SQLException {
        assertThat(execute("SELECT '{\"a\":{\"x\":1},\"a\":{\"y\":2}}'::json #>> '{a,x}'"))
                .as("the value under the first key")
                .isEqualTo("[[1]]");
    }
}
