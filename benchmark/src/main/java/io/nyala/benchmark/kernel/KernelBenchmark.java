package io.nyala.benchmark.kernel;

import static java.util.Objects.requireNonNull;

import io.nyala.function.Accumulator;
import io.nyala.function.AggregateFunction;
import io.nyala.function.Evaluator;
import io.nyala.function.FunctionKind;
import io.nyala.function.Projection;
import io.nyala.function.RowFilter;
import io.nyala.function.evaluator.ExpressionCompiler;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.RowRanges;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;

/** Times each KernelCase on one core in Nyala's evaluator and in DuckDB, in nanoseconds per table. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 300, timeUnit = TimeUnit.MILLISECONDS)
@Measurement(iterations = 8, time = 100, timeUnit = TimeUnit.MILLISECONDS)
@Fork(
        value = 1,
        jvmArgsAppend = {
            "-Xms1g",
            "-Xmx1g",
            "-XX:+UseParallelGC",
            "-XX:ParallelGCThreads=2",
            "--enable-native-access=ALL-UNNAMED"
        })
@State(Scope.Thread)
public class KernelBenchmark {
    @Param
    public KernelCase kernel = KernelCase.SUM;

    @Param("1024000")
    public int rowCount;

    @Benchmark
    public void runNyala(NyalaState state, Blackhole blackhole) {
        for (int index = 0; index < rowCount / Batch.TARGET_ROW_COUNT; index++) {
            blackhole.consume(state.batchProcessor.apply(index));
        }
    }

    @Benchmark
    public boolean runDuckDb(DuckDbState state) throws SQLException {
        try (Statement statement = requireNonNull(state.connection).createStatement()) {
            return statement.execute(kernel.getDuckDbQuery());
        }
    }

    @State(Scope.Thread)
    public static class NyalaState {
        private IntFunction<Object> batchProcessor = index -> index;

        @Setup
        public void compileKernel(KernelBenchmark benchmark) {
            KernelCase kernel = benchmark.kernel;
            SampleTable table = new SampleTable(benchmark.rowCount);
            if (kernel.form == KernelCase.Form.AGGREGATE || kernel.form == KernelCase.Form.GROUPED_AGGREGATE) {
                batchProcessor = compileAggregate(kernel, table);
                return;
            }
            Expression expression = SampleTable.analyzeSelectList(kernel.expression, table.columns)
                    .expressions()
                    .getFirst();
            Evaluator evaluator = ExpressionCompiler.compileExpression(expression, table.columns, SampleTable.CONTEXT);
            batchProcessor = index -> evaluator.evaluateBatch(table.batches.get(index));
            if (kernel.form == KernelCase.Form.FILTER) {
                RowFilter filter = ExpressionCompiler.compileFilter(expression, table.columns, SampleTable.CONTEXT);
                int[] selectedRows = new int[Batch.TARGET_ROW_COUNT];
                batchProcessor = index -> filter.filterRows(
                        table.batches.get(index),
                        RowRanges.getSequence(selectedRows.length),
                        selectedRows.length,
                        selectedRows);
            }
        }

        /** The first batch creates an accumulator, and the last one computes its results. */
        private static IntFunction<Object> compileAggregate(KernelCase kernel, SampleTable table) {
            Call call = resolveAggregate(kernel.expression, table);
            AggregateFunction function = FunctionRegistry.getAggregate(
                    call.name(), call.arguments().stream().map(Expression::type).toList());
            Projection arguments =
                    ExpressionCompiler.compileProjection(call.arguments(), table.columns, SampleTable.CONTEXT);
            List<int[]> groupIds = table.batches.stream()
                    .map(batch -> Arrays.stream(((LongVector) batch.getColumn(table.getColumnIndex("bucket"))).values())
                            .mapToInt(Math::toIntExact)
                            .toArray())
                    .toList();
            int groupCount = Arrays.stream(groupIds.getFirst()).max().orElseThrow() + 1;
            boolean isGrouped = kernel.form == KernelCase.Form.GROUPED_AGGREGATE;
            Accumulator[] accumulator = new Accumulator[1];
            return index -> {
                if (index == 0) {
                    accumulator[0] = function.createAccumulator(SampleTable.CONTEXT);
                }
                accumulator[0].addRows(
                        isGrouped ? groupIds.get(index) : null,
                        groupCount,
                        arguments.projectBatch(table.batches.get(index)).columns(),
                        Batch.TARGET_ROW_COUNT);
                return index == table.batches.size() - 1
                        ? accumulator[0].getResults(0, isGrouped ? groupCount : 1)
                        : index;
            };
        }

        /** The first argument of an ordered-set aggregate is its sort key. */
        private static Call resolveAggregate(String text, SampleTable table) {
            String name = text.substring(0, text.indexOf('('));
            List<Expression> arguments = SampleTable.analyzeSelectList(
                            text.substring(name.length() + 1, text.length() - 1), table.columns)
                    .expressions();
            return FunctionRegistry.findKind(name).orElseThrow() == FunctionKind.ORDERED_SET_AGGREGATE
                    ? FunctionRegistry.resolveOrderedSetAggregate(
                            name, arguments.subList(1, arguments.size()), arguments.getFirst(), false)
                    : FunctionRegistry.resolveAggregate(name, arguments);
        }
    }

    @State(Scope.Thread)
    public static class DuckDbState {
        private @Nullable Connection connection;

        /** Statistics would let DuckDB answer some queries without evaluating their expression. */
        @Setup
        public void createTable(KernelBenchmark benchmark) throws SQLException {
            connection = DriverManager.getConnection("jdbc:duckdb:");
            try (Statement statement = connection.createStatement()) {
                statement.execute("SET threads = 1; SET disabled_optimizers = 'statistics_propagation'; "
                        + SampleTable.getDuckDbDefinition(benchmark.rowCount));
            }
        }

        @TearDown
        public void closeDatabase() throws SQLException {
            requireNonNull(connection).close();
        }
    }
}
