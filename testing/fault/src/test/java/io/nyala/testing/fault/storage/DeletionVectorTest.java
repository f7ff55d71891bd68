package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static io.nyala.testing.harness.LocalCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Files with deletion vectors, beside the metadata's shortcuts, undo, compaction, deletion, repair and backup. */
@Timeout(240)
class DeletionVectorTest {
    private static final String SUMMARY = "SELECT count(*), min(id), max(id), sum(id) FROM ";

    private static StorageCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws SQLException {
        cluster = StorageCluster.start(root, 4, Map.of("compaction-delay", "1s", "deletion-grace-period", "10min"));
        cluster.nodes().awaitFeatureLevel();
        cluster.query("ALTER ROLE admin SET deletion_vectors = always");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void everyKindOfReadOmitsDeletedRows() throws SQLException {
        cluster.query("CREATE TABLE reads AS SELECT generate_series(1, 300000) AS id, 0 AS n");
        assertThat(cluster.query(SUMMARY + "reads")).containsExactly("300000|1|300000|45000150000");
        String time = cluster.query("SELECT clock_timestamp()").getFirst();
        cluster.query("DELETE FROM reads WHERE id IN (1, 2, 200000)");
        cluster.query("DELETE FROM reads WHERE id >= 299999");
        assertThat(countDeletedRows("reads")).isEqualTo(5);
        for (int workerIndex = 0; workerIndex < 4; workerIndex++) {
            assertThat(cluster.query(workerIndex, SUMMARY + "reads")).containsExactly("299995|3|299998|44999349998");
        }
        assertThat(cluster.query("SELECT count(*) FROM reads")).containsExactly("299995");
        assertThat(cluster.query("SELECT count(*) FROM reads WHERE random() < 2"))
                .containsExactly("299995");
        assertThat(cluster.query("SELECT min(id), max(id) FROM reads")).containsExactly("3|299998");
        assertThat(cluster.query("SELECT id FROM reads ORDER BY id DESC LIMIT 2"))
                .containsExactly("299998", "299997");
        assertThat(cluster.query("SELECT count(*) FROM reads WHERE 1 / (id - 200000) = 0"))
                .containsExactly("299993");
        assertThat(cluster.query("SELECT id FROM reads WHERE id IN (2, 150000, 199999, 200000, 299999)"))
                .containsExactlyInAnyOrder("150000", "199999");
        assertThat(cluster.query("SELECT row_count FROM system.partitions WHERE table_name = 'reads'"))
                .containsExactly("299995");
        assertThat(cluster.query(SUMMARY + "reads FOR SYSTEM_TIME AS OF '" + time + "'"))
                .containsExactly("300000|1|300000|45000150000");
        cluster.query("DROP TABLE reads");
        cluster.query("UNDROP TABLE reads");
        assertThat(cluster.query(SUMMARY + "reads")).containsExactly("299995|3|299998|44999349998");
        cluster.query("VACUUM FULL reads");
        assertThat(countDeletedRows("reads")).isZero();
        assertThat(cluster.query(SUMMARY + "reads")).containsExactly("299995|3|299998|44999349998");
    }

    @Test
    void compactionRewritesAFileWithManyDeletedRows() throws SQLException {
        for (String order : List.of("", "SORT BY (id)")) {
            cluster.query("DROP TABLE IF EXISTS sparse; CREATE TABLE sparse (id integer) " + order);
            cluster.query("INSERT INTO sparse SELECT generate_series(1, 200000)");
            cluster.query("DELETE FROM sparse WHERE id % 5 = 0 OR id <= 10000");
            List<String> expectedSummary =
                    cluster.query(SUMMARY + "generate_series(10001, 200000) AS id WHERE id % 5 <> 0");
            waitUntil("the deleted rows are gone", () -> countDeletedRows("sparse") == 0);
            assertThat(cluster.query(SUMMARY + "sparse")).isEqualTo(expectedSummary);
        }
    }

    @Test
    void repeatableReadChangesAFileThatCompactionHasRewritten() throws SQLException {
        cluster.query("CREATE TABLE pinned AS SELECT generate_series(1, 100) AS id");
        cluster.query("DELETE FROM pinned WHERE id = 1");
        try (Connection connection = cluster.nodes().openConnection(1)) {
            executeSql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE pinned");
            for (int count = 0; count < 4; count++) {
                cluster.query("INSERT INTO pinned VALUES (1000)");
            }
            waitUntil("the file is merged", () -> countDeletedRows("pinned") == 0);
            executeSql(connection, "DELETE FROM pinned WHERE id = 2; DELETE FROM pinned WHERE id = 3; COMMIT");
        }
        assertThat(cluster.query(SUMMARY + "pinned")).containsExactly("101|4|1000|9044");
    }

    @Test
    void storedFilesFollowTheirLastReference(@TempDir Path root) throws Exception {
        Backups backups = new Backups(root.resolve("backup"));
        List<String> expectedSums;
        try (StorageCluster source = StorageCluster.start(root.resolve("source"), 3, Map.of())) {
            source.nodes().awaitFeatureLevel();
            source.createShipments();
            source.query("DELETE FROM shipments WHERE id <= 24");
            // Each of these supersedes a bitmap. The first vector file keeps eleven current ones, and the second none.
            source.query("SET deletion_vectors = always; DELETE FROM shipments WHERE id = 36");
            source.query("SET deletion_vectors = always; DELETE FROM shipments WHERE id = 48");
            expectedSums = List.of("95974|4608047616|3071168");
            assertThat(
                            source.query(
                                    "SELECT kind, count(*) FROM system.files WHERE table_name = 'shipments' GROUP BY 1 ORDER BY 1"))
                    .containsExactly("data|12", "deletion vectors|2");
            source.nodes().getWorkerNames().forEach(source::waitUntilDiskMatchesMetadata);

            source.nodes().killAllNodes();
            for (Path path : source.listStoredFiles(source.getName(0))) {
                Files.delete(path);
            }
            source.nodes().startAllNodes();
            source.nodes().getWorkerNames().forEach(source::waitUntilDiskMatchesMetadata);
            assertThat(source.query(StorageCluster.SUM_QUERY)).isEqualTo(expectedSums);
            backups.createBackup(source).checkSuccess();
            backups.seedNewCluster(source, root.resolve("copy")).checkSuccess();
        }
        try (StorageCluster copy = StorageCluster.start(root.resolve("copy"), 1, Map.of())) {
            copy.waitUntilEveryFileHasLiveReplicas(1);
            assertThat(copy.query(StorageCluster.SUM_QUERY)).isEqualTo(expectedSums);
        }
    }

    private static long countDeletedRows(String tableName) throws SQLException {
        return Long.parseLong(
                cluster.query("SELECT sum(deleted_row_count) FROM system.files WHERE table_name = '" + tableName + "'")
                        .getFirst());
    }
}
