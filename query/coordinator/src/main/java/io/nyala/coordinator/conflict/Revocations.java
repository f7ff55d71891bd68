package io.nyala.coordinator.conflict;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.authorization.RowSecurity;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.runtime.setting.RoleLimit;
import java.util.Set;
import java.util.stream.Stream;

/** Finds out whether a snapshot that a transaction has pinned is more permissive than the current one. */
public final class Revocations {
    private Revocations() {}

    /** Returns false if roleId has lost SELECT on relationId, or that is a view whose new owner cannot read its sources. */
    public static boolean isReadable(int roleId, int relationId, MetadataSnapshot earlier, MetadataSnapshot later) {
        Relation relation = earlier.findRelation(relationId).orElse(null);
        if (relation == null || !ColumnGrant.hasAnyColumnPrivilege(earlier, roleId, relation, Privilege.SELECT)) {
            return true;
        }
        int ownerId = later.findRelation(relationId).orElse(relation).getOwnerId();
        boolean hasLostSource = relation instanceof ViewMetadata view
                && ownerId != view.getOwnerId()
                && view.getDefinition().dependencies().stream()
                        .flatMap(dependency -> earlier.findRelation(dependency.relationId()).stream())
                        .anyMatch(source -> !canRead(ownerId, source, later)
                                || RowSecurity.restrictsRole(
                                        later,
                                        ownerId,
                                        later.findRelation(source.getId()).orElse(source)));
        boolean readsByColumnGrants = !earlier.hasPrivilege(roleId, relationId, Privilege.SELECT)
                && later.findRelation(relationId).isPresent();
        return !hasLostSource
                && (readsByColumnGrants || canRead(roleId, relation, later))
                && !hasLostRowsOrColumns(roleId, relation, earlier, later);
    }

    /** Ignores dropped objects: isReadable covers a read of them, and a write to them cannot commit. */
    public static boolean hasLostPrivilege(int roleId, MetadataSnapshot earlier, MetadataSnapshot later) {
        if (later.findRole(roleId).filter(Role::superuser).isPresent()) {
            return false;
        }
        Set<Integer> laterRoleIds = later.collectInheritedRoleIds(roleId);
        return earlier.collectInheritedRoleIds(roleId).stream()
                        .flatMap(groupId -> earlier.findRole(groupId).stream())
                        .anyMatch(role -> !laterRoleIds.contains(role.id())
                                || later.findRole(role.id())
                                        .map(current -> isRestricted(role, current))
                                        .orElse(true))
                || Stream.of(
                                earlier.getSchemas().stream().map(Schema::id),
                                earlier.getRelations().stream().map(Relation::getId),
                                earlier.getObjects().getObjectsById().values().stream()
                                        .filter(object -> object.kind().getParent() == ObjectKind.Parent.SCHEMA)
                                        .map(CatalogObject::id))
                        .flatMap(objectIds -> objectIds)
                        .anyMatch(objectId -> hasLostRight(roleId, objectId, earlier, later));
    }

    /** Whether roleId has lost a column grant on relation, or other policies restrict it than before. */
    public static boolean hasLostRowsOrColumns(
            int roleId, Relation relation, MetadataSnapshot earlier, MetadataSnapshot later) {
        Relation current = later.findRelation(relation.getId()).orElse(null);
        if (current == null) {
            return false;
        }
        boolean hasOtherPolicies = RowSecurity.restrictsRole(later, roleId, current)
                && !(RowSecurity.restrictsRole(earlier, roleId, relation)
                        && RowPolicy.listRolePolicies(earlier, relation.getId(), roleId)
                                .equals(RowPolicy.listRolePolicies(later, relation.getId(), roleId)));
        return hasOtherPolicies
                || Stream.of(Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE)
                        .anyMatch(privilege -> !ColumnGrant.findGrantedColumnIds(later, roleId, current, privilege)
                                        .containsAll(
                                                ColumnGrant.findGrantedColumnIds(earlier, roleId, relation, privilege))
                                && !later.hasPrivilege(roleId, relation.getId(), privilege));
    }

    /**
     * The grants of a dropped relation are gone, so a revocation before the drop cannot be ruled out, and only its owner and
     * superusers can still read it.
     */
    private static boolean canRead(int roleId, Relation relation, MetadataSnapshot snapshot) {
        return snapshot.findRelation(relation.getId()).isPresent()
                ? snapshot.hasPrivilege(roleId, relation.getId(), Privilege.SELECT)
                : snapshot.hasRole(roleId, relation.getOwnerId());
    }

    /** A statement takes its limits from the pinned snapshot, so a lowered limit counts too. */
    private static boolean isRestricted(Role earlier, Role later) {
        return (earlier.superuser() && !later.superuser())
                || (earlier.canLogin() && !later.canLogin())
                || Stream.of(RoleLimit.values()).anyMatch(limit -> limit.getValue(later) < limit.getValue(earlier));
    }

    private static boolean hasLostRight(int roleId, int objectId, MetadataSnapshot earlier, MetadataSnapshot later) {
        int earlierOwnerId = earlier.findOwnerId(objectId).orElseThrow();
        return later.findOwnerId(objectId)
                .filter(ownerId -> (ownerId != earlierOwnerId
                                && earlier.hasRole(roleId, earlierOwnerId)
                                && !later.hasRole(roleId, ownerId))
                        || hasLostGrant(roleId, objectId, earlier, later))
                .isPresent();
    }

    private static boolean hasLostGrant(int roleId, int objectId, MetadataSnapshot earlier, MetadataSnapshot later) {
        return earlier.getGrants(objectId).stream()
                .anyMatch(grant -> earlier.hasPrivilege(roleId, objectId, grant.privilege())
                        && !later.hasPrivilege(roleId, objectId, grant.privilege()));
    }
}
