package io.nyala.coordinator.system;

import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The relations of pg_catalog and information_schema that describe primary keys. A key has the OID of its table. */
final class ConstraintTables {
    private record KeyColumn(CatalogRelation relation, int keyIndex) {}

    private ConstraintTables() {}

    static SystemTable<CatalogRelation> defineConstraint() {
        return SystemTable.ofRelations(
                        "pg_constraint",
                        0.1,
                        (catalog, restrictions) -> catalog.streamRelations(restrictions, "conrelid", "")
                                .filter(relation -> getKey(relation).isDefined()))
                .addColumns("oid oid", CatalogRelation::oid)
                .addColumns("connamespace oid", relation -> relation.schema().id())
                .addColumns("conrelid oid", CatalogRelation::oid)
                .addConstants("contypid oid", 0)
                .addColumns("conindid oid", relation -> relation.oid() + CatalogIndex.KEY_OID_OFFSET)
                .addConstants("conparentid confrelid oid", 0)
                .addColumns("conname name", relation -> getKey(relation).name())
                .addConstants("contype char", "p")
                .addConstants("confupdtype confdeltype confmatchtype char", " ")
                .addConstants("coninhcount int4", 0)
                .addNulls("conbin text")
                .addConstants("condeferrable condeferred bool", false)
                .addConstants("convalidated conislocal connoinherit bool", true)
                .addColumns(
                        "conkey int2[]",
                        relation -> getKey(relation).columnIds().stream()
                                .map(Integer::longValue)
                                .toList())
                .addNulls("confkey confdelsetcols int2[]");
    }

    static SystemTable<CatalogRelation> defineTableConstraints() {
        return addNames(
                        SystemTable.ofRelations(
                                "table_constraints",
                                0.1,
                                (catalog, restrictions) -> InformationSchemaTables.streamRelations(
                                                catalog, restrictions)
                                        .filter(relation -> getKey(relation).isDefined())),
                        relation -> relation)
                .addConstants("constraint_type varchar", "PRIMARY KEY")
                .addConstants("is_deferrable initially_deferred varchar", "NO")
                .addConstants("enforced varchar", "YES");
    }

    static SystemTable<?> defineKeyColumnUsage() {
        return defineKeyColumns("key_column_usage")
                .addColumns("ordinal_position int4", column -> column.keyIndex + 1)
                .addNulls("position_in_unique_constraint int4");
    }

    static SystemTable<?> defineConstraintColumnUsage() {
        return defineKeyColumns("constraint_column_usage");
    }

    /** Returns null if relation has no primary key. */
    static @Nullable String formatDefinition(CatalogRelation relation) {
        return getKey(relation).isDefined()
                ? listKeyNames(relation).stream()
                        .map(SqlQuoting::quoteIdentifier)
                        .collect(Collectors.joining(", ", "PRIMARY KEY (", ")"))
                : null;
    }

    private static SystemTable<KeyColumn> defineKeyColumns(String name) {
        SystemTable<KeyColumn> table = SystemTable.ofRelations(
                name,
                0.2,
                (catalog, restrictions) -> InformationSchemaTables.streamRelations(catalog, restrictions)
                        .flatMap(relation -> IntStream.range(
                                        0, getKey(relation).columnIds().size())
                                .mapToObj(index -> new KeyColumn(relation, index))));
        return addNames(table, KeyColumn::relation)
                .addColumns(
                        "column_name name",
                        column -> listKeyNames(column.relation).get(column.keyIndex));
    }

    private static <T> SystemTable<T> addNames(SystemTable<T> table, Function<T, CatalogRelation> getRelation) {
        return InformationSchemaTables.addTableName(
                table.addConstants("constraint_catalog name", CatalogView.DATABASE_NAME)
                        .addColumns(
                                "constraint_schema name",
                                row -> getRelation.apply(row).schema().name())
                        .addColumns(
                                "constraint_name name",
                                row -> getKey(getRelation.apply(row)).name()),
                getRelation);
    }

    private static PrimaryKey getKey(CatalogRelation relation) {
        return relation.stored() instanceof TableMetadata table ? PrimaryKey.of(table) : PrimaryKey.NONE;
    }

    private static List<String> listKeyNames(CatalogRelation relation) {
        return getKey(relation).listColumns(Objects.requireNonNull(relation.stored())).stream()
                .map(Column::name)
                .toList();
    }
}
