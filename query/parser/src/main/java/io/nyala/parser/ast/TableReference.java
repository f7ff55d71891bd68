package io.nyala.parser.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of FROM. */
public sealed interface TableReference {
    /** @param columnNames replaces the names of the first columns */
    record Alias(String name, List<String> columnNames, int position) {}

    /** A table, view or common table expression. */
    record NamedRelation(
            QualifiedName name,
            @Nullable Alias alias,
            @Nullable AsOf asOf) implements TableReference {
        public NamedRelation(QualifiedName name, @Nullable Alias alias) {
            this(name, alias, null);
        }
    }

    /** FOR SYSTEM_TIME AS OF, or FOR SYSTEM_VERSION AS OF. */
    record AsOf(boolean isTime, SqlExpression value) {}

    /** TABLESAMPLE. Both of its methods choose each row independently. */
    record SampledRelation(NamedRelation relation, SqlExpression percentage) implements TableReference {}

    record DerivedTable(
            Query query, boolean isLateral, @Nullable Alias alias) implements TableReference {}

    /** An entry of the IN list of PIVOT, whose values are constants, or of UNPIVOT, whose values are columns. */
    record PivotEntry(List<SqlExpression> values, String name) {}

    record PivotKey(List<SqlExpression> columns, List<PivotEntry> entries) {}

    /** @param groupBy empty to group by all columns that the clause does not use */
    record Pivot(
            TableReference source,
            List<Query.SelectItem> aggregates,
            List<PivotKey> keys,
            List<SqlExpression> groupBy,
            @Nullable Alias alias,
            int position)
            implements TableReference {}

    record Unpivot(
            TableReference source,
            boolean includesNulls,
            List<String> valueNames,
            String labelName,
            List<PivotEntry> entries,
            @Nullable Alias alias,
            int position)
            implements TableReference {}

    /** One function call, or the calls of ROWS FROM. */
    record FunctionTable(
            List<SqlExpression> calls,
            boolean hasOrdinality,
            @Nullable Alias alias) implements TableReference {}

    enum JoinType {
        INNER,
        LEFT,
        RIGHT,
        FULL,
        /** The left rows that have a match. The parser swaps the sides of RIGHT SEMI JOIN and RIGHT ANTI JOIN. */
        SEMI,
        /** The left rows that have no match. */
        ANTI
    }

    /**
     * A cross join is an INNER join with no condition and no USING columns that is not natural.
     *
     * @param isAsOf whether a left row matches only the nearest right row by the condition's inequality
     */
    record JoinedTable(
            JoinType type,
            TableReference left,
            TableReference right,
            @Nullable SqlExpression condition,
            List<String> usingColumns,
            boolean isNatural,
            boolean isAsOf,
            @Nullable Alias alias,
            int position)
            implements TableReference {}
}
