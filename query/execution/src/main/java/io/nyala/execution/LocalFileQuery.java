package io.nyala.execution;

import io.nyala.common.Futures;
import io.nyala.common.share.ShareOwner;
import io.nyala.execution.compile.FragmentAssignment;
import io.nyala.execution.derived.EntryBuilder;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.vector.Batch;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs plans over single files as queries of this worker, each on one thread at a time. isBackground is that of QueryShare. */
public record LocalFileQuery(ExecutionEngine engine, boolean isBackground) implements EntryBuilder.FileQuery {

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
        Futures.awaitResult(engine.startQuery(
                        List.of(assignment),
                        new EvaluationContext(zone, 0, 0, SessionFunctions.UNAVAILABLE),
                        new QueryShare(ShareOwner.SYSTEM, isBackground, 0, Long.MAX_VALUE, Long.MAX_VALUE))
                .getCompletionFuture());
    }
}
