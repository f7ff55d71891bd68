package io.nyala.optimizer.subquery;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Builds a deterministic plan that has at least the values of a nondeterministic one, by skipping the operators that only
 * select rows. A domain needs it above a work table, where the rows of the outer query cannot be shared.
 */
final class DeterministicSuperset {
    private final ColumnAllocator allocator;

    DeterministicSuperset(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    /** Returns a plan with each combination of values of columns that node can emit. Throws 0A000 if there is none. */
    PlanNode buildPlan(PlanNode node, Collection<Column> columns) {
        if (PlanProperties.isDeterministic(node)) {
            return node;
        }
        return switch (node) {
            case Project project -> buildProject(project, columns);
            case UnionAll union -> buildUnion(union, List.copyOf(columns));
            case Join join
            when Plans.isLeftDriven(join.kind())
                    && join.left().getOutputColumns().containsAll(columns) -> buildPlan(join.left(), columns);
            case Join join
            when join.kind().emitsRightColumns() && !FunctionRegistry.isVolatile(join.condition()) ->
                join.kind() == JoinKind.INNER
                        ? buildInnerJoin(join, columns)
                        : buildOuterJoin(join, List.copyOf(columns));
            // Its input without the operators that select rows would have rows that the reader must not see.
            case SecurityBarrier _ -> throw createUnsupportedError();
            // These emit rows that their input lacks.
            case Expand _ -> throw createUnsupportedError();
            case Aggregate aggregate when aggregate.keys().isEmpty() -> throw createUnsupportedError();
            case Unary unary
            when unary.input().getOutputColumns().containsAll(columns) -> buildPlan(unary.input(), columns);
            default -> throw createUnsupportedError();
        };
    }

    private PlanNode buildProject(Project project, Collection<Column> columns) {
        Map<Column, Expression> assignments = Plans.getAssignments(project);
        assignments.keySet().retainAll(columns);
        if (assignments.values().stream().anyMatch(FunctionRegistry::isVolatile)) {
            throw createUnsupportedError();
        }
        Set<Column> usedColumns = new HashSet<>();
        assignments.values().forEach(value -> Expressions.collectColumns(value, usedColumns));
        return Plans.createProject(buildInput(project.input(), usedColumns), assignments);
    }

    private PlanNode buildUnion(UnionAll union, List<Column> outputs) {
        List<List<Column>> inputColumns = Plans.mapList(
                union.inputColumns(),
                sources -> new ColumnRenamer(Plans.zipColumns(union.outputs(), sources)).renameColumns(outputs));
        List<PlanNode> inputs = new ArrayList<>();
        for (PlanNode input : union.inputs()) {
            inputs.add(buildPlan(input, inputColumns.get(inputs.size())));
        }
        return new UnionAll(inputs, inputColumns, outputs);
    }

    private PlanNode buildInnerJoin(Join join, Collection<Column> columns) {
        Set<Column> usedColumns = new HashSet<>(columns);
        NodeExpressions.collectUsedColumns(join, usedColumns);
        return PlanTraversal.rewriteInputs(join, input -> buildInput(input, usedColumns));
    }

    /** Any row of a preserved input may have found no match, so each also occurs padded with NULL. */
    private PlanNode buildOuterJoin(Join join, List<Column> outputs) {
        List<PlanNode> parts = new ArrayList<>();
        parts.add(new Join(JoinKind.INNER, join.left(), join.right(), join.keys(), join.condition(), null));
        if (join.kind() != JoinKind.RIGHT) {
            parts.add(padRows(join.left(), join.right()));
        }
        if (join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.FULL) {
            parts.add(padRows(join.right(), join.left()));
        }
        List<PlanNode> inputs = new ArrayList<>();
        List<List<Column>> inputColumns = new ArrayList<>();
        for (PlanNode part : parts) {
            PlanNode superset = buildPlan(part, outputs);
            ColumnRenamer renamer = ColumnRenamer.createForCopy(superset, allocator);
            inputs.add(renamer.renamePlan(superset));
            inputColumns.add(renamer.renameColumns(outputs));
        }
        return new UnionAll(inputs, inputColumns, outputs);
    }

    private static PlanNode padRows(PlanNode preserved, PlanNode padded) {
        List<Column> columns = padded.getOutputColumns();
        return Plans.appendColumns(
                preserved,
                Plans.zipColumns(columns, Plans.mapList(columns, column -> new Literal(null, column.type()))));
    }

    private PlanNode buildInput(PlanNode input, Set<Column> usedColumns) {
        return buildPlan(input, Plans.filterList(input.getOutputColumns(), usedColumns::contains));
    }

    private static NyalaException createUnsupportedError() {
        return new NyalaException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "a correlated subquery in a recursive term cannot be volatile, or refer to a value that is volatile or depends on row order");
    }
}
