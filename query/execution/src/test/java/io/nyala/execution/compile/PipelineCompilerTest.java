package io.nyala.execution.compile;

import static io.nyala.execution.TestRows.assertSameRows;
import static io.nyala.execution.TestRows.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.CollectingSink;
import io.nyala.execution.TestEngine;
import io.nyala.execution.TestRows;
import io.nyala.execution.exchange.LocalExchange;
import io.nyala.execution.pipeline.SinkFactory;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.JoinKey;
import io.nyala.plan.JoinKey.NullMatching;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.VirtualTable;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The plan nodes whose behaviour lies in how pipelines are connected. */
@Timeout(120)
class PipelineCompilerTest {
    private final TestEngine engine = new TestEngine();

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void unionOfGeneratedInputsKeepsTheirOrder() {
        List<PlanNode> inputs =
                LongStream.rangeClosed(1, 20).mapToObj(this::createValue).toList();
        PlanNode union = new PlanNode.UnionAll(
                inputs,
                inputs.stream().map(PlanNode::getOutputColumns).toList(),
                List.of(engine.createColumn(DataType.BIGINT)));
        assertThat(engine.runPlan(union)).isEqualTo(engine.runPlan(engine.createSeries(20)));
    }

    @Test
    void expandEmitsEachProjection() {
        PlanNode series = engine.createSeries(2);
        PlanNode expand = new PlanNode.Expand(
                series,
                List.of(engine.createColumn(DataType.BIGINT)),
                List.of(List.of(series.getOutputColumns().getFirst()), List.of(new Literal(null, DataType.BIGINT))));
        assertSameRows(
                engine.runPlan(expand),
                List.of(createRow(1L), createRow(2L), createRow((Object) null), createRow((Object) null)));
    }

    @Test
    void unnestPadsShorterCallsAcrossBatches() {
        PlanNode input = engine.createSeries(150);
        Column count = input.getOutputColumns().getFirst();
        List<PlanNode.SetCall> calls = Stream.of(count, createLiteral(64))
                .map(end -> new PlanNode.SetCall(
                        "generate_series",
                        List.of(createLiteral(1), end),
                        List.of(engine.createColumn(DataType.BIGINT))))
                .toList();
        List<List<Object>> expectedRows = new ArrayList<>();
        for (long row = 1; row <= 150; row++) {
            for (long ordinal = 1; ordinal <= Math.max(row, 64); ordinal++) {
                expectedRows.add(
                        createRow(row, ordinal <= row ? ordinal : null, ordinal <= 64 ? ordinal : null, ordinal));
            }
        }
        TestRows.assertSameSequence(
                engine.runPlan(new PlanNode.Unnest(input, calls, engine.createColumn(DataType.BIGINT))), expectedRows);
    }

    /** The input is one batch of 5,000 rows, and the filter removes the first 600. */
    @ParameterizedTest
    @CsvSource({"64, 0, 1", "1, 127, 1", "1, 500, 9", "65, 0, 3", "500, 0, 9"})
    void projectionBoundsTheComputedValuesOfABatch(int computedCount, int forwardedCount, int expectedBatchCount) {
        PlanNode scan = createVirtualScan(Stream.of(Batch.fromRows(
                List.of(DataType.BIGINT),
                LongStream.range(0, 5000).mapToObj(value -> createRow(value)).toList())));
        Column input = scan.getOutputColumns().getFirst();
        List<Expression> expressions = new ArrayList<>(Collections.nCopies(forwardedCount, input));
        for (int addend = 1; addend <= computedCount; addend++) {
            expressions.add(FunctionRegistry.resolveOperator("+", List.of(input, createLiteral(addend))));
        }
        List<DataType> types = Collections.nCopies(expressions.size(), DataType.BIGINT);
        PlanNode filter =
                new PlanNode.Filter(scan, FunctionRegistry.resolveOperator(">=", List.of(input, createLiteral(600))));
        CollectingSink sink = new CollectingSink(1);

        engine.startPlan(
                        new PlanNode.Project(
                                filter, types.stream().map(engine::createColumn).toList(), expressions),
                        sink)
                .getCompletionFuture()
                .join();

        assertThat(sink.getBatchCount(0)).isEqualTo(expectedBatchCount);
        assertThat(sink.getRows(0, types).stream().map(List::getLast).toList())
                .isEqualTo(LongStream.range(600 + computedCount, 5000 + computedCount)
                        .boxed()
                        .toList());
    }

    /** The build side's columns share one array of row ids, but each is copied when the batch is sent or encoded. */
    @ParameterizedTest
    @CsvSource({"127, 1", "128, 4", "500, 8", "1600, 32"})
    void wideOutputOfAJoinIsSliced(int buildColumnCount, int expectedBatchCount) {
        PlanNode probe = createVirtualScan(Stream.of(Batch.fromRows(
                List.of(DataType.BIGINT),
                LongStream.range(0, 4000).mapToObj(value -> createRow(value)).toList())));
        List<Long> buildRow = LongStream.range(0, buildColumnCount).boxed().toList();
        PlanNode build = new PlanNode.Values(
                buildRow.stream().map(_ -> engine.createColumn(DataType.BIGINT)).toList(),
                List.of(buildRow.stream()
                        .map(PipelineCompilerTest::createLiteral)
                        .toList()));
        CollectingSink sink = new CollectingSink(1);

        engine.startPlan(new PlanNode.Join(JoinKind.INNER, probe, build, List.of(), Literal.TRUE, null), sink)
                .getCompletionFuture()
                .join();

        assertThat(sink.getBatchCount(0)).isEqualTo(expectedBatchCount);
        var rows = sink.getRows(0, Collections.nCopies(1 + buildColumnCount, DataType.BIGINT));
        assertThat(rows.stream().map(List::getFirst).toList())
                .isEqualTo(LongStream.range(0, 4000).boxed().toList());
        assertThat(rows.stream()
                        .map(row -> row.subList(1, row.size()))
                        .distinct()
                        .toList())
                .isEqualTo(List.of(buildRow));
    }

    @Test
    void limitEndsAnUnboundedRecursion() {
        PlanNode workTable = createWorkTableScan();
        Expression successor = FunctionRegistry.resolveOperator(
                "+", List.of(workTable.getOutputColumns().getFirst(), createLiteral(1)));
        PlanNode step =
                new PlanNode.Project(workTable, List.of(engine.createColumn(DataType.BIGINT)), List.of(successor));
        PlanNode recursion = new PlanNode.RecursiveUnion(
                0, createValue(1), step, false, List.of(engine.createColumn(DataType.BIGINT)));
        assertThat(engine.runPlan(new PlanNode.Limit(recursion, 0, 3000)))
                .isEqualTo(engine.runPlan(engine.createSeries(3000)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recursionReadsItsExchangeOnceAndEndsOnACycle(boolean buildsWorkTable) {
        List<DataType> edgeTypes = List.of(DataType.BIGINT, DataType.BIGINT);
        LocalExchange exchange = new LocalExchange();
        SinkFactory sender = exchange.createSinkFactory();
        sender.createSink()
                .pushBatch(Batch.fromRows(
                        edgeTypes,
                        LongStream.rangeClosed(1, 50)
                                .mapToObj(node -> createRow(node, node % 40 + 1))
                                .toList()));
        sender.finishInput();
        PlanNode edges = new PlanNode.RemoteSource(
                1, edgeTypes.stream().map(engine::createColumn).toList());
        PlanNode left = buildsWorkTable ? edges : createWorkTableScan();
        PlanNode right = buildsWorkTable ? createWorkTableScan() : edges;
        JoinKey key = new JoinKey(
                left.getOutputColumns().getFirst(), right.getOutputColumns().getFirst(), NullMatching.NEVER);
        Column target = edges.getOutputColumns().getLast();
        PlanNode step = new PlanNode.Project(
                new PlanNode.Join(JoinKind.INNER, left, right, List.of(key), Literal.TRUE, null),
                List.of(target),
                List.of(target));
        PlanNode recursion = new PlanNode.RecursiveUnion(
                0, createValue(1), step, true, List.of(engine.createColumn(DataType.BIGINT)));

        CollectingSink sink = new CollectingSink(1);
        engine.getEngine()
                .startQuery(List.of(TestEngine.assignPlan(recursion, Map.of(1, exchange), sink, 0)), TestEngine.CONTEXT)
                .getCompletionFuture()
                .join();
        assertThat(sink.getRows(0, List.of(DataType.BIGINT))).isEqualTo(engine.runPlan(engine.createSeries(40)));
    }

    @Test
    void virtualScanEmitsItsRowsAndThenItsError() {
        Batch batch = Batch.fromRows(List.of(DataType.BIGINT), List.of(createRow(1L)));
        assertThat(engine.runPlan(createVirtualScan(Stream.of(batch, batch))))
                .containsExactly(createRow(1L), createRow(1L));
        PlanNode failingScan = createVirtualScan(Stream.generate(() -> {
            throw new NyalaException(SqlState.BAD_COPY_FILE_FORMAT, "bad row");
        }));
        assertThatThrownBy(() -> engine.runPlan(failingScan)).hasMessage("bad row");
    }

    private PlanNode createVirtualScan(Stream<Batch> batches) {
        VirtualTable table = new VirtualTable() {
            @Override
            public String getName() {
                return "virtual";
            }

            @Override
            public List<String> getColumnNames() {
                return List.of("value");
            }

            @Override
            public List<DataType> getColumnTypes() {
                return List.of(DataType.BIGINT);
            }

            @Override
            public double estimateRowCount() {
                return 1;
            }

            @Override
            public Iterator<Batch> readBatches(PlanNode.VirtualScan scan) {
                return batches.iterator();
            }
        };
        return new PlanNode.VirtualScan(table, List.of(engine.createColumn(DataType.BIGINT)), List.of(0), Literal.TRUE);
    }

    private PlanNode createWorkTableScan() {
        return new PlanNode.WorkTableScan(0, List.of(engine.createColumn(DataType.BIGINT)));
    }

    private PlanNode createValue(long value) {
        return new PlanNode.Values(
                List.of(engine.createColumn(DataType.BIGINT)), List.of(List.of(createLiteral(value))));
    }

    private static Expression createLiteral(long value) {
        return new Literal(value, DataType.BIGINT);
    }
}
