package io.nyala.execution;

import static io.nyala.execution.TestRows.assertSameRows;
import static io.nyala.execution.TestRows.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.WindowFrames.BoundKind;
import io.nyala.common.WindowFrames.Exclusion;
import io.nyala.common.WindowFrames.FrameUnit;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.execution.spill.SpillConfig;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.SortKey;
import io.nyala.plan.WindowCall;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each operator with many times the memory limit, so that the pool revokes memory, and checks closed-form results. */
@Timeout(120)
class SpillTest {
    private static final long MEMORY_BYTES = 16 << 20;
    private static final long ROW_COUNT = Long.getLong("nyala.spillRowCount", 2_000_000);
    private static final long ROW_SUM = ROW_COUNT * (ROW_COUNT + 1) / 2;
    private static final long UNBOUNDED_ROW_COUNT = Long.MAX_VALUE - 1;

    private final Path directory;
    private TestEngine engine;

    SpillTest(@TempDir Path directory) {
        this.directory = directory;
        engine = createEngine(directory, 1L << 34);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
        // A write that outlives its query may be creating a file, which is unlinked before it gets data.
        assertThat(directory).isDirectoryNotContaining(file -> file.toFile().length() > 0);
    }

    @Test
    void concurrentAggregationsAllFinish() {
        List<CollectingSink> sinks =
                Stream.generate(() -> new CollectingSink(1)).limit(4).toList();
        List<QueryHandle> handles = sinks.stream()
                .map(sink -> engine.startPlan(engine.countRows(groupByKey(createRows(ROW_COUNT, ROW_COUNT / 2))), sink))
                .toList();

        handles.forEach(handle -> Futures.awaitResult(handle.getCompletionFuture()));

        assertThat(sinks)
                .allSatisfy(sink -> assertThat(sink.getRows(0, List.of(DataType.BIGINT)))
                        .containsExactly(createRow(ROW_COUNT / 2)));
        assertThat(handles).allMatch(handle -> handle.getStatistics().getSpilledBytes() > 0);
    }

    @Test
    void countsDistinctValuesOfGroupsThatExceedTheMemory() {
        PlanNode rows = createRows(ROW_COUNT, 2);
        AggregateCall distinctCount = new AggregateCall(
                "count", List.of(getId(rows)), null, true, List.of(), List.of(), List.of(createBigint()));

        assertSameRows(
                runSpilling(new PlanNode.Aggregate(
                        rows,
                        List.of(getKey(rows)),
                        List.of(distinctCount, engine.createCall("min", getId(rows))),
                        AggregateStep.SINGLE)),
                List.of(createRow(0L, ROW_COUNT / 2, 2L), createRow(1L, ROW_COUNT / 2, 1L)));
    }

    @Test
    void groupsAndSortsByArraysOfStructs() {
        long keyCount = ROW_COUNT / 10;
        PlanNode series = engine.createSeries(2 * keyCount);
        Expression stops = FunctionRegistry.buildArray(List.of(FunctionRegistry.resolveCall(
                "named_struct", List.of(new Literal("code", DataType.TEXT), getRemainder(getId(series), keyCount)))));
        Column key = engine.createColumn(stops.type());
        PlanNode rows = new PlanNode.Project(series, List.of(getId(series), key), List.of(getId(series), stops));
        PlanNode sort = new PlanNode.Sort(groupByKey(rows), List.of(new SortKey(key, true, false)));
        assertThat(runSpilling(new PlanNode.Limit(sort, keyCount - 8, 1)))
                .containsExactly(createRow(List.of(List.of(7L)), keyCount + 7));
    }

    @Test
    void rankFilterPassesAllRowsOnceItsKeysExceedTheMemory() {
        PlanNode rows = createRows(ROW_COUNT, ROW_COUNT / 2);
        PlanNode filter =
                new PlanNode.RankFilter(rows, List.of(getKey(rows)), new SortKey(getId(rows), true, false), 1);

        assertThat(engine.runPlan(aggregateRows(filter, engine.createCall("max", getId(rows)))))
                .containsExactly(createRow(ROW_COUNT));
    }

    /** Each instance has a buffer for every partition of the join, and together they would exceed the memory. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void partitionsTextKeysInSeveralInstances(int instanceCount) {
        List<List<Object>> rows = LongStream.range(0, 500_000)
                .mapToObj(id -> createRow("key of thirty-two letters " + (100_000 + id)))
                .toList();
        PlanNode probe = engine.createTable(List.of(DataType.TEXT), rows);
        PlanNode build = engine.createTable(List.of(DataType.TEXT), rows);
        PlanNode join = new PlanNode.Join(
                JoinKind.FULL,
                probe,
                build,
                List.of(new JoinKey(getId(probe), getId(build), NullMatching.NEVER)),
                Literal.TRUE,
                null);

        assertThat(engine.runPlan(engine.countRows(join), instanceCount)).containsExactly(createRow(500_000L));
    }

    @Test
    void mergesSortedRuns() {
        PlanNode rows = createRows(ROW_COUNT, ROW_COUNT / 2);
        PlanNode sort = new PlanNode.Sort(
                rows, List.of(new SortKey(getKey(rows), false, false), new SortKey(getId(rows), true, false)));

        assertThat(runSpilling(new PlanNode.Limit(sort, ROW_COUNT / 2, 2)))
                .containsExactly(createRow(ROW_COUNT / 4 * 3, ROW_COUNT / 4), createRow(ROW_COUNT / 4, ROW_COUNT / 4));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 1_000_000})
    void joinsWithManyKeysOrWithOne(long keyCount) {
        PlanNode probe = engine.createSeries(keyCount + 5);
        PlanNode build = addKey(engine.createSeries(ROW_COUNT), id -> addConstant(getRemainder(id, keyCount), 1));
        PlanNode join = new PlanNode.Join(
                JoinKind.FULL,
                probe,
                build,
                List.of(new JoinKey(getId(probe), getKey(build), NullMatching.NEVER)),
                Literal.TRUE,
                null);

        assertSameRows(
                runSpilling(aggregateRows(
                        join,
                        engine.createCall("count"),
                        engine.createCall("count", getId(probe)),
                        engine.createCall("count", getId(build)))),
                List.of(createRow(ROW_COUNT + 5, ROW_COUNT + 5, ROW_COUNT)));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 1000})
    void evaluatesWindowsWithManyPartitionsOrWithOne(long partitionCount) {
        PlanNode rows = createRows(ROW_COUNT, partitionCount);
        WindowCall.Frame frame = new WindowCall.Frame(
                FrameUnit.RANGE,
                new WindowCall.Bound(BoundKind.UNBOUNDED_PRECEDING, null),
                new WindowCall.Bound(BoundKind.CURRENT_ROW, null),
                Exclusion.NO_OTHERS,
                null);
        Column runningMinimum = createBigint();
        PlanNode window = new PlanNode.Window(
                rows,
                List.of(getKey(rows)),
                List.of(new SortKey(getId(rows), true, false)),
                List.of(new WindowCall("min", List.of(getId(rows)), null, frame, runningMinimum)));

        assertThat(runSpilling(aggregateRows(window, engine.createCall("sum", runningMinimum))))
                .containsExactly(createRow(BigDecimal.valueOf(ROW_SUM)));
    }

    @Test
    void cancellationReleasesTheSpillFiles() {
        QueryHandle handle =
                engine.startPlan(groupByKey(createRows(UNBOUNDED_ROW_COUNT, Long.MAX_VALUE)), new CollectingSink(1));
        while (engine.getEngine().getSpillFileBytes() == 0
                && !handle.getCompletionFuture().isDone()) {
            Thread.onSpinWait();
        }
        NyalaException cause = new NyalaException(SqlState.QUERY_CANCELED, "cancelled by the test");
        handle.cancelQuery(cause);

        assertThatThrownBy(() -> Futures.awaitResult(handle.getCompletionFuture()))
                .isSameAs(cause);
    }

    @Test
    void everyBlockingOperatorObeysTheDiskQuota() {
        engine.close();
        engine = createEngine(directory, 1 << 20);
        PlanNode rows = addKey(
                engine.createSeries(UNBOUNDED_ROW_COUNT),
                id -> getRemainder(FunctionRegistry.resolveOperator("*", List.of(id, id)), 1_000_000_007));
        List<SortKey> order = List.of(new SortKey(getKey(rows), true, false));
        for (PlanNode plan : List.of(
                new PlanNode.Sort(rows, order),
                new PlanNode.Window(rows, List.of(getKey(rows)), order, List.of()),
                groupByKey(rows),
                aggregateRows(rows, engine.createCall("array_agg", getKey(rows))),
                new PlanNode.Join(JoinKind.INNER, engine.createSeries(1), rows, List.of(), Literal.TRUE, null))) {
            assertFails(plan, SqlState.DISK_FULL, "spill-limit of 1 MiB");
        }
    }

    @Test
    void unwritableDirectoryFailsOnlyQueriesThatSpill(@TempDir Path otherDirectory) throws IOException {
        Path file = Files.createFile(otherDirectory.resolve("file"));
        engine.close();
        engine = createEngine(file, 1L << 30);

        assertFails(groupByKey(createRows(ROW_COUNT, ROW_COUNT)), SqlState.IO_ERROR, file.toString());
        assertThat(engine.runPlan(engine.countRows(groupByKey(createRows(1000, 10)))))
                .containsExactly(createRow(10L));
    }

    @Test
    void resultThatExceedsTheMemoryNamesTheOperator() {
        PlanNode series = engine.createSeries(ROW_COUNT);

        assertFails(
                aggregateRows(series, engine.createCall("array_agg", getId(series))),
                SqlState.OUT_OF_MEMORY,
                "out of memory in Aggregate: the query needs more than its limit of 16 MiB");
    }

    private static TestEngine createEngine(Path spillDirectory, long diskLimitBytes) {
        return new TestEngine(new ExecutionConfig(
                2,
                MEMORY_BYTES,
                MEMORY_BYTES,
                new SpillConfig(spillDirectory, DiskLimit.ofBytes(diskLimitBytes), SpillConfig.NO_THRESHOLD)));
    }

    private void assertFails(PlanNode plan, SqlState expectedState, String expectedText) {
        assertThatThrownBy(() -> engine.runPlan(plan))
                .isInstanceOfSatisfying(
                        NyalaException.class,
                        error -> assertThat(error.getSqlState()).isEqualTo(expectedState))
                .hasMessageContaining(expectedText);
    }

    private List<List<Object>> runSpilling(PlanNode plan) {
        CollectingSink sink = new CollectingSink(1);
        QueryHandle handle = engine.startPlan(plan, sink);
        Futures.awaitResult(handle.getCompletionFuture());
        assertThat(handle.getStatistics().getSpilledBytes()).isPositive();
        assertThat(handle.getStatistics().peakMemoryBytes()).isLessThan(2 * MEMORY_BYTES);
        return sink.getRows(0, Columns.getTypes(plan.getOutputColumns()));
    }

    /** Returns rows of an id from 1 to rowCount, and the key id % keyCount. */
    private PlanNode createRows(long rowCount, long keyCount) {
        return addKey(engine.createSeries(rowCount), id -> getRemainder(id, keyCount));
    }

    private PlanNode addKey(PlanNode series, Function<Column, Expression> keyExpression) {
        Column id = getId(series);
        return new PlanNode.Project(series, List.of(id, createBigint()), List.of(id, keyExpression.apply(id)));
    }

    private PlanNode groupByKey(PlanNode rows) {
        return new PlanNode.Aggregate(
                rows, List.of(getKey(rows)), List.of(engine.createCall("max", getId(rows))), AggregateStep.SINGLE);
    }

    private Column createBigint() {
        return engine.createColumn(DataType.BIGINT);
    }

    private static PlanNode aggregateRows(PlanNode input, AggregateCall... calls) {
        return new PlanNode.Aggregate(input, List.of(), List.of(calls), AggregateStep.SINGLE);
    }

    private static Expression getRemainder(Expression value, long divisor) {
        return FunctionRegistry.resolveOperator("%", List.of(value, new Literal(divisor, DataType.BIGINT)));
    }

    private static Expression addConstant(Expression value, long addend) {
        return FunctionRegistry.resolveOperator("+", List.of(value, new Literal(addend, DataType.BIGINT)));
    }

    private static Column getId(PlanNode rows) {
        return rows.getOutputColumns().getFirst();
    }

    private static Column getKey(PlanNode rows) {
        return rows.getOutputColumns().getLast();
    }
}
