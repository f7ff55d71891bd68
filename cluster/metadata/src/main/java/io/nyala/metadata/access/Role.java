package io.nyala.metadata.access;

import io.nyala.metadata.format.Extensions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user or a group.
 *
 * @param scramVerifier in PostgreSQL's text form; null if the role has no password
 * @param memberOfIds the roles whose privileges this role inherits
 */
public record Role(
        int id,
        String name,
        boolean superuser,
        boolean canLogin,
        @Nullable String scramVerifier,
        List<Integer> memberOfIds,
        Extensions extensions) {
    /** The grantee id that stands for every role. */
    public static final int PUBLIC_ID = 0;
    /** The id of the superuser that bootstrap creates. */
    public static final int ADMINISTRATOR_ID = 10;

    /** Its members read the history of all roles. It is stored once it has been granted. */
    public static final Role MONITOR = new Role(3373, "pg_monitor", false, false, null, List.of());

    /** Creates a role without extensions. */
    public Role(
            int id,
            String name,
            boolean superuser,
            boolean canLogin,
            @Nullable String scramVerifier,
            List<Integer> memberOfIds) {
        this(id, name, superuser, canLogin, scramVerifier, memberOfIds, Extensions.EMPTY);
    }

    public static boolean isReservedName(String name) {
        return name.equals("public") || name.equals("none") || name.startsWith("pg_");
    }

    public Role withExtensions(Extensions newExtensions) {
        return new Role(id, name, superuser, canLogin, scramVerifier, memberOfIds, newExtensions);
    }

    @Override
    public String toString() {
        return "Role[id=" + id + ", name=" + name + "]";
    }
}
