package io.nyala.optimizer.planner;

import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.adaptive.CheckedPlan;
import io.nyala.optimizer.estimate.Corrections;
import io.nyala.optimizer.partition.PrunedScan;
import io.nyala.optimizer.rollup.UseRollups;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.template.BindingStep;
import io.nyala.optimizer.template.PlanTemplate;
import io.nyala.optimizer.template.QueryShape;
import io.nyala.optimizer.template.ScanBinder;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Plans one statement of a QueryShape, from an earlier ReusablePlan or by the optimizer. Confined to the statement's thread. */
public final class ShapePlanner {
    private final QueryShape shape;
    private final List<Column> resultColumns;
    private final PlanningContext context;

    /** All tries share its pruner, so that each scan is pruned, and each index is asked, only once. */
    private final PlanningState state;

    public ShapePlanner(QueryShape shape, List<Column> resultColumns, PlanningContext context) {
        this.shape = shape;
        this.resultColumns = resultColumns;
        this.context = context;
        state = PlanningState.createState(context, shape.getRoot(), new Corrections());
    }

    /** Returns plan with the statement's values and files, or null if their sizes call for another plan. */
    public @Nullable PlannedQuery tryBind(ReusablePlan plan) {
        List<BindingStep> steps = new ArrayList<>(plan.template().steps());
        Iterator<ReusablePlan.ScanSize> plannedSizes = plan.scanSizes().iterator();
        for (int index = 0; index < steps.size(); index++) {
            if (steps.get(index) instanceof BindingStep.SelectFiles unbound) {
                BindingStep.SelectFiles select = unbound.rewriteFilter(shape::bindExpression);
                steps.set(index, select);
                ReusablePlan.ScanSize size = measureScan(select.scan(), state);
                if (size.fileCount() == 0
                        || !context.acceptsRewrite(plannedSizes.next().isSimilar(size))
                        || (plan.aggregatesRows() && new UseRollups(state).mayPropose(select.scan()))) {
                    return null;
                }
            }
        }
        context.columnAllocator().skipIds(plan.endColumnId());
        ScanBinder binder = new ScanBinder(state);
        for (BindingStep step : steps) {
            if (!binder.applyStep(step)) {
                throw new IllegalStateException("a scan with files has selected none: " + step);
            }
        }
        PlannedQuery query =
                binder.bindFragments(plan.template(), shape::bindNode).withChecks(plan.checks());
        assert PlanValidator.validateFragments(query.plan());
        return query;
    }

    /** Runs the optimizer. If the result holds for other values and files, templateConsumer receives it. */
    public PlannedQuery planQuery(Consumer<ReusablePlan> templateConsumer) {
        PlanNode root = shape.bindRoot();
        PlanningState planningState = PlanningState.createState(context, root, new Corrections(), state.pruner());
        CheckedPlan plan = QueryPlanner.planQuery(root, resultColumns, planningState);
        PlannedQuery query = plan.getQuery();
        PlanTemplate template = !state.pruner().hasFileDependence()
                        && query.keyQueries().isEmpty()
                        && context.acceptsRewrite(isSmall(query))
                ? shape.restoreSlots(plan.getTemplate())
                : null;
        if (template != null) {
            List<TableScan> scans = Plans.mapList(plan.getTemplate().listScans(), BindingStep.SelectFiles::scan);
            templateConsumer.accept(new ReusablePlan(
                    template,
                    query.checks(),
                    Plans.mapList(scans, scan -> measureScan(scan, planningState)),
                    context.columnAllocator().getNextId(),
                    PlanTraversal.containsNode(root, PlanNode.Aggregate.class::isInstance)
                            && scans.stream().allMatch(scan -> scan.rollup() == null)));
        }
        return query;
    }

    /** The planning of any other query is a negligible part of its time, and an unsuitable plan would cost it most. */
    private static boolean isSmall(PlannedQuery query) {
        return !query.checks().isSampledFirst()
                && query.plan().fragments().stream()
                        .allMatch(fragment -> fragment.output() == Fragment.Output.RESULT
                                || fragment.output() == Fragment.Output.BROADCAST);
    }

    private static ReusablePlan.ScanSize measureScan(TableScan scan, PlanningState state) {
        PrunedScan files = state.pruner().pruneScan(scan);
        return new ReusablePlan.ScanSize(
                files.getFileCount(),
                files.getRowCount(),
                state.estimator().estimateNode(scan).rowCount(),
                files.getRowConjuncts(scan).size());
    }
}
