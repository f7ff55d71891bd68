package io.nyala.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.metadata.table.Retention;
import io.nyala.storage.LocalFileStore;
import io.nyala.storage.TestWorkers;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionEnforcerTest {
    private static final int TABLE_ID = TestWorkers.TABLE_ID + 1;

    /** A worker that the membership view lacks, as after a restart of all nodes, is known only as a witness. */
    @ParameterizedTest
    @CsvSource({"1, 1, 0", "2, 2, 0", "3, 3, 0", "3, 5, 0", "1, 2, 1", "1, 3, 1", "2, 3, 1"})
    void partitionExpiresOnlyByTheClocksOfThreeWorkersOrOfAll(
            int runningCount, int witnessCount, int expectedFileCount, @TempDir Path root) throws IOException {
        List<String> names = List.of("a", "b", "c", "d", "e");
        LocalFileStore store = new LocalFileStore(root.resolve("store"), "a");
        try (TestWorkers workers =
                new TestWorkers(root, names.subList(0, runningCount).toArray(String[]::new))) {
            workers.commit(new Operation.SetWitnesses(names.subList(0, witnessCount)));
            createExpiredPartition(workers);
            List<RetentionEnforcer> enforcers = names.stream()
                    .limit(runningCount)
                    .map(name -> new RetentionEnforcer(workers.getWorker(name).services(), store))
                    .toList();
            enforcers.forEach(RetentionEnforcer::registerHandler);

            enforcers.forEach(RetentionEnforcer::runRound);

            assertThat(workers.getState().findTable(TABLE_ID).orElseThrow().streamFiles())
                    .hasSize(expectedFileCount);
        }
    }

    private static void createExpiredPartition(TestWorkers workers) {
        List<Column> columns =
                List.of(new Column(1, "id", DataType.INTEGER, false), new Column(2, "day", DataType.DATE, false));
        workers.commit(
                new Change.CreateTable(TABLE_ID, Schema.PUBLIC_ID, "aged", Role.ADMINISTRATOR_ID, columns, List.of(2)));
        workers.commit(
                new Change.SetExtension(TABLE_ID, Extension.TABLE_RETENTION, new Retention("1 day", 0, 1, 0).encode()));
        long writeId = workers.beginWrite();
        NewFile file = new NewFile(
                FileIds.createFileId(writeId, 0),
                1,
                1,
                0,
                List.of("a"),
                new ColumnMapping(Map.of(1, "id")),
                List.of(0L));
        workers.commit(List.of(new Change.AddFiles(TABLE_ID, List.of(file), WriteStatistics.EMPTY)), List.of(writeId));
    }
}
