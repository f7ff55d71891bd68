package io.nyala.coordinator.statement.definition;

import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.function.CoercionContext;
import io.nyala.function.cast.TypeCoercion;
import io.nyala.function.expression.Expression;
import io.nyala.parser.ast.Query;
import io.nyala.parser.ast.SqlExpression;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.PlanNode;
import io.nyala.plan.StoredColumns;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The analyzer derives a precision and a scale for every numeric expression. A table column of that type would round later
 * inserts, so CREATE TABLE AS keeps only the modifiers that the user declared, as PostgreSQL does.
 */
final class ComputedNumerics {
    private ComputedNumerics() {}

    /** Returns source, the analysis of query, with each computed numeric column cast to unconstrained numeric. */
    static AnalyzedQuery removeTypeModifiers(Query query, AnalyzedQuery source, ColumnAllocator allocator) {
        StoredColumns storedColumns = new StoredColumns(source.root());
        List<AnalyzedQuery.ResultColumn> columns = new ArrayList<>();
        List<Expression> expressions = new ArrayList<>();
        for (AnalyzedQuery.ResultColumn column : source.columns()) {
            boolean isDeclared =
                    findSelectItem(query, columns.size(), source.columns().size())
                                    instanceof SqlExpression.TypeCast cast
                            ? !cast.type().modifiers().isEmpty()
                            : storedColumns.containsColumn(column.column());
            DataType type = isDeclared
                    ? column.column().type()
                    : removeNumericModifiers(column.column().type());
            expressions.add(TypeCoercion.coerceExpression(column.column(), type, CoercionContext.ASSIGNMENT));
            columns.add(
                    new AnalyzedQuery.ResultColumn(column.name(), allocator.allocateColumn(column.name(), type), 0, 0));
        }
        PlanNode projection = new PlanNode.Project(
                source.root(),
                columns.stream().map(AnalyzedQuery.ResultColumn::column).toList(),
                expressions);
        return new AnalyzedQuery(projection, columns, source.dependencies(), source.tableIds());
    }

    private static DataType removeNumericModifiers(DataType type) {
        if (!type.children().isEmpty()) {
            return type.withChildren(type.children().stream()
                    .map(ComputedNumerics::removeNumericModifiers)
                    .toList());
        }
        return type.isFixedNumeric() ? DataType.NUMERIC : type;
    }

    /** Returns null if query has no select list, or if the result column at columnIndex comes from or lies between stars. */
    private static @Nullable SqlExpression findSelectItem(Query query, int columnIndex, int columnCount) {
        if (!(query.body() instanceof Query.SelectBlock block)) {
            return null;
        }
        List<SqlExpression> items =
                block.items().stream().map(Query.SelectItem::expression).toList();
        List<SqlExpression> leadingItems = items.stream()
                .takeWhile(item -> !(item instanceof SqlExpression.Star))
                .toList();
        List<SqlExpression> trailingItems = items.reversed().stream()
                .takeWhile(item -> !(item instanceof SqlExpression.Star))
                .toList();
        int indexFromEnd = columnCount - 1 - columnIndex;
        if (columnIndex < leadingItems.size()) {
            return leadingItems.get(columnIndex);
        }
        return indexFromEnd < trailingItems.size() ? trailingItems.get(indexFromEnd) : null;
    }
}
