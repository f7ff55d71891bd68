package io.nyala.coordinator.system;

import io.nyala.metadata.access.Role;
import io.nyala.metadata.relation.Schema;
import java.util.Arrays;
import java.util.Optional;

/** The built-in schemas, whose tables the coordinator computes. */
public enum SystemSchema {
    PG_CATALOG("pg_catalog", 11),
    INFORMATION_SCHEMA("information_schema", 13_000),
    SYSTEM("system", 13_001);

    private final String sqlName;
    private final int oid;

    SystemSchema(String sqlName, int oid) {
        this.sqlName = sqlName;
        this.oid = oid;
    }

    public static Optional<SystemSchema> findByName(String name) {
        return Arrays.stream(values())
                .filter(schema -> schema.sqlName.equals(name))
                .findFirst();
    }

    /** Rules out the names of stored relations without loading the definitions of the system tables. */
    static boolean mayContainTable(String schemaName, String tableName) {
        return schemaName.equals(PG_CATALOG.sqlName)
                ? tableName.startsWith("pg_")
                : schemaName.equals(INFORMATION_SCHEMA.sqlName) || schemaName.equals(SYSTEM.sqlName);
    }

    Schema toSchema() {
        return new Schema(oid, sqlName, Role.ADMINISTRATOR_ID);
    }
}
