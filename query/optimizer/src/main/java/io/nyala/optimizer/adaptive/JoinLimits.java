package io.nyala.optimizer.adaptive;

import static java.util.Objects.requireNonNull;

import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.RowLimit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The row limits of a plan's joins. An operator reaches its limit only when its estimate is clearly wrong, and when its
 * excess rows have cost a fair part of what a new attempt would repeat. See journal/adaptive-joins.md.
 */
public final class JoinLimits {
    /** One worker must emit this multiple of the estimate for all workers. */
    private static final double MIN_ERROR_FACTOR = 4;

    /** Fewer rows cost less than planning and dispatching another attempt. */
    private static final double MIN_ROW_COUNT = 150_000;

    private static final double EXCESS_ROW_NANOS = 100;
    private static final double PLAN_COST_SHARE = 0.05;

    /** An operator that has reached its limit is assumed to emit at least this multiple of it. */
    private static final double ASSUMED_EXCESS_FACTOR = 8;

    private enum Part {
        PROBE,
        BUILD,
        OUTPUT
    }

    private record Subject(@Nullable JoinIdentity join, Part part) {}

    private final List<Join> orderedJoins;
    private final PlanningState state;
    private final Map<Subject, Long> maxRowCounts = new HashMap<>();
    private final IdentityHashMap<PlanNode, Double> scanRowCounts = new IdentityHashMap<>();
    private final IdentityHashMap<PlanNode, Double> startupCosts = new IdentityHashMap<>();

    /** For each join, the cost of the build sides that must be complete before its output is read. */
    private final IdentityHashMap<PlanNode, Double> outerBuildCosts = new IdentityHashMap<>();

    private final List<RowLimit> rowLimits = new ArrayList<>();
    private final List<Subject> subjects = new ArrayList<>();

    /**
     * @param root the optimized plan from which query was fragmented
     * @param orderedJoins the joins of the same plan just after they were ordered
     */
    public JoinLimits(PlanNode root, List<Join> orderedJoins, PlannedQuery query, PlanningState state) {
        this.orderedJoins = orderedJoins;
        this.state = state;
        double planNanos = state.estimateStatementCost(root);
        recordOuterBuilds(root, 0);
        VisibleJoins.listJoins(root, state.sharedPlans()).forEach(join -> chooseLimits(join, planNanos));
        if (!maxRowCounts.isEmpty()) {
            query.plan().fragments().forEach(this::placeLimits);
        }
    }

    public List<RowLimit> getRowLimits() {
        return rowLimits;
    }

    /**
     * Raises the estimate of the operator that exceeded the limit with limitIndex, unless other corrections have done so. Its
     * size is unknown, so it is assumed to keep all rows of its largest scan, as a join on foreign keys does at most.
     *
     * @return whether an estimate has changed
     */
    public boolean correctEstimate(int limitIndex) {
        PlanNode node = findOrderedNode(subjects.get(limitIndex));
        double maxRowCount = (double) rowLimits.get(limitIndex).maxRowCount();
        if (node == null || state.estimator().estimateNode(node).rowCount() > maxRowCount) {
            return false;
        }
        state.estimator().correctEstimate(node, Math.max(ASSUMED_EXCESS_FACTOR * maxRowCount, getScanRowCount(node)));
        return true;
    }

    /** Returns null if a later rule has added the join of subject. */
    private @Nullable PlanNode findOrderedNode(Subject subject) {
        for (Join join : orderedJoins) {
            List<PlanNode> inputs = requireNonNull(subject.join).findInputs(join);
            if (!inputs.isEmpty()) {
                return switch (subject.part) {
                    case PROBE -> inputs.getFirst();
                    case BUILD -> inputs.getLast();
                    case OUTPUT -> join;
                };
            }
        }
        return null;
    }

    private void recordOuterBuilds(PlanNode node, double buildNanos) {
        if (node instanceof Join join) {
            outerBuildCosts.put(join, buildNanos);
            recordOuterBuilds(join.left(), buildNanos + state.estimateStatementCost(join.right()));
            recordOuterBuilds(join.right(), buildNanos);
        } else {
            node.getInputs().forEach(input -> recordOuterBuilds(input, buildNanos));
        }
    }

    private void chooseLimits(Join join, double planNanos) {
        JoinIdentity identity = JoinIdentity.identifyJoin(join);
        if (identity == null) {
            return;
        }
        double lostNanos = PLAN_COST_SHARE * planNanos + outerBuildCosts.getOrDefault(join, 0.0);
        int nodeCount = state.estimator().estimateNode(join).nodeCount();
        double buildRowCount = (lostNanos + getStartupCost(join.right())) / EXCESS_ROW_NANOS / nodeCount;
        double probeRowCount = (lostNanos + getStartupCost(join)) / EXCESS_ROW_NANOS / nodeCount;
        chooseLimit(new Subject(identity, Part.BUILD), join.right(), buildRowCount);
        chooseLimit(new Subject(identity, Part.PROBE), join.left(), probeRowCount);
        // Rows that only pass through a pipeline are cheap until a join multiplies them.
        chooseLimit(
                new Subject(identity, Part.OUTPUT), join, Math.max(probeRowCount, getScanRowCount(join) / nodeCount));
    }

    private void chooseLimit(Subject subject, PlanNode node, double minRowCount) {
        double estimatedRowCount = state.estimator().estimateNode(node).rowCount();
        PlanNode orderedProbe = subject.part == Part.PROBE ? findOrderedNode(subject) : null;
        if (orderedProbe != null) {
            // If a later rule reduces the probe side by less than estimated, no other join order is better.
            estimatedRowCount = Math.max(
                    estimatedRowCount,
                    state.estimator().estimateNode(orderedProbe).rowCount());
        }
        double maxRowCount = state.context().isEnabled(OptionalRule.CHECK_BENEFITS)
                ? Math.max(MIN_ERROR_FACTOR * estimatedRowCount, Math.max(MIN_ROW_COUNT, minRowCount))
                : estimatedRowCount;
        if (!(PlanTraversal.skipProjections(node) instanceof TableScan) || getScanRowCount(node) > maxRowCount) {
            maxRowCounts.put(subject, (long) Math.ceil(maxRowCount));
        }
    }

    private void placeLimits(Fragment fragment) {
        IdentityHashMap<PlanNode, Subject> subjectsByNode = new IdentityHashMap<>();
        List<PlanNode> nodes = PlanTraversal.listNodes(fragment.root());
        for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
            if (nodes.get(nodeIndex) instanceof Join join) {
                subjectsByNode.put(join.right(), new Subject(JoinIdentity.identifyJoin(join), Part.BUILD));
                PlanNode probe = PlanTraversal.skipProjections(join.left());
                if (probe instanceof RemoteSource) {
                    subjectsByNode.put(probe, new Subject(JoinIdentity.identifyJoin(join), Part.PROBE));
                } else if (probe instanceof Join input) {
                    // The output of the last join is the same in every order, and has no limit.
                    subjectsByNode.put(probe, new Subject(JoinIdentity.identifyJoin(input), Part.OUTPUT));
                }
            }
            Subject subject = subjectsByNode.get(nodes.get(nodeIndex));
            if (subject != null && maxRowCounts.containsKey(subject)) {
                rowLimits.add(new RowLimit(fragment.id(), nodeIndex, maxRowCounts.get(subject)));
                subjects.add(subject);
            }
        }
    }

    /** Returns the estimated cost of what must be complete before node emits a row. */
    private double getStartupCost(PlanNode node) {
        Double cost = startupCosts.get(node);
        if (cost == null) {
            cost = switch (node) {
                case Join join -> getStartupCost(join.left()) + state.estimateStatementCost(join.right());
                case Aggregate _, Window _, Sort _, TopN _, SharedScan _ -> state.estimateStatementCost(node);
                default ->
                    node.getInputs().stream().mapToDouble(this::getStartupCost).sum();
            };
            startupCosts.put(node, cost);
        }
        return cost;
    }

    /** Returns the row count of the files of the largest scan in node. */
    private double getScanRowCount(PlanNode node) {
        Double rowCount = scanRowCounts.get(node);
        if (rowCount == null) {
            rowCount = switch (node) {
                case TableScan scan -> (double) state.pruner().pruneScan(scan).getRowCount();
                case SharedScan scan -> getScanRowCount(state.sharedPlans().getPlan(scan.sharedId()));
                default ->
                    node.getInputs().stream()
                            .mapToDouble(this::getScanRowCount)
                            .max()
                            .orElse(0);
            };
            scanRowCounts.put(node, rowCount);
        }
        return rowCount;
    }
}
