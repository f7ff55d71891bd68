package io.nyala.optimizer.fragment;

import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.PlannedQuery;
import io.nyala.optimizer.PlanningContext;
import io.nyala.optimizer.estimate.CardinalityEstimator;
import io.nyala.optimizer.estimate.CostModel;
import io.nyala.optimizer.estimate.Estimate;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.partition.ScanRanges;
import io.nyala.optimizer.state.JoinRoute;
import io.nyala.optimizer.state.PlanningState;
import io.nyala.optimizer.template.BindingStep;
import io.nyala.optimizer.template.BindingStep.ScanKey;
import io.nyala.optimizer.template.PlanTemplate;
import io.nyala.optimizer.template.ScanBinder;
import io.nyala.optimizer.tree.KeyOrigin;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.DistributedPlan;
import io.nyala.plan.Fragment;
import io.nyala.plan.Fragment.Placement;
import io.nyala.plan.FrequentKeys;
import io.nyala.plan.GroupRanking;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.SortKey;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Collects the PlanTemplate of one plan, and creates the exchanges between fragments. */
final class FragmentBuilder {
    /** With twice the nodes, a shuffled join was slower than the routed one. See journal/file-parts.md. */
    private static final int MIN_PARTS_SPEEDUP = 3;

    private final PlanningContext context;
    private final PartitionPruner pruner;
    private final CardinalityEstimator estimator;
    private final CostModel costModel;
    private final List<Fragment> fragments = new ArrayList<>();
    private final ScanBinder binder;
    private final IdentityHashMap<PlanNode, Double> rowCounts = new IdentityHashMap<>();

    FragmentBuilder(PlanningState state) {
        this.context = state.context();
        this.pruner = state.pruner();
        this.estimator = state.estimator();
        this.costModel = state.costModel();
        this.binder = new ScanBinder(state);
    }

    PlanTemplate createTemplate(Branch root) {
        fragments.addFirst(createFragment(0, root, Fragment.Output.RESULT, List.of()));
        if (fragments.stream()
                .anyMatch(fragment ->
                        PlanTraversal.containsNode(fragment.root(), PlanNode.TableWrite.class::isInstance))) {
            // Each node writes files of its own, which would be smaller and have overlapping bounds.
            for (int scanId = 0; scanId < binder.getScans().size(); scanId++) {
                binder.applyStep(new BindingStep.KeepWholeFiles(scanId));
            }
        }
        return new PlanTemplate(new DistributedPlan(fragments), binder.getSteps(), rowCounts);
    }

    /** @param template the result of createTemplate */
    PlannedQuery bindTemplate(PlanTemplate template) {
        return binder.bindFragments(template, UnaryOperator.identity());
    }

    void recordRowCount(PlanNode node, double rowCount) {
        rowCounts.put(node, rowCount);
    }

    /** @param minRowCount the number of rows after which the consumer stops reading */
    Branch createScan(TableScan plannedScan, boolean isReplicated, long minRowCount) {
        if (!binder.applyStep(
                new BindingStep.SelectFiles(plannedScan, isReplicated, minRowCount, pruner.findOrder(plannedScan)))) {
            pruner.recordFileDependence();
            return Branch.createOnCoordinator(Plans.createEmpty(plannedScan.outputs()));
        }
        int scanId = binder.getScans().size() - 1;
        BoundScan bound = binder.getScans().getLast();
        TableScan scan = binder.getLogicalScan(scanId);
        int nodeCount = scan == plannedScan && bound.partRowCount() == BoundScan.WHOLE_FILES
                ? costModel.estimateScanNodeCount(bound.files().getFileCount())
                : estimator.estimateNode(plannedScan).nodeCount();
        TableScan node = new TableScan(
                scanId,
                scan.tableId(),
                scan.tableName(),
                scan.columns(),
                scan.filter(),
                scan.outputs(),
                isReplicated,
                scan.rollup());
        return new Branch(node, Placement.SOURCE, 0, nodeCount, Branch.ANY_GROUP);
    }

    /**
     * Returns what executes for barrier above input: an operator that keeps all rows. No runtime filter passes a Limit. Those
     * on columns pass a Filter, but those on expressions, which a scan would evaluate on hidden rows, do not.
     */
    static PlanNode lowerBarrier(SecurityBarrier barrier, PlanNode input) {
        return switch (barrier.pruning()) {
            case UNRESTRICTED -> input;
            case DEFERRED -> new Filter(input, Literal.TRUE);
            case VISIBLE_KEYS, NONE -> new Limit(input, 0, Long.MAX_VALUE);
        };
    }

    /** Brings all rows to the coordinator. */
    Distribution gatherRows(Distribution input, Estimate estimate) {
        if (input.isOnCoordinator()) {
            return input;
        }
        PlanNode node = combineSources(
                input,
                estimate,
                branch -> branch.placement() == Placement.COORDINATOR
                        ? branch.node()
                        : createSource(branch, Fragment.Output.BROADCAST, List.of()));
        return Distribution.createUnpartitioned(Branch.createOnCoordinator(node));
    }

    /** Brings the rows of branch, which are in the order of keys on each node, to the coordinator in that order. */
    Distribution mergeRows(Branch branch, double rowCount, List<SortKey> keys) {
        PlanNode node = new RemoteSource(
                addFragment(branch, Fragment.Output.BROADCAST, List.of()),
                branch.node().getOutputColumns(),
                keys);
        recordRowCount(branch.node(), rowCount);
        recordRowCount(node, rowCount);
        return Distribution.createUnpartitioned(Branch.createOnCoordinator(node));
    }

    /** Returns a node that receives all rows on every node of the fragment in which it is used. */
    PlanNode broadcastRows(Distribution input, Estimate estimate, int receiverCount) {
        Distribution senders = costModel.prefersRelay(estimate, input.getNodeCount(), receiverCount)
                ? gatherRows(input, estimate)
                : input;
        return combineSources(senders, estimate, branch -> createSource(branch, Fragment.Output.BROADCAST, List.of()));
    }

    Distribution shuffleRows(Distribution input, Estimate estimate, List<Column> hashColumns) {
        return shuffleRows(input, estimate, hashColumns, null);
    }

    Distribution shuffleRows(
            Distribution input, Estimate estimate, List<Column> hashColumns, @Nullable FrequentKeys frequentKeys) {
        PlanNode node = combineSources(input, estimate, branch -> {
            PlanNode source = createSource(branch, Fragment.Output.HASH, hashColumns);
            if (frequentKeys != null) {
                fragments.add(fragments.removeLast().withFrequentKeys(frequentKeys));
            }
            return source;
        });
        double byteCount = estimate.getTotalBytes();
        return new Distribution(
                List.of(new Branch(
                        node,
                        Placement.HASH,
                        byteCount,
                        costModel.estimateReceiverCount(byteCount, input.getNodeCount()),
                        Branch.ANY_GROUP)),
                frequentKeys == null ? Plans.mapList(hashColumns, Set::of) : List.of());
    }

    /** Returns a node that receives the rows of input whose keys may occur in the local files of route's receiver. */
    PlanNode routeRows(Distribution input, Estimate estimate, JoinRoute route, boolean keepsUnmatchedRows) {
        requireWholeFiles(route.receiver());
        KeyOrigin sender = route.sender();
        return combineSources(input, estimate, branch -> {
            RemoteSource source = createSource(branch, Fragment.Output.BOUNDS, List.of(route.getSentKey()));
            binder.applyStep(new BindingStep.RouteByBounds(
                    source.fragmentId(),
                    ScanKey.of(route.receiver()),
                    sender == null ? null : ScanKey.of(sender),
                    keepsUnmatchedRows,
                    estimate.rowCount()));
            return source;
        });
    }

    /** Whether saving a shuffle is worth the nodes that origin's scan loses if its files stay whole. */
    boolean affordsWholeFiles(KeyOrigin origin) {
        int scanId = origin.scan().scanId();
        BoundScan scan = binder.getScans().get(scanId);
        return context.acceptsRewrite(scan.partRowCount() == BoundScan.WHOLE_FILES
                || MIN_PARTS_SPEEDUP * scan.files().getFileCount()
                        > estimator.estimateNode(binder.getLogicalScan(scanId)).nodeCount());
    }

    /** Records that the plan relies on one node scanning all rows of each file of origin. */
    void requireWholeFiles(KeyOrigin origin) {
        binder.applyStep(new BindingStep.KeepWholeFiles(origin.scan().scanId()));
    }

    /** Records that the plan relies on no two files of origin sharing a value. */
    void requireDisjointFiles(KeyOrigin origin) {
        pruner.recordFileDependence();
        requireWholeFiles(origin);
    }

    /** @param origin in a fragment of this plan */
    ScanRanges getRanges(KeyOrigin origin) {
        return binder.getRanges(ScanKey.of(origin));
    }

    /** As BindingStep.RemoveUnmatchedFiles, if that leaves the other rows of origin unchanged. */
    void removeUnmatchedFiles(KeyOrigin origin, KeyOrigin other) {
        if (origin.isFilterable()) {
            binder.applyStep(new BindingStep.RemoveUnmatchedFiles(ScanKey.of(origin), ScanKey.of(other)));
        }
    }

    /** Ends branch in a fragment that keeps its rows, and returns a branch that reads all their columns. */
    Branch shareRows(Branch branch) {
        int fragmentId = addFragment(branch, Fragment.Output.LOCAL, List.of());
        return new Branch(
                SharedPlans.createScan(fragmentId, branch.node().getOutputColumns()),
                branch.placement() == Placement.SOURCE ? Placement.COLOCATED : branch.placement(),
                branch.inputBytes(),
                branch.nodeCount(),
                branch.placement() == Placement.COORDINATOR
                        ? Branch.ANY_GROUP
                        : fragments.getLast().hashGroup());
    }

    /** Adds a TopGroupFilter to states, and the two fragments that give it its candidates. The result must end in the next fragment. */
    Branch filterTopGroups(Branch states, GroupRanking ranking) {
        int filterFragmentId = fragments.size() + 3;
        ColumnAllocator allocator = context.columnAllocator();
        Column bucket = allocator.allocateColumn("bucket", DataType.INTEGER);
        List<Column> boundColumns = Plans.concatenate(
                Plans.allocateCopies(ranking.keys(), allocator),
                List.of(
                        bucket,
                        allocator.allocateColumn("lower_bound", DataType.DOUBLE),
                        allocator.allocateColumn("upper_bound", DataType.DOUBLE)));
        Branch bounds = new Branch(
                new PlanNode.GroupBounds(filterFragmentId, boundColumns),
                states.placement() == Placement.SOURCE ? Placement.COLOCATED : states.placement(),
                0,
                states.nodeCount(),
                states.nodeGroup() == Branch.ANY_GROUP ? filterFragmentId : states.nodeGroup());
        Branch candidates = Branch.createOnCoordinator(new PlanNode.CandidateBuckets(
                createSource(bounds, Fragment.Output.BROADCAST, List.of()), ranking, bucket));
        return states.withNode(new PlanNode.TopGroupFilter(
                states.node(), createSource(candidates, Fragment.Output.BROADCAST, List.of()), ranking));
    }

    private PlanNode combineSources(Distribution input, Estimate estimate, Function<Branch, PlanNode> sourceFactory) {
        List<PlanNode> sources = Plans.mapList(input.branches(), sourceFactory);
        PlanNode result = sources.getFirst();
        if (sources.size() > 1) {
            List<Column> outputs = result.getOutputColumns();
            sources = Plans.mapList(sources, source -> {
                List<Column> copies = Plans.allocateCopies(outputs, context.columnAllocator());
                return source instanceof RemoteSource remote
                        ? new RemoteSource(remote.fragmentId(), copies)
                        : new Project(source, copies, List.copyOf(outputs));
            });
            result = new UnionAll(sources, Plans.mapList(sources, PlanNode::getOutputColumns), outputs);
        }
        recordRowCount(result, estimate.rowCount());
        return result;
    }

    private RemoteSource createSource(Branch branch, Fragment.Output output, List<Column> hashColumns) {
        return new RemoteSource(
                addFragment(branch, output, hashColumns), branch.node().getOutputColumns());
    }

    private int addFragment(Branch branch, Fragment.Output output, List<Column> hashColumns) {
        int fragmentId = fragments.size() + 1;
        fragments.add(createFragment(fragmentId, branch, output, hashColumns));
        return fragmentId;
    }

    private static Fragment createFragment(int id, Branch branch, Fragment.Output output, List<Column> hashColumns) {
        int hashGroup = branch.nodeGroup() == Branch.ANY_GROUP ? id : branch.nodeGroup();
        return new Fragment(
                id, branch.node(), branch.placement(), output, hashColumns, (long) branch.inputBytes(), hashGroup);
    }
}
