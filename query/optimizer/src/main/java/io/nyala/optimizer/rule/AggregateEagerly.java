package io.nyala.optimizer.rule;

import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.estimate.PlanCost;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.AggregateCalls;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanTraversal;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Aggregates one input of a join tree before it is joined, if that is clearly cheaper (Yan and Larson, "Eager
 * Aggregation and Lazy Aggregation"). The lower aggregate groups by every column of that input that is used above it,
 * so the joins repeat or drop whole groups, and the original aggregate combines their results.
 */
public final class AggregateEagerly implements OptimizerRule {
    /** The costs ignore runtime filters, which favor the original plan, so a rewrite must save more than noise. */
    private static final double MAX_COST_RATIO = 0.75;

    /** The search would take about as long as a rewrite of a cheaper plan can save. */
    private static final double MIN_PLAN_NANOS = 5e6;

    /** A lower aggregate is considered only if it keeps at most this share of its input rows. */
    private static final double MAX_GROUP_SHARE = 0.5;

    /** Each position costs time in proportion to its depth, and nested projections can double an argument at each level. */
    private static final int MAX_DEPTH = 64;

    private static final int MAX_ARGUMENT_NODE_COUNT = 1000;

    private final PlanningContext context;
    private final CardinalityEstimator estimator;
    private final PlanCost planCost;

    public AggregateEagerly(PlanningState state) {
        this.context = state.context();
        this.estimator = state.estimator();
        this.planCost = state.planCost();
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(
                root,
                node -> node instanceof Aggregate aggregate
                                && !aggregate.calls().isEmpty()
                                && aggregate.calls().stream().allMatch(AggregateRollup::canRollUp)
                        ? new Search(aggregate).findBestPlan()
                        : node);
    }

    /**
     * A position below the aggregate.
     *
     * @param path the nodes from the aggregate's input down to the position
     * @param keys the outputs of the position that the aggregate's keys and the joins above it use
     * @param arguments the value of each argument of the aggregate, in terms of those outputs
     */
    private record Position(List<PlanNode> path, Set<Column> keys, Map<Column, Expression> arguments) {
        Position moveToInput(PlanNode input, Set<Column> usedColumns, Map<Column, Expression> newArguments) {
            Set<Column> inputKeys =
                    new LinkedHashSet<>(Plans.filterList(input.getOutputColumns(), usedColumns::contains));
            return new Position(Plans.concatenate(path, List.of(input)), inputKeys, newArguments);
        }
    }

    private final class Search {
        private final Aggregate aggregate;
        private PlanNode bestPlan;
        private double bestSaving;

        Search(Aggregate aggregate) {
            this.aggregate = aggregate;
            this.bestPlan = aggregate;
        }

        PlanNode findBestPlan() {
            if (!context.acceptsRewrite(planCost.estimatePlan(aggregate) >= MIN_PLAN_NANOS)) {
                return aggregate;
            }
            Set<Column> arguments = AggregateCalls.getInputColumns(aggregate.calls());
            visitPosition(new Position(
                    List.of(aggregate.input()),
                    new LinkedHashSet<>(aggregate.keys()),
                    Plans.createPassThrough(arguments)));
            return bestPlan;
        }

        private void visitPosition(Position position) {
            PlanNode node = position.path.getLast();
            context.checkCancellation();
            if (position.path.size() > MAX_DEPTH
                    || position.arguments.values().stream()
                            .anyMatch(value -> Expressions.countNodes(value) > MAX_ARGUMENT_NODE_COUNT)
                    || NodeExpressions.containsExpression(node, FunctionRegistry::isVolatile)) {
                return;
            }
            if (node instanceof Project project) {
                Map<Column, Expression> assignments = Plans.getAssignments(project);
                Map<Column, Expression> arguments = new LinkedHashMap<>(position.arguments);
                arguments.replaceAll((_, value) -> Expressions.replaceColumns(value, assignments));
                Set<Column> usedColumns = new HashSet<>();
                position.keys.forEach(
                        key -> Expressions.collectColumns(requireNonNull(assignments.get(key)), usedColumns));
                visitPosition(position.moveToInput(project.input(), usedColumns, arguments));
            } else if (node instanceof Join join) {
                Set<Column> usedColumns = new HashSet<>(position.keys);
                NodeExpressions.collectUsedColumns(join, usedColumns);
                for (PlanNode input : join.getInputs()) {
                    if (canAggregateInput(join, input, position.arguments.values())) {
                        Position inputPosition = position.moveToInput(input, usedColumns, position.arguments);
                        considerPosition(inputPosition);
                        visitPosition(inputPosition);
                    }
                }
            }
        }

        private boolean canAggregateInput(Join join, PlanNode input, Collection<Expression> arguments) {
            Set<Column> columns = Plans.getOutputSet(input);
            if (!arguments.stream()
                    .allMatch(value -> Predicates.usesOnly(value, columns) && !Predicates.needsGuard(value))) {
                return false;
            }
            if (input == join.left() || join.kind() == JoinKind.INNER) {
                return Plans.isLeftDriven(join.kind());
            }
            // A NULL-extended row must add nothing to any call, as its NULL lower results do.
            return join.kind() == JoinKind.LEFT
                    && aggregate.calls().stream()
                            .noneMatch(call -> call.arguments().isEmpty())
                    && arguments.stream()
                            .noneMatch(
                                    value -> Predicates.getStrictColumns(value).isEmpty());
        }

        private void considerPosition(Position position) {
            PlanNode input = position.path.getLast();
            Estimate estimate = estimator.estimateNode(input);
            List<Column> keys = List.copyOf(position.keys);
            // Without keys, the lower aggregate would turn an empty input into a row. Equal values of inexact types can
            // differ.
            if (keys.isEmpty()
                    || !keys.stream().allMatch(key -> Predicates.hasExactEquality(key.type()))
                    || !context.acceptsRewrite(estimate.columns().estimateGroupCount(keys, estimate.rowCount())
                            <= MAX_GROUP_SHARE * estimate.rowCount())) {
                return;
            }
            PlanNode plan = createPlan(position, keys);
            double inputCost = planCost.estimatePlan(input);
            double saving = MAX_COST_RATIO * (planCost.estimatePlan(aggregate) - inputCost)
                    - (planCost.estimatePlan(plan) - inputCost);
            if (context.acceptsRewrite(saving > bestSaving)) {
                bestPlan = plan;
                bestSaving = saving;
            }
        }

        private PlanNode createPlan(Position position, List<Column> keys) {
            AggregateRollup rollup = new AggregateRollup(aggregate.calls(), context);
            Map<Column, Expression> assignments = Plans.createPassThrough(keys);
            Map<Column, Column> argumentColumns = new HashMap<>();
            position.arguments.forEach((argument, value) -> {
                Column column = Plans.assignColumn(value, assignments, context.columnAllocator());
                assignments.putIfAbsent(column, column);
                argumentColumns.put(argument, column);
            });
            List<AggregateCall> calls =
                    Plans.mapList(rollup.getLowerCalls(), new ColumnRenamer(argumentColumns)::renameAggregateCall);
            List<Column> results = rollup.getLowerOutputs();
            PlanNode plan = new Aggregate(
                    Plans.createProject(position.path.getLast(), assignments), keys, calls, AggregateStep.SINGLE);
            for (int index = position.path.size() - 2; index >= 0; index--) {
                plan = replaceInput(position.path.get(index), position.path.get(index + 1), plan, results);
            }
            return rollup.finishResults(
                    rollup.combineResults(plan, results, aggregate.keys(), List.of()), aggregate.getOutputColumns());
        }
    }

    /** Rebuilds a Join or Project on newInput, which has results and lacks the columns that only arguments used. */
    private static PlanNode replaceInput(PlanNode node, PlanNode oldInput, PlanNode newInput, List<Column> results) {
        if (node instanceof Project project) {
            Set<Column> available = Plans.getOutputSet(newInput);
            Map<Column, Expression> assignments = Plans.getAssignments(project);
            assignments.values().removeIf(value -> !Predicates.usesOnly(value, available));
            assignments.putAll(Plans.createPassThrough(results));
            return Plans.createProject(newInput, assignments);
        }
        return PlanTraversal.rewriteInputs(node, input -> input == oldInput ? newInput : input);
    }
}
