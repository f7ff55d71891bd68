package io.nyala.execution.aggregate;

import static io.nyala.execution.TestRows.assertSameRows;
import static io.nyala.execution.TestRows.createRow;
import static io.nyala.execution.TestRows.createRows;
import static io.nyala.execution.TestRows.joinRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.nyala.execution.CollectingSink;
import io.nyala.execution.QueryHandle;
import io.nyala.execution.SpillMode;
import io.nyala.execution.TestEngine;
import io.nyala.execution.TestRows;
import io.nyala.execution.batch.Columns;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.SortKey;
import io.nyala.vector.Values;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares aggregation with a TreeMap of boxed rows. Input rows hold the keys, an integer and a boolean. */
@Timeout(120)
@ParameterizedClass
@EnumSource(SpillMode.class)
class AggregationTest {
    /** Keys at this distance get no DenseTable. */
    private static final long SPARSE_KEY_STEP = 1_000_003;

    private final SpillMode mode;
    private final TestEngine engine;

    AggregationTest(SpillMode mode, @TempDir Path spillDirectory) {
        this.mode = mode;
        engine = mode.createEngine(spillDirectory);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void groupsByEveryKeyType() {
        Random random = new Random(1);
        for (int trial = 0; trial < 120; trial++) {
            List<DataType> keyTypes = Stream.generate(
                            () -> TestRows.KEY_TYPES.get(random.nextInt(TestRows.KEY_TYPES.size())))
                    .limit(random.nextInt(4))
                    .toList();
            int rowCount = new int[] {0, 1, 50, 3000, 12_000}[random.nextInt(5)];
            checkAggregates(keyTypes, rowCount, new int[] {1, 5, 40, 5000}[random.nextInt(4)], random);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1000000", "0, 60000", "1, 150000", "3, 1000000"})
    void partitionsManyGroups(int typeIndex, int distinctCount) {
        checkAggregates(List.of(TestRows.KEY_TYPES.get(typeIndex)), 350_000, distinctCount, new Random(distinctCount));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "4, 1", "2, 2"})
    void replacesFrozenTablesWhenTheFrequentKeysChange(int typeIndex, int keyCount) {
        Random random = new Random(typeIndex);
        List<DataType> keyTypes = Collections.nCopies(keyCount, TestRows.KEY_TYPES.get(typeIndex));
        List<List<Object>> rows = new ArrayList<>();
        Map<Long, List<Object>> keysByRank = new HashMap<>();
        for (int row = 0; row < 200_000; row++) {
            long rank = Math.round(Math.pow(1e8, random.nextDouble())) * (row < 130_000 ? 1 : -1);
            rows.add(keysByRank.computeIfAbsent(
                    rank,
                    _ -> createRows(keyTypes, 1, 10_000_000, 0.001, random).getFirst()));
        }
        PlanNode table = engine.createTable(keyTypes, rows);
        List<AggregateCall> calls = List.of(engine.createCall("count"));
        List<List<Object>> expectedRows = groupRows(rows, keyCount).entrySet().stream()
                .map(group ->
                        joinRows(group.getKey(), List.of((long) group.getValue().size())))
                .toList();

        assertSameRows(
                engine.runPlan(createThreeSteps(engine, table, table.getOutputColumns(), calls), 1), expectedRows);
        PlanNode plan = new PlanNode.Aggregate(table, table.getOutputColumns(), calls, AggregateStep.SINGLE);
        CollectingSink sink = new CollectingSink(1);
        QueryHandle query = engine.getEngine()
                .startQuery(List.of(TestEngine.assignPlan(plan, Map.of(), sink, 1)), TestEngine.CONTEXT);
        query.getCompletionFuture().join();
        assertSameRows(sink.getRows(0, Columns.getTypes(plan.getOutputColumns())), expectedRows);
        assertThat(query.getStatistics().sumCounter("frozen tables") > 0).isEqualTo(mode == SpillMode.IN_MEMORY);
    }

    @Test
    void boundsTheMemoryOfBitmapsOfDifferentColumns() {
        assumeTrue(mode == SpillMode.IN_MEMORY);
        List<PlanNode> inputs = new ArrayList<>();
        for (int denseColumn = 0; denseColumn < 2; denseColumn++) {
            PlanNode series = engine.createSeries(500_000);
            List<Expression> keys = new ArrayList<>(List.of(new Literal(-1L, DataType.BIGINT)));
            keys.add(denseColumn, series.getOutputColumns().getFirst());
            inputs.add(new PlanNode.Project(series, createKeyPair(), keys));
        }
        PlanNode union = new PlanNode.UnionAll(
                inputs, inputs.stream().map(PlanNode::getOutputColumns).toList(), createKeyPair());
        PlanNode distinctKeys =
                new PlanNode.Aggregate(union, union.getOutputColumns(), List.of(), AggregateStep.SINGLE);
        PlanNode plan = new PlanNode.Aggregate(
                distinctKeys, List.of(), List.of(engine.createCall("count")), AggregateStep.SINGLE);
        CollectingSink sink = new CollectingSink(1);
        QueryHandle query = engine.getEngine()
                .startQuery(List.of(TestEngine.assignPlan(plan, Map.of(), sink, 1)), TestEngine.CONTEXT);
        query.getCompletionFuture().join();
        assertSameRows(sink.getRows(0, List.of(DataType.BIGINT)), List.of(createRow(1_000_000L)));
        assertThat(query.getStatistics().sumCounter("bitmaps")).isEqualTo(2);
        assertThat(query.getStatistics().peakMemoryBytes()).isLessThan(128 << 20);
    }

    /** The keys span so many pages that their bits wait in queues, of which some fill up and others are merged. */
    @Test
    void queuesTheBitsOfLargeBitmaps() {
        assumeTrue(mode == SpillMode.IN_MEMORY);
        for (int instanceCount : new int[] {1, 4}) {
            PlanNode series = engine.createSeries(2_000_000);
            Expression keyValue = series.getOutputColumns().getFirst();
            List<String> operators = List.of("%", "*", "%");
            long[] operands = {1_500_000, 7_368_787, 20_000_003};
            for (int index = 0; index < operands.length; index++) {
                keyValue = FunctionRegistry.resolveOperator(
                        operators.get(index), List.of(keyValue, new Literal(operands[index], DataType.BIGINT)));
            }
            List<Column> keys = List.of(engine.createColumn(DataType.BIGINT));
            PlanNode distinctKeys = new PlanNode.Aggregate(
                    new PlanNode.Project(series, keys, List.of(keyValue)), keys, List.of(), AggregateStep.SINGLE);
            List<AggregateCall> calls = List.of(engine.createCall("count"), engine.createCall("sum", keys.getFirst()));
            long sum = LongStream.range(0, operands[0])
                    .map(value -> value * operands[1] % operands[2])
                    .sum();

            assertSameRows(
                    engine.runPlan(
                            new PlanNode.Aggregate(distinctKeys, List.of(), calls, AggregateStep.SINGLE),
                            instanceCount),
                    List.of(createRow(operands[0], BigDecimal.valueOf(sum))));
        }
    }

    private List<Column> createKeyPair() {
        return List.of(engine.createColumn(DataType.BIGINT), engine.createColumn(DataType.BIGINT));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, SPARSE_KEY_STEP})
    void flushesFullTablesOfClusteredKeys(long keyStep) {
        for (int instanceCount : new int[] {1, 0}) {
            assertSameRows(
                    engine.runPlan(countGroupsBySize(engine, 3_000_000, "/", 3, keyStep), instanceCount),
                    List.of(createRow(1L, 1L), createRow(2L, 1L), createRow(3L, 999_999L)));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, SPARSE_KEY_STEP})
    void splitsPartitionsThatExceedTheCache(long keyStep) {
        assumeTrue(mode == SpillMode.IN_MEMORY);
        assertSameRows(
                engine.runPlan(countGroupsBySize(engine, 7_500_000, "%", 7_000_000, keyStep)),
                List.of(createRow(1L, 6_500_000L), createRow(2L, 500_000L)));
    }

    /** Groups a series by "(value operator operand) * keyStep". */
    static PlanNode countGroupsBySize(TestEngine engine, long rowCount, String operator, long operand, long keyStep) {
        PlanNode series = engine.createSeries(rowCount);
        Expression keyValue = FunctionRegistry.resolveOperator(
                operator, List.of(series.getOutputColumns().getFirst(), new Literal(operand, DataType.BIGINT)));
        keyValue = FunctionRegistry.resolveOperator("*", List.of(keyValue, new Literal(keyStep, DataType.BIGINT)));
        Column key = engine.createColumn(DataType.BIGINT);
        AggregateCall count = engine.createCall("count");
        PlanNode groups = new PlanNode.Aggregate(
                new PlanNode.Project(series, List.of(key), List.of(keyValue)),
                List.of(key),
                List.of(count),
                AggregateStep.SINGLE);
        return new PlanNode.Aggregate(
                groups, count.outputs(), List.of(engine.createCall("count")), AggregateStep.SINGLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 50_000})
    void ordersTheRowsOfEachGroup(int rowCount) {
        List<DataType> types = List.of(TestRows.DENSE, TestRows.DENSE);
        List<List<Object>> rows = createRows(types, rowCount, 30, 0, new Random(rowCount));
        PlanNode table = engine.createTable(types, rows);
        Column value = table.getOutputColumns().getLast();
        Column array = engine.createColumn(DataType.ofArray(value.type()));
        AggregateCall call = new AggregateCall(
                "array_agg",
                List.of(value),
                null,
                false,
                List.of(new SortKey(value, true, true)),
                List.of(),
                List.of(array));
        PlanNode plan = new PlanNode.Aggregate(
                table, table.getOutputColumns().subList(0, 1), List.of(call), AggregateStep.SINGLE);
        List<List<Object>> expectedRows = groupRows(rows, 1).entrySet().stream()
                .map(group -> createRow(
                        group.getKey().getFirst(),
                        group.getValue().stream()
                                .map(row -> (Long) row.getLast())
                                .sorted(Comparator.reverseOrder())
                                .toList()))
                .toList();
        assertSameRows(engine.runPlan(plan, 3), expectedRows);
    }

    private void checkAggregates(List<DataType> keyTypes, int rowCount, int distinctCount, Random random) {
        List<DataType> types = new ArrayList<>(keyTypes);
        Collections.addAll(types, TestRows.DENSE, DataType.BOOLEAN);
        List<List<Object>> rows = createRows(types, rowCount, distinctCount, random.nextInt(2) * 0.02, random);
        PlanNode table = engine.createTable(types, rows);
        int keyCount = keyTypes.size();
        List<Column> keys = table.getOutputColumns().subList(0, keyCount);
        Column value = table.getOutputColumns().get(keyCount);
        Column flag = table.getOutputColumns().getLast();
        List<AggregateCall> calls =
                List.of(engine.createCall("count"), modifyCall(engine.createCall("sum", value), flag, false));
        List<AggregateCall> distinctCalls = List.of(modifyCall(engine.createCall("count", value), null, true));

        List<List<Object>> expectedRows = new ArrayList<>();
        List<List<Object>> expectedDistinctRows = new ArrayList<>();
        groupRows(rows, keyCount).forEach((key, group) -> {
            Optional<Long> sum = group.stream()
                    .filter(row -> Boolean.TRUE.equals(row.getLast()) && row.get(keyCount) != null)
                    .map(row -> (Long) row.get(keyCount))
                    .reduce(Long::sum);
            expectedRows.add(joinRows(key, createRow((long) group.size(), sum.orElse(null))));
            long valueCount = group.stream()
                    .map(row -> row.get(keyCount))
                    .filter(Objects::nonNull)
                    .distinct()
                    .count();
            expectedDistinctRows.add(joinRows(key, List.of(valueCount)));
        });
        int instanceCount = random.nextInt(4);
        assertSameRows(
                engine.runPlan(new PlanNode.Aggregate(table, keys, calls, AggregateStep.SINGLE), instanceCount),
                expectedRows);
        assertSameRows(engine.runPlan(createThreeSteps(engine, table, keys, calls), instanceCount), expectedRows);
        assertSameRows(
                engine.runPlan(new PlanNode.Aggregate(table, keys, distinctCalls, AggregateStep.SINGLE), instanceCount),
                expectedDistinctRows);
    }

    static PlanNode createThreeSteps(TestEngine engine, PlanNode input, List<Column> keys, List<AggregateCall> calls) {
        List<List<AggregateCall>> steps = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (AggregateCall call : calls) {
            List<DataType> stateTypes = FunctionRegistry.getAggregate(call.name(), Columns.getTypes(call.arguments()))
                    .getStateTypes();
            List<Column> partialStates =
                    stateTypes.stream().map(engine::createColumn).toList();
            List<Column> mergedStates =
                    stateTypes.stream().map(engine::createColumn).toList();
            steps.get(0)
                    .add(new AggregateCall(
                            call.name(), call.arguments(), call.filter(), false, List.of(), List.of(), partialStates));
            steps.get(1)
                    .add(new AggregateCall(
                            call.name(), call.arguments(), null, false, List.of(), partialStates, mergedStates));
            steps.get(2)
                    .add(new AggregateCall(
                            call.name(), call.arguments(), null, false, List.of(), mergedStates, call.outputs()));
        }
        PlanNode partial = new PlanNode.Aggregate(input, keys, steps.get(0), AggregateStep.PARTIAL);
        PlanNode merge = new PlanNode.Aggregate(partial, keys, steps.get(1), AggregateStep.MERGE);
        return new PlanNode.Aggregate(merge, keys, steps.get(2), AggregateStep.FINAL);
    }

    static AggregateCall modifyCall(AggregateCall call, @Nullable Column filter, boolean isDistinct) {
        return new AggregateCall(
                call.name(), call.arguments(), filter, isDistinct, List.of(), List.of(), call.outputs());
    }

    private static Map<List<Object>, List<List<Object>>> groupRows(List<List<Object>> rows, int keyCount) {
        Map<List<Object>, List<List<Object>>> groups = new TreeMap<>(Values::compareLists);
        if (keyCount == 0) {
            groups.put(List.of(), new ArrayList<>());
        }
        rows.forEach(row -> groups.computeIfAbsent(row.subList(0, keyCount), _ -> new ArrayList<>())
                .add(row));
        return groups;
    }
}
