package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A later attempt or a backup scan reads the parts of a late replica, and no others, from the remaining replicas. */
class DividedFileFaultTest {
    private static final int ROW_COUNT = 1_000_000;
    private static final int DELETED_ID_MODULUS = 100;
    private static final String QUERY = "SELECT count(*), sum(id) FROM readings";

    private static QueryCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, SQLException {
        cluster = new QueryCluster(directory, 1);
        cluster.nodes.executeSql(
                0,
                "CREATE TABLE readings AS SELECT id FROM generate_series(1, %d) id ORDER BY id".formatted(ROW_COUNT));
        cluster.nodes.executeSql(0, "DELETE FROM readings WHERE id % " + DELETED_ID_MODULUS + " = 0");
        // The file sizes vary between runs. Without check_benefits, files below one row group are divided too.
        cluster.nodes.executeSql(0, "ALTER ROLE admin SET disabled_optimizer_rules = 'check_benefits'");
        try (Connection connection = cluster.openSession(0)) {
            assertThat(LocalCluster.executeSql(connection, "EXPLAIN ANALYZE " + QUERY)
                            .toString())
                    .contains("file parts=");
        }
    }

    @AfterEach
    void repairCluster() {
        cluster.repairCluster();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void laterAttemptScansAllParts() throws SQLException {
        // A backup scan would make a second attempt unnecessary.
        createScenario("SET hedging = off").freezeWorkersUntilSecondAttempt();
    }

    @Test
    void backupScansReplaceThePartsOfALateReplica() throws SQLException {
        createScenario("SET hedging = on").delayWorkersUntilBackupScan();
    }

    private static LateNodeScenario createScenario(String sessionSettings) {
        long[] ids = LongStream.rangeClosed(1, ROW_COUNT)
                .filter(id -> id % DELETED_ID_MODULUS != 0)
                .toArray();
        List<String> expectedRow = List.of(
                Integer.toString(ids.length), Long.toString(LongStream.of(ids).sum()));
        return new LateNodeScenario(cluster, sessionSettings, QUERY, List.of(expectedRow));
    }
}
