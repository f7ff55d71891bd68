package io.nyala.function.evaluator;

import static io.nyala.common.SqlState.QUERY_CANCELED;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.CoercionContext;
import io.nyala.function.EvaluationContext;
import io.nyala.function.EvaluationMonitor;
import io.nyala.function.ValueLimits;
import io.nyala.function.cast.Coercions;
import io.nyala.function.cast.ValueCasts;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Cast;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.InList;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.ExpressionProperties;
import io.nyala.function.registry.FunctionRegistry;
import io.nyala.function.registry.QuantifiedComparisons;
import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the parts of an expression that do not depend on a row. */
public final class ConstantFolder {
    /** A larger value is folded only if its operands are about as large. */
    private static final int MAX_LITERAL_BYTES = 256 << 10;

    /** The estimated size of an array, relative to the text from which it is parsed. */
    private static final int MAX_SPLIT_GROWTH_FACTOR = 32;

    /** The memory that folding may use whatever its operands are. It is charged to no budget. */
    private static final long MIN_FOLDING_BYTES = 8 * MAX_LITERAL_BYTES;

    private static final Batch ONE_ROW = new Batch(new Vector[0], 1);

    private final EvaluationContext context;

    private ConstantFolder(EvaluationContext context) {
        this.context = context;
    }

    /**
     * Replaces constant subexpressions by literals, simplifies AND, OR, NOT, CASE and COALESCE with constant operands,
     * turns strict calls with a NULL argument into NULL, and moves casts from a column to the literal that it is compared
     * with. The type is unchanged. A subexpression whose evaluation fails is kept, and fails only if a row reaches it.
     */
    public static Expression foldConstants(Expression expression, EvaluationContext context) {
        return Expressions.rewriteBottomUp(expression, new ConstantFolder(context)::foldNode);
    }

    /** Returns the boxed value of an expression without columns, or throws its error. */
    public static @Nullable Object evaluateConstant(Expression expression, EvaluationContext context) {
        if (expression instanceof Literal literal) {
            return literal.value();
        }
        if (expression instanceof Cast(Literal operand, DataType type, boolean isExplicit) && operand.value() != null) {
            return ValueCasts.castValue(operand.value(), operand.type(), type, isExplicit, context);
        }
        return ExpressionCompiler.compileExpression(expression, List.of(), context)
                .evaluateBatch(ONE_ROW)
                .getValue(expression.type(), 0);
    }

    private Expression foldNode(Expression node) {
        return switch (node) {
            case Column _, Literal _ -> node;
            case And and -> foldLogical(and, Literal.FALSE, Literal.TRUE);
            case Or or -> foldLogical(or, Literal.TRUE, Literal.FALSE);
            case Case caseNode -> foldCase(caseNode);
            case Coalesce coalesce -> foldCoalesce(coalesce);
            default -> isConstant(node) ? evaluateNode(node) : simplifyNode(node);
        };
    }

    private static boolean isConstant(Expression node) {
        for (Expression child : node.getChildren()) {
            if (!(child instanceof Literal)) {
                return false;
            }
        }
        return !ExpressionProperties.isVolatile(node);
    }

    /** Returns node itself if it fails, or if it takes too long or its value is too large for a plan. */
    private Expression evaluateNode(Expression node) {
        try {
            long inputBytes = 0;
            for (Expression child : node.getChildren()) {
                inputBytes += ValueLimits.estimateBytes(((Literal) child).value());
            }
            long limitBytes = MIN_FOLDING_BYTES + 4 * MAX_SPLIT_GROWTH_FACTOR * inputBytes;
            Object value = evaluateConstant(node, context.withMonitor(new FoldingMonitor(limitBytes)));
            long operandBytes = 0;
            for (Expression child : node.getChildren()) {
                Object operand = ((Literal) child).value();
                boolean isSplit = value instanceof List<?> && operand instanceof String;
                operandBytes += ValueLimits.estimateBytes(operand) * (isSplit ? MAX_SPLIT_GROWTH_FACTOR : 1);
            }
            return ValueLimits.estimateBytes(value) <= Math.max(MAX_LITERAL_BYTES, operandBytes + operandBytes / 8)
                    ? new Literal(value, node.type())
                    : node;
        } catch (NyalaException _) {
            return node; // The error is raised again if a row reaches the node.
        }
    }

    /** Leaves a long computation to the execution, which is scheduled fairly and may not need the value. */
    private static final class FoldingMonitor implements EvaluationMonitor {
        private static final int MAX_CHECK_COUNT = 200;

        private final long limitBytes;
        private int checkCount;

        FoldingMonitor(long limitBytes) {
            this.limitBytes = limitBytes;
        }

        @Override
        public void resizeReservation(long oldBytes, long newBytes) {
            if (newBytes > limitBytes) {
                throw new NyalaException(SqlState.OUT_OF_MEMORY, "a constant expression is too large to fold");
            }
            DETACHED.resizeReservation(oldBytes, newBytes);
        }

        @Override
        public void checkCancellation() {
            if (++checkCount > MAX_CHECK_COUNT) {
                throw new NyalaException(QUERY_CANCELED, "a constant expression is too expensive to fold");
            }
        }
    }

    private Expression simplifyNode(Expression node) {
        boolean hasNullOperand = node.getChildren().stream().anyMatch(ConstantFolder::isNullLiteral);
        return switch (node) {
            case Call call when hasNullOperand && FunctionRegistry.isStrict(call) -> new Literal(null, call.type());
            case Call call -> {
                Expression expansion = QuantifiedComparisons.expandConstantArray(call);
                yield expansion == null ? call : foldConstants(expansion, context);
            }
            case Comparison comparison when hasNullOperand -> simplifyNullComparison(comparison);
            case Comparison comparison -> new ComparisonSimplifier(context).simplifyComparison(comparison);
            case InList inList -> new ComparisonSimplifier(context).simplifyInList(inList);
            case Not(Not(Expression operand)) -> operand;
            case Not(Comparison(ComparisonOperator operator, Expression left, Expression right)) ->
                new Comparison(operator.negateOperator(), left, right);
            default -> node;
        };
    }

    private static Expression simplifyNullComparison(Comparison comparison) {
        IsNull isNull = new IsNull(isNullLiteral(comparison.left()) ? comparison.right() : comparison.left());
        return switch (comparison.operator()) {
            case NOT_DISTINCT -> isNull;
            case DISTINCT -> new Not(isNull);
            default -> new Literal(null, DataType.BOOLEAN);
        };
    }

    /** Flattens nested nodes of the same class, and removes operands equal to identity. */
    private static Expression foldLogical(Expression node, Literal decidingValue, Literal identity) {
        List<Expression> operands = new ArrayList<>();
        for (Expression operand : node.getChildren()) {
            if (operand.equals(decidingValue)) {
                return decidingValue;
            }
            if (operand.getClass() == node.getClass()) {
                operands.addAll(operand.getChildren());
            } else if (!operand.equals(identity) && !(isNullLiteral(operand) && operands.contains(operand))) {
                operands.add(operand);
            }
        }
        return switch (operands.size()) {
            case 0 -> identity;
            case 1 -> operands.getFirst();
            default -> operands.equals(node.getChildren()) ? node : node.withChildren(operands);
        };
    }

    private static Expression foldCase(Case node) {
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        Expression defaultResult = node.defaultResult();
        for (int index = 0; index < node.conditions().size(); index++) {
            Expression condition = node.conditions().get(index);
            if (condition.equals(Literal.TRUE)) {
                defaultResult = node.results().get(index);
                break;
            }
            if (!(condition instanceof Literal)) {
                conditions.add(condition);
                results.add(node.results().get(index));
            }
        }
        if (conditions.isEmpty()) {
            return restoreType(defaultResult, node.type());
        }
        return conditions.size() == node.conditions().size()
                ? node
                : new Case(conditions, results, defaultResult, node.type());
    }

    private static Expression foldCoalesce(Coalesce node) {
        List<Expression> operands = new ArrayList<>();
        for (Expression operand : node.operands()) {
            if (!isNullLiteral(operand)) {
                operands.add(operand);
                if (operand instanceof Literal) {
                    break;
                }
            }
        }
        return switch (operands.size()) {
            case 0 -> new Literal(null, node.type());
            case 1 -> restoreType(operands.getFirst(), node.type());
            default -> operands.size() == node.operands().size() ? node : new Coalesce(operands, node.type());
        };
    }

    private static Expression restoreType(Expression expression, DataType type) {
        return Coercions.coerceExpression(expression, type, CoercionContext.IMPLICIT);
    }

    private static boolean isNullLiteral(Expression expression) {
        return expression instanceof Literal literal && literal.value() == null;
    }
}
