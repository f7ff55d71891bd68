package io.nyala.runtime.cache;

import io.nyala.function.expression.Expression;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.type.CastRules;
import io.nyala.optimizer.tree.NodeExpressions;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanTraversal;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Decides which plans depend on nothing but their files, their literals and the time zone. */
public final class Cacheability {
    private static final Set<TypeKind> DATE_TIME_KINDS =
            Set.of(TypeKind.DATE, TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    private Cacheability() {}

    /** Whether an earlier output of root is a valid output now, given equal files and equal rows from other fragments. */
    public static boolean isRepeatable(PlanNode root) {
        return !PlanTraversal.containsNode(root, node -> switch (node) {
            case PlanNode.VirtualScan _, PlanNode.TableWrite _ -> true;
            case PlanNode.Unnest unnest when unnest.calls().stream().anyMatch(Cacheability::canReadClock) -> true;
            case PlanNode.Aggregate aggregate ->
                aggregate.calls().stream().anyMatch(call -> hasObjectName(call.arguments()));
            case PlanNode.Window window -> window.calls().stream().anyMatch(call -> hasObjectName(call.arguments()));
            case PlanNode.TableScan _,
                    PlanNode.Values _,
                    PlanNode.Filter _,
                    PlanNode.Project _,
                    PlanNode.Unnest _,
                    PlanNode.Expand _,
                    PlanNode.Join _,
                    PlanNode.DependentJoin _,
                    PlanNode.RankFilter _,
                    PlanNode.SecurityBarrier _,
                    PlanNode.Sort _,
                    PlanNode.TopN _,
                    PlanNode.Limit _,
                    PlanNode.UnionAll _,
                    PlanNode.RecursiveUnion _,
                    PlanNode.WorkTableScan _,
                    PlanNode.RemoteSource _,
                    PlanNode.SharedScan _,
                    PlanNode.TopGroupStep _ -> NodeExpressions.containsExpression(node, Cacheability::hasHiddenInput);
        });
    }

    /** An aggregate such as json_agg prints the current name of a regclass value. */
    private static boolean hasObjectName(List<Expression.Column> arguments) {
        return arguments.stream().anyMatch(argument -> CastRules.containsObjectName(argument.type()));
    }

    public static boolean hasHiddenInput(Expression expression) {
        return !(expression instanceof Expression.Column)
                && (FunctionRegistry.isVolatile(expression)
                        || FunctionRegistry.requiresCoordinator(expression)
                        || canReadClock(expression));
    }

    /** Besides now() and its variants, which have no arguments, parsing reads the clock for text such as 'today'. */
    private static boolean canReadClock(Expression expression) {
        boolean isReader = containsDateTime(expression.type())
                && switch (expression) {
                    case Expression.Cast cast -> containsText(cast.getChildren());
                    case Expression.Call call ->
                        (call.arguments().isEmpty() || containsText(call.arguments()))
                                && !FunctionCatalog.getDeclaration(call).isClockIndependent();
                    default -> false;
                };
        for (Expression child : expression.getChildren()) {
            isReader = isReader || canReadClock(child);
        }
        return isReader;
    }

    private static boolean canReadClock(PlanNode.SetCall call) {
        return containsText(call.arguments())
                && call.outputs().stream().anyMatch(output -> containsDateTime(output.type()));
    }

    private static boolean containsText(List<Expression> arguments) {
        return arguments.stream()
                .anyMatch(argument ->
                        containsType(argument.type(), type -> type.getPhysicalType() == PhysicalType.BYTES));
    }

    private static boolean containsDateTime(DataType root) {
        return containsType(root, type -> DATE_TIME_KINDS.contains(type.kind()));
    }

    private static boolean containsType(DataType root, Predicate<DataType> predicate) {
        boolean isFound = predicate.test(root);
        for (DataType child : root.children()) {
            isFound = isFound || containsType(child, predicate);
        }
        return isFound;
    }
}
