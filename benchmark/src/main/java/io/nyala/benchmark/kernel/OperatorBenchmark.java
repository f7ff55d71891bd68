package io.nyala.benchmark.kernel;

import io.nyala.execution.ExecutionConfig;
import io.nyala.execution.ExecutionEngine;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.execution.filter.ColumnFilter;
import io.nyala.execution.pipeline.OperatorContext;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.RangeSourceFactory;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.WriteSinkFactory;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.execution.scan.TableAccess;
import io.nyala.execution.write.WriteContext;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import io.nyala.vector.codec.BatchCodec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** Times each OperatorCase on one thread of an ExecutionEngine, over batches in memory, in nanoseconds per row. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(OperatorCase.ROW_COUNT)
@Warmup(iterations = 2, time = 500, timeUnit = TimeUnit.MILLISECONDS)
@Measurement(iterations = 3, time = 300, timeUnit = TimeUnit.MILLISECONDS)
@Fork(
        value = 1,
        jvmArgsAppend = {"-Xms2g", "-Xmx2g", "-XX:+UseSerialGC"})
@State(Scope.Thread)
public class OperatorBenchmark {
    private static final int RECEIVER_COUNT = 4;

    @Param
    public OperatorCase operator = OperatorCase.GROUP_FEW_INTEGERS;

    private final ExecutionEngine engine =
            new ExecutionEngine(new ExecutionConfig(1, 1L << 30, 1L << 30), new MemoryTables());
    private List<List<Batch>> tables = List.of();

    @Setup
    public void createTables() {
        tables = operator.createTables();
    }

    @TearDown
    public void closeEngine() {
        engine.close();
    }

    @Benchmark
    public long runOperator() {
        Fragment fragment = operator.createFragment();
        DiscardingSink sink = new DiscardingSink(fragment.output() == Fragment.Output.HASH);
        FragmentAssignment assignment = new FragmentAssignment(fragment, Map.of(), Map.of(), sink, 1, null);
        engine.startQuery(List.of(assignment), SampleTable.CONTEXT)
                .getCompletionFuture()
                .join();
        return sink.rowCount;
    }

    /** Ignores runtime filters, so that every row reaches the operator. */
    private final class MemoryTables implements TableAccess {
        @Override
        public SourceFactory createScan(
                PlanNode.TableScan scan, List<ScanSplit> splits, List<ColumnFilter> filters, OperatorContext context) {
            List<Batch> batches = tables.get(scan.scanId());
            int rowCount = batches.stream().mapToInt(Batch::rowCount).sum();
            return new RangeSourceFactory(
                    rowCount, false, (firstRow, _) -> batches.get(firstRow / Batch.TARGET_ROW_COUNT));
        }

        @Override
        public WriteSinkFactory createWrite(
                PlanNode.TableWrite write, WriteContext writeContext, OperatorContext context) {
            throw new UnsupportedOperationException("tables in memory are read-only");
        }
    }

    private static final class DiscardingSink implements ExchangeSink {
        private final boolean encodesBatches;
        private long rowCount;

        DiscardingSink(boolean encodesBatches) {
            this.encodesBatches = encodesBatches;
        }

        @Override
        public int getReceiverCount() {
            return RECEIVER_COUNT;
        }

        @Override
        public void sendBatch(int receiverIndex, Batch batch) {
            rowCount += (encodesBatches ? BatchCodec.decodeBatch(BatchCodec.encodeBatch(batch)) : batch).rowCount();
        }

        @Override
        public void broadcastBatch(Batch batch) {
            sendBatch(0, batch);
        }

        @Override
        public CompletableFuture<Void> getWritableFuture() {
            return Pipeline.READY;
        }

        @Override
        public boolean isAbandoned() {
            return false;
        }

        @Override
        public void finishOutput() {}
    }
}
