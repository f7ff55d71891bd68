package io.nyala.optimizer.nested;

import static java.util.Objects.requireNonNull;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.optimizer.rule.PruneColumns;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.DependentJoin;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.RecursiveUnion;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.SetCall;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanNode.Window;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes each selected field of a nested column a column of its scan. The scan then reads and prunes it like a flat
 * column, and PruneColumns removes the nested column unless it is also used whole.
 */
public final class PushFields implements OptimizerRule {
    /** @param columnsByPath the outputs of node that hold requested paths. A path may have none */
    private record Result(PlanNode node, Map<Expression, Column> columnsByPath) {}

    private final ColumnAllocator allocator;
    /** The outputs of the calls of unnest beside which a field of the same array is unnested. */
    private final Set<Column> splitOutputs = new HashSet<>();

    public PushFields(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        if (!PlanTraversal.containsNode(root, PushFields::scansStruct)) {
            return root;
        }
        // The second pass pushes the fields that narrowUnusedCalls has selected.
        PlanNode pruned = PruneColumns.pruneTree(pushPaths(root, Set.of()).node);
        return pushPaths(narrowUnusedCalls(pruned), Set.of()).node;
    }

    private static boolean scansStruct(PlanNode node) {
        for (ScanColumn column : node instanceof TableScan scan ? scan.columns() : List.<ScanColumn>of()) {
            if (column.column().type().findInnerStruct() != null) {
                return true;
            }
        }
        return false;
    }

    /** @param allRequests field paths that nodes above use; those whose root original does not emit are ignored */
    private Result pushPaths(PlanNode original, Collection<Expression> allRequests) {
        PlanNode node = ExpressionRewrites.rewriteExpressions(original, FieldPaths::extendPaths);
        Set<Column> outputs = Plans.getOutputSet(node);
        List<Expression> requests = Plans.filterList(allRequests, path -> outputs.contains(FieldPaths.findRoot(path)));
        return switch (node) {
            case TableScan scan when scan.rollup() == null -> pushIntoScan(scan, requests);
            case Project project -> pushThroughProject(project, requests);
            case Unnest unnest -> pushThroughUnnest(unnest, requests);
            case DependentJoin join -> pushThroughSubquery(join, requests);
            case UnionAll union when !requests.isEmpty() -> pushThroughUnion(union, requests);
            case Filter _, Join _, Sort _, TopN _, Limit _, Window _, SecurityBarrier _ ->
                pushIntoInputs(node, requests);
            default -> new Result(pushIntoInputs(node, List.of()).node, Map.of());
        };
    }

    /** Requests from the inputs both requests and the paths that node itself uses. */
    private Result pushIntoInputs(PlanNode node, List<Expression> requests) {
        Set<Expression> paths = collectPaths(node, requests);
        Map<Expression, Column> columnsByPath = new HashMap<>();
        PlanNode rewritten = PlanTraversal.rewriteInputs(node, input -> {
            Result result = pushPaths(input, paths);
            columnsByPath.putAll(result.columnsByPath);
            return result.node;
        });
        rewritten = ExpressionRewrites.rewriteExpressions(
                rewritten, value -> FieldPaths.replacePaths(value, columnsByPath));
        columnsByPath.keySet().retainAll(requests);
        return new Result(rewritten, columnsByPath);
    }

    private Result pushIntoScan(TableScan scan, List<Expression> requests) {
        List<ScanColumn> columns = new ArrayList<>(scan.columns());
        Map<Expression, Column> columnsByPath = new LinkedHashMap<>();
        for (Expression path : collectPaths(scan, requests)) {
            for (ScanColumn source : scan.columns()) {
                if (source.column().equals(FieldPaths.findRoot(path)) && source.partitionKeyIndex() < 0) {
                    List<String> fieldPath = Plans.concatenate(source.fieldPath(), FieldPaths.listFieldNames(path));
                    columns.add(
                            new ScanColumn(allocateColumn(path, columnsByPath), source.tableColumnId(), -1, fieldPath));
                }
            }
        }
        Expression filter = FieldPaths.replacePaths(scan.filter(), columnsByPath);
        columnsByPath.keySet().retainAll(requests);
        List<Column> outputs = Plans.concatenate(scan.outputs(), columnsByPath.values());
        return new Result(
                new TableScan(
                        scan.scanId(), scan.tableId(), scan.tableName(), columns, filter, outputs, scan.isReplicated()),
                columnsByPath);
    }

    /** Adds an output for each request whose root is cheap to compute twice. */
    private Result pushThroughProject(Project project, List<Expression> requests) {
        Map<Column, Expression> assignments = Plans.getAssignments(project);
        Map<Expression, Column> columnsByPath = new HashMap<>();
        for (Expression path : requests) {
            Expression source = requireNonNull(assignments.get(FieldPaths.findRoot(path)));
            if (Predicates.isSafeToDuplicate(source)) {
                assignments.put(allocateColumn(path, columnsByPath), FieldPaths.replaceRoot(path, source));
            }
        }
        Project rewritten = (Project) pushIntoInputs(Plans.createProject(project.input(), assignments), List.of()).node;
        // A new output that merely renames a column passes that through instead, which more rules can follow.
        Map<Column, Expression> newAssignments = Plans.getAssignments(rewritten);
        for (Expression path : requests) {
            if (newAssignments.get(columnsByPath.get(path)) instanceof Column source) {
                newAssignments.remove(columnsByPath.put(path, source));
                newAssignments.put(source, source);
            }
        }
        return new Result(Plans.createProject(rewritten.input(), newAssignments), columnsByPath);
    }

    /** A field of the elements of an array becomes another call, on the array of that field. */
    private Result pushThroughUnnest(Unnest unnest, List<Expression> requests) {
        List<SetCall> calls = new ArrayList<>(unnest.calls());
        Map<Expression, Column> columnsByPath = new HashMap<>();
        for (SetCall call : Plans.filterList(unnest.calls(), PushFields::unnestsStructs)) {
            for (Expression path : requests) {
                if (call.outputs().contains(FieldPaths.findRoot(path))) {
                    calls.add(new SetCall(
                            call.name(),
                            List.of(FieldPaths.replaceRoot(
                                    path, call.arguments().getFirst())),
                            List.of(allocateColumn(path, columnsByPath))));
                    splitOutputs.addAll(call.outputs());
                }
            }
        }
        Result result = pushIntoInputs(new Unnest(unnest.input(), calls, unnest.ordinality()), requests);
        columnsByPath.putAll(result.columnsByPath);
        return new Result(result.node, columnsByPath);
    }

    /** The subquery then refers to fields of the outer query, and decorrelation joins on those and not on whole columns. */
    private Result pushThroughSubquery(DependentJoin join, List<Expression> requests) {
        Set<Expression> paths = collectPaths(join, requests);
        Result right = pushPaths(join.right(), paths);
        PlanTraversal.visitNodes(right.node, node -> paths.addAll(collectPaths(node, List.of())));
        Result left = pushPaths(join.left(), paths);
        PlanNode subquery = PlanTraversal.rewriteBottomUp(
                right.node,
                node -> ExpressionRewrites.rewriteExpressions(
                        node, value -> FieldPaths.replacePaths(value, left.columnsByPath)));
        Map<Expression, Column> columnsByPath = new HashMap<>(left.columnsByPath);
        columnsByPath.putAll(right.columnsByPath);
        Expression condition = FieldPaths.replacePaths(join.condition(), columnsByPath);
        columnsByPath.keySet().retainAll(requests);
        return new Result(new DependentJoin(join.kind(), left.node, subquery, condition, join.mark()), columnsByPath);
    }

    private Result pushThroughUnion(UnionAll union, List<Expression> requests) {
        List<PlanNode> inputs = new ArrayList<>();
        List<List<Column>> inputColumns = new ArrayList<>();
        for (PlanNode input : union.inputs()) {
            List<Column> columns = union.inputColumns().get(inputs.size());
            Map<Column, Expression> assignments = new LinkedHashMap<>();
            for (Expression path : requests) {
                Column source = columns.get(union.outputs().indexOf(FieldPaths.findRoot(path)));
                assignments.put(allocateColumn(path, new HashMap<>()), FieldPaths.replaceRoot(path, source));
            }
            inputColumns.add(Plans.concatenate(columns, assignments.keySet()));
            inputs.add(pushPaths(Plans.appendColumns(input, assignments), List.of()).node);
        }
        Map<Expression, Column> columnsByPath = new HashMap<>();
        List<Column> outputs = Plans.mapList(requests, path -> allocateColumn(path, columnsByPath));
        return new Result(
                new UnionAll(inputs, inputColumns, Plans.concatenate(union.outputs(), outputs)), columnsByPath);
    }

    /** An array whose elements nothing uses only determines the number of rows, for which one of its fields suffices. */
    private PlanNode narrowUnusedCalls(PlanNode root) {
        Set<Column> usedColumns = Plans.getOutputSet(root);
        PlanTraversal.visitNodes(root, node -> {
            NodeExpressions.collectUsedColumns(node, usedColumns);
            if (node instanceof UnionAll || node instanceof RecursiveUnion) {
                node.getInputs().forEach(input -> usedColumns.addAll(input.getOutputColumns()));
            }
        });
        return PlanTraversal.rewriteBottomUp(root, node -> {
            if (!(node instanceof Unnest unnest)) {
                return node;
            }
            List<SetCall> calls = new ArrayList<>();
            for (SetCall call : unnest.calls()) {
                if (!unnestsStructs(call) || usedColumns.containsAll(call.outputs())) {
                    calls.add(call);
                } else if (!splitOutputs.containsAll(call.outputs())) {
                    Expression array =
                            FieldPaths.selectFirstLeaf(call.arguments().getFirst());
                    calls.add(new SetCall(
                            call.name(),
                            List.of(array),
                            List.of(allocator.allocateColumn(
                                    call.name(), array.type().getElementType()))));
                }
            }
            return new Unnest(unnest.input(), calls, unnest.ordinality());
        });
    }

    private static boolean unnestsStructs(SetCall call) {
        if (!call.name().equals("unnest")) {
            return false;
        }
        Expression array = call.arguments().getFirst();
        return array.type().kind() == TypeKind.ARRAY
                && array.type().findInnerStruct() != null
                && Predicates.isSafeToDuplicate(array);
    }

    private static Set<Expression> collectPaths(PlanNode node, List<Expression> requests) {
        Set<Expression> paths = new LinkedHashSet<>(requests);
        NodeExpressions.getExpressions(node).forEach(expression -> FieldPaths.collectPaths(expression, paths));
        return paths;
    }

    /** Returns a new column for path, and adds it to columnsByPath. */
    private Column allocateColumn(Expression path, Map<Expression, Column> columnsByPath) {
        String name = requireNonNull(FieldPaths.findRoot(path)).name() + "."
                + String.join(".", FieldPaths.listFieldNames(path));
        Column column = allocator.allocateColumn(name, path.type());
        columnsByPath.put(path, column);
        return column;
    }
}
