package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static io.nyala.testing.harness.LocalCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.storage.local.ReplicaDirectory;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Earlier versions and dropped tables survive faults within their retention, and expire cleanly after it. */
@Timeout(240)
class RetentionTest {
    @Test
    void historySurvivesARestartAndTheLossOfEveryOriginalDisk(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 1, Map.of("deletion-grace-period", "1h"))) {
            cluster.query("CREATE TABLE kept AS SELECT 'old' AS note; CREATE TABLE dropped AS TABLE kept");
            String time = cluster.query("SELECT now()").getFirst();
            cluster.query("UPDATE kept SET note = 'new'; DROP TABLE dropped");
            cluster.nodes().addWorkers(2);
            cluster.waitUntilEveryFileHasLiveReplicas(3);
            cluster.nodes().killAllNodes();
            cluster.nodes().wipeDisk(cluster.getName(0));
            cluster.nodes().startAllNodes();
            for (String name : cluster.nodes().getWorkerNames()) {
                waitUntil(
                        name + " has the retired files",
                        () -> cluster.listStoredFiles(name).size() == 3);
            }
            cluster.query("UNDROP TABLE dropped");
            assertThat(cluster.query("SELECT * FROM dropped, kept, kept FOR SYSTEM_TIME AS OF '" + time + "' old"))
                    .containsExactly("old|new|old");
        }
    }

    @Test
    void anExpiredSnapshotSaysSoAndARestoredTableKeepsItsFiles(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 1, Map.of());
                Connection reader = cluster.nodes().openConnection(0)) {
            cluster.query(
                    "CREATE TABLE kept AS SELECT 'old' AS note; CREATE TABLE dropped AS TABLE kept; CREATE TABLE restored AS TABLE kept");
            executeSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            String version =
                    executeSql(reader, "SELECT metadata_version()").getFirst().getFirst();
            String time = cluster.query("SELECT now()").getFirst();
            cluster.query("UPDATE kept SET note = 'new'; DROP TABLE dropped, restored; UNDROP TABLE restored");
            cluster.waitUntilDiskMatchesMetadata(cluster.getName(0));

            assertThat(cluster.query("TABLE restored")).containsExactly("old");
            assertThatThrownBy(() -> executeSql(reader, "SELECT upper(note) FROM kept"))
                    .hasFieldOrPropertyWithValue("SQLState", "72000");
            for (String clause : List.of("VERSION AS OF " + version, "TIME AS OF '" + time + "'")) {
                assertThatThrownBy(() -> cluster.query("SELECT count(*) FROM kept FOR SYSTEM_" + clause))
                        .hasFieldOrPropertyWithValue("SQLState", "72000");
            }
            assertThatThrownBy(() -> cluster.query("UNDROP TABLE dropped"))
                    .hasMessageContaining("retention has expired");
        }
    }

    @Test
    void anExpiredSnapshotSaysSoWhileAFormerHolderIsDown(@TempDir Path root) throws Exception {
        try (StorageCluster cluster = StorageCluster.start(root, 3, Map.of());
                Connection reader = cluster.nodes().openConnection(0)) {
            cluster.query("CREATE TABLE notes AS SELECT 'old' AS note");
            cluster.waitUntilEveryFileHasLiveReplicas(3);
            String fileName = ReplicaDirectory.getFileName(
                    Long.parseLong(cluster.query("SELECT file_id FROM system.files WHERE table_name = 'notes'")
                            .getFirst()));
            executeSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT metadata_version()");
            cluster.query("TRUNCATE notes");
            for (String name : cluster.nodes().getWorkerNames()) {
                waitUntil(
                        name + " has deleted " + fileName,
                        () -> cluster.listStoredFiles(name).stream().noneMatch(path -> path.endsWith(fileName)));
            }
            cluster.nodes().killNodes(cluster.getName(2));
            waitUntil(
                    "the killed worker is not alive",
                    () -> cluster.query("SELECT count(*) FROM system.nodes WHERE state = 'alive'")
                            .equals(List.of("2")));

            assertThatThrownBy(() -> executeSql(reader, "SELECT upper(note) FROM notes"))
                    .hasFieldOrPropertyWithValue("SQLState", "72000");
        }
    }
}
