package io.nyala.coordinator.system;

import io.nyala.metadata.ViewDefinition;
import io.nyala.metadata.ViewMetadata;
import java.util.List;
import java.util.stream.Stream;

/** The relations of pg_catalog from which pg_dump and dbt learn what views depend on. A view's rule has the view's OID. */
final class PgDependencyTables {
    private static final String NORMAL = "n";
    private static final String INTERNAL = "i";

    private record Dependency(
            String catalogName,
            int objectId,
            String referencedCatalogName,
            int referencedId,
            int columnId,
            String type) {}

    private PgDependencyTables() {}

    static List<SystemTable<?>> defineTables() {
        return List.of(
                SystemTable.ofRelations(
                                "pg_rewrite",
                                0.1,
                                (catalog, restrictions) -> catalog.streamRelations(restrictions, "ev_class", "")
                                        .filter(relation -> relation.stored() instanceof ViewMetadata))
                        .addColumns("oid ev_class oid", CatalogRelation::oid)
                        .addConstants("rulename name", "_RETURN")
                        .addConstants("ev_type char", "1")
                        .addConstants("ev_enabled char", "O")
                        .addConstants("is_instead bool", true)
                        .addNulls("ev_qual ev_action text"),
                SystemTable.ofRelations(
                                "pg_depend",
                                2,
                                (catalog, restrictions) -> catalog.streamRelations(restrictions, "objid", "")
                                        .filter(relation -> relation.stored() != null)
                                        .flatMap(PgDependencyTables::streamDependencies))
                        .addColumns("classid oid", dependency -> SystemTables.getCatalogOid(dependency.catalogName()))
                        .addColumns("objid oid", Dependency::objectId)
                        .addConstants("objsubid int4", 0)
                        .addColumns(
                                "refclassid oid",
                                dependency -> SystemTables.getCatalogOid(dependency.referencedCatalogName()))
                        .addColumns("refobjid oid", Dependency::referencedId)
                        .addColumns("refobjsubid int4", Dependency::columnId)
                        .addColumns("deptype char", Dependency::type));
    }

    private static Stream<Dependency> streamDependencies(CatalogRelation relation) {
        Stream.Builder<Dependency> rows = Stream.builder();
        rows.add(new Dependency(
                "pg_class", relation.oid(), "pg_namespace", relation.schema().id(), 0, NORMAL));
        if (relation.stored() instanceof ViewMetadata view) {
            rows.add(new Dependency("pg_rewrite", view.getId(), "pg_class", view.getId(), 0, INTERNAL));
            for (ViewDefinition.Dependency used : view.getDefinition().dependencies()) {
                for (int columnId : used.columnIds().isEmpty() ? List.of(0) : used.columnIds()) {
                    rows.add(new Dependency(
                            "pg_rewrite", view.getId(), "pg_class", used.relationId(), columnId, NORMAL));
                }
            }
        }
        return rows.build();
    }
}
