package io.nyala.optimizer.rollup;

import io.nyala.function.expression.Expression;
import io.nyala.metadata.ScanTableIds;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.DerivedData;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.Rollup;
import io.nyala.optimizer.partition.PrunedScan;
import io.nyala.optimizer.rule.AggregateRollup;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.rollup.RollupDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;

/** Computes aggregates from the rollups of the scanned tables. See docs/rollups.md. */
public final class UseRollups implements OptimizerRule {
    /** A proposal takes about 1% of the time of scanning this many rows, so only a sample of the smaller scans makes one. */
    private static final double MIN_UNSAMPLED_ROW_COUNT = 4_000_000;

    private static final long MIN_PROPOSED_ROW_COUNT = 1_000_000;

    private static final double MIN_PROPOSED_REDUCTION = 6;

    /** The rows of the second table per row of the first, from which a join is no lookup in a dimension. */
    private static final double MIN_LARGE_JOIN_SHARE = 0.1;

    /** The estimated size of a proposed rollup with less than MIN_PROPOSED_REDUCTION, over that of the joined files. */
    private static final double MAX_JOIN_SIZE_SHARE = 0.25;

    /** A build joins all rows, also those that the conditions of the query exclude before its join. */
    private static final double MAX_JOIN_FANOUT = 16;

    private final PlanningState state;
    private final DerivedData derivedData;

    /** The results of containsCandidate, which would otherwise visit a node once for each aggregate above it. */
    private final IdentityHashMap<PlanNode, Boolean> containsCandidateByNode = new IdentityHashMap<>();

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
        if (!containsCandidate(aggregate)) {
            return aggregate;
        }
        ColumnAllocator initialAllocator = state.getAllocator().createCopy();
        Project results = AggregateRollup.splitAverages(aggregate, state.context());
        Grouping grouping = Grouping.ofAggregate((Aggregate) results.input());
        List<Candidate> candidates = new ArrayList<>();
        IdentityHashMap<Rollup, Supplier<String>> reasonsByRollup = new IdentityHashMap<>();
        List<FactPath> paths = Plans.filterList(
                FactPath.findPaths(grouping.sets().input(), this::isCandidate),
                path -> path.joined == null || state.context().isEnabled(OptionalRule.USE_JOIN_ROLLUPS));
        for (FactPath path : paths) {
            for (Rollup rollup : listRollups(path.scan)) {
                reasonsByRollup.putIfAbsent(
                        rollup,
                        () -> state.context().isEnabled(OptionalRule.USE_JOIN_ROLLUPS)
                                ? "the query lacks its join"
                                : "it does not cover all files, or use_join_rollups is disabled");
                try {
                    if (path.hasJoinOf(rollup.definition())) {
                        candidates.add(createCandidate(path, rollup));
                    }
                } catch (MismatchException e) {
                    reasonsByRollup.put(rollup, e.reason);
                }
            }
        }
        candidates.sort(Comparator.comparingDouble(candidate -> -candidate.savedRowCount));
        for (Candidate candidate : candidates) {
            if (!matchesAnyLiterals(candidate.rollup.definition())) {
                state.pruner().recordFileDependence();
            }
            try {
                return PlanTraversal.replaceInput(
                        results,
                        new RollupMatch(candidate.rollup, candidate.path, state.context(), state)
                                .rewriteAggregate(grouping, candidate.reductionLog2));
            } catch (MismatchException e) {
                reasonsByRollup.put(candidate.rollup, e.reason);
            }
        }
        reasonsByRollup.forEach(derivedData::recordMismatch);
        List<FactPath> proposingPaths = Plans.filterList(paths, path -> mayPropose(path.scan));
        if (!proposingPaths.isEmpty()) {
            // A template would seldom be reused, since a statement that may propose is planned again.
            state.pruner().recordFileDependence();
        }
        boolean hasProposal = false;
        for (FactPath path : proposingPaths) {
            hasProposal |= path.joined == null && tryPropose(path, grouping);
        }
        // A rollup of one table is cheaper to maintain, and also serves a query that reads new files.
        for (FactPath path : proposingPaths) {
            hasProposal = hasProposal || (mayProposeJoin(path) && tryPropose(path, grouping));
        }
        // The column ids of the plan, and so its cache key, must not depend on the sampling or on unused rollups.
        state.getAllocator().restoreCopy(initialAllocator);
        return aggregate;
    }

    /** Whether the values with which a query compares its columns cannot decide whether it matches definition. */
    private static boolean matchesAnyLiterals(RollupDefinition definition) {
        return definition.joined() == null
                && definition.source().filter().equals(Expression.Literal.TRUE)
                && definition.keys().stream().allMatch(Expression.Column.class::isInstance);
    }

    private Candidate createCandidate(FactPath path, Rollup rollup) throws MismatchException {
        double reduction = new ReductionEstimator(path, state).estimateReduction(rollup.definition());
        double rowCount = path.listScans().stream()
                .mapToDouble(scan -> (double) state.pruner().pruneScan(scan).getRowCount())
                .sum();
        return new Candidate(
                path,
                rollup,
                Math.getExponent(reduction),
                rowCount - (double) state.pruner().pruneScan(path.scan).getRowCount() / reduction);
    }

    private boolean tryPropose(FactPath path, Grouping grouping) {
        RollupProposal proposal = new RollupProposal(path, state.context());
        if (!proposal.isShallow(grouping)) {
            return false;
        }
        RollupDefinition definition = proposal.createDefinition(grouping);
        try {
            if ((path.hidesRows() && !RollupProposal.isLeakproof(definition)) || !isWorthwhile(path, definition)) {
                return false;
            }
            Rollup rollup = new Rollup("", definition);
            new RollupMatch(rollup, path, state.context(), state).rewriteAggregate(grouping, 0);
            derivedData.proposeRollup(rollup, getProposalProbability(path.scan));
            return true;
        } catch (MismatchException _) {
            // For example, a range of times does not consist of whole days.
            return false;
        }
    }

    /** Groups of few rows are still several times cheaper than a join of two large tables, so their size decides there. */
    private boolean isWorthwhile(FactPath path, RollupDefinition definition) throws MismatchException {
        ReductionEstimator estimator = new ReductionEstimator(path, state);
        double reduction = estimator.estimateReduction(definition);
        PrunedScan first = state.pruner().pruneScan(path.scan);
        double setBytes = estimator.estimateSetBytes(definition, reduction) * (double) first.getRowCount() / reduction;
        int fileCount = Math.max(1, first.getFileCount());
        if (setBytes / fileCount > RollupDefinition.getAutomaticLimitBytes(first.getSizeBytes() / fileCount)
                || (path.joined != null && estimator.estimateJoinFanout(path.joined) > MAX_JOIN_FANOUT)) {
            return false;
        } else if (reduction >= MIN_PROPOSED_REDUCTION || path.joined == null) {
            return reduction >= MIN_PROPOSED_REDUCTION;
        }
        PrunedScan second = state.pruner().pruneScan(path.joined.scan());
        return (double) second.getRowCount() >= MIN_LARGE_JOIN_SHARE * (double) first.getRowCount()
                && estimator.estimateGroupBytes(definition) * (double) first.getRowCount() / reduction
                        <= MAX_JOIN_SIZE_SHARE * (double) (first.getSizeBytes() + second.getSizeBytes());
    }

    /** A build copies the files of the second table, so that must be the smaller one. */
    private boolean mayProposeJoin(FactPath path) {
        if (path.joined == null || ScanTableIds.isHistorical(path.joined.scan().tableId())) {
            return false;
        }
        TableMetadata first = state.pruner().pruneScan(path.scan).getTable();
        TableMetadata second = state.pruner().pruneScan(path.joined.scan()).getTable();
        return !first.isExternal()
                && !second.isExternal()
                && !second.isTemporary()
                && second.getStatistics().rowCount() <= first.getStatistics().rowCount();
    }

    private boolean containsCandidate(PlanNode node) {
        Boolean result = containsCandidateByNode.get(node);
        if (result == null) {
            result = node instanceof TableScan scan && isCandidate(scan);
            for (PlanNode input : node.getInputs()) {
                result = result || containsCandidate(input);
            }
            containsCandidateByNode.put(node, result);
        }
        return result;
    }

    private boolean isCandidate(TableScan scan) {
        return !listRollups(scan).isEmpty() || mayPropose(scan);
    }

    /** Whether this statement proposes a rollup if it aggregates the rows of scan without one. */
    public boolean mayPropose(TableScan scan) {
        if (!derivedData.acceptsProposals() || ScanTableIds.isHistorical(scan.tableId())) {
            return false;
        }
        PrunedScan files = state.pruner().pruneScan(scan);
        return files.getRowCount() >= MIN_PROPOSED_ROW_COUNT
                && !files.getTable().isTemporary()
                && derivedData.getSamplingDraw() < getProposalProbability(scan);
    }

    private double getProposalProbability(TableScan scan) {
        return Math.min(1, (double) state.pruner().pruneScan(scan).getRowCount() / MIN_UNSAMPLED_ROW_COUNT);
    }

    private List<Rollup> listRollups(TableScan scan) {
        return derivedData.listRollups((int) scan.tableId());
    }
}
