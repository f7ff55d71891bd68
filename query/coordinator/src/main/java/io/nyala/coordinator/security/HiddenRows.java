package io.nyala.coordinator.security;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.authorization.RowSecurity;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.table.PrimaryKey;
import java.util.stream.Stream;

/**
 * Decides whether a role can run statements over rows that it may not read. What those statements skip depends on the
 * hidden values, so a worker's counters of work are then as secret as the rows.
 */
public final class HiddenRows {
    private HiddenRows() {}

    /** Whether a policy is in effect, or a view or a primary key lets a role search values that it cannot read. */
    public static boolean existIn(MetadataSnapshot snapshot) {
        return snapshot.getObjects().getObjectsById().values().stream()
                        .filter(object -> object.kind() == ObjectKind.POLICY)
                        .flatMap(policy -> snapshot.findTable(policy.parentId()).stream())
                        .anyMatch(table -> RowSecurity.readFrom(table).isEnabled())
                || snapshot.getRelations().stream().anyMatch(relation -> switch (relation) {
                    case ViewMetadata view ->
                        streamGrants(snapshot, view)
                                .anyMatch(grant -> grant.privilege() == Privilege.SELECT
                                        && !canMembersReadRelations(snapshot, grant.granteeId(), view));
                    case TableMetadata table -> hasHiddenKeys(snapshot, table);
                });
    }

    private static Stream<Grant> streamGrants(MetadataSnapshot snapshot, Relation relation) {
        return Stream.concat(
                snapshot.getGrants(relation.getId()).stream(),
                ColumnGrant.listGrants(relation).stream().map(ColumnGrant::grant));
    }

    /** Whether some role may write keys of table without reading them all. */
    private static boolean hasHiddenKeys(MetadataSnapshot snapshot, TableMetadata table) {
        PrimaryKey key = PrimaryKey.of(table);
        return key.isDefined()
                && streamGrants(snapshot, table)
                        .filter(grant -> grant.privilege() == Privilege.INSERT || grant.privilege() == Privilege.UPDATE)
                        .anyMatch(grant -> isSuperuser(snapshot, grant.granteeId())
                                || !ColumnGrant.canReadAllValues(snapshot, grant.granteeId(), table, key.columnIds()));
    }

    private static boolean isSuperuser(MetadataSnapshot snapshot, int roleId) {
        return snapshot.findRole(roleId).map(Role::superuser).orElse(false);
    }

    private static boolean canMembersReadRelations(MetadataSnapshot snapshot, int roleId, ViewMetadata view) {
        // Members do not inherit SUPERUSER. hasPrivilege is false for PUBLIC, which errs toward secrecy.
        return !isSuperuser(snapshot, roleId)
                && view.getDefinition().dependencies().stream()
                        .flatMap(dependency -> snapshot.findRelation(dependency.relationId()).stream())
                        .allMatch(relation -> snapshot.hasPrivilege(roleId, relation.getId(), Privilege.SELECT)
                                && snapshot.hasPrivilege(roleId, relation.getSchemaId(), Privilege.USAGE)
                                && !RowSecurity.readFrom(relation).isEnabled());
    }
}
