package io.nyala.testing.fault.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.cluster.FileHandover;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class HandoverTimeoutTest {
    @Test
    void growsWithTheVolumeThatAWorkerHandsOver(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 1, Map.of());
                Connection connection = cluster.nodes().openConnection(0)) {
            FileHandover handover = new FileHandover(connection, "worker-1");
            Duration emptyTimeout = handover.computeProgressTimeout();

            cluster.query("CREATE TABLE notes AS SELECT md5(i::text) FROM generate_series(1, 500000) AS i");

            assertThat(handover.computeProgressTimeout()).isGreaterThan(emptyTimeout);
            long byteCount = Long.parseLong(
                    cluster.query("SELECT sum(size_bytes) FROM system.files").getFirst());
            assertThat(new FileHandover(connection, "worker-1", 1024).computeProgressTimeout())
                    .isGreaterThan(Duration.ofSeconds(byteCount / 1024));
        }
    }

    @Test
    void coversTheCopyAtALowRepairRate(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 1, Map.of("repair-rate", "1k"));
                Connection connection = cluster.nodes().openConnection(0)) {
            cluster.query("CREATE TABLE notes AS SELECT md5(i::text) FROM generate_series(1, 100000) AS i");
            long byteCount = Long.parseLong(
                    cluster.query("SELECT sum(size_bytes) FROM system.files").getFirst());

            assertThat(new FileHandover(connection, "worker-1").computeProgressTimeout())
                    .as("the timeout of node remove")
                    .isGreaterThan(Duration.ofSeconds(byteCount / 1024));
        }
    }

    @Test
    void coversDroppedTablesAndTheTemporaryTablesOfOtherSessions(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(
                        root, 1, LocalCluster.withoutSystemLogs(Map.of("deletion-grace-period", "1h")));
                Connection connection = cluster.nodes().openConnection(0);
                Connection session = cluster.nodes().openConnection(0);
                Statement statement = session.createStatement()) {
            FileHandover handover = new FileHandover(connection, "worker-1", 1024);
            Duration emptyTimeout = handover.computeProgressTimeout();

            statement.execute("CREATE TABLE notes AS SELECT 1 AS id");
            statement.execute("DROP TABLE notes");
            Duration undoTimeout = handover.computeProgressTimeout();
            statement.execute("CREATE TEMP TABLE scratch AS SELECT md5(i::text) FROM generate_series(1, 100000) AS i");

            assertThat(undoTimeout).as("the timeout with a dropped table").isGreaterThan(emptyTimeout);
            assertThat(handover.computeProgressTimeout())
                    .as("the timeout with a temporary table")
                    .isGreaterThan(undoTimeout);
        }
    }
}
