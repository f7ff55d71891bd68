package io.nyala.optimizer.template;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.FileDivision;
import io.nyala.optimizer.partition.FilePairs;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.partition.PrunedScan;
import io.nyala.optimizer.partition.ScanRanges;
import io.nyala.optimizer.scan.ScanSet;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.template.BindingStep.ScanKey;
import io.nyala.optimizer.tree.DeferredConditions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.routing.BoundsRouting;
import io.nyala.plan.routing.BoundsRouting.FileRanges;
import io.nyala.plan.routing.KeyRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Binds one PlanTemplate to the files of a snapshot: it prunes them, asks the indexes, drops the conditions that they all satisfy,
 * pairs them for a rollup of two tables, and collects their ranges for routing. The fragmenter applies each step when it
 * creates it, because its next decisions depend on the number of files. Confined to one thread.
 */
public final class ScanBinder {
    private final PlanningContext context;
    private final PartitionPruner pruner;
    private final CardinalityEstimator estimator;
    private final List<BindingStep> steps = new ArrayList<>();
    private final List<BoundScan> scans = new ArrayList<>();

    /** By scan id, the scans with their whole filters. */
    private final List<TableScan> logicalScans = new ArrayList<>();

    /** By scan id, the scans that the workers run. */
    private final List<TableScan> boundNodes = new ArrayList<>();

    private final Map<Integer, BoundsRouting> routingsByFragmentId = new HashMap<>(0);

    public ScanBinder(PlanningState state) {
        context = state.context();
        pruner = state.pruner();
        estimator = state.estimator();
    }

    /** Returns false, and omits step, if it selects no file for a new scan. */
    public boolean applyStep(BindingStep step) {
        switch (step) {
            case BindingStep.SelectFiles select -> {
                if (!selectFiles(select)) {
                    return false;
                }
            }
            case BindingStep.KeepWholeFiles(int scanId) ->
                scans.set(scanId, scans.get(scanId).withWholeFiles());
            case BindingStep.RemoveUnmatchedFiles(ScanKey key, ScanKey otherKey) -> removeUnmatchedFiles(key, otherKey);
            case BindingStep.RouteByBounds route ->
                routingsByFragmentId.put(
                        route.fragmentId(),
                        new BoundsRouting(
                                getFileRanges(route.receiver()),
                                route.sender() == null ? null : getFileRanges(route.sender()),
                                route.keepsUnmatchedRows(),
                                route.estimatedRowCount()));
        }
        steps.add(step);
        return true;
    }

    public List<BindingStep> getSteps() {
        return steps;
    }

    /** Returns the scans so far, by their ids. */
    public List<BoundScan> getScans() {
        return scans;
    }

    public TableScan getLogicalScan(int scanId) {
        return logicalScans.get(scanId);
    }

    public ScanRanges getRanges(ScanKey key) {
        return pruner.getRanges(logicalScans.get(key.scanId()), key.column());
    }

    /**
     * Returns the fragments of template with the bound scans. All its steps must have been applied.
     *
     * @param parameterBinder replaces the parameter slots in a node other than a scan
     */
    public PlannedQuery bindFragments(PlanTemplate template, UnaryOperator<PlanNode> parameterBinder) {
        PlanTemplate bound = template.rewriteNodes(
                node -> node instanceof TableScan scan ? boundNodes.get(scan.scanId()) : parameterBinder.apply(node));
        List<Fragment> fragments = new ArrayList<>(bound.plan().fragments());
        routingsByFragmentId.forEach((fragmentId, routing) ->
                fragments.set(fragmentId, fragments.get(fragmentId).withRouting(routing)));
        return new PlannedQuery(
                new DistributedPlan(List.copyOf(fragments)), List.copyOf(scans), bound.estimatedRowCounts());
    }

    private boolean selectFiles(BindingStep.SelectFiles step) {
        TableScan plannedScan = step.scan();
        TableScan scan = DeferredConditions.unwrapScan(plannedScan);
        PrunedScan pruned = pruner.pruneScan(scan);
        Expression filter = Expressions.combineConjuncts(pruned.getRowConjuncts(scan));
        ScanSet files = pruner.selectFiles(
                scan, filter.equals(Literal.TRUE) ? step.minRowCount() : Long.MAX_VALUE, step.order());
        BoundScan.reserveMemory(context, files);
        if (files.isEmpty() && scan != plannedScan) {
            // The fragments must be the same as if a file of hidden rows had matched.
            filter = scan.filter();
            files = pruner.selectFiles(plannedScan, 1, null);
        }
        files = FilePairs.addPartners(scan, files, pruner);
        if (files.isEmpty()) {
            return false;
        }
        Set<Column> usedColumns = Expressions.getColumns(filter);
        usedColumns.addAll(scan.outputs());
        List<ScanColumn> columns = Plans.filterList(scan.columns(), column -> usedColumns.contains(column.column()));
        TableScan node = new TableScan(
                scans.size(),
                scan.tableId(),
                scan.tableName(),
                columns,
                filter,
                scan.outputs(),
                step.isReplicated(),
                scan.rollup());
        long partRowCount = scan == plannedScan && !step.isReplicated() && step.minRowCount() == Long.MAX_VALUE
                ? FileDivision.choosePartRowCount(
                        node, pruned, estimator.estimateNode(scan).rowCount(), context)
                : BoundScan.WHOLE_FILES;
        scans.add(new BoundScan(
                pruned.getTable(),
                files,
                scan == plannedScan ? null : new BoundScan.Narrowing(plannedScan, List.of()),
                partRowCount,
                pruner.getIndexes().areIndexesEnabled(pruned.getTable().getId())));
        logicalScans.add(scan);
        boundNodes.add(pruner.getIndexes().restrictRows(node, scan, pruned));
        return true;
    }

    private void removeUnmatchedFiles(ScanKey key, ScanKey otherKey) {
        Map<Long, KeyRange> ranges = getRanges(key).getRangesByFileId();
        ScanRanges otherRanges = getRanges(otherKey);
        BoundScan scan = scans.get(key.scanId());
        ScanSet files = scan.files().filterFiles(file -> {
            KeyRange range = ranges.get(file.getFileId());
            return range != null && otherRanges.countOverlaps(range) > 0;
        });
        scans.set(
                key.scanId(),
                scan.narrowFiles(
                        files.isEmpty() ? scan.files().keepFirstFile() : files,
                        logicalScans.get(key.scanId()),
                        List.of()));
    }

    private FileRanges getFileRanges(ScanKey key) {
        return new FileRanges(key.scanId(), getRanges(key).getRangesByFileId());
    }
}
