package io.nyala.coordinator.system;

import io.nyala.analyzer.context.ViewBindings;
import io.nyala.metadata.authorization.RowPolicy;
import io.nyala.metadata.dependency.FunctionCalls;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.ViewDefinition;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The relations of pg_catalog from which pg_dump and dbt learn what views and functions depend on. A view's rule has the view's OID. */
final class PgDependencyTables {
    private static final String NORMAL = "n";
    private static final String AUTOMATIC = "a";
    private static final String INTERNAL = "i";
    private static final String EXTENSION_MEMBER = "e";

    /** The schema system is listed as a built-in extension, so that pg_dump omits it. */
    private static final int EXTENSION_OID = 13_100;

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
                SystemTable.ofSmall("pg_extension", _ -> Stream.of(SystemSchema.SYSTEM.toSchema()))
                        .addConstants("oid oid", EXTENSION_OID)
                        .addConstants("extname name", "nyala")
                        .addColumns("extowner oid", Schema::ownerId)
                        .addColumns("extnamespace oid", Schema::id)
                        .addConstants("extrelocatable bool", false)
                        .addConstants("extversion text", "1")
                        .addNulls("extconfig oid[], extcondition text[]"),
                SystemTable.ofRelations(
                                "pg_rewrite",
                                0.1,
                                (catalog, restrictions) -> catalog.streamRelations(restrictions, "ev_class", "")
                                        .filter(relation -> MaterializedViews.findQuery(
                                                        catalog.getSnapshot().getObjects(), relation.stored())
                                                != null))
                        .addColumns("oid ev_class oid", CatalogRelation::oid)
                        .addConstants("rulename name", "_RETURN")
                        .addConstants("ev_type char", "1")
                        .addConstants("ev_enabled char", "O")
                        .addConstants("is_instead bool", true)
                        .addNulls("ev_qual ev_action text"),
                SystemTable.ofRelations(
                                "pg_depend",
                                2,
                                (catalog, restrictions) -> Stream.concat(
                                        streamOtherDependencies(catalog),
                                        catalog.streamRelations(restrictions, "objid", "")
                                                .flatMap(relation -> streamDependencies(catalog, relation))))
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

    private static Stream<Dependency> streamOtherDependencies(CatalogView catalog) {
        Stream.Builder<Dependency> rows = Stream.builder();
        rows.add(createMembership("pg_namespace", SystemSchema.SYSTEM.toSchema().id()));
        CatalogRoutine.streamRoutines(catalog)
                .forEach(routine -> addBindings(
                        rows,
                        "pg_proc",
                        (int) routine.oid(),
                        routine.function().calledIdsByName(),
                        routine.function().literalValues()));
        // pg_restore --jobs orders the rows of a table and the objects that belong to it by these.
        catalog.getSnapshot().getTables().filter(CatalogView::isUserRelation).forEach(table -> {
            if (PrimaryKey.of(table).isDefined()) {
                rows.add(new Dependency("pg_constraint", table.getId(), "pg_class", table.getId(), 0, AUTOMATIC));
            }
            for (CatalogObject object : catalog.getSnapshot().getObjects().listChildren(table.getId())) {
                if (object.kind() == ObjectKind.INDEX || object.kind() == ObjectKind.ROLLUP) {
                    rows.add(new Dependency("pg_class", object.id(), "pg_class", table.getId(), 0, AUTOMATIC));
                }
            }
        });
        for (RowPolicy policy : RowPolicy.listAllPolicies(catalog.getSnapshot())) {
            policy.streamDependencies()
                    .map(ViewDefinition.Dependency::relationId)
                    .distinct()
                    .forEach(id -> rows.add(new Dependency(
                            "pg_policy", policy.id(), "pg_class", id, 0, id == policy.tableId() ? AUTOMATIC : NORMAL)));
            FunctionCalls.listCalledIds(policy.toObject())
                    .forEach(id -> rows.add(new Dependency("pg_policy", policy.id(), "pg_proc", id, 0, NORMAL)));
        }
        return rows.build();
    }

    /** Adds the functions that a definition calls, and the relations that its regclass literals name. */
    private static void addBindings(
            Stream.Builder<Dependency> rows,
            String catalogName,
            int objectId,
            Map<String, List<Integer>> functionIdsByName,
            Map<ViewBindings.TypedText, Object> literalValues) {
        functionIdsByName.values().stream()
                .flatMap(List::stream)
                .forEach(id -> rows.add(new Dependency(catalogName, objectId, "pg_proc", id, 0, NORMAL)));
        literalValues.forEach((literal, value) -> {
            if (literal.typeOid() == DataType.of(TypeKind.REGCLASS).getOid()) {
                rows.add(new Dependency(catalogName, objectId, "pg_class", ((Long) value).intValue(), 0, NORMAL));
            }
        });
    }

    private static Stream<Dependency> streamDependencies(CatalogView catalog, CatalogRelation relation) {
        if (relation.stored() == null) {
            return relation.schema().equals(SystemSchema.SYSTEM.toSchema())
                    ? Stream.of(createMembership("pg_class", relation.oid()))
                    : Stream.empty();
        }
        Stream.Builder<Dependency> rows = Stream.builder();
        rows.add(new Dependency(
                "pg_class", relation.oid(), "pg_namespace", relation.schema().id(), 0, NORMAL));
        ViewMetadata view = MaterializedViews.findQuery(catalog.getSnapshot().getObjects(), relation.stored());
        if (view != null) {
            rows.add(new Dependency("pg_rewrite", view.getId(), "pg_class", view.getId(), 0, INTERNAL));
            ViewBindings bindings = ViewBindings.readBindings(catalog.getSnapshot(), view);
            addBindings(rows, "pg_rewrite", view.getId(), bindings.functionIdsByName(), bindings.literalValues());
            for (ViewDefinition.Dependency used : view.getDefinition().dependencies()) {
                for (int columnId : used.columnIds().isEmpty() ? List.of(0) : used.columnIds()) {
                    rows.add(new Dependency(
                            "pg_rewrite", view.getId(), "pg_class", used.relationId(), columnId, NORMAL));
                }
            }
        }
        return rows.build();
    }

    private static Dependency createMembership(String catalogName, int objectId) {
        return new Dependency(catalogName, objectId, "pg_extension", EXTENSION_OID, 0, EXTENSION_MEMBER);
    }
}
