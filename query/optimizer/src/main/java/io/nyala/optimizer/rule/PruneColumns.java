package io.nyala.optimizer.rule;

import static io.nyala.optimizer.tree.Plans.filterList;

import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.SharedPlans;
import io.nyala.plan.AggregateCall;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.RemoteSource;
import io.nyala.plan.PlanNode.SharedScan;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanNode.VirtualScan;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanNode.WorkTableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Removes the columns, calls and outer joins that nothing above them uses. Every node ends up emitting only used columns. */
public final class PruneColumns implements OptimizerRule {

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return pruneTree(root);
    }

    /** The order of the outputs of root is kept if root is a Project. */
    public static PlanNode pruneTree(PlanNode root) {
        return pruneNode(root, Plans.getOutputSet(root));
    }

    /** Prunes root, and each shared plan to the columns that any of its scans reads. */
    @Override
    public PlanNode rewriteStatement(PlanNode root, SharedPlans sharedPlans) {
        PlanNode prunedRoot = rewritePlan(root);
        List<SharedScan> scans = PlanTraversal.findNodes(prunedRoot, SharedScan.class);
        for (int sharedId : sharedPlans.listReadIds(prunedRoot).reversed()) {
            Set<Column> required = new HashSet<>();
            List<SharedScan> readers = filterList(scans, scan -> scan.sharedId() == sharedId);
            readers.forEach(scan -> required.addAll(sharedPlans.getSourceColumns(scan)));
            if (!readers.isEmpty()) {
                sharedPlans.replacePlan(sharedId, pruneNode(sharedPlans.getPlan(sharedId), required));
                scans.addAll(PlanTraversal.findNodes(sharedPlans.getPlan(sharedId), SharedScan.class));
            }
        }
        return prunedRoot;
    }

    /** Returns a plan that emits exactly those outputs of node that are in required. */
    private static PlanNode pruneNode(PlanNode node, Set<Column> required) {
        List<Column> originalOutputs = node.getOutputColumns();
        // Each node below copies the set, which above a long chain of joins has the columns of all of them.
        PlanNode pruned = pruneOperator(
                node,
                required.size() > 2 * originalOutputs.size()
                        ? new HashSet<>(filterList(originalOutputs, required::contains))
                        : required);
        List<Column> outputs = pruned.getOutputColumns();
        return required.containsAll(outputs)
                ? pruned
                : Plans.selectColumns(pruned, filterList(outputs, required::contains));
    }

    /** Returns a plan that emits at least those outputs of node that are in required. */
    private static PlanNode pruneOperator(PlanNode node, Set<Column> required) {
        return switch (node) {
            case TableScan scan -> pruneScan(scan, required);
            case VirtualScan scan -> {
                Set<Column> used = addUsedColumns(required, scan);
                List<Integer> indexes = findIndexes(scan.outputs(), used);
                yield new VirtualScan(
                        scan.table(),
                        selectElements(scan.outputs(), indexes),
                        selectElements(scan.columnIndexes(), indexes),
                        scan.filterHint());
            }
            case Values values -> {
                List<Integer> indexes = findIndexes(values.outputs(), required);
                yield new Values(selectElements(values.outputs(), indexes), selectFromRows(values.rows(), indexes));
            }
            case SharedScan scan -> {
                List<Integer> indexes = findIndexes(scan.outputs(), required);
                yield new SharedScan(
                        scan.sharedId(),
                        selectElements(scan.outputs(), indexes),
                        selectElements(scan.columnIndexes(), indexes));
            }
            case Unary unary -> pruneUnary(unary, required);
            case Join join ->
                isUnused(join, required) ? pruneOperator(join.left(), required) : pruneInputs(join, required);
            case DependentJoin join -> {
                Set<Column> used = addUsedColumns(required, join);
                PlanNode right = pruneNode(join.right(), used);
                PlanTraversal.visitNodes(right, descendant -> NodeExpressions.collectUsedColumns(descendant, used));
                yield PlanTraversal.replaceInputs(join, List.of(pruneNode(join.left(), used), right));
            }
            case UnionAll union -> pruneUnion(union, required);
            case RecursiveUnion union -> PlanTraversal.rewriteInputs(union, PruneColumns::pruneTree);
            case WorkTableScan _, RemoteSource _, PlanNode.TopGroupStep _ -> node;
        };
    }

    private static PlanNode pruneUnary(Unary node, Set<Column> required) {
        PlanNode input = node.input();
        return switch (node) {
            case Project project -> {
                List<Integer> indexes = findIndexes(project.outputs(), required);
                Project pruned = new Project(
                        input,
                        selectElements(project.outputs(), indexes),
                        selectElements(project.expressions(), indexes));
                yield PlanTraversal.replaceInput(pruned, pruneOperator(input, addUsedColumns(Set.of(), pruned)));
            }
            case Expand expand -> {
                List<Integer> indexes = findIndexes(expand.outputs(), required);
                yield pruneInputs(
                        new Expand(
                                input,
                                selectElements(expand.outputs(), indexes),
                                selectFromRows(expand.projections(), indexes)),
                        Set.of());
            }
            case Aggregate aggregate -> {
                List<AggregateCall> calls = filterList(
                        aggregate.calls(),
                        call -> required.contains(call.outputs().getFirst()));
                yield calls.isEmpty() && aggregate.keys().isEmpty() && !PlanProperties.readsWorkTable(input)
                        ? new Values(List.of(), List.of(List.of()))
                        : pruneInputs(new Aggregate(input, aggregate.keys(), calls, aggregate.step()), Set.of());
            }
            case Window window -> {
                List<WindowCall> calls = filterList(window.calls(), call -> required.contains(call.output()));
                yield calls.isEmpty()
                        ? pruneOperator(input, required)
                        : pruneInputs(new Window(input, window.partitionBy(), window.orderBy(), calls), required);
            }
            default -> pruneInputs(node, required);
        };
    }

    private static PlanNode pruneInputs(PlanNode node, Set<Column> passedThrough) {
        Set<Column> used = addUsedColumns(passedThrough, node);
        return PlanTraversal.rewriteInputs(node, input -> pruneNode(input, used));
    }

    /** Whether join only appends columns to its left rows, none of which is required. */
    private static boolean isUnused(Join join, Set<Column> required) {
        return switch (join.kind()) {
            case MARK -> !required.contains(join.mark());
            case ASOF -> Collections.disjoint(required, join.right().getOutputColumns());
            case LEFT ->
                Collections.disjoint(required, join.right().getOutputColumns())
                        && PlanProperties.hasAtMostOneMatch(join);
            default -> false;
        };
    }

    private static PlanNode pruneScan(TableScan scan, Set<Column> required) {
        Set<Column> used = addUsedColumns(required, scan);
        return scan.withColumns(
                filterList(scan.columns(), column -> used.contains(column.column())),
                scan.filter(),
                filterList(scan.outputs(), required::contains));
    }

    private static PlanNode pruneUnion(UnionAll union, Set<Column> required) {
        List<Integer> indexes = findIndexes(union.outputs(), required);
        List<List<Column>> inputColumns = selectFromRows(union.inputColumns(), indexes);
        List<PlanNode> inputs = new ArrayList<>();
        for (int index = 0; index < inputColumns.size(); index++) {
            inputs.add(pruneNode(union.inputs().get(index), new HashSet<>(inputColumns.get(index))));
        }
        return new UnionAll(inputs, inputColumns, selectElements(union.outputs(), indexes));
    }

    private static Set<Column> addUsedColumns(Set<Column> columns, PlanNode node) {
        Set<Column> used = new HashSet<>(columns);
        NodeExpressions.collectUsedColumns(node, used);
        return used;
    }

    private static List<Integer> findIndexes(List<Column> columns, Set<Column> required) {
        List<Integer> indexes = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            if (required.contains(columns.get(index))) {
                indexes.add(index);
            }
        }
        return indexes;
    }

    private static <T> List<T> selectElements(List<T> elements, List<Integer> indexes) {
        return Plans.mapList(indexes, elements::get);
    }

    private static <T> List<List<T>> selectFromRows(List<List<T>> rows, List<Integer> indexes) {
        return Plans.mapList(rows, row -> selectElements(row, indexes));
    }
}
