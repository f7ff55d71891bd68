package io.nyala.metadata.authorization;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.RelationHeader;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewDefinition.Dependency;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A decoded CatalogObject of the kind POLICY. Each condition is stored as the view "SELECT 1 FROM table WHERE condition", so
 * that neither a rename nor a reader's settings change its meaning.
 *
 * @param command null for ALL
 * @param roleIds may be Role.PUBLIC_ID
 */
public record RowPolicy(
        int id,
        int tableId,
        String name,
        @Nullable Privilege command,
        boolean isPermissive,
        List<Integer> roleIds,
        @Nullable ViewDefinition usingCondition,
        @Nullable ViewDefinition checkCondition) {
    private static final int FORMAT_VERSION = 1;

    /** Returns the policies of tableId, ordered by name. */
    public static List<RowPolicy> listPolicies(MetadataSnapshot snapshot, int tableId) {
        return decodePolicies(snapshot.getObjects().listChildren(tableId));
    }

    public static List<RowPolicy> listAllPolicies(MetadataSnapshot snapshot) {
        return decodePolicies(snapshot.getObjects().getObjectsById().values());
    }

    /** Returns the policies of tableId for PUBLIC, for roleId and for the roles that it inherits from. */
    public static List<RowPolicy> listRolePolicies(MetadataSnapshot snapshot, int tableId, int roleId) {
        Set<Integer> inheritedIds = snapshot.collectInheritedRoleIds(roleId);
        return listPolicies(snapshot, tableId).stream()
                .filter(policy ->
                        policy.roleIds.stream().anyMatch(id -> id == Role.PUBLIC_ID || inheritedIds.contains(id)))
                .toList();
    }

    /** Returns the relations and columns that the conditions use, including the policy's own table. */
    public Stream<Dependency> streamDependencies() {
        return streamConditions().flatMap(condition -> condition.dependencies().stream());
    }

    public Stream<ViewDefinition> streamConditions() {
        return Stream.concat(Stream.ofNullable(usingCondition), Stream.ofNullable(checkCondition));
    }

    /** Whether snapshot lacks a relation or column that a condition uses. */
    public boolean hasMissingDependency(MetadataSnapshot snapshot) {
        return streamDependencies()
                .anyMatch(dependency -> snapshot.findRelation(dependency.relationId())
                        .filter(relation -> dependency.columnIds().stream()
                                .allMatch(columnId ->
                                        relation.findColumn(columnId).isPresent()))
                        .isEmpty());
    }

    /** Returns condition, one of this policy of table, as a view of the table's owner. */
    public ViewMetadata toView(Relation table, ViewDefinition condition) {
        return new ViewMetadata(new RelationHeader(id, table.getSchemaId(), name, table.getOwnerId()), condition);
    }

    /** Returns this policy in a form that fails its readers until each condition is defined again. */
    public RowPolicy withMissingDependency() {
        return new RowPolicy(
                id,
                tableId,
                name,
                command,
                isPermissive,
                roleIds,
                addMissingDependency(usingCondition),
                addMissingDependency(checkCondition));
    }

    /** No relation has the id 0. */
    private static @Nullable ViewDefinition addMissingDependency(@Nullable ViewDefinition condition) {
        return condition == null
                ? null
                : new ViewDefinition(
                        condition.sqlText(),
                        condition.columns(),
                        condition.searchPath(),
                        Stream.concat(condition.dependencies().stream(), Stream.of(new Dependency(0, List.of())))
                                .toList(),
                        condition.extensions());
    }

    public RowPolicy withRoleIds(List<Integer> newRoleIds) {
        return new RowPolicy(id, tableId, name, command, isPermissive, newRoleIds, usingCondition, checkCondition);
    }

    public CatalogObject toObject() {
        BinaryWriter writer = new BinaryWriter()
                .writeFields(FORMAT_VERSION, Stream.ofNullable(command).toList(), isPermissive, roleIds);
        writeCondition(writer, usingCondition);
        writeCondition(writer, checkCondition);
        List<Integer> columnIds = streamDependencies()
                .filter(dependency -> dependency.relationId() == tableId)
                .flatMap(dependency -> dependency.columnIds().stream())
                .distinct()
                .toList();
        return new CatalogObject(id, ObjectKind.POLICY, tableId, name, 0, columnIds, writer.toBytes());
    }

    private static List<RowPolicy> decodePolicies(Collection<CatalogObject> objects) {
        return objects.stream()
                .filter(object -> object.kind() == ObjectKind.POLICY)
                .map(RowPolicy::decodePolicy)
                .toList();
    }

    public static RowPolicy decodePolicy(CatalogObject object) {
        BinaryReader reader = new BinaryReader(object.definition());
        int version = reader.readInt();
        if (version != FORMAT_VERSION) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "%s has format version %d, and this release reads version %d"
                            .formatted(object.formatName(), version, FORMAT_VERSION));
        }
        return new RowPolicy(
                object.id(),
                object.parentId(),
                object.name(),
                reader.readList(() -> reader.readEnum(Privilege.class)).stream()
                        .findFirst()
                        .orElse(null),
                reader.readBoolean(),
                reader.readInts(),
                readCondition(reader),
                readCondition(reader));
    }

    private static void writeCondition(BinaryWriter writer, @Nullable ViewDefinition condition) {
        writer.writeFields(condition != null);
        if (condition != null) {
            writer.writeFields(condition, condition.extensions());
        }
    }

    private static @Nullable ViewDefinition readCondition(BinaryReader reader) {
        return reader.readBoolean() ? reader.readViewDefinition().withExtensions(reader.readExtensions()) : null;
    }
}
