package io.nyala.benchmark.planning;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.analyzer.context.Parameters;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.planner.QueryPlanner;
import io.nyala.parser.SqlParser;
import io.nyala.plan.ColumnAllocator;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;

/** Plans queries in this JVM, without a cluster. */
public final class OfflinePlanner {
    private static final EvaluationContext CONTEXT =
            new EvaluationContext(ZoneId.of("Europe/Berlin"), 0, 0, SessionFunctions.UNAVAILABLE);

    private OfflinePlanner() {}

    public static PlannedQuery planQuery(MetadataSnapshot snapshot, String sql, int workerCount) {
        ColumnAllocator allocator = new ColumnAllocator();
        AnalyzedQuery query = new Analyzer(new AnalysisContext(
                        snapshot, List.of("public"), "admin", (_, _) -> null, CONTEXT, Parameters.NONE, allocator))
                .analyzeQuery(SqlParser.parseQuery(sql));
        return QueryPlanner.planQuery(
                query.root(),
                query.getResultColumns(),
                new PlanningContext(snapshot, CONTEXT, allocator, workerCount, 1L << 30, Set.of()));
    }
}
