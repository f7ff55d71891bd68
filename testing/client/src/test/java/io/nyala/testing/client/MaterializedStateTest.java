package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of refreshes, and the populated state of earlier versions. */
class MaterializedStateTest extends ClientTestBase {
    @ParameterizedTest
    @ValueSource(strings = {"WITH DATA", "WITH NO DATA"})
    void olderRefreshFailsAfterANewerOneThatChangedNoFile(String option) throws SQLException {
        execute(
                "CREATE TABLE t (id int)",
                "CREATE MATERIALIZED VIEW m AS TABLE t " + option,
                "INSERT INTO t VALUES (1)");
        execute("BEGIN", "REFRESH MATERIALIZED VIEW m");
        try (Connection other = openConnection(1, Map.of())) {
            query(other, "TRUNCATE t");
            query(other, "REFRESH MATERIALIZED VIEW m " + option);
        }

        assertFails("COMMIT", "40001");
    }

    @Test
    void labeledRefreshCanBeRepeated() throws SQLException {
        execute("CREATE TABLE t AS SELECT 1 AS id", "CREATE MATERIALIZED VIEW m AS TABLE t WITH NO DATA");
        for (int count = 0; count < 2; count++) {
            execute("BEGIN", "SET LOCAL load_label = 'refresh'", "REFRESH MATERIALIZED VIEW m", "COMMIT");
            execute("BEGIN", "REFRESH MATERIALIZED VIEW m", "REFRESH MATERIALIZED VIEW m", "COMMIT");
        }

        assertThat(query("TABLE m")).containsExactly("1");
    }

    @Test
    void earlierVersionHasItsOwnState() throws SQLException {
        execute("CREATE TABLE t (id int)", "CREATE MATERIALIZED VIEW m AS TABLE t WITH NO DATA");
        String unpopulated = createQueryOfCurrentVersion();
        execute("REFRESH MATERIALIZED VIEW m");
        String empty = createQueryOfCurrentVersion();
        execute("INSERT INTO t VALUES (1)", "REFRESH MATERIALIZED VIEW m");
        String filled = createQueryOfCurrentVersion();

        for (String option : List.of("WITH DATA", "WITH NO DATA")) {
            execute("REFRESH MATERIALIZED VIEW m " + option);
            assertFails(unpopulated, "55000");
            assertThat(query(empty)).isEmpty();
            assertThat(query(filled)).containsExactly("1");
        }
        assertFails("TABLE m", "55000");
    }

    private String createQueryOfCurrentVersion() throws SQLException {
        return "SELECT * FROM m FOR SYSTEM_VERSION AS OF "
                + query("SELECT metadata_version()").getFirst();
    }
}
