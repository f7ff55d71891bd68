package io.nyala.coordinator.system;

import io.nyala.analyzer.context.RevocationCheck;
import io.nyala.coordinator.security.VisibleQueries;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.authorization.RowSecurity;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The roles that must all be allowed to see a row of a system table: the statement's role, and the owner of each view through which
 * it reads that table. An owner chooses the query whose result the reader may store or pass on.
 *
 * @param revocations those that are newer than snapshot
 */
record Viewers(MetadataSnapshot snapshot, Role reader, List<Integer> ownerIds, RevocationCheck revocations) {
    boolean areSuperusers() {
        return listOrdinaryIds(reader.id()).isEmpty();
    }

    boolean haveRole(int groupId) {
        return allMatch(roleId -> snapshot.hasRole(roleId, groupId));
    }

    boolean havePrivilege(int objectId, Privilege privilege) {
        return allMatch(roleId -> snapshot.hasPrivilege(roleId, objectId, privilege));
    }

    boolean haveAnyPrivilege(Relation relation) {
        return areSuperusers()
                || allMatch(roleId -> CatalogView.RELATION_PRIVILEGES.stream()
                        .anyMatch(
                                privilege -> ColumnGrant.hasAnyColumnPrivilege(snapshot, roleId, relation, privilege)));
    }

    /** Returns the columns of a listed relation on which each viewer has a privilege. */
    Stream<CatalogRelation.Attribute> streamListedAttributes(CatalogRelation relation) {
        Relation stored = relation.stored();
        return relation.streamAttributes()
                .filter(attribute -> stored == null
                        || allMatch(roleId -> CatalogView.RELATION_PRIVILEGES.stream()
                                .anyMatch(privilege -> snapshot.hasPrivilege(roleId, stored.getId(), privilege)
                                        || ColumnGrant.findGrantedColumnIds(snapshot, roleId, stored, privilege)
                                                .contains(attribute.column().id()))));
    }

    boolean canReadAllRows(TableMetadata table) {
        return havePrivilege(table.getId(), Privilege.SELECT)
                && havePrivilege(table.getSchemaId(), Privilege.USAGE)
                && allMatch(roleId -> !RowSecurity.restrictsRole(snapshot, roleId, table)
                        && revocations.isWritable(roleId, table.getId()));
    }

    boolean allMatch(IntPredicate roleTest) {
        return roleTest.test(reader.id()) && ownerIds.stream().allMatch(roleTest::test);
    }

    /**
     * Returns the role whose statements all viewers may see, as in VisibleQueries.
     *
     * @param readerId the role whose statements the reader may see unless it is a superuser
     */
    int getStatementRoleId(int readerId) {
        return chooseRoleId(listOrdinaryIds(readerId));
    }

    /** Like getStatementRoleId, for the query history, of which a member of pg_monitor sees all. */
    int getHistoryRoleId(int readerId) {
        return chooseRoleId(listRestrictedIds(readerId, roleId -> snapshot.hasRole(roleId, Role.MONITOR.id())));
    }

    private static int chooseRoleId(List<Integer> roleIds) {
        return switch (roleIds.size()) {
            case 0 -> VisibleQueries.ALL_ROLES;
            case 1 -> roleIds.getFirst();
            default -> VisibleQueries.NO_ROLE;
        };
    }

    private List<Integer> listOrdinaryIds(int readerId) {
        return listRestrictedIds(
                readerId,
                roleId -> snapshot.findRole(roleId).filter(Role::superuser).isPresent());
    }

    private List<Integer> listRestrictedIds(int readerId, IntPredicate isUnrestricted) {
        return Stream.concat(
                        isUnrestricted.test(reader.id()) ? Stream.empty() : Stream.of(readerId),
                        ownerIds.stream().filter(ownerId -> !isUnrestricted.test(ownerId)))
                .distinct()
                .toList();
    }
}
