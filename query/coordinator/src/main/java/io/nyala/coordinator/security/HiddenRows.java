package io.nyala.coordinator.security;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.relation.ViewMetadata;

/**
 * Decides whether a role can run statements over rows that it may not read. What those statements skip depends on the
 * hidden values, so a worker's counters of work are then as secret as the rows.
 */
public final class HiddenRows {
    private HiddenRows() {}

    /** Whether some view is granted to a role that cannot read all relations of the view. */
    public static boolean existIn(MetadataSnapshot snapshot) {
        return snapshot.getRelations().stream()
                .anyMatch(relation -> relation instanceof ViewMetadata view
                        && snapshot.getGrants(view.getId()).stream()
                                .anyMatch(grant -> grant.privilege() == Privilege.SELECT
                                        && !canMembersReadRelations(snapshot, grant.granteeId(), view)));
    }

    private static boolean canMembersReadRelations(MetadataSnapshot snapshot, int roleId, ViewMetadata view) {
        // Members do not inherit SUPERUSER. hasPrivilege is false for PUBLIC, which errs toward secrecy.
        return !snapshot.findRole(roleId).map(Role::superuser).orElse(false)
                && view.getDefinition().dependencies().stream()
                        .flatMap(dependency -> snapshot.findRelation(dependency.relationId()).stream())
                        .allMatch(relation -> snapshot.hasPrivilege(roleId, relation.getId(), Privilege.SELECT)
                                && snapshot.hasPrivilege(roleId, relation.getSchemaId(), Privilege.USAGE));
    }
}
