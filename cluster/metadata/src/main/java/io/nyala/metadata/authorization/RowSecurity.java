package io.nyala.metadata.authorization;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;

/**
 * Whether the policies of a table are in effect.
 *
 * @param isForced whether they apply to the table's owner too
 */
public record RowSecurity(boolean isEnabled, boolean isForced) {
    public static final RowSecurity DISABLED = new RowSecurity(false, false);

    public static RowSecurity readFrom(Relation relation) {
        ByteString bytes = relation.getExtensions().getValue(Extension.TABLE_ROW_SECURITY);
        if (bytes.isEmpty()) {
            return DISABLED;
        }
        BinaryReader reader = new BinaryReader(bytes);
        return new RowSecurity(reader.readBoolean(), reader.readBoolean());
    }

    /** Whether policies decide which rows of relation roleId may use. Nothing derived from all its rows may then reach the role. */
    public static boolean restrictsRole(MetadataSnapshot snapshot, int roleId, Relation relation) {
        RowSecurity security = readFrom(relation);
        return security.isEnabled
                && snapshot.findRole(roleId)
                        .filter(role -> role.superuser()
                                || RoleAttributes.readFrom(role).bypassesRowSecurity())
                        .isEmpty()
                && (security.isForced || !snapshot.hasRole(roleId, relation.getOwnerId()));
    }

    /** Stores this value for table. The change fails if another transaction has stored one. */
    public Change createChange(TableMetadata table) {
        Extension extension = Extension.TABLE_ROW_SECURITY;
        return new Change.SetExtension(
                table.getId(),
                extension.getTag(),
                equals(DISABLED)
                        ? ByteString.EMPTY
                        : new BinaryWriter().writeFields(isEnabled, isForced).toBytes(),
                table.getExtensions().getValue(extension));
    }
}
