package io.nyala.coordinator.label;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import java.util.Optional;

/**
 * The name of a role, schema or relation, which may denote different objects in different snapshots.
 *
 * @param schemaName empty unless kind is RELATION
 */
record ObjectName(Kind kind, String schemaName, String name) {
    enum Kind {
        ROLE,
        SCHEMA,
        RELATION
    }

    /** Returns nothing if snapshot has no permanent object with objectId. */
    static Optional<ObjectName> findName(MetadataSnapshot snapshot, int objectId) {
        return snapshot.findRelation(objectId)
                .filter(relation -> !relation.isTemporary())
                .map(relation -> new ObjectName(Kind.RELATION, snapshot.getSchemaName(relation), relation.getName()))
                .or(() -> snapshot.findSchema(objectId).map(schema -> new ObjectName(Kind.SCHEMA, "", schema.name())))
                .or(() -> snapshot.findRole(objectId).map(role -> new ObjectName(Kind.ROLE, "", role.name())));
    }

    Optional<Integer> findId(MetadataSnapshot snapshot) {
        return switch (kind) {
            case ROLE -> snapshot.findRole(name).map(Role::id);
            case SCHEMA -> snapshot.findSchema(name).map(Schema::id);
            case RELATION -> snapshot.findRelation(schemaName, name).map(Relation::getId);
        };
    }

    /** Labels store a hash of the result, so it must never change. */
    String formatName() {
        return switch (kind) {
            case ROLE -> "role \"%s\"".formatted(name);
            case SCHEMA -> "schema \"%s\"".formatted(name);
            case RELATION -> "relation \"%s\".\"%s\"".formatted(schemaName, name);
        };
    }
}
