package io.nyala.metadata.editing;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.object.ObjectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Validates and applies the changes of roles and grants. */
public record RoleEditor(Definitions definitions) {
    public void createRole(Role role) {
        checkNameIsFree(role.name());
        role.memberOfIds().forEach(definitions::requireRole);
        definitions.claimObjectId(role.id());
        putRole(role, role.memberOfIds());
    }

    public void alterRole(Role role, Role baseRole) {
        Role existing = definitions.requireRole(role.id());
        if (!existing.equals(baseRole)) {
            throw new NyalaException(
                    SqlState.SERIALIZATION_FAILURE,
                    "role \"" + existing.name() + "\" was changed by a concurrent transaction");
        }
        if (!existing.name().equals(role.name())) {
            checkNameIsFree(role.name());
        }
        if (role.id() == Role.ADMINISTRATOR_ID && !(role.superuser() && role.canLogin())) {
            throw new NyalaException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "role \"" + existing.name() + "\" must keep SUPERUSER and LOGIN");
        }
        putRole(role, existing.memberOfIds());
    }

    public void dropRole(int roleId) {
        Role role = definitions.requireRole(roleId);
        boolean referenced = roleId == Role.ADMINISTRATOR_ID
                || definitions.objects.getObjectsById().values().stream().anyMatch(object -> object.ownerId() == roleId)
                || definitions.schemas.values().stream().anyMatch(schema -> schema.ownerId() == roleId)
                || definitions.relations.values().stream().anyMatch(relation -> relation.getOwnerId() == roleId)
                || definitions.grants.values().stream()
                        .flatMap(List::stream)
                        .anyMatch(grant -> grant.granteeId() == roleId);
        if (referenced) {
            throw new NyalaException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "role \"" + role.name() + "\" cannot be dropped because some objects depend on it");
        }
        for (Role member : definitions.roles.values()) {
            if (member.memberOfIds().contains(roleId)) {
                setMembership(new Change.SetMembership(roleId, member.id(), false));
            }
        }
        definitions.roles = definitions.roles.minus(roleId);
    }

    public void setMembership(Change.SetMembership change) {
        Role group = definitions.requireRole(change.groupId());
        Role member = definitions.requireRole(change.memberId());
        Set<Integer> groupIds = new TreeSet<>(member.memberOfIds());
        if (!change.granted()) {
            groupIds.remove(group.id());
        } else if (definitions.collectInheritedRoleIds(group.id()).contains(member.id())) {
            throw new NyalaException(
                    SqlState.INVALID_GRANT_OPERATION,
                    "role \"%s\" is a member of role \"%s\"".formatted(group.name(), member.name()));
        } else {
            groupIds.add(group.id());
        }
        putRole(member, List.copyOf(groupIds));
    }

    public void setPrivileges(Change.SetPrivileges change) {
        if (change.granteeId() != Role.PUBLIC_ID) {
            definitions.requireRole(change.granteeId());
        }
        if (!definitions.schemas.containsKey(change.objectId())
                && definitions
                        .objects
                        .findObject(change.objectId())
                        .filter(object -> object.kind().getParent() != ObjectKind.Parent.TABLE)
                        .isEmpty()) {
            definitions.requireRelation(change.objectId());
        }
        List<Grant> named = change.privileges().stream()
                .sorted()
                .map(privilege -> new Grant(change.granteeId(), privilege))
                .toList();
        List<Grant> grants = new ArrayList<>(definitions.getGrants(change.objectId()));
        grants.removeAll(named);
        if (change.granted()) {
            grants.addAll(named);
        }
        definitions.grants = grants.isEmpty()
                ? definitions.grants.minus(change.objectId())
                : definitions.grants.plus(change.objectId(), List.copyOf(grants));
    }

    private void putRole(Role role, List<Integer> memberOfIds) {
        definitions.roles = definitions.roles.plus(
                role.id(),
                new Role(
                        role.id(),
                        role.name(),
                        role.superuser(),
                        role.canLogin(),
                        role.scramVerifier(),
                        memberOfIds,
                        role.extensions()));
    }

    private void checkNameIsFree(String name) {
        if (definitions.findRole(name).isPresent()) {
            throw new NyalaException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
        }
    }
}
