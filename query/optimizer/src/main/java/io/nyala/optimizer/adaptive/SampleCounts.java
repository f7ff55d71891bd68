package io.nyala.optimizer.adaptive;

import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.rule.PruneColumns;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.AggregateStep;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;

/**
 * Measures the filtered inputs and the first joins of a plan on samples, in one query. The optimizer joins first what seems
 * most selective, so these are the estimates that a frequent value or a correlation makes harmful. See journal/adaptive-joins.md.
 */
public final class SampleCounts {
    private static final int MAX_SAMPLE_COUNT = 12;

    /** A smaller error is left alone, so that the noise of samples does not change plans. */
    private static final double MIN_ERROR_FACTOR = 2.5;

    private final PlanningState state;
    private final List<PlanNode> nodes = new ArrayList<>();
    private final List<SampledPlan> samples = new ArrayList<>();
    private double budgetNanos;

    private SampleCounts(double budgetNanos, PlanningState state) {
        this.budgetNanos = budgetNanos;
        this.state = state;
    }

    /**
     * Corrects the estimates that the samples contradict, and returns whether there were any.
     *
     * @param joins each after those in its inputs
     * @param budgetNanos the most estimated processor time of all samples
     */
    public static boolean correctEstimates(
            List<Join> joins, double budgetNanos, SampleRunner runner, PlanningState state) {
        SampleCounts counts = new SampleCounts(budgetNanos, state);
        for (Join join : joins) {
            for (PlanNode input : join.getInputs()) {
                if (PlanTraversal.skipProjections(input) instanceof TableScan && counts.isFiltered(input)) {
                    counts.addSample(input);
                }
            }
            if (counts.isUncertain(join)) {
                counts.addSample(join);
            }
        }
        List<List<Object>> rows = counts.samples.isEmpty() ? null : runner.fetchRows(counts.planQuery());
        boolean isCorrected = false;
        for (int index = 0; rows != null && index < counts.samples.size(); index++) {
            isCorrected |= counts.applyCounts(index, rows);
        }
        return isCorrected;
    }

    /** A join with a whole smaller table usually keeps each row of the larger one once. */
    private boolean isUncertain(Join join) {
        return !join.condition().equals(Literal.TRUE)
                || isFiltered(
                        countScannedRows(join.left()) < countScannedRows(join.right()) ? join.left() : join.right());
    }

    private long countScannedRows(PlanNode root) {
        return PlanTraversal.findNodes(root, TableScan.class).stream()
                .mapToLong(scan -> state.pruner().pruneScan(scan).getRowCount())
                .sum();
    }

    private boolean isFiltered(PlanNode root) {
        return PlanTraversal.containsNode(
                root,
                node -> node instanceof Filter
                        || (node instanceof TableScan scan
                                && !state.pruner()
                                        .pruneScan(scan)
                                        .getRowConjuncts(scan)
                                        .isEmpty()));
    }

    private void addSample(PlanNode node) {
        SampledPlan sample = samples.size() < MAX_SAMPLE_COUNT
                ? SampledPlan.createSample(PruneColumns.pruneTree(Plans.selectColumns(node, List.of())), state)
                : null;
        if (sample != null && state.context().acceptsRewrite(sample.costNanos() <= budgetNanos)) {
            budgetNanos -= sample.costNanos();
            nodes.add(node);
            samples.add(sample);
        }
    }

    /** Returns a query for the index of each part that has rows, their count, and the index of the sample. */
    private PlannedQuery planQuery() {
        ColumnAllocator allocator = state.getAllocator();
        List<PlanNode> counts = new ArrayList<>();
        for (SampledPlan sample : samples) {
            AggregateCall call = Plans.createAggregateCall(
                    "count", List.of(), null, allocator.allocateColumn("count", DataType.BIGINT));
            counts.add(Plans.appendColumns(
                    new Aggregate(sample.root(), List.of(sample.getPartColumn()), List.of(call), AggregateStep.SINGLE),
                    Map.of(
                            allocator.allocateColumn("sample", DataType.BIGINT),
                            new Literal((long) counts.size(), DataType.BIGINT))));
        }
        PlanNode union = new UnionAll(
                counts,
                Plans.mapList(counts, PlanNode::getOutputColumns),
                Plans.allocateCopies(counts.getFirst().getOutputColumns(), allocator));
        return SampledPlan.planQuery(union, samples, state);
    }

    /**
     * The first rows of a file are no random sample. So an estimate changes only if all parts contradict it, and only as far as
     * the nearest of them. Parts without any row may just have missed a cluster.
     */
    private boolean applyCounts(int sampleIndex, List<List<Object>> rows) {
        List<Double> scaleFactors = samples.get(sampleIndex).scaleFactors();
        double[] rowCounts = new double[scaleFactors.size()];
        for (List<Object> row : rows) {
            if ((Long) row.getLast() == sampleIndex) {
                int partIndex = ((Long) row.getFirst()).intValue();
                rowCounts[partIndex] = (Long) row.get(1) * scaleFactors.get(partIndex);
            }
        }
        DoubleSummaryStatistics range = Arrays.stream(rowCounts).summaryStatistics();
        double estimate = state.estimator().estimateNode(nodes.get(sampleIndex)).rowCount();
        double rowCount = Math.max(1, Math.clamp(estimate, range.getMin(), range.getMax()));
        boolean isContradicted = (range.getMax() > 0 || rowCounts.length == 1)
                && Math.max(rowCount / estimate, estimate / rowCount) >= MIN_ERROR_FACTOR;
        if (isContradicted) {
            state.estimator().correctEstimate(nodes.get(sampleIndex), rowCount);
        }
        return isContradicted;
    }
}
