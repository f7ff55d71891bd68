package io.nyala.optimizer.planner;

import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlanChecks;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.adaptive.CheckedPlan;
import io.nyala.optimizer.adaptive.SampleRunner;
import io.nyala.optimizer.estimate.Corrections;
import io.nyala.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans a statement again, with what samples and stopped attempts have shown. Planning is deterministic, so it recovers the
 * logical plan of an attempt by repeating it, and a statement whose estimates hold pays nothing. Confined to the statement's
 * thread. See journal/adaptive-joins.md.
 */
public final class AdaptivePlanner {
    /** The plan after this many stopped attempts has no row limits, and broadcasts nothing. */
    private static final int MAX_STOPPED_ATTEMPT_COUNT = 3;

    /** The estimated cost of a plan that has been stopped says little, so its samples may take at least this long. */
    private static final double MIN_REVISION_BUDGET_NANOS = 60e6;

    private final PlanNode root;
    private final List<Column> resultColumns;
    private PlanningContext context;
    private Corrections corrections = new Corrections();
    private final List<PlannedQuery> revisions = new ArrayList<>(0);
    private @Nullable CheckedPlan latestPlan;
    private int stoppedAttemptCount;

    /** Must be created just before QueryPlanner.planQuery is called with the same arguments. */
    public AdaptivePlanner(PlanNode root, List<Column> resultColumns, PlanningContext context) {
        this.root = root;
        this.resultColumns = resultColumns;
        this.context = context.withAllocator(context.columnAllocator().createCopy());
    }

    public List<Column> getResultColumns() {
        return resultColumns;
    }

    /** Returns the plan that the corrections of an earlier execution give, or null if there are none. */
    public @Nullable PlannedQuery reviseByCorrections(Corrections earlierCorrections) {
        corrections = earlierCorrections.createCopy();
        return corrections.isEmpty() ? null : addRevision(planAgain().getQuery());
    }

    public Corrections getCorrections() {
        return corrections;
    }

    /** Returns a new plan if samples contradict the estimates of the first one, and otherwise null. */
    public @Nullable PlannedQuery reviseBySamples(SampleRunner runner) {
        CheckedPlan firstPlan = getLatestPlan();
        CheckedPlan plan = spreadFrequentKeys(firstPlan.applySamples(0, runner) ? planAgain() : firstPlan, runner);
        return plan == firstPlan ? null : addRevision(plan.getQuery());
    }

    /** Returns the plan that replaces the latest one, whose row limit with limitIndex was exceeded. */
    public PlannedQuery reviseAfterLimit(int limitIndex, SampleRunner runner) {
        CheckedPlan plan = getLatestPlan();
        boolean isCorrected = plan.applySamples(MIN_REVISION_BUDGET_NANOS, runner);
        isCorrected |= plan.applyExceededLimit(limitIndex);
        // Without a correction, the same plan would exceed the same limit again.
        if (++stoppedAttemptCount == MAX_STOPPED_ATTEMPT_COUNT || !isCorrected) {
            corrections.forbidBroadcasts();
        }
        return addRevision(spreadFrequentKeys(planAgain(), runner).getQuery());
    }

    /** Returns the plan that replaces the latest one, which has read a rollup of two tables that lacks an entry. */
    public PlannedQuery reviseWithoutJoinRollups() {
        return reviseInContext(context.withoutRule(OptionalRule.USE_JOIN_ROLLUPS));
    }

    /** Returns the plan that replaces the latest one, whose error may be that of a row which only its rollups evaluate. */
    public PlannedQuery reviseWithoutRollups() {
        return reviseInContext(context.withoutRollups());
    }

    /** Returns the plans that have replaced the first one, in order. */
    public List<PlannedQuery> getRevisions() {
        return revisions;
    }

    private PlannedQuery reviseInContext(PlanningContext newContext) {
        context = newContext;
        corrections = new Corrections();
        stoppedAttemptCount = 0;
        return addRevision(planAgain().getQuery());
    }

    private PlannedQuery addRevision(PlannedQuery query) {
        revisions.add(corrections.allowsBroadcasts() ? query : query.withChecks(PlanChecks.NONE));
        return revisions.getLast();
    }

    private CheckedPlan spreadFrequentKeys(CheckedPlan plan, SampleRunner runner) {
        return plan.applyKeySamples(runner) ? planAgain() : plan;
    }

    private CheckedPlan getLatestPlan() {
        return latestPlan == null ? planAgain() : latestPlan;
    }

    private CheckedPlan planAgain() {
        latestPlan = QueryPlanner.planQuery(
                root,
                resultColumns,
                context.withAllocator(context.columnAllocator().createCopy()),
                corrections);
        return latestPlan;
    }
}
