package io.nyala.coordinator.security;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.authorization.RowSecurity;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.stream.Stream;

/**
 * Decides whether a role can run statements over rows that it may not read. What those statements skip depends on the
 * hidden values, so a worker's counters of work are then as secret as the rows.
 */
public final class HiddenRows {
    private HiddenRows() {}

    /** Whether a policy is in effect, or some view is granted to a role that cannot read all relations of the view. */
    public static boolean existIn(MetadataSnapshot snapshot) {
        return snapshot.getObjects().getObjectsById().values().stream()
                        .filter(object -> object.kind() == ObjectKind.POLICY)
                        .flatMap(policy -> snapshot.findTable(policy.parentId()).stream())
                        .anyMatch(table -> RowSecurity.readFrom(table).isEnabled())
                || snapshot.getRelations().stream()
                        .anyMatch(relation -> relation instanceof ViewMetadata view
                                && Stream.concat(
                                                snapshot.getGrants(view.getId()).stream(),
                                                ColumnGrant.listGrants(view).stream()
                                                        .map(ColumnGrant::grant))
                                        .anyMatch(grant -> grant.privilege() == Privilege.SELECT
                                                && !canMembersReadRelations(snapshot, grant.granteeId(), view)));
    }

    private static boolean canMembersReadRelations(MetadataSnapshot snapshot, int roleId, ViewMetadata view) {
        // Members do not inherit SUPERUSER. hasPrivilege is false for PUBLIC, which errs toward secrecy.
        return !snapshot.findRole(roleId).map(Role::superuser).orElse(false)
                && view.getDefinition().dependencies().stream()
                        .flatMap(dependency -> snapshot.findRelation(dependency.relationId()).stream())
                        .allMatch(relation -> snapshot.hasPrivilege(roleId, relation.getId(), Privilege.SELECT)
                                && snapshot.hasPrivilege(roleId, relation.getSchemaId(), Privilege.USAGE)
                                && !RowSecurity.readFrom(relation).isEnabled());
    }
}
