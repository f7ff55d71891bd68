package io.nyala.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.references.FileIndex;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SplitPlannerTest {
    @Test
    void aSetWithOneFilePerManifestIsSplit(@TempDir Path root) {
        try (TestWorkers workers = new TestWorkers(root)) {
            for (int index = 0; index < 1200; index++) {
                workers.addAbsentFiles(workers.createTable("t" + index), 1, 1000, "a", "b", "c");
            }

            assertThat(planUnit(workers, 1_100_000)).hasSize(1100);
        }
    }

    @Test
    void smallFilesOfEarlierTablesDoNotFillTheChange(@TempDir Path root) {
        try (TestWorkers workers = new TestWorkers(root)) {
            workers.addAbsentFiles(5000, 1, "a", "b", "c");
            int tableId = workers.createTable("large_files");
            workers.addAbsentFiles(tableId, 10, 1_000_000, "a", "b", "c");

            assertThat(planUnit(workers, 4_000_000))
                    .containsOnlyKeys(tableId)
                    .hasEntrySatisfying(tableId, fileIds -> assertThat(fileIds).hasSize(4));
        }
    }

    private static Map<Integer, List<Long>> planUnit(TestWorkers workers, long unitBytes) {
        return SplitPlanner.planUnit(new FileIndex("a").getFiles(workers.getState()), 0, unitBytes)
                .map(Change.SplitReplicaSet::fileIdsByTableId)
                .orElse(Map.of());
    }
}
