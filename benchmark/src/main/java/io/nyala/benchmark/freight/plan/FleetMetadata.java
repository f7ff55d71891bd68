package io.nyala.benchmark.freight.plan;

import com.google.common.collect.Maps;
import io.nyala.benchmark.freight.data.ColumnSpec;
import io.nyala.benchmark.freight.data.FileGenerator;
import io.nyala.benchmark.freight.data.FileSpec;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.ShipmentUpserts;
import io.nyala.benchmark.freight.data.TableSpec;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.bounds.BoundColumns;
import io.nyala.metadata.bounds.BoundsCollector;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.statistics.ColumnSketch;
import io.nyala.metadata.statistics.StatisticsCollector;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates the metadata that an import of the hot tables would, without writing a file. */
final class FleetMetadata {
    private static final int SAMPLED_ROW_COUNT = 256;
    private static final int UPSERT_FILE_ROW_COUNT = 700;
    /** These keys have too many values for a sample to count them. */
    private static final Set<String> UNSAMPLED_COLUMNS = Set.of("shipment_id", "customer_id");

    private record Inspection(FileAttributes bounds, WriteStatistics statistics) {}

    private FleetMetadata() {}

    /** @param upsertCount the upserts whose files are not compacted yet */
    static MetadataState createState(FreightData data, int workerCount, int upsertCount) {
        MetadataState state =
                MetadataState.INITIAL.withUncommitted(MetadataState.createBootstrapChanges("admin", null));
        int tableId = MetadataState.FIRST_OBJECT_ID;
        for (TableSpec table : data.getHotTables()) {
            state = addTable(
                    state,
                    tableId++,
                    table,
                    workerCount,
                    table.name().equals("shipments") ? listUpsertFiles(data, upsertCount) : List.of());
        }
        return state;
    }

    static String getWorkerName(int workerIndex) {
        return "worker-" + workerIndex;
    }

    /** Each file has the key range of its whole day, and only UPSERT_FILE_ROW_COUNT of its rows. */
    private static List<FileSpec> listUpsertFiles(FreightData data, int upsertCount) {
        return IntStream.range(ShipmentUpserts.FIRST_DAY, FreightData.DAY_COUNT)
                .boxed()
                .flatMap(day -> IntStream.range(0, upsertCount)
                        .mapToObj(index -> new FileSpec(
                                "upsert=" + index,
                                data.shipments.getFirstId(day),
                                data.shipments.getRowCount(day),
                                false)))
                .toList();
    }

    private static MetadataState addTable(
            MetadataState state, int tableId, TableSpec table, int workerCount, List<FileSpec> upsertFiles) {
        List<Column> columns = new ArrayList<>();
        table.getAllColumns()
                .forEach(column -> columns.add(new Column(columns.size() + 1, column.name(), column.type(), false)));
        List<Column> keyColumns = columns.subList(table.columns().size(), columns.size());
        MetadataState emptyState = state.withUncommitted(List.of(new Change.CreateTable(
                tableId,
                Schema.PUBLIC_ID,
                table.name(),
                Role.ADMINISTRATOR_ID,
                columns,
                keyColumns.stream().map(Column::id).toList())));
        List<Integer> boundIds = BoundColumns.chooseColumnIds(emptyState
                .getTables()
                .filter(created -> created.getId() == tableId)
                .findAny()
                .orElseThrow());
        ColumnMapping mapping = ColumnMapping.of(columns, keyColumns);
        List<FileSpec> specs =
                Stream.concat(table.files().get(), upsertFiles.stream()).toList();
        NewFile[] files = new NewFile[specs.size()];
        WriteStatistics statistics = IntStream.range(0, files.length)
                .parallel()
                .mapToObj(index -> {
                    FileSpec file = specs.get(index);
                    int rowCount = index < files.length - upsertFiles.size() ? file.rowCount() : UPSERT_FILE_ROW_COUNT;
                    Inspection inspection = inspectFile(table, columns, boundIds, file, rowCount);
                    files[index] = new NewFile(
                            FileIds.createFileId(tableId, index),
                            20L * rowCount,
                            rowCount,
                            0,
                            FileGenerator.chooseWorkers(table.name() + "/" + file.getRelativePath(), workerCount)
                                    .mapToObj(FleetMetadata::getWorkerName)
                                    .toList(),
                            mapping,
                            table.partitionKey().stream()
                                    .<Object>map(key -> key.values().applyAsLong(file.firstKey()))
                                    .toList(),
                            inspection.bounds);
                    return inspection.statistics;
                })
                .reduce(WriteStatistics.EMPTY, WriteStatistics::mergeStatistics);
        return emptyState.withUncommitted(List.of(
                new Change.AddFiles(tableId, List.of(files), statistics),
                new Operation.SetStatistics(
                        tableId,
                        Map.copyOf(
                                Maps.transformValues(statistics.sketchesByColumnId(), ColumnSketch::toStatistics)))));
    }

    /** Samples the first and the last rows of file, which have the bounds of its ascending columns. */
    private static Inspection inspectFile(
            TableSpec table, List<Column> columns, List<Integer> boundIds, FileSpec file, int storedRowCount) {
        StatisticsCollector statistics = new StatisticsCollector(columns);
        BoundsCollector bounds = new BoundsCollector(columns, boundIds);
        for (int index = 0; index < columns.size(); index++) {
            ColumnSpec column = table.getAllColumns().get(index);
            int rowCount = Math.min(
                    Math.ceilDiv(storedRowCount, 2),
                    UNSAMPLED_COLUMNS.contains(column.name()) ? Integer.MAX_VALUE : SAMPLED_ROW_COUNT);
            for (int firstRow : List.of(0, file.rowCount() - rowCount)) {
                Vector vector = column.generateVector(file.firstKey() + firstRow, rowCount);
                statistics.addVector(index, vector);
                bounds.addVector(index, vector.toFlat());
            }
        }
        return new Inspection(bounds.build(), statistics.build());
    }
}
