package io.nyala.optimizer.rollup;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.metadata.ScanTableIds;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.optimizer.DerivedData;
import io.nyala.optimizer.Rollup;
import io.nyala.optimizer.estimate.Estimate;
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
import io.nyala.plan.rollup.TimeBucket;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Supplier;

/** Computes aggregates from the rollups of the scanned tables. See docs/rollups.md. */
public final class UseRollups implements OptimizerRule {
    /** A proposal takes about 1% of the time of scanning this many rows. */
    private static final long MIN_PROPOSED_ROW_COUNT = 1_000_000;

    private static final double MIN_PROPOSED_REDUCTION = 6;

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
        if (!PlanTraversal.containsNode(aggregate, node -> node instanceof TableScan scan && isCandidate(scan))) {
            return aggregate;
        }
        Project results = AggregateRollup.splitAverages(aggregate, state.context());
        Grouping grouping = Grouping.ofAggregate((Aggregate) results.input());
        List<Candidate> candidates = new ArrayList<>();
        List<FactPath> paths = FactPath.findPaths(grouping.sets().input(), this::isCandidate);
        for (FactPath path : paths) {
            PrunedScan files = state.pruner().pruneScan(path.scan);
            for (Rollup rollup : listRollups(path.scan)) {
                double reduction = estimateReduction(rollup.definition(), path.scan, files);
                candidates.add(new Candidate(
                        path, rollup, Math.getExponent(reduction), (double) files.getRowCount() * (1 - 1 / reduction)));
            }
        }

        candidates.sort(Comparator.comparingDouble(candidate -> -candidate.savedRowCount));
        IdentityHashMap<Rollup, Supplier<String>> reasonsByRollup = new IdentityHashMap<>();
        for (Candidate candidate : candidates) {
            try {
                return PlanTraversal.replaceInput(
                        results,
                        new RollupMatch(candidate.rollup, candidate.path, state.context())
                                .rewriteAggregate(grouping, candidate.reductionLog2));
            } catch (MismatchException e) {
                reasonsByRollup.put(candidate.rollup, e.reason);
            }
        }
        reasonsByRollup.forEach(derivedData::recordMismatch);
        Plans.filterList(paths, path -> mayPropose(path.scan)).forEach(path -> proposeRollup(path, grouping));
        return aggregate;
    }

    private void proposeRollup(FactPath path, Grouping grouping) {
        RollupDefinition definition = new RollupProposal(path, state.context()).createDefinition(grouping);
        if ((!path.hidesRows() || RollupProposal.isLeakproof(definition))
                && estimateReduction(definition, path.scan, state.pruner().pruneScan(path.scan))
                        >= MIN_PROPOSED_REDUCTION) {
            Rollup rollup = new Rollup("", definition);
            try {
                new RollupMatch(rollup, path, state.context()).rewriteAggregate(grouping, 0);
                derivedData.proposeRollup(rollup);
            } catch (MismatchException _) {
                // For example, a range of times does not consist of whole days.
            }
        }
    }

    private boolean isCandidate(TableScan scan) {
        return !listRollups(scan).isEmpty() || mayPropose(scan);
    }

    private boolean mayPropose(TableScan scan) {
        if (!derivedData.acceptsProposals() || ScanTableIds.isHistorical(scan.tableId())) {
            return false;
        }
        PrunedScan files = state.pruner().pruneScan(scan);
        return files.getRowCount() >= MIN_PROPOSED_ROW_COUNT
                && !files.getTable().isTemporary();
    }

    private List<Rollup> listRollups(TableScan scan) {
        return derivedData.listRollups((int) scan.tableId());
    }

    /** Estimates the rows per group of an average one of files. */
    private double estimateReduction(RollupDefinition definition, TableScan scan, PrunedScan files) {
        List<ScanColumn> columns = Plans.filterList(definition.source().columns(), SystemColumns::isStored);
        List<Column> outputs = Plans.mapList(columns, ScanColumn::column);
        Set<Column> storedColumns = Set.copyOf(outputs);
        List<Expression> conjuncts = Plans.filterList(
                Expressions.splitConjuncts(definition.source().filter()),
                conjunct -> Predicates.usesOnly(conjunct, storedColumns));
        Estimate source = state.estimator()
                .estimateNode(Plans.addFilter(scan.withColumns(columns, Literal.TRUE, outputs), conjuncts));
        double selectivity = source.rowCount()
                / (double) Math.max(1, files.getTable().getStatistics().rowCount());
        double rowCount = Math.max(1, (double) files.getRowCount() / Math.max(1, files.getFileCount()));
        List<Expression> otherKeys = new ArrayList<>();
        double groupCount = 1;
        for (Expression key : Plans.filterList(definition.keys(), key -> Predicates.usesAny(key, storedColumns))) {
            OptionalDouble bucketCount =
                    estimateBucketsPerFile(key, columns, files.getTable().getStatistics());
            groupCount *= bucketCount.orElse(1);
            if (bucketCount.isEmpty()) {
                otherKeys.add(key);
            }
        }
        groupCount *= source.columns().estimateGroupCount(otherKeys, rowCount * selectivity);
        return Math.max(1, rowCount / Math.max(1, groupCount));
    }

    /** Estimates a key that truncates a timestamp column, assuming that the files divide its range. */
    private static OptionalDouble estimateBucketsPerFile(
            Expression key, List<ScanColumn> columns, TableStatistics table) {
        TimeBucket bucket = TimeBucket.findBucket(key);
        for (ScanColumn column : columns) {
            ColumnStatistics statistics = table.columnsById().get(column.tableColumnId());
            if (bucket != null
                    && bucket.operand().equals(column.column())
                    && statistics != null
                    && statistics.minimum() instanceof Long minimum
                    && statistics.maximum() instanceof Long maximum) {
                return OptionalDouble.of(1
                        + ((double) maximum - minimum)
                                / bucket.estimateMicros()
                                / (double) Math.max(1, table.fileCount()));
            }
        }
        return OptionalDouble.empty();
    }
}
