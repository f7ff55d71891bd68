package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The first rounds of the audit log and the query history both find that their schema is missing. */
@Timeout(120)
class FirstLogRoundTest {
    @Test
    void bothLogsLoadTheirFirstRecordsOnceAndWithoutAConflict(@TempDir Path directory) throws Exception {
        Map<String, String> settings =
                Map.of("audit-log-days", "1", "query-history-days", "1", "query-history-interval", "400ms");
        try (LocalCluster cluster = LocalCluster.start(directory, 1, 1, 512 << 20, settings)) {
            cluster.freezeNodes("catalog-1");
            cluster.executeSql(0, "SELECT sum(n) AS first_sum FROM generate_series(1, 9) n");
            Path segmentDirectory = cluster.getDataDirectory("worker-1").resolve("system-logs/audit_log");
            Await.waitUntil("the logins of three rounds are on disk while the catalog is frozen", () -> {
                cluster.openConnection(0).close();
                try (Stream<Path> segments = Files.list(segmentDirectory)) {
                    return segments.count() >= 12;
                }
            });
            cluster.resumeNodes("catalog-1");
            cluster.executeSql(0, "CREATE ROLE first_role");
            String sql = """
                    SELECT (SELECT count(*) FROM system.query_history WHERE text LIKE 'SELECT sum(n) AS first_sum%'),
                        (SELECT count(*) FROM system.audit_log WHERE text = 'CREATE ROLE first_role'),
                        EXISTS (SELECT FROM system.audit_log WHERE event = 'login')""";
            Await.waitUntil(
                    "both logs are loaded", () -> cluster.executeSql(0, sql).equals(List.of(List.of("1", "1", "t"))));
            assertThat(cluster.readLog("worker-1")).doesNotContain("already exists");
        }
    }
}
