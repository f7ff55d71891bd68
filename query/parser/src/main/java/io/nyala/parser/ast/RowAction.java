package io.nyala.parser.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What DELETE or UPDATE does with a row, or one WHEN clause of MERGE. */
public record RowAction(Match match, @Nullable SqlExpression condition, Kind kind, List<Assignment> assignments) {
    public enum Match {
        MATCHED,
        NOT_MATCHED_BY_TARGET,
        NOT_MATCHED_BY_SOURCE
    }

    public enum Kind {
        INSERT,
        UPDATE,
        DELETE,
        NOTHING
    }

    /**
     * @param columnNames empty for an INSERT without a column list
     * @param isRowSubquery whether the only entry of values is a subquery that supplies all columns
     */
    public record Assignment(
            List<String> columnNames, List<SqlExpression> values, boolean isRowSubquery, int position) {}
}
