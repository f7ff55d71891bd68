package io.nyala.testing.simulation.query;

import io.nyala.common.NyalaException;
import io.nyala.execution.ExecutionStatistics;
import io.nyala.execution.QueryHandle;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.execution.exchange.ExchangeSink;
import io.nyala.execution.exchange.ExchangeSource;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.metadata.file.ScanFile;
import io.nyala.plan.Fragment;
import io.nyala.rpc.ControlLoop;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * Stands in for the execution engine on one node. A scan emits rows that name their file, and every other row is passed
 * on, so a query's result shows how often each file was counted. Work takes virtual time.
 */
final class ModelExecution implements QueryHandle {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    private final ControlLoop controlLoop;
    private final ToLongFunction<ScanFile> scanNanos;
    private final CompletableFuture<Void> completionFuture = new CompletableFuture<>();
    private final List<FragmentRun> runs = new ArrayList<>();
    private final long startNanos;
    private final int slowdown;

    /**
     * @param scanNanos returns the time that a file takes, or throws the error of its scan
     * @param slowdown the elapsed time of a scan over its processor time
     */
    ModelExecution(
            ControlLoop controlLoop,
            ToLongFunction<ScanFile> scanNanos,
            int slowdown,
            List<FragmentAssignment> fragments) {
        this.slowdown = slowdown;
        this.controlLoop = controlLoop;
        this.scanNanos = scanNanos;
        this.startNanos = controlLoop.getNanos();
        fragments.forEach(fragment -> runs.add(new FragmentRun(fragment)));
        runs.forEach(run -> controlLoop.execute(run::runStep));
    }

    /** Returns the rows of file. They do not compress, so that a large file fills several frames. */
    static long[] createRows(ScanFile file) {
        return new SplittableRandom(file.fileId()).longs(file.getLiveRowCount()).toArray();
    }

    static LongStream readRows(Batch batch) {
        return Arrays.stream(((LongVector) batch.getColumn(0).toFlat()).values(), 0, batch.rowCount());
    }

    @Override
    public CompletableFuture<Void> getCompletionFuture() {
        return completionFuture;
    }

    @Override
    public void cancelQuery(NyalaException cause) {
        runs.forEach(FragmentRun::stopScan);
        completionFuture.completeExceptionally(cause);
    }

    @Override
    public ExecutionStatistics getStatistics() {
        return new ExecutionStatistics(
                runs.stream().mapToLong(FragmentRun::getScanNanos).sum() / slowdown,
                0,
                0,
                0,
                0,
                runs.stream()
                        .map(run -> new ExecutionStatistics.FragmentStatistics(
                                run.assignment.fragment().id(), 1, 1, run.endNanos, List.of()))
                        .toList());
    }

    private final class FragmentRun {
        private final FragmentAssignment assignment;
        private final ExchangeSink sink;
        private final Deque<ScanSplit> splits = new ArrayDeque<>();
        private final Deque<ExchangeSource> sources;
        private long endNanos;
        private long endedScanNanos;
        private OptionalLong scanStartNanos = OptionalLong.empty();

        FragmentRun(FragmentAssignment assignment) {
            this.assignment = assignment;
            this.sink = assignment.sink();
            this.sources = new ArrayDeque<>(new TreeMap<>(assignment.sources()).values());
            assignment.splits().values().forEach(splits::addAll);
        }

        /** Reads the remote sources to their end, as a join reads its build side, and then the files. */
        void runStep() {
            if (completionFuture.isDone()) {
                return;
            }
            try {
                if (sink.isAbandoned() || (sources.isEmpty() && splits.isEmpty())) {
                    finishRun();
                } else if (!sink.getWritableFuture().isDone()) {
                    controlLoop.schedule(POLL_INTERVAL, this::runStep);
                } else if (!sources.isEmpty()) {
                    readSource(sources.element());
                } else {
                    ScanFile file = splits.remove().file();
                    scanStartNanos = OptionalLong.of(controlLoop.getNanos());
                    controlLoop.schedule(Duration.ofNanos(scanNanos.applyAsLong(file)), () -> finishScan(file));
                }
            } catch (NyalaException e) {
                cancelQuery(e);
            }
        }

        long getScanNanos() {
            return endedScanNanos + controlLoop.getNanos() - scanStartNanos.orElse(controlLoop.getNanos());
        }

        void stopScan() {
            endedScanNanos = getScanNanos();
            scanStartNanos = OptionalLong.empty();
        }

        private void finishScan(ScanFile file) {
            stopScan();
            try {
                if (!completionFuture.isDone()) {
                    emitRows(createRows(file));
                    runStep();
                }
            } catch (NyalaException e) {
                cancelQuery(e);
            }
        }

        private void readSource(ExchangeSource source) {
            for (Batch batch = source.pollBatch(); batch != null; batch = source.pollBatch()) {
                emitRows(readRows(batch).toArray());
            }
            if (source.isFinished()) {
                sources.remove().close();
                controlLoop.execute(this::runStep);
            } else {
                source.getReadyFuture().thenRunAsync(this::runStep, controlLoop);
            }
        }

        private void emitRows(long[] rows) {
            if (assignment.fragment().output() != Fragment.Output.HASH) {
                sink.broadcastBatch(createBatch(rows));
                return;
            }
            for (int index = 0; index < sink.getReceiverCount(); index++) {
                int receiverIndex = index;
                long[] share = Arrays.stream(rows)
                        .filter(row -> Math.floorMod(row, sink.getReceiverCount()) == receiverIndex)
                        .toArray();
                if (share.length > 0) {
                    sink.sendBatch(receiverIndex, createBatch(share));
                }
            }
        }

        private void finishRun() {
            sources.forEach(ExchangeSource::close);
            endNanos = controlLoop.getNanos() - startNanos + 1;
            sink.finishOutput();
            if (runs.stream().allMatch(run -> run.endNanos > 0)) {
                completionFuture.complete(null);
            }
        }
    }

    private static Batch createBatch(long[] rows) {
        return new Batch(new Vector[] {new LongVector(rows, null, rows.length)}, rows.length);
    }
}
