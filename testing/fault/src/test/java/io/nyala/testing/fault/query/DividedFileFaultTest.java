package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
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
        // A write may divide its rows among files of any sizes. An imported file keeps its eight row groups.
        Path tree = Files.createDirectories(
                cluster.nodes.getImportDirectory("worker-1").resolve("readings"));
        List<DataType> types = List.of(DataType.BIGINT);
        try (BatchFileWriter writer = new BatchFileWriter(tree.resolve("part.parquet"), List.of("id"), types)) {
            for (long firstId = 1; firstId <= ROW_COUNT; firstId += Batch.TARGET_ROW_COUNT) {
                writer.writeBatch(Batch.fromRows(
                        types,
                        LongStream.range(firstId, Math.min(firstId + Batch.TARGET_ROW_COUNT, ROW_COUNT + 1))
                                .mapToObj(List::<Object>of)
                                .toList()));
            }
            writer.finishFile();
        }
        cluster.nodes.executeSql(0, "CREATE TABLE readings FROM FILES 'readings'");
        cluster.nodes.executeSql(
                0, "SET deletion_vectors = always; DELETE FROM readings WHERE id % " + DELETED_ID_MODULUS + " = 0");
        Await.waitUntil(
                "the only file has three replicas",
                () -> cluster.nodes
                        .executeSql(
                                0,
                                "SELECT live_replica_count FROM system.files WHERE table_name = 'readings' AND kind = 'data'")
                        .equals(List.of(List.of("3"))));
        try (Connection connection = cluster.openSession(0)) {
            assertThat(LocalCluster.executeSql(connection, "EXPLAIN ANALYZE " + QUERY)
                            .toString())
                    .containsPattern("file parts=[2-8]\\b");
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
