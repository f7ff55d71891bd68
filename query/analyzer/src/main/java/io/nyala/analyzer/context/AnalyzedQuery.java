package io.nyala.analyzer.context;

import io.nyala.function.expression.Expression.Column;
import io.nyala.metadata.relation.ViewDefinition.Dependency;
import io.nyala.plan.PlanNode;
import java.util.List;
import java.util.Set;

/**
 * A query as a logical plan.
 *
 * @param dependencies the tables, views and columns that the query text uses, to be stored unchanged with a view
 * @param tableIds every stored table that root reads, through views too
 */
public record AnalyzedQuery(
        PlanNode root, List<ResultColumn> columns, List<Dependency> dependencies, Set<Long> tableIds) {
    /**
     * @param column an output of root; no column occurs twice in a query's result
     * @param tableId the table or view, if the result is a plain reference to one of its columns, and otherwise 0
     * @param columnNumber that column's id, or 0
     */
    public record ResultColumn(String name, Column column, long tableId, int columnNumber) {}

    public List<Column> getResultColumns() {
        return columns.stream().map(ResultColumn::column).toList();
    }

    public List<String> getColumnNames() {
        return columns.stream().map(ResultColumn::name).toList();
    }
}
