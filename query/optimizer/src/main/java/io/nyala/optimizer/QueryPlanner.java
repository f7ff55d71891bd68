package io.nyala.optimizer;

import io.nyala.function.EvaluationContext;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.estimate.PlanCost;
import io.nyala.optimizer.fragment.Fragmenter;
import io.nyala.optimizer.join.ChooseBuildSides;
import io.nyala.optimizer.join.ExtractJoinKeys;
import io.nyala.optimizer.join.ReorderJoins;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.rule.AggregateEagerly;
import io.nyala.optimizer.rule.InferPredicates;
import io.nyala.optimizer.rule.InheritInputOrder;
import io.nyala.optimizer.rule.MergeProjections;
import io.nyala.optimizer.rule.PruneColumns;
import io.nyala.optimizer.rule.PushLimits;
import io.nyala.optimizer.rule.PushPredicates;
import io.nyala.optimizer.rule.RemoveRedundantOperators;
import io.nyala.optimizer.rule.RemoveUnusedSorts;
import io.nyala.optimizer.rule.SimplifyExpressions;
import io.nyala.optimizer.rule.SimplifyOuterJoins;
import io.nyala.optimizer.rule.SplitDistinctAggregates;
import io.nyala.optimizer.subquery.DecorrelateSubqueries;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanTraversal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Turns the analyzer's plan into fragments. docs/planning.md describes the passes. */
public final class QueryPlanner {
    private final PlanningContext context;
    private final EvaluationContext evaluationContext;
    private final PartitionPruner pruner;
    private final CardinalityEstimator estimator;
    private final CostModel costModel;
    private final PlanCost planCost;
    private PlanNode plan;

    private QueryPlanner(PlanNode root, PlanningContext context) {
        this.plan = root;
        this.context = context;
        this.evaluationContext = context.evaluationContext();
        this.pruner = new PartitionPruner(context);
        this.estimator = new CardinalityEstimator(pruner);
        this.costModel = new CostModel(context);
        this.planCost = new PlanCost(estimator, costModel, pruner);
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
        plan = PruneColumns.rewritePlan(InheritInputOrder.rewritePlan(plan));
        applyRule(OptionalRule.SIMPLIFY_EXPRESSIONS, root -> SimplifyExpressions.rewritePlan(root, evaluationContext));
        // This precedes decorrelation, which may copy an outer query and must not copy it as a cross product.
        pushPredicates();
        if (PlanTraversal.containsNode(plan, DependentJoin.class::isInstance)) {
            plan = new DecorrelateSubqueries(context).rewritePlan(plan);
            applyRule(
                    OptionalRule.SIMPLIFY_EXPRESSIONS,
                    root -> SimplifyExpressions.rewritePlan(root, evaluationContext));
            pushPredicates();
        }
        boolean hasJoins = PlanTraversal.containsNode(plan, Join.class::isInstance);
        if (hasJoins) {
            applyRule(OptionalRule.PUSH_PREDICATES, SimplifyOuterJoins::rewritePlan);
            pushPredicates();
            applyRule(OptionalRule.INFER_PREDICATES, new InferPredicates(evaluationContext)::rewritePlan);
        }
        plan = RemoveUnusedSorts.rewritePlan(plan);
        applyRule(OptionalRule.REMOVE_REDUNDANT_OPERATORS, new RemoveRedundantOperators(pruner)::rewritePlan);
        applyRule(OptionalRule.SPLIT_DISTINCT_AGGREGATES, new SplitDistinctAggregates(context)::rewritePlan);
        if (hasJoins) {
            planJoins();
        }
        applyRule(OptionalRule.PUSH_LIMITS, PushLimits::rewritePlan);
        plan = MergeProjections.rewritePlan(PruneColumns.rewritePlan(plan));
        return new Fragmenter(context, pruner, estimator, costModel, planCost).createFragments(plan);
    }

    private void planJoins() {
        plan = PruneColumns.rewritePlan(plan);
        applyRule(OptionalRule.REORDER_JOINS, new ReorderJoins(estimator, costModel)::rewritePlan);
        plan = PruneColumns.rewritePlan(ExtractJoinKeys.rewritePlan(plan, context.columnAllocator()));
        applyRule(OptionalRule.AGGREGATE_EAGERLY, new AggregateEagerly(context, estimator, planCost)::rewritePlan);
        applyRule(OptionalRule.CHOOSE_BUILD_SIDES, root -> ChooseBuildSides.rewritePlan(root, estimator, costModel));
    }

    private void pushPredicates() {
        applyRule(OptionalRule.PUSH_PREDICATES, new PushPredicates(evaluationContext)::rewritePlan);
    }

    private void applyRule(OptionalRule rule, UnaryOperator<PlanNode> rewriter) {
        if (context.isEnabled(rule)) {
            plan = rewriter.apply(plan);
        }
    }
}
