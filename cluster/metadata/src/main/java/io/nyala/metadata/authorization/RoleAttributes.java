package io.nyala.metadata.authorization;

import com.google.protobuf.ByteString;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Extension;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The attributes of a role beyond LOGIN and SUPERUSER. Its members inherit none of them.
 *
 * @param validUntilMicros the timestamptz at which the password expires, or null
 * @param administratorIds the roles that have the ADMIN option on this one, in ascending order
 */
public record RoleAttributes(
        boolean bypassesRowSecurity,
        boolean canCreateRoles,
        @Nullable Long validUntilMicros,
        List<Integer> administratorIds) {
    public static final RoleAttributes DEFAULT = new RoleAttributes(false, false, null, List.of());

    public static RoleAttributes readFrom(Role role) {
        ByteString bytes = role.extensions().getValue(Extension.ROLE_ATTRIBUTES);
        if (bytes.isEmpty()) {
            return DEFAULT;
        }
        BinaryReader reader = new BinaryReader(bytes);
        return new RoleAttributes(
                reader.readBoolean(), reader.readBoolean(), (Long) reader.readValue(), reader.readInts());
    }

    public RoleAttributes withAdministrator(int roleId, boolean hasAdminOption) {
        List<Integer> roleIds = Stream.concat(administratorIds.stream(), Stream.of(roleId))
                .filter(id -> hasAdminOption || id != roleId)
                .distinct()
                .sorted()
                .toList();
        return new RoleAttributes(bypassesRowSecurity, canCreateRoles, validUntilMicros, roleIds);
    }

    public RoleAttributes withoutAdministrators() {
        return new RoleAttributes(bypassesRowSecurity, canCreateRoles, validUntilMicros, List.of());
    }

    public Role applyTo(Role role) {
        ByteString bytes = equals(DEFAULT)
                ? ByteString.EMPTY
                : new BinaryWriter()
                        .writeFields(bypassesRowSecurity, canCreateRoles)
                        .writeValue(validUntilMicros)
                        .writeFields(administratorIds)
                        .toBytes();
        return role.withExtensions(role.extensions().withValue(Extension.ROLE_ATTRIBUTES, bytes));
    }
}
