package io.nyala.execution;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.share.ShareOwner;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.execution.derived.EntryBuilder;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs plans over single files as queries of this worker, each on one thread at a time, and within a limit on processor time.
 *
 * @param isBackground that of QueryShare
 * @param cancellationCheck runs at intervals, and stops the query by throwing. An interrupt stops it too
 */
public record LocalFileQuery(ExecutionEngine engine, boolean isBackground, Runnable cancellationCheck)
        implements EntryBuilder.FileQuery {
    private static final Duration BASE_CPU_LIMIT = Duration.ofSeconds(10);
    /** About a hundred times the cost of an aggregate. A join that multiplies the rows exceeds it. */
    private static final Duration CPU_LIMIT_PER_ROW = Duration.ofNanos(10_000);

    @Override
    public void runPlan(PlanNode root, List<ScanSplit> splits, ZoneId zone, Predicate<Batch> consumer) {
        FragmentAssignment assignment = new FragmentAssignment(
                new Fragment(0, root, Fragment.Placement.COORDINATOR, Fragment.Output.RESULT, List.of(), 0, 0),
                IntStream.range(0, splits.size())
                        .boxed()
                        .collect(Collectors.toMap(scanId -> scanId, scanId -> List.of(splits.get(scanId)))),
                Map.of(),
                new LocalResultSink(consumer),
                1,
                null);
        QueryHandle query = engine.startQuery(
                List.of(assignment),
                new EvaluationContext(zone, 0, 0, SessionFunctions.UNAVAILABLE),
                new QueryShare(ShareOwner.SYSTEM, isBackground, 0, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE));
        Duration cpuLimit = BASE_CPU_LIMIT.plus(CPU_LIMIT_PER_ROW.multipliedBy(splits.stream()
                .mapToLong(split -> split.file().getPhysicalRowCount())
                .sum()));
        try {
            Futures.awaitResult(query.getCompletionFuture(), () -> {
                cancellationCheck.run();
                if (query.getStatistics().cpuNanos() > cpuLimit.toNanos()) {
                    throw new NyalaException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the build for a file takes more than %d s of processor time"
                                    .formatted(cpuLimit.toSeconds()));
                }
            });
        } catch (NyalaException e) {
            query.cancelQuery(e);
            throw e;
        }
    }
}
