package io.nyala.analyzer.expression;

import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.Query.SelectBlock;
import io.nyala.parser.ast.Query.SelectItem;
import io.nyala.parser.ast.Query.SetOperation;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.parser.ast.SqlExpression.ArrayConstructor;
import io.nyala.parser.ast.SqlExpression.ArraySubquery;
import io.nyala.parser.ast.SqlExpression.CaseWhen;
import io.nyala.parser.ast.SqlExpression.Collate;
import io.nyala.parser.ast.SqlExpression.ColumnReference;
import io.nyala.parser.ast.SqlExpression.Exists;
import io.nyala.parser.ast.SqlExpression.FieldAccess;
import io.nyala.parser.ast.SqlExpression.FunctionCall;
import io.nyala.parser.ast.SqlExpression.RowConstructor;
import io.nyala.parser.ast.SqlExpression.ScalarSubquery;
import io.nyala.parser.ast.SqlExpression.Slice;
import io.nyala.parser.ast.SqlExpression.Star;
import io.nyala.parser.ast.SqlExpression.Subscript;
import io.nyala.parser.ast.SqlExpression.TypeCast;
import org.jspecify.annotations.Nullable;

/** Derives the name that PostgreSQL gives to a result column without an alias. */
public final class ColumnNames {
    private ColumnNames() {}

    /** @param value the bound form of syntax */
    public static String deriveName(SqlExpression syntax, Expression value) {
        SelectItem item = syntax instanceof ScalarSubquery subquery ? getFirstItem(subquery.query()) : null;
        if (item != null && item.expression() instanceof Star && value instanceof Column column) {
            return column.name();
        }
        String name = findExplicitName(syntax);
        return name != null ? name : getFallbackName(syntax);
    }

    private static @Nullable String findExplicitName(SqlExpression syntax) {
        return switch (syntax) {
            case ColumnReference reference -> reference.parts().getLast();
            case FunctionCall call -> call.name().substring(call.name().lastIndexOf('.') + 1);
            case FieldAccess access -> access.fieldName();
            case Subscript subscript -> findExplicitName(subscript.array());
            case Slice slice -> findExplicitName(slice.array());
            case TypeCast cast -> findExplicitName(cast.operand());
            case Collate collate -> findExplicitName(collate.operand());
            case CaseWhen caseWhen ->
                caseWhen.defaultResult() == null ? null : findExplicitName(caseWhen.defaultResult());
            case ScalarSubquery subquery -> getSubqueryName(subquery.query());
            case Exists _ -> "exists";
            case ArraySubquery _, ArrayConstructor _ -> "array";
            case RowConstructor _ -> "row";
            default -> null;
        };
    }

    private static String getFallbackName(SqlExpression syntax) {
        return switch (syntax) {
            case TypeCast cast -> cast.type().name();
            case Subscript subscript -> getFallbackName(subscript.array());
            case Slice slice -> getFallbackName(slice.array());
            case Collate collate -> getFallbackName(collate.operand());
            case CaseWhen _ -> "case";
            default -> "?column?";
        };
    }

    private static String getSubqueryName(Query query) {
        SelectItem item = getFirstItem(query);
        if (item == null) {
            return "column1";
        }
        String name = item.alias() != null ? item.alias() : findExplicitName(item.expression());
        return name != null ? name : getFallbackName(item.expression());
    }

    /** Returns null for a VALUES list. */
    private static @Nullable SelectItem getFirstItem(Query query) {
        Query.Body body = query.body();
        while (body instanceof SetOperation operation) {
            body = operation.left().body();
        }
        return body instanceof SelectBlock select ? select.items().getFirst() : null;
    }
}
