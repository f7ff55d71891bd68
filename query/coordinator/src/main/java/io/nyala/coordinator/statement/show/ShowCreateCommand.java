package io.nyala.coordinator.statement.show;

import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogRelation;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.coordinator.system.ExternalClauses;
import io.nyala.external.table.ExternalDefinition;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.metadata.table.Retention;
import io.nyala.parser.ast.Statement;
import io.nyala.storage.layout.SortOrder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** SHOW CREATE TABLE and SHOW CREATE VIEW. */
public record ShowCreateCommand(Statement.ShowCreate show) implements Command {
    private static final List<ResultColumn> COLUMNS = ResultColumn.ofText("statement");

    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return Optional.of(COLUMNS);
    }

    @Override
    public CommandResult execute(StatementContext context) {
        CatalogView catalog = context.getScope().catalog();
        Relation relation = catalog.getRelation(show.name());
        String name = SqlQuoting.quoteIdentifier(catalog.getSnapshot().getSchemaName(relation)) + "."
                + SqlQuoting.quoteIdentifier(relation.getName());
        String statement = switch (relation) {
            case ViewMetadata view ->
                "CREATE VIEW " + name + " " + formatNames(view.getColumns()) + " AS\n"
                        + CatalogRelation.of(catalog.getSnapshot(), view).formatViewQuery(catalog);
            case TableMetadata table
            when MaterializedViews.isMaterialized(table) ->
                "CREATE MATERIALIZED VIEW " + name + " " + formatNames(table.getColumns()) + formatLayout(table)
                        + " AS\n"
                        + CatalogRelation.of(catalog.getSnapshot(), table).formatViewQuery(catalog);
            case TableMetadata table when table.isExternal() -> formatExternalTable(name, table);
            case TableMetadata table ->
                "CREATE TABLE " + name + formatColumns(table)
                        + formatLayout(table)
                        + Retention.findFor(table)
                                .map(retention ->
                                        " WITH (retention = " + SqlQuoting.quoteLiteral(retention.text()) + ")")
                                .orElse("");
        };
        return CommandResult.ofRows("SHOW", COLUMNS, List.of(List.of(statement)));
    }

    private static String formatExternalTable(String name, TableMetadata table) {
        ExternalDefinition definition = ExternalDefinition.of(table);
        return "CREATE EXTERNAL TABLE " + name
                + (definition.isEnabled(ExternalDefinition.HAS_DECLARED_COLUMNS) ? formatColumns(table) : "")
                + (definition.isIceberg() ? "" : " PARTITIONED BY " + formatNames(table.getPartitionKey()))
                + ExternalClauses.formatClauses(definition);
    }

    private static String formatColumns(TableMetadata table) {
        return table.getColumns().stream()
                .map(ShowCreateCommand::formatColumn)
                .collect(Collectors.joining(",\n    ", " (\n    ", formatPrimaryKey(table) + "\n)"));
    }

    private static String formatClause(String keywords, List<Column> columns) {
        return columns.isEmpty() ? "" : keywords + formatNames(columns);
    }

    private static String formatColumn(Column column) {
        return SqlQuoting.quoteIdentifier(column.name()) + " " + column.type().formatDeclaration()
                + (column.notNull() ? " NOT NULL" : "");
    }

    private static String formatNames(List<Column> columns) {
        return columns.stream()
                .map(column -> SqlQuoting.quoteIdentifier(column.name()))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private static String formatPrimaryKey(TableMetadata table) {
        PrimaryKey key = PrimaryKey.of(table);
        return key.isDefined()
                ? ",\n    CONSTRAINT " + SqlQuoting.quoteIdentifier(key.name()) + " PRIMARY KEY "
                        + formatNames(key.listColumns(table))
                : "";
    }

    private static String formatLayout(TableMetadata table) {
        return formatClause(" PARTITIONED BY ", table.getPartitionKey())
                + formatClause(" SORT BY ", SortOrder.of(table).findColumns(table.getColumns()));
    }
}
