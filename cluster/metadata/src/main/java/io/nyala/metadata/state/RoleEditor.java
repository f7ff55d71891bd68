package io.nyala.metadata.state;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Validates and applies the changes of roles and grants. */
record RoleEditor(MetadataState state) {
    void createRole(Role role) {
        checkNameIsFree(role.name());
        role.memberOfIds().forEach(state::requireRole);
        state.claimObjectId(role.id());
        putRole(role, role.memberOfIds());
    }

    void alterRole(Role role, Role baseRole) {
        Role existing = state.requireRole(role.id());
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

    void dropRole(int roleId) {
        Role role = state.requireRole(roleId);
        boolean referenced = roleId == Role.ADMINISTRATOR_ID
                || state.schemas.values().stream().anyMatch(schema -> schema.ownerId() == roleId)
                || state.relations.values().stream().anyMatch(relation -> relation.getOwnerId() == roleId)
                || state.grants.values().stream().flatMap(List::stream).anyMatch(grant -> grant.granteeId() == roleId);
        if (referenced) {
            throw new NyalaException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "role \"" + role.name() + "\" cannot be dropped because some objects depend on it");
        }
        for (Role member : state.roles.values()) {
            if (member.memberOfIds().contains(roleId)) {
                setMembership(new Change.SetMembership(roleId, member.id(), false));
            }
        }
        state.roles = state.roles.minus(roleId);
    }

    void setMembership(Change.SetMembership change) {
        Role group = state.requireRole(change.groupId());
        Role member = state.requireRole(change.memberId());
        Set<Integer> groupIds = new TreeSet<>(member.memberOfIds());
        if (!change.granted()) {
            groupIds.remove(group.id());
        } else if (state.collectInheritedRoleIds(group.id()).contains(member.id())) {
            throw new NyalaException(
                    SqlState.INVALID_GRANT_OPERATION,
                    "role \"%s\" is a member of role \"%s\"".formatted(group.name(), member.name()));
        } else {
            groupIds.add(group.id());
        }
        putRole(member, List.copyOf(groupIds));
    }

    void setPrivileges(Change.SetPrivileges change) {
        if (change.granteeId() != Role.PUBLIC_ID) {
            state.requireRole(change.granteeId());
        }
        if (!state.schemas.containsKey(change.objectId())) {
            state.requireRelation(change.objectId());
        }
        List<Grant> named = change.privileges().stream()
                .sorted()
                .map(privilege -> new Grant(change.granteeId(), privilege))
                .toList();
        List<Grant> grants = new ArrayList<>(state.getGrants(change.objectId()));
        grants.removeAll(named);
        if (change.granted()) {
            grants.addAll(named);
        }
        state.grants = grants.isEmpty()
                ? state.grants.minus(change.objectId())
                : state.grants.plus(change.objectId(), List.copyOf(grants));
    }

    private void putRole(Role role, List<Integer> memberOfIds) {
        state.roles = state.roles.plus(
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
        if (state.findRole(name).isPresent()) {
            throw new NyalaException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
        }
    }
}
