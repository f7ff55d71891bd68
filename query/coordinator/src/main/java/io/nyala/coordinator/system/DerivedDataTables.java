package io.nyala.coordinator.system;

import io.nyala.common.Futures;
import io.nyala.coordinator.derived.AutomaticRollups;
import io.nyala.coordinator.derived.RollupCatalog;
import io.nyala.coordinator.derived.RollupQuery;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.Rollup;
import io.nyala.runtime.proto.DerivedStatus;
import io.nyala.runtime.proto.DerivedStatusResponse;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** system.rollups and system.indexes. They list those of the tables of which the role may read every row. */
final class DerivedDataTables {
    private record Row(CatalogObject object, TableMetadata table, DerivedStatus status) {
        String formatColumns(UnaryOperator<String> formatter) {
            return object.columnIds().stream()
                    .flatMap(id -> table.getColumns().stream().filter(column -> column.id() == id))
                    .map(column -> formatter.apply(column.name()))
                    .collect(Collectors.joining(", "));
        }

        boolean isAutomatic() {
            return AutomaticRollups.isAutomatic(object);
        }

        /** An automatic rollup can have constants from the queries of other roles. */
        boolean isPublicTo(CatalogView catalog) {
            return !isAutomatic() || catalog.getViewers().areSuperusers();
        }
    }

    private DerivedDataTables() {}

    static List<SystemTable<?>> defineTables() {
        return List.of(
                defineTable("rollups", "rollup_name", ObjectKind.ROLLUP)
                        .addColumns(
                                "rows_per_group float8",
                                row -> divideCounts(row.status.getSourceRowCount(), row.status.getStoredRowCount()))
                        .addLookups("definition text", DerivedDataTables::formatDefinition)
                        .addColumns(
                                "time_zone text",
                                row -> row.isAutomatic()
                                        ? null
                                        : RollupQuery.decodeQuery(row.object.definition())
                                                .zone()
                                                .getId())
                        .addColumns("is_automatic bool", Row::isAutomatic),
                defineTable("indexes", "index_name", ObjectKind.INDEX)
                        .addColumns("column_name text", row -> row.formatColumns(name -> name)));
    }

    private static SystemTable<Row> defineTable(String tableName, String nameColumn, ObjectKind kind) {
        return SystemTable.ofSmall(tableName, catalog -> streamRows(catalog, kind))
                .markBlocking()
                .addLookups(
                        "schema_name text",
                        (catalog, row) -> catalog.getSnapshot().getSchemaName(row.table))
                .addColumns("table_name text", row -> row.table.getName())
                .addColumns(nameColumn + " text", row -> row.object.name())
                .addColumns(
                        "coverage float8",
                        row -> divideCounts(row.status.getCoveredFileCount(), row.status.getFileCount()))
                .addColumns("size_bytes int8", row -> row.status.getSizeBytes())
                .addColumns("use_count int8", row -> row.status.getUseCount())
                .addColumns(
                        "last_use_time timestamptz",
                        row -> row.status.getUseCount() == 0 ? null : row.status.getLastUseMicros())
                .addLookups(
                        "error text",
                        (catalog, row) -> row.status.getError().isEmpty() || !row.isPublicTo(catalog)
                                ? null
                                : row.status.getError());
    }

    private static Stream<Row> streamRows(CatalogView catalog, ObjectKind kind) {
        MetadataSnapshot snapshot = catalog.getSnapshot();
        DerivedStatusResponse statuses =
                Futures.awaitResult(catalog.getEnvironment().derivedData().collectStatuses());
        return streamObjects(snapshot, kind, statuses)
                .filter(row -> mayReadAllRows(catalog, row.table.getId()))
                .flatMap(row -> kind == ObjectKind.ROLLUP ? redactRollup(catalog, row) : Stream.of(row));
    }

    /** The status depends on the rows of a second table too, which is unknown if the rollup is invalid in this snapshot. */
    private static Stream<Row> redactRollup(CatalogView catalog, Row row) {
        RollupCatalog.Derivation derivation =
                catalog.getEnvironment().derivedData().getRollups().deriveRollup(catalog.getSnapshot(), row.object);
        Rollup rollup = derivation.rollup();
        if (rollup == null) {
            return Stream.of(new Row(
                    row.object,
                    row.table,
                    DerivedStatus.newBuilder().setError(derivation.error()).build()));
        }
        return rollup.definition().listScans().stream().allMatch(scan -> mayReadAllRows(catalog, (int) scan.tableId()))
                ? Stream.of(row)
                : Stream.empty();
    }

    private static boolean mayReadAllRows(CatalogView catalog, int tableId) {
        return catalog.getViewers()
                .canReadAllRows(catalog.getSnapshot().findTable(tableId).orElseThrow());
    }

    private static @Nullable Double divideCounts(long dividend, long divisor) {
        return divisor == 0 ? null : (double) dividend / divisor;
    }

    private static @Nullable String formatDefinition(CatalogView catalog, Row row) {
        if (!row.isPublicTo(catalog)) {
            return null;
        }
        return row.isAutomatic()
                ? AutomaticRollups.formatDefinition(row.object, catalog.getSnapshot())
                : RollupQuery.decodeQuery(row.object.definition()).text();
    }

    private static Stream<Row> streamObjects(
            MetadataSnapshot snapshot, ObjectKind kind, DerivedStatusResponse statuses) {
        return snapshot.getObjects().getObjectsById().values().stream()
                .filter(object -> object.kind() == kind)
                .map(object -> new Row(
                        object,
                        snapshot.findTable(object.parentId()).orElseThrow(),
                        statuses.getStatusesByObjectIdOrDefault(object.id(), DerivedStatus.getDefaultInstance())));
    }
}
