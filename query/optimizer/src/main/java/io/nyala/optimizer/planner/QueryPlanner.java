package io.nyala.optimizer.planner;

import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.KeyQuery;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.adaptive.CheckedPlan;
import io.nyala.optimizer.adaptive.VisibleJoins;
import io.nyala.optimizer.estimate.Corrections;
import io.nyala.optimizer.fragment.Fragmenter;
import io.nyala.optimizer.keyquery.KeyQueryPlanner;
import io.nyala.optimizer.planner.OptimizerPasses.Pass;
import io.nyala.optimizer.planner.OptimizerPasses.Phase;
import io.nyala.optimizer.planner.OptimizerPasses.Trigger;
import io.nyala.optimizer.rollup.RollupDefinitions;
import io.nyala.optimizer.share.ShareEqualSubplans;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.template.PlanTemplate;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanPrinter;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.rollup.RollupDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs OptimizerPasses on the analyzer's plan, and splits the result into fragments. With -ea, it validates each step. */
public final class QueryPlanner {
    private final PlanningContext context;
    private final PlanningState state;
    private PlanNode plan;
    private boolean hasRepeatedTable;

    /** The features of plan, or null if they have not been computed since it changed. */
    private @Nullable Set<PlanFeature> features;

    private QueryPlanner(PlanNode root, PlanningContext context, Corrections corrections) {
        this(root, PlanningState.createState(context, root, corrections));
    }

    private QueryPlanner(PlanNode root, PlanningState state) {
        this.context = state.context();
        this.state = state;
        this.plan = root;
    }

    /**
     * Returns a plan whose root fragment emits one column per entry of resultColumns, in that order.
     *
     * @param resultColumns output columns of root; one may occur several times
     */
    public static PlannedQuery planQuery(PlanNode root, List<Column> resultColumns, PlanningContext context) {
        return planQuery(root, resultColumns, context, new Corrections()).getQuery();
    }

    static CheckedPlan planQuery(
            PlanNode root, List<Column> resultColumns, PlanningContext context, Corrections corrections) {
        return planQuery(root, resultColumns, PlanningState.createState(context, root, corrections));
    }

    static CheckedPlan planQuery(PlanNode root, List<Column> resultColumns, PlanningState state) {
        Set<Column> seenColumns = new HashSet<>();
        List<Column> outputs = Plans.mapList(
                resultColumns,
                column -> seenColumns.add(column)
                        ? column
                        : state.getAllocator().allocateColumn(column.name(), column.type()));
        return new QueryPlanner(new Project(root, outputs, List.copyOf(resultColumns)), state).createPlan();
    }

    /**
     * Returns the lines of EXPLAIN for a plan with a SecurityBarrier. The estimates, the file counts and even the shape
     * of the executed plan depend on rows that the user must not see.
     */
    public static List<String> explainWithoutData(PlanNode root, PlanningContext context) {
        QueryPlanner planner = new QueryPlanner(root, context, new Corrections());
        planner.runPhases(OptimizerPasses.DATA_INDEPENDENT);
        List<String> lines = new ArrayList<>(PlanPrinter.formatTree(planner.plan));
        SharedPlans sharedPlans = planner.state.sharedPlans();
        for (int sharedId : sharedPlans.listReadIds(planner.plan)) {
            lines.add("Fragment " + sharedId + ", output: shared");
            lines.addAll(PlanPrinter.formatTree(sharedPlans.getPlan(sharedId)));
        }
        return lines;
    }

    /** Returns the scans of root with their filters, which may have DeferredConditions, and the columns that it needs. No statistics or files affect them. */
    public static List<PlanNode.TableScan> listScansWithoutData(PlanNode root, PlanningContext context) {
        QueryPlanner planner = new QueryPlanner(root, context, new Corrections());
        planner.runPhases(OptimizerPasses.SOURCE_SCANS);
        SharedPlans sharedPlans = planner.state.sharedPlans();
        return Stream.concat(
                        Stream.of(planner.plan),
                        sharedPlans.listReadIds(planner.plan).stream().map(sharedPlans::getPlan))
                .flatMap(plan -> PlanTraversal.findNodes(plan, PlanNode.TableScan.class).stream())
                .toList();
    }

    /** Throws unless a rollup can store the result of root. */
    public static RollupDefinition defineRollup(PlanNode root, PlanningContext context) {
        QueryPlanner planner = new QueryPlanner(root, context, new Corrections());
        planner.runPhases(OptimizerPasses.PREPARATION);
        planner.runPhases(OptimizerPasses.ROLLUP_NORMALIZATION);
        return RollupDefinitions.deriveDefinition(planner.plan, context);
    }

    private CheckedPlan createPlan() {
        runPhases(OptimizerPasses.PREPARATION);
        hasRepeatedTable = context.isEnabled(OptionalRule.SHARE_SUBPLANS) && ShareEqualSubplans.scansTableTwice(plan);
        runPhases(OptimizerPasses.NORMALIZATION);
        runPhases(OptimizerPasses.JOIN_ORDERING);
        List<PlanNode.Join> orderedJoins = hasAnyFeature(List.of(PlanFeature.JOIN))
                ? VisibleJoins.listJoins(plan, state.sharedPlans())
                : List.of();
        runPhases(OptimizerPasses.OPTIMIZATION);
        Fragmenter fragmenter = new Fragmenter(state);
        PlanTemplate template = fragmenter.createTemplate(plan);
        PlannedQuery query = fragmenter.bindTemplate(template);
        List<KeyQuery> keyQueries = KeyQueryPlanner.planKeyQueries(plan, state);
        assert PlanValidator.validateFragments(query.plan());
        assert keyQueries.stream()
                .allMatch(keyQuery ->
                        PlanValidator.validateFragments(keyQuery.getQuery().plan()));
        return new CheckedPlan(template, query.withKeyQueries(keyQueries), plan, orderedJoins, state);
    }

    private void runPhases(List<Phase> phases) {
        for (Phase phase : phases) {
            if (isTriggered(phase.trigger())) {
                phase.passes().forEach(this::runPass);
            }
        }
    }

    private void runPass(Pass pass) {
        OptionalRule ruleSwitch = pass.ruleSwitch();
        if ((ruleSwitch == null || context.isEnabled(ruleSwitch))
                && (pass.features().isEmpty() || hasAnyFeature(pass.features()))) {
            context.checkCancellation();
            OptimizerRule rule = pass.ruleFactory().apply(state);
            PlanNode original = plan;
            plan = rule.rewriteStatement(plan, state.sharedPlans());
            features = plan == original ? features : null;
            assert PlanValidator.validateRewrite(rule, original, plan, state.sharedPlans());
        }
    }

    private boolean isTriggered(Trigger trigger) {
        return switch (trigger) {
            case ALWAYS -> true;
            case REPEATED_TABLE -> hasRepeatedTable;
            case NO_REPEATED_TABLE -> !hasRepeatedTable;
            case SUBQUERY -> hasAnyFeature(List.of(PlanFeature.SUBQUERY));
            case EXPAND -> hasAnyFeature(List.of(PlanFeature.EXPAND));
            case JOIN_OR_BARRIER -> hasAnyFeature(List.of(PlanFeature.JOIN, PlanFeature.BARRIER));
            case JOIN_OR_EXPAND -> hasAnyFeature(List.of(PlanFeature.JOIN, PlanFeature.EXPAND));
        };
    }

    private boolean hasAnyFeature(List<PlanFeature> candidates) {
        features = features == null ? PlanFeature.findFeatures(plan) : features;
        return !Collections.disjoint(features, candidates);
    }
}
