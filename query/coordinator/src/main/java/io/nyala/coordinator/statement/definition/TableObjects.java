package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.dependency.Dependents;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.parser.ast.QualifiedName;
import java.util.List;
import java.util.Optional;

/** Finds and drops rollups and indexes. Their names belong to the schema of their table. */
final class TableObjects {
    private TableObjects() {}

    static Optional<CatalogObject> findObject(MetadataSnapshot snapshot, ObjectKind kind, int schemaId, String name) {
        return Dependents.streamTableObjects(snapshot, kind, schemaId, name).findFirst();
    }

    /** Adds a rollup or an index, whose name the commit then verifies to be free. */
    static void createObject(StatementContext context, CatalogObject object) {
        context.addChange(new Change.CreateObject(object));
        verifyName(
                context,
                object,
                getTable(context.getScope().getSnapshot(), object).getSchemaId());
    }

    /** Throws if tableId has entered its schema with a rollup or index whose name is taken there. */
    static void checkNames(StatementContext context, int tableId) {
        MetadataSnapshot snapshot = context.getScope().getSnapshot();
        verifyKey(context, DefinitionKey.ofChildObjects(ObjectKind.INDEX, tableId));
        verifyKey(context, DefinitionKey.ofChildObjects(ObjectKind.ROLLUP, tableId));
        for (CatalogObject object : snapshot.getObjects().listChildren(tableId)) {
            if (object.kind() == ObjectKind.ROLLUP || object.kind() == ObjectKind.INDEX) {
                TableMetadata table = getTable(snapshot, object);
                if (Dependents.streamTableObjects(snapshot, object.kind(), table.getSchemaId(), object.name())
                        .anyMatch(other -> other.id() != object.id())) {
                    throw new NyalaException(
                                    SqlState.DUPLICATE_TABLE,
                                    "%s already exists in schema \"%s\""
                                            .formatted(object.formatName(), snapshot.getSchemaName(table)))
                            .withHint("Drop that " + object.kind().getSqlName() + " first.");
                }
                verifyName(context, object, table.getSchemaId());
            }
        }
    }

    private static void verifyName(StatementContext context, CatalogObject object, int schemaId) {
        verifyKey(
                context,
                new DefinitionKey(
                        DefinitionKey.Aspect.TABLE_OBJECT_NAME,
                        schemaId,
                        object.kind().getTag(),
                        object.name()));
    }

    private static void verifyKey(StatementContext context, DefinitionKey key) {
        MetadataSnapshot committedSnapshot = context.getScope().committedSnapshot();

        context.getTransaction().getPendingChanges().verifyKeys(committedSnapshot, List.of(key));
    }

    static void dropObject(StatementContext context, ObjectKind kind, QualifiedName name, boolean ifExists) {
        CatalogView catalog = context.getScope().catalog();
        List<Schema> schemas = name.getQualifier() == null
                ? catalog.getSearchedSchemas()
                : catalog.findSchema(name.getQualifier()).stream().toList();
        CatalogObject object = schemas.stream()
                .flatMap(schema -> findObject(catalog.getSnapshot(), kind, schema.id(), name.getName()).stream())
                .findFirst()
                .orElse(null);
        if (object == null) {
            String message = "%s \"%s\" does not exist".formatted(kind.getSqlName(), name);
            Definitions.skipOrThrow(
                    context, ifExists, new NyalaException(SqlState.UNDEFINED_OBJECT, message), List.of(), false);
        } else {
            catalog.checkOwner(getTable(catalog.getSnapshot(), object));
            context.addChange(new Change.DropObject(object.id()));
        }
    }

    /** As in PostgreSQL, the indexes of a column are dropped with it, without CASCADE. */
    static void dropColumn(StatementContext context, Change.DropColumn drop) {
        for (CatalogObject object :
                context.getScope().getSnapshot().getObjects().listChildren(drop.tableId())) {
            if (object.kind() == ObjectKind.INDEX && object.columnIds().contains(drop.columnId())) {
                context.addChange(new Change.DropObject(object.id()));
            }
        }
        context.addChange(drop);
    }

    /** Throws unless ifNotExists. */
    static void skipExistingObject(StatementContext context, CatalogObject object, boolean ifNotExists) {
        Definitions.skipOrThrow(
                context,
                ifNotExists,
                new NyalaException(SqlState.DUPLICATE_TABLE, object.formatName() + " already exists"),
                List.of(DefinitionKey.ofObjectName(object.kind(), object.parentId(), object.name())),
                false);
    }

    private static TableMetadata getTable(MetadataSnapshot snapshot, CatalogObject object) {
        return snapshot.findTable(object.parentId()).orElseThrow();
    }
}
