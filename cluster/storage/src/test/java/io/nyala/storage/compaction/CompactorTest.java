package io.nyala.storage.compaction;

import static io.nyala.common.Futures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.nyala.metadata.Change;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.storage.FileStore;
import io.nyala.storage.LocalFileStore;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.write.FileIdRange;
import io.nyala.storage.write.TableWriter;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compacts a table of four files, which have one row each with the ids 0 to 3. */
class CompactorTest {
    private final TestWorkers workers;
    private final LocalFileStore store;
    private final LongAdder mergedFileCount = new LongAdder();
    private final Compactor compactor;

    CompactorTest(@TempDir Path root) throws IOException {
        workers = new TestWorkers(root, "a");
        store = new LocalFileStore(root.resolve("store"), "a");
        compactor = createCompactor();
        IntStream.range(0, 4).forEach(this::insertRow);
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    @Test
    void mergesOnlyTheFilesThatThePreviousRoundSaw() {
        compactor.runRound();
        assertThat(listFiles()).hasSize(4);
        insertRow(4);
        compactor.runRound();
        assertThat(listFiles()).extracting(DataFile::rowCount).containsExactlyInAnyOrder(4L, 1L);
        assertThat(readIds()).containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 4L);
        assertThat(mergedFileCount).hasValue(4);
    }

    @Test
    void keepsARowThatIsCommittedDuringTheMerge() {
        compactor.runRound();
        workers.addCommitHook(() -> insertRow(4));
        compactor.runRound();
        assertThat(listFiles()).hasSize(2);
        assertThat(readIds()).containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 4L);
    }

    @Test
    void commitsOnlyOneOfTwoConcurrentMergesOfTheSameFiles() {
        Compactor other = createCompactor();
        compactor.runRound();
        other.runRound();
        workers.addCommitHook(other::runRound);
        compactor.runRound();
        assertThat(readIds()).containsExactlyInAnyOrder(0L, 1L, 2L, 3L);
        assertThat(mergedFileCount).hasValue(4);
    }

    @Test
    void abortsItsWriteIfAnInputFileIsMissing() throws IOException {
        List<DataFile> files = listFiles();
        Files.delete(store.getLocalPath(files.getLast().fileId()));
        long writeId = workers.getState().getNextWriteId();
        compactor.runRound();
        compactor.runRound();
        assertThat(listFiles()).isEqualTo(files);
        assertThat(workers.getState().isWriteClosed(writeId)).isTrue();
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void abortsItsWriteIfADiskBlocksDuringTheMerge(@TempDir Path root) {
        DiskSet disks = DiskSet.openDisks("a", List.of(root.resolve("disk-1"), root.resolve("disk-2")), 0);
        Executor blockingExecutor =
                _ -> disks.getDisks().getFirst().getExecutor().setBlocked(true);
        FileStore blockingStore = (FileStore) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FileStore.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "getFileExecutor" -> blockingExecutor;
                    case "watchUsableDisks" -> disks.watchUsableDisks((CompletableFuture<?>) arguments[0]);
                    case "runUnlessBlocked" -> InvocationHandler.invokeDefault(proxy, method, arguments);
                    default -> method.invoke(store, arguments);
                });
        Compactor blockedCompactor = createCompactor(blockingStore);
        long writeId = workers.getState().getNextWriteId();

        blockedCompactor.runRound();
        blockedCompactor.runRound();

        assertThat(listFiles()).hasSize(4);
        assertThat(workers.getState().isWriteClosed(writeId)).isTrue();
    }

    /** The paths of the added columns have 74 MB. */
    @Test
    void neverCommitsAFileWhoseFooterNoScanAccepts() {
        DataType type = DataType.ofStruct(
                IntStream.range(0, 1600).mapToObj(index -> "f" + index).toList(),
                Collections.nCopies(1600, DataType.INTEGER));
        for (int depth = 0; depth < 60; depth++) {
            type = DataType.ofStruct(List.of("n".repeat(63)), List.of(type));
        }
        for (int columnId = 2; columnId < 14; columnId++) {
            workers.commit(new Change.AddColumn(TestWorkers.TABLE_ID, columnId, "c" + columnId, type, false));
        }

        compactor.runRound();
        compactor.runRound();

        assertThat(readIds()).containsExactlyInAnyOrder(0L, 1L, 2L, 3L);
        long nextWriteId = workers.getState().getNextWriteId();
        compactor.runRound();
        assertThat(workers.getState().getNextWriteId())
                .as("after a round that repeats no merge")
                .isEqualTo(nextWriteId);
    }

    private Compactor createCompactor() {
        return createCompactor(store);
    }

    private Compactor createCompactor(FileStore fileStore) {
        return new Compactor(
                workers.getWorker("a").services(),
                fileStore,
                (_, _, _) -> fail("the table has no SORT BY"),
                mergedFileCount);
    }

    private void insertRow(long id) {
        long writeId = workers.beginWrite();
        try (TableWriter writer = new TableWriter(store, WriteLayout.of(getTable()), new FileIdRange(writeId), null)) {
            writer.appendBatch(new Batch(new Vector[] {new LongVector(new long[] {id}, null, 1)}, 1));
            TableWriter.Result result = awaitResult(writer.finishWrite());
            Change change = new Change.AddFiles(TestWorkers.TABLE_ID, result.files(), result.statistics());
            workers.getWorker("a").services().metadata().commitChanges(List.of(change), List.of(writeId), true);
        }
    }

    private List<Long> readIds() {
        List<Long> ids = new ArrayList<>();
        try (MergedRows rows = new MergedRows(
                getTable(),
                getTable().getColumns(),
                listFiles(),
                store::openLocalFile,
                vector -> store.readDeletedRows(vector, List.of()).join())) {
            rows.forEachRemaining(batch -> {
                LongVector column = (LongVector) batch.columns()[0].toFlat();
                IntStream.range(0, batch.rowCount()).forEach(row -> ids.add(column.values()[row]));
            });
        }
        return ids;
    }

    private List<DataFile> listFiles() {
        return getTable().findFiles(Map.of());
    }

    private TableMetadata getTable() {
        return workers.getState().findTable(TestWorkers.TABLE_ID).orElseThrow();
    }
}
