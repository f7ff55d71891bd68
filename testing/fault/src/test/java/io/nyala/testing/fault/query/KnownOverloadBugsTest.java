package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.KnownBug;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class KnownOverloadBugsTest {

    @Test
    @KnownBug(id = "runtime-18", failure = "the errors of the cold cluster", isIntermittent = true)
    void overloadedColdClusterFailsQueriesOnlyByAdmission(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 3, 1, 512 << 20, Map.of("query-threads", "2"))) {
            cluster.executeSql(0, """
                    CREATE TABLE facts PARTITIONED BY (part) AS SELECT id, id % 12 AS part FROM generate_series(1, 200000) id;
                    ALTER ROLE admin SET query_cache = off""");

            List<SQLException> errors = SessionBurst.runSessions(cluster, 100, 20, (connection, sessionIndex) -> {
                if (sessionIndex < 2) {
                    LocalCluster.executeSql(connection, "INSERT INTO facts VALUES (0, 0)");
                } else {
                    assertThat(LocalCluster.executeSql(connection, "SELECT sum(id % 2) FROM facts"))
                            .containsExactly(List.of("100000"));
                }
            });

            assertThat(errors)
                    .as("the errors of the cold cluster")
                    .allMatch(error -> "53000".equals(error.getSQLState()));
        }
    }
}
