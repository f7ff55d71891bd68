package io.nyala.execution.aggregate;

import static io.nyala.execution.TestRows.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.CollectingSink;
import io.nyala.execution.QueryHandle;
import io.nyala.execution.TestEngine;
import io.nyala.execution.batch.Columns;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares DenseTable, which a divisor forces on small inputs, with the group tables and accumulators. */
@Timeout(300)
class DenseAggregationTest {
    private static final DataType MONEY = DataType.ofNumeric(38, 2);
    private static final long[] BASES = {0, 1, -70, 1L << 40, Long.MIN_VALUE, Long.MAX_VALUE - 300};

    @TempDir
    Path spillDirectory;

    /** The type of a column, and its value at each row. */
    private record Generator(DataType type, IntFunction<@Nullable Object> values) {}

    @ParameterizedTest
    @ValueSource(ints = {64, 1024})
    void matchesTheGeneralPath(int divisor) {
        int denseCount = 0;
        int trialCount = 150;
        for (int seed = 0; seed < trialCount; seed++) {
            Random random = new Random(seed * 7919L + divisor);
            int rowCount = 1 + random.nextInt(random.nextBoolean() ? 3_000_000 / divisor : 40_000);
            List<Generator> generators = new ArrayList<>();
            for (int count = random.nextInt(3); count > 0; count--) {
                generators.add(createMinorKey(rowCount, random));
            }
            generators.add(random.nextInt(generators.size() + 1), createMajorKey(rowCount, random));
            int keyCount = generators.size();
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                generators.add(createArgument(rowCount, random));
            }
            try (TestEngine engine = TestEngine.createScaledEngine(spillDirectory, divisor, 1L << 30)) {
                PlanNode table = createTable(engine, generators, rowCount);
                List<Column> columns = table.getOutputColumns();
                List<AggregateCall> calls = createCalls(engine, columns.subList(keyCount, columns.size()), random);
                denseCount += comparePaths(engine, table, keyCount, calls, random.nextInt(7)) > 0 ? 1 : 0;
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
        assertThat(denseCount).isGreaterThan(trialCount / 3);
    }

    /** Every field of a word reaches its bound, in both directions, and the greatest totals exceed a long. */
    @ParameterizedTest
    @ValueSource(ints = {0, 8, 17, 35, 43, 44, 45})
    void sumsTheExtremesOfEachField(int magnitudeBits) {
        for (long value : new long[] {-1L << magnitudeBits, (1L << magnitudeBits) - 1}) {
            Generator key = new Generator(DataType.BIGINT, row -> row < 100 ? (long) row : 7L);
            Generator argument = new Generator(DataType.BIGINT, _ -> value);
            try (TestEngine engine = TestEngine.createScaledEngine(spillDirectory, 1024, 1L << 30)) {
                PlanNode table = createTable(
                        engine, List.of(key, argument, argument, argument), magnitudeBits < 43 ? 9000 : 600_000);
                List<AggregateCall> calls = new ArrayList<>(List.of(engine.createCall("count")));
                table.getOutputColumns().stream()
                        .skip(1)
                        .forEach(column -> calls.add(engine.createCall("sum", column)));
                comparePaths(engine, table, 1, calls, 1);
            }
        }
    }

    @Test
    void flushesAtTheMemoryLimit() {
        int rowCount = 2_500_000;
        try (TestEngine engine = TestEngine.createScaledEngine(spillDirectory, 1, 160 << 20)) {
            PlanNode groups = AggregationTest.countGroupsBySize(engine, rowCount, "%", 2_000_000, 1);
            CollectingSink sink = new CollectingSink(1);
            QueryHandle query = runPlan(engine, groups, 1, sink);

            assertSameRows(
                    sink.getRows(0, Columns.getTypes(groups.getOutputColumns())),
                    List.of(List.of(1L, 1_500_000L), List.of(2L, 500_000L)));
            assertThat(query.getStatistics().sumCounter("dense tables")).isPositive();
            assertThat(query.getStatistics().peakMemoryBytes()).isGreaterThan(8 << 20);
        }
    }

    /** Returns the number of dense tables. */
    private static long comparePaths(
            TestEngine engine, PlanNode table, int keyCount, List<AggregateCall> calls, int instanceCount) {
        List<Column> keys = table.getOutputColumns().subList(0, keyCount);
        List<AggregateCall> generalCalls = new ArrayList<>(calls);
        generalCalls.add(AggregationTest.modifyCall(engine.createCall("count", keys.getFirst()), null, true));
        List<List<Object>> expectedRows =
                engine.runPlan(new PlanNode.Aggregate(table, keys, generalCalls, AggregateStep.SINGLE)).stream()
                        .map(row -> row.subList(0, row.size() - 1))
                        .toList();
        long denseCount = 0;
        for (PlanNode plan : List.of(
                new PlanNode.Aggregate(table, keys, calls, AggregateStep.SINGLE),
                AggregationTest.createThreeSteps(engine, table, keys, calls))) {
            CollectingSink sink = new CollectingSink(1);
            QueryHandle query = runPlan(engine, plan, instanceCount, sink);
            assertSameRows(sink.getRows(0, Columns.getTypes(plan.getOutputColumns())), expectedRows);
            denseCount += query.getStatistics().sumCounter("dense tables");
        }
        return denseCount;
    }

    private static QueryHandle runPlan(TestEngine engine, PlanNode plan, int instanceCount, CollectingSink sink) {
        QueryHandle query = engine.getEngine()
                .startQuery(List.of(TestEngine.assignPlan(plan, Map.of(), sink, instanceCount)), TestEngine.CONTEXT);
        query.getCompletionFuture().join();
        return query;
    }

    private static PlanNode createTable(TestEngine engine, List<Generator> generators, int rowCount) {
        return engine.createTable(
                generators.stream().map(Generator::type).toList(),
                IntStream.range(0, rowCount)
                        .mapToObj(row -> generators.stream()
                                .<Object>map(generator -> generator.values.apply(row))
                                .toList())
                        .toList());
    }

    private static List<AggregateCall> createCalls(TestEngine engine, List<Column> arguments, Random random) {
        List<AggregateCall> calls = new ArrayList<>();
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
            String name =
                    List.of("count", "count", "sum", "sum", "avg", "min", "max").get(random.nextInt(7));
            calls.add(
                    name.equals("count") && random.nextBoolean()
                            ? engine.createCall(name)
                            : engine.createCall(name, arguments.get(random.nextInt(arguments.size()))));
        }
        return calls;
    }

    /** Uniform, skewed or ascending integers. They may wrap around, and late ones may lie far from the others. */
    private static Generator createMajorKey(int rowCount, Random random) {
        int size = 500 << random.nextInt(7);
        IntToLongFunction offsets = switch (random.nextInt(3)) {
            case 0 -> _ -> random.nextInt(size);
            case 1 -> _ -> (long) Math.pow(size, Math.pow(random.nextDouble(), 2));
            default -> row -> (long) row * size / rowCount;
        };
        long base = BASES[random.nextInt(BASES.length)];
        IntFunction<@Nullable Object> values = addOutliers(
                row -> base + offsets.applyAsLong(row),
                row -> base + offsets.applyAsLong(row) + (random.nextLong(-2, 3) << random.nextInt(64)),
                rowCount,
                random);
        return new Generator(DataType.BIGINT, addNulls(values, rowCount, random));
    }

    /** Few values, to which late rows may add neighbors. */
    private static Generator createMinorKey(int rowCount, Random random) {
        int size = 1 + random.nextInt(4);
        IntFunction<@Nullable Object> indexes =
                addOutliers(_ -> (long) random.nextInt(size), _ -> random.nextLong(-2, size + 2), rowCount, random);
        Generator generator = switch (random.nextInt(4)) {
            case 0 -> new Generator(DataType.INTEGER, indexes);
            case 1 -> new Generator(DataType.BIGINT, row -> (long) indexes.apply(row) * 3_600_000_000L);
            case 2 -> new Generator(DataType.TEXT, row -> "label " + indexes.apply(row));
            default -> new Generator(MONEY, row -> BigDecimal.valueOf((long) indexes.apply(row), 2));
        };
        return new Generator(generator.type, addNulls(generator.values, rowCount, random));
    }

    private static Generator createArgument(int rowCount, Random random) {
        int shift = Long.SIZE - 1 - random.nextInt(32);
        long base = random.nextInt(8) == 0 ? BASES[random.nextInt(BASES.length)] : 0;
        IntFunction<@Nullable Object> longs = addOutliers(
                _ -> base + (random.nextLong() >> shift),
                _ -> random.nextLong() >> random.nextInt(64),
                rowCount,
                random);
        Generator generator = switch (random.nextInt(3)) {
            case 0 -> new Generator(DataType.INTEGER, row -> (long) (int) (long) longs.apply(row));
            case 1 -> new Generator(DataType.BIGINT, longs);
            default ->
                new Generator(
                        MONEY,
                        row -> BigDecimal.valueOf((long) longs.apply(row), 2)
                                .multiply(BigDecimal.valueOf(row == 20_000 ? 1L << 50 : 1)));
        };
        return new Generator(generator.type, addNulls(generator.values, rowCount, random));
    }

    private static IntFunction<@Nullable Object> addOutliers(
            IntFunction<Object> values, IntFunction<Object> outliers, int rowCount, Random random) {
        int firstRow = random.nextInt(3) == 0 ? random.nextInt(rowCount) : rowCount;
        return row -> (row >= firstRow && random.nextInt(1000) == 0 ? outliers : values).apply(row);
    }

    private static IntFunction<@Nullable Object> addNulls(
            IntFunction<@Nullable Object> values, int rowCount, Random random) {
        int firstRow = new int[] {0, random.nextInt(rowCount), rowCount}[random.nextInt(3)];
        double fraction = random.nextBoolean() ? 0.01 : 0.6;
        return row -> row >= firstRow && random.nextDouble() < fraction ? null : values.apply(row);
    }
}
