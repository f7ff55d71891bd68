package io.nyala.coordinator.system;

import io.nyala.analyzer.ViewPrinter;
import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.Parameters;
import io.nyala.coordinator.security.HiddenRows;
import io.nyala.external.table.ExternalDefinition;
import io.nyala.function.EvaluationContext;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.authorization.ColumnGrant;
import io.nyala.metadata.authorization.RowSecurity;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.materialized.MaterializedViews;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.relation.ViewMetadata;
import io.nyala.metadata.statistics.TableStatistics;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.VirtualTable;
import io.nyala.vector.type.DataType;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table, a view or a system table, as the catalog relations list it.
 *
 * @param stored null for a system table, and for a CatalogIndex
 */
public record CatalogRelation(
        int oid,
        Schema schema,
        String name,
        int ownerId,
        List<Column> columns,
        @Nullable Relation stored) {
    record Attribute(CatalogRelation relation, Column column, boolean isDropped) {}

    public static CatalogRelation of(MetadataSnapshot snapshot, Relation relation) {
        return new CatalogRelation(
                relation.getId(),
                snapshot.findSchema(relation.getSchemaId()).orElseThrow(),
                relation.getName(),
                relation.getOwnerId(),
                relation.getColumns(),
                relation);
    }

    public List<Column> getPartitionKey() {
        return stored instanceof TableMetadata table ? table.getPartitionKey() : List.of();
    }

    boolean isTemporary() {
        return stored != null && stored.isTemporary();
    }

    /** Returns the relkind of pg_class. */
    String getKind() {
        return MaterializedViews.isMaterialized(stored) ? "m" : isTable() ? "r" : isIndex() ? "i" : "v";
    }

    boolean isIndex() {
        return stored == null && oid >= MetadataSnapshot.FIRST_OBJECT_ID;
    }

    /**
     * Returns the source of an external table for a session with an empty search path, as pg_dump has, and otherwise null.
     * Such a session sees a partitioned table with this key, so that it dumps the policies and grants, but no rows.
     */
    @Nullable
    String formatDumpedSource(CatalogView catalog) {
        if (!(stored instanceof TableMetadata table) || !table.isExternal() || !DumpedDefinitions.isDumping(catalog)) {
            return null;
        }
        ExternalDefinition definition = ExternalDefinition.of(table);
        return "EXTERNAL " + (definition.isEnabled(ExternalDefinition.HAS_DECLARED_COLUMNS) ? "DECLARED" : "INFERRED")
                + " (" + ExternalClauses.formatClauses(definition).strip() + ")";
    }

    /** Also true for a materialized view. */
    boolean isTable() {
        return stored instanceof TableMetadata;
    }

    RowSecurity getRowSecurity() {
        return stored == null ? RowSecurity.DISABLED : RowSecurity.readFrom(stored);
    }

    TableStatistics getStatistics() {
        return stored instanceof TableMetadata table ? table.getStatistics() : new TableStatistics(0, 0, 0, Map.of());
    }

    /** A compressed size shows whether a written value repeats a part of a hidden one, so such a table has a nominal size. */
    long getVisibleSizeBytes(CatalogView catalog) {
        List<Integer> columnIds = columns.stream().map(Column::id).toList();
        return stored instanceof TableMetadata table
                        && !catalog.getViewers()
                                .allMatch(roleId ->
                                        ColumnGrant.canReadAllValues(catalog.getSnapshot(), roleId, table, columnIds))
                        && HiddenRows.hasRestrictedWriter(catalog.getSnapshot(), table)
                        && !catalog.getViewers().haveRole(Role.MONITOR.id())
                ? getStatistics().rowCount() * columns.size() * Long.BYTES
                : getStatistics().sizeBytes();
    }

    /** Returns the query of a view as the session of catalog would write it, and null for a table. */
    public @Nullable String formatViewQuery(CatalogView catalog) {
        ViewMetadata view = MaterializedViews.findQuery(catalog.getSnapshot().getObjects(), stored);
        return view == null
                ? null
                : createPrinter(catalog, view).formatQuery(false).formatMarkedText("view");
    }

    /** Like formatViewQuery, with the view's column names and the final semicolon that pg_dump expects. */
    @Nullable
    String formatViewStatement(CatalogView catalog) {
        ViewMetadata view = MaterializedViews.findQuery(catalog.getSnapshot().getObjects(), stored);
        return view == null
                ? null
                : DumpedDefinitions.getText(
                                catalog,
                                createPrinter(catalog, view).formatQuery(true),
                                "view",
                                schema.name() + "." + name)
                        + ";";
    }

    static ViewPrinter createPrinter(CatalogView catalog, ViewMetadata view) {
        return new ViewPrinter(
                createPrintingContext(catalog),
                relation -> catalog.isVisible(of(catalog.getSnapshot(), relation)),
                view);
    }

    static AnalysisContext createPrintingContext(CatalogView catalog) {
        Map<List<String>, Optional<VirtualTable>> virtualTables = new HashMap<>();
        return new AnalysisContext(
                catalog.getSnapshot(),
                catalog.getEffectiveSearchPath(),
                catalog.getRole().name(),
                (schemaName, tableName) -> virtualTables
                        .computeIfAbsent(
                                List.of(schemaName, tableName),
                                _ -> Optional.ofNullable(catalog.findTable(schemaName, tableName)))
                        .orElse(null),
                new EvaluationContext(
                        catalog.getEnvironment().settings().getZone(),
                        ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
                        0,
                        catalog),
                Parameters.NONE,
                new ColumnAllocator());
    }

    Stream<Attribute> streamAttributes() {
        return columns.stream().map(column -> new Attribute(this, column, false));
    }

    /** Includes the dropped columns. */
    int getAttributeCount() {
        return stored instanceof TableMetadata table ? table.getNextColumnId() - 1 : columns.size();
    }

    /** pg_dump requires consecutive column numbers in pg_attribute. */
    Stream<Attribute> streamDroppedAttributes() {
        if (getAttributeCount() == columns.size()) {
            return Stream.empty();
        }
        Set<Integer> columnIds = columns.stream().map(Column::id).collect(Collectors.toSet());
        return IntStream.rangeClosed(1, getAttributeCount())
                .filter(columnId -> !columnIds.contains(columnId))
                .mapToObj(columnId -> new Attribute(
                        this,
                        new Column(columnId, "........pg.dropped." + columnId + "........", DataType.INTEGER, false),
                        true));
    }
}
