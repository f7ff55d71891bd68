package io.nyala.optimizer.adaptive;

import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.metadata.file.ScanFile;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.PlanChecks;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.fragment.Fragmenter;
import io.nyala.optimizer.join.ChooseBuildSides;
import io.nyala.optimizer.partition.PrunedScan;
import io.nyala.optimizer.rule.PruneColumns;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.RowLimit;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a join tree whose largest scan reads only the first rows of a few files, or all of them if they are few. Each file is
 * one part of the sample. The output is proportional to that scan, so it predicts the output of the tree.
 *
 * @param root emits the copies of the outputs of the tree, and then the index of the part
 * @param scaleFactors for each part, the rows of the whole scan per sampled row
 * @param filesByColumn the file of each part, by the columns of its scan
 */
record SampledPlan(PlanNode root, List<Double> scaleFactors, Map<Column, ScanFile> filesByColumn, double costNanos) {
    private static final int PART_COUNT = 3;
    private static final long PART_ROW_COUNT = 16 * 1024;
    private static final long MIN_PART_ROW_COUNT = 1024;
    private static final long MAX_UNSAMPLED_ROW_COUNT = 1 << 20;
    private static final double PART_COLUMN_NANOS = 400_000;

    /** Returns null if tree has other operators than hash joins and scans, several large scans, or too few files. */
    static @Nullable SampledPlan createSample(PlanNode tree, PlanningState state) {
        if (PlanTraversal.containsNode(tree, node -> !isSupported(node)) || PlanProperties.isVolatile(tree)) {
            return null;
        }
        PlanNode copy = ColumnRenamer.createForCopy(tree, state.getAllocator()).renamePlan(tree);
        List<TableScan> scans = new ArrayList<>(PlanTraversal.findNodes(copy, TableScan.class));
        scans.sort(
                Comparator.comparingLong(scan -> state.pruner().pruneScan(scan).getRowCount()));
        TableScan largestScan = scans.removeLast();
        if (!scans.isEmpty() && isLarge(scans.getLast(), state)) {
            return null;
        }
        SampledPlan sample =
                state.context().acceptsRewrite(isLarge(largestScan, state)) ? sampleScan(largestScan, state) : null;
        PlanNode root = sample == null ? null : replaceScan(copy, largestScan, sample.root);
        if (sample != null && root != null) {
            double otherNanos = scans.stream()
                    .mapToDouble(scan -> state.planCost().estimatePlan(scan)
                            + state.costModel().estimateOutput(state.estimator().estimateNode(scan)))
                    .sum();
            return new SampledPlan(
                    Plans.selectColumns(
                            root, Plans.concatenate(copy.getOutputColumns(), List.of(sample.getPartColumn()))),
                    sample.scaleFactors,
                    sample.filesByColumn,
                    sample.costNanos + otherNanos);
        }
        return isLarge(largestScan, state)
                ? null
                : new SampledPlan(
                        appendPartIndex(copy, 0, state),
                        List.of(1.0),
                        Map.of(),
                        state.planCost().estimatePlan(tree));
    }

    Column getPartColumn() {
        return root.getOutputColumns().getLast();
    }

    /** Optimizes and fragments query, which reads the roots of samples. */
    static PlannedQuery planQuery(PlanNode query, List<SampledPlan> samples, PlanningState state) {
        PlanNode pruned = PruneColumns.pruneTree(Plans.selectColumns(query, query.getOutputColumns()));
        PlannedQuery planned = new Fragmenter(state).createFragments(new ChooseBuildSides(state).rewritePlan(pruned));
        Map<Column, ScanFile> files = new HashMap<>();
        samples.forEach(sample -> files.putAll(sample.filesByColumn));
        List<BoundScan> scans = new ArrayList<>(planned.scans());
        for (Fragment fragment : planned.plan().fragments()) {
            for (TableScan scan : PlanTraversal.findNodes(fragment.root(), TableScan.class)) {
                ScanFile file = scan.outputs().isEmpty()
                        ? null
                        : files.get(scan.outputs().getFirst());
                if (file != null) {
                    scans.set(
                            scan.scanId(),
                            new BoundScan(scans.get(scan.scanId()).table(), List.of(file)));
                }
            }
        }
        return new PlannedQuery(planned.plan(), scans, planned.estimatedRowCounts())
                .withChecks(new PlanChecks(false, listRowLimits(planned.plan())));
    }

    /** A sample of a join that multiplies its rows is abandoned. */
    private static List<RowLimit> listRowLimits(DistributedPlan plan) {
        List<RowLimit> limits = new ArrayList<>();
        for (Fragment fragment : plan.fragments()) {
            List<PlanNode> nodes = PlanTraversal.listNodes(fragment.root());
            for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
                if (nodes.get(nodeIndex) instanceof Join) {
                    limits.add(new RowLimit(fragment.id(), nodeIndex, 4 * MAX_UNSAMPLED_ROW_COUNT));
                }
            }
        }
        return limits;
    }

    static boolean isSupported(PlanNode node) {
        return (node instanceof TableScan scan && scan.rollup() == null)
                || (node instanceof Join join && !join.keys().isEmpty())
                || node instanceof Project
                || node instanceof Filter;
    }

    private static boolean isLarge(TableScan scan, PlanningState state) {
        return state.pruner().pruneScan(scan).getRowCount() > MAX_UNSAMPLED_ROW_COUNT;
    }

    private static @Nullable SampledPlan sampleScan(TableScan scan, PlanningState state) {
        PrunedScan files = state.pruner().pruneScan(scan);
        if (Math.min(files.getFileCount(), files.getRowCount()) < PART_COUNT
                || scan.columns().isEmpty()) {
            return null;
        }
        List<Column> columns = Plans.mapList(scan.columns(), ScanColumn::column);
        TableScan unfiltered =
                new TableScan(0, scan.tableId(), scan.tableName(), scan.columns(), Literal.TRUE, columns, false);
        List<PlanNode> parts = new ArrayList<>();
        List<Double> scaleFactors = new ArrayList<>();
        Map<Column, ScanFile> filesByColumn = new HashMap<>();
        for (int partIndex = 0; partIndex < PART_COUNT; partIndex++) {
            ScanFile file = files.findFileOfRow(files.getRowCount() / (2 * PART_COUNT) * (2L * partIndex + 1));
            long rowCount = Math.clamp(file.getLiveRowCount(), 1, PART_ROW_COUNT);
            if (!state.context().acceptsRewrite(rowCount >= MIN_PART_ROW_COUNT)) {
                return null;
            }
            PlanNode part = ColumnRenamer.createForCopy(unfiltered, state.getAllocator())
                    .renamePlan(unfiltered);
            part.getOutputColumns().forEach(column -> filesByColumn.put(column, file));
            parts.add(appendPartIndex(new Limit(part, 0, rowCount), partIndex, state));
            scaleFactors.add((double) files.getRowCount() / (double) rowCount);
        }
        PlanNode rows = new UnionAll(
                parts,
                Plans.mapList(parts, PlanNode::getOutputColumns),
                Plans.concatenate(columns, List.of(allocatePartColumn(state))));
        return new SampledPlan(
                Plans.addFilter(rows, files.getRowConjuncts(scan)),
                scaleFactors,
                filesByColumn,
                PART_COLUMN_NANOS * PART_COUNT * columns.size());
    }

    private static PlanNode appendPartIndex(PlanNode input, long partIndex, PlanningState state) {
        return Plans.appendColumns(input, Map.of(allocatePartColumn(state), new Literal(partIndex, DataType.BIGINT)));
    }

    private static Column allocatePartColumn(PlanningState state) {
        return state.getAllocator().allocateColumn("part", DataType.BIGINT);
    }

    /** Returns node with sample instead of scan, or null unless it contains scan and its output is proportional to it. */
    private static @Nullable PlanNode replaceScan(PlanNode node, TableScan scan, PlanNode sample) {
        if (node instanceof Join join) {
            PlanNode left = Plans.isLeftDriven(join.kind()) ? replaceScan(join.left(), scan, sample) : null;
            PlanNode right = join.kind() == JoinKind.INNER ? replaceScan(join.right(), scan, sample) : null;
            return left == null && right == null
                    ? null
                    : join.withInputs(
                            Objects.requireNonNullElse(left, join.left()),
                            Objects.requireNonNullElse(right, join.right()),
                            join.condition());
        }
        PlanNode input = node instanceof Unary unary ? replaceScan(unary.input(), scan, sample) : null;
        if (input != null) {
            List<Column> part = List.of(sample.getOutputColumns().getLast());
            return node instanceof Project project
                    ? new Project(
                            input,
                            Plans.concatenate(project.outputs(), part),
                            Plans.concatenate(project.expressions(), part))
                    : PlanTraversal.replaceInput((Unary) node, input);
        }
        return node == scan ? sample : null;
    }
}
