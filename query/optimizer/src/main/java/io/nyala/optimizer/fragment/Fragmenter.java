package io.nyala.optimizer.fragment;

import io.nyala.function.expression.Expression.Column;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.OptionalRule;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.partition.ScanRanges;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.template.PlanTemplate;
import io.nyala.optimizer.tree.KeyOrigin;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.GroupRanking;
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
import io.nyala.plan.PlanPrinter;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SortKey;
import io.nyala.plan.SystemColumns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Splits an optimized plan into fragments. An operator runs where its input is, unless it needs rows to meet. */
public final class Fragmenter {
    /** An aggregate is partitioned by only the keys that its consumer needs if each node still gets this many values. */
    private static final double MIN_VALUES_PER_NODE = 1000;

    /** A writer needs this much data per partition before files from several nodes are large enough. */
    private static final double MIN_FILE_BYTES = 64 << 20;

    /** With fewer senders, ShuffleSizing gives a receiver too few bytes for a file. */
    private static final int MIN_SPREAD_WRITE_NODE_COUNT = 16;

    /** The coordinator sorts less than this by itself, which also leaves the scans replaceable by backup scans. */
    private static final double MIN_DISTRIBUTED_SORT_BYTES = 8 << 20;

    private final PlanningContext context;
    private final CardinalityEstimator estimator;
    private final CostModel costModel;
    private final SharedPlans sharedPlans;
    private final FragmentBuilder builder;
    private final JoinDistributor joinDistributor;
    private final Map<Integer, Distribution> sharedDistributions = new HashMap<>();

    /**
     * What the consumer of a subplan would profit from.
     *
     * @param readRowCount the number of rows after which it stops reading
     * @param keys the columns by which it groups or joins the rows
     * @param topN the consumer, if it is a TopN
     */
    private record Preference(
            long readRowCount, List<Column> keys, @Nullable TopN topN) {
        static final Preference NONE = new Preference(Long.MAX_VALUE, List.of());

        Preference(long readRowCount, List<Column> keys) {
            this(readRowCount, keys, null);
        }
    }

    public Fragmenter(PlanningState state) {
        this.context = state.context();
        this.estimator = state.estimator();
        this.costModel = state.costModel();
        this.sharedPlans = state.sharedPlans();
        this.builder = new FragmentBuilder(state);
        this.joinDistributor = new JoinDistributor(state, this, builder);
    }

    public PlannedQuery createFragments(PlanNode root) {
        return bindTemplate(createTemplate(root));
    }

    public PlanTemplate createTemplate(PlanNode root) {
        return builder.createTemplate(gatherPlan(root).branches().getFirst());
    }

    /** Binds the result of createTemplate to the files for which it was made. */
    public PlannedQuery bindTemplate(PlanTemplate template) {
        return builder.bindTemplate(template);
    }

    /** Every branch of the result emits the outputs of node, in their order. */
    Distribution distributePlan(PlanNode node) {
        return distributePlan(node, Preference.NONE);
    }

    /** Like distributePlan, for a consumer that saves a shuffle if the rows are grouped by some of columns. */
    Distribution distributeForKeys(PlanNode node, List<Column> columns) {
        return distributePlan(node, new Preference(Long.MAX_VALUE, columns));
    }

    Distribution gatherPlan(PlanNode node) {
        return builder.gatherRows(distributePlan(node), estimator.estimateNode(node));
    }

    /** Whether byteCount bytes of input are best processed on the coordinator, which saves a stage of messages. */
    boolean isSmall(double byteCount, Distribution input) {
        return costModel.prefersGather(byteCount, input.getNodeCount())
                && context.isEnabled(OptionalRule.GATHER_SMALL_INPUTS);
    }

    private Distribution distributePlan(PlanNode node, Preference preference) {
        Distribution distribution = switch (node) {
            case TableScan scan ->
                Distribution.createUnpartitioned(builder.createScan(scan, false, preference.readRowCount));
            case Unary unary
            when NodeExpressions.containsExpression(unary, FunctionRegistry::requiresCoordinator) ->
                gatherPlan(unary.input()).addOperator(unary);
            case SecurityBarrier barrier ->
                // A TopN that PushLimits has left above barrier must not filter the groups below it.
                distributePlan(barrier.input(), new Preference(preference.readRowCount, preference.keys))
                        .addOperator(input -> FragmentBuilder.lowerBarrier(barrier, input));
            case Project project -> distributeProject(project, preference);
            case Unary unary -> distributeUnary(unary, preference);
            case Join join -> joinDistributor.distributeJoin(join, preference.keys);
            case UnionAll union -> distributeUnion(union);
            case SharedScan scan -> distributeSharedScan(scan, preference.keys);
            case RecursiveUnion _ ->
                Distribution.createUnpartitioned(Branch.createOnCoordinator(PlanTraversal.rewriteInputs(
                        node, input -> gatherPlan(input).branches().getFirst().node())));
            case Values _, VirtualScan _, WorkTableScan _ ->
                Distribution.createUnpartitioned(Branch.createOnCoordinator(node));
            case DependentJoin _, RemoteSource _, PlanNode.TopGroupStep _ ->
                throw new IllegalStateException("cannot fragment " + PlanPrinter.formatNode(node));
        };
        if (distribution.branches().size() == 1) {
            builder.recordRowCount(
                    distribution.branches().getFirst().node(),
                    Math.min(
                            estimator.estimateNode(node).rowCount(),
                            node instanceof TableScan
                                    ? (double) preference.readRowCount * distribution.getNodeCount()
                                    : Double.MAX_VALUE));
        }
        return distribution;
    }

    private Distribution distributeProject(Project project, Preference preference) {
        List<Column> inputKeys = new ArrayList<>();
        for (Column key : preference.keys) {
            int index = project.outputs().indexOf(key);
            if (index >= 0 && project.expressions().get(index) instanceof Column column) {
                inputKeys.add(column);
            }
        }
        Distribution input = distributePlan(project.input(), new Preference(preference.readRowCount, inputKeys));
        if (project.outputs().equals(project.expressions())
                && project.outputs().equals(project.input().getOutputColumns())) {
            return input;
        }
        return input.addOperator(project).renamePartitioning(project.outputs(), List.of(project.expressions()));
    }

    private Distribution distributeUnary(Unary node, Preference preference) {
        List<Column> preferredKeys = preference.keys;
        return switch (node) {
            case Aggregate aggregate -> distributeAggregate(aggregate, preferredKeys, preference.topN);
            case Expand expand ->
                distributePlan(expand.input())
                        .addOperator(expand)
                        .renamePartitioning(expand.outputs(), expand.projections());
            case Window window -> distributeWindowInput(window, preferredKeys).addOperator(window);
            case Sort sort -> distributeSort(sort);
            case TopN topN -> distributeTopN(topN);
            case Limit limit
            when limit.rowCount() >= Long.MAX_VALUE - limit.offset() ->
                gatherPlan(limit.input()).addOperator(limit);
            case Limit limit -> {
                long readCount = limit.offset() + limit.rowCount();
                yield gatherFirstRows(
                        limit,
                        distributePlan(limit.input(), new Preference(readCount, List.of())),
                        new Limit(limit.input(), 0, readCount),
                        readCount);
            }
            case TableWrite write -> distributeWriteInput(write).addOperator(write);
            case Filter _, RankFilter _ ->
                distributeForKeys(node.input(), preferredKeys).addOperator(node);
            case Unnest _, Project _, SecurityBarrier _ ->
                distributePlan(node.input()).addOperator(node);
        };
    }

    private Distribution distributeWindowInput(Window window, List<Column> preferredKeys) {
        if (!window.partitionBy().isEmpty()) {
            return groupPlan(window.input(), window.partitionBy(), preferredKeys);
        }
        Sort sort = new Sort(window.input(), window.orderBy());
        Distribution input = distributePlan(window.input());
        return prefersMerge(sort, sort.keys(), input)
                ? mergeSortedRows(sort, sort.keys(), input)
                : builder.gatherRows(input, estimator.estimateNode(window.input()));
    }

    private Distribution distributeSort(Sort sort) {
        Distribution input = distributePlan(sort.input());
        return prefersMerge(sort, sort.keys(), input)
                ? mergeSortedRows(sort, sort.keys(), input)
                : builder.gatherRows(input, estimator.estimateNode(sort.input()))
                        .addOperator(sort);
    }

    private Distribution distributeTopN(TopN topN) {
        Distribution input = distributePlan(topN.input(), new Preference(Long.MAX_VALUE, List.of(), topN));
        return prefersMerge(topN, topN.keys(), input)
                ? mergeSortedRows(topN, topN.keys(), input).addOperator(new Limit(topN, 0, topN.rowCount()))
                : gatherFirstRows(topN, input, topN, topN.rowCount());
    }

    private boolean prefersMerge(Unary sort, List<SortKey> keys, Distribution input) {
        return !input.isOnCoordinator()
                && !keys.isEmpty()
                && context.isEnabled(OptionalRule.DISTRIBUTE_SORTS)
                && context.acceptsRewrite(input.getNodeCount() > 1
                        && estimator.estimateNode(sort).getTotalBytes() >= MIN_DISTRIBUTED_SORT_BYTES);
    }

    /** Applies sort, which orders by keys, on every node, and merges the results on the coordinator. */
    private Distribution mergeSortedRows(Unary sort, List<SortKey> keys, Distribution input) {
        Distribution senders = input.branches().size() == 1
                ? input
                : builder.shuffleRows(
                        input, estimator.estimateNode(sort.input()), NodeExpressions.getSortColumns(keys));
        return builder.mergeRows(
                senders.addOperator(sort).branches().getFirst(),
                estimator.estimateNode(sort).rowCount(),
                keys);
    }

    /** Applies partial, which keeps rowCount rows, on every node, and then node on the coordinator. */
    private Distribution gatherFirstRows(Unary node, Distribution input, Unary partial, long rowCount) {
        if (input.isOnCoordinator()) {
            return input.addOperator(node);
        }
        Estimate estimate = estimator.estimateNode(node.input());
        double partialRowCount = Math.min(estimate.rowCount(), (double) rowCount * input.getNodeCount());
        return builder.gatherRows(input.addOperator(partial), estimate.withRows(partialRowCount, estimate.rowBytes()))
                .addOperator(node);
    }

    private Distribution groupPlan(PlanNode node, List<Column> columns, List<Column> preferredKeys) {
        Estimate estimate = estimator.estimateNode(node);
        List<Column> hashColumns = chooseHashColumns(estimate, columns, preferredKeys);
        Distribution input = distributeForKeys(node, hashColumns);
        return input.isGroupedBy(columns) || isGroupedByFile(input, estimate, columns)
                ? input
                : groupRows(input, estimate, hashColumns);
    }

    /**
     * Whether the rows that agree in one of keys come from one file, and are spread as evenly as after a shuffle.
     *
     * @param rows what would otherwise be shuffled
     */
    private boolean isGroupedByFile(Distribution input, Estimate rows, List<Column> keys) {
        if (!context.isEnabled(OptionalRule.GROUP_BY_BOUNDS)
                || !context.acceptsRewrite(!isSmall(rows.getTotalBytes(), input))) {
            return false;
        }
        double maxNodeFraction =
                costModel.getMaxBalancedBytes(rows.getTotalBytes(), input.getNodeCount()) / rows.getTotalBytes();
        for (Column key : keys) {
            KeyOrigin origin = input.findOrigin(key);
            if (origin != null && !origin.isNullExtended() && builder.affordsWholeFiles(origin)) {
                ScanRanges ranges = builder.getRanges(origin);
                if (ranges.isDisjoint()
                        && ranges.getNullableFileCount() <= 1
                        && context.acceptsRewrite(
                                Math.max(ranges.getMaxRowFraction(), 1.0 / input.getNodeCount()) <= maxNodeFraction)) {
                    builder.requireDisjointFiles(origin);
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the preferred ones among keys if they spread the rows evenly, and otherwise all keys. */
    private List<Column> chooseHashColumns(Estimate estimate, List<Column> keys, List<Column> preferredKeys) {
        List<Column> commonKeys = Plans.filterList(keys, preferredKeys::contains);
        boolean isEven = !commonKeys.isEmpty()
                && context.isEnabled(OptionalRule.ALIGN_PARTITIONING)
                && context.acceptsRewrite(estimate.columns().estimateGroupCount(commonKeys, estimate.rowCount())
                        >= MIN_VALUES_PER_NODE
                                * costModel.estimateReceiverCount(estimate.getTotalBytes(), estimate.nodeCount()));
        return isEven ? commonKeys : keys;
    }

    /** Brings the rows that agree in columns to the same node. */
    private Distribution groupRows(Distribution input, Estimate estimate, List<Column> columns) {
        if (input.isGroupedBy(columns)) {
            return input;
        }
        return columns.isEmpty() || isSmall(estimate.getTotalBytes(), input)
                ? builder.gatherRows(input, estimate)
                : builder.shuffleRows(input, estimate, columns);
    }

    private Distribution distributeAggregate(Aggregate aggregate, List<Column> preferredKeys, @Nullable TopN topN) {
        if (!AggregateSteps.canSplit(aggregate)) {
            return groupPlan(aggregate.input(), aggregate.keys(), preferredKeys).addOperator(aggregate);
        }
        AggregateSteps steps = new AggregateSteps(aggregate, context.columnAllocator());
        Estimate stateEstimate = steps.estimateStates(
                estimator.estimateNode(aggregate.input()),
                estimator.estimateNode(aggregate).rowCount());
        List<Column> hashColumns = chooseHashColumns(stateEstimate, aggregate.keys(), preferredKeys);
        Distribution states = distributeGroupingSets(aggregate.input(), steps);
        if (states == null) {
            Distribution input = distributeForKeys(aggregate.input(), hashColumns);
            if (input.isGroupedBy(aggregate.keys()) || isGroupedByFile(input, stateEstimate, aggregate.keys())) {
                return input.addOperator(aggregate);
            }
            Aggregate partialStep = steps.createPartialStep();
            states = input.addOperator(partialStep);
            GroupRanking ranking = topN == null || states.branches().size() > 1
                    ? null
                    : TopGroups.findRanking(topN, partialStep, stateEstimate, states.getNodeCount(), context);
            if (ranking != null) {
                states = Distribution.createUnpartitioned(
                        builder.filterTopGroups(states.branches().getFirst(), ranking));
            }
        }
        return groupRows(states, stateEstimate, hashColumns).addOperator(steps.createFinalStep());
    }

    /** Returns the partial states if input is an Expand, alone or in a union with the rows of the empty sets. */
    private @Nullable Distribution distributeGroupingSets(PlanNode input, AggregateSteps steps) {
        List<PlanNode> sources = input instanceof UnionAll union ? union.inputs() : List.of(input);
        if (!(sources.getFirst() instanceof Expand)
                || !context.isEnabled(OptionalRule.AGGREGATE_BEFORE_EXPAND)
                || PlanProperties.readsWorkTable(input)) {
            return null;
        }
        List<Branch> branches = new ArrayList<>();
        for (int index = 0; index < sources.size(); index++) {
            List<Unary> localSteps = steps.createGroupingSetSteps(
                    sources.get(index),
                    input instanceof UnionAll union ? union.inputColumns().get(index) : input.getOutputColumns());
            Distribution states = distributePlan(localSteps.getFirst().input());
            for (Unary step : localSteps) {
                states = states.addOperator(step);
            }
            branches.addAll(states.branches());
        }
        return new Distribution(branches, List.of());
    }

    /** Fragments a shared plan at its first scan. Its rows stay where they are produced. */
    private Distribution distributeSharedScan(SharedScan scan, List<Column> preferredKeys) {
        List<Column> sourceColumns = sharedPlans.getSourceColumns(scan);
        Distribution shared = sharedDistributions.get(scan.sharedId());
        if (shared == null) {
            PlanNode plan = sharedPlans.getPlan(scan.sharedId());
            List<Column> keys = sharedPlans.getPreferredKeys(scan.sharedId());
            Distribution rows = distributeForKeys(
                    plan,
                    keys.isEmpty()
                            ? new ColumnRenamer(Plans.zipColumns(scan.outputs(), sourceColumns))
                                    .renameColumns(preferredKeys)
                            : keys);
            if (rows.branches().size() > 1) {
                rows = groupRows(rows, estimator.estimateNode(plan), plan.getOutputColumns());
            }
            shared = new Distribution(List.of(builder.shareRows(rows.branches().getFirst())), rows.partitioning());
            sharedDistributions.put(scan.sharedId(), shared);
        }
        SharedScan allColumns = (SharedScan) shared.branches().getFirst().node();
        List<Integer> columnIndexes = Plans.mapList(sourceColumns, allColumns.outputs()::indexOf);
        return shared.addOperator(_ -> new SharedScan(allColumns.sharedId(), scan.outputs(), columnIndexes))
                .renamePartitioning(scan.outputs(), List.of(List.copyOf(sourceColumns)));
    }

    /** Gives each partition few files: a small write runs on one node, and a large one is shuffled by partition key. */
    private Distribution distributeWriteInput(TableWrite write) {
        Distribution input = distributePlan(write.input());
        if (isOnScannedFiles(write, input)) {
            return input;
        }
        Estimate estimate = estimator.estimateNode(write.input());
        List<Column> keys = Plans.mapList(
                Plans.filterList(write.columns(), column -> column.partitionKeyIndex() >= 0), ScanColumn::column);
        double partitionCount = estimate.columns().estimateGroupCount(keys, estimate.rowCount());
        boolean hasLargeFiles = estimate.getTotalBytes() / partitionCount / input.getNodeCount() >= MIN_FILE_BYTES;
        if (keys.isEmpty()) {
            return estimate.getTotalBytes() >= MIN_FILE_BYTES ? input : builder.gatherRows(input, estimate);
        }
        if (input.isOnCoordinator() && !isSmall(estimate.getTotalBytes(), input) && partitionCount > 1) {
            return builder.shuffleRows(input, estimate, keys);
        }
        boolean needsSeveralWriters = partitionCount <= 1
                && input.getNodeCount() >= MIN_SPREAD_WRITE_NODE_COUNT
                && write.sortColumnIds().isEmpty()
                && !SystemColumns.isSystemColumn(write.columns().getLast());
        // A column with many values spreads the rows of one partition over all receivers, whose number follows the
        // size.
        List<Column> hashColumns = write.columns().stream()
                .map(ScanColumn::column)
                .filter(column -> needsSeveralWriters && column.type().kind().isInteger())
                .map(List::of)
                .filter(columns ->
                        estimate.columns().estimateGroupCount(columns, estimate.rowCount()) >= MIN_VALUES_PER_NODE)
                .findFirst()
                .orElse(keys);
        return hasLargeFiles ? input : groupRows(input, estimate, hashColumns);
    }

    /** Whether write makes one file per scanned file, and the rows of input are still on the node that scanned them. */
    private static boolean isOnScannedFiles(TableWrite write, Distribution input) {
        ScanColumn key = write.columns().getLast();
        return SystemColumns.isSystemColumn(key)
                && input.branches().stream()
                        .allMatch(branch -> PlanTraversal.containsNode(
                                branch.node(),
                                node -> node instanceof TableScan scan
                                        && !scan.isReplicated()
                                        && scan.outputs().contains(key.column())));
    }

    /** Inputs with compatible placements share a fragment. */
    private Distribution distributeUnion(UnionAll union) {
        boolean isLocal = PlanProperties.readsWorkTable(union);
        List<Branch> merged = new ArrayList<>();
        for (int index = 0; index < union.inputs().size(); index++) {
            PlanNode input = union.inputs().get(index);
            for (Branch branch : (isLocal ? gatherPlan(input) : distributePlan(input)).branches()) {
                addToUnion(merged, branch, union.inputColumns().get(index), union.outputs());
            }
        }
        return new Distribution(merged, List.of());
    }

    private static void addToUnion(List<Branch> unions, Branch branch, List<Column> columns, List<Column> outputs) {
        for (int index = 0; index < unions.size(); index++) {
            Branch existing = unions.get(index);
            if (existing.canMerge(branch)) {
                UnionAll union = (UnionAll) existing.node();
                PlanNode node = new UnionAll(
                        Plans.concatenate(union.inputs(), List.of(branch.node())),
                        Plans.concatenate(union.inputColumns(), List.of(columns)),
                        outputs);
                unions.set(
                        index,
                        new Branch(
                                node,
                                branch.placement(),
                                existing.inputBytes() + branch.inputBytes(),
                                Math.max(existing.nodeCount(), branch.nodeCount()),
                                Math.max(existing.nodeGroup(), branch.nodeGroup())));
                return;
            }
        }
        unions.add(branch.withNode(new UnionAll(List.of(branch.node()), List.of(columns), outputs)));
    }
}
