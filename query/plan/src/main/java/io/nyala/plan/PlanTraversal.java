package io.nyala.plan;

import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.TableWrite;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanNode.VirtualScan;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanNode.WorkTableScan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Traversals of plan trees. They avoid lists for a Unary node, since most planning runs before the JIT has optimized it. */
public final class PlanTraversal {
    private PlanTraversal() {}

    /** Returns the nodes in pre-order. A node's index in this list identifies it within a fragment on every worker. */
    public static List<PlanNode> listNodes(PlanNode root) {
        return findNodes(root, PlanNode.class);
    }

    /** Returns the nodes of nodeClass in pre-order. */
    public static <T extends PlanNode> List<T> findNodes(PlanNode root, Class<T> nodeClass) {
        List<T> nodes = new ArrayList<>();
        visitNodes(root, node -> {
            if (nodeClass.isInstance(node)) {
                nodes.add(nodeClass.cast(node));
            }
        });
        return nodes;
    }

    /** Calls visitor on every node in pre-order. */
    public static void visitNodes(PlanNode root, Consumer<PlanNode> visitor) {
        visitor.accept(root);
        if (root instanceof PlanNode.Unary unary) {
            visitNodes(unary.input(), visitor);
            return;
        }
        for (PlanNode input : root.getInputs()) {
            visitNodes(input, visitor);
        }
    }

    public static PlanNode skipProjections(PlanNode node) {
        return node instanceof PlanNode.Project project ? skipProjections(project.input()) : node;
    }

    public static boolean containsNode(PlanNode root, Predicate<PlanNode> predicate) {
        if (predicate.test(root)) {
            return true;
        }
        if (root instanceof PlanNode.Unary unary) {
            return containsNode(unary.input(), predicate);
        }
        for (PlanNode input : root.getInputs()) {
            if (containsNode(input, predicate)) {
                return true;
            }
        }
        return false;
    }

    /** Applies rewriter to every node, inputs first. Unchanged subtrees keep their identity. */
    public static PlanNode rewriteBottomUp(PlanNode root, UnaryOperator<PlanNode> rewriter) {
        if (root instanceof PlanNode.Unary unary) {
            return rewriter.apply(replaceInput(unary, rewriteBottomUp(unary.input(), rewriter)));
        }
        return rewriter.apply(
                root instanceof TableScan ? root : rewriteInputs(root, input -> rewriteBottomUp(input, rewriter)));
    }

    /** Applies rewriter to the direct inputs, in order. Returns node itself if none changes. */
    public static PlanNode rewriteInputs(PlanNode node, UnaryOperator<PlanNode> rewriter) {
        if (node instanceof PlanNode.Unary unary) {
            return replaceInput(unary, rewriter.apply(unary.input()));
        }
        List<PlanNode> inputs = node.getInputs();
        List<PlanNode> rewrittenInputs = new ArrayList<>(inputs.size());
        boolean isChanged = false;
        for (PlanNode input : inputs) {
            PlanNode rewrittenInput = rewriter.apply(input);
            isChanged |= rewrittenInput != input;
            rewrittenInputs.add(rewrittenInput);
        }
        return isChanged ? replaceInputs(node, rewrittenInputs) : node;
    }

    public static PlanNode replaceInput(PlanNode.Unary node, PlanNode input) {
        return input == node.input() ? node : replaceInputs(node, List.of(input));
    }

    /** Returns node with inputs in place of getInputs(). */
    public static PlanNode replaceInputs(PlanNode node, List<PlanNode> inputs) {
        if (inputs.isEmpty()) {
            return node;
        }
        PlanNode first = inputs.getFirst();
        PlanNode last = inputs.getLast();
        return switch (node) {
            case TableScan _, VirtualScan _, Values _, WorkTableScan _, RemoteSource _, SharedScan _ -> node;
            case Filter filter -> new Filter(first, filter.condition());
            case Project project -> new Project(first, project.outputs(), project.expressions());
            case Unnest unnest -> new Unnest(first, unnest.calls(), unnest.ordinality());
            case Aggregate aggregate -> new Aggregate(first, aggregate.keys(), aggregate.calls(), aggregate.step());
            case Expand expand -> new Expand(first, expand.outputs(), expand.projections());
            case Join join -> join.withInputs(first, last, join.condition());
            case DependentJoin join -> new DependentJoin(join.kind(), first, last, join.condition(), join.mark());
            case Window window -> new Window(first, window.partitionBy(), window.orderBy(), window.calls());
            case PlanNode.RankFilter filter ->
                new PlanNode.RankFilter(first, filter.partitionBy(), filter.key(), filter.maxRank(), filter.isDense());
            case PlanNode.SecurityBarrier barrier ->
                new PlanNode.SecurityBarrier(
                        first, barrier.viewName(), barrier.pruning(), barrier.visibleKeys(), barrier.canFail());
            case PlanNode.GroupBounds _ -> node;
            case PlanNode.TopGroupFilter filter ->
                new PlanNode.TopGroupFilter(first, (RemoteSource) last, filter.ranking());
            case PlanNode.CandidateBuckets buckets ->
                new PlanNode.CandidateBuckets(first, buckets.ranking(), buckets.bucket());
            case Sort sort -> new Sort(first, sort.keys());
            case TopN topN -> new TopN(first, topN.keys(), topN.rowCount());
            case Limit limit -> new Limit(first, limit.offset(), limit.rowCount());
            case UnionAll union -> new UnionAll(inputs, union.inputColumns(), union.outputs());
            case RecursiveUnion union ->
                new RecursiveUnion(union.workTableId(), first, last, union.isDistinct(), union.outputs());
            case TableWrite write ->
                new TableWrite(
                        first,
                        write.tableId(),
                        write.columns(),
                        write.columnNames(),
                        write.sortColumnIds(),
                        write.boundColumnIds(),
                        write.output());
        };
    }
}
