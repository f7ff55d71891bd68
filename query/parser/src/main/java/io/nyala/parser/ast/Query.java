package io.nyala.parser.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query expression with its WITH, ORDER BY and row limit clauses.
 *
 * @param isRecursive whether WITH has the RECURSIVE keyword
 * @param hasTies whether the limit is FETCH FIRST ... WITH TIES
 */
public record Query(
        List<CommonTable> commonTables,
        boolean isRecursive,
        Body body,
        List<SortItem> orderBy,
        @Nullable SqlExpression limit,
        @Nullable SqlExpression offset,
        boolean hasTies) {
    public Query(Body body) {
        this(List.of(), false, body, List.of(), null, null, false);
    }

    /** Whether this query has any clause besides its body. */
    public boolean hasClauses() {
        return !commonTables.isEmpty() || !orderBy.isEmpty() || limit != null || offset != null;
    }

    public record CommonTable(String name, List<String> columnNames, Query query, int position) {}

    public sealed interface Body {}

    /** @param endPosition that of the token after expression, or 0 if the item is not written */
    public record SelectItem(
            SqlExpression expression, @Nullable String alias, int endPosition) {
        public SelectItem(SqlExpression expression, @Nullable String alias) {
            this(expression, alias, 0);
        }
    }

    public record NamedWindow(String name, WindowDefinition definition) {}

    /**
     * @param distinctOn the expressions of DISTINCT ON, with which isDistinct is false
     * @param qualify the condition of QUALIFY, which filters after the window functions
     */
    public record SelectBlock(
            boolean isDistinct,
            List<SqlExpression> distinctOn,
            List<SelectItem> items,
            List<TableReference> from,
            @Nullable SqlExpression where,
            List<GroupingElement> groupBy,
            boolean isGroupByDistinct,
            @Nullable SqlExpression having,
            List<NamedWindow> windows,
            @Nullable SqlExpression qualify)
            implements Body {}

    public record ValuesList(List<List<SqlExpression>> rows, int position) implements Body {}

    public enum SetOperator {
        UNION,
        INTERSECT,
        EXCEPT
    }

    public record SetOperation(SetOperator operator, boolean isAll, Query left, Query right, int position)
            implements Body {}

    /** An entry of GROUP BY. */
    public sealed interface GroupingElement {}

    /** One expression, a parenthesized list, or the empty set. */
    public record GroupingList(List<SqlExpression> expressions) implements GroupingElement {}

    /** GROUP BY ALL: the select items that use a column and no aggregate. */
    public record AllItems(int position) implements GroupingElement {}

    public record Rollup(List<GroupingList> lists) implements GroupingElement {}

    public record Cube(List<GroupingList> lists) implements GroupingElement {}

    public record GroupingSets(List<GroupingElement> elements) implements GroupingElement {}
}
