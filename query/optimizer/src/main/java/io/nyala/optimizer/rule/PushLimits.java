package io.nyala.optimizer.rule;

import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SortKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns a limit over a sort into a TopN, and bounds the inputs of unions and outer joins below a limit. */
public final class PushLimits implements OptimizerRule {
    /** Above this, the heap of a TopN is slower than a full sort. */
    private static final long MAX_TOP_ROW_COUNT = 1_000_000;

    private final PlanningContext context;

    public PushLimits(PlanningContext context) {
        this.context = context;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        PlanNode node = root instanceof Limit limit ? pushLimit(limit) : root;
        return PlanTraversal.rewriteInputs(node, this::rewritePlan);
    }

    private PlanNode pushLimit(Limit limit) {
        if (limit.rowCount() > MAX_TOP_ROW_COUNT - limit.offset()) {
            return limit;
        }
        long readCount = limit.offset() + limit.rowCount();
        return switch (limit.input()) {
            case Project project ->
                PlanTraversal.replaceInput(project, new Limit(project.input(), limit.offset(), limit.rowCount()));
            case Sort sort
            when readCount > 0 -> {
                PlanNode topN = pushTopN(sort.input(), sort.keys(), readCount);
                yield limit.offset() == 0 ? topN : PlanTraversal.replaceInput(limit, topN);
            }
            case SecurityBarrier barrier
            when barrier.permitsAllPruning() ->
                PlanTraversal.replaceInput(barrier, new Limit(barrier.input(), limit.offset(), limit.rowCount()));
            case UnionAll union ->
                PlanTraversal.replaceInput(
                        limit, PlanTraversal.rewriteInputs(union, input -> new Limit(input, 0, readCount)));
            case Join join
            when Plans.keepsEveryLeftRow(join.kind()) ->
                PlanTraversal.replaceInput(limit, replaceLeft(join, new Limit(join.left(), 0, readCount)));
            default -> limit;
        };
    }

    private PlanNode pushTopN(PlanNode input, List<SortKey> keys, long rowCount) {
        List<Column> sortColumns = NodeExpressions.getSortColumns(keys);
        if (input instanceof Project project) {
            Map<Column, Expression> assignments = Plans.getAssignments(project);
            if (sortColumns.stream().allMatch(column -> assignments.get(column) instanceof Column)) {
                List<SortKey> inputKeys = Plans.mapList(
                        keys,
                        key -> new SortKey(
                                (Column) requireNonNull(assignments.get(key.column())),
                                key.isDescending(),
                                key.isNullsFirst()));
                return PlanTraversal.replaceInput(project, pushTopN(project.input(), inputKeys, rowCount));
            }
        }
        Project averages = deferAverages(input, new HashSet<>(sortColumns));
        if (averages != null) {
            return pushTopN(averages, keys, rowCount);
        }
        if (input instanceof SecurityBarrier barrier && barrier.permitsAllPruning()) {
            return PlanTraversal.replaceInput(barrier, pushTopN(barrier.input(), keys, rowCount));
        }
        if (input instanceof Join join
                && Plans.keepsEveryLeftRow(join.kind())
                && join.left().getOutputColumns().containsAll(sortColumns)) {
            return new TopN(replaceLeft(join, pushTopN(join.left(), keys, rowCount)), keys, rowCount);
        }
        return new TopN(input, keys, rowCount);
    }

    /** Returns node, an aggregate with or without HAVING, as a Project of the averages that only the result needs. */
    private @Nullable Project deferAverages(PlanNode node, Set<Column> neededColumns) {
        if (node instanceof Filter filter) {
            Expressions.collectColumns(filter.condition(), neededColumns);
            Project averages = deferAverages(filter.input(), neededColumns);
            return averages == null
                    ? null
                    : new Project(
                            new Filter(averages.input(), filter.condition()),
                            averages.outputs(),
                            averages.expressions());
        }
        return node instanceof Aggregate aggregate
                ? DeferredAverages.splitAverages(aggregate, neededColumns, context)
                : null;
    }

    private static PlanNode replaceLeft(Join join, PlanNode left) {
        return PlanTraversal.replaceInputs(join, List.of(left, join.right()));
    }
}
