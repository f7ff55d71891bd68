package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Computes each grouping set from the smallest finer one, if the finest groups are many. Repeating them once per set, as
 * Expand does, would multiply the work. Each level is shared between the result and the next level.
 */
public final class CascadeGroupingSets implements OptimizerRule {
    /** Fewer groups are combined by the partial step below the Expand, with no further fragments. */
    private static final double MIN_GROUP_COUNT = 30_000;

    private static final int MAX_SET_COUNT = 16;

    private final PlanningState state;
    private final PlanningContext context;

    /** The shared groups of one set of keys; the plan emits the keys and then the intermediate results. */
    private record Level(int sharedId, List<Column> keys, double rowCount) {}

    public CascadeGroupingSets(PlanningState state) {
        this.state = state;
        this.context = state.context();
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(root, node -> {
            GroupingSets sets = node instanceof Aggregate aggregate ? GroupingSets.findSets(aggregate) : null;
            return sets != null && isApplicable(sets) ? createCascade(sets, node.getOutputColumns()) : node;
        });
    }

    private boolean isApplicable(GroupingSets sets) {
        Estimate input = state.estimator().estimateNode(sets.input());
        return sets.keyRows().size() <= MAX_SET_COUNT
                && !sets.listFinestKeys().isEmpty()
                && sets.calls().stream().allMatch(AggregateRollup::canRollUp)
                && !PlanProperties.readsWorkTable(sets.input())
                && context.acceptsRewrite(
                        input.columns().estimateGroupCount(sets.listFinestKeys(), input.rowCount()) >= MIN_GROUP_COUNT);
    }

    private PlanNode createCascade(GroupingSets sets, List<Column> outputs) {
        Estimate input = state.estimator().estimateNode(sets.input());
        ToDoubleFunction<List<Column>> countGroups = keys -> input.columns().estimateGroupCount(keys, input.rowCount());
        AggregateRollup rollup = new AggregateRollup(sets.calls(), context);
        PlanNode finest =
                new Aggregate(sets.input(), sets.listFinestKeys(), rollup.getLowerCalls(), AggregateStep.SINGLE);
        List<Level> levels = new ArrayList<>();
        levels.add(new Level(
                state.sharedPlans().addPlan(finest),
                sets.listFinestKeys(),
                countGroups.applyAsDouble(sets.listFinestKeys())));
        List<List<Expression>> keyRows = new ArrayList<>(sets.keyRows());
        keyRows.sort(Comparator.comparingInt(row -> -GroupingSets.getKeys(row).size()));
        List<PlanNode> branches = new ArrayList<>();
        for (List<Expression> row : keyRows) {
            List<Column> keys = GroupingSets.getKeys(row);
            Level level = Collections.min(
                    Plans.filterList(levels, candidate -> candidate.keys.containsAll(keys)),
                    Comparator.comparingDouble(Level::rowCount).thenComparingInt(candidate -> candidate.keys.size()));
            if (level.keys.size() > keys.size()) {
                level = addLevel(level, keys, countGroups.applyAsDouble(keys), rollup);
                levels.add(level);
            }
            if (level.rowCount >= MIN_GROUP_COUNT) {
                // If the finest groups are partitioned by a coarser set, the levels down to it need no exchange.
                state.sharedPlans().setPreferredKeys(levels.getFirst().sharedId, keys);
            }
            SharedScan scan = scanLevel(level);
            ColumnRenamer renamer = createRenamer(level, scan);
            List<Expression> values =
                    Plans.concatenate(Plans.mapList(row, renamer::renameExpression), rollup.findResults(scan));
            branches.add(new Project(scan, allocateColumns(sets.keys(), rollup), values));
        }
        List<Column> unionOutputs = Plans.concatenate(sets.keys(), allocateColumns(List.of(), rollup));
        return rollup.finishResults(
                new UnionAll(branches, Plans.mapList(branches, PlanNode::getOutputColumns), unionOutputs), outputs);
    }

    private Level addLevel(Level parent, List<Column> keys, double rowCount, AggregateRollup rollup) {
        SharedScan scan = scanLevel(parent);
        PlanNode plan = rollup.combineResults(
                scan, rollup.findResults(scan), createRenamer(parent, scan).renameColumns(keys), List.of());
        return new Level(state.sharedPlans().addPlan(plan), keys, rowCount);
    }

    private SharedScan scanLevel(Level level) {
        List<Column> columns = state.sharedPlans().getPlan(level.sharedId).getOutputColumns();
        return SharedPlans.createScan(level.sharedId, Plans.allocateCopies(columns, context.columnAllocator()));
    }

    private static ColumnRenamer createRenamer(Level level, SharedScan scan) {
        return new ColumnRenamer(Plans.zipColumns(level.keys, scan.outputs()));
    }

    private List<Column> allocateColumns(List<Column> keys, AggregateRollup rollup) {
        return Plans.allocateCopies(Plans.concatenate(keys, rollup.getLowerOutputs()), context.columnAllocator());
    }
}
