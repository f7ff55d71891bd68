package io.nyala.coordinator.system;

import io.nyala.coordinator.format.PgTypes;
import io.nyala.coordinator.system.CatalogRelation.Attribute;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.Retention;
import io.nyala.storage.layout.SortOrder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The relations of pg_catalog that describe schemas, tables, views, columns and types. */
final class PgRelationTables {
    static final int ACCESS_METHOD_OID = 2;

    private static final int PAGE_BYTES = 8192;
    private static final String NESTED_TYPES_OPTION = "nested_types=";

    private PgRelationTables() {}

    static List<SystemTable<?>> defineTables() {
        return List.of(
                defineNamespace(),
                defineClass(),
                defineAttribute(),
                defineType(),
                CatalogRoutine.defineFunctions(),
                defineTablesView(),
                defineViewsView(),
                defineTableStatistics("pg_stat_user_tables"),
                defineTableStatistics("pg_stat_all_tables"));
    }

    private static SystemTable<Schema> defineNamespace() {
        return SystemTable.ofSmall("pg_namespace", CatalogView::streamSchemas)
                .addColumns("oid oid", Schema::id)
                .addColumns("nspname name", Schema::name)
                .addColumns("nspowner oid", Schema::ownerId)
                .addLookups(
                        "nspacl text[]",
                        (catalog, schema) -> new AccessLists(catalog)
                                .formatGrants(schema.id(), schema.ownerId(), CatalogView.SCHEMA_PRIVILEGES));
    }

    private static SystemTable<CatalogRelation> defineClass() {
        return SystemTable.ofRelations(
                        "pg_class",
                        1,
                        (catalog, restrictions) -> Stream.concat(
                                catalog.streamRelations(restrictions, "oid", "relname"),
                                CatalogIndex.streamRelations(catalog, restrictions, "oid")))
                .addColumns("oid oid", CatalogRelation::oid)
                .addColumns("relname name", CatalogRelation::name)
                .addColumns("relnamespace oid", relation -> relation.schema().id())
                .addColumns("relowner oid", CatalogRelation::ownerId)
                .addLookups(
                        "relkind char",
                        (catalog, relation) -> relation.formatDumpedSource(catalog) == null ? relation.getKind() : "p")
                .addColumns(
                        "relam oid",
                        relation -> relation.isTable()
                                ? ACCESS_METHOD_OID
                                : relation.isIndex() ? CatalogIndex.ACCESS_METHOD_OID : 0)
                .addColumns("relnatts int2", CatalogRelation::getAttributeCount)
                .addColumns(
                        "reltuples float4",
                        relation ->
                                Double.valueOf((float) relation.getStatistics().rowCount()))
                .addLookups(
                        "relpages int4",
                        (catalog, relation) -> Math.min(
                                Integer.MAX_VALUE, Math.ceilDiv(relation.getVisibleSizeBytes(catalog), PAGE_BYTES)))
                .addLookups(
                        "relacl text[]",
                        (catalog, relation) -> new AccessLists(catalog)
                                .formatGrants(relation.oid(), relation.ownerId(), CatalogView.RELATION_PRIVILEGES))
                .addConstants(
                        "reltype reloftype relfilenode reltablespace reltoastrelid relrewrite oid, relallvisible int4, relchecks int2",
                        0)
                .addLookups("relhasindex bool", CatalogIndex::hasIndex)
                .addConstants("relisshared relhasrules relhastriggers relhassubclass bool", false)
                .addColumns(
                        "relrowsecurity bool",
                        relation -> relation.getRowSecurity().isEnabled())
                .addColumns(
                        "relforcerowsecurity bool",
                        relation -> relation.getRowSecurity().isForced())
                .addConstants("relispartition bool", false)
                .addColumns("relispopulated bool", relation -> MaterializedViews.isPopulated(relation.stored()))
                .addColumns("relpersistence char", relation -> relation.isTemporary() ? "t" : "p")
                .addConstants("relreplident char", "d")
                .addConstants("relfrozenxid relminmxid oid", 0)
                .addColumns("reloptions text[]", PgRelationTables::formatOptions)
                .addNulls("relpartbound text");
    }

    /** Returns what PostgreSQL's catalog cannot express as the options of CREATE TABLE ... WITH, or null if there is none. */
    private static @Nullable List<String> formatOptions(CatalogRelation relation) {
        if (!(relation.stored() instanceof TableMetadata table)) {
            return null;
        }
        List<String> options = Stream.of(
                        Map.entry("partitioned_by=", table.getPartitionKey()),
                        Map.entry("sort_by=", SortOrder.of(table).findColumns(table.getColumns())),
                        Map.entry(
                                NESTED_TYPES_OPTION,
                                table.getColumns().stream()
                                        .filter(column ->
                                                isListedAsJson(column) && !MaterializedViews.isMaterialized(table))
                                        .toList()))
                .filter(option -> !option.getValue().isEmpty())
                .map(option -> option.getValue().stream()
                        .map(column -> SqlQuoting.quoteIdentifier(column.name())
                                + (option.getKey().equals(NESTED_TYPES_OPTION) ? " " + column.type() : ""))
                        .collect(Collectors.joining(",", option.getKey(), "")))
                .collect(Collectors.toCollection(ArrayList::new));
        Retention.findFor(table).ifPresent(retention -> options.add("retention=" + retention.text()));
        return options.isEmpty() ? null : options;
    }

    private static SystemTable<Attribute> defineAttribute() {
        return SystemTable.ofRelations(
                        "pg_attribute",
                        15,
                        (catalog, restrictions) -> Stream.concat(
                                        catalog.streamRelations(restrictions, "attrelid", ""),
                                        CatalogIndex.streamRelations(catalog, restrictions, "attrelid"))
                                .flatMap(relation ->
                                        Stream.concat(relation.streamAttributes(), relation.streamDroppedAttributes())))
                .addColumns("attrelid oid", attribute -> attribute.relation().oid())
                .addColumns("attname name", attribute -> attribute.column().name())
                .addColumns("attnum int2", attribute -> attribute.column().id())
                .addColumns(
                        "atttypid oid",
                        attribute -> attribute.isDropped()
                                ? 0
                                : attribute.column().type().getOid())
                .addColumns(
                        "atttypmod int4",
                        attribute -> PgTypes.getModifier(attribute.column().type()))
                .addColumns(
                        "attlen int2",
                        attribute -> PgTypes.getLength(attribute.column().type().kind()))
                .addColumns(
                        "attndims int4", attribute -> attribute.column().type().kind() == TypeKind.ARRAY ? 1 : 0)
                .addColumns("attnotnull bool", attribute -> attribute.column().notNull())
                .addColumns(
                        "attcollation oid",
                        attribute ->
                                CatalogTypes.getCollationOid(attribute.column().type()))
                .addConstants("attstattarget attcacheoff int4", -1)
                .addConstants("attinhcount int4", 0)
                .addConstants("attbyval atthasdef atthasmissing bool", false)
                .addColumns("attisdropped bool", Attribute::isDropped)
                .addConstants("attislocal bool", true)
                .addConstants("attidentity attgenerated attcompression char", "")
                .addConstants("attstorage char", "p")
                .addConstants("attalign char", "i")
                .addLookups(
                        "attacl text[]", (catalog, attribute) -> new AccessLists(catalog).formatColumnGrants(attribute))
                .addNulls("attoptions attfdwoptions attmissingval text[]");
    }

    private static SystemTable<DataType> defineType() {
        return SystemTable.ofSmall("pg_type", _ -> CatalogTypes.TYPES.stream())
                .addColumns("oid oid", DataType::getOid)
                .addColumns("typname name", CatalogTypes::getName)
                .addColumns("typlen int2", type -> PgTypes.getLength(type.kind()))
                .addColumns(
                        "typbyval bool",
                        type -> PgTypes.getLength(type.kind()) > 0 && PgTypes.getLength(type.kind()) <= 8)
                .addColumns(
                        "typtype char",
                        type -> type.kind() == TypeKind.RECORD || type.kind() == TypeKind.UNKNOWN ? "p" : "b")
                .addColumns("typcategory char", CatalogTypes::getCategory)
                .addColumns(
                        "typelem oid",
                        type -> type.kind() == TypeKind.ARRAY
                                ? type.getElementType().getOid()
                                : 0)
                .addColumns("typarray oid", type -> type.kind().getArrayOid())
                .addColumns("typcollation oid", CatalogTypes::getCollationOid)
                .addColumns("typinput regproc", type -> CatalogTypes.getFunctionOid(type, "in"))
                .addColumns("typoutput regproc", type -> CatalogTypes.getFunctionOid(type, "out"))
                .addColumns("typreceive regproc", type -> CatalogTypes.getFunctionOid(type, "recv"))
                .addColumns("typsend regproc", type -> CatalogTypes.getFunctionOid(type, "send"))
                .addConstants(
                        "typnamespace oid", SystemSchema.PG_CATALOG.toSchema().id())
                .addConstants("typowner oid", Role.ADMINISTRATOR_ID)
                .addConstants(
                        "typrelid typbasetype oid, typndims int4, typmodin typmodout typanalyze typsubscript regproc",
                        0)
                .addConstants("typtypmod int4", -1)
                .addConstants("typnotnull typispreferred bool", false)
                .addConstants("typisdefined bool", true)
                .addConstants("typdelim char", ",")
                .addConstants("typalign char", "i")
                .addConstants("typstorage char", "p")
                .addNulls("typdefault typdefaultbin text, typacl text[]");
    }

    private static SystemTable<CatalogRelation> defineTablesView() {
        return defineRelationList(
                        "pg_tables", "tablename", relation -> relation.getKind().equals("r"))
                .addLookups("tableowner name", (catalog, relation) -> catalog.getRoleName(relation.ownerId()))
                .addNulls("tablespace name")
                .addLookups("hasindexes bool", CatalogIndex::hasIndex)
                .addConstants("hasrules hastriggers bool", false)
                .addColumns(
                        "rowsecurity bool",
                        relation -> relation.getRowSecurity().isEnabled());
    }

    static SystemTable<CatalogRelation> defineMaterializedViewsView() {
        return defineRelationList(
                        "pg_matviews", "matviewname", relation -> MaterializedViews.isMaterialized(relation.stored()))
                .addLookups("matviewowner name", (catalog, relation) -> catalog.getRoleName(relation.ownerId()))
                .addNulls("tablespace name")
                .addLookups("hasindexes bool", CatalogIndex::hasIndex)
                .addColumns("ispopulated bool", relation -> MaterializedViews.isPopulated(relation.stored()))
                .addLookups("definition text", (catalog, relation) -> relation.formatViewQuery(catalog));
    }

    private static SystemTable<CatalogRelation> defineViewsView() {
        return defineRelationList("pg_views", "viewname", relation -> !relation.isTable())
                .addLookups("viewowner name", (catalog, relation) -> catalog.getRoleName(relation.ownerId()))
                .addLookups("definition text", (catalog, relation) -> relation.formatViewQuery(catalog));
    }

    private static SystemTable<CatalogRelation> defineTableStatistics(String tableName) {
        return defineRelationList(tableName, "relname", CatalogRelation::isTable)
                .addColumns("relid oid", CatalogRelation::oid)
                .addColumns(
                        "n_live_tup int8", relation -> relation.getStatistics().rowCount())
                .addConstants("n_dead_tup int8", 0)
                .addNulls(
                        "seq_scan seq_tup_read idx_scan idx_tup_fetch n_tup_ins n_tup_upd n_tup_del int8, last_vacuum last_autovacuum last_analyze last_autoanalyze timestamptz");
    }

    private static SystemTable<CatalogRelation> defineRelationList(
            String tableName, String nameColumn, Predicate<CatalogRelation> isListed) {
        return SystemTable.ofRelations(
                        tableName,
                        1,
                        (catalog, restrictions) -> catalog.streamRelations(restrictions, "relid", nameColumn)
                                .filter(isListed))
                .addColumns("schemaname name", relation -> relation.schema().name())
                .addColumns(nameColumn + " name", CatalogRelation::name);
    }

    private static boolean isListedAsJson(Column column) {
        return column.type().kind() != TypeKind.JSON
                && column.type().getOid() == DataType.of(TypeKind.JSON).getOid();
    }
}
