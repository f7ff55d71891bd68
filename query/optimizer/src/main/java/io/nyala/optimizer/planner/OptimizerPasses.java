package io.nyala.optimizer.planner;

import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.join.ChooseBuildSides;
import io.nyala.optimizer.join.DeduplicateBuildSides;
import io.nyala.optimizer.join.ReduceAsofInputs;
import io.nyala.optimizer.join.ReduceProbeSides;
import io.nyala.optimizer.nested.InlineUnnestSubqueries;
import io.nyala.optimizer.nested.PushFields;
import io.nyala.optimizer.numeric.NarrowRoundedKeys;
import io.nyala.optimizer.numeric.PrecomputeJoinOperands;
import io.nyala.optimizer.numeric.SplitNumericScales;
import io.nyala.optimizer.partition.FoldExtremes;
import io.nyala.optimizer.partition.PruneTopFiles;
import io.nyala.optimizer.rollup.UseRollups;
import io.nyala.optimizer.rule.AggregateEagerly;
import io.nyala.optimizer.rule.CascadeGroupingSets;
import io.nyala.optimizer.rule.FactorSums;
import io.nyala.optimizer.rule.FilterRanksEarly;
import io.nyala.optimizer.rule.FixRecursionColumns;
import io.nyala.optimizer.rule.InferPredicates;
import io.nyala.optimizer.rule.InheritInputOrder;
import io.nyala.optimizer.rule.JoinWindowTotals;
import io.nyala.optimizer.rule.MergePercentiles;
import io.nyala.optimizer.rule.MergeProjections;
import io.nyala.optimizer.rule.ProjectBelowExpand;
import io.nyala.optimizer.rule.PruneColumns;
import io.nyala.optimizer.rule.PushLimits;
import io.nyala.optimizer.rule.PushPredicates;
import io.nyala.optimizer.rule.RemoveRedundantKeys;
import io.nyala.optimizer.rule.RemoveRedundantOperators;
import io.nyala.optimizer.rule.RemoveUnusedSorts;
import io.nyala.optimizer.rule.RestrictBarrierPruning;
import io.nyala.optimizer.rule.RestrictHiddenScans;
import io.nyala.optimizer.rule.SimplifyExpressions;
import io.nyala.optimizer.rule.SimplifyOuterJoins;
import io.nyala.optimizer.rule.SplitDistinctAggregates;
import io.nyala.optimizer.share.FilterSharedPlans;
import io.nyala.optimizer.share.SeparateRepeatedPlans;
import io.nyala.optimizer.share.ShareEqualSubplans;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.subquery.BalanceScalarSubqueries;
import io.nyala.optimizer.subquery.CorrelateVolatileCalls;
import io.nyala.optimizer.subquery.DecorrelateSubqueries;
import io.nyala.optimizer.tree.DeferredConditions;
import io.nyala.optimizer.tree.OptimizerRule;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The order of the rules. docs/planning.md describes each of them. */
final class OptimizerPasses {
    /**
     * @param ruleSwitch null for a rule that cannot be disabled
     * @param features if there are any, the pass runs only on a plan that has one of them
     */
    record Pass(
            @Nullable OptionalRule ruleSwitch,
            Function<PlanningState, OptimizerRule> ruleFactory,
            List<PlanFeature> features) {
        Pass requireAny(PlanFeature... requiredFeatures) {
            return new Pass(ruleSwitch, ruleFactory, List.of(requiredFeatures));
        }
    }

    /** What a plan must contain for a phase to run. */
    enum Trigger {
        ALWAYS,
        /** Two scans of one table in the analyzer's plan, if subplans may be shared. */
        REPEATED_TABLE,
        NO_REPEATED_TABLE,
        SUBQUERY,
        EXPAND,
        JOIN_OR_BARRIER,
        JOIN_OR_EXPAND
    }

    /** The trigger is tested once, before the first pass. */
    record Phase(Trigger trigger, List<Pass> passes) {}

    private static final Pass PRUNE_COLUMNS = runAlways(_ -> new PruneColumns());
    private static final Pass SIMPLIFY_EXPRESSIONS = runIfEnabled(
            OptionalRule.SIMPLIFY_EXPRESSIONS, state -> new SimplifyExpressions(state.getEvaluationContext()));
    private static final Pass PUSH_PREDICATES =
            runIfEnabled(OptionalRule.PUSH_PREDICATES, state -> new PushPredicates(state.getEvaluationContext()));
    private static final Pass INFER_PREDICATES =
            runIfEnabled(OptionalRule.INFER_PREDICATES, state -> new InferPredicates(state.getEvaluationContext()));
    private static final Pass RESTRICT_BARRIER_PRUNING = runAlways(
                    state -> new RestrictBarrierPruning(state.pruner()::selectsWholeFiles))
            .requireAny(PlanFeature.BARRIER);
    private static final Pass SEPARATE_REPEATED_PLANS =
            runAlways(state -> new SeparateRepeatedPlans(state.sharedPlans(), state.getAllocator()));
    private static final Pass PUSH_FIELDS =
            runIfEnabled(OptionalRule.PUSH_FIELDS, state -> new PushFields(state.getAllocator()));
    private static final Pass MERGE_PROJECTIONS = runAlways(_ -> new MergeProjections());

    /** Turns the analyzer's graph into trees. The other passes need trees. */
    static final List<Phase> PREPARATION = List.of(createPhase(
            Trigger.ALWAYS,
            runIfEnabled(OptionalRule.SPLIT_NUMERIC_SCALES, state -> new SplitNumericScales(state.context())),
            SEPARATE_REPEATED_PLANS,
            runAlways(_ -> new FixRecursionColumns()).requireAny(PlanFeature.RECURSION),
            runAlways(_ -> new CorrelateVolatileCalls()).requireAny(PlanFeature.SUBQUERY),
            runAlways(state -> new InheritInputOrder(state.getAllocator()))));

    /** The rules that need no estimates. */
    static final List<Phase> NORMALIZATION = List.of(
            createPhase(
                    Trigger.SUBQUERY,
                    runIfEnabled(OptionalRule.SIMPLIFY_SUBQUERIES, _ -> new BalanceScalarSubqueries())),
            // Copies of a subplan must keep equal columns until they are shared.
            createPhase(Trigger.NO_REPEATED_TABLE, PRUNE_COLUMNS),
            createPhase(
                    Trigger.EXPAND,
                    runIfEnabled(
                            OptionalRule.AGGREGATE_BEFORE_EXPAND,
                            state -> new ProjectBelowExpand(state.getAllocator()))),
            // Decorrelation may copy an outer query, and must not copy it as a cross product.
            createPhase(
                    Trigger.ALWAYS,
                    SIMPLIFY_EXPRESSIONS,
                    PUSH_PREDICATES,
                    RESTRICT_BARRIER_PRUNING,
                    runAlways(state -> new RestrictHiddenScans(state.pruner(), state.sharedPlans()))
                            .requireAny(PlanFeature.BARRIER),
                    runIfEnabled(OptionalRule.PRUNE_PARTITIONS, state -> new FoldExtremes(state.pruner()))
                            .requireAny(PlanFeature.AGGREGATE_WITHOUT_KEYS)),
            createPhase(
                    Trigger.SUBQUERY,
                    runIfEnabled(
                            OptionalRule.SIMPLIFY_SUBQUERIES,
                            state -> new InlineUnnestSubqueries(state.getAllocator())),
                    PUSH_FIELDS,
                    runAlways(state -> new DecorrelateSubqueries(state.context(), state.sharedPlans())),
                    SIMPLIFY_EXPRESSIONS,
                    PUSH_PREDICATES),
            createPhase(
                    Trigger.JOIN_OR_BARRIER,
                    runIfEnabled(
                                    OptionalRule.PUSH_PREDICATES,
                                    state -> new SimplifyOuterJoins(state.getEvaluationContext()))
                            .requireAny(PlanFeature.NON_INNER_JOIN),
                    PUSH_PREDICATES,
                    runIfEnabled(
                                    OptionalRule.PUSH_PREDICATES,
                                    state -> new FilterSharedPlans(state.sharedPlans(), state.getEvaluationContext()))
                            .requireAny(PlanFeature.SHARED_SCAN),
                    INFER_PREDICATES),
            createPhase(
                    Trigger.ALWAYS,
                    runAlways(_ -> new RemoveUnusedSorts()).requireAny(PlanFeature.SORT),
                    // Before any rule that changes the calls or the keys of an aggregate.
                    runAlways(UseRollups::new),
                    runIfEnabled(OptionalRule.FACTOR_SUMS, state -> new FactorSums(state.getAllocator())),
                    runIfEnabled(OptionalRule.MERGE_PERCENTILES, state -> new MergePercentiles(state.getAllocator())),
                    runIfEnabled(
                            OptionalRule.REMOVE_REDUNDANT_OPERATORS,
                            state -> new RemoveRedundantOperators(state.pruner())),
                    runIfEnabled(OptionalRule.REMOVE_REDUNDANT_KEYS, _ -> new RemoveRedundantKeys()),
                    runIfEnabled(
                            OptionalRule.SPLIT_NUMERIC_SCALES, state -> new NarrowRoundedKeys(state.getAllocator())),
                    PUSH_FIELDS));

    /** The first rules that choose by estimates. */
    static final List<Phase> JOIN_ORDERING = List.of(
            createPhase(Trigger.REPEATED_TABLE, runAlways(ShareEqualSubplans::new)),
            createPhase(
                    Trigger.ALWAYS,
                    runIfEnabled(OptionalRule.JOIN_WINDOW_TOTALS, JoinWindowTotals::new)
                            .requireAny(PlanFeature.WINDOW)),
            createPhase(Trigger.JOIN_OR_EXPAND, PRUNE_COLUMNS, runAlways(PlanJoins::new)));

    /** The other rules that choose by estimates. */
    static final List<Phase> OPTIMIZATION = List.of(
            createPhase(
                    Trigger.ALWAYS,
                    runIfEnabled(OptionalRule.SPLIT_DISTINCT_AGGREGATES, SplitDistinctAggregates::new)
                            .requireAny(PlanFeature.DISTINCT_CALL)),
            createPhase(
                    Trigger.JOIN_OR_EXPAND,
                    runIfEnabled(OptionalRule.CASCADE_GROUPING_SETS, CascadeGroupingSets::new)
                            .requireAny(PlanFeature.EXPAND),
                    runIfEnabled(OptionalRule.AGGREGATE_EAGERLY, AggregateEagerly::new),
                    runIfEnabled(OptionalRule.CHOOSE_BUILD_SIDES, ChooseBuildSides::new),
                    runIfEnabled(OptionalRule.DEDUPLICATE_BUILD_SIDES, DeduplicateBuildSides::new)
                            .requireAny(PlanFeature.NON_INNER_JOIN),
                    runIfEnabled(OptionalRule.REDUCE_ASOF_INPUTS, ReduceAsofInputs::new)
                            .requireAny(PlanFeature.NON_INNER_JOIN),
                    runIfEnabled(OptionalRule.PRECOMPUTE_JOIN_OPERANDS, PrecomputeJoinOperands::new)),
            createPhase(
                    Trigger.ALWAYS,
                    runIfEnabled(OptionalRule.PUSH_LIMITS, state -> new PushLimits(state.context()))
                            .requireAny(PlanFeature.LIMIT),
                    runIfEnabled(OptionalRule.PRUNE_PARTITIONS, state -> new PruneTopFiles(state.pruner()))
                            .requireAny(PlanFeature.TOP_N),
                    PRUNE_COLUMNS,
                    MERGE_PROJECTIONS,
                    runIfEnabled(OptionalRule.FILTER_RANKS_EARLY, FilterRanksEarly::new)
                            .requireAny(PlanFeature.FILTER, PlanFeature.TOP_N),
                    // Last, because it assigns estimates to node objects, and a rebuilt node would lose its estimate.
                    runIfEnabled(OptionalRule.REDUCE_PROBE_SIDES, ReduceProbeSides::new)
                            .requireAny(PlanFeature.JOIN)));

    /** Rules that read neither statistics nor file lists, for an EXPLAIN that must reveal nothing about the data. */
    static final List<Phase> DATA_INDEPENDENT = createDataIndependentPhases(
            RESTRICT_BARRIER_PRUNING, INFER_PREDICATES, runAlways(_ -> DeferredConditions::unwrapScans));

    /** Like DATA_INDEPENDENT, but each scan that emits no hidden row gets the reader's conditions, as DeferredConditions. */
    static final List<Phase> SOURCE_SCANS =
            createDataIndependentPhases(runAlways(_ -> new RestrictBarrierPruning(_ -> true)), INFER_PREDICATES);

    /** After PREPARATION, gives the expressions of a rollup's query the form that those of other queries have in UseRollups. */
    static final List<Phase> ROLLUP_NORMALIZATION =
            List.of(createPhase(Trigger.ALWAYS, PRUNE_COLUMNS, SIMPLIFY_EXPRESSIONS, PUSH_PREDICATES));

    private OptimizerPasses() {}

    private static List<Phase> createDataIndependentPhases(Pass... inferencePasses) {
        return List.of(
                createPhase(Trigger.ALWAYS, SEPARATE_REPEATED_PLANS, SIMPLIFY_EXPRESSIONS, PUSH_PREDICATES),
                createPhase(Trigger.ALWAYS, inferencePasses),
                createPhase(Trigger.ALWAYS, PRUNE_COLUMNS, MERGE_PROJECTIONS));
    }

    private static Phase createPhase(Trigger trigger, Pass... passes) {
        return new Phase(trigger, List.of(passes));
    }

    private static Pass runAlways(Function<PlanningState, OptimizerRule> ruleFactory) {
        return new Pass(null, ruleFactory, List.of());
    }

    private static Pass runIfEnabled(OptionalRule ruleSwitch, Function<PlanningState, OptimizerRule> ruleFactory) {
        return new Pass(ruleSwitch, ruleFactory, List.of());
    }
}
