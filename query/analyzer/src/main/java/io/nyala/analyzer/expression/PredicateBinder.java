package io.nyala.analyzer.expression;

import static io.nyala.analyzer.expression.ExpressionBinder.bindCondition;
import static io.nyala.analyzer.expression.ExpressionBinder.bindExpression;
import static io.nyala.analyzer.expression.ExpressionBinder.bindExpressions;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.nyala.analyzer.scope.Scope;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.ComparisonOperator;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.And;
import io.nyala.function.expression.Expression.Column;
import io.nyala.function.expression.Expression.Comparison;
import io.nyala.function.expression.Expression.IsNull;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.expression.Expression.Or;
import io.nyala.function.expression.Expressions;
import io.nyala.function.registry.FunctionRegistry;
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
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Binds operators and predicates, and expands comparisons of rows into comparisons of their fields. */
final class PredicateBinder {
    private static final Map<String, String> NEGATED_COMPARISONS =
            Map.of("=", "<>", "<>", "=", "<", ">=", ">=", "<", ">", "<=", "<=", ">");

    /** The fields of a row constructor, or another expression as the only field. */
    private record Operand(List<Expression> fields, boolean isRow) {
        /** Two row constructors are compared field by field. Otherwise a row constructor is one record value. */
        Expression compareWith(String symbol, Operand other) {
            return isRow && other.isRow
                    ? compareRows(symbol, fields, other.fields)
                    : compareRows(symbol, List.of(buildValue()), List.of(other.buildValue()));
        }

        private Expression buildValue() {
            return isRow ? FunctionRegistry.buildRow(fields) : fields.getFirst();
        }
    }

    private PredicateBinder() {}

    static Expression bindOperator(Scope scope, Operator operator) {
        SqlExpression left = operator.left();
        return left == null
                ? FunctionRegistry.resolveOperator(operator.symbol(), List.of(bindExpression(scope, operator.right())))
                : bindBinaryOperator(scope, operator.symbol(), left, operator.right());
    }

    private static Expression bindBinaryOperator(Scope scope, String symbol, SqlExpression left, SqlExpression right) {
        if (left instanceof RowConstructor && (right instanceof RowConstructor || right instanceof ScalarSubquery)) {
            boolean repeatsFields = !symbol.equals("=") && !symbol.equals("<>");
            Function<SqlExpression, List<Expression>> binder =
                    row -> repeatsFields ? bindSharedFields(scope, row) : bindFields(scope, row);
            List<Expression> leftFields = binder.apply(left);
            return compareRows(
                    symbol,
                    leftFields,
                    right instanceof ScalarSubquery subquery
                            ? SubqueryBinder.bindScalar(scope, subquery, leftFields.size())
                            : binder.apply(right));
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
        Operand operand = bindSharedOperand(scope, between.operand());
        Operand low = bindSharedOperand(scope, between.low());
        Operand high = bindSharedOperand(scope, between.high());
        Expression test = new And(List.of(operand.compareWith(">=", low), operand.compareWith("<=", high)));
        if (!between.isSymmetric()) {
            return test;
        }
        return new Or(List.of(test, new And(List.of(operand.compareWith(">=", high), operand.compareWith("<=", low)))));
    }

    private static Operand bindSharedOperand(Scope scope, SqlExpression syntax) {
        return new Operand(bindSharedFields(scope, syntax), syntax instanceof RowConstructor);
    }

    private static List<Expression> bindSharedFields(Scope scope, SqlExpression syntax) {
        return bindFields(scope, syntax).stream()
                .map(field -> ExpressionBinder.shareOperand(scope, field))
                .toList();
    }

    /**
     * As in PostgreSQL, the candidates that use no column of this query level get one common type. Each of the others is
     * compared in the type that suits it alone.
     */
    static Expression bindInValues(Scope scope, InValues in) {
        List<Expression> tests = new ArrayList<>();
        if (in.operand() instanceof RowConstructor) {
            Operand operand = bindSharedOperand(scope, in.operand());
            for (SqlExpression candidate : in.candidates()) {
                tests.add(operand.compareWith(
                        "=", new Operand(bindFields(scope, candidate), candidate instanceof RowConstructor)));
            }
            return tests.size() == 1 ? tests.getFirst() : new Or(tests);
        }

        Expression value = bindExpression(scope, in.operand());
        Map<Boolean, List<Expression>> candidates = bindExpressions(scope, in.candidates()).stream()
                .collect(Collectors.partitioningBy(candidate -> usesLocalColumn(scope, candidate)));
        List<Expression> constants = requireNonNull(candidates.get(false));
        List<Expression> variables = requireNonNull(candidates.get(true));
        // An InList repeats its operand for each candidate that is not a value.
        boolean isRepeated = !variables.isEmpty()
                || (FunctionRegistry.isVolatile(value)
                        && !constants.stream()
                                .allMatch(constant -> constant instanceof Literal literal && literal.value() != null));
        Expression operand = isRepeated ? ExpressionBinder.shareOperand(scope, value) : value;
        if (!constants.isEmpty()) {
            tests.add(TypeCoercion.buildInList(operand, constants));
        }
        variables.forEach(
                variable -> tests.add(TypeCoercion.buildComparison(ComparisonOperator.EQUAL, operand, variable)));
        return tests.size() == 1 ? tests.getFirst() : new Or(tests);
    }

    private static boolean usesLocalColumn(Scope scope, Expression expression) {
        if (expression instanceof Literal) {
            return false;
        }
        Set<Column> columns = scope.state().getPlaceholders().getReferencedColumns(List.of(expression));
        return !columns.isEmpty()
                && (!Collections.disjoint(columns, scope.namespace().getColumns())
                        || scope.calls().containsAggregate(columns)
                        || scope.calls().containsWindow(columns));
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
