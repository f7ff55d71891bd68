package io.nyala.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.analyzer.Analyzer;
import io.nyala.analyzer.context.AnalysisContext;
import io.nyala.analyzer.context.AnalyzedQuery;
import io.nyala.analyzer.context.Parameters;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.function.expression.Expression;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.bounds.BoundsCollector;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.state.Snapshots;
import io.nyala.metadata.statistics.ColumnStatistics;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.optimizer.planner.QueryPlanner;
import io.nyala.parser.SqlParser;
import io.nyala.plan.ColumnAllocator;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanCodec;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanPrinter;
import io.nyala.plan.routing.KeyRange;
import io.nyala.vector.Batch;
import io.nyala.vector.ValueBounds;
import io.nyala.vector.type.DataType;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/** Plans SQL against tables that have manifests and statistics but no data. Every plan is validated, and encoded and decoded. */
final class PlannerFixture {
    static final LocalDate FIRST_DAY = LocalDate.of(2026, 1, 1);
    private static final EvaluationContext CONTEXT =
            new EvaluationContext(ZoneOffset.UTC, 0, 0, SessionFunctions.UNAVAILABLE);
    private static final int PUBLIC_SCHEMA_ID = 2200;
    private static final int OWNER_ID = 10;
    private static final MetadataSnapshot SNAPSHOT = createSnapshot(FeatureLevel.SUPPORTED);

    private PlannerFixture() {}

    static String explainQuery(String sql, OptionalRule... disabledRules) {
        return formatPlan(planQuery(sql, 4, Set.of(disabledRules)));
    }

    static String formatPlan(PlannedQuery query) {
        return String.join("\n", PlanPrinter.formatPlan(query.plan(), PlanPrinter.Annotations.NONE)) + "\n";
    }

    static PlannedQuery planQuery(String sql) {
        return planQuery(sql, 4, Set.of());
    }

    static PlannedQuery planQuery(String sql, int workerCount, Set<OptionalRule> disabledRules) {
        ColumnAllocator allocator = new ColumnAllocator();
        AnalyzedQuery analyzed = analyzeQuery(sql, allocator);
        PlannedQuery planned =
                planRoot(analyzed.root(), analyzed.getResultColumns(), allocator, workerCount, disabledRules);
        assertThat(planned.plan().getRootFragment().root().getOutputColumns()).isEqualTo(analyzed.getResultColumns());
        return planned;
    }

    static AnalyzedQuery analyzeQuery(String sql, ColumnAllocator allocator) {
        String userName = SNAPSHOT.findRole(OWNER_ID).orElseThrow().name();
        AnalysisContext context = new AnalysisContext(
                SNAPSHOT, List.of("public"), userName, (_, _) -> null, CONTEXT, Parameters.NONE, allocator);
        return new Analyzer(context).analyzeQuery(SqlParser.parseQuery(sql));
    }

    static PlanningContext createContext(ColumnAllocator allocator, int workerCount, Set<OptionalRule> disabledRules) {
        return new PlanningContext(SNAPSHOT, CONTEXT, allocator, workerCount, 2L << 30, disabledRules);
    }

    static PlannedQuery planRoot(
            PlanNode root,
            List<Expression.Column> resultColumns,
            ColumnAllocator allocator,
            int workerCount,
            Set<OptionalRule> disabledRules) {
        PlannedQuery planned =
                QueryPlanner.planQuery(root, resultColumns, createContext(allocator, workerCount, disabledRules));
        for (Fragment fragment : planned.plan().fragments()) {
            assertThat(PlanCodec.decodeFragment(PlanCodec.encodeFragment(fragment))
                            .withRouting(fragment.routing()))
                    .isEqualTo(fragment);
        }
        return planned;
    }

    private static MetadataSnapshot createSnapshot(int featureLevel) {
        List<Change> changes = new ArrayList<>();
        addTable(
                changes,
                "shipments",
                100_000_000,
                100,
                1,
                "id:100000000 customer_id:1000000 depot_id:1000 weight:5000 status:5");
        addTable(changes, "events", 400_000_000, 100, 1, "shipment_id:100000000 depot_id:1000 delay:600 kind:8");
        addTable(changes, "readings", 1_000_000_000, 500, 200, "sensor_id:50000 temperature:100");
        addTable(changes, "customers", 1_000_000, 0, 0, "id:1000000 segment:5 region_id:20");
        addTable(changes, "depots", 1000, 0, 0, "id:1000 region_id:20 capacity:100");
        addTable(changes, "regions", 20, 0, 0, "id:20 zone:4");
        addTableWithBounds(changes, "parcels", true);
        addTableWithBounds(changes, "old_parcels", false);
        addTableWithKeyRanges(
                changes, "orders", 1000, index -> new KeyRange(index * 100_000L, index * 100_000L + 99_999));
        addTableWithKeyRanges(
                changes, "order_lines", 4000, index -> new KeyRange(index * 25_000L, index * 25_000L + 49_999));
        addTableWithKeyRanges(changes, "order_views", 4000, _ -> new KeyRange(0, 99_999_999));
        addTableWithKeyRanges(changes, "first_order_lines", 4000, _ -> new KeyRange(0, 99_999));
        addTableWithKeyRanges(
                changes, "day_lines", 200, index -> new KeyRange(index * 50_000L, index * 50_000L + 49_999));
        // The last 80 files are those of updates, which are small and span a whole partition of 50 files.
        addTableWithKeyRanges(
                changes,
                "updated_orders",
                180,
                index -> index < 100
                        ? new KeyRange(index * 100_000L, index * 100_000L + 99_999)
                        : new KeyRange(index % 2 * 5_000_000L, index % 2 * 5_000_000L + 4_999_999),
                index -> index < 100 ? 100_000 : 700);
        return Snapshots.createEmpty(featureLevel).withUncommitted(changes);
    }

    /**
     * Adds a table that is partitioned by day if dayCount is positive, and also by gateway if gatewayCount exceeds 1.
     *
     * @param columnList "name:n" for each bigint column, whose values are 1 to n
     */
    private static void addTable(
            List<Change> changes, String name, long rowCount, int dayCount, int gatewayCount, String columnList) {
        int tableId = MetadataSnapshot.FIRST_OBJECT_ID + changes.size();
        List<Column> columns = new ArrayList<>();
        Map<Integer, ColumnStatistics> statistics = new HashMap<>();
        for (String definition : columnList.split(" ", -1)) {
            String[] parts = definition.split(":", -1);
            columns.add(new Column(columns.size() + 1, parts[0], DataType.BIGINT, false));
            long valueCount = Long.parseLong(parts[1]);
            statistics.put(columns.size(), new ColumnStatistics(valueCount, 0, 1L, valueCount));
        }
        ColumnMapping mapping = ColumnMapping.of(columns, List.of());
        List<Column> keys = List.of(
                        new Column(columns.size() + 1, "day", DataType.DATE, false),
                        new Column(columns.size() + 2, "gateway", DataType.BIGINT, false))
                .subList(0, Math.min(gatewayCount, 2));
        int fileCount = Math.max(1, dayCount * gatewayCount);
        List<NewFile> files = new ArrayList<>();
        for (int index = 0; index < fileCount; index++) {
            long gateway = index % Math.max(1, gatewayCount);
            long day = FIRST_DAY.toEpochDay() + index / Math.max(1, gatewayCount);
            long fileRowCount = rowCount / fileCount;
            files.add(new NewFile(
                    FileIds.createFileId(tableId, index),
                    fileRowCount * 20,
                    fileRowCount,
                    0,
                    List.of("worker-1"),
                    mapping,
                    List.<Object>of(day, gateway).subList(0, keys.size())));
        }
        columns.addAll(keys);
        changes.add(new Change.CreateTable(
                tableId,
                PUBLIC_SCHEMA_ID,
                name,
                OWNER_ID,
                columns,
                keys.stream().map(Column::id).toList()));
        changes.add(new Change.AddFiles(tableId, files, WriteStatistics.EMPTY));
        changes.add(new Operation.SetStatistics(tableId, statistics));
    }

    /** Adds fileCount files of 100,000 rows, in which the column id has the range that rangeFinder returns for the file. */
    private static void addTableWithKeyRanges(
            List<Change> changes, String name, int fileCount, IntFunction<KeyRange> rangeFinder) {
        addTableWithKeyRanges(changes, name, fileCount, rangeFinder, _ -> 100_000);
    }

    private static void addTableWithKeyRanges(
            List<Change> changes,
            String name,
            int fileCount,
            IntFunction<KeyRange> rangeFinder,
            IntUnaryOperator rowCountFinder) {
        int tableId = MetadataSnapshot.FIRST_OBJECT_ID + changes.size();
        List<Column> columns =
                List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "kind", DataType.BIGINT, false));
        ColumnMapping mapping = ColumnMapping.of(columns, List.of());
        List<NewFile> files = new ArrayList<>();
        for (int index = 0; index < fileCount; index++) {
            KeyRange range = rangeFinder.apply(index);
            BoundsCollector bounds = new BoundsCollector(columns, List.of(1));
            bounds.addBounds(0, ValueBounds.ofRange(range.minimum(), range.maximum(), false));
            files.add(new NewFile(
                    FileIds.createFileId(tableId, index),
                    20L * rowCountFinder.applyAsInt(index),
                    rowCountFinder.applyAsInt(index),
                    0,
                    List.of("worker-1"),
                    mapping,
                    List.of(),
                    bounds.build()));
        }
        long maxId = rangeFinder.apply(fileCount - 1).maximum();
        changes.add(new Change.CreateTable(tableId, PUBLIC_SCHEMA_ID, name, OWNER_ID, columns, List.of()));
        changes.add(new Change.AddFiles(tableId, files, WriteStatistics.EMPTY));
        changes.add(new Operation.SetStatistics(
                tableId,
                Map.of(1, new ColumnStatistics(maxId + 1, 0, 0L, maxId), 2, new ColumnStatistics(50, 0, 1L, 50L))));
    }

    /**
     * Adds 5,000 files of 100 rows. File n has the ids from 100 n, the hour n after FIRST_DAY, codes that start with "parcel-n-"
     * in four digits, and a weight from 1 to 50, or NULL in file 7. No file has the column note.
     */
    private static void addTableWithBounds(List<Change> changes, String name, boolean isExact) {
        int tableId = MetadataSnapshot.FIRST_OBJECT_ID + changes.size();
        List<Column> columns = List.of(
                new Column(1, "id", DataType.BIGINT, false),
                new Column(2, "at", DataType.TIMESTAMPTZ, false),
                new Column(3, "code", DataType.TEXT, false),
                new Column(4, "weight", DataType.DOUBLE, false),
                new Column(5, "note", DataType.TEXT, false));
        ColumnMapping mapping = ColumnMapping.of(columns.subList(0, 4), List.of());
        List<NewFile> files = new ArrayList<>();
        for (int index = 0; index < 5000; index++) {
            long micros = (FIRST_DAY.toEpochDay() * 24 + index) * 3_600_000_000L;
            BoundsCollector bounds = new BoundsCollector(columns.subList(0, 4), List.of(1, 2, 3, 4));
            bounds.addBatch(Batch.fromRows(
                    columns.stream().limit(4).map(Column::type).toList(),
                    List.of(
                            Arrays.asList(
                                    100L * index, micros, "parcel-%04d-a".formatted(index), index == 7 ? null : 1.0),
                            Arrays.asList(
                                    100L * index + 99,
                                    micros + 3_599_000_000L,
                                    "parcel-%04d-z".formatted(index),
                                    50.0))));
            if (!isExact) {
                bounds.addBounds(0, ValueBounds.ofValue(100L * index));
            }
            files.add(new NewFile(
                    FileIds.createFileId(tableId, index),
                    2000,
                    100,
                    0,
                    List.of("worker-1"),
                    mapping,
                    List.of(),
                    bounds.build()));
        }
        changes.add(new Change.CreateTable(tableId, PUBLIC_SCHEMA_ID, name, OWNER_ID, columns, List.of()));
        changes.add(new Change.AddFiles(tableId, files, WriteStatistics.EMPTY));
    }
}
