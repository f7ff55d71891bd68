package io.nyala.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.compaction.CompactionPlanner.Merge;
import io.nyala.vector.type.DataType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plans on manifest entries that have no stored files. */
class CompactionPlannerTest {
    private static final int TABLE_ID = TestWorkers.TABLE_ID + 1;
    private static final int EARLY_FILE_COUNT = CandidateIndex.EARLY_FILE_COUNT;
    private static final List<String> WORKER_NAMES = List.of("a", "b", "c");
    private static final ShardAssignment ALL_SHARDS = new ShardAssignment(List.of("a"), "a");
    private static final List<Column> COLUMNS =
            List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "depot", DataType.INTEGER, false));

    private final TestWorkers workers;
    private final CompactionPlanner planner = new CompactionPlanner();

    CompactionPlannerTest(@TempDir Path root) {
        workers = new TestWorkers(root, "a", "b", "c");
        workers.commit(new Change.CreateTable(
                TABLE_ID, Schema.PUBLIC_ID, "readings", Role.ADMINISTRATOR_ID, COLUMNS, List.of(2)));
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    @Test
    void batchesPartitionsWhoseFilesAreInDifferentManifests() {
        addFiles(4, 1100, 1);
        assertThat(getTable().getManifests()).hasSize(4);

        assertThat(planRound()).isEmpty();
        List<Merge> merges = planRound();

        assertThat(merges).hasSize(5);
        merges.forEach(this::commitMerge);
        assertThat(getTable().streamFiles().map(DataFile::rowCount))
                .hasSize(1100)
                .containsOnly(4L);
        assertThat(planRound()).isEmpty();
    }

    @Test
    void dividesTheFilesOfATableAmongTheWorkers() {
        addFiles(4, 100, 1);
        List<DataFile> plannedFiles = new ArrayList<>();

        for (String name : WORKER_NAMES) {
            CompactionPlanner workerPlanner = new CompactionPlanner();
            ShardAssignment assignment =
                    ShardAssignment.of(workers.getWorker(name).services(), view -> view);
            workerPlanner.planRound(workers.getState(), assignment);
            List<Merge> merges = workerPlanner.planRound(workers.getState(), assignment);
            assertThat(merges).hasSize(1);
            plannedFiles.addAll(listFiles(merges));
        }

        assertThat(plannedFiles)
                .containsExactlyInAnyOrderElementsOf(getTable().streamFiles().toList());
    }

    @Test
    void keepsItsObservationsWhenAWorkerJoins() {
        addFiles(4, 100, 1);
        planRound();

        assertThat(listFiles(planner.planRound(workers.getState(), new ShardAssignment(WORKER_NAMES, "a"))))
                .hasSizeBetween(4, 396);
    }

    @Test
    void mergesTheFilesOfManyWritesEarly() {
        planEarlyMerges();
        addFiles(EARLY_FILE_COUNT - 1, 2, 1);
        assertThat(planEarlyMerges()).isEmpty();

        addFiles(1, 1, 1);

        assertThat(listFiles(planEarlyMerges()))
                .hasSize(EARLY_FILE_COUNT)
                .allMatch(file -> file.partitionValues().equals(List.of(0L)));
    }

    @Test
    void leavesTheFilesOfOneWriteToTheRounds() {
        planEarlyMerges();
        long writeId = workers.beginWrite();
        List<NewFile> files = IntStream.range(0, 200)
                .mapToObj(index -> createFile(writeId, index, 0L, 1))
                .toList();
        commitWrite(writeId, new Change.AddFiles(TABLE_ID, files, WriteStatistics.EMPTY));

        assertThat(planEarlyMerges()).isEmpty();
    }

    /** Merging all small files each time would rewrite each row 25 times on average. */
    @Test
    void earlyMergesBoundBothTheFileCountAndTheRewrittenRows() {
        planEarlyMerges();
        long rewrittenRowCount = 0;

        for (int index = 0; index < 50; index++) {
            addFiles(EARLY_FILE_COUNT, 1, 1);
            List<Merge> merges = planEarlyMerges();
            rewrittenRowCount += countRows(listFiles(merges));
            merges.forEach(this::commitMerge);
            assertThat(getTable().streamFiles()).hasSizeLessThan(16);
        }

        assertThat(rewrittenRowCount).isLessThan(4 * 50 * EARLY_FILE_COUNT);
    }

    @Test
    void earlyMergesSkipLockedFilesAndThoseOfOtherMerges() {
        planEarlyMerges();
        addFiles(4, 1, 2);
        planRound();
        assertThat(listFiles(planRound())).hasSize(4);
        addFiles(1, 1, 3);
        planner.deferFiles(findFiles(3));
        addFiles(1, 1, 4);
        workers.commit(new Change.LockFiles(
                workers.beginWrite(), TABLE_ID, List.of(findFiles(4).getFirst().fileId())));

        addFiles(EARLY_FILE_COUNT, 1, 1);

        assertThat(listFiles(planEarlyMerges())).containsExactlyInAnyOrderElementsOf(findFiles(1));
    }

    @Test
    void writersWaitWhileRecentFilesOfTheirPartitionAreUnmerged() {
        CompactionBacklog backlog = new CompactionBacklog();
        LongFunction<Duration> delayByDepot = depot -> backlog.recordCommit(
                List.of(new Change.AddFiles(TABLE_ID, List.of(createFile(1, 0, depot, 1)), WriteStatistics.EMPTY)));
        backlog.measureBacklog(workers.getState());
        addFiles(CompactionBacklog.MAX_FREE_WRITE_COUNT + 30, 1, 1);
        assertThat(delayByDepot.apply(0)).isZero();

        backlog.measureBacklog(workers.getState());
        assertThat(delayByDepot.apply(0)).isEqualTo(Duration.ofMillis(30));
        assertThat(delayByDepot.apply(1)).isZero();

        for (int round = 0; round < CompactionBacklog.WINDOW_ROUND_COUNT; round++) {
            backlog.measureBacklog(workers.getState());
        }
        assertThat(delayByDepot.apply(0)).isZero();
    }

    @Test
    void spreadsTheMergesOfOneBusyPartitionOverTheWorkers() {
        Map<String, CompactionPlanner> planners = new HashMap<>();
        Function<String, List<Merge>> planMerges = name -> planners.computeIfAbsent(name, _ -> new CompactionPlanner())
                .planEarlyMerges(workers.getState(), new ShardAssignment(WORKER_NAMES, name));
        WORKER_NAMES.forEach(name -> assertThat(planMerges.apply(name)).isEmpty());
        addFiles(ShardAssignment.SHARD_COUNT * WriteWindow.WRITE_COUNT + 40, 1, 5000);
        long openWindowIndex = workers.beginWrite() / WriteWindow.WRITE_COUNT;
        addFiles(WriteWindow.WRITE_COUNT, 1, 5000);

        List<List<DataFile>> filesByWorker = WORKER_NAMES.stream()
                .map(planMerges)
                .map(CompactionPlannerTest::listFiles)
                .toList();

        assertThat(filesByWorker).noneMatch(List::isEmpty);
        assertThat(filesByWorker.stream().flatMap(List::stream))
                .containsExactlyInAnyOrderElementsOf(findFiles(5000).stream()
                        .filter(file -> FileIds.getWriteId(file.fileId()) / WriteWindow.WRITE_COUNT < openWindowIndex)
                        .toList());
    }

    @Test
    void mergesFewerFilesEarlyInALargeCluster() {
        List<String> names =
                IntStream.range(0, 32).mapToObj(index -> "worker-" + index).toList();
        Map<String, CompactionPlanner> planners = new HashMap<>();
        Supplier<List<DataFile>> planFiles = () -> listFiles(names.stream()
                .flatMap(name -> planners
                        .computeIfAbsent(name, _ -> new CompactionPlanner())
                        .planEarlyMerges(workers.getState(), new ShardAssignment(names, name))
                        .stream())
                .toList());
        assertThat(planFiles.get()).isEmpty();
        addFiles(15, 1, 1);
        assertThat(planFiles.get()).isEmpty();

        addFiles(1, 1, 1);

        assertThat(planFiles.get()).hasSize(16);
    }

    private List<Merge> planRound() {
        return planner.planRound(workers.getState(), ALL_SHARDS);
    }

    private List<Merge> planEarlyMerges() {
        return planner.planEarlyMerges(workers.getState(), ALL_SHARDS);
    }

    /** Each of writeCount writes adds a file of rowCount rows to each of partitionCount partitions. */
    private void addFiles(int writeCount, int partitionCount, long rowCount) {
        for (int writeIndex = 0; writeIndex < writeCount; writeIndex++) {
            long writeId = workers.beginWrite();
            List<NewFile> files = IntStream.range(0, partitionCount)
                    .mapToObj(index -> createFile(writeId, index, (long) index, rowCount))
                    .toList();
            commitWrite(writeId, new Change.AddFiles(TABLE_ID, files, WriteStatistics.EMPTY));
        }
    }

    private void commitMerge(Merge merge) {
        long writeId = workers.beginWrite();
        List<NewFile> files = new ArrayList<>();
        for (List<DataFile> group : merge.groups()) {
            files.add(createFile(
                    writeId, files.size(), group.getFirst().partitionValues().getFirst(), countRows(group)));
        }
        commitWrite(
                writeId,
                new Change.ReplaceFiles(
                        TABLE_ID,
                        merge.listFiles().stream().map(DataFile::fileId).toList(),
                        files));
    }

    private void commitWrite(long writeId, Change change) {
        workers.getWorker("a").services().metadata().commitChanges(List.of(change), List.of(writeId), true);
    }

    private static NewFile createFile(long writeId, int sequence, Object depot, long rowCount) {
        return new NewFile(
                FileIds.createFileId(writeId, sequence),
                100,
                rowCount,
                0,
                WORKER_NAMES,
                new ColumnMapping(Map.of(1, "id")),
                List.of(depot),
                FileAttributes.EMPTY);
    }

    private List<DataFile> findFiles(long rowCount) {
        return getTable()
                .streamFiles()
                .filter(file -> file.rowCount() == rowCount)
                .toList();
    }

    private static List<DataFile> listFiles(List<Merge> merges) {
        return merges.stream().flatMap(merge -> merge.listFiles().stream()).toList();
    }

    private static long countRows(List<DataFile> files) {
        return files.stream().mapToLong(DataFile::rowCount).sum();
    }

    private TableMetadata getTable() {
        return workers.getState().findTable(TABLE_ID).orElseThrow();
    }
}
