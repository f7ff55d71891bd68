package io.nyala.optimizer.tree;

import static io.nyala.function.expression.Expressions.combineConjuncts;
import static io.nyala.function.expression.Expressions.splitConjuncts;

import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Questions about scalar expressions, and constructors of common conditions. */
public final class Predicates {
    /** Operators whose only error is overflow. */
    private static final Set<String> OVERFLOW_OPERATORS = Set.of("+", "-", "*");

    /** A comparison of column with a non-NULL constant, with the column on the left. */
    public record ColumnBound(Column column, ComparisonOperator operator, Object value) {}

    private Predicates() {}

    public static Expression createEquality(Expression left, Expression right) {
        return new Comparison(ComparisonOperator.EQUAL, left, right);
    }

    public static Expression createIsNotNull(Expression operand) {
        return new Not(new IsNull(operand));
    }

    public static Expression combineDisjuncts(Collection<Expression> disjuncts) {
        return switch (disjuncts.size()) {
            case 0 -> Literal.FALSE;
            case 1 -> disjuncts.iterator().next();
            default -> new Or(List.copyOf(disjuncts));
        };
    }

    /** Whether expression is = or IS NOT DISTINCT FROM. */
    public static boolean isEquality(Expression expression) {
        return expression instanceof Comparison comparison
                && (comparison.operator() == ComparisonOperator.EQUAL
                        || comparison.operator() == ComparisonOperator.NOT_DISTINCT);
    }

    /** If expression equates the two inputs of a join, returns it with the operand of the left input on the left. */
    public static @Nullable Comparison orientEquality(Expression expression, Predicate<Column> isRightColumn) {
        return isEquality(expression) ? orientComparison(expression, isRightColumn) : null;
    }

    /** Like orientEquality, for any comparison. */
    public static @Nullable Comparison orientComparison(Expression expression, Predicate<Column> isRightColumn) {
        if (!(expression instanceof Comparison comparison)) {
            return null;
        }
        if (hasOnly(comparison.left(), isRightColumn.negate()) && hasOnly(comparison.right(), isRightColumn)) {
            return comparison;
        }
        if (hasOnly(comparison.left(), isRightColumn) && hasOnly(comparison.right(), isRightColumn.negate())) {
            return new Comparison(comparison.operator().swapOperands(), comparison.right(), comparison.left());
        }
        return null;
    }

    private static boolean hasOnly(Expression expression, Predicate<Column> predicate) {
        if (expression instanceof Column column) {
            return predicate.test(column);
        }
        Set<Column> columns = Expressions.getColumns(expression);
        return !columns.isEmpty() && columns.stream().allMatch(predicate);
    }

    public static @Nullable ColumnBound findColumnBound(Expression expression) {
        if (!(expression instanceof Comparison comparison)) {
            return null;
        }
        if (comparison.left() instanceof Column column
                && comparison.right() instanceof Literal literal
                && literal.value() != null) {
            return new ColumnBound(column, comparison.operator(), literal.value());
        }
        if (comparison.right() instanceof Column column
                && comparison.left() instanceof Literal literal
                && literal.value() != null) {
            return new ColumnBound(column, comparison.operator().swapOperands(), literal.value());
        }
        return null;
    }

    public static boolean usesOnly(Expression expression, Set<Column> columns) {
        if (expression instanceof Column column) {
            return columns.contains(column);
        }
        for (Expression child : expression.getChildren()) {
            if (!usesOnly(child, columns)) {
                return false;
            }
        }
        return true;
    }

    public static boolean usesAny(Expression expression, Set<Column> columns) {
        if (expression instanceof Column column) {
            return columns.contains(column);
        }
        for (Expression child : expression.getChildren()) {
            if (usesAny(child, columns)) {
                return true;
            }
        }
        return false;
    }

    /** Whether expression uses at least one of columns, and no other. */
    public static boolean dependsOnlyOn(Expression expression, Set<Column> columns) {
        return usesOnly(expression, columns) && usesAny(expression, columns);
    }

    /** False for types in which equal values can differ, as -0 and 0, 1.0 and 1.00, or 1 day and 24 hours do. */
    public static boolean hasExactEquality(DataType type) {
        return type.hasExactEquality();
    }

    /** Whether expression uses column other than as a direct operand of a comparison or a NULL test. */
    public static boolean usesValue(Expression expression, Column column) {
        for (Expression child : expression.getChildren()) {
            if (!(expression instanceof Expression.Condition && child instanceof Column) && usesValue(child, column)) {
                return true;
            }
        }
        return expression.equals(column);
    }

    public static boolean isTrivial(Expression expression) {
        return expression instanceof Column || expression instanceof Literal;
    }

    /** Whether an additional evaluation of expression, on any node and any row, has no visible effect. */
    public static boolean isSafeToDuplicate(Expression expression) {
        return !FunctionRegistry.canFail(expression)
                && !FunctionRegistry.isVolatile(expression)
                && !FunctionRegistry.requiresCoordinator(expression);
    }

    /**
     * Whether expression can raise an error other than arithmetic overflow, such as a division by zero or a failed
     * parse. Queries rely on a join condition to keep such an expression from unrelated rows.
     */
    public static boolean needsGuard(Expression expression) {
        return switch (expression) {
            case Call call
            when !OVERFLOW_OPERATORS.contains(call.name()) && !isDivisionByConstant(call) ->
                FunctionRegistry.canFail(call);
            case Cast cast
            when cast.operand().type().getPhysicalType() == PhysicalType.BYTES -> FunctionRegistry.canFail(cast);
            default -> expression.getChildren().stream().anyMatch(Predicates::needsGuard);
        };
    }

    private static boolean isDivisionByConstant(Call call) {
        return (call.name().equals("/") || call.name().equals("%"))
                && call.arguments().getLast() instanceof Literal(Number divisor, DataType _)
                && divisor.doubleValue() != 0;
    }

    /** Returns a condition on columns that is true whenever condition is; TRUE if there is no better one. */
    public static Expression weakenCondition(Expression condition, Set<Column> columns) {
        return switch (condition) {
            case And and ->
                combineConjuncts(splitConjuncts(
                        new And(Plans.mapList(and.operands(), operand -> weakenCondition(operand, columns)))));
            case Or or -> {
                List<Expression> operands = Plans.mapList(or.operands(), operand -> weakenCondition(operand, columns));
                yield operands.contains(Literal.TRUE) ? Literal.TRUE : new Or(operands);
            }
            default -> usesOnly(condition, columns) && isSafeToDuplicate(condition) ? condition : Literal.TRUE;
        };
    }

    /** Returns the columns in which a NULL makes expression NULL. */
    public static Set<Column> getStrictColumns(Expression expression) {
        Set<Column> columns = new HashSet<>();
        List<Expression> strictOperands = switch (expression) {
            case Call call when FunctionRegistry.isStrict(call) -> call.arguments();
            case Cast _, Not _ -> expression.getChildren();
            case InList inList when !inList.candidates().isEmpty() -> List.of(inList.operand());
            case Comparison comparison
            when comparison.operator() != ComparisonOperator.DISTINCT
                    && comparison.operator() != ComparisonOperator.NOT_DISTINCT -> comparison.getChildren();
            default -> List.of();
        };
        if (expression instanceof Column column) {
            columns.add(column);
        }
        for (Expression operand : strictOperands) {
            columns.addAll(getStrictColumns(operand));
        }
        return columns;
    }

    /** Returns the columns in which a NULL keeps condition from being true. */
    public static Set<Column> getNullRejectedColumns(Expression condition) {
        return switch (condition) {
            case And and -> {
                Set<Column> columns = new HashSet<>();
                and.operands().forEach(operand -> columns.addAll(getNullRejectedColumns(operand)));
                yield columns;
            }
            case Or or -> {
                Set<Column> columns = getNullRejectedColumns(or.operands().getFirst());
                for (Expression operand : or.operands().subList(1, or.operands().size())) {
                    columns.retainAll(getNullRejectedColumns(operand));
                }
                yield columns;
            }
            case Not(IsNull(Expression operand)) -> getStrictColumns(operand);
            default -> getStrictColumns(condition);
        };
    }

    /** Whether type has min and max, and literals that compare as its columns do. */
    public static boolean hasOrderedLiterals(DataType type) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, TEXT, VARCHAR ->
                true;
            default -> false;
        };
    }
}
