package io.nyala.coordinator.session;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import java.util.Optional;

/** Finds out whether a snapshot that a transaction has pinned is more permissive than the current one. */
final class Revocations {
    private Revocations() {}

    /**
     * Returns false if roleId could read relationId in earlier and cannot in later. The grants of a dropped relation are
     * gone, so a revocation before the drop cannot be ruled out, and only its owner and superusers can still read it.
     */
    static boolean isReadable(int roleId, int relationId, MetadataSnapshot earlier, MetadataSnapshot later) {
        return earlier.findRelation(relationId).isEmpty()
                || !earlier.hasPrivilege(roleId, relationId, Privilege.SELECT)
                || (later.findRelation(relationId).isPresent()
                        ? later.hasPrivilege(roleId, relationId, Privilege.SELECT)
                        : later.hasRole(
                                roleId,
                                earlier.findRelation(relationId).orElseThrow().getOwnerId()));
    }

    /** Ignores dropped objects: isReadable covers a read of them, and a write to them cannot commit. */
    static boolean hasLostPrivilege(int roleId, MetadataSnapshot earlier, MetadataSnapshot later) {
        if (later.findRole(roleId).filter(Role::superuser).isPresent()) {
            return false;
        }
        if (earlier.getRoles().stream()
                .anyMatch(role -> earlier.hasRole(roleId, role.id())
                        && !later.findRole(role.id()).equals(Optional.of(role)))) {
            return true;
        }
        return earlier.getSchemas().stream()
                        .anyMatch(schema -> later.findSchema(schema.id())
                                .filter(current -> current.ownerId() != schema.ownerId()
                                        || hasLostGrant(roleId, schema.id(), earlier, later))
                                .isPresent())
                || earlier.getRelations().stream()
                        .anyMatch(relation -> later.findRelation(relation.getId())
                                .filter(current -> current.getOwnerId() != relation.getOwnerId()
                                        || hasLostGrant(roleId, relation.getId(), earlier, later))
                                .isPresent());
    }

    private static boolean hasLostGrant(int roleId, int objectId, MetadataSnapshot earlier, MetadataSnapshot later) {
        return earlier.getGrants(objectId).stream()
                .anyMatch(grant -> earlier.hasPrivilege(roleId, objectId, grant.privilege())
                        && !later.hasPrivilege(roleId, objectId, grant.privilege()));
    }
}
