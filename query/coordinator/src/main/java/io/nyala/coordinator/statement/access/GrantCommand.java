package io.nyala.coordinator.statement.access;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** GRANT and REVOKE of privileges on schemas, tables and views, which only their owners may run. */
public record GrantCommand(Statement.GrantPrivileges grant) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        String tag = grant.isRevoke() ? "REVOKE" : "GRANT";
        context.checkWritable(tag);
        CatalogView catalog = context.getScope().catalog();
        Set<Privilege> privileges = resolvePrivileges();
        List<Integer> granteeIds = resolveGrantees(catalog);
        List<Change> changes = new ArrayList<>();
        for (QualifiedName name : grant.objects()) {
            for (int objectId : getOwnedObjectIds(catalog, name)) {
                granteeIds.forEach(granteeId ->
                        changes.add(new Change.SetPrivileges(objectId, granteeId, privileges, !grant.isRevoke())));
            }
        }
        context.addChanges(changes);
        return CommandResult.ofTag(tag);
    }

    List<Integer> resolveGrantees(CatalogView catalog) {
        return grant.grantees().stream()
                .distinct()
                .map(name -> name.equals("public")
                        ? Role.PUBLIC_ID
                        : catalog.getRole(name).id())
                .toList();
    }

    Set<Privilege> resolvePrivileges() {
        boolean isSchema = grant.target() == Statement.GrantTarget.SCHEMA;
        Set<Privilege> allowed = isSchema ? CatalogView.SCHEMA_PRIVILEGES : CatalogView.RELATION_PRIVILEGES;
        if (grant.privileges().isEmpty()) {
            return allowed;
        }
        return grant.privileges().stream()
                .map(name -> allowed.stream()
                        .filter(privilege -> privilege.name().equals(name))
                        .findFirst()
                        .orElseThrow(() -> new NyalaException(
                                SqlState.INVALID_GRANT_OPERATION,
                                "invalid privilege type %s for %s".formatted(name, isSchema ? "schema" : "relation"))))
                .collect(Collectors.toSet());
    }

    private List<Integer> getOwnedObjectIds(CatalogView catalog, QualifiedName name) {
        if (grant.target() == Statement.GrantTarget.SCHEMA) {
            Schema schema = catalog.getSchema(name.toString());
            catalog.checkOwner(schema);
            return List.of(schema.id());
        }
        List<Relation> relations = grant.target() == Statement.GrantTarget.TABLE
                ? List.of(catalog.getRelation(name))
                : catalog.getRelations(catalog.getSchema(name.toString()));
        relations.forEach(catalog::checkOwner);
        return relations.stream().map(Relation::getId).toList();
    }
}
