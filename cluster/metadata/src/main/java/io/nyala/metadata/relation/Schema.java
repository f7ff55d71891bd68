package io.nyala.metadata.relation;

import io.nyala.metadata.access.Role;
import org.jspecify.annotations.Nullable;

/** A namespace of tables and views. */
public record Schema(int id, String name, int ownerId) {
    /** The id of the schema "public" that bootstrap creates, as in PostgreSQL. */
    public static final int PUBLIC_ID = 2200;

    /** The schema of a session's temporary relations. Only the snapshots of that session have it. */
    public static final Schema TEMPORARY = new Schema(13_002, "pg_temp_1", Role.ADMINISTRATOR_ID);

    /** Holds the tables of the durable system logs. No statement can name it, and only system.files lists it. */
    public static final Schema LOGS = new Schema(13_003, "pg_log", Role.ADMINISTRATOR_ID);

    public static final String TEMPORARY_ALIAS = "pg_temp";

    public static boolean isTemporaryName(@Nullable String name) {
        return TEMPORARY_ALIAS.equals(name) || TEMPORARY.name.equals(name);
    }
}
