package io.nyala.coordinator.statement.external;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.statement.definition.CreateSchemaCommand;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.external.table.ExternalDefinition;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import io.nyala.vector.type.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Schemas that mirror a namespace of an Iceberg catalog. A table that cannot be read is left as it is, with a warning. */
final class ExternalSchemas {
    private static final String OBJECT_NAME = "iceberg";

    /** No identifier is empty, so this savepoint hides none of the session's. */
    private static final String SAVEPOINT_NAME = "";

    private ExternalSchemas() {}

    static Optional<ExternalDefinition> findDefinition(MetadataSnapshot snapshot, int schemaId) {
        return snapshot.getObjects()
                .findObject(ObjectKind.EXTERNAL_NAMESPACE, schemaId, OBJECT_NAME)
                .map(object -> ExternalDefinition.decodeDefinition(object.definition()));
    }

    static void createSchema(StatementContext context, Statement.External.CreateSchema create) {
        boolean exists =
                context.getScope().getSnapshot().findSchema(create.name()).isPresent();
        context.getScope().catalog().checkSuperuser("create external schemas");
        CreateSchemaCommand.createSchema(
                context, new Statement.CreateSchema(create.name(), create.ifNotExists(), null));
        if (!exists) {
            Schema schema = context.getScope().catalog().getSchema(create.name());
            ExternalDefinition definition = new ExternalDefinition(ExternalOptions.parseOptions(create.options()))
                    .withProperties(Map.of(
                            ExternalDefinition.FORMAT,
                            "iceberg",
                            ExternalDefinition.CATALOG,
                            create.catalogName(),
                            ExternalDefinition.NAMESPACE,
                            create.namespace()));
            context.addChange(new Change.CreateObject(new CatalogObject(
                    context.allocateObjectId(),
                    ObjectKind.EXTERNAL_NAMESPACE,
                    schema.id(),
                    OBJECT_NAME,
                    schema.ownerId(),
                    List.of(),
                    definition.encodeDefinition())));
            synchronizeNames(context, schema, definition);
        }
    }

    static void refreshSchema(StatementContext context, String name) {
        Schema schema = context.getScope().catalog().getSchema(name);
        context.getScope().catalog().checkSuperuser("refresh external schemas");
        ExternalDefinition definition = findDefinition(context.getScope().getSnapshot(), schema.id())
                .orElseThrow(() ->
                        new NyalaException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not an external schema"));
        for (TableMetadata table : synchronizeNames(context, schema, definition)) {
            runOrWarn(context, table.getName(), () -> ExternalCommand.refreshTable(context, table, false));
        }
    }

    /** Creates the tables that the namespace has gained, and drops those that it has lost. Returns the others. */
    static List<TableMetadata> synchronizeNames(
            StatementContext context, Schema schema, ExternalDefinition definition) {
        Set<String> newNames;
        try (TableRefresher refresher = new TableRefresher(context, definition)) {
            newNames = new TreeSet<>(refresher.listNamespaceTables());
        }
        List<TableMetadata> keptTables = new ArrayList<>();
        for (Relation relation : context.getScope().catalog().getRelations(schema)) {
            if (relation instanceof TableMetadata table
                    && table.isExternal()
                    && ExternalDefinition.of(table).hasSameNamespace(definition)) {
                if (newNames.contains(ExternalDefinition.of(table).getText(ExternalDefinition.TABLE))) {
                    keptTables.add(table);
                } else {
                    runOrWarn(
                            context,
                            table.getName(),
                            () -> context.addChange(new Change.DropRelation(table.getId(), false)));
                }
            }
        }
        keptTables.forEach(table -> newNames.remove(ExternalDefinition.of(table).getText(ExternalDefinition.TABLE)));
        for (String name : newNames) {
            runOrWarn(context, name, () -> {
                try (TableRefresher refresher = new TableRefresher(
                        context, definition.withProperties(Map.of(ExternalDefinition.TABLE, name)))) {
                    refresher.createTable(
                            new QualifiedName(List.of(schema.name(), Names.normalizeName(name)), 0), List.of(), null);
                }
            });
        }
        return keptTables;
    }

    private static void runOrWarn(StatementContext context, String tableName, Runnable action) {
        Transaction transaction = context.getTransaction();
        transaction.addSavepoint(SAVEPOINT_NAME, 0);
        try {
            action.run();
        } catch (NyalaException e) {
            if (e.hasKind(ErrorKind.CANCELLATION) || e.hasKind(ErrorKind.OUTAGE) || e.hasKind(ErrorKind.BUG)) {
                throw e;
            }
            transaction.rollbackToSavepoint(SAVEPOINT_NAME);
            context.getScopes().refreshScope();
            context.getSession()
                    .sendNotice(Notice.ofWarning(
                            e.getSqlState(), "skipping table \"" + tableName + "\": " + e.getMessage()));
        } finally {
            transaction.releaseSavepoint(SAVEPOINT_NAME);
        }
    }
}
