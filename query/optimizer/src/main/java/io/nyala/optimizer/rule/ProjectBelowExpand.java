package io.nyala.optimizer.rule;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.optimizer.tree.OptimizerRule;
import io.nyala.optimizer.tree.PlanProperties;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.ColumnRenamer;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Expand;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.UnionAll;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Moves a projection of the rows of grouping sets below their Expand. It is then evaluated once per input row, and the
 * aggregate reads the Expand directly, as the other rules for grouping sets require.
 */
public final class ProjectBelowExpand implements OptimizerRule {
    private final ColumnAllocator allocator;

    public ProjectBelowExpand(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    @Override
    public PlanNode rewritePlan(PlanNode root) {
        return PlanTraversal.rewriteBottomUp(root, node -> switch (node) {
            case Project project -> moveProject(project);
            case UnionAll union
            when union.inputs().getFirst() instanceof Expand ->
                PlanTraversal.rewriteInputs(union, ProjectBelowExpand::mergeIntoValues);
            default -> node;
        });
    }

    private PlanNode moveProject(Project project) {
        return switch (project.input()) {
            case Expand expand -> moveBelowExpand(project, expand);
            case UnionAll union
            when union.inputs().size() == 2
                    && union.inputs().getFirst() instanceof Expand expand
                    && union.inputs().getLast() instanceof Values -> {
                PlanNode first = moveBelowExpand(copyForInput(project, union, 0), expand);
                PlanNode last = mergeIntoValues(copyForInput(project, union, 1));
                yield first instanceof Expand
                        ? new UnionAll(
                                List.of(first, last),
                                List.of(first.getOutputColumns(), last.getOutputColumns()),
                                project.outputs())
                        : project;
            }
            default -> project;
        };
    }

    /** Returns project itself if one of its computed values could differ between the copies of a row. */
    private PlanNode moveBelowExpand(Project project, Expand expand) {
        Map<Column, Expression> commonValues = Plans.getCommonValues(expand);
        Map<Column, Expression> assignments = new LinkedHashMap<>();
        List<Expression> values = new ArrayList<>();
        for (Expression expression : project.expressions()) {
            if (Predicates.isTrivial(expression)) {
                values.add(expression);
            } else if (Predicates.usesOnly(expression, commonValues.keySet())
                    && !FunctionRegistry.isVolatile(expression)) {
                values.add(Plans.assignColumn(
                        Expressions.replaceColumns(expression, commonValues), assignments, allocator));
            } else {
                return project;
            }
        }
        return new Expand(
                Plans.appendColumns(expand.input(), assignments),
                project.outputs(),
                applyToRows(values, expand.outputs(), expand.projections()));
    }

    /** The rows of the empty sets must stay a Values node to be recognized. */
    private static PlanNode mergeIntoValues(PlanNode node) {
        return node instanceof Project project
                        && project.input() instanceof Values values
                        && !PlanProperties.isVolatile(project)
                ? new Values(project.outputs(), applyToRows(project.expressions(), values.outputs(), values.rows()))
                : node;
    }

    private Project copyForInput(Project project, UnionAll union, int inputIndex) {
        ColumnRenamer renamer = new ColumnRenamer(
                Plans.zipColumns(union.outputs(), union.inputColumns().get(inputIndex)));
        return new Project(
                union.inputs().get(inputIndex),
                Plans.allocateCopies(project.outputs(), allocator),
                Plans.mapList(project.expressions(), renamer::renameExpression));
    }

    private static List<List<Expression>> applyToRows(
            List<Expression> expressions, List<Column> columns, List<List<Expression>> rows) {
        return Plans.mapList(rows, row -> {
            Map<Column, Expression> rowValues = Plans.zipColumns(columns, row);
            return Plans.mapList(expressions, expression -> Expressions.replaceColumns(expression, rowValues));
        });
    }
}
