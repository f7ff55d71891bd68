package io.nyala.execution.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.Futures;
import io.nyala.common.HeapBudget;
import io.nyala.execution.CollectingSink;
import io.nyala.execution.ExecutionConfig;
import io.nyala.execution.ExecutionEngine;
import io.nyala.execution.TestEngine;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.plan.PlanNode;
import io.nyala.plan.SystemColumns;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs scans in the engine over a ColdFileStore. */
@Timeout(300)
class ColdScanTest {
    private static final int ROW_COUNT = 5 * BatchFileWriter.ROW_GROUP_ROW_COUNT;
    private static final Column FILE_ID = new Column(0, "file_id", DataType.BIGINT);
    private static final Column ROW_INDEX = new Column(1, "row_index", DataType.BIGINT);
    private static final Column ID = new Column(2, "id", DataType.BIGINT);
    private static final Column HASH = new Column(3, "hash", DataType.BIGINT);
    private static final Column PAYLOAD = new Column(4, "payload", DataType.BIGINT);
    private static final Column CODE = new Column(5, "code", DataType.TEXT);
    private static final Column TAGS = new Column(6, "tags", DataType.ofArray(DataType.BIGINT));
    private static final List<Column> COLUMNS = List.of(FILE_ID, ROW_INDEX, ID, HASH, PAYLOAD, CODE, TAGS);
    private static final ColumnMapping MAPPING =
            new ColumnMapping(Map.of(2, "id", 3, "hash", 4, "payload", 5, "code", 6, "tags"));
    private static final Map<Layout, byte[]> CONTENTS = new EnumMap<>(Layout.class);

    enum Layout {
        SMALL_ROW_GROUPS,
        INDEXED_ROW_GROUP,
        UNINDEXED_ROW_GROUP
    }

    private ColdFileStore store = new ColdFileStore(CONTENTS.get(Layout.SMALL_ROW_GROUPS));
    private int columnCount = COLUMNS.size();
    private int fileCount = 1;
    private volatile boolean hasTooManyOpenFiles;
    private int instanceCount = 1;
    private long memoryBytes = 1 << 30;

    @BeforeAll
    static void writeFiles(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("file");
        List<Column> stored = COLUMNS.subList(2, COLUMNS.size());
        List<DataType> types = stored.stream().map(Column::type).toList();
        try (BatchFileWriter writer =
                new BatchFileWriter(path, stored.stream().map(Column::name).toList(), types)) {
            writer.writeBatch(Batch.fromRows(
                    types,
                    LongStream.range(0, ROW_COUNT)
                            .mapToObj(id -> createRow(0, id).subList(2, COLUMNS.size()))
                            .toList()));
            writer.finishFile();
        }
        byte[] content = Files.readAllBytes(path);
        CONTENTS.put(Layout.SMALL_ROW_GROUPS, content);
        CONTENTS.put(Layout.INDEXED_ROW_GROUP, RowGroupMerger.mergeRowGroups(content, true));
        CONTENTS.put(Layout.UNINDEXED_ROW_GROUP, RowGroupMerger.mergeRowGroups(content, false));
    }

    /** A single instance must also keep the order of files and rows. */
    @ParameterizedTest
    @EnumSource
    void returnsEachMatchingRowOnce(Layout layout) {
        Random random = new Random(layout.ordinal());
        fileCount = 2;
        for (int run = 0; run < Integer.getInteger("nyala.scanCount", 16); run++) {
            store = new ColdFileStore(CONTENTS.get(layout));
            store.cacheHitRate = List.of(0.0, 0.5, 0.95, 1.0).get(run % 4);
            instanceCount = random.nextBoolean() ? 1 : 2 + random.nextInt(5);
            columnCount = COLUMNS.size() - random.nextInt(2);
            memoryBytes = random.nextBoolean() ? 24 << 20 : 1 << 30;
            long maxHash = Long.MAX_VALUE >> List.of(0, 6, 14, 17).get(random.nextInt(4));
            long minId = random.nextInt(maxHash == Long.MAX_VALUE ? ROW_COUNT : ROW_COUNT / 3) - 50_000L;
            long endId = minId + random.nextInt(maxHash == Long.MAX_VALUE ? 60_000 : 2 * ROW_COUNT);
            List<List<Object>> rows = runPlan(createScan(
                    createComparison(HASH, ComparisonOperator.LESS, maxHash),
                    createComparison(ID, ComparisonOperator.GREATER, minId - 1),
                    createComparison(ID, ComparisonOperator.LESS, endId)));
            assertThat(instanceCount == 1 ? rows : sortRows(rows))
                    .as("run %d", run)
                    .isEqualTo(createRows(id -> id >= minId && id < endId && computeHash(id) < maxHash));
        }
    }

    @Test
    void readsOnePagePerColumnForALookup() {
        assertThat(runPlan(createScan(createComparison(ID, ComparisonOperator.EQUAL, 500_000))))
                .isEqualTo(createRows(id -> id == 500_000));
        int pageCount = ROW_COUNT / 16_384;
        assertThat(store.requestedBytes.cardinality())
                .isLessThan(CONTENTS.get(Layout.SMALL_ROW_GROUPS).length / pageCount * 11 / 10);
    }

    @ParameterizedTest
    @EnumSource(names = {"SMALL_ROW_GROUPS", "INDEXED_ROW_GROUP"})
    void readsOtherColumnsOnlyWhereTheFilterMatches(Layout layout) {
        store = new ColdFileStore(CONTENTS.get(layout));
        columnCount = COLUMNS.indexOf(TAGS);
        long maxHash = Long.MAX_VALUE >> 17;
        List<List<Object>> expectedRows = createRows(id -> computeHash(id) < maxHash);
        assertThat(runPlan(createScan(createComparison(HASH, ComparisonOperator.LESS, maxHash))))
                .isNotEmpty()
                .isEqualTo(expectedRows);
        assertThat(store.requestedBytes.cardinality()).isLessThan(8 * ROW_COUNT + expectedRows.size() * 200_000);
    }

    @Test
    void resumesAtTheCurrentPageWithoutAnOffsetIndex() {
        store = new ColdFileStore(CONTENTS.get(Layout.UNINDEXED_ROW_GROUP));
        store.cacheHitRate = 0.9;
        store.isPlanningIgnored = true;
        long maxHash = Long.MAX_VALUE >> 8;
        assertThat(runPlan(createScan(createComparison(HASH, ComparisonOperator.LESS, maxHash))))
                .isEqualTo(createRows(id -> computeHash(id) < maxHash));
        assertThat(store.loadedByteCount).hasValueLessThan(3L * CONTENTS.get(Layout.UNINDEXED_ROW_GROUP).length);
    }

    /** Would never end if the scan waited for one read before it started the next. */
    @Test
    void readsThePartsOfALargeRowGroupConcurrently() {
        store = new ColdFileStore(CONTENTS.get(Layout.INDEXED_ROW_GROUP));
        columnCount = COLUMNS.indexOf(TAGS);
        CompletableFuture<?> thirdReadStart = new CompletableFuture<>();
        List<Long> readFileIds = new ArrayList<>();
        store.readStarter = fileId -> {
            if (readFileIds.add(fileId) && readFileIds.size() == 3) {
                thirdReadStart.complete(null);
            }
            return thirdReadStart;
        };
        assertThat(runPlan(createScan(createComparison(ID, ComparisonOperator.EQUAL, 600_000))))
                .isEqualTo(createRows(id -> id == 600_000));
    }

    @Test
    void reportsADamagedFileOnlyIfItsRowsAreNeeded() {
        fileCount = 3;
        store.damagedFileId = 1;
        store.readStarter = fileId -> fileId == 0 ? store.damageDetection : CompletableFuture.completedFuture(null);
        assertThat(runPlan(new PlanNode.Limit(createScan(), 0, 10L)))
                .isEqualTo(createRows(id -> id < 10).subList(0, 10));
        assertThatThrownBy(() -> runPlan(createScan(createComparison(ID, ComparisonOperator.LESS, 10))))
                .hasMessageContaining("file 1 is damaged");
    }

    /** The first file's reads are slow, so the scan opens as many further files as it may. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void keepsFewFilesWithLargeFootersOpen(int readerCount) {
        instanceCount = readerCount;
        fileCount = 16;
        store.padFooter(HeapBudget.SCAN_FOOTERS.getLimitBytes());
        int maxOpenCount = 3 * readerCount + 1;
        Executor delayedExecutor =
                CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, Thread::startVirtualThread);
        store.readStarter = fileId -> fileId > 0
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(() -> awaitOpenFileCount(maxOpenCount), delayedExecutor);

        List<List<Object>> rows = runPlan(createScan(createComparison(ID, ComparisonOperator.LESS, 3)));

        assertThat(readerCount == 1 ? rows : sortRows(rows)).isEqualTo(createRows(id -> id < 3));
        assertThat(hasTooManyOpenFiles).isFalse();
    }

    /** A file is open for a moment before the scan learns that its footer does not fit. */
    private void awaitOpenFileCount(int maxCount) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (!hasTooManyOpenFiles && Set.copyOf(store.openFileIds).size() > maxCount) {
            hasTooManyOpenFiles = System.nanoTime() - deadlineNanos > 0;
            LockSupport.parkNanos(1_000_000);
        }
    }

    private PlanNode createScan(Expression... conjuncts) {
        List<Column> columns = COLUMNS.subList(0, columnCount);
        List<PlanNode.ScanColumn> scanColumns = columns.stream()
                .map(column -> new PlanNode.ScanColumn(
                        column,
                        column.equals(ROW_INDEX) ? SystemColumns.ROW_INDEX : COLUMNS.indexOf(column),
                        column.equals(FILE_ID) ? 0 : -1))
                .toList();
        return new PlanNode.TableScan(
                0, 0, "t", scanColumns, Expressions.combineConjuncts(List.of(conjuncts)), columns, false);
    }

    /** Also verifies that the scan closes its files and releases its buffers. */
    private List<List<Object>> runPlan(PlanNode plan) {
        List<ScanSplit> splits = LongStream.range(0, fileCount)
                .mapToObj(fileId -> new ScanSplit(store.createFile(fileId), MAPPING, List.of()))
                .toList();
        CollectingSink sink = new CollectingSink(1);
        FragmentAssignment assignment = new FragmentAssignment(
                TestEngine.assignPlan(plan, Map.of(), sink, 0).fragment(),
                Map.of(0, splits),
                Map.of(),
                sink,
                instanceCount,
                null);
        ExecutionEngine engine = new ExecutionEngine(
                new ExecutionConfig(4, memoryBytes, memoryBytes), new FileTableAccess(store.createStore()));
        try (engine) {
            Futures.awaitResult(
                    engine.startQuery(List.of(assignment), TestEngine.CONTEXT).getCompletionFuture());
            return sink.getRows(
                    0, plan.getOutputColumns().stream().map(Column::type).toList());
        } finally {
            while (store.openFileCount.get() != 0 || engine.getReservedBytes() != 0) {
                LockSupport.parkNanos(1_000_000);
                assertThat(Thread.interrupted())
                        .as("timeout with open files or reserved bytes")
                        .isFalse();
            }
        }
    }

    private List<List<Object>> createRows(LongPredicate isIncluded) {
        return LongStream.range(0, (long) fileCount * ROW_COUNT)
                .filter(index -> isIncluded.test(index % ROW_COUNT))
                .mapToObj(
                        index -> createRow(index / ROW_COUNT, index % ROW_COUNT).subList(0, columnCount))
                .toList();
    }

    private static List<Object> createRow(long fileId, long id) {
        return Arrays.asList(
                fileId,
                id,
                id,
                computeHash(id),
                computeHash(-id),
                id % 8 == 0 ? null : "code" + id % 256,
                LongStream.range(0, id % 3)
                        .map(index -> computeHash(3 * id + index))
                        .boxed()
                        .toList());
    }

    private static List<List<Object>> sortRows(List<List<Object>> rows) {
        return rows.stream()
                .sorted(Comparator.comparingLong(row -> (Long) row.get(0) * ROW_COUNT + (Long) row.get(1)))
                .toList();
    }

    private static long computeHash(long id) {
        return new SplittableRandom(id).nextLong() >>> 1;
    }

    private static Expression createComparison(Column column, ComparisonOperator operator, long value) {
        return new Comparison(operator, column, new Literal(value, DataType.BIGINT));
    }
}
