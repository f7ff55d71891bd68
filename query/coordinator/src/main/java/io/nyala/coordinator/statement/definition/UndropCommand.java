package io.nyala.coordinator.statement.definition;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.dependency.FunctionCalls;
import io.nyala.metadata.relation.RelationHeader;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableHistory.DroppedTable;
import io.nyala.parser.ast.QualifiedName;
import java.util.List;

/** UNDROP TABLE: restores the most recently dropped table of a name, in the first schema of the search path that had one. */
public record UndropCommand(QualifiedName name) implements Command {
    @Override
    public CommandResult execute(StatementContext context) {
        context.checkWritable("UNDROP TABLE");
        CatalogView catalog = context.getScope().catalog();
        MetadataSnapshot snapshot = catalog.getSnapshot();
        List<DroppedTable> tables = snapshot.getHistory().listDroppedTables(name.getName());
        for (Schema schema :
                name.getQualifier() == null ? catalog.getSearchedSchemas() : List.of(catalog.getCreationSchema(name))) {
            for (DroppedTable table : tables) {
                // A schema that was dropped with the table may have been created again.
                if (snapshot.findSchema(table.header().schemaId())
                        .map(Schema::name)
                        .orElse(table.schemaName())
                        .equals(schema.name())) {
                    context.addChange(createChange(catalog, table.header(), schema));
                    int tableId = table.header().id();
                    MaterializedViewStatements.checkRestoredTable(context, tableId);
                    TableObjects.checkNames(context, tableId);
                    checkPolicies(context, tableId, table.version() - 1);
                    return CommandResult.ofTag("UNDROP TABLE");
                }
            }
        }
        throw new NyalaException(
                        SqlState.UNDEFINED_TABLE,
                        "table \"" + name + "\" has not been dropped, or its retention has expired")
                .withPosition(name.position());
    }

    /**
     * Removes the roles that have been dropped from the policies of tableId. A policy that uses another dropped or retyped object stays, and
     * fails its readers: refusing the table would lose its rows, and dropping the policy would reveal them.
     */
    private static void checkPolicies(StatementContext context, int tableId, long lastVersion) {
        MetadataSnapshot snapshot = context.getScope().getSnapshot();
        for (RowPolicy stored : RowPolicy.listPolicies(snapshot, tableId)) {
            RowPolicy policy = PolicyTypes.readsRetypedColumn(snapshot, stored, lastVersion)
                    ? stored.withMissingDependency()
                    : stored;
            List<Integer> roleIds = policy.roleIds().stream()
                    .filter(id -> id == Role.PUBLIC_ID || snapshot.findRole(id).isPresent())
                    .toList();
            if (roleIds.isEmpty()) {
                context.addChange(new Change.DropObject(policy.id()));
                continue;
            } else if (!stored.equals(policy.withRoleIds(roleIds))) {
                context.addChange(
                        new Change.ReplaceObject(policy.withRoleIds(roleIds).toObject()));
            }
            if (policy.hasMissingDependency(snapshot)
                    || FunctionCalls.listCalledIds(policy.toObject()).stream()
                            .anyMatch(id -> snapshot.getObjects().findObject(id).isEmpty())) {
                context.getSession()
                        .sendNotice(Notice.ofWarning(
                                SqlState.WARNING,
                                "policy \"%s\" uses a relation, column or function that has been dropped or retyped, so the statements that it applies to fail until that table is restored, or the policy is altered or dropped"
                                        .formatted(policy.name())));
            }
        }
    }

    private static Change createChange(CatalogView catalog, RelationHeader table, Schema schema) {
        catalog.getCreationSchema(new QualifiedName(List.of(schema.name(), table.name()), 0));
        if (!catalog.hasRole(table.ownerId())) {
            throw new NyalaException(SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of table " + table.name());
        }
        return new Change.UndropTable(
                table.id(),
                schema.id(),
                catalog.getSnapshot()
                        .findRole(table.ownerId())
                        .orElse(catalog.getRole())
                        .id());
    }
}
