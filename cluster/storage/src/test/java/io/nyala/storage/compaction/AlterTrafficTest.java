package io.nyala.storage.compaction;

import static io.nyala.common.Futures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.bounds.BoundColumns;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.storage.LocalFileStore;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.layout.SortOrder;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.write.FileIdRange;
import io.nyala.storage.write.TableWriter;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The commits of background work after an ALTER TABLE. Each partition has one file. */
class AlterTrafficTest {
    private static final int TABLE_ID = TestWorkers.TABLE_ID + 1;
    private static final SortOrder ORDER = new SortOrder(List.of(5));

    /** The first four fill the 80 bytes for bounds. */
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "first_code", DataType.TEXT, false),
            new Column(2, "second_code", DataType.TEXT, false),
            new Column(3, "amount", DataType.INTEGER, false),
            new Column(4, "lane", DataType.SMALLINT, false),
            new Column(5, "weight", DataType.INTEGER, false),
            new Column(6, "third_code", DataType.TEXT, false),
            new Column(7, "day", DataType.INTEGER, false));

    private final TestWorkers workers;
    private final ClusterServices services;
    private final LocalFileStore store;
    private final FooterBounds footers;
    private final LongAdder mergedFileCount = new LongAdder();
    private final Compactor compactor;

    AlterTrafficTest(@TempDir Path root) throws IOException {
        workers = new TestWorkers(root, "a");
        services = workers.getWorker("a").services();
        store = new LocalFileStore(root.resolve("store"), "a");
        footers = new FooterBounds(services, store);
        footers.registerHandler(ForkJoinPool.commonPool());
        compactor = new Compactor(
                services,
                store,
                (table, batches, writeId) -> writeRows(table, batches, writeId).stream()
                        .map(SortOrder.of(table)::markFile)
                        .toList(),
                mergedFileCount);
        workers.commit(new Change.CreateTable(
                TABLE_ID, Schema.PUBLIC_ID, "events", Role.ADMINISTRATOR_ID, COLUMNS, List.of(7)));
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    static Stream<Change> listAlterations() {
        return Stream.of(
                new Change.DropColumn(TABLE_ID, 1, false),
                new Change.DropColumn(TABLE_ID, 3, false),
                new Change.AlterColumnType(TABLE_ID, 3, DataType.BIGINT),
                new Change.AlterColumnType(TABLE_ID, 3, DataType.DOUBLE),
                new Change.AlterColumnType(TABLE_ID, 4, DataType.ofNumeric(14, 4)),
                ORDER.createChange(TABLE_ID));
    }

    @ParameterizedTest
    @MethodSource("listAlterations")
    void alterationReplacesNoBounds(Change alteration) {
        workers.commit(BoundColumns.createPreference(TABLE_ID, List.of(1, 2, 3, 4)));
        insertPartitions(8, true);
        BoundsMaintainer maintainer = new BoundsMaintainer(services, footers);
        maintainer.runRound();
        TableMetadata table = getTable();

        workers.commit(alteration);
        maintainer.runRound();
        new BoundsMaintainer(services, footers).runRound();

        assertThat(listAttributes(getTable())).isEqualTo(listAttributes(table));
    }

    @Test
    void boundsOfAClusteredColumnReplaceAGuess() {
        insertPartitions(8, false);

        new BoundsMaintainer(services, footers).runRound();

        assertThat(BoundColumns.listStoredColumnIds(
                        getTable().getManifests().getFirst().getAttributes(0)))
                .containsOnly(1, 2, 3, 4);
    }

    @Test
    void sortsManyPartitionsInOneCommit() {
        planSort(260);
        long version = workers.getState().getVersion();

        compactor.runRound();

        assertThat(mergedFileCount).hasValue(260);
        assertThat(workers.getState().getVersion() - version)
                .as("the versions of two writes")
                .isEqualTo(4);
        assertThat(listFiles()).hasSize(260).extracting(DataFile::rowCount).containsOnly(1L);
    }

    @Test
    void commitsAtMost500SortedFilesASecond() {
        List<Long> eventNanos = new ArrayList<>();
        Compactor timed = new Compactor(
                services,
                store,
                (table, batches, writeId) -> {
                    eventNanos.add(System.nanoTime());
                    return writeRows(table, batches, writeId).stream()
                            .map(ORDER::markFile)
                            .toList();
                },
                mergedFileCount);
        planSort(260);
        timed.runRound();
        workers.addCommitHook(() -> eventNanos.add(System.nanoTime()));

        timed.runRound();

        assertThat(eventNanos).hasSize(3);
        assertThat(Duration.ofNanos(eventNanos.get(2) - eventNanos.get(1)))
                .as("the time from the commit of 250 files to the next batch")
                .isGreaterThanOrEqualTo(Duration.ofMillis(500));
    }

    @Test
    void removalOfTheOrderStopsTheRound() {
        planSort(260);
        workers.addCommitHook(() -> workers.commit(SortOrder.NONE.createChange(TABLE_ID)));
        long writeId = workers.getState().getNextWriteId();

        compactor.runRound();
        compactor.runRound();

        assertThat(workers.getState().getNextWriteId()).isEqualTo(writeId + 1);
        assertThat(listFiles()).hasSize(260);
    }

    @Test
    void droppedAndDamagedPartitionsDoNotBlockTheirBatch() throws IOException {
        planSort(8);
        Files.delete(store.getLocalPath(listFiles().getLast().fileId()));
        workers.addCommitHook(() -> workers.commit(new Change.DropPartitions(TABLE_ID, Map.of(7, 1L))));

        compactor.runRound();

        assertThat(mergedFileCount).hasValue(6);
        assertThat(listFiles()).hasSize(7);
    }

    /** As when a batch exceeds spill-limit, or one of its files has no running holder. */
    @ParameterizedTest
    @EnumSource(names = {"DISK_FULL", "CONNECTION_FAILURE", "OUT_OF_MEMORY"})
    void batchThatFailsIsSortedInSmallerParts(SqlState state) {
        Compactor limited = new Compactor(
                services,
                store,
                (table, batches, writeId) -> {
                    List<NewFile> files = writeRows(table, batches, writeId);
                    if (files.size() > 2) {
                        throw new NyalaException(state, "injected");
                    }
                    return files.stream().map(ORDER::markFile).toList();
                },
                mergedFileCount);
        planSort(8);

        limited.runRound();
        limited.runRound();

        assertThat(mergedFileCount).hasValue(8);
    }

    @Test
    void partitionThatExceedsTheSpillLimitIsSortedInSmallerGroups() {
        Compactor limited = new Compactor(
                services,
                store,
                (table, batches, writeId) -> {
                    List<NewFile> files = writeRows(table, batches, writeId);
                    if (files.getFirst().rowCount() > 1) {
                        throw new NyalaException(SqlState.DISK_FULL, "injected");
                    }
                    return files.stream().map(ORDER::markFile).toList();
                },
                mergedFileCount);
        IntStream.range(0, 6).forEach(_ -> insertPartitions(1, true));
        planSort(1);

        IntStream.range(0, 10).forEach(_ -> limited.runRound());

        assertThat(mergedFileCount).as("each file is rewritten once").hasValue(7);
        IntStream.range(0, 3).forEach(_ -> compactor.runRound());
        assertThat(listFiles()).extracting(DataFile::rowCount).containsExactly(7L);
    }

    private void planSort(int partitionCount) {
        insertPartitions(partitionCount, true);
        workers.commit(ORDER.createChange(TABLE_ID));
        compactor.runRound();
    }

    private void insertPartitions(int partitionCount, boolean isWeightClustered) {
        List<List<Object>> rows = IntStream.range(0, partitionCount)
                .mapToObj(day -> List.<Object>of(
                        "a" + day,
                        "b" + day,
                        (long) day,
                        (long) day,
                        isWeightClustered ? (long) day : 0L,
                        "c" + day,
                        (long) day))
                .toList();
        Batch batch = Batch.fromRows(COLUMNS.stream().map(Column::type).toList(), rows);
        long writeId = workers.beginWrite();
        List<NewFile> files = writeRows(getTable(), List.of(batch), writeId);
        services.metadata()
                .commitChanges(
                        List.of(new Change.AddFiles(TABLE_ID, files, WriteStatistics.EMPTY)), List.of(writeId), true);
    }

    private List<NewFile> writeRows(TableMetadata table, Iterable<Batch> batches, long writeId) {
        try (TableWriter writer = new TableWriter(store, WriteLayout.of(table), new FileIdRange(writeId), null)) {
            batches.forEach(writer::appendBatch);
            return awaitResult(writer.finishWrite()).files();
        }
    }

    private static List<Map<Integer, Long>> listAttributes(TableMetadata table) {
        return table.getManifests().stream()
                .flatMap(manifest -> IntStream.range(0, manifest.getFileCount()).mapToObj(manifest::getAttributes))
                .<Map<Integer, Long>>map(attributes -> attributes.toMap())
                .toList();
    }

    private List<DataFile> listFiles() {
        return getTable().findFiles(Map.of());
    }

    private TableMetadata getTable() {
        return workers.getState().findTable(TABLE_ID).orElseThrow();
    }
}
