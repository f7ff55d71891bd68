package io.nyala.coordinator.system;

import io.nyala.coordinator.derived.AutomaticRollups;
import io.nyala.coordinator.derived.RollupQuery;
import io.nyala.function.datetime.ZoneNames;
import io.nyala.function.text.SqlQuoting;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.Relation;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.PrimaryKey;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A primary key, an index or a rollup, all of which pg_catalog lists as indexes. pg_dump copies the definition of an index
 * without reading it, which is how it dumps a rollup.
 *
 * @param object null for a primary key
 */
record CatalogIndex(TableMetadata table, @Nullable CatalogObject object) {
    static final int ACCESS_METHOD_OID = 403;

    /** The index of a primary key has the OID of its table plus this. */
    static final int KEY_OID_OFFSET = 1 << 30;

    static Stream<CatalogIndex> streamIndexes(MetadataSnapshot snapshot, @Nullable Relation relation) {
        if (!(relation instanceof TableMetadata table) || !CatalogView.isUserRelation(table)) {
            return Stream.empty();
        }
        return Stream.concat(
                Stream.of(new CatalogIndex(table, null))
                        .filter(_ -> PrimaryKey.of(table).isDefined()),
                snapshot.getObjects().listChildren(table.getId()).stream()
                        .filter(object -> object.kind() == ObjectKind.INDEX
                                || (object.kind() == ObjectKind.ROLLUP && !AutomaticRollups.isAutomatic(object)))
                        .map(object -> new CatalogIndex(table, object)));
    }

    static Stream<CatalogIndex> streamIndexes(MetadataSnapshot snapshot) {
        return snapshot.getTables().flatMap(table -> streamIndexes(snapshot, table));
    }

    static boolean hasIndex(CatalogView catalog, CatalogRelation relation) {
        return streamIndexes(catalog.getSnapshot(), relation.stored()).findAny().isPresent();
    }

    static Optional<CatalogIndex> findIndex(MetadataSnapshot snapshot, long oid) {
        int tableId = snapshot.getObjects()
                .findObject((int) oid)
                .map(CatalogObject::parentId)
                .orElse((int) oid - KEY_OID_OFFSET);
        return streamIndexes(snapshot, snapshot.findRelation(tableId).orElse(null))
                .filter(index -> index.getOid() == (int) oid)
                .findFirst();
    }

    /** Returns the indexes that restrictions may allow, on a system table that has their OIDs in oidColumn. */
    static Stream<CatalogRelation> streamRelations(
            CatalogView catalog, ScanRestrictions restrictions, String oidColumn) {
        MetadataSnapshot snapshot = catalog.getSnapshot();
        return !restrictions.getTest("relkind").test("i")
                ? Stream.empty()
                : restrictions
                        .findOnlyValue(oidColumn)
                        .map(oid -> findIndex(snapshot, (Long) oid).stream())
                        .orElseGet(() -> streamIndexes(snapshot))
                        .map(index -> index.toRelation(snapshot));
    }

    static SystemTable<CatalogIndex> defineIndex() {
        return SystemTable.ofRelations(
                        "pg_index",
                        0.2,
                        (catalog, restrictions) -> catalog.streamRelations(restrictions, "indrelid", "")
                                .flatMap(relation -> streamIndexes(catalog.getSnapshot(), relation.stored())))
                .addColumns("indexrelid oid", CatalogIndex::getOid)
                .addColumns("indrelid oid", index -> index.table.getId())
                .addColumns(
                        "indnatts indnkeyatts int2",
                        index -> index.listColumnIds().size())
                .addColumns(
                        "indkey int2vector",
                        index -> index.listColumnIds().stream()
                                .map(Integer::longValue)
                                .toList())
                .addColumns("indoption int2vector", CatalogIndex::listZeros)
                .addColumns("indisunique bool", CatalogIndex::isPrimaryKey)
                .addConstants("indnullsnotdistinct bool", false)
                .addColumns("indisprimary bool", CatalogIndex::isPrimaryKey)
                .addConstants("indisexclusion bool", false)
                .addConstants("indimmediate bool", true)
                .addConstants("indisclustered bool", false)
                .addLookups("indisvalid bool", (catalog, index) -> index.isValid(catalog))
                .addConstants("indisready indislive bool", true)
                .addConstants("indisreplident bool", false)
                .addColumns("indcollation indclass oidvector", CatalogIndex::listZeros)
                .addLookups("indexprs text", (catalog, index) -> index.formatRollupQuery(catalog))
                .addNulls("indpred text");
    }

    static SystemTable<CatalogIndex> defineIndexesView() {
        return SystemTable.ofRelations("pg_indexes", 0.2, (catalog, _) -> streamIndexes(catalog.getSnapshot()))
                .addLookups(
                        "schemaname name",
                        (catalog, index) -> catalog.getSnapshot().getSchemaName(index.table))
                .addColumns("tablename name", index -> index.table.getName())
                .addColumns("indexname name", CatalogIndex::getName)
                .addNulls("tablespace name")
                .addLookups("indexdef text", (catalog, index) -> index.formatStatements(catalog));
    }

    CatalogRelation toRelation(MetadataSnapshot snapshot) {
        return new CatalogRelation(
                getOid(),
                snapshot.findSchema(table.getSchemaId()).orElseThrow(),
                getName(),
                table.getOwnerId(),
                listColumns(),
                null);
    }

    /** Numbers the columns from 1. As in PostgreSQL, an expression is named expr. */
    private List<Column> listColumns() {
        List<Column> columns = new ArrayList<>();
        for (int columnId : listColumnIds()) {
            Column stored = table.findColumn(columnId).orElseGet(() -> new Column(0, "expr", DataType.TEXT, false));
            columns.add(new Column(columns.size() + 1, stored.name(), stored.type(), false));
        }
        return columns;
    }

    /** Returns what recreates this index in any session. */
    String formatStatements(CatalogView catalog) {
        RollupQuery query = findRollupQuery();
        return query == null
                ? formatDescription(catalog, 0)
                : "SET TimeZone = %s; CREATE ROLLUP %s AS %s; RESET TimeZone"
                        .formatted(
                                SqlQuoting.quoteLiteral(ZoneNames.formatZone(query.zone())),
                                SqlQuoting.quoteIdentifier(getName()),
                                formatRollupQuery(catalog));
    }

    /** Returns the column with columnNumber, counted from 1, or for 0 the definition as psql shows it. */
    String formatDescription(CatalogView catalog, long columnNumber) {
        String rollupQuery = formatRollupQuery(catalog);
        List<String> columns = rollupQuery != null
                ? List.of(rollupQuery)
                : listColumnIds().stream()
                        .map(columnId -> SqlQuoting.quoteIdentifier(
                                table.findColumn(columnId).orElseThrow().name()))
                        .toList();
        if (columnNumber != 0) {
            return columnNumber > 0 && columnNumber <= columns.size() ? columns.get((int) columnNumber - 1) : "";
        }
        return "CREATE %sINDEX %s ON %s.%s USING %s (%s)"
                .formatted(
                        isPrimaryKey() ? "UNIQUE " : "",
                        SqlQuoting.quoteIdentifier(getName()),
                        SqlQuoting.quoteIdentifier(catalog.getSnapshot().getSchemaName(table)),
                        SqlQuoting.quoteIdentifier(table.getName()),
                        rollupQuery == null ? "btree" : "rollup",
                        String.join(", ", columns));
    }

    private boolean isPrimaryKey() {
        return object == null;
    }

    private int getOid() {
        return object == null ? table.getId() + KEY_OID_OFFSET : object.id();
    }

    private String getName() {
        return object == null ? PrimaryKey.of(table).name() : object.name();
    }

    /** A rollup has one column 0, like an index on an expression. */
    private List<Integer> listColumnIds() {
        return object == null
                ? PrimaryKey.of(table).columnIds()
                : object.kind() == ObjectKind.ROLLUP ? List.of(0) : object.columnIds();
    }

    private List<Long> listZeros() {
        return Collections.nCopies(listColumnIds().size(), 0L);
    }

    /** pg_dump omits an invalid index, such as a rollup whose second table has been dropped. */
    private boolean isValid(CatalogView catalog) {
        return object == null
                || object.kind() != ObjectKind.ROLLUP
                || catalog.getEnvironment()
                                .derivedData()
                                .getRollups()
                                .deriveRollup(catalog.getSnapshot(), object)
                                .rollup()
                        != null;
    }

    private @Nullable RollupQuery findRollupQuery() {
        return object != null && object.kind() == ObjectKind.ROLLUP
                ? RollupQuery.decodeQuery(object.definition())
                : null;
    }

    private @Nullable String formatRollupQuery(CatalogView catalog) {
        RollupQuery query = findRollupQuery();
        return query == null
                ? null
                : DumpedDefinitions.getText(
                        catalog,
                        CatalogRelation.createPrinter(catalog, query.toView(table))
                                .formatQuery(false),
                        "rollup",
                        getName());
    }
}
