package io.nyala.metadata.authorization;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.Relation;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** One privilege on one column of a table or view. MetadataSnapshot.hasPrivilege does not count it. */
public record ColumnGrant(int columnId, Grant grant) {
    /** Omits the grants on dropped columns. */
    public static List<ColumnGrant> listGrants(Relation relation) {
        ByteString bytes = relation.getExtensions().getValue(Extension.RELATION_COLUMN_GRANTS);
        if (bytes.isEmpty()) {
            return List.of();
        }
        Set<Integer> columnIds = relation.getColumns().stream().map(Column::id).collect(Collectors.toSet());
        BinaryReader reader = new BinaryReader(bytes);
        return reader.readList(() -> new ColumnGrant(reader.readInt(), reader.readGrant())).stream()
                .filter(entry -> columnIds.contains(entry.columnId))
                .toList();
    }

    /** Replaces the column grants of relation. The change fails if another transaction has changed them. */
    public static Change createChange(Relation relation, Collection<ColumnGrant> entries) {
        BinaryWriter writer = new BinaryWriter().writeFields(entries.size());
        entries.forEach(entry -> writer.writeFields(entry.columnId, entry.grant));
        Extension extension = Extension.RELATION_COLUMN_GRANTS;
        return new Change.SetExtension(
                relation.getId(),
                extension.getTag(),
                entries.isEmpty() ? ByteString.EMPTY : writer.toBytes(),
                relation.getExtensions().getValue(extension));
    }

    /** Returns the columns of relation on which a direct, inherited or public column grant gives roleId privilege. */
    public static Set<Integer> findGrantedColumnIds(
            MetadataSnapshot snapshot, int roleId, Relation relation, Privilege privilege) {
        List<ColumnGrant> entries = listGrants(relation);
        if (entries.isEmpty()) {
            return Set.of();
        }
        Set<Integer> roleIds = snapshot.collectInheritedRoleIds(roleId);
        return entries.stream()
                .filter(entry -> entry.grant.privilege() == privilege
                        && (entry.grant.granteeId() == Role.PUBLIC_ID || roleIds.contains(entry.grant.granteeId())))
                .map(ColumnGrant::columnId)
                .collect(Collectors.toSet());
    }

    /** Whether roleId may read columnIds in every row of relation. */
    public static boolean canReadAllValues(
            MetadataSnapshot snapshot, int roleId, Relation relation, Collection<Integer> columnIds) {
        return !RowSecurity.restrictsRole(snapshot, roleId, relation)
                && (snapshot.hasPrivilege(roleId, relation.getId(), Privilege.SELECT)
                        || findGrantedColumnIds(snapshot, roleId, relation, Privilege.SELECT)
                                .containsAll(columnIds));
    }

    /** Whether roleId has privilege on relation, or on at least one of its columns. */
    public static boolean hasAnyColumnPrivilege(
            MetadataSnapshot snapshot, int roleId, Relation relation, Privilege privilege) {
        return snapshot.hasPrivilege(roleId, relation.getId(), privilege)
                || !findGrantedColumnIds(snapshot, roleId, relation, privilege).isEmpty();
    }
}
