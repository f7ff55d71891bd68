package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** Values of 22 MB cross an exchange between two workers, each of which has a heap for 18 of them and 8 query threads. */
@Timeout(300)
class LongValueTest {
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws SQLException {
        cluster = LocalCluster.start(directory, 2, 1, 400 << 20, Map.of("query-threads", "8"));
        cluster.executeSql(0, """
                CREATE TABLE documents AS SELECT repeat(md5(id::text), 700000) AS body FROM generate_series(1, 1) id;
                CREATE TABLE seeds AS SELECT md5(id::text) AS seed FROM generate_series(1, 1) id;
                ALTER ROLE admin SET query_cache = off""");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            documents;                                3
            documents;                                1
            (SELECT repeat(seed, 700000) FROM seeds); 3
            """)
    void concurrentExportsOfALongValueWaitForMemory(String source, int maxAttemptCount) throws Exception {
        cluster.executeSql(0, "ALTER ROLE admin SET max_query_attempts = " + maxAttemptCount);

        List<SQLException> errors = SessionBurst.runSessions(
                cluster,
                24,
                2,
                (connection, _) -> assertThat(connection
                                .unwrap(PGConnection.class)
                                .getCopyAPI()
                                .copyOut("COPY " + source + " TO STDOUT (FORMAT csv)", OutputStream.nullOutputStream()))
                        .isEqualTo(1));

        assertThat(errors).as("the errors of the exports").isEmpty();
        cluster.getWorkerNames()
                .forEach(name -> assertThat(cluster.readLog(name)).doesNotContain("OutOfMemoryError"));
    }
}
