package io.nyala.metadata.editing;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.table.TableState;
import java.util.function.Predicate;

/** Validates and applies the changes of catalog objects of every kind. */
public record ObjectEditor(Definitions definitions) {
    public void createObject(CatalogObject object) {
        definitions.claimObjectId(object.id());
        putObject(object);
    }

    public void replaceObject(CatalogObject object) {
        CatalogObject existing = requireObject(object.id());
        if (existing.kind() != object.kind()) {
            throw new NyalaException(SqlState.WRONG_OBJECT_TYPE, existing.formatName() + " cannot change its kind");
        }
        putObject(object);
    }

    public void dropObject(int objectId) {
        requireObject(objectId);
        definitions.objects = definitions.objects.withoutObject(objectId);
        definitions.grants = definitions.grants.minus(objectId);
    }

    /** Drops the objects of parentId that isDependent selects, which is an error without cascade. */
    void dropDependents(
            int parentId, Predicate<CatalogObject> isDependent, boolean cascade, String droppedDescription) {
        for (CatalogObject object : definitions.objects.listChildren(parentId)) {
            if (isDependent.test(object)) {
                if (!cascade) {
                    throw RelationEditor.createDropError(droppedDescription, object.formatName());
                }
                dropObject(object.id());
            }
        }
    }

    private void putObject(CatalogObject object) {
        checkReferences(object);
        if (definitions
                .objects
                .findObject(object.kind(), object.parentId(), object.name())
                .filter(other -> other.id() != object.id())
                .isPresent()) {
            throw new NyalaException(SqlState.DUPLICATE_OBJECT, object.formatName() + " already exists");
        }
        definitions.objects = definitions.objects.withObject(object);
    }

    private void checkReferences(CatalogObject object) {
        int schemaId = switch (object.kind().getParent()) {
            case CLUSTER -> 0;
            case SCHEMA -> definitions.requireSchema(object.parentId()).id();
            case TABLE -> {
                TableState table = definitions.requireTable(object.parentId());
                object.columnIds().forEach(columnId -> ColumnEditor.requireColumn(table.getColumns(), columnId, table));
                yield table.getSchemaId();
            }
        };
        if (schemaId == Schema.TEMPORARY.id()) {
            throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, object.formatName() + " cannot be temporary");
        }
        if (object.kind().getParent() != ObjectKind.Parent.TABLE) {
            definitions.requireRole(object.ownerId());
        }
    }

    private CatalogObject requireObject(int objectId) {
        return definitions
                .objects
                .findObject(objectId)
                .orElseThrow(() -> new NyalaException(
                        SqlState.UNDEFINED_OBJECT,
                        "object with OID " + objectId + " does not exist: it was dropped concurrently"));
    }
}
