package io.nyala.optimizer.rollup;

import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.DerivedData;
import io.nyala.optimizer.Rollup;
import io.nyala.optimizer.partition.PrunedScan;
import io.nyala.optimizer.rule.AggregateRollup;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SystemColumns;
import io.nyala.plan.rollup.RollupDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Computes aggregates from the rollups of the scanned tables. See docs/rollups.md. */
public final class UseRollups implements OptimizerRule {
    private final PlanningState state;
    private final DerivedData derivedData;

    private record Candidate(FactPath path, Rollup rollup, int reductionLog2, double savedRowCount) {}

    public UseRollups(PlanningState state) {
        this.state = state;
        this.derivedData = state.context().derivedData();
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return derivedData == DerivedData.NONE
                ? root
                : PlanTraversal.rewriteBottomUp(
                        root, node -> node instanceof Aggregate aggregate ? rewriteAggregate(aggregate) : node);
    }

    private PlanNode rewriteAggregate(Aggregate aggregate) {
        if (!PlanTraversal.containsNode(
                aggregate,
                node -> node instanceof TableScan scan && !listRollups(scan).isEmpty())) {
            return aggregate;
        }
        Project results = AggregateRollup.splitAverages(aggregate, state.context());
        Grouping grouping = Grouping.ofAggregate((Aggregate) results.input());
        List<Candidate> candidates = new ArrayList<>();
        for (FactPath path : FactPath.findPaths(
                grouping.sets().input(), scan -> !listRollups(scan).isEmpty())) {
            PrunedScan files = state.pruner().pruneScan(path.scan);
            for (Rollup rollup : listRollups(path.scan)) {
                double reduction = estimateReduction(rollup.definition(), path.scan, files);
                candidates.add(new Candidate(
                        path, rollup, Math.getExponent(reduction), (double) files.getRowCount() * (1 - 1 / reduction)));
            }
        }

        candidates.sort(Comparator.comparingDouble(candidate -> -candidate.savedRowCount));
        for (Candidate candidate : candidates) {
            try {
                return PlanTraversal.replaceInput(
                        results,
                        new RollupMatch(candidate.rollup, candidate.path, state.context())
                                .rewriteAggregate(grouping, candidate.reductionLog2));
            } catch (MismatchException e) {
                derivedData.recordMismatch(candidate.rollup, e.reason);
            }
        }
        return aggregate;
    }

    private List<Rollup> listRollups(TableScan scan) {
        return derivedData.listRollups((int) scan.tableId());
    }

    /** Estimates the rows per group of an average one of files. */
    private double estimateReduction(RollupDefinition definition, TableScan scan, PrunedScan files) {
        List<ScanColumn> columns = Plans.filterList(definition.source().columns(), SystemColumns::isStored);
        TableScan source = scan.withColumns(columns, Literal.TRUE, Plans.mapList(columns, ScanColumn::column));
        Set<Column> storedColumns = Plans.getOutputSet(source);
        double rowCount = Math.max(1, (double) files.getRowCount() / Math.max(1, files.getFileCount()));
        double groupCount = state.estimator()
                .estimateNode(source)
                .columns()
                .estimateGroupCount(
                        Plans.filterList(definition.keys(), key -> Predicates.usesAny(key, storedColumns)), rowCount);
        return Math.max(1, rowCount / Math.max(1, groupCount));
    }
}
