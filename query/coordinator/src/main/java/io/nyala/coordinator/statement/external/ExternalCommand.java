package io.nyala.coordinator.statement.external;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.statement.definition.Definitions;
import io.nyala.external.iceberg.IcebergCatalogs;
import io.nyala.external.table.ExternalDefinition;
import io.nyala.external.table.RefreshState;
import io.nyala.metadata.Change;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** CREATE EXTERNAL, ALTER EXTERNAL TABLE, REFRESH TABLE and REFRESH SCHEMA. Only a superuser may name a location or a catalog. */
public record ExternalCommand(Statement.External statement) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        try (IcebergCatalogs catalogs = openCatalogs(context)) {
            return runStatement(context, catalogs);
        }
    }

    static IcebergCatalogs openCatalogs(StatementContext context) {
        return new IcebergCatalogs(
                () -> Objects.requireNonNull(context.getSession().getServices().externalFiles())
                        .getStores());
    }

    private CommandResult runStatement(StatementContext context, IcebergCatalogs catalogs) {
        return switch (statement) {
            case Statement.External.CreateTable create ->
                runAction(context, "CREATE TABLE", () -> createTable(context, catalogs, create));
            case Statement.External.AlterTable alter ->
                runAction(context, "ALTER TABLE", () -> alterTable(context, catalogs, alter));
            case Statement.External.RefreshTable refresh ->
                runAction(
                        context,
                        "REFRESH TABLE",
                        () -> refreshTable(context, catalogs, getOwnTable(context, refresh.name()), refresh.isFull()));
            case Statement.External.CreateSchema create ->
                runAction(context, "CREATE SCHEMA", () -> ExternalSchemas.createSchema(context, catalogs, create));
            case Statement.External.RefreshSchema refresh ->
                runAction(
                        context,
                        "REFRESH SCHEMA",
                        () -> ExternalSchemas.refreshSchema(context, catalogs, refresh.name()));
        };
    }

    static void refreshTable(StatementContext context, IcebergCatalogs catalogs, TableMetadata table, boolean isFull) {
        ExternalDefinition definition = ExternalDefinition.of(table);
        try (TableRefresher refresher = new TableRefresher(context, catalogs, definition)) {
            if (!refresher.refreshTable(table, isFull) && definition.namesMetadataFile()) {
                context.getSession()
                        .sendNotice(Notice.ofInformation(
                                "table \"%s\" names one metadata file; ALTER EXTERNAL TABLE ... SET LOCATION moves it to a later one"
                                        .formatted(table.getName())));
            }
        }
    }

    private static CommandResult runAction(StatementContext context, String tag, Runnable action) {
        context.checkWritable(tag);
        action.run();
        return CommandResult.ofTag(tag);
    }

    private static void createTable(
            StatementContext context, IcebergCatalogs catalogs, Statement.External.CreateTable create) {
        context.getScope().catalog().checkSuperuser("create external tables");
        List<Column> columns = IntStream.range(0, create.columns().size())
                .mapToObj(index ->
                        Definitions.createColumn(index + 1, create.columns().get(index)))
                .toList();
        ExternalDefinition definition = new ExternalDefinition(ExternalOptions.parseOptions(create.options()))
                .withProperties(create.source())
                .withProperties(Map.of(
                        ExternalDefinition.HAS_DECLARED_COLUMNS, Boolean.toString(!create.hasInferredColumns())));
        checkSupported(!context.getScope().catalog().isTemporaryTarget(create.name()), "a temporary external table");
        checkSupported(columns.stream().noneMatch(Column::notNull), "a constraint on an external table");
        checkSupported(
                !definition.isIceberg()
                        || (create.hasInferredColumns()
                                && (create.partitionColumns() == null
                                        || create.partitionColumns().isEmpty())),
                "a column list or PARTITIONED BY for an Iceberg table");
        if (!Definitions.skipExisting(context, create.name(), create.ifNotExists())) {
            try (TableRefresher refresher = new TableRefresher(context, catalogs, definition)) {
                refresher.createTable(create.name(), columns, create.partitionColumns());
            }
        }
    }

    private static void alterTable(
            StatementContext context, IcebergCatalogs catalogs, Statement.External.AlterTable alter) {
        context.getScope().catalog().checkSuperuser("alter external tables");
        TableMetadata table = getOwnTable(context, alter.name());
        checkSupported(!alter.options().containsKey(ExternalDefinition.EXCLUDE_COLUMNS), "changing exclude_columns");
        ExternalDefinition definition =
                ExternalDefinition.of(table).withProperties(ExternalOptions.parseOptions(alter.options()));
        if (alter.location() != null) {
            checkSupported(
                    definition.getText(ExternalDefinition.CATALOG).isEmpty(),
                    "SET LOCATION for a table of an Iceberg catalog");
            definition = definition.withProperties(Map.of(ExternalDefinition.LOCATION, alter.location()));
        }
        // A concurrent refresh from the former location must conflict.
        context.addChanges(List.of(
                RefreshState.createUpdate(table, RefreshState.readState(table).sourceState()),
                new Change.SetExtension(
                        table.getId(), Extension.TABLE_EXTERNAL_DEFINITION, definition.encodeDefinition())));
        try (TableRefresher refresher = new TableRefresher(context, catalogs, definition)) {
            refresher.refreshTable(getOwnTable(context, alter.name()), false);
        }
    }

    private static TableMetadata getOwnTable(StatementContext context, QualifiedName name) {
        TableMetadata table = context.getScope().catalog().getTable(name);
        context.getScope().catalog().checkOwner(table);
        if (!table.isExternal()) {
            throw new NyalaException(
                    SqlState.WRONG_OBJECT_TYPE, "\"" + table.getName() + "\" is not an external table");
        }
        return table;
    }

    private static void checkSupported(boolean isSupported, String feature) {
        if (!isSupported) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
        }
    }
}
