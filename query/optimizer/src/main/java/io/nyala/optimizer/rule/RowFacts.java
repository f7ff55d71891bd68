package io.nyala.optimizer.rule;

import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.expression.Expressions;
import io.nyala.optimizer.tree.ColumnEquivalences;
import io.nyala.optimizer.tree.Plans;
import io.nyala.optimizer.tree.Predicates;
import io.nyala.optimizer.tree.Predicates.ColumnBound;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Join;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.SecurityBarrier;
import io.nyala.plan.PlanNode.Sort;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanNode.TopN;
import io.nyala.plan.PlanNode.Unary;
import io.nyala.plan.PlanNode.Unnest;
import io.nyala.plan.PlanNode.Window;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What is known about every row of a subplan. */
final class RowFacts {
    /** Facts are collected again at each join, so a long chain of joins sees only this many nodes below each. */
    private static final int MAX_NODE_COUNT = 100;

    private final ColumnEquivalences equivalences = new ColumnEquivalences();
    private final Set<Expression> predicates = new LinkedHashSet<>();
    private int remainingNodeCount;

    void addPlan(PlanNode root) {
        remainingNodeCount = MAX_NODE_COUNT;
        addNode(root);
    }

    private void addNode(PlanNode node) {
        if (remainingNodeCount-- <= 0) {
            return;
        }
        switch (node) {
            case TableScan scan -> addConjuncts(splitConjuncts(scan.filter()));
            case Filter filter -> {
                addConjuncts(splitConjuncts(filter.condition()));
                addNode(filter.input());
            }
            case Project project -> {
                for (int index = 0; index < project.outputs().size(); index++) {
                    addEquality(
                            project.outputs().get(index), project.expressions().get(index));
                }
                addNode(project.input());
            }
            case Aggregate aggregate when !aggregate.keys().isEmpty() -> addNode(aggregate.input());
            case Sort _, TopN _, Limit _, Window _, Unnest _, SecurityBarrier _ -> addNode(((Unary) node).input());
            case Join join
            when Plans.isLeftDriven(join.kind()) -> {
                addNode(join.left());
                if (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI) {
                    addConjuncts(splitConjuncts(join.condition()));
                    addNode(join.right());
                }
            }
            default -> {}
        }
    }

    void addConjuncts(List<Expression> conjuncts) {
        for (Expression conjunct : conjuncts) {
            if (Predicates.isEquality(conjunct)
                    && conjunct.getChildren().getFirst() instanceof Column left
                    && conjunct.getChildren().getLast() instanceof Column right) {
                addEquality(left, right);
            } else if (conjunct instanceof Or
                    || (Expressions.getColumns(conjunct).size() == 1 && !(conjunct instanceof Not(IsNull _)))) {
                predicates.add(conjunct);
            }
        }
    }

    private void addEquality(Column left, Expression value) {
        if (value instanceof Column right && !left.equals(right) && Predicates.hasExactEquality(left.type())) {
            equivalences.addEquality(left, right);
        }
    }

    /** Returns the implied conditions on the outputs of node. */
    List<Expression> deriveConjuncts(PlanNode node) {
        if (predicates.isEmpty()) {
            return List.of();
        }
        Set<Column> outputs = Plans.getOutputSet(node);
        // One predicate of each set that differs only in equivalent columns.
        Set<Expression> expanded = new HashSet<>();
        Set<Expression> derived = new LinkedHashSet<>();
        for (Expression predicate : predicates) {
            Set<Column> columns = Expressions.getColumns(predicate);
            if (columns.size() != 1) {
                derived.addAll(splitConjuncts(Predicates.weakenCondition(predicate, outputs)));
                continue;
            }
            Column column = columns.iterator().next();
            Set<Column> equivalents = equivalences.getClass(column);
            if (!Predicates.isSafeToDuplicate(predicate)
                    || !expanded.add(Expressions.replaceColumns(
                            predicate, Map.of(column, equivalents.iterator().next())))) {
                continue;
            }
            for (Column equivalent : equivalents) {
                // The types of casts and results fit only the values of the original column.
                if (outputs.contains(equivalent)
                        && (equivalent.type().equals(column.type()) || !Predicates.usesValue(predicate, column))) {
                    derived.add(Expressions.replaceColumns(predicate, Map.of(column, equivalent)));
                }
            }
        }
        return List.copyOf(derived);
    }

    /** Returns a constant or one of candidates that is identical to column in every row, or null if none is known. */
    @Nullable
    Expression findSubstitute(Column column, List<Column> candidates) {
        Set<Column> equivalents = equivalences.getClass(column);
        for (Expression predicate : predicates) {
            ColumnBound bound = Predicates.findColumnBound(predicate);
            if (bound != null
                    && bound.operator() == ComparisonOperator.EQUAL
                    && equivalents.contains(bound.column())
                    && Predicates.hasExactEquality(column.type())
                    && predicate.getChildren().stream()
                            .allMatch(operand -> operand.type().equals(column.type()))) {
                return new Literal(bound.value(), column.type());
            }
        }
        for (Column candidate : candidates) {
            if (equivalents.contains(candidate) && candidate.type().equals(column.type())) {
                return candidate;
            }
        }
        return null;
    }
}
