package io.nyala.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.worker.WorkerMetadataService;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UndoExpiryTest {
    private static final int TABLE_ID = 20_000;

    @Test
    void undoEntriesExpireAlthoughNoFileIsRetired(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            cluster.deletionGracePeriod = Duration.ofMillis(1);
            WorkerMetadataService worker = cluster.startAll(1).getWorker(0);
            List<Column> columns = List.of(new Column(1, "weight", DataType.INTEGER, false));

            long version = worker.commitChanges(
                            List.of(
                                    new Change.CreateTable(
                                            TABLE_ID, Schema.PUBLIC_ID, "t", Role.ADMINISTRATOR_ID, columns, List.of()),
                                    new Change.RenameColumn(TABLE_ID, 1, "mass"),
                                    new Change.DropRelation(TABLE_ID, false)),
                            List.of(),
                            true,
                            MetadataService.TIMEOUT)
                    .version();

            TestCluster.waitUntil(() -> worker.getSnapshot().getVersion() >= version
                    && worker.getSnapshot().getHistory().listDroppedTables().isEmpty());
            assertThat(worker.getSnapshot().getExpiringVersions()).isEmpty();
        }
    }
}
