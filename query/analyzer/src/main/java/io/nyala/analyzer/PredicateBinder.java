package io.nyala.analyzer;

import static io.nyala.analyzer.ExpressionBinder.bindCondition;
import static io.nyala.analyzer.ExpressionBinder.bindExpression;
import static io.nyala.analyzer.ExpressionBinder.bindExpressions;
import static java.util.Objects.requireNonNullElse;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.FunctionRegistry;
import io.nyala.function.TypeCoercion;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.expression.Expressions;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.Between;
import io.nyala.parser.ast.SqlExpression.DistinctTest;
import io.nyala.parser.ast.SqlExpression.InValues;
import io.nyala.parser.ast.SqlExpression.Operator;
import io.nyala.parser.ast.SqlExpression.Quantified;
import io.nyala.parser.ast.SqlExpression.RowConstructor;
import io.nyala.parser.ast.SqlExpression.ScalarSubquery;
import io.nyala.parser.ast.SqlExpression.TestedValue;
import io.nyala.parser.ast.SqlExpression.ValueTest;
import io.nyala.vector.DataType;
import io.nyala.vector.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Binds operators and predicates, and expands comparisons of rows into comparisons of their fields. */
final class PredicateBinder {
    private static final Map<String, String> NEGATED_COMPARISONS =
            Map.of("=", "<>", "<>", "=", "<", ">=", ">=", "<", ">", "<=", "<=", ">");

    private PredicateBinder() {}

    static Expression bindOperator(Scope scope, Operator operator) {
        SqlExpression left = operator.left();
        return left == null
                ? FunctionRegistry.resolveOperator(operator.symbol(), List.of(bindExpression(scope, operator.right())))
                : bindBinaryOperator(scope, operator.symbol(), left, operator.right());
    }

    private static Expression bindBinaryOperator(Scope scope, String symbol, SqlExpression left, SqlExpression right) {
        if (left instanceof RowConstructor && (right instanceof RowConstructor || right instanceof ScalarSubquery)) {
            List<Expression> leftFields = bindFields(scope, left);
            return compareRows(
                    symbol,
                    leftFields,
                    right instanceof ScalarSubquery subquery
                            ? SubqueryBinder.bindScalar(scope, subquery, leftFields.size())
                            : bindFields(scope, right));
        }
        return FunctionRegistry.resolveOperator(
                symbol, List.of(bindExpression(scope, left), bindExpression(scope, right)));
    }

    /** Returns the fields of a row constructor, or any other expression as a single field. */
    private static List<Expression> bindFields(Scope scope, SqlExpression syntax) {
        return syntax instanceof RowConstructor row
                ? ExpressionBinder.bindRowFields(scope, row)
                : List.of(bindExpression(scope, syntax));
    }

    /** Compares in lexicographic order, with the three-valued result of the SQL standard. */
    static Expression compareRows(String symbol, List<Expression> left, List<? extends Expression> right) {
        checkRowLengths(left, right);
        if (left.size() == 1) {
            return compareFields(symbol, left, right, 0);
        } else if (!NEGATED_COMPARISONS.containsKey(symbol)) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "operator " + symbol + " cannot compare rows");
        } else if (symbol.equals("=") || symbol.equals("<>")) {
            List<Expression> comparisons = IntStream.range(0, left.size())
                    .mapToObj(index -> compareFields(symbol, left, right, index))
                    .toList();
            return symbol.equals("=") ? new And(comparisons) : new Or(comparisons);
        }
        Expression result = compareFields(symbol, left, right, left.size() - 1);
        for (int index = left.size() - 2; index >= 0; index--) {
            Expression tieResult = new And(List.of(compareFields("=", left, right, index), result));
            result = new Or(List.of(compareFields(symbol.substring(0, 1), left, right, index), tieResult));
        }
        return result;
    }

    private static Expression compareFields(
            String symbol, List<Expression> left, List<? extends Expression> right, int index) {
        Expression comparison = FunctionRegistry.resolveOperator(symbol, List.of(left.get(index), right.get(index)));
        if (comparison.type().kind() != TypeKind.BOOLEAN) {
            throw new NyalaException(
                    SqlState.DATATYPE_MISMATCH,
                    "row comparison operator must yield type boolean, not type " + comparison.type());
        }
        return comparison;
    }

    private static void checkRowLengths(List<?> left, List<?> right) {
        if (left.size() != right.size()) {
            throw new NyalaException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
        } else if (left.isEmpty()) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "cannot compare rows of zero length");
        }
    }

    static Expression bindValueTest(Scope scope, ValueTest test) {
        if (test.value() == TestedValue.NULL) {
            return bindNullTest(scope, test);
        }
        String construct = (test.isNegated() ? "IS NOT " : "IS ") + test.value();
        Expression operand = bindCondition(scope, test.operand(), construct);
        if (test.value() == TestedValue.UNKNOWN) {
            return testNull(operand, test.isNegated());
        }
        return new Comparison(
                test.isNegated() ? ComparisonOperator.DISTINCT : ComparisonOperator.NOT_DISTINCT,
                operand,
                test.value() == TestedValue.TRUE ? Literal.TRUE : Literal.FALSE);
    }

    /** A row IS NULL if all its fields are NULL, and IS NOT NULL if none is. */
    private static Expression bindNullTest(Scope scope, ValueTest test) {
        List<Expression> fields = bindFields(scope, test.operand());
        if (!(test.operand() instanceof RowConstructor)
                && fields.getFirst().type().kind() == TypeKind.RECORD) {
            Expression row = ExpressionBinder.shareOperand(scope, fields.getFirst());
            fields = IntStream.range(0, row.type().children().size())
                    .mapToObj(index -> FunctionRegistry.buildFieldAccess(row, index))
                    .toList();
        }
        return Expressions.combineConjuncts(
                fields.stream().map(field -> testNull(field, test.isNegated())).toList());
    }

    /** An untyped parameter keeps no type here, so that "$1 IS NULL OR id = $1" infers it from the comparison. */
    private static Expression testNull(Expression operand, boolean isNegated) {
        Expression test = new IsNull(
                operand instanceof Literal literal && literal.type().kind() == TypeKind.UNKNOWN
                        ? new Literal(literal.value(), DataType.TEXT)
                        : operand);
        return isNegated ? new Not(test) : test;
    }

    static Expression bindDistinctTest(Scope scope, DistinctTest test) {
        boolean isRowTest = test.left() instanceof RowConstructor && test.right() instanceof RowConstructor;
        List<Expression> left =
                isRowTest ? bindFields(scope, test.left()) : List.of(bindExpression(scope, test.left()));
        List<Expression> right =
                isRowTest ? bindFields(scope, test.right()) : List.of(bindExpression(scope, test.right()));
        checkRowLengths(left, right);
        ComparisonOperator operator = test.isNegated() ? ComparisonOperator.NOT_DISTINCT : ComparisonOperator.DISTINCT;
        List<Expression> comparisons = IntStream.range(0, left.size())
                .mapToObj(index -> TypeCoercion.buildComparison(operator, left.get(index), right.get(index)))
                .toList();
        return test.isNegated() || comparisons.size() == 1
                ? Expressions.combineConjuncts(comparisons)
                : new Or(comparisons);
    }

    static Expression bindBetween(Scope scope, Between between) {
        List<Expression> operand = bindSharedFields(scope, between.operand());
        List<Expression> low = bindSharedFields(scope, between.low());
        List<Expression> high = bindSharedFields(scope, between.high());
        Expression test = new And(List.of(compareRows(">=", operand, low), compareRows("<=", operand, high)));
        if (!between.isSymmetric()) {
            return test;
        }
        return new Or(
                List.of(test, new And(List.of(compareRows(">=", operand, high), compareRows("<=", operand, low)))));
    }

    private static List<Expression> bindSharedFields(Scope scope, SqlExpression syntax) {
        return bindFields(scope, syntax).stream()
                .map(field -> ExpressionBinder.shareOperand(scope, field))
                .toList();
    }

    static Expression bindInValues(Scope scope, InValues in) {
        if (!(in.operand() instanceof RowConstructor)) {
            return TypeCoercion.buildInList(
                    bindExpression(scope, in.operand()), bindExpressions(scope, in.candidates()));
        }
        List<Expression> operand = bindSharedFields(scope, in.operand());
        List<Expression> comparisons = in.candidates().stream()
                .map(candidate -> compareRows("=", operand, bindFields(scope, candidate)))
                .toList();
        return comparisons.size() == 1 ? comparisons.getFirst() : new Or(comparisons);
    }

    /** "x op ALL (query)" is the negation of "some row fails op". */
    static Expression bindQuantified(Scope scope, Quantified quantified) {
        String symbol = quantified.symbol();
        if (!(quantified.right() instanceof ScalarSubquery subquery)) {
            return FunctionRegistry.resolveQuantifiedOperator(
                    symbol,
                    bindExpression(scope, quantified.left()),
                    bindExpression(scope, quantified.right()),
                    quantified.isAll());
        }
        List<Expression> left = bindSharedFields(scope, quantified.left());
        if (!quantified.isAll()) {
            return SubqueryBinder.bindAny(scope, subquery, left, symbol, false);
        }
        String negatedSymbol = NEGATED_COMPARISONS.get(symbol);
        return new Not(SubqueryBinder.bindAny(
                scope, subquery, left, requireNonNullElse(negatedSymbol, symbol), negatedSymbol == null));
    }
}
