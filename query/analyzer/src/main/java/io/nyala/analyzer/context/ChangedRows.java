package io.nyala.analyzer.context;

import io.nyala.function.expression.Expression.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewDefinition.Dependency;
import io.nyala.plan.PlanNode;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * The query for the rows that a DELETE, UPDATE or MERGE changes. A target row occurs once for each source row that changes it.
 *
 * @param fileId the file of the target row, or NULL for an inserted row
 * @param rowIndex the index of the target row in its file
 * @param isDeleted never NULL
 * @param valuesByColumnId the value after the statement of each table column that some action assigns
 * @param returnedColumns the items of RETURNING
 * @param dependencies the tables and views that the statement names
 */
public record ChangedRows(
        TableMetadata table,
        PlanNode root,
        Column fileId,
        Column rowIndex,
        Column isDeleted,
        SortedMap<Integer, Column> valuesByColumnId,
        List<AnalyzedQuery.ResultColumn> returnedColumns,
        List<Dependency> dependencies) {
    /** Returns all columns, with those of RETURNING first. */
    public List<Column> listColumns() {
        return Stream.of(
                        returnedColumns.stream()
                                .map(AnalyzedQuery.ResultColumn::column)
                                .toList(),
                        List.of(fileId, rowIndex, isDeleted),
                        valuesByColumnId.values())
                .flatMap(Collection::stream)
                .toList();
    }

    /** @param newRoot emits at least listColumns */
    public ChangedRows withRoot(PlanNode newRoot) {
        return new ChangedRows(
                table, newRoot, fileId, rowIndex, isDeleted, valuesByColumnId, returnedColumns, dependencies);
    }
}
