package io.nyala.optimizer.rule;

import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.TableWrite;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Propagates empty inputs, flattens unions, and removes operators that cannot change their input. */
public final class RemoveRedundantOperators implements OptimizerRule {
    private final PartitionPruner pruner;

    public RemoveRedundantOperators(PartitionPruner pruner) {
        this.pruner = pruner;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(root, this::rewriteNode);
    }

    private PlanNode rewriteNode(PlanNode node) {
        return switch (node) {
            case TableScan scan
            when splitConjuncts(scan.filter()).contains(Literal.FALSE)
                    || pruner.pruneScan(scan).getFileCount() == 0 -> {
                pruner.recordFileDependence();
                yield createEmpty(node);
            }
            case Aggregate aggregate when aggregate.keys().isEmpty() -> node;
            case TableWrite _ -> node;
            case Unary unary when Plans.isEmpty(unary.input()) -> createEmpty(node);
            case Limit limit when limit.rowCount() == 0 -> createEmpty(node);
            case Limit limit when limit.rowCount() == Long.MAX_VALUE && limit.offset() == 0 -> limit.input();
            case Aggregate aggregate
            when aggregate.calls().isEmpty()
                    && PlanProperties.isUniqueOn(aggregate.input(), new HashSet<>(aggregate.keys())) ->
                Plans.selectColumns(aggregate.input(), aggregate.keys());
            case Expand expand
            when expand.projections().size() == 1 ->
                new Project(
                        expand.input(), expand.outputs(), expand.projections().getFirst());
            case Join join -> rewriteJoin(join);
            case UnionAll union -> flattenUnion(union);
            default -> node;
        };
    }

    private static PlanNode rewriteJoin(Join join) {
        JoinKind kind = join.kind();
        if (!Plans.isLeftDriven(kind)) {
            return join;
        }
        boolean discardsUnmatched = kind == JoinKind.INNER || kind == JoinKind.SEMI;
        if (Plans.isEmpty(join.left()) || (discardsUnmatched && Plans.isEmpty(join.right()))) {
            return createEmpty(join);
        }
        if (Plans.isEmpty(join.right())) {
            Map<Column, Expression> assignments = new LinkedHashMap<>();
            for (Column column : join.getOutputColumns()) {
                assignments.put(column, column.equals(join.mark()) ? Literal.FALSE : new Literal(null, column.type()));
            }
            assignments.putAll(Plans.createPassThrough(join.left().getOutputColumns()));
            return Plans.createProject(join.left(), assignments);
        }
        if (kind == JoinKind.INNER && isEmptyRow(join.right())) {
            return Plans.addFilter(join.left(), splitConjuncts(join.condition()));
        }
        if (kind == JoinKind.INNER && isEmptyRow(join.left())) {
            return Plans.addFilter(join.right(), splitConjuncts(join.condition()));
        }
        return join;
    }

    private static boolean isEmptyRow(PlanNode node) {
        return node instanceof Values values
                && values.outputs().isEmpty()
                && values.rows().size() == 1;
    }

    private static PlanNode flattenUnion(UnionAll union) {
        List<PlanNode> inputs = new ArrayList<>();
        List<List<Column>> inputColumns = new ArrayList<>();
        for (int index = 0; index < union.inputs().size(); index++) {
            PlanNode input = union.inputs().get(index);
            List<Column> columns = union.inputColumns().get(index);
            if (input instanceof UnionAll nested) {
                inputs.addAll(nested.inputs());
                for (List<Column> nestedColumns : nested.inputColumns()) {
                    inputColumns.add(new ColumnRenamer(Plans.zipColumns(nested.outputs(), nestedColumns))
                            .renameColumns(columns));
                }
            } else if (!Plans.isEmpty(input)) {
                inputs.add(input);
                inputColumns.add(columns);
            }
        }
        return switch (inputs.size()) {
            case 0 -> createEmpty(union);
            case 1 -> new Project(inputs.getFirst(), union.outputs(), List.copyOf(inputColumns.getFirst()));
            default -> new UnionAll(inputs, inputColumns, union.outputs());
        };
    }

    private static PlanNode createEmpty(PlanNode node) {
        return Plans.createEmpty(node.getOutputColumns());
    }
}
