package io.nyala.execution.topgroup;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.batch.Columns;
import io.nyala.execution.buffer.SpillableRows;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.execution.pipeline.MappingOperator;
import io.nyala.execution.pipeline.Operator;
import io.nyala.execution.pipeline.Pipeline;
import io.nyala.execution.pipeline.PlanNodeContext;
import io.nyala.execution.pipeline.Sink;
import io.nyala.execution.pipeline.SinkFactory;
import io.nyala.execution.pipeline.Source;
import io.nyala.execution.pipeline.SourceFactory;
import io.nyala.execution.pipeline.Sources;
import io.nyala.function.column.Vectors;
import io.nyala.function.expression.Expression.Column;
import io.nyala.plan.GroupRanking;
import io.nyala.vector.Batch;
import java.time.Duration;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Executes a TopGroupFilter node. Its operators retain the partial states, which createSourceFactory returns once the
 * candidate buckets are known. The filter is disabled, and passes every row on, when it meets a state without a bound, when
 * memory is scarce, when this node's groups are too uniform, or when the candidates are late. Thread-safe.
 * See journal/top-groups.md.
 */
public final class StateFilter implements AutoCloseable {
    public static final String DISABLED_COUNTER = "unfiltered nodes";

    /** The retained states take at most this share of the query's memory limit. */
    private static final double MAX_MEMORY_SHARE = 0.25;
    /** A slow node must not delay the others for long, since the coordinator recognizes it only once they have finished. */
    private static final Duration MIN_CANDIDATE_TIMEOUT = Duration.ofMillis(500);

    /** Extends the timeout by ten times what a retained row would cost its sender and its receiver. */
    private static final long TIMEOUT_NANOS_PER_ROW = 2000;

    private static final BucketSet NO_CANDIDATES = new BucketSet();

    private final GroupRanking ranking;
    private final PlanNodeContext context;
    private final int[] keyIndexes;
    private final int[] stateIndexes;
    private final List<Column> columns;
    private final long startNanos = System.nanoTime();
    /** Rows of StateHasher.convertToRetained. */
    private final SpillableRows retainedRows;

    private final MemoryReservation boundsReservation;
    private final LongAdder retainedRowCount = new LongAdder();
    private final AtomicInteger boundsCount = new AtomicInteger();
    /** An instance borrows one for each batch, so there are at most as many as threads. */
    private final Deque<BucketBounds> idleBounds = new ConcurrentLinkedDeque<>();

    private final CompletableFuture<List<Batch>> reportFuture;
    /** An empty set keeps every row. */
    private final CompletableFuture<BucketSet> candidatesFuture = new CompletableFuture<>();

    private volatile boolean isUnbounded;

    /** @param reportFuture receives this node's rows of the GroupBounds, at the latest when the filter is closed */
    public StateFilter(
            GroupRanking ranking,
            List<Column> columns,
            CompletableFuture<List<Batch>> reportFuture,
            PlanNodeContext context) {
        this.ranking = ranking;
        this.context = context;
        this.reportFuture = reportFuture;
        keyIndexes = Columns.getIndexes(columns, ranking.keys());
        stateIndexes = Columns.getIndexes(columns, ranking.states());
        this.columns = columns;
        retainedRows = new SpillableRows(createHasher().getRetainedTypes(columns), context);
        boundsReservation = context.createReservation();
    }

    /** Returns an operator that emits only the rows that are not retained. */
    public Operator createOperator() {
        StateHasher hasher = createHasher();
        return new MappingOperator() {
            @Override
            protected Batch mapBatch(Batch batch) {
                return tryRetainRows(batch, hasher) ? Batches.EMPTY : batch;
            }
        };
    }

    /** Returns the sink of the rows of the CandidateBuckets node. */
    public SinkFactory createCandidateSink() {
        BucketSet buckets = new BucketSet();
        return new SinkFactory() {
            @Override
            public Sink createSink() {
                return Sink.createSink(this::addBuckets, () -> {}, () -> {});
            }

            @Override
            public CompletableFuture<?> finishInput() {
                candidatesFuture.complete(buckets);
                return Pipeline.READY;
            }

            private synchronized void addBuckets(Batch batch) {
                long[] values = Vectors.getLongs(batch.getColumn(0).toFlat());
                for (int row = 0; row < batch.rowCount(); row++) {
                    buckets.addBucket((int) values[row]);
                }
            }
        };
    }

    /** Called once, when all operators have finished. Reports the bounds, and returns the future of createSourceFactory. */
    public CompletableFuture<?> finishInput() {
        if (isUnbounded) {
            return awaitCandidates(false);
        }
        return context.submitJob(this::createReport)
                .thenCompose(report -> context.runSources(
                                retainedRows.createSourceFactory(), rows -> fillReport(report, rows))
                        .thenApply(_ -> report))
                .thenCompose(report -> context.submitJob(() -> publishReport(report)))
                .thenCompose(this::awaitCandidates);
    }

    /** Returns the retained rows of the candidate buckets. */
    public SourceFactory createSourceFactory() {
        BucketSet candidates = candidatesFuture.resultNow();
        if (candidates.isEmpty()) {
            context.addToCounter(DISABLED_COUNTER, 1);
        }
        SourceFactory rows = retainedRows.createDrainFactory();
        return new SourceFactory() {
            @Override
            public int getUsefulInstanceCount() {
                return rows.getUsefulInstanceCount();
            }

            @Override
            public Source createSource() {
                StateHasher hasher = createHasher();
                return Sources.mapBatches(rows.createSource(), batch -> {
                    Batch keptRows = candidates.isEmpty() ? batch : hasher.filterRows(batch, candidates);
                    return new Batch(Arrays.copyOf(keptRows.columns(), columns.size()), keptRows.rowCount());
                });
            }
        };
    }

    @Override
    public void close() {
        reportUnbounded();
        retainedRows.close();
        boundsReservation.close();
    }

    private StateHasher createHasher() {
        return new StateHasher(columns, ranking.keys());
    }

    private boolean tryRetainRows(Batch batch, StateHasher hasher) {
        if (isUnbounded) {
            return false;
        }
        Batch rows = hasher.convertToRetained(batch);
        BucketBounds bounds = hasFreeMemory() ? borrowBounds() : null;
        if (bounds == null
                || !bounds.tryAddRows(
                        hasher.getKeyHashes(rows), Batches.selectColumns(rows, stateIndexes), rows.rowCount())) {
            reportUnbounded();
            return false;
        }
        idleBounds.push(bounds);
        retainedRows.addBatch(rows);
        retainedRowCount.add(rows.rowCount());
        return true;
    }

    private boolean hasFreeMemory() {
        long byteCount = retainedRows.getFlatBytes() + BucketBounds.MAX_RETAINED_BYTES * context.getThreadCount();
        return (double) byteCount < MAX_MEMORY_SHARE * (double) context.memory().getLimitBytes()
                && !context.memory().isUnderPressure();
    }

    private @Nullable BucketBounds borrowBounds() {
        BucketBounds bounds = idleBounds.poll();
        if (bounds == null
                && boundsReservation.tryReserve(boundsCount.incrementAndGet() * BucketBounds.MAX_RETAINED_BYTES)) {
            return new BucketBounds(new GroupScores(ranking));
        }
        return bounds;
    }

    private void reportUnbounded() {
        isUnbounded = true;
        reportFuture.complete(BoundsReport.createUnboundedReport(ranking));
    }

    private BoundsReport createReport() {
        BucketBounds bounds = idleBounds.isEmpty() ? new BucketBounds(new GroupScores(ranking)) : idleBounds.pop();
        idleBounds.forEach(bounds::mergeBounds);
        idleBounds.clear();
        return new BoundsReport(ranking, bounds, context.createReservation());
    }

    private Source fillReport(BoundsReport report, Source rows) {
        StateHasher hasher = createHasher();
        return Sources.consumeBatches(rows, batch -> {
            Batch reportedRows = hasher.filterRows(batch, report.getReportedBuckets());
            if (reportedRows.rowCount() > 0) {
                report.addRows(
                        Batches.selectColumns(reportedRows, keyIndexes),
                        hasher.getKeyHashes(reportedRows),
                        Batches.selectColumns(reportedRows, stateIndexes),
                        reportedRows.rowCount());
            }
        });
    }

    /** Returns whether the candidates are likely to exclude rows. */
    private boolean publishReport(BoundsReport report) {
        try (report;
                boundsReservation) {
            reportFuture.complete(report.buildReport(ranking.groupLimit()));
            return report.isSelective(ranking.groupLimit());
        }
    }

    private CompletableFuture<BucketSet> awaitCandidates(boolean isSelective) {
        if (isSelective) {
            long timeoutNanos = Math.max(MIN_CANDIDATE_TIMEOUT.toNanos(), System.nanoTime() - startNanos)
                    + TIMEOUT_NANOS_PER_ROW * retainedRowCount.sum() / context.getThreadCount();
            candidatesFuture.completeOnTimeout(NO_CANDIDATES, timeoutNanos, TimeUnit.NANOSECONDS);
        } else {
            candidatesFuture.complete(NO_CANDIDATES);
        }
        return candidatesFuture;
    }
}
