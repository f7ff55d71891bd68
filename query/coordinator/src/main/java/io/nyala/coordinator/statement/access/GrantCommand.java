package io.nyala.coordinator.statement.access;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.statement.definition.Definitions;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.Change;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.parser.ast.QualifiedName;
import io.nyala.parser.ast.Statement;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** GRANT and REVOKE of privileges on schemas, tables and views, which only their owners may run. */
public record GrantCommand(Statement.GrantPrivileges grant) implements Command {
    private static final List<Privilege> COLUMN_PRIVILEGES =
            List.of(Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE);

    @Override
    public CommandResult execute(StatementContext context) {
        String tag = grant.isRevoke() ? "REVOKE" : "GRANT";
        context.checkWritable(tag);
        CatalogView catalog = context.getScope().catalog();
        Set<Privilege> privileges = resolvePrivileges();
        List<Integer> granteeIds = resolveGrantees(catalog);
        if (!grant.columnPrivileges().isEmpty()) {
            if (grant.target() == Statement.GrantTarget.SCHEMA) {
                throw new NyalaException(
                        SqlState.INVALID_GRANT_OPERATION, "column privileges are only valid for relations");
            }
        }
        List<Change> changes = new ArrayList<>();
        for (int objectId : grant.objects().stream()
                .flatMap(name -> getOwnedObjectIds(catalog, name).stream())
                .distinct()
                .toList()) {
            if (!privileges.isEmpty()) {
                granteeIds.forEach(granteeId ->
                        changes.add(new Change.SetPrivileges(objectId, granteeId, privileges, !grant.isRevoke())));
            }
            catalog.getSnapshot()
                    .findRelation(objectId)
                    .flatMap(relation -> changeColumnGrants(relation, privileges, granteeIds))
                    .ifPresent(changes::add);
        }
        if (grant.target() == Statement.GrantTarget.ALL_TABLES_IN_SCHEMA) {
            for (QualifiedName name : grant.objects()) {
                context.getTransaction()
                        .getPendingChanges()
                        .recordSchemaGrant(
                                context.getScope().committedSnapshot(),
                                catalog.getSchema(name.toString()).id());
            }
        }
        context.addChanges(changes);
        return CommandResult.ofTag(tag);
    }

    List<Integer> resolveGrantees(CatalogView catalog) {
        return resolveRoleIds(catalog, grant.grantees());
    }

    static List<Integer> resolveRoleIds(CatalogView catalog, List<String> roleNames) {
        return roleNames.stream()
                .distinct()
                .map(name -> name.equals("public")
                        ? Role.PUBLIC_ID
                        : catalog.getRole(name).id())
                .toList();
    }

    Set<Privilege> resolvePrivileges() {
        boolean isSchema = grant.target() == Statement.GrantTarget.SCHEMA;
        Set<Privilege> allowed = isSchema ? CatalogView.SCHEMA_PRIVILEGES : CatalogView.RELATION_PRIVILEGES;
        if (grant.privileges().isEmpty() && grant.columnPrivileges().isEmpty()) {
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

    /** As in PostgreSQL, the revocation of one of relationPrivileges also revokes it on each column. */
    private Optional<Change> changeColumnGrants(
            Relation relation, Set<Privilege> relationPrivileges, List<Integer> granteeIds) {
        List<ColumnGrant> oldEntries = ColumnGrant.listGrants(relation);
        Set<ColumnGrant> namedEntries = new LinkedHashSet<>();
        for (Statement.ColumnPrivilege columnPrivilege : grant.columnPrivileges()) {
            List<Privilege> privileges = COLUMN_PRIVILEGES.stream()
                    .filter(privilege -> List.of("ALL", privilege.name()).contains(columnPrivilege.name()))
                    .toList();
            if (privileges.isEmpty()) {
                throw new NyalaException(
                        SqlState.INVALID_GRANT_OPERATION,
                        "invalid privilege type " + columnPrivilege.name() + " for column");
            }
            for (String columnName : columnPrivilege.columnNames()) {
                int columnId = Definitions.getColumn(relation, columnName).id();
                granteeIds.forEach(granteeId -> privileges.forEach(
                        privilege -> namedEntries.add(new ColumnGrant(columnId, new Grant(granteeId, privilege)))));
            }
        }
        List<ColumnGrant> newEntries = grant.isRevoke()
                ? oldEntries.stream()
                        .filter(entry -> !namedEntries.contains(entry)
                                && !(relationPrivileges.contains(entry.grant().privilege())
                                        && granteeIds.contains(entry.grant().granteeId())))
                        .toList()
                : Stream.concat(oldEntries.stream(), namedEntries.stream())
                        .distinct()
                        .toList();
        return newEntries.equals(oldEntries)
                ? Optional.empty()
                : Optional.of(ColumnGrant.createChange(relation, newEntries));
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
