package io.nyala.metadata.state;

import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.conflict.Conflicts;
import io.nyala.metadata.dependency.Dependents;
import io.nyala.metadata.editing.TransferCounts;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.format.Tags;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableHistory.DroppedTable;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Computes and compares the values of DefinitionKey. */
final class DefinitionVerifier {
    private static final long OWNERSHIP_BIT = 1L << 32;

    private DefinitionVerifier() {}

    /** A relation or schema that has been dropped, and whose name is free, gives the error of a change of it. */
    static void verifyDefinition(MetadataState state, DefinitionKey key, long expectedValue) {
        long value = computeValue(state, key);
        if (key.aspect() == DefinitionKey.Aspect.RIGHTS ? (expectedValue & ~value) == 0 : expectedValue == value) {
            return;
        }
        if (key.aspect() == DefinitionKey.Aspect.LAST_DROP
                && state.content.definitions.relations.containsKey(key.objectId())) {
            return; // Change.UndropTable reports that the table has been restored.
        } else if (value == 0 && key.aspect() == DefinitionKey.Aspect.RELATION_NAME) {
            state.content.definitions.requireRelation((int) expectedValue);
        } else if (value == 0 && key.aspect() == DefinitionKey.Aspect.SCHEMA_NAME) {
            state.content.definitions.requireSchema((int) expectedValue);
        }
        throw Conflicts.createDefinitionConflict(describeKey(state, key));
    }

    /** Returns 0 if the object of key does not exist. */
    static long computeValue(MetadataSnapshot snapshot, DefinitionKey key) {
        int objectId = key.objectId();
        Optional<? extends Number> value = switch (key.aspect()) {
            case SCHEMA_NAME -> snapshot.findSchema(key.name()).map(Schema::id);
            case RELATION_NAME -> snapshot.findRelation(objectId, key.name()).map(Relation::getId);
            case COLUMN_NAME ->
                snapshot.findRelation(objectId)
                        .flatMap(relation -> relation.findColumn(key.name()))
                        .map(Column::id);
            case ROLE_NAME -> snapshot.findRole(key.name()).map(Role::id);
            case COLUMN ->
                snapshot.findRelation(objectId)
                        .flatMap(relation -> relation.findColumn(key.secondaryId()))
                        .map(column -> hashFields(column));
            case RELATION_DEFINITION ->
                snapshot.findRelation(objectId)
                        .map(relation -> relation instanceof ViewMetadata view
                                ? hashFields(view.getDefinition(), view.getExtensions())
                                : hashFields(relation.getColumns()));
            case COMMENTS ->
                snapshot.findRelation(objectId)
                        .map(relation -> hashFields(
                                new TreeMap<>(relation.getExtensions().valuesByTag()).headMap(0)));
            case RIGHTS ->
                snapshot.findOwnerId(objectId)
                        .map(ownerId -> computeRights(snapshot, key.secondaryId(), objectId, ownerId));
            case ROLE -> snapshot.findRole(objectId).map(role -> role.superuser() ? 1 : hashGroups(snapshot, role));
            case OBJECT_NAME ->
                snapshot.getObjects()
                        .findObject(getKind(key), objectId, key.name())
                        .map(CatalogObject::id);
            case OBJECT -> snapshot.getObjects().findObject(objectId).map(object -> hashFields(object));
            case CHILD_OBJECTS ->
                Optional.of(hashFields(snapshot.getObjects().listChildren(objectId).stream()
                        .filter(object -> object.kind() == getKind(key))
                        .toList()));
            case CALLERS ->
                Optional.of(hashFields(Dependents.listCallers(snapshot, objectId).stream()
                        .filter(caller -> !caller.isTemporary())
                        .map(Dependents.Dependent::id)
                        .toList()));
            case READING_POLICIES -> Optional.of(hashFields(Dependents.listReadingPolicyIds(snapshot, objectId)));
            case TABLE_OBJECT_NAME ->
                Optional.of(hashFields(Dependents.streamTableObjects(snapshot, getKind(key), objectId, key.name())
                        .map(CatalogObject::id)
                        .toList()));
            case OWNED_RELATIONS ->
                Optional.of(hashFields(
                        snapshot.getRelations().stream()
                                .filter(relation -> relation.getSchemaId() == objectId
                                        && (relation.getOwnerId() == key.secondaryId()
                                                || !snapshot.getGrants(relation.getId())
                                                        .isEmpty()))
                                .map(Relation::getId)
                                .sorted()
                                .toList(),
                        TransferCounts.readCount(snapshot.getClusterExtensions(), objectId, key.secondaryId())));
            case ROLE_ATTRIBUTES ->
                snapshot.findRole(objectId)
                        .map(role -> hashFields(role.extensions().getValue(Extension.ROLE_ATTRIBUTES)));
            case MEMBERSHIP -> Optional.of(snapshot.hasRole(objectId, key.secondaryId()) ? 1 : 0);
            case DEFAULT_PRIVILEGES ->
                snapshot.findRole(objectId)
                        .map(role -> hashFields(role.extensions().getValue(Extension.ROLE_DEFAULT_PRIVILEGES)));
            case LAST_DROP ->
                Stream.concat(
                                snapshot.getHistory().findDroppedTable(objectId).stream(),
                                snapshot.getHistory().listDroppedTables(key.name()).stream()
                                        .filter(table -> isInSchema(snapshot, table, key.secondaryId())))
                        .map(DroppedTable::version)
                        .max(Long::compare);
        };
        return value.map(Number::longValue).orElse(0L);
    }

    /** A schema that was dropped with the table may have been created again. */
    private static boolean isInSchema(MetadataSnapshot snapshot, DroppedTable table, int schemaId) {
        return snapshot.findSchema(table.header().schemaId())
                .or(() -> snapshot.findSchema(table.schemaName()))
                .filter(schema -> schema.id() == schemaId)
                .isPresent();
    }

    private static ObjectKind getKind(DefinitionKey key) {
        return Tags.resolveTag(ObjectKind.class, key.secondaryId());
    }

    private static long computeRights(MetadataSnapshot snapshot, int roleId, int objectId, int ownerId) {
        long rights = snapshot.hasRole(roleId, ownerId) ? OWNERSHIP_BIT : 0;
        for (Privilege privilege : Privilege.values()) {
            rights |= snapshot.hasPrivilege(roleId, objectId, privilege) ? 1L << privilege.getTag() : 0;
        }
        return rights;
    }

    private static long hashGroups(MetadataSnapshot snapshot, Role member) {
        return hashFields(snapshot.getRoles().stream()
                .map(Role::id)
                .filter(groupId -> snapshot.hasRole(member.id(), groupId))
                .toList());
    }

    private static long hashFields(Object... fields) {
        return BlobId.computeId(new BinaryWriter().writeFields(fields).toBytes().asReadOnlyByteBuffer())
                .high();
    }

    private static String describeKey(MetadataState state, DefinitionKey key) {
        String object = state.findRelation(key.objectId())
                .map(relation -> "relation \"" + relation.getName() + "\"")
                .or(() -> state.findSchema(key.objectId()).map(schema -> "schema \"" + schema.name() + "\""))
                .or(() -> state.findRole(key.objectId()).map(role -> "role \"" + role.name() + "\""))
                .or(() -> state.getObjects().findObject(key.objectId()).map(CatalogObject::formatName))
                .orElse("the object with OID " + key.objectId());
        return switch (key.aspect()) {
            case SCHEMA_NAME -> "the name of schema \"" + key.name() + "\"";
            case RELATION_NAME -> "the name of relation \"" + key.name() + "\"";
            case COLUMN_NAME -> "column \"" + key.name() + "\" of " + object;
            case ROLE_NAME -> "the name of role \"" + key.name() + "\"";
            case COLUMN -> "a column of " + object;
            case CALLERS, READING_POLICIES -> "the objects that depend on " + object;
            case OBJECT_NAME, TABLE_OBJECT_NAME ->
                "the name of " + getKind(key).getSqlName() + " \"" + key.name() + "\"";
            case CHILD_OBJECTS -> "the " + getKind(key).getSqlName() + " definitions of " + object;
            case RELATION_DEFINITION, OBJECT -> "the definition of " + object;
            case OWNED_RELATIONS -> "the tables and views of " + object;
            case COMMENTS -> "the comments on " + object;
            case RIGHTS -> "the owner or the privileges of " + object;
            case ROLE, ROLE_ATTRIBUTES, MEMBERSHIP -> "the attributes or the memberships of " + object;
            case DEFAULT_PRIVILEGES -> "the default privileges of " + object;
            case LAST_DROP -> "the dropped table \"" + key.name() + "\"";
        };
    }
}
