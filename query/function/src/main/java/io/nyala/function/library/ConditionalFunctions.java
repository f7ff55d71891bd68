package io.nyala.function.library;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.CoercionContext;
import io.nyala.function.EvaluationBudget;
import io.nyala.function.cast.Coercions;
import io.nyala.function.cast.CommonTypes;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Case;
import io.nyala.function.expression.Expression.Coalesce;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.kernel.ComparisonKernels;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.registry.Declarations;
import io.nyala.function.type.Padding;
import io.nyala.function.type.TypeCategory;
import io.nyala.vector.FlatVector;
import io.nyala.vector.RowRanges;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** Functions that choose among their arguments. */
final class ConditionalFunctions {
    static final Declarations FUNCTIONS = new Declarations();

    static {
        FUNCTIONS
                .declareStable(
                        "coalesce(anycomparable...) any",
                        "The first argument that is not NULL. Later arguments are not evaluated.")
                .rewriteCall(arguments -> {
                    List<Expression> operands = TypeCoercion.coerceToCommonType("COALESCE", arguments);
                    return new Coalesce(operands, operands.getFirst().type());
                });
        FUNCTIONS
                .declareStable(
                        "nullif(anycomparable, anycomparable) any",
                        "NULL if the arguments are equal, and otherwise the first.")
                .rewriteCall(arguments -> buildNullIf(arguments.get(0), arguments.get(1)));
        declareExtreme("greatest", "The largest argument that is not NULL.", ComparisonOperator.GREATER);
        declareExtreme("least", "The smallest argument that is not NULL.", ComparisonOperator.LESS);
        FUNCTIONS
                .declareStable("num_nulls(any...) int4", "The number of arguments that are NULL.")
                .acceptNulls()
                .evaluateRows(row -> Collections.frequency(row.getValues(), null));
        FUNCTIONS
                .declareStable("num_nonnulls(any...) int4", "The number of arguments that are not NULL.")
                .acceptNulls()
                .evaluateRows(row -> row.getCount() - Collections.frequency(row.getValues(), null));
        FUNCTIONS
                .declare("$not_null_violation(text) bool", "Fails a write with the given message.")
                .markInternal()
                .evaluateRows(row -> {
                    throw new NyalaException(SqlState.NOT_NULL_VIOLATION, row.getString(0));
                });
        FUNCTIONS
                .declare("$policy_violation(text) bool", "Fails a write with the given message.")
                .markInternal()
                .evaluateRows(row -> {
                    throw new NyalaException(SqlState.INSUFFICIENT_PRIVILEGE, row.getString(0));
                });
        FUNCTIONS
                .declareStable(
                        "$deferred(bool) bool", "The condition, which the optimizer must not compare with the data.")
                .markInternal()
                .markInfallible()
                .bindKernel(_ -> (arguments, _) -> arguments[0]);
        declareCountCheck("limit", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
        declareCountCheck("offset", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);
    }

    private ConditionalFunctions() {}

    private static void declareCountCheck(String clauseName, SqlState negativeState) {
        FUNCTIONS
                .declareStable("$check_" + clauseName + "(int8) int8", "The row count, which must not be negative.")
                .markInternal()
                .evaluateRows(row -> {
                    if (row.getLong(0) < 0) {
                        throw new NyalaException(
                                negativeState, clauseName.toUpperCase(Locale.ROOT) + " must not be negative");
                    }
                    return row.getLong(0);
                });
    }

    private static void declareExtreme(String name, String description, ComparisonOperator operator) {
        FUNCTIONS
                .declareStable(name + "(anycomparable...) any", description)
                .markComparing()
                .acceptNulls()
                .markInfallible()
                .rewriteCall(arguments -> {
                    List<Expression> operands =
                            TypeCoercion.coerceToCommonType(name.toUpperCase(Locale.ROOT), arguments);
                    return new Call(name, operands, operands.getFirst().type());
                })
                .bindKernel(site -> bindExtreme(site.resultType(), operator));
    }

    /** The result has the type of the left operand of the equality operator that PostgreSQL would choose. */
    private static Expression buildNullIf(Expression value, Expression other) {
        Comparison equality = (Comparison) Coercions.buildComparison(ComparisonOperator.EQUAL, value, other);
        TypeKind kind = value.type().kind();
        TypeKind comparedKind = equality.left().type().kind();
        boolean keepsType = kind == comparedKind
                || (kind == TypeKind.CHAR && other.type().kind() == kind)
                || kind.isFloatingPoint()
                || TypeCategory.of(kind) == TypeCategory.DATETIME
                || (kind.isInteger() && comparedKind.isInteger());
        Expression result = keepsType
                ? value
                : Coercions.coerceToKind(
                        value, CommonTypes.removeModifiers(equality.left().type()), CoercionContext.IMPLICIT);
        if (result.type().kind() == TypeKind.VARCHAR) { // varchar has no operators of its own.
            result = Coercions.coerceExpression(result, DataType.TEXT, CoercionContext.IMPLICIT);
        }
        return new Case(List.of(equality), List.of(new Literal(null, result.type())), result, result.type());
    }

    private static ScalarKernel bindExtreme(DataType type, ComparisonOperator operator) {
        return (arguments, rowCount) -> {
            FlatVector best = arguments[0];
            for (int index = 1; index < arguments.length; index++) {
                best = chooseValues(type, operator, arguments[index], best, rowCount);
            }
            return best;
        };
    }

    /** Returns candidates where "candidates operator best" is true or best is NULL, and best elsewhere. */
    private static FlatVector chooseValues(
            DataType type, ComparisonOperator operator, FlatVector candidates, FlatVector best, int rowCount) {
        int[] winningRows = new int[rowCount];
        int winningCount = ComparisonKernels.selectRows(
                operator,
                Padding.removeVectorPadding(candidates, type),
                Padding.removeVectorPadding(best, type),
                RowRanges.getSequence(rowCount),
                rowCount,
                winningRows);
        int[] sourceRows = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            sourceRows[row] = best.isNull(row) ? rowCount + row : row;
        }
        for (int index = 0; index < winningCount; index++) {
            sourceRows[winningRows[index]] = rowCount + winningRows[index];
        }
        EvaluationBudget.addCopiedRows(best, RowRanges.getSequence(rowCount), rowCount);
        EvaluationBudget.addCopiedRows(candidates, RowRanges.getSequence(rowCount), rowCount);
        VectorBuilder both = VectorBuilder.create(type, 2 * rowCount);
        both.appendVector(best);
        both.appendVector(candidates);
        return both.build().gatherRows(sourceRows, rowCount);
    }
}
