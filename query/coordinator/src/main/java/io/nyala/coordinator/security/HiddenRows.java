package io.nyala.coordinator.security;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.authorization.RowSecurity;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewMetadata;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether a role can run statements over rows that it may not read. What those statements skip depends on the
 * hidden values, so a worker's counters of work are then as secret as the rows.
 */
public final class HiddenRows {
    private HiddenRows() {}

    /** Whether a table has row security, or a role can search or write beside values that it cannot read. */
    public static boolean existIn(MetadataSnapshot snapshot) {
        return snapshot.getRelations().stream().anyMatch(relation -> switch (relation) {
            case ViewMetadata view ->
                streamGrants(snapshot, view)
                        .anyMatch(grant -> grant.privilege() == Privilege.SELECT
                                && !canMembersReadRelations(snapshot, grant.granteeId(), view));
            case TableMetadata table -> hasRestrictedWriter(snapshot, table);
        });
    }

    /** Whether some role may be able to write a column of table without reading all its values. */
    public static boolean hasRestrictedWriter(MetadataSnapshot snapshot, TableMetadata table) {
        List<Integer> columnIds = table.getColumns().stream().map(Column::id).toList();
        return RowSecurity.readFrom(table).isEnabled()
                || snapshot.getGrants(table.getId()).stream()
                        .anyMatch(grant -> permitsOnlyWrites(snapshot, table, grant, columnIds))
                || ColumnGrant.listGrants(table).stream()
                        .anyMatch(entry -> columnIds.contains(entry.columnId())
                                && permitsOnlyWrites(snapshot, table, entry.grant(), List.of(entry.columnId())));
    }

    /**
     * Returns the columns of tableId that roleId cannot read in all rows, if the session can write to that table.
     *
     * @param loginRoleId has the privileges of every role that the session can set
     */
    public static Set<Integer> findGuessableColumnIds(
            MetadataSnapshot snapshot, int loginRoleId, int roleId, int tableId) {
        return snapshot.findTable(tableId).stream()
                .filter(table -> !ColumnGrant.canReadAllValues(
                                snapshot,
                                roleId,
                                table,
                                table.getColumns().stream().map(Column::id).toList())
                        && Stream.of(Privilege.INSERT, Privilege.UPDATE)
                                .anyMatch(privilege ->
                                        ColumnGrant.hasAnyColumnPrivilege(snapshot, loginRoleId, table, privilege)))
                .flatMap(table -> table.getColumns().stream()
                        .map(Column::id)
                        .filter(id -> !ColumnGrant.canReadAllValues(snapshot, roleId, table, List.of(id))))
                .collect(Collectors.toSet());
    }

    private static Stream<Grant> streamGrants(MetadataSnapshot snapshot, Relation relation) {
        return Stream.concat(
                snapshot.getGrants(relation.getId()).stream(),
                ColumnGrant.listGrants(relation).stream().map(ColumnGrant::grant));
    }

    private static boolean permitsOnlyWrites(
            MetadataSnapshot snapshot, TableMetadata table, Grant grant, List<Integer> columnIds) {
        return (grant.privilege() == Privilege.INSERT || grant.privilege() == Privilege.UPDATE)
                && snapshot.getGrants(table.getId()).stream()
                        .noneMatch(other ->
                                other.granteeId() == grant.granteeId() && other.privilege() == Privilege.SELECT)
                && (isSuperuser(snapshot, grant.granteeId())
                        || !ColumnGrant.canReadAllValues(snapshot, grant.granteeId(), table, columnIds));
    }

    private static boolean isSuperuser(MetadataSnapshot snapshot, int roleId) {
        return snapshot.findRole(roleId).map(Role::superuser).orElse(false);
    }

    private static boolean canMembersReadRelations(MetadataSnapshot snapshot, int roleId, ViewMetadata view) {
        // Members do not inherit SUPERUSER. hasPrivilege is false for PUBLIC, which errs toward secrecy.
        return !isSuperuser(snapshot, roleId)
                && view.getDefinition().dependencies().stream()
                        .flatMap(dependency -> snapshot.findRelation(dependency.relationId()).stream())
                        .allMatch(relation -> snapshot.hasPrivilege(roleId, relation.getId(), Privilege.SELECT)
                                && snapshot.hasPrivilege(roleId, relation.getSchemaId(), Privilege.USAGE)
                                && !RowSecurity.readFrom(relation).isEnabled());
    }
}
