package io.nyala.parser.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An untyped scalar expression. The parser rewrites keyword syntax (EXTRACT, TRIM, LIKE, BETWEEN, AT TIME ZONE and so
 * on) to the functions and operators that PostgreSQL uses for it.
 */
public sealed interface SqlExpression {
    int position();

    enum ConstantKind {
        NULL,
        BOOLEAN,
        NUMBER,
        STRING
    }

    /** @param text "true" or "false", a number with an optional minus sign, or a string without quotes and escapes */
    record Constant(ConstantKind kind, String text, int position) implements SqlExpression {}

    /** @param number the n of $n */
    record Parameter(int number, int position) implements SqlExpression {}

    record ColumnReference(List<String> parts, int position) implements SqlExpression {}

    /**
     * An asterisk, after the relation name qualifier unless that is empty.
     *
     * @param excludedColumns the list of EXCLUDE, which only a select item can have
     */
    record Star(List<String> qualifier, List<ColumnReference> excludedColumns, int position) implements SqlExpression {
        public Star(List<String> qualifier, int position) {
            this(qualifier, List.of(), position);
        }
    }

    /** The keyword DEFAULT in the VALUES of an INSERT. */
    record DefaultValue(int position) implements SqlExpression {}

    /** @param left null for a prefix operator */
    record Operator(String symbol, @Nullable SqlExpression left, SqlExpression right, int position)
            implements SqlExpression {}

    record Logical(boolean isAnd, List<SqlExpression> operands, int position) implements SqlExpression {}

    record Negation(SqlExpression operand, int position) implements SqlExpression {}

    enum TestedValue {
        NULL,
        TRUE,
        FALSE,
        UNKNOWN
    }

    /** operand IS [NOT] value. */
    record ValueTest(SqlExpression operand, TestedValue value, boolean isNegated, int position)
            implements SqlExpression {}

    record DistinctTest(SqlExpression left, SqlExpression right, boolean isNegated, int position)
            implements SqlExpression {}

    record Between(SqlExpression operand, SqlExpression low, SqlExpression high, boolean isSymmetric, int position)
            implements SqlExpression {}

    record InValues(SqlExpression operand, List<SqlExpression> candidates, int position) implements SqlExpression {}

    /** left symbol ANY (right), or ALL. right is a ScalarSubquery if isSubquery, and otherwise an array. */
    record Quantified(
            String symbol, boolean isAll, SqlExpression left, SqlExpression right, boolean isSubquery, int position)
            implements SqlExpression {}

    /** @param text the source text, by which GROUP BY and ORDER BY recognize a repeated subquery */
    record ScalarSubquery(Query query, CharSequence text, int position) implements SqlExpression {}

    record Exists(ScalarSubquery subquery, int position) implements SqlExpression {}

    record ArraySubquery(ScalarSubquery subquery, int position) implements SqlExpression {}

    record ArrayConstructor(List<SqlExpression> elements, int position) implements SqlExpression {}

    record RowConstructor(List<SqlExpression> fields, int position) implements SqlExpression {}

    record Subscript(SqlExpression array, SqlExpression index, int position) implements SqlExpression {}

    record Slice(
            SqlExpression array,
            @Nullable SqlExpression lower,
            @Nullable SqlExpression upper,
            int position) implements SqlExpression {}

    /** @param fieldName null for (row).* */
    record FieldAccess(SqlExpression row, @Nullable String fieldName, int position) implements SqlExpression {}

    /** @param isTry whether it is TRY_CAST, which gives NULL for a value that does not convert */
    record TypeCast(SqlExpression operand, TypeName type, boolean isTry, int position) implements SqlExpression {
        public TypeCast(SqlExpression operand, TypeName type, int position) {
            this(operand, type, false, position);
        }
    }

    record Collate(SqlExpression operand, String collation, int position) implements SqlExpression {}

    record WhenClause(SqlExpression condition, SqlExpression result) {}

    /** @param operand null in the searched form */
    record CaseWhen(
            @Nullable SqlExpression operand,
            List<WhenClause> clauses,
            @Nullable SqlExpression defaultResult,
            int position)
            implements SqlExpression {}

    /** @param name the function's name, which the parser has checked to be in a system schema if it was qualified */
    record FunctionCall(String name, List<SqlExpression> arguments, CallOptions options, int position)
            implements SqlExpression {
        public FunctionCall(String name, List<SqlExpression> arguments, int position) {
            this(name, arguments, CallOptions.NONE, position);
        }
    }

    /**
     * The clauses that only aggregates and window functions accept, and the argument names.
     *
     * @param argumentNames the names of the last arguments, from name =&gt; value notation
     * @param isWithinGroup whether orderBy comes from WITHIN GROUP
     */
    record CallOptions(
            boolean isStar,
            boolean isDistinct,
            List<String> argumentNames,
            List<SortItem> orderBy,
            boolean isWithinGroup,
            boolean ignoresNulls,
            @Nullable SqlExpression filter,
            @Nullable WindowDefinition window) {
        public static final CallOptions NONE =
                new CallOptions(false, false, List.of(), List.of(), false, false, null, null);
    }
}
