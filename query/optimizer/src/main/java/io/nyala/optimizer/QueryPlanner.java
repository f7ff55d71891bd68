package io.nyala.optimizer;

import io.nyala.function.EvaluationContext;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.fragment.Fragmenter;
import io.nyala.optimizer.join.ChooseBuildSides;
import io.nyala.optimizer.join.DeduplicateBuildSides;
import io.nyala.optimizer.join.ExtractJoinKeys;
import io.nyala.optimizer.join.ReduceProbeSides;
import io.nyala.optimizer.join.ReorderJoins;
import io.nyala.optimizer.numeric.SplitNumericScales;
import io.nyala.optimizer.partition.FoldPartitionExtremes;
import io.nyala.optimizer.rule.AggregateEagerly;
import io.nyala.optimizer.rule.CascadeGroupingSets;
import io.nyala.optimizer.rule.FilterRanksEarly;
import io.nyala.optimizer.rule.InferPredicates;
import io.nyala.optimizer.rule.InheritInputOrder;
import io.nyala.optimizer.rule.MergeProjections;
import io.nyala.optimizer.rule.ProjectBelowExpand;
import io.nyala.optimizer.rule.PruneColumns;
import io.nyala.optimizer.rule.PushLimits;
import io.nyala.optimizer.rule.PushPredicates;
import io.nyala.optimizer.rule.RemoveRedundantKeys;
import io.nyala.optimizer.rule.RemoveRedundantOperators;
import io.nyala.optimizer.rule.RemoveUnusedSorts;
import io.nyala.optimizer.rule.SimplifyExpressions;
import io.nyala.optimizer.rule.SimplifyOuterJoins;
import io.nyala.optimizer.rule.SplitDistinctAggregates;
import io.nyala.optimizer.share.FilterSharedPlans;
import io.nyala.optimizer.share.InlineSharedPlans;
import io.nyala.optimizer.share.SeparateRepeatedPlans;
import io.nyala.optimizer.share.ShareEqualSubplans;
import io.nyala.optimizer.subquery.DecorrelateSubqueries;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanTraversal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Turns the analyzer's plan into fragments. docs/planning.md describes the passes. */
public final class QueryPlanner {
    private final PlanningContext context;
    private final PlanningState state;
    private final SharedPlans sharedPlans;
    private final ShareEqualSubplans sharingRule;
    private PlanNode plan;

    private QueryPlanner(Project root, PlanningContext context) {
        this.context = context;
        this.state = PlanningState.createState(context);
        this.sharedPlans = state.sharedPlans();
        this.sharingRule = new ShareEqualSubplans(sharedPlans);
        this.plan = new SeparateRepeatedPlans(sharedPlans, context.columnAllocator())
                .rewritePlan(
                        context.isEnabled(OptionalRule.SPLIT_NUMERIC_SCALES)
                                ? SplitNumericScales.rewritePlan(root, context.columnAllocator())
                                : root);
    }

    /**
     * Returns a plan whose root fragment emits one column per entry of resultColumns, in that order.
     *
     * @param resultColumns output columns of root; one may occur several times
     */
    public static PlannedQuery planQuery(PlanNode root, List<Column> resultColumns, PlanningContext context) {
        Set<Column> seenColumns = new HashSet<>();
        List<Column> outputs = Plans.mapList(
                resultColumns,
                column -> seenColumns.add(column)
                        ? column
                        : context.columnAllocator().allocateColumn(column.name(), column.type()));
        return new QueryPlanner(new Project(root, outputs, List.copyOf(resultColumns)), context).createPlan();
    }

    private PlannedQuery createPlan() {
        applyRule(PruneColumns::fixRecursionColumns);
        applyRule(InheritInputOrder::rewritePlan);
        boolean maySharePlans =
                context.isEnabled(OptionalRule.SHARE_SUBPLANS) && ShareEqualSubplans.scansTableTwice(plan);
        if (!maySharePlans) {
            pruneColumns();
        }
        normalizePlan();
        if (maySharePlans) {
            plan = sharingRule.rewritePlan(plan);
        }
        if (maySharePlans || containsNode(Join.class) || containsNode(Expand.class)) {
            pruneColumns();
            applyRule(this::orderJoins);
        }
        applyRule(OptionalRule.SPLIT_DISTINCT_AGGREGATES, new SplitDistinctAggregates(state)::rewritePlan);
        if (containsNode(Join.class) || containsNode(Expand.class)) {
            applyRule(OptionalRule.CASCADE_GROUPING_SETS, new CascadeGroupingSets(state)::rewritePlan);
            applyRule(
                    OptionalRule.AGGREGATE_EAGERLY,
                    new AggregateEagerly(context, state.estimator(), state.planCost())::rewritePlan);
            applyRule(OptionalRule.CHOOSE_BUILD_SIDES, new ChooseBuildSides(state)::rewritePlan);
            applyRule(OptionalRule.DEDUPLICATE_BUILD_SIDES, root -> DeduplicateBuildSides.rewritePlan(root, state));
        }
        applyRule(OptionalRule.PUSH_LIMITS, PushLimits::rewritePlan);
        pruneColumns();
        applyRule(MergeProjections::rewritePlan);
        applyRule(OptionalRule.FILTER_RANKS_EARLY, root -> FilterRanksEarly.rewritePlan(root, state));
        applyRule(OptionalRule.REDUCE_PROBE_SIDES, new ReduceProbeSides(state)::rewritePlan);
        return new Fragmenter(state).createFragments(plan);
    }

    /** Applies the rules that need no estimates. */
    private void normalizePlan() {
        EvaluationContext evaluationContext = context.evaluationContext();
        UnaryOperator<PlanNode> simplifyExpressions = root -> SimplifyExpressions.rewritePlan(root, evaluationContext);
        UnaryOperator<PlanNode> pushPredicates = new PushPredicates(evaluationContext)::rewritePlan;
        if (containsNode(Expand.class)) {
            applyRule(
                    OptionalRule.AGGREGATE_BEFORE_EXPAND,
                    new ProjectBelowExpand(context.columnAllocator())::rewritePlan);
        }
        applyRule(OptionalRule.SIMPLIFY_EXPRESSIONS, simplifyExpressions);
        // This precedes decorrelation, which may copy an outer query and must not copy it as a cross product.
        applyRule(OptionalRule.PUSH_PREDICATES, pushPredicates);
        applyRule(OptionalRule.PRUNE_PARTITIONS, root -> FoldPartitionExtremes.rewritePlan(root, state.pruner()));
        if (containsNode(DependentJoin.class)) {
            applyRule(new DecorrelateSubqueries(context, sharedPlans)::rewritePlan);
            applyRule(OptionalRule.SIMPLIFY_EXPRESSIONS, simplifyExpressions);
            applyRule(OptionalRule.PUSH_PREDICATES, pushPredicates);
        }
        if (containsNode(Join.class) || containsNode(SecurityBarrier.class)) {
            applyRule(OptionalRule.PUSH_PREDICATES, new SimplifyOuterJoins(evaluationContext)::rewritePlan);
            applyRule(OptionalRule.PUSH_PREDICATES, pushPredicates);
            if (context.isEnabled(OptionalRule.PUSH_PREDICATES)) {
                FilterSharedPlans.rewritePlans(
                        plan, sharedPlans, root -> pushPredicates.apply(simplifyExpressions.apply(root)));
            }
            applyRule(OptionalRule.INFER_PREDICATES, new InferPredicates(evaluationContext)::rewritePlan);
        }
        applyRule(RemoveUnusedSorts::rewritePlan);
        applyRule(OptionalRule.REMOVE_REDUNDANT_OPERATORS, new RemoveRedundantOperators(state.pruner())::rewritePlan);
        applyRule(OptionalRule.REMOVE_REDUNDANT_KEYS, RemoveRedundantKeys::rewritePlan);
    }

    /** Orders the joins of one tree. Those of the shared plans that it reads are already ordered. */
    private PlanNode orderJoins(PlanNode original) {
        PlanNode root = original;
        if (context.isEnabled(OptionalRule.CHECK_BENEFITS)) {
            root = new InlineSharedPlans(state, sharingRule::isOptional).rewritePlan(root);
        }
        if (context.isEnabled(OptionalRule.REORDER_JOINS)) {
            root = new ReorderJoins(state.estimator(), state.costModel()).rewritePlan(root);
        }
        return PruneColumns.rewritePlan(ExtractJoinKeys.rewritePlan(root, context.columnAllocator()));
    }

    private void pruneColumns() {
        plan = PruneColumns.rewritePlans(plan, sharedPlans);
    }

    private boolean containsNode(Class<? extends PlanNode> nodeClass) {
        return PlanTraversal.containsNode(plan, node -> nodeClass.isInstance(node) || node instanceof SharedScan);
    }

    private void applyRule(OptionalRule rule, UnaryOperator<PlanNode> rewriter) {
        if (context.isEnabled(rule)) {
            applyRule(rewriter);
        }
    }

    private void applyRule(UnaryOperator<PlanNode> rewriter) {
        plan = sharedPlans.rewritePlans(plan, rewriter);
    }
}
