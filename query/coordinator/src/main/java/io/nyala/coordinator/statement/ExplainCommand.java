package io.nyala.coordinator.statement;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.driver.Plan;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.statement.query.Explainable;
import io.nyala.optimizer.KeyQuery;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.planner.QueryPlanner;
import io.nyala.optimizer.planner.SecurityBarriers;
import io.nyala.parser.ast.Statement;
import io.nyala.plan.PlanPrinter;
import io.nyala.runtime.history.AttemptProfile;
import io.nyala.runtime.proto.QueryInfo;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** EXPLAIN, and EXPLAIN ANALYZE, which runs the statement with all its effects. */
final class ExplainCommand implements Command {
    private final List<ResultColumn> columns;
    private final boolean isJson;
    private final boolean isAnalyze;
    private final Explainable explained;

    ExplainCommand(Statement.Explain explain) {
        isAnalyze = explain.isAnalyze();
        isJson = explain.isJson();
        columns = List.of(new ResultColumn("QUERY PLAN", isJson ? DataType.of(TypeKind.JSON) : DataType.TEXT));
        explained = toExplainable(Commands.createCommand(explain.statement()));
    }

    static Explainable toExplainable(Command command) {
        if (command instanceof Explainable explainable) {
            return explainable;
        }
        throw new NyalaException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "EXPLAIN supports queries, INSERT, UPDATE, DELETE, MERGE and EXECUTE only");
    }

    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return Optional.of(columns);
    }

    @Override
    public void analyzeParameters(StatementContext context) {
        explained.describeColumns(context);
        explained.analyzeParameters(context);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        if (!isAnalyze) {
            context.getScopes().getVolatileValues().skipExecution();
        }
        Plan plan = explained.getPlan(context);
        PlanPrinter.Annotations annotations = isAnalyze ? explained.runProfiled(context) : plan.query();
        List<PlannedQuery> revisions =
                plan.planner() == null ? List.of() : plan.planner().getRevisions();
        PlannedQuery query = revisions.isEmpty() ? plan.query() : revisions.getLast();
        List<String> lines = new ArrayList<>();
        if (SecurityBarriers.countBarriers(plan.analyzedRoot()) > 0) {
            lines.addAll(QueryPlanner.explainWithoutData(
                    plan.analyzedRoot(), context.getRunner().createPlanningContext(plan.scope())));
            lines.add("Fragments, estimates and measurements are not shown: they depend on rows that a view excludes");
            if (isJson) {
                return createResult(List.of(JsonPlan.formatRestrictedPlan(lines)));
            }
        } else if (isJson) {
            lines.add(JsonPlan.formatPlan(
                    query, annotations, isAnalyze ? context.getTrackedQuery().getInfo() : null));
        } else {
            lines.addAll(PlanPrinter.formatPlan(query.plan(), annotations));
            for (KeyQuery keyQuery : query.keyQueries()) {
                lines.add("Key query, run first, restricts " + keyQuery.describeTargets());
                PlanPrinter.formatPlan(keyQuery.getQuery().plan(), keyQuery.getQuery())
                        .forEach(line -> lines.add("  " + line));
            }
            if (!revisions.isEmpty()) {
                lines.add("Plan Revisions: " + revisions.size());
            }
            lines.addAll(context.getRunner().getDerivedData().listNotes());
            if (isAnalyze) {
                lines.addAll(formatPhases(context.getTrackedQuery().getInfo()));
            }
        }
        return createResult(lines);
    }

    private CommandResult createResult(List<String> lines) {
        return CommandResult.ofRows(
                "EXPLAIN", columns, lines.stream().map(List::of).toList());
    }

    private static List<String> formatPhases(QueryInfo info) {
        return List.of(
                "Attempts: %d, nodes: %d, instances: %d"
                        .formatted(info.getAttemptCount(), info.getNodeCount(), info.getInstanceCount()),
                "Planning Time: " + AttemptProfile.formatMillis(info.getPlanningNanos()),
                "Fence Wait After Planning: " + AttemptProfile.formatMillis(info.getFenceNanos()),
                "Queued Time: " + AttemptProfile.formatMillis(info.getQueuedNanos()),
                "Dispatch Time: " + AttemptProfile.formatMillis(info.getDispatchNanos()),
                "First Instance Start: " + AttemptProfile.formatMillis(info.getFirstInstanceStartNanos()),
                "Last Instance Start: " + AttemptProfile.formatMillis(info.getLastInstanceStartNanos()),
                "Slowest Node: " + info.getSlowestNodeName() + ", "
                        + AttemptProfile.formatMillis(info.getSlowestNodeNanos()),
                "CPU Time: " + AttemptProfile.formatMillis(info.getCpuNanos()),
                "Peak Memory: " + info.getPeakMemoryBytes() + " bytes",
                "Spilled: " + info.getSpilledByteCount() + " bytes",
                "Execution Time: " + AttemptProfile.formatMillis(info.getExecutionNanos()));
    }
}
