package io.nyala.optimizer.fragment;

import static java.util.Objects.requireNonNull;

import io.nyala.function.FunctionRegistry;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.estimate.PlanCost;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.Fragment.Placement;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.TableWrite;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanNode.VirtualScan;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanNode.WorkTableScan;
import io.nyala.plan.PlanPrinter;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Splits an optimized plan into fragments. An operator runs where its input is, unless it needs rows to meet. */
public final class Fragmenter {
    /** An input of up to this size is processed on the coordinator, which saves a stage of messages. */
    private static final double MAX_GATHER_BYTES = 2 << 20;

    /** A writer needs this much data per partition before files from several nodes are large enough. */
    private static final double MIN_FILE_BYTES = 64 << 20;

    private final PlanningContext context;
    private final CardinalityEstimator estimator;
    private final FragmentBuilder builder;
    private final JoinDistributor joinDistributor;

    public Fragmenter(
            PlanningContext context,
            PartitionPruner pruner,
            CardinalityEstimator estimator,
            CostModel costModel,
            PlanCost planCost) {
        this.context = context;
        this.estimator = estimator;
        this.builder = new FragmentBuilder(context, pruner, costModel);
        this.joinDistributor = new JoinDistributor(
                context,
                this,
                builder,
                estimator,
                costModel,
                new ScanReplicator(context, pruner, estimator, planCost, builder));
    }

    public PlannedQuery createFragments(PlanNode root) {
        return builder.finishPlan(gatherPlan(root).branches().getFirst());
    }

    /** Every branch of the result emits the outputs of node, in their order. */
    Distribution distributePlan(PlanNode node) {
        return distributePlan(node, Long.MAX_VALUE);
    }

    Distribution gatherPlan(PlanNode node) {
        return builder.gatherRows(distributePlan(node), estimator.estimateNode(node));
    }

    boolean isSmall(double byteCount) {
        return byteCount <= MAX_GATHER_BYTES && context.isEnabled(OptionalRule.GATHER_SMALL_INPUTS);
    }

    /** @param readRowCount the number of rows after which the consumer stops reading */
    private Distribution distributePlan(PlanNode node, long readRowCount) {
        Distribution distribution = switch (node) {
            case TableScan scan -> Distribution.createUnpartitioned(builder.createScan(scan, false, readRowCount));
            case Unary unary
            when NodeExpressions.containsExpression(unary, FunctionRegistry::requiresCoordinator) ->
                gatherPlan(unary.input()).addOperator(unary);
            case Project project -> distributeProject(project, readRowCount);
            case Unary unary -> distributeUnary(unary);
            case Join join -> joinDistributor.distributeJoin(join);
            case UnionAll union -> distributeUnion(union);
            case RecursiveUnion _ ->
                Distribution.createUnpartitioned(Branch.createOnCoordinator(PlanTraversal.rewriteInputs(
                        node, input -> gatherPlan(input).branches().getFirst().node())));
            case Values _, VirtualScan _, WorkTableScan _ ->
                Distribution.createUnpartitioned(Branch.createOnCoordinator(node));
            case DependentJoin _, RemoteSource _ ->
                throw new IllegalStateException("cannot fragment " + PlanPrinter.formatNode(node));
        };
        if (distribution.branches().size() == 1) {
            builder.recordRowCount(
                    distribution.branches().getFirst().node(),
                    estimator.estimateNode(node).rowCount());
        }
        return distribution;
    }

    private Distribution distributeProject(Project project, long readRowCount) {
        Distribution input = distributePlan(project.input(), readRowCount);
        if (project.outputs().equals(project.expressions())
                && project.outputs().equals(project.input().getOutputColumns())) {
            return input;
        }
        return input.addOperator(project).renamePartitioning(project.outputs(), List.of(project.expressions()));
    }

    private Distribution distributeUnary(Unary node) {
        return switch (node) {
            case Aggregate aggregate -> distributeAggregate(aggregate);
            case Expand expand ->
                distributePlan(expand.input())
                        .addOperator(expand)
                        .renamePartitioning(expand.outputs(), expand.projections());
            case Window window ->
                groupPlan(window.input(), window.partitionBy()).addOperator(window);
            case Sort sort -> gatherPlan(sort.input()).addOperator(sort);
            case TopN topN -> gatherFirstRows(topN, distributePlan(topN.input()), topN, topN.rowCount());
            case Limit limit
            when limit.rowCount() >= Long.MAX_VALUE - limit.offset() ->
                gatherPlan(limit.input()).addOperator(limit);
            case Limit limit -> {
                long readCount = limit.offset() + limit.rowCount();
                yield gatherFirstRows(
                        limit,
                        distributePlan(limit.input(), readCount),
                        new Limit(limit.input(), 0, readCount),
                        readCount);
            }
            case TableWrite write -> distributeWriteInput(write).addOperator(write);
            case Filter _, Unnest _, Project _ -> distributePlan(node.input()).addOperator(node);
        };
    }

    /** Applies partial, which keeps rowCount rows, on every node, and then node on the coordinator. */
    private Distribution gatherFirstRows(Unary node, Distribution input, Unary partial, long rowCount) {
        if (input.isOnCoordinator()) {
            return input.addOperator(node);
        }
        Estimate estimate = estimator.estimateNode(node.input());
        double partialRowCount = Math.min(estimate.rowCount(), (double) rowCount * input.getNodeCount());
        return builder.gatherRows(
                        input.addOperator(partial),
                        new Estimate(partialRowCount, estimate.rowBytes(), estimate.columns()))
                .addOperator(node);
    }

    private Distribution groupPlan(PlanNode node, List<Column> columns) {
        return groupRows(distributePlan(node), estimator.estimateNode(node), columns);
    }

    /** Brings the rows that agree in columns to the same node. */
    private Distribution groupRows(Distribution input, Estimate estimate, List<Column> columns) {
        if (input.isGroupedBy(columns)) {
            return input;
        }
        return columns.isEmpty() || isSmall(estimate.getTotalBytes())
                ? builder.gatherRows(input, estimate)
                : builder.shuffleRows(input, estimate, columns);
    }

    private Distribution distributeAggregate(Aggregate aggregate) {
        AggregateSteps steps = findStepsBelowExpand(aggregate);
        Distribution input = distributePlan(
                steps == null
                        ? aggregate.input()
                        : steps.localSteps().getFirst().input());
        Estimate inputEstimate = estimator.estimateNode(aggregate.input());
        if (steps == null) {
            if (input.isGroupedBy(aggregate.keys()) || !AggregateSteps.canSplit(aggregate)) {
                return groupRows(input, inputEstimate, aggregate.keys()).addOperator(aggregate);
            }
            steps = AggregateSteps.splitAggregate(aggregate, context.columnAllocator());
        }
        Distribution states = new Distribution(input.branches(), List.of());
        for (Unary step : steps.localSteps()) {
            states = states.addOperator(step);
        }
        Estimate stateEstimate = new Estimate(
                Math.min(
                        inputEstimate.rowCount(),
                        estimator.estimateNode(aggregate).rowCount() * input.getNodeCount()),
                Estimate.estimateRowBytes(steps.localSteps().getLast().getOutputColumns()),
                inputEstimate.columns());
        return groupRows(states, stateEstimate, aggregate.keys()).addOperator(steps.finalStep());
    }

    private @Nullable AggregateSteps findStepsBelowExpand(Aggregate aggregate) {
        return aggregate.input() instanceof Expand expand
                        && AggregateSteps.canSplit(aggregate)
                        && context.isEnabled(OptionalRule.AGGREGATE_BEFORE_EXPAND)
                        && !NodeExpressions.containsExpression(expand, expression -> !Predicates.isTrivial(expression))
                ? AggregateSteps.splitBelowExpand(aggregate, expand, context.columnAllocator())
                : null;
    }

    /** Gives each partition few files: a small write runs on one node, and a large one is shuffled by partition key. */
    private Distribution distributeWriteInput(TableWrite write) {
        Distribution input = distributePlan(write.input());
        Estimate estimate = estimator.estimateNode(write.input());
        List<Column> keys = Plans.mapList(
                Plans.filterList(write.columns(), column -> column.partitionKeyIndex() >= 0), ScanColumn::column);
        double partitionCount = estimate.columns().estimateGroupCount(keys, estimate.rowCount());
        boolean hasLargeFiles = estimate.getTotalBytes() / partitionCount / input.getNodeCount() >= MIN_FILE_BYTES;
        if (keys.isEmpty()) {
            return estimate.getTotalBytes() >= MIN_FILE_BYTES ? input : builder.gatherRows(input, estimate);
        }
        if (input.isOnCoordinator() && !isSmall(estimate.getTotalBytes()) && partitionCount > 1) {
            return builder.shuffleRows(input, estimate, keys);
        }
        return hasLargeFiles ? input : groupRows(input, estimate, keys);
    }

    /** Inputs with the same placement share a fragment. */
    private Distribution distributeUnion(UnionAll union) {
        boolean isLocal = PlanProperties.readsWorkTable(union);
        Map<Placement, List<Branch>> branchesByPlacement = new LinkedHashMap<>();
        IdentityHashMap<PlanNode, List<Column>> columnsByNode = new IdentityHashMap<>();
        for (int index = 0; index < union.inputs().size(); index++) {
            PlanNode input = union.inputs().get(index);
            for (Branch branch : (isLocal ? gatherPlan(input) : distributePlan(input)).branches()) {
                branchesByPlacement
                        .computeIfAbsent(branch.placement(), _ -> new ArrayList<>())
                        .add(branch);
                columnsByNode.put(branch.node(), union.inputColumns().get(index));
            }
        }
        List<Branch> merged = new ArrayList<>();
        branchesByPlacement.forEach((placement, branches) -> {
            List<PlanNode> inputs = Plans.mapList(branches, Branch::node);
            List<List<Column>> inputColumns = Plans.mapList(inputs, input -> requireNonNull(columnsByNode.get(input)));
            PlanNode node = inputs.size() == 1
                    ? new Project(inputs.getFirst(), union.outputs(), List.copyOf(inputColumns.getFirst()))
                    : new UnionAll(inputs, inputColumns, union.outputs());
            merged.add(new Branch(
                    node,
                    placement,
                    branches.stream().mapToDouble(Branch::inputBytes).sum(),
                    branches.stream().mapToInt(Branch::nodeCount).max().orElseThrow()));
        });
        return new Distribution(merged, List.of());
    }
}
