package io.nyala.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.Futures;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.execution.exchange.ExchangeSource;
import io.nyala.execution.filter.ColumnFilter;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.SupplierSource;
import io.nyala.execution.pipeline.WriteSinkFactory;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.execution.scan.TableAccess;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.execution.spill.SpillConfig;
import io.nyala.execution.write.WriteContext;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.storage.local.ScratchDirectory;
import io.nyala.vector.Batch;
import io.nyala.vector.RowRanges;
import io.nyala.vector.type.DataType;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** An ExecutionEngine over tables in memory, with helpers that build plans and collect their rows. */
public final class TestEngine implements AutoCloseable, TableAccess {
    public static final EvaluationContext CONTEXT =
            new EvaluationContext(ZoneOffset.UTC, 0, 0, SessionFunctions.UNAVAILABLE);

    private static final long MIN_THRESHOLD_BYTES = 512;
    private static final long ROWS_PER_THRESHOLD_BYTE = 8;

    private ExecutionEngine engine;
    private @Nullable Path forcedSpillDirectory;
    private long spillThresholdBytes;
    private final ColumnAllocator allocator = new ColumnAllocator();
    private final List<List<Batch>> tables = new CopyOnWriteArrayList<>();

    public TestEngine() {
        this(new ExecutionConfig(4, 1L << 30, 1L << 30));
    }

    /** @param forcedSpillDirectory null not to spill; otherwise operators spill at about 1% of the largest input */
    TestEngine(@Nullable Path forcedSpillDirectory) {
        this();
        this.forcedSpillDirectory = forcedSpillDirectory;
    }

    public TestEngine(ExecutionConfig config) {
        engine = new ExecutionEngine(config, this);
    }

    /** Returns an engine whose operators change their method at row counts that are divided by divisor. */
    public static TestEngine createScaledEngine(Path spillDirectory, int divisor, long memoryBytes) {
        SpillConfig spill = new SpillConfig(
                () -> new ScratchDirectory(spillDirectory),
                DiskLimit.ofBytes(1L << 32),
                SpillConfig.NO_THRESHOLD,
                divisor);
        return new TestEngine(new ExecutionConfig(4, memoryBytes, memoryBytes, spill));
    }

    public ExecutionEngine getEngine() {
        return engine;
    }

    public Column createColumn(DataType type) {
        return allocator.allocateColumn("column", type);
    }

    /** Returns a scan of rows, in batches of varying sizes and encodings. */
    public PlanNode.TableScan createTable(List<DataType> types, List<List<Object>> rows) {
        raiseSpillThreshold(rows.size());
        tables.add(TestRows.createBatches(types, rows, new Random(tables.size())));
        List<Column> columns = types.stream().map(this::createColumn).toList();
        return new PlanNode.TableScan(tables.size() - 1, 0, "table", List.of(), Literal.TRUE, columns, false);
    }

    /** Returns generate_series(1, rowCount). */
    public PlanNode createSeries(long rowCount) {
        raiseSpillThreshold(rowCount);
        PlanNode.SetCall call = new PlanNode.SetCall(
                "generate_series",
                List.of(new Literal(1L, DataType.BIGINT), new Literal(rowCount, DataType.BIGINT)),
                List.of(createColumn(DataType.BIGINT)));
        return new PlanNode.Unnest(new PlanNode.Values(List.of(), List.of(List.of())), List.of(call), null);
    }

    public AggregateCall createCall(String name, Column... arguments) {
        DataType type = FunctionRegistry.getAggregate(name, Columns.getTypes(List.of(arguments)))
                .getResultType();
        return new AggregateCall(
                name, List.of(arguments), null, false, List.of(), List.of(), List.of(createColumn(type)));
    }

    public PlanNode countRows(PlanNode input) {
        return new PlanNode.Aggregate(input, List.of(), List.of(createCall("count")), AggregateStep.SINGLE);
    }

    public static FragmentAssignment assignPlan(
            PlanNode plan, Map<Integer, ExchangeSource> sources, ExchangeSink sink, int instanceCount) {
        Fragment fragment =
                new Fragment(0, plan, Fragment.Placement.COORDINATOR, Fragment.Output.RESULT, List.of(), 0, 0);
        return new FragmentAssignment(fragment, Map.of(), sources, sink, instanceCount, null);
    }

    public QueryHandle startPlan(PlanNode plan, ExchangeSink sink) {
        return engine.startQuery(List.of(assignPlan(plan, Map.of(), sink, 0)), CONTEXT);
    }

    public List<List<Object>> runPlan(PlanNode plan) {
        return runPlan(plan, FragmentAssignment.AUTOMATIC_INSTANCE_COUNT);
    }

    public List<List<Object>> runPlan(PlanNode plan, int instanceCount) {
        CollectingSink sink = new CollectingSink(1);
        Futures.awaitResult(engine.startQuery(List.of(assignPlan(plan, Map.of(), sink, instanceCount)), CONTEXT)
                .getCompletionFuture());
        assertThat(sink.isFinished()).isTrue();
        return sink.getRows(0, Columns.getTypes(plan.getOutputColumns()));
    }

    @Override
    public SourceFactory createScan(
            PlanNode.TableScan scan, List<ScanSplit> splits, List<ColumnFilter> filters, OperatorContext context) {
        Queue<Batch> batches = new ConcurrentLinkedQueue<>(tables.get(scan.scanId()));
        return new SourceFactory() {
            @Override
            public int getUsefulInstanceCount() {
                return batches.size() / 8;
            }

            @Override
            public Source createSource() {
                return new SupplierSource(() -> {
                    Batch batch = batches.poll();
                    return batch == null ? null : applyFilters(batch, scan.outputs(), filters);
                });
            }
        };
    }

    @Override
    public WriteSinkFactory createWrite(PlanNode.TableWrite write, WriteContext writeContext, OperatorContext context) {
        throw new UnsupportedOperationException("tables in memory are read-only");
    }

    /** Checks that no query has left anything behind. */
    @Override
    public void close() {
        assertThat(engine.getRunningQueryCount()).isZero();
        assertThat(engine.getReservedBytes()).isZero();
        assertThat(engine.getSpillFileBytes()).isZero();
        engine.close();
    }

    private void raiseSpillThreshold(long inputRowCount) {
        long thresholdBytes = Math.max(MIN_THRESHOLD_BYTES, inputRowCount / ROWS_PER_THRESHOLD_BYTE);
        if (forcedSpillDirectory != null && thresholdBytes > spillThresholdBytes) {
            close();
            spillThresholdBytes = thresholdBytes;
            engine = new ExecutionEngine(
                    new ExecutionConfig(
                            4,
                            1L << 30,
                            1L << 30,
                            new SpillConfig(forcedSpillDirectory, DiskLimit.ofBytes(1L << 32), thresholdBytes)),
                    this);
        }
    }

    private static Batch applyFilters(Batch batch, List<Column> columns, List<ColumnFilter> filters) {
        int rowCount = batch.rowCount();
        int[] rows = RowRanges.getRange(0, rowCount);
        for (ColumnFilter filter : filters) {
            rowCount =
                    rowCount == 0 ? 0 : filter.compileFilter(columns, CONTEXT).filterRows(batch, rows, rowCount, rows);
        }
        return batch.gatherRows(rows, rowCount);
    }
}
