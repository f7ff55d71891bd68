package io.nyala.catalog;

import static io.nyala.catalog.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.worker.WorkerMetadataService;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerStorageFaultTest {
    private static final int TABLE_ID = 20_000;
    private static final Change CREATE_TABLE = new Change.CreateTable(
            TABLE_ID,
            Schema.PUBLIC_ID,
            "shipments",
            Role.ADMINISTRATOR_ID,
            List.of(new Column(1, "weight_4", DataType.INTEGER, false)),
            List.of());

    @TempDir
    Path directory;

    /** With changesTable, the corrupt blob also blocks a delta, and the catalog's later state lacks that blob. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void packThatIsCorruptedWhileMappedIsNeverUsedAndIsReplaced(boolean changesTable) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(1)) {
            commit(cluster.getWorker(0), CREATE_TABLE);
            WorkerMetadataService worker = cluster.startWorker(1);
            waitUntil(() -> worker.isCaughtUp()
                    && worker.getSnapshot().getWitnessNames().size() == 2);
            List<Path> packs = FileDamage.listFiles(cluster.getWorkerDirectory(1), "pack-[0-9]+");

            FileDamage.flipText(packs, "weight_4");
            // Drops the verified copies on the heap.
            System.gc();
            if (changesTable) {
                commit(cluster.getWorker(0), new Change.AddColumn(TABLE_ID, 0, "note", DataType.TEXT, false));
            }

            waitUntil(() -> hasIntactColumns(worker, changesTable ? 2 : 1));
            waitUntil(() -> !FileDamage.listFiles(cluster.getWorkerDirectory(1), "pack-[0-9]+")
                    .containsAll(packs));
            cluster.stopAll();
            assertThat(hasIntactColumns(cluster.startWorker(1), changesTable ? 2 : 1))
                    .isTrue();
        }
    }

    /** No other node has the corrupt chunk of commit ids after the next commit, so the worker must compare without it. */
    @Test
    void workerWhoseCommitIdsAreCorruptCatchesUp() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(3)) {
            commit(cluster.getWorker(0), CREATE_TABLE);
            WorkerMetadataService worker = cluster.startWorker(3);
            waitUntil(() -> worker.isCaughtUp()
                    && worker.getSnapshot().getWitnessNames().size() == 4);

            for (Path pack : FileDamage.listFiles(cluster.getWorkerDirectory(3), "pack-[0-9]+")) {
                Files.write(pack, new byte[(int) Files.size(pack)], StandardOpenOption.WRITE);
            }
            // Drops the verified copies on the heap.
            System.gc();
            commit(cluster.getWorker(0), new Change.AddColumn(TABLE_ID, 0, "note", DataType.TEXT, false));

            waitUntil(() -> hasIntactColumns(worker, 2));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void witnessKeepsAcknowledgedVersionsAfterAnUncheckedFailure(boolean isError) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(1)) {
            WorkerMetadataService worker = cluster.getWorker(0);
            AtomicBoolean hasFailed = new AtomicBoolean();
            worker.addSnapshotListener(snapshot -> {
                if (snapshot.findTable(TABLE_ID).isPresent() && !hasFailed.getAndSet(true)) {
                    if (isError) {
                        throw new OutOfMemoryError("injected");
                    }
                    throw new IllegalStateException("injected");
                }
            });

            worker.submitCommit(List.of(CREATE_TABLE), List.of(), true, MetadataService.TIMEOUT);
            waitUntil(hasFailed::get);
            long version = commit(worker, new Change.RenameColumn(TABLE_ID, 1, "mass"));
            cluster.stopAll();

            assertThat(cluster.startWorker(0).getSnapshot().getVersion()).isGreaterThanOrEqualTo(version);
        }
    }

    @Test
    void workerCopiesTheMetadataAfterAFlippedBlobCountInItsCheckpoint() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(1)) {
            commit(cluster.getWorker(0), CREATE_TABLE);
            cluster.stopWorker(0);

            FileDamage.flipBit(cluster.getWorkerDirectory(0).resolve("checkpoint"), 11);
            WorkerMetadataService worker = cluster.startWorker(0);

            waitUntil(() -> worker.getSnapshot().findTable(TABLE_ID).isPresent());
            assertThat(hasIntactColumns(worker, 1)).isTrue();
        }
    }

    private static boolean hasIntactColumns(WorkerMetadataService worker, int expectedCount) {
        try {
            List<Column> columns =
                    worker.getSnapshot().findTable(TABLE_ID).orElseThrow().getColumns();
            assertThat(columns.getFirst().name()).isEqualTo("weight_4");
            return columns.size() == expectedCount;
        } catch (NyalaException e) {
            assertThat(e.getSqlState()).isEqualTo(SqlState.DATA_CORRUPTED);
            return false;
        }
    }

    private static long commit(WorkerMetadataService worker, Change change) {
        return worker.commitChanges(List.of(change), List.of(), true, MetadataService.TIMEOUT.multipliedBy(3))
                .version();
    }
}
