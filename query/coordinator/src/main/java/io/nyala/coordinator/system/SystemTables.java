package io.nyala.coordinator.system;

import static java.util.Objects.requireNonNullElseGet;

import io.nyala.metadata.relation.Schema;
import io.nyala.plan.VirtualTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The registry of all system tables. It is built when a statement first names one of them. */
final class SystemTables {
    private static final int FIRST_OID = 12_000;

    /** pg_dump has these compiled in. */
    private static final Map<String, Integer> POSTGRES_OIDS = Map.of(
            "pg_type",
            1247,
            "pg_proc",
            1255,
            "pg_class",
            1259,
            "pg_database",
            1262,
            "pg_am",
            2601,
            "pg_namespace",
            2615,
            "pg_rewrite",
            2618,
            "pg_collation",
            3456,
            "pg_authid",
            1260,
            "pg_extension",
            3079);

    private record Entry(SystemTable<?> table, CatalogRelation relation) {}

    private static final Map<List<String>, Entry> ENTRIES = createEntries();
    private static final List<CatalogRelation> RELATIONS =
            ENTRIES.values().stream().map(Entry::relation).toList();

    private SystemTables() {}

    static Optional<SystemTable<?>> findTable(String schemaName, String tableName) {
        return Optional.ofNullable(ENTRIES.get(List.of(schemaName, tableName))).map(Entry::table);
    }

    static Optional<CatalogRelation> findRelation(String schemaName, String tableName) {
        return Optional.ofNullable(ENTRIES.get(List.of(schemaName, tableName))).map(Entry::relation);
    }

    static int getCatalogOid(String tableName) {
        return requireNonNullElseGet(
                POSTGRES_OIDS.get(tableName),
                () -> findRelation("pg_catalog", tableName).orElseThrow().oid());
    }

    static List<CatalogRelation> getRelations() {
        return RELATIONS;
    }

    private static Map<List<String>, Entry> createEntries() {
        Map<List<String>, Entry> entries = new LinkedHashMap<>();
        addEntries(entries, SystemSchema.PG_CATALOG, PgRelationTables.defineTables());
        addEntries(entries, SystemSchema.PG_CATALOG, PgServerTables.defineTables());
        addEntries(entries, SystemSchema.PG_CATALOG, PgEmptyTables.defineTables());
        addEntries(entries, SystemSchema.INFORMATION_SCHEMA, InformationSchemaTables.defineTables());
        addEntries(entries, SystemSchema.SYSTEM, ClusterTables.defineTables());
        addEntries(entries, SystemSchema.PG_CATALOG, Comments.defineTables());
        addEntries(entries, SystemSchema.PG_CATALOG, PgDependencyTables.defineTables());
        addEntries(entries, SystemSchema.PG_CATALOG, List.of(AccessLists.defineDefaultsTable()));
        addEntries(entries, SystemSchema.SYSTEM, List.of(ClusterTables.defineDisks(), MaintenanceTable.defineTable()));
        addEntries(entries, SystemSchema.SYSTEM, List.of(SystemLog.QUERY_HISTORY.defineUnloadedTable()));
        addEntries(entries, SystemSchema.SYSTEM, List.of(ResourceGroupTable.defineTable()));
        addEntries(entries, SystemSchema.SYSTEM, List.of(SystemLog.AUDIT_LOG.defineUnloadedTable()));
        addEntries(entries, SystemSchema.SYSTEM, DerivedDataTables.defineTables());
        return entries;
    }

    private static void addEntries(
            Map<List<String>, Entry> entries, SystemSchema systemSchema, List<SystemTable<?>> tables) {
        Schema schema = systemSchema.toSchema();
        for (SystemTable<?> table : tables) {
            CatalogRelation relation = new CatalogRelation(
                    POSTGRES_OIDS.getOrDefault(table.getName(), FIRST_OID + entries.size()),
                    schema,
                    table.getName(),
                    schema.ownerId(),
                    table.getColumns(),
                    null);
            if (systemSchema == SystemSchema.PG_CATALOG) {
                table.addConstants(VirtualTable.TABLE_OID_COLUMN + " oid", relation.oid());
            }
            entries.put(List.of(schema.name(), table.getName()), new Entry(table, relation));
        }
    }
}
