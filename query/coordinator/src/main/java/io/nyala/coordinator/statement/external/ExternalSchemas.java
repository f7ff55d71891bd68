package io.nyala.coordinator.statement.external;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.derived.AutomaticRollups;
import io.nyala.coordinator.security.DefaultPrivilege;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.statement.definition.CreateSchemaCommand;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.external.iceberg.IcebergCatalogs;
import io.nyala.external.iceberg.IcebergSource;
import io.nyala.external.table.ExternalDefinition;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.authorization.RowSecurity;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Schemas that mirror a namespace of an Iceberg catalog. A table that cannot be read is left as it is, with a warning. */
final class ExternalSchemas {
    private static final Logger LOG = LoggerFactory.getLogger(ExternalSchemas.class);
    private static final String OBJECT_NAME = "iceberg";

    /** No identifier is empty, so this savepoint hides none of the session's. */
    private static final String SAVEPOINT_NAME = "";

    private ExternalSchemas() {}

    static Optional<ExternalDefinition> findDefinition(MetadataSnapshot snapshot, int schemaId) {
        return snapshot.getObjects()
                .findObject(ObjectKind.EXTERNAL_NAMESPACE, schemaId, OBJECT_NAME)
                .map(object -> ExternalDefinition.decodeDefinition(object.definition()));
    }

    static void createSchema(
            StatementContext context, IcebergCatalogs catalogs, Statement.External.CreateSchema create) {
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
            synchronizeNames(context, catalogs, schema, definition);
        }
    }

    static void refreshSchema(StatementContext context, IcebergCatalogs catalogs, String name) {
        Schema schema = context.getScope().catalog().getSchema(name);
        context.getScope().catalog().checkSuperuser("refresh external schemas");
        ExternalDefinition definition = findDefinition(context.getScope().getSnapshot(), schema.id())
                .orElseThrow(() ->
                        new NyalaException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not an external schema"));
        for (TableMetadata table : synchronizeNames(context, catalogs, schema, definition)) {
            runOrWarn(context, table.getName(), () -> ExternalCommand.refreshTable(context, catalogs, table, false));
        }
    }

    /** Creates the tables that the namespace has gained, and drops those that it has lost. Returns the others. */
    static List<TableMetadata> synchronizeNames(
            StatementContext context, IcebergCatalogs catalogs, Schema schema, ExternalDefinition definition) {
        Set<String> newNames;
        try (TableRefresher refresher = new TableRefresher(context, catalogs, definition)) {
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
                    runOrWarn(context, table.getName(), () -> dropMissingTable(context, catalogs, schema, table));
                }
            }
        }
        keptTables.forEach(table -> newNames.remove(ExternalDefinition.of(table).getText(ExternalDefinition.TABLE)));
        for (String name : newNames) {
            MetadataSnapshot snapshot = context.getScope().getSnapshot();
            runOrWarn(context, name, () -> {
                try (TableRefresher refresher = new TableRefresher(
                        context, catalogs, definition.withProperties(Map.of(ExternalDefinition.TABLE, name)))) {
                    int tableId = refresher.createTable(
                            new QualifiedName(List.of(schema.name(), Names.normalizeName(name)), 0), List.of(), null);
                    withholdGrantsOfRenamedTable(context, snapshot, tableId);
                }
            });
        }
        return keptTables;
    }

    /** A table that returns would be created with the default privileges alone, so one with other restrictions is kept. */
    private static void dropMissingTable(
            StatementContext context, IcebergCatalogs catalogs, Schema schema, TableMetadata table) {
        try (TableRefresher refresher = new TableRefresher(context, catalogs, ExternalDefinition.of(table))) {
            if (refresher.isInCatalog()) {
                throw new NyalaException(SqlState.DATA_EXCEPTION, "the Iceberg catalog has it, but does not list it");
            }
        }
        MetadataSnapshot snapshot = context.getScope().getSnapshot();
        if (isRestricted(snapshot, table)
                || snapshot.getObjects().listChildren(table.getId()).stream()
                        .anyMatch(object -> !AutomaticRollups.isAutomatic(object))) {
            throw new NyalaException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "the Iceberg catalog no longer has it, but only DROP TABLE discards its row security, restricted privileges or rollups");
        }
        context.addChange(new Change.DropRelation(table.getId(), false));
        String message = "dropping table \"%s.%s\", which the Iceberg catalog no longer has"
                .formatted(schema.name(), table.getName());
        LOG.info("A refresh is {}", message);
        context.getSession().sendNotice(Notice.ofInformation(message));
    }

    /** The rows of a restricted table must not become readable under another name. */
    private static void withholdGrantsOfRenamedTable(
            StatementContext context, MetadataSnapshot formerSnapshot, int tableId) {
        MetadataSnapshot snapshot = context.getScope().getSnapshot();
        TableMetadata table = snapshot.findTable(tableId).orElseThrow();
        List<Grant> grants = snapshot.getGrants(tableId).stream()
                .filter(grant -> grant.granteeId() != table.getOwnerId())
                .toList();

        if (!grants.isEmpty()
                && formerSnapshot
                        .getTables()
                        .anyMatch(other -> other.isExternal()
                                && ExternalDefinition.of(other).isIceberg()
                                && IcebergSource.hasReadSourceOf(/* table= */ other, /* other= */ table)
                                && isRestricted(formerSnapshot, other))) {
            context.addChanges(grants.stream()
                    .map(grant ->
                            new Change.SetPrivileges(tableId, grant.granteeId(), Set.of(grant.privilege()), false))
                    .toList());
            String message = "table \"%s\" gets no default privileges, since its rows are restricted under another name"
                    .formatted(table.getName());
            LOG.info("The new {}", message);
            context.getSession().sendNotice(Notice.ofWarning(SqlState.INSUFFICIENT_PRIVILEGE, message));
        }
    }

    /** Whether a role may have less access to table than the default privileges of a superuser would give it to a new one. */
    private static boolean isRestricted(MetadataSnapshot snapshot, TableMetadata table) {
        List<Grant> grants = snapshot.getGrants(table.getId());
        return RowSecurity.readFrom(table).isEnabled()
                || !RowPolicy.listPolicies(snapshot, table.getId()).isEmpty()
                || !ColumnGrant.listGrants(table).isEmpty()
                || snapshot.getRoles().stream()
                        .filter(Role::superuser)
                        .flatMap(role -> DefaultPrivilege.listEntries(snapshot, role).stream())
                        .anyMatch(entry -> (entry.schemaId() == DefaultPrivilege.ALL_SCHEMAS
                                        || entry.schemaId() == table.getSchemaId())
                                && entry.grant().privilege() == Privilege.SELECT
                                && !grants.contains(entry.grant()));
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
