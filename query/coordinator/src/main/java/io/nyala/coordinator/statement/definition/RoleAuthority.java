package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.RoleAttributes;
import java.util.List;

/**
 * Decides which roles the current role may create, change and grant. As in PostgreSQL 16, that takes the ADMIN option on the
 * role. The commit verifies the attributes that a decision has used, so an open transaction does not outlast their loss.
 */
public record RoleAuthority(StatementContext context) {
    /** @param action completes "permission denied to" */
    public void checkCreateRoles(String action) {
        Role actor = getActor();
        if (!actor.superuser() && !readAttributes(actor).canCreateRoles()) {
            throw createDeniedError(action, "it takes SUPERUSER or CREATEROLE");
        }
    }

    /** For ALTER ROLE and DROP ROLE, as verb says. */
    public void checkManageable(Role role, String verb) {
        checkCreateRoles(verb + " role \"" + role.name() + "\"");
        checkAdminOption(role, verb);
    }

    public void checkAdminOption(Role role, String verb) {
        if (getActor().superuser()) {
            return;
        }
        CatalogView catalog = context.getScope().catalog();
        String action = verb + " role \"" + role.name() + "\"";
        if (readAttributes(role).administratorIds().stream().noneMatch(catalog::hasRole)) {
            throw createDeniedError(action, "it takes the ADMIN option on that role");
        }
        // A member can SET ROLE to each of these.
        for (int roleId : catalog.getSnapshot().collectInheritedRoleIds(role.id())) {
            Role group = catalog.getSnapshot().findRole(roleId).orElseThrow();
            if (group.superuser() || readAttributes(group).bypassesRowSecurity()) {
                throw createDeniedError(action, "role \"" + group.name() + "\" has SUPERUSER or BYPASSRLS");
            }
            verifyAtCommit(DefinitionKey.Aspect.ROLE, group);
        }
    }

    private Role getActor() {
        return context.getScope().catalog().getRole();
    }

    private RoleAttributes readAttributes(Role role) {
        verifyAtCommit(DefinitionKey.Aspect.ROLE_ATTRIBUTES, role);
        return RoleAttributes.readFrom(role);
    }

    private void verifyAtCommit(DefinitionKey.Aspect aspect, Role role) {
        MetadataSnapshot committedSnapshot = context.getScope().committedSnapshot();

        context.getTransaction()
                .getPendingChanges()
                .verifyKeys(committedSnapshot, List.of(DefinitionKey.ofObject(aspect, role.id())));
    }

    private static NyalaException createDeniedError(String action, String reason) {
        return new NyalaException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to " + action + ": " + reason);
    }
}
