package io.nyala.coordinator.system;

import static io.nyala.coordinator.system.SystemTable.ofEmpty;

import io.nyala.coordinator.system.CatalogRelation.Attribute;
import io.nyala.metadata.access.Grant;
import io.nyala.metadata.access.Privilege;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.relation.Schema;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The views of information_schema. They list only the relations on which the role has a privilege. */
final class InformationSchemaTables {
    private static final String CONSTRAINT_COLUMNS = "constraint_catalog constraint_schema constraint_name name, ";

    private record TableGrant(CatalogRelation relation, Grant grant) {}

    private InformationSchemaTables() {}

    static List<SystemTable<?>> defineTables() {
        return List.of(
                defineSchemata(),
                defineTablesView(),
                defineViewsView(),
                defineColumns(),
                definePrivileges("table_privileges"),
                definePrivileges("role_table_grants"),
                SystemTable.ofSmall("character_sets", _ -> Stream.of("UTF8"))
                        .addColumns("character_set_name form_of_use name", name -> name),
                ConstraintTables.defineTableConstraints(),
                ConstraintTables.defineKeyColumnUsage(),
                ConstraintTables.defineConstraintColumnUsage(),
                ofEmpty("check_constraints", CONSTRAINT_COLUMNS + "check_clause varchar"),
                ofEmpty(
                        "referential_constraints",
                        CONSTRAINT_COLUMNS
                                + "unique_constraint_catalog unique_constraint_schema unique_constraint_name name, match_option update_rule delete_rule varchar"),
                ofEmpty(
                        "routines",
                        "specific_catalog specific_schema specific_name routine_catalog routine_schema routine_name name, routine_type data_type routine_definition varchar"),
                ofEmpty(
                        "parameters",
                        "specific_catalog specific_schema specific_name parameter_name name, ordinal_position int4, parameter_mode data_type varchar"),
                ofEmpty("sequences", "sequence_catalog sequence_schema sequence_name name, data_type varchar"),
                ofEmpty(
                        "triggers",
                        "trigger_catalog trigger_schema trigger_name event_object_schema event_object_table name, event_manipulation varchar"));
    }

    private static SystemTable<Schema> defineSchemata() {
        return SystemTable.ofSmall(
                        "schemata",
                        catalog -> catalog.streamSchemas()
                                .filter(schema ->
                                        SystemSchema.findByName(schema.name()).isPresent()
                                                || catalog.getViewers().havePrivilege(schema.id(), Privilege.USAGE)))
                .addConstants("catalog_name name", CatalogView.DATABASE_NAME)
                .addColumns("schema_name name", Schema::name)
                .addLookups("schema_owner name", (catalog, schema) -> catalog.getRoleName(schema.ownerId()))
                .addNulls(
                        "default_character_set_catalog default_character_set_schema default_character_set_name name, sql_path varchar");
    }

    private static SystemTable<CatalogRelation> defineTablesView() {
        return addTableName(
                        SystemTable.ofRelations("tables", 1, InformationSchemaTables::streamRelations),
                        relation -> relation)
                .addColumns(
                        "table_type varchar",
                        relation ->
                                relation.isTemporary() ? "LOCAL TEMPORARY" : relation.isTable() ? "BASE TABLE" : "VIEW")
                .addNulls(
                        "self_referencing_column_name name, reference_generation varchar, user_defined_type_catalog user_defined_type_schema user_defined_type_name name")
                .addColumns("is_insertable_into varchar", relation -> formatFlag(relation.isTable()))
                .addConstants("is_typed varchar", "NO")
                .addNulls("commit_action varchar");
    }

    private static SystemTable<CatalogRelation> defineViewsView() {
        return addTableName(
                        SystemTable.ofRelations(
                                "views",
                                0.1,
                                (catalog, restrictions) ->
                                        streamRelations(catalog, restrictions).filter(relation -> !relation.isTable())),
                        relation -> relation)
                .addLookups("view_definition varchar", (catalog, relation) -> relation.formatViewQuery(catalog))
                .addConstants("check_option varchar", "NONE")
                .addConstants(
                        "is_updatable is_insertable_into is_trigger_updatable is_trigger_deletable is_trigger_insertable_into varchar",
                        "NO");
    }

    private static SystemTable<Attribute> defineColumns() {
        return addTableName(
                        SystemTable.ofRelations(
                                "columns",
                                15,
                                (catalog, restrictions) -> streamRelations(catalog, restrictions)
                                        .flatMap(catalog::streamListedAttributes)),
                        Attribute::relation)
                .addColumns("column_name name", attribute -> attribute.column().name())
                .addColumns(
                        "ordinal_position int4", attribute -> attribute.column().id())
                .addNulls("column_default varchar")
                .addColumns(
                        "is_nullable varchar",
                        attribute -> formatFlag(!attribute.column().notNull()))
                .addColumns(
                        "data_type varchar",
                        attribute -> getKind(attribute) == TypeKind.ARRAY
                                ? "ARRAY"
                                : getKind(attribute).getSqlName())
                .addColumns(
                        "character_maximum_length int4",
                        attribute -> getKind(attribute).isCharacter() ? getDeclaredPrecision(attribute) : null)
                .addNulls("character_octet_length int4")
                .addColumns("numeric_precision int4", InformationSchemaTables::getNumericPrecision)
                .addColumns("numeric_precision_radix int4", attribute -> switch (getKind(attribute)) {
                    case NUMERIC -> 10;
                    case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE -> 2;
                    default -> null;
                })
                .addColumns(
                        "numeric_scale int4",
                        attribute -> getKind(attribute).isInteger()
                                        || attribute.column().type().isFixedNumeric()
                                ? Integer.valueOf(attribute.column().type().scale())
                                : null)
                .addColumns("datetime_precision int4", attribute -> switch (getKind(attribute)) {
                    case DATE -> 0;
                    case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> 6;
                    default -> null;
                })
                .addNulls(
                        "interval_type varchar, interval_precision int4, character_set_catalog character_set_schema character_set_name name")
                .addNulls(
                        "collation_catalog collation_schema collation_name domain_catalog domain_schema domain_name name")
                .addConstants("udt_catalog name", CatalogView.DATABASE_NAME)
                .addConstants("udt_schema name", "pg_catalog")
                .addColumns(
                        "udt_name name",
                        attribute -> CatalogTypes.getName(attribute.column().type()))
                .addConstants("is_self_referencing is_identity identity_cycle is_updatable varchar", "NO")
                .addConstants("is_generated varchar", "NEVER")
                .addNulls(
                        "identity_generation identity_start identity_increment identity_maximum identity_minimum generation_expression varchar");
    }

    private static SystemTable<TableGrant> definePrivileges(String tableName) {
        SystemTable<TableGrant> table = SystemTable.ofRelations(
                tableName,
                5,
                (catalog, restrictions) -> streamRelations(catalog, restrictions)
                        .filter(relation -> relation.stored() != null)
                        .flatMap(relation -> Stream.concat(
                                        CatalogView.RELATION_PRIVILEGES.stream()
                                                .map(privilege -> new Grant(relation.ownerId(), privilege)),
                                        catalog.getSnapshot().getGrants(relation.oid()).stream())
                                .distinct()
                                .map(grant -> new TableGrant(relation, grant))));
        table.addLookups(
                        "grantor name",
                        (catalog, row) -> catalog.getRoleName(row.relation().ownerId()))
                .addLookups(
                        "grantee name",
                        (catalog, row) -> row.grant().granteeId() == Role.PUBLIC_ID
                                ? "PUBLIC"
                                : catalog.getRoleName(row.grant().granteeId()));
        return addTableName(table, TableGrant::relation)
                .addColumns(
                        "privilege_type varchar", row -> row.grant().privilege().name())
                .addColumns(
                        "is_grantable varchar",
                        row -> formatFlag(
                                row.grant().granteeId() == row.relation().ownerId()))
                .addConstants("with_hierarchy varchar", "NO");
    }

    static <T> SystemTable<T> addTableName(SystemTable<T> table, Function<T, CatalogRelation> getRelation) {
        return table.addConstants("table_catalog name", CatalogView.DATABASE_NAME)
                .addColumns(
                        "table_schema name",
                        row -> getRelation.apply(row).schema().name())
                .addColumns("table_name name", row -> getRelation.apply(row).name());
    }

    static Stream<CatalogRelation> streamRelations(CatalogView catalog, ScanRestrictions restrictions) {
        return catalog.streamRelations(restrictions, "", "table_name")
                .filter(relation -> restrictions
                        .getTest("table_schema")
                        .test(relation.schema().name()))
                .filter(catalog::isListed);
    }

    private static @Nullable Integer getNumericPrecision(Attribute attribute) {
        return switch (getKind(attribute)) {
            case SMALLINT -> 16;
            case INTEGER -> 32;
            case BIGINT -> 64;
            case REAL -> 24;
            case DOUBLE -> 53;
            case NUMERIC -> getDeclaredPrecision(attribute);
            default -> null;
        };
    }

    private static @Nullable Integer getDeclaredPrecision(Attribute attribute) {
        int precision = attribute.column().type().precision();
        return precision == 0 ? null : precision;
    }

    private static TypeKind getKind(Attribute attribute) {
        DataType type = attribute.column().type();
        return type.isNested() ? TypeKind.JSON : type.kind();
    }

    private static String formatFlag(boolean flag) {
        return flag ? "YES" : "NO";
    }
}
