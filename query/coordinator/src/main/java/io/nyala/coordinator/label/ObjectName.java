package io.nyala.coordinator.label;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import java.util.Optional;

/**
 * The name of a role, schema, relation or catalog object, which may denote different objects in different snapshots.
 *
 * @param scope the schema of a RELATION, or the kind and the parent of an OBJECT; otherwise empty
 */
record ObjectName(Kind kind, String scope, String name) {
    enum Kind {
        ROLE,
        SCHEMA,
        RELATION,
        OBJECT
    }

    /** Returns nothing if snapshot has no permanent object with objectId. */
    static Optional<ObjectName> findName(MetadataSnapshot snapshot, int objectId) {
        return snapshot.findRelation(objectId)
                .filter(relation -> !relation.isTemporary())
                .map(relation -> new ObjectName(Kind.RELATION, snapshot.getSchemaName(relation), relation.getName()))
                .or(() -> snapshot.findSchema(objectId).map(schema -> new ObjectName(Kind.SCHEMA, "", schema.name())))
                .or(() -> snapshot.findRole(objectId).map(role -> new ObjectName(Kind.ROLE, "", role.name())))
                .or(() -> snapshot.getObjects()
                        .findObject(objectId)
                        .map(object -> new ObjectName(
                                Kind.OBJECT,
                                object.kind().getSqlName()
                                        + findName(snapshot, object.parentId())
                                                .map(parent -> " of " + parent.formatName())
                                                .orElse(""),
                                object.name())));
    }

    Optional<Integer> findId(MetadataSnapshot snapshot) {
        return switch (kind) {
            case ROLE -> snapshot.findRole(name).map(Role::id);
            case SCHEMA -> snapshot.findSchema(name).map(Schema::id);
            case RELATION -> snapshot.findRelation(scope, name).map(Relation::getId);
            case OBJECT ->
                snapshot.getObjects().getObjectsById().values().stream()
                        .filter(object -> object.name().equals(name))
                        .map(CatalogObject::id)
                        .filter(objectId -> findName(snapshot, objectId).equals(Optional.of(this)))
                        .findFirst();
        };
    }

    /** Labels store a hash of the result, so it must never change. */
    String formatName() {
        return switch (kind) {
            case ROLE -> "role \"%s\"".formatted(name);
            case SCHEMA -> "schema \"%s\"".formatted(name);
            case RELATION -> "relation \"%s\".\"%s\"".formatted(scope, name);
            case OBJECT -> "the %s named \"%s\"".formatted(scope, name);
        };
    }
}
