package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Dropping the partition that system.files lists discards a lost file of any kind. */
class LostFileTest {
    private static StorageCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path root) {
        cluster = new StorageCluster(LocalCluster.start(
                        root,
                        1,
                        1,
                        512L << 20,
                        Map.of("query-history-interval", "1s", "scrub-interval", "2s", "compaction-delay", "1h"))
                .awaitFeatureLevel());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void onlyALostFileOfTheAuditLogCanBeDropped(@TempDir Path directory) throws Exception {
        String fileQuery = "SELECT file_id FROM system.files WHERE table_name = 'audit_log' ORDER BY 1";
        cluster.query("CREATE ROLE analyst");
        waitUntil("the audit log has two files", () -> cluster.query(fileQuery).size() >= 2);
        String drop = "ALTER TABLE pg_log.audit_log DROP PARTITION (day > '2000-01-01')";
        assertThatThrownBy(() -> cluster.query(drop)).hasFieldOrPropertyWithValue("SQLState", "55000");
        List<String> fileIds = cluster.query(fileQuery);
        deleteReplica(fileIds.getFirst());
        assertThatThrownBy(() -> cluster.query("SET ROLE analyst;" + drop))
                .hasFieldOrPropertyWithValue("SQLState", "42501");

        cluster.query(drop);

        assertThat(cluster.query(fileQuery)).doesNotContain(fileIds.getFirst()).contains(fileIds.get(1));
        assertThat(
                        cluster.query(
                                "SELECT count(*) FROM system.audit_log WHERE event = 'change' AND text LIKE 'ALTER TABLE pg_log.%'"))
                .containsExactly("1");
        new Backups(directory.resolve("backup"))
                .createBackup(cluster, "--keep", 1)
                .checkSuccess();
    }

    @Test
    void aFileOfTheAuditLogIsNotLostWhileItsBackupIsNotMounted(@TempDir Path directory) throws Exception {
        cluster.query("CREATE ROLE auditor");
        waitUntil(
                "the audit log has a file",
                () -> !cluster.query("SELECT 1 FROM system.files WHERE table_name = 'audit_log'")
                        .isEmpty());
        Backups backups = new Backups(directory.resolve("backup"));
        // Another test may have left a lost file of its table, which fails both commands and affects no other table.
        backups.createBackup(cluster);
        backups.seedNewCluster(cluster, directory.resolve("copy"));
        List<String> hiddenNames = List.of("format-version", "files");
        for (String name : hiddenNames) {
            Files.move(backups.directory().resolve(name), directory.resolve(name));
        }

        try (StorageCluster copy = StorageCluster.start(directory.resolve("copy"), 1, Map.of())) {
            assertThatThrownBy(() -> copy.query("ALTER TABLE pg_log.audit_log DROP PARTITION (day > '2000-01-01')"))
                    .hasMessageContaining("the restored backup may have");
        }
    }

    @Test
    void lostVectorFileListsEachPartitionThatNeedsIt() throws Exception {
        cluster.query(
                "CREATE TABLE parcels PARTITIONED BY (depot) AS SELECT i, i % 3 AS depot FROM generate_series(1, 3000) i");
        cluster.query("SET deletion_vectors = always; DELETE FROM parcels WHERE i <= 2");
        for (String fileId : cluster.query("SELECT file_id FROM system.files WHERE kind = 'deletion vectors'")) {
            deleteReplica(fileId);
        }
        String partitionQuery =
                "SELECT partition FROM system.files WHERE table_name = 'parcels' AND live_replica_count = 0";
        for (int count = 0; count < 2; count++) {
            cluster.query("ALTER TABLE parcels DROP PARTITION (%s)"
                    .formatted(cluster.query(partitionQuery).getFirst()));
        }
        assertThat(cluster.query(partitionQuery)).isEmpty();
        assertThat(cluster.query("SELECT count(*), max(i) FROM parcels")).containsExactly("1000|3000");
    }

    private static void deleteReplica(String fileId) throws IOException, SQLException {
        Files.delete(
                cluster.getFileDirectory("worker-1").resolve(ReplicaDirectory.getFileName(Long.parseLong(fileId))));
        waitUntil(
                "the scrub has noticed the loss",
                () -> cluster.query("SELECT live_replica_count FROM system.files WHERE file_id = " + fileId)
                        .equals(List.of("0")));
    }
}
