package io.nyala.coordinator.statement.access;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.DefaultPrivilege;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Role;
import io.nyala.parser.ast.Statement;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** ALTER DEFAULT PRIVILEGES. */
public record DefaultPrivilegesCommand(Statement.AlterDefaultPrivileges alter) implements Command {
    private static final String TAG = "ALTER DEFAULT PRIVILEGES";

    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable(TAG);
        CatalogView catalog = context.getScope().catalog();
        List<DefaultPrivilege> namedEntries = resolveEntries(catalog);
        List<Role> owners = alter.ownerNames().isEmpty()
                ? List.of(catalog.getRole())
                : alter.ownerNames().stream()
                        .distinct()
                        .map(catalog::getAssumableRole)
                        .toList();
        for (Role owner : owners) {
            // Existing entries keep their order, since a load label compares the encoded list.
            Set<DefaultPrivilege> entries =
                    new LinkedHashSet<>(DefaultPrivilege.listEntries(catalog.getSnapshot(), owner));
            if (alter.grant().isRevoke()) {
                namedEntries.forEach(entries::remove);
            } else {
                entries.addAll(namedEntries);
            }
            if (alter.grant().target() != Statement.GrantTarget.SCHEMA) {
                context.getTransaction()
                        .getPendingChanges()
                        .recordDefaultsChange(
                                owner.id(),
                                schemaId -> namedEntries.stream().anyMatch(entry -> entry.coversSchema(schemaId)));
            }
            context.addChange(DefaultPrivilege.createChange(owner, List.copyOf(entries)));
        }
        return CommandResult.ofTag(TAG);
    }

    private List<DefaultPrivilege> resolveEntries(CatalogView catalog) {
        if (alter.grant().target() == Statement.GrantTarget.SCHEMA
                && !alter.grant().objects().isEmpty()) {
            throw new NyalaException(
                    SqlState.INVALID_GRANT_OPERATION, "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
        }
        GrantCommand grant = new GrantCommand(alter.grant());
        List<Integer> schemaIds = alter.grant().objects().isEmpty()
                ? List.of(DefaultPrivilege.ALL_SCHEMAS)
                : alter.grant().objects().stream()
                        .map(name -> catalog.getSchema(name.toString()).id())
                        .distinct()
                        .toList();
        List<DefaultPrivilege> entries = new ArrayList<>();
        for (int schemaId : schemaIds) {
            for (int granteeId : grant.resolveGrantees(catalog)) {
                grant.resolvePrivileges().stream()
                        .sorted()
                        .forEach(privilege ->
                                entries.add(new DefaultPrivilege(schemaId, new Grant(granteeId, privilege))));
            }
        }
        return entries;
    }
}
