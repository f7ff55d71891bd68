package io.nyala.execution;

import static io.nyala.execution.TestRows.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.WindowFrames.BoundKind;
import io.nyala.common.WindowFrames.Exclusion;
import io.nyala.common.WindowFrames.FrameUnit;
import io.nyala.execution.exchange.LocalExchange;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.SinkFactory;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.SortKey;
import io.nyala.plan.WindowCall;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Stopping, memory limits, flow control and scheduling. TestEngine.close checks that nothing outlives its query. */
@Timeout(120)
class ExecutionEngineTest {
    private static final long UNBOUNDED_ROW_COUNT = Long.MAX_VALUE - 1;

    private final TestEngine engine = new TestEngine(new ExecutionConfig(2, 64 << 20, 48 << 20));

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void limitEndsAnUnboundedInput() {
        assertThat(engine.runPlan(new PlanNode.Limit(engine.createSeries(UNBOUNDED_ROW_COUNT), 5000, 2)))
                .containsExactly(createRow(5001L), createRow(5002L));
    }

    @Test
    void limitWakesInstancesThatWaitForAnExchange() {
        LocalExchange exchange = new LocalExchange();
        SinkFactory sender = exchange.createSinkFactory();
        PlanNode plan =
                new PlanNode.Limit(new PlanNode.RemoteSource(1, List.of(engine.createColumn(DataType.BIGINT))), 0, 1);
        CollectingSink sink = new CollectingSink(1);
        QueryHandle handle = engine.getEngine()
                .startQuery(List.of(TestEngine.assignPlan(plan, Map.of(1, exchange), sink, 8)), TestEngine.CONTEXT);
        sender.createSink().pushBatch(Batch.fromRows(List.of(DataType.BIGINT), List.of(createRow(7L), createRow(8L))));
        handle.getCompletionFuture().join();
        assertThat(sink.getRows(0, List.of(DataType.BIGINT))).containsExactly(createRow(7L));
        assertThat(sender.isSatisfied()).isTrue();
        assertThat(handle.getStatistics().fragments().getFirst().instanceCount())
                .isEqualTo(1);
    }

    @Test
    void instancesBeyondTheThreadCountEachReadRows() {
        LocalExchange exchange = new LocalExchange();
        SinkFactory sender = exchange.createSinkFactory();
        Sink senderSink = sender.createSink();
        for (long value = 0; value < 200; value++) {
            senderSink.pushBatch(Batch.fromRows(List.of(DataType.BIGINT), List.of(createRow(value))));
        }
        sender.finishInput();
        PlanNode plan = new PlanNode.RemoteSource(1, List.of(engine.createColumn(DataType.BIGINT)));
        CollectingSink sink = new CollectingSink(1);
        int instanceCount = engine.getEngine().getThreadCount() + 20;
        QueryHandle handle = engine.getEngine()
                .startQuery(
                        List.of(TestEngine.assignPlan(plan, Map.of(1, exchange), sink, instanceCount)),
                        TestEngine.CONTEXT);
        handle.getCompletionFuture().join();
        assertThat(sink.getRows(0, List.of(DataType.BIGINT))).hasSize(200);
        assertThat(handle.getStatistics().fragments().getFirst().instanceCount())
                .isBetween(21, instanceCount);
    }

    @Test
    void abandonedSinkEndsTheFragmentSuccessfully() {
        CollectingSink sink = new CollectingSink(1);
        QueryHandle handle = engine.startPlan(engine.countRows(engine.createSeries(UNBOUNDED_ROW_COUNT)), sink);
        sink.abandonOutput();
        handle.getCompletionFuture().join();
        assertThat(sink.isFinished()).isTrue();
    }

    @Test
    void producerWaitsForCreditAndCanBeCancelled() {
        CollectingSink sink = new CollectingSink(1);
        sink.setWritableFuture(new CompletableFuture<>());
        QueryHandle handle = engine.startPlan(engine.createSeries(UNBOUNDED_ROW_COUNT), sink);
        sink.awaitFirstBatch();
        assertThat(engine.runPlan(engine.countRows(engine.createSeries(1_000_000))))
                .containsExactly(createRow(1_000_000L));
        assertThat(sink.getBatchCount(0)).isEqualTo(1);
        assertCancellable(handle, sink);
    }

    /** Each query waits for credit with a batch of 2 MB, and short queries may hold 16 MiB together. */
    @Test
    void batchesOfWaitingQueriesCountTowardGrowth() throws Exception {
        Batch batch = Batch.fromRows(List.of(DataType.TEXT), Collections.nCopies(4000, createRow("x".repeat(500))));
        PlanNode plan = new PlanNode.RemoteSource(1, List.of(engine.createColumn(DataType.TEXT)));
        CollectingSink sink = new CollectingSink(1);
        sink.setWritableFuture(new CompletableFuture<>());
        List<QueryHandle> handles = Stream.generate(() -> {
                    LocalExchange exchange = new LocalExchange();
                    exchange.createSinkFactory().createSink().pushBatch(batch);
                    return engine.getEngine()
                            .startQuery(
                                    List.of(TestEngine.assignPlan(plan, Map.of(1, exchange), sink, 1)),
                                    TestEngine.CONTEXT);
                })
                .limit(10)
                .toList();
        CompletableFuture.anyOf(
                        handles.stream().map(QueryHandle::getGrowthFuture).toArray(CompletableFuture<?>[]::new))
                .get(60, TimeUnit.SECONDS);
        handles.forEach(handle -> assertCancellable(handle, sink));
    }

    @Test
    void shortQueriesFinishBesideJoinExplosions() {
        CollectingSink sink = new CollectingSink(1);
        PlanNode crossJoin = new PlanNode.Join(
                JoinKind.INNER,
                engine.createSeries(UNBOUNDED_ROW_COUNT),
                engine.createSeries(100_000),
                List.of(),
                Literal.TRUE,
                null);
        List<QueryHandle> handles = Stream.generate(() -> engine.startPlan(engine.countRows(crossJoin), sink))
                .limit(4)
                .toList();
        for (long rowCount = 1; rowCount <= 50; rowCount++) {
            assertThat(engine.runPlan(engine.countRows(engine.createSeries(rowCount))))
                    .containsExactly(createRow(rowCount));
        }
        handles.forEach(handle -> assertCancellable(handle, sink));
    }

    @Test
    void chargesRepeatedLongValuesBeforeTheyFillTheHeap() {
        PlanNode series = engine.createSeries(Batch.TARGET_ROW_COUNT);
        Column value = series.getOutputColumns().getFirst();
        PlanNode rows = new PlanNode.Project(
                series,
                List.of(value, engine.createColumn(DataType.TEXT)),
                List.of(value, new Literal("x".repeat(2 << 20), DataType.TEXT)));
        assertThatThrownBy(() -> engine.runPlan(new PlanNode.Sort(rows, List.of(new SortKey(value, true, false)))))
                .hasMessageContaining("out of memory in Sort: the query needs more than its limit");
    }

    @Test
    void projectsFewerRowsAtATimeIfTheirValuesExceedTheMemoryLimit() {
        PlanNode series = engine.createSeries(Batch.TARGET_ROW_COUNT);
        Expression text = FunctionRegistry.resolveCall(
                "repeat",
                List.of(
                        FunctionRegistry.resolveCall(
                                "concat", List.of(series.getOutputColumns().getFirst())),
                        new Literal(20_000L, DataType.INTEGER)));
        Column length = engine.createColumn(DataType.INTEGER);
        PlanNode lengths = new PlanNode.Project(
                series, List.of(length), List.of(FunctionRegistry.resolveCall("octet_length", List.of(text))));
        long digitCount = IntStream.rangeClosed(1, Batch.TARGET_ROW_COUNT)
                .map(number -> Integer.toString(number).length())
                .sum();
        assertThat(engine.runPlan(new PlanNode.Aggregate(
                        lengths, List.of(), List.of(engine.createCall("sum", length)), AggregateStep.SINGLE)))
                .containsExactly(List.of(20_000 * digitCount));
    }

    @Test
    void chargesTheStatesOfWindowFrames() {
        assertThatThrownBy(() -> engine.runPlan(createFirstFrameArray(4_000_000)))
                .hasMessageContaining("needs more than its limit");
    }

    @Test
    void evaluatesFewerFramesAtATimeIfTheirStatesExceedTheLimit() {
        assertThat(engine.runPlan(createFirstFrameArray(50_000)))
                .containsExactly(
                        List.of(1L, LongStream.rangeClosed(1, 50_000).boxed().toList()));
    }

    private PlanNode createFirstFrameArray(int rowCount) {
        PlanNode series = engine.createSeries(rowCount);
        Column value = series.getOutputColumns().getFirst();
        WindowCall.Frame frame = new WindowCall.Frame(
                FrameUnit.ROWS,
                new WindowCall.Bound(BoundKind.CURRENT_ROW, null),
                new WindowCall.Bound(BoundKind.UNBOUNDED_FOLLOWING, null),
                Exclusion.NO_OTHERS,
                null);
        WindowCall call = new WindowCall(
                "array_agg", List.of(value), null, frame, engine.createColumn(DataType.ofArray(DataType.BIGINT)));
        return new PlanNode.Limit(
                new PlanNode.Window(series, List.of(), List.of(new SortKey(value, false, false)), List.of(call)), 0, 1);
    }

    @Test
    void errorInOneFragmentStopsTheOthers() {
        Expression division = FunctionRegistry.resolveOperator(
                "/", List.of(new Literal(1L, DataType.BIGINT), new Literal(0L, DataType.BIGINT)));
        PlanNode failingPlan =
                new PlanNode.Values(List.of(engine.createColumn(DataType.BIGINT)), List.of(List.of(division)));
        CollectingSink sink = new CollectingSink(1);
        QueryHandle handle = engine.getEngine()
                .startQuery(
                        List.of(
                                TestEngine.assignPlan(
                                        new PlanNode.RemoteSource(1, List.of()),
                                        Map.of(1, new LocalExchange()),
                                        sink,
                                        0),
                                TestEngine.assignPlan(failingPlan, Map.of(), sink, 0)),
                        TestEngine.CONTEXT);
        assertThatThrownBy(() -> Futures.awaitResult(handle.getCompletionFuture()))
                .hasMessageContaining("division by zero");
        assertThat(sink.isFinished()).isFalse();
    }

    @Test
    void reportsRowCountsInPreOrder() {
        QueryHandle handle = engine.startPlan(engine.countRows(engine.createSeries(10)), new CollectingSink(1));
        handle.getCompletionFuture().join();
        ExecutionStatistics.FragmentStatistics fragment =
                handle.getStatistics().fragments().getFirst();
        assertThat(fragment.operators())
                .map(ExecutionStatistics.OperatorStatistics::outputRowCount)
                .containsExactly(1L, 10L, 1L);
        assertThat(fragment.instanceCount()).isEqualTo(1);
    }

    private static void assertCancellable(QueryHandle handle, CollectingSink sink) {
        NyalaException cause = new NyalaException(SqlState.QUERY_CANCELED, "cancelled by the test");
        handle.cancelQuery(cause);
        assertThatThrownBy(() -> Futures.awaitResult(handle.getCompletionFuture()))
                .isSameAs(cause);
        assertThat(sink.isFinished()).isFalse();
    }
}
