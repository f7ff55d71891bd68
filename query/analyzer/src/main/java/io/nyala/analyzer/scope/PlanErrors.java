package io.nyala.analyzer.scope;

import io.nyala.function.EvaluationContext;
import io.nyala.function.evaluator.ConstantFolder;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.ScanTableIds;
import io.nyala.plan.ExpressionRewrites;
import io.nyala.plan.JoinKind;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.Aggregate;
import io.nyala.plan.PlanNode.Filter;
import io.nyala.plan.PlanNode.Limit;
import io.nyala.plan.PlanNode.Project;
import io.nyala.plan.PlanNode.Values;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Which operators of the analyzer's plans can raise an error that depends on their rows. */
public final class PlanErrors {
    /** The aggregate and window functions that accept every argument. */
    private static final Set<String> SAFE_CALL_NAMES = Set.of(
            "count",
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

    /** A sum of such numbers would need more rows than any table has to overflow. */
    private static final int MAX_SAFE_SUM_PRECISION = 24;

    private final MetadataSnapshot snapshot;
    private final EvaluationContext context;
    private final Predicate<PlanNode> isSingleRow;

    public PlanErrors(Scope scope) {
        this(scope.state().getContext().snapshot(), scope.state().getContext().evaluationContext(), _ -> false);
    }

    /** @param isSingleRow whether a scalar subquery is known to return at most one row, although its plan could return more */
    public PlanErrors(MetadataSnapshot snapshot, EvaluationContext context, Predicate<PlanNode> isSingleRow) {
        this.snapshot = snapshot;
        this.context = context;
        this.isSingleRow = isSingleRow;
    }

    /** Whether any operator of root can fail, or never end. */
    public boolean canFailAnywhere(PlanNode root) {
        return PlanTraversal.containsNode(root, node -> node instanceof PlanNode.RecursiveUnion || canFailOnRow(node));
    }

    /** Whether node scans an external table, any file of which may be missing or undecodable without the cluster's knowledge. */
    public boolean canFailOnFile(PlanNode node) {
        return node instanceof PlanNode.TableScan scan
                && ScanTableIds.getTable(snapshot, scan.tableId()).isExternal();
    }

    /** Whether node itself can fail, not counting its inputs. */
    public boolean canFailOnRow(PlanNode node) {
        return switch (node) {
            case PlanNode.Unnest unnest
            when unnest.calls().stream().anyMatch(call -> !call.name().equals("unnest")) -> true;
            case PlanNode.DependentJoin join
            when join.kind() == JoinKind.SINGLE && !hasAtMostOneRow(join.right()) && !isSingleRow.test(join.right()) ->
                true;
            case Aggregate aggregate ->
                aggregate.calls().stream().anyMatch(call -> !isSafeCall(call.name(), call.arguments()));
            case PlanNode.Window window ->
                window.calls().stream()
                        .anyMatch(call -> !isSafeCall(call.name(), call.arguments())
                                || call.frame().start().value() != null
                                || call.frame().end().value() != null);
            default -> {
                List<Expression> expressions = new ArrayList<>();
                ExpressionRewrites.rewriteExpressions(node, expression -> {
                    expressions.add(expression);
                    return expression;
                });
                yield expressions.stream().anyMatch(this::canFailAfterFolding);
            }
        };
    }

    /** A constant, such as current_date - 30, is safe only if it folds. Otherwise it fails once a row reaches it. */
    public boolean canFailAfterFolding(Expression expression) {
        return FunctionRegistry.canFail(expression)
                && FunctionRegistry.canFail(ConstantFolder.foldConstants(expression, context));
    }

    private static boolean isSafeCall(String name, List<Column> arguments) {
        if (!name.equals("sum") && !name.equals("avg")) {
            return SAFE_CALL_NAMES.contains(name);
        }
        DataType type = arguments.getFirst().type();
        return type.kind().isInteger() || (type.isFixedNumeric() && type.precision() <= MAX_SAFE_SUM_PRECISION);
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
