package io.nyala.optimizer.estimate;

import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.library.aggregate.WideSums;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.partition.PrunedScan;
import io.nyala.optimizer.tree.DeferredConditions;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.JoinKind;
import io.nyala.plan.JoinedScan;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RankFilter;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.SharedScan;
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
import io.nyala.plan.WindowCall;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Estimates the output of plan nodes from pruned file lists and column statistics. Results are cached by node identity. */
public final class CardinalityEstimator {
    private static final double DEFAULT_SET_SIZE = 10;
    private static final double DEFAULT_ITERATION_COUNT = 10;
    private static final int MAX_CORRECTION_STEP_COUNT = 3;
    /** Each instance of a RankFilter passes the best rows so far, not only the best overall. */
    private static final double RANK_FILTER_EXCESS = 10;

    private final PlanningContext context;
    private final PartitionPruner pruner;
    private final SharedPlans sharedPlans;
    private final CostModel costModel;
    private final Corrections corrections;
    private final IdentityHashMap<PlanNode, Estimate> estimates = new IdentityHashMap<>();

    public CardinalityEstimator(
            PlanningContext context,
            PartitionPruner pruner,
            SharedPlans sharedPlans,
            CostModel costModel,
            Corrections corrections) {
        this.corrections = corrections;
        this.context = context;
        this.costModel = costModel;
        this.pruner = pruner;
        this.sharedPlans = sharedPlans;
    }

    public Corrections getCorrections() {
        return corrections;
    }

    /** Makes rowCount the estimate of node, in this plan and in later plans of the statement. */
    public void correctEstimate(PlanNode node, double rowCount) {
        // An estimate below one row has been rounded up, so one factor may not suffice.
        for (int step = 0; step < MAX_CORRECTION_STEP_COUNT; step++) {
            double estimatedRowCount = estimateNode(node).rowCount();
            corrections.addFactor(node, rowCount / estimatedRowCount);
            estimates.clear();
            if (estimatedRowCount > 1) {
                return;
            }
        }
    }

    /** Sets the estimate of a node that is known to emit the same rows as an already estimated one. */
    public void assignEstimate(PlanNode node, Estimate estimate) {
        estimates.put(node, estimate);
    }

    public Estimate estimateNode(PlanNode node) {
        Estimate estimate = estimates.get(node);
        if (estimate == null) {
            context.checkCancellation();
            ColumnEstimates columns = new ColumnEstimates();
            double rowCount =
                    estimateRowCount(node, columns) * (node instanceof TableScan ? 1 : corrections.getFactor(node));
            double rowBytes = Estimate.estimateRowBytes(node.getOutputColumns());
            estimate = new Estimate(rowCount, rowBytes, estimateNodeCount(node, rowCount, rowBytes), columns);
            estimates.put(node, estimate);
        }
        return estimate;
    }

    private int estimateNodeCount(PlanNode node, double rowCount, double rowBytes) {
        return switch (node) {
            case TableScan scan -> costModel.estimateScanNodeCount(estimateReaderCount(scan, rowCount));
            case SharedScan scan ->
                estimateNode(sharedPlans.getPlan(scan.sharedId())).nodeCount();
            case Aggregate aggregate -> {
                Estimate input = estimateNode(aggregate.input());
                yield costModel.estimateMergingNodeCount(CostModel.estimateStates(input, rowCount, rowBytes));
            }
            case Sort _, TopN _, Limit _ -> 1;
            case Join join -> CostModel.estimateJoinNodeCount(estimateNode(join.left()), estimateNode(join.right()));
            default -> {
                int nodeCount = 1;
                for (PlanNode input : node.getInputs()) {
                    nodeCount = Math.max(nodeCount, estimateNode(input).nodeCount());
                }
                yield nodeCount;
            }
        };
    }

    /** Returns how many workers could share scan. Deferred conditions are assumed to select whole files. */
    private long estimateReaderCount(TableScan scan, double rowCount) {
        PrunedScan files = pruner.pruneScan(scan);
        return DeferredConditions.unwrapScan(scan) == scan
                ? FileDivision.estimateReaderCount(
                        files, FileDivision.choosePartRowCount(scan, files, rowCount, context))
                : (long) Math.ceil(files.getFileCount() * rowCount / Math.max(1.0, (double) files.getRowCount()));
    }

    /** Returns the row count of node, and adds its outputs to columns. */
    private double estimateRowCount(PlanNode node, ColumnEstimates columns) {
        return switch (node) {
            case TableScan scan -> estimateScan(scan, columns);
            case Unary unary -> estimateUnary(unary, columns);
            case Join join -> estimateJoin(join, columns);
            case UnionAll union -> estimateUnion(union, columns);
            case SharedScan scan -> {
                Estimate shared = estimateNode(sharedPlans.getPlan(scan.sharedId()));
                Plans.zipColumns(scan.outputs(), sharedPlans.getSourceColumns(scan))
                        .forEach((output, source) ->
                                columns.putEstimate(output, shared.columns().estimateExpression(source)));
                yield shared.rowCount();
            }
            case VirtualScan scan -> addUnknown(node, scan.table().estimateRowCount(), columns);
            case Values values -> addUnknown(node, values.rows().size(), columns);
            case RecursiveUnion union ->
                addUnknown(node, estimateNode(union.anchor()).rowCount() * DEFAULT_ITERATION_COUNT, columns);
            case WorkTableScan _, RemoteSource _, DependentJoin _, PlanNode.TopGroupStep _ ->
                addUnknown(node, DEFAULT_SET_SIZE, columns);
        };
    }

    private static double addUnknown(PlanNode node, double rowCount, ColumnEstimates columns) {
        columns.addUnknown(node.getOutputColumns(), rowCount);
        return rowCount;
    }

    private double estimateScan(TableScan scan, ColumnEstimates columns) {
        PrunedScan files = pruner.pruneScan(scan);
        // The selectivities refer to the whole table, and so already include what the bounds of files exclude.
        PrunedScan pruned = files.getPartitions();
        ColumnSource source = new ColumnSource((double) pruned.getRowCount());
        addTableEstimates(scan, source, columns);
        JoinedScan joined = JoinedScan.findInScan(scan);
        if (joined != null) {
            addTableEstimates(joined.scan(), source, columns);
        }
        FilterSelectivity.applyConjuncts(pruned.getKeyConjuncts(), columns);
        for (ScanColumn column : scan.columns()) {
            if (column.partitionKeyIndex() >= 0) {
                columns.putEstimate(
                        column.column(),
                        columns.estimateExpression(column.column()).restrictDomain(pruned.getFileCount()));
            }
        }
        List<Expression> conjuncts = Plans.mapList(pruned.getRowConjuncts(scan), DeferredConditions::unwrapCondition);
        double selectivity = FilterSelectivity.applyScanConjuncts(conjuncts, columns, (double) pruned.getRowCount());
        double fileRowCount = (double) files.getRowCount();
        double rowCount =
                Math.min(fileRowCount, (double) pruned.getRowCount() * selectivity) * corrections.getFactor(scan);
        source.filteredRowCount =
                Math.max(1, files.getRowConjuncts(scan).isEmpty() ? fileRowCount : Math.min(fileRowCount, rowCount));
        source.filteredRowCount = Math.max(1, source.filteredRowCount * scan.getGroupShare());
        return source.filteredRowCount;
    }

    private void addTableEstimates(TableScan scan, ColumnSource source, ColumnEstimates columns) {
        TableStatistics statistics = pruner.getStatistics(scan);
        for (ScanColumn column : scan.columns()) {
            ColumnEstimate estimate = ColumnEstimate.fromStatistics(
                    column.column().type(),
                    column.fieldPath().isEmpty() ? statistics.columnsById().get(column.tableColumnId()) : null,
                    source,
                    (double) statistics.rowCount());
            columns.putEstimate(column.column(), estimate);
        }
    }

    private double estimateUnary(Unary node, ColumnEstimates columns) {
        Estimate input = estimateNode(node.input());
        double rowCount = input.rowCount();
        if (!(node instanceof Project)) {
            columns.addAll(input.columns());
        }
        switch (node) {
            case Filter filter ->
                rowCount *= FilterSelectivity.applyConjuncts(splitConjuncts(filter.condition()), columns);
            case Project project ->
                Plans.getAssignments(project)
                        .forEach((output, value) ->
                                columns.putEstimate(output, input.columns().estimateExpression(value)));
            case Aggregate aggregate -> {
                rowCount = aggregate.input() instanceof Expand expand
                                && !aggregate.keys().isEmpty()
                        ? estimateExpandedGroups(expand, aggregate.keys())
                        : columns.estimateGroupCount(aggregate.keys(), rowCount);
                ColumnSource groups = new ColumnSource(rowCount);
                for (AggregateCall call : aggregate.calls()) {
                    columns.putEstimate(call.outputs().getFirst(), estimateCall(call, input, groups));
                }
            }
            case Expand expand -> {
                rowCount *= expand.projections().size();
                for (int index = 0; index < expand.outputs().size(); index++) {
                    columns.putEstimate(
                            expand.outputs().get(index), estimateExpandColumn(expand, index, input.columns()));
                }
            }
            case Unnest unnest -> {
                rowCount *= estimateSetSize(unnest.calls().getFirst());
                List<Column> outputs = unnest.getOutputColumns();
                columns.addUnknown(
                        outputs.subList(unnest.input().getOutputColumns().size(), outputs.size()), rowCount);
            }
            case Window window -> columns.addUnknown(Plans.mapList(window.calls(), WindowCall::output), rowCount);
            case RankFilter filter when filter.isDense() -> {}
            case RankFilter filter ->
                rowCount = Math.min(
                        rowCount,
                        columns.estimateGroupCount(filter.partitionBy(), rowCount)
                                * filter.maxRank()
                                * input.nodeCount()
                                * RANK_FILTER_EXCESS);
            case TopN topN -> rowCount = Math.min(rowCount, (double) topN.rowCount());
            case Limit limit -> rowCount = Math.min(rowCount, (double) limit.rowCount());
            case TableWrite _ -> rowCount = 1;
            // The plan, and so the order of the rows, must not show how a constant compares with a hidden extreme.
            case SecurityBarrier barrier
            when barrier.hidesRows() ->
                barrier.getOutputColumns()
                        .forEach(column -> columns.putEstimate(
                                column, columns.estimateExpression(column).withRange(Double.NaN, Double.NaN)));
            case Sort _, SecurityBarrier _ -> {}
        }
        return rowCount;
    }

    /** Each projection fills other keys, so their groups add up instead of multiplying. */
    private double estimateExpandedGroups(Expand expand, List<Column> keys) {
        Estimate input = estimateNode(expand.input());
        double groupCount = 0;
        List<Integer> keyIndexes = Plans.mapList(keys, expand.outputs()::indexOf);
        for (List<Expression> projection : expand.projections()) {
            List<Expression> values = Plans.mapList(keyIndexes, projection::get);
            groupCount += input.columns().estimateGroupCount(values, input.rowCount());
        }
        return groupCount;
    }

    /** The range is a guess that lets HAVING with an unusually large count or sum appear selective. */
    private static ColumnEstimate estimateCall(AggregateCall call, Estimate input, ColumnSource groups) {
        ColumnEstimate result = ColumnEstimate.createUnknown(groups);
        double groupSize = input.rowCount() / groups.totalRowCount;
        if (call.name().equals("count")) {
            return result.withRange(0, 2 * groupSize);
        }
        if (call.arguments().size() != 1) {
            return result;
        }
        ColumnEstimate argument =
                input.columns().estimateExpression(call.arguments().getFirst());
        return switch (call.name()) {
            case "sum", WideSums.SUM ->
                result.withRange(Math.min(0, argument.minimum()) * groupSize, argument.maximum() * groupSize);
            case "min", "max", "avg", WideSums.AVERAGE -> result.withRange(argument.minimum(), argument.maximum());
            default -> result;
        };
    }

    private static ColumnEstimate estimateExpandColumn(Expand expand, int index, ColumnEstimates inputColumns) {
        for (List<Expression> projection : expand.projections()) {
            if (!(projection.get(index) instanceof Literal)) {
                return inputColumns.estimateExpression(projection.get(index));
            }
        }
        return ColumnEstimate.createUnknown(
                new ColumnSource(expand.projections().size()));
    }

    private static double estimateSetSize(SetCall call) {
        List<Expression> arguments = call.arguments();
        if (arguments.size() == 1 && arguments.getFirst() instanceof Literal(List<?> elements, DataType _)) {
            return elements.size();
        }
        if (call.name().equals("generate_series")
                && arguments.get(0) instanceof Literal(Number start, DataType _)
                && arguments.get(1) instanceof Literal(Number stop, DataType _)) {
            double step = switch (arguments.size() == 2
                    ? 1L
                    : arguments.get(2) instanceof Literal literal ? literal.value() : null) {
                case Number number -> number.doubleValue();
                case Interval interval ->
                    (interval.months() * 30.0 + interval.days()) * 86_400e6 + (double) interval.micros();
                case null, default -> Double.NaN;
            };
            double size = (stop.doubleValue() - start.doubleValue()) / step + 1;
            return Double.isFinite(size) ? size : DEFAULT_SET_SIZE;
        }
        return DEFAULT_SET_SIZE;
    }

    private double estimateJoin(Join original, ColumnEstimates columns) {
        Join join = Plans.isLeftDriven(original.kind()) ? original : Plans.swapInputs(original);
        Estimate left = estimateNode(join.left());
        Estimate right = estimateNode(join.right());
        columns.addAll(left.columns());
        columns.addAll(right.columns());
        Set<Column> rightColumns = Plans.getOutputSet(join.right());
        List<Expression> conjuncts = Plans.concatenate(
                Plans.mapList(join.keys(), key -> Predicates.createEquality(key.left(), key.right())),
                splitConjuncts(join.condition()));
        double rowCount = JoinCardinality.estimateRowCount(
                join.kind(), left.rowCount(), right.rowCount(), conjuncts, rightColumns::contains, columns);
        if (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI) {
            conjuncts.forEach(conjunct -> narrowKeys(conjunct, columns));
        } else if (join.mark() != null) {
            columns.addUnknown(List.of(join.mark()), rowCount);
        } else {
            for (Column column : rightColumns) {
                ColumnEstimate estimate = columns.estimateExpression(column);
                columns.putEstimate(column, estimate.withNullFraction(Math.max(estimate.nullFraction(), 0.5)));
            }
        }
        return rowCount;
    }

    private static void narrowKeys(Expression conjunct, ColumnEstimates columns) {
        if (Predicates.isEquality(conjunct)
                && conjunct.getChildren().getFirst() instanceof Column left
                && conjunct.getChildren().getLast() instanceof Column right) {
            ColumnEstimate leftEstimate = columns.estimateExpression(left);
            ColumnEstimate rightEstimate = columns.estimateExpression(right);
            columns.putEstimate(left, leftEstimate.restrictDomain(rightEstimate.domainSize()));
            columns.putEstimate(right, rightEstimate.restrictDomain(leftEstimate.domainSize()));
        }
    }

    private double estimateUnion(UnionAll union, ColumnEstimates columns) {
        List<Estimate> inputs = Plans.mapList(union.inputs(), this::estimateNode);
        double rowCount = inputs.stream().mapToDouble(Estimate::rowCount).sum();
        ColumnSource source = new ColumnSource(rowCount);
        for (int columnIndex = 0; columnIndex < union.outputs().size(); columnIndex++) {
            double domainSize = inputs.size();
            boolean isMeasured = true;
            double minimum = Double.POSITIVE_INFINITY;
            double maximum = Double.NEGATIVE_INFINITY;
            for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
                ColumnEstimate estimate = inputs.get(inputIndex)
                        .columns()
                        .estimateExpression(union.inputColumns().get(inputIndex).get(columnIndex));
                domainSize = Math.max(domainSize, estimate.domainSize());
                isMeasured &= estimate.isMeasured();
                minimum = Math.min(minimum, estimate.minimum());
                maximum = Math.max(maximum, estimate.maximum());
            }
            columns.putEstimate(
                    union.outputs().get(columnIndex),
                    new ColumnEstimate(domainSize, isMeasured, 0, minimum, maximum, source));
        }
        return rowCount;
    }
}
