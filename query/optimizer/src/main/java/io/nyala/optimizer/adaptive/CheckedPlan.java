package io.nyala.optimizer.adaptive;

import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanChecks;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.template.PlanTemplate;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanTraversal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A finished plan with its PlanChecks, and the state that turns their findings into Corrections. */
public final class CheckedPlan {
    /** Samples before the start may take this share of the plan's processor time. */
    private static final double SAMPLE_COST_SHARE = 0.04;

    /** They run on few workers, so they are also limited to this share of one worker's time. */
    private static final double SAMPLE_LATENCY_SHARE = 0.16;

    /** Below this, planning and dispatching the samples would cost more than their budget. */
    private static final double MIN_SAMPLE_BUDGET_NANOS = 10e6;

    /** A smaller shuffle takes less time on one receiver than a round of samples. */
    private static final long MIN_SHUFFLED_BYTES = 64 << 20;
    /** A smaller build side takes less time than a round of samples. */
    private static final double MIN_LARGE_INPUT_ROW_COUNT = 500_000;

    private final PlanTemplate template;
    private final PlanNode root;
    private final List<Join> orderedJoins;
    private final PlanningState state;
    private final PlannedQuery query;
    private final @Nullable JoinLimits limits;

    /**
     * @param root the optimized plan from which uncheckedQuery was fragmented
     * @param orderedJoins the VisibleJoins of that plan just after they were ordered
     */
    public CheckedPlan(
            PlanTemplate template,
            PlannedQuery uncheckedQuery,
            PlanNode root,
            List<Join> orderedJoins,
            PlanningState state) {
        this.template = template;
        this.root = root;
        this.orderedJoins = orderedJoins;
        this.state = state;
        PlanningContext context = state.context();
        // The row counts of a recursive query add up over its iterations.
        boolean isChecked = !orderedJoins.isEmpty() && !state.hasRecursion();
        limits = isChecked && context.isEnabled(OptionalRule.REVISE_JOINS)
                ? new JoinLimits(root, orderedJoins, uncheckedQuery, state)
                : null;
        query = uncheckedQuery.withChecks(new PlanChecks(
                isChecked
                        && (context.isEnabled(OptionalRule.SAMPLE_JOINS)
                                || context.isEnabled(OptionalRule.SPREAD_FREQUENT_KEYS))
                        && context.acceptsRewrite(gainsFromSamples(uncheckedQuery.plan())),
                limits == null ? List.of() : limits.getRowLimits()));
    }

    public PlanTemplate getTemplate() {
        return template;
    }

    public PlannedQuery getQuery() {
        return query;
    }

    /** Samples row counts, and returns whether they have added corrections. */
    public boolean applySamples(double minBudgetNanos, SampleRunner runner) {
        return state.context().isEnabled(OptionalRule.SAMPLE_JOINS)
                && SampleCounts.correctEstimates(
                        orderedJoins, Math.max(minBudgetNanos, getSampleBudgetNanos()), runner, state);
    }

    /** Samples the keys of the shuffled joins, and returns whether that has added corrections. */
    public boolean applyKeySamples(SampleRunner runner) {
        return query.checks().isSampledFirst()
                && SampleKeys.findFrequentKeys(
                        VisibleJoins.listJoins(root, state.sharedPlans()), getSampleBudgetNanos(), runner, state);
    }

    /** Adds the correction for the exceeded row limit with limitIndex, and returns whether there is one. */
    public boolean applyExceededLimit(int limitIndex) {
        // A folded function of the session or of the clock can make a repeated plan differ.
        return limits != null && limitIndex < limits.getRowLimits().size() && limits.correctEstimate(limitIndex);
    }

    private double getSampleBudgetNanos() {
        return state.estimateStatementCost(root)
                * Math.min(
                        SAMPLE_COST_SHARE,
                        SAMPLE_LATENCY_SHARE / state.context().workerCount());
    }

    /**
     * Row limits reveal very low estimates at no cost. They reveal neither a needless shuffle of a join, nor its frequent keys, nor
     * the smaller error that swaps two large inputs. A plan that routes rows by file bounds depends little on those.
     */
    private boolean gainsFromSamples(DistributedPlan plan) {
        return (shufflesLargeJoin(plan)
                        || (orderedJoins.stream().anyMatch(this::hasLargeInputs)
                                && plan.fragments().stream()
                                        .noneMatch(fragment -> fragment.output() == Fragment.Output.BOUNDS)))
                && getSampleBudgetNanos() >= MIN_SAMPLE_BUDGET_NANOS;
    }

    private boolean hasLargeInputs(Join join) {
        return Math.min(
                        state.estimator().estimateNode(join.left()).rowCount(),
                        state.estimator().estimateNode(join.right()).rowCount())
                >= MIN_LARGE_INPUT_ROW_COUNT;
    }

    private static boolean shufflesLargeJoin(DistributedPlan plan) {
        return plan.fragments().stream()
                .anyMatch(fragment -> fragment.placement() == Fragment.Placement.HASH
                        && fragment.estimatedInputBytes() >= MIN_SHUFFLED_BYTES
                        && PlanTraversal.containsNode(
                                fragment.root(),
                                node -> node instanceof Join join && receivesHashedRows(join.right(), plan)));
    }

    private static boolean receivesHashedRows(PlanNode input, DistributedPlan plan) {
        return PlanTraversal.containsNode(
                input,
                node -> node instanceof RemoteSource source
                        && plan.fragments().get(source.fragmentId()).output() == Fragment.Output.HASH);
    }
}
