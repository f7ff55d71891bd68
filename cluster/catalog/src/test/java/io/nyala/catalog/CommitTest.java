package io.nyala.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class CommitTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void syncCommitsAreVisibleEverywhereAndSurviveRestartOfWholeCluster(int replicaCount) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, replicaCount).startAll(6)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            for (int day = 0; day < 30; day++) {
                TestTables.addPartitions(cluster.getWorker(day % 6), tableId, day, 1, true);
                assertThat(TestTables.countFiles(cluster.getWorker((day + 5) % 6), tableId))
                        .isEqualTo(day + 1);
            }
            TestTables.addPartitions(cluster.getWorker(0), tableId, 100, 20_000, true);

            cluster.close();
            cluster.startAll(6);

            assertThat(TestTables.countFiles(cluster.getWorker(5), tableId)).isEqualTo(20_030);
            TestTables.addPartitions(cluster.getWorker(5), tableId, 50, 1, true);
            assertThat(TestTables.countFiles(cluster.getWorker(0), tableId)).isEqualTo(20_031);
        }
    }
}
