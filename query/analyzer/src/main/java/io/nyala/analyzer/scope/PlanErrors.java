package io.nyala.analyzer.scope;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanTraversal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Which operators of the analyzer's plans can raise an error that depends on their rows. */
public final class PlanErrors {
    /** The aggregate and window functions that accept every argument. */
    private static final Set<String> SAFE_CALL_NAMES = Set.of(
            "count",
            "sum",
            "avg",
            "min",
            "max",
            "bool_and",
            "bool_or",
            "row_number",
            "rank",
            "dense_rank",
            "lag",
            "lead",
            "first_value",
            "last_value",
            "string_agg");

    private PlanErrors() {}

    /** Whether any operator of root can fail, or never end. */
    public static boolean canFailAnywhere(PlanNode root) {
        return PlanTraversal.containsNode(root, node -> node instanceof PlanNode.RecursiveUnion || canFailOnRow(node));
    }

    /** Whether node itself can fail, not counting its inputs. */
    public static boolean canFailOnRow(PlanNode node) {
        return switch (node) {
            case PlanNode.Unnest unnest
            when unnest.calls().stream().anyMatch(call -> !call.name().equals("unnest")) -> true;
            case PlanNode.DependentJoin join
            when join.kind() == JoinKind.SINGLE && !hasAtMostOneRow(join.right()) -> true;
            case Aggregate aggregate ->
                aggregate.calls().stream().anyMatch(call -> !SAFE_CALL_NAMES.contains(call.name()));
            case PlanNode.Window window ->
                window.calls().stream()
                        .anyMatch(call -> !SAFE_CALL_NAMES.contains(call.name())
                                || call.frame().start().value() != null
                                || call.frame().end().value() != null);
            default -> {
                List<Expression> expressions = new ArrayList<>();
                ExpressionRewrites.rewriteExpressions(node, expression -> {
                    expressions.add(removeConstants(expression));
                    return expression;
                });
                yield expressions.stream().anyMatch(FunctionRegistry::canFail);
            }
        };
    }

    /** The error of an operand without columns, such as current_date - 30, depends on no row. */
    private static Expression removeConstants(Expression expression) {
        return Expressions.getColumns(expression).isEmpty()
                ? new Literal(null, expression.type())
                : expression.withChildren(expression.getChildren().stream()
                        .map(PlanErrors::removeConstants)
                        .toList());
    }

    public static boolean hasAtMostOneRow(PlanNode node) {
        return switch (node) {
            case Aggregate aggregate -> aggregate.keys().isEmpty();
            case Limit limit -> limit.rowCount() <= 1;
            case Values values -> values.rows().size() <= 1;
            case Project project -> hasAtMostOneRow(project.input());
            case Filter filter -> hasAtMostOneRow(filter.input());
            default -> false;
        };
    }
}
