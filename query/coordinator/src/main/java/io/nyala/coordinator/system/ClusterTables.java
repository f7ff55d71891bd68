package io.nyala.coordinator.system;

import io.nyala.function.EvaluationContext;
import io.nyala.function.text.TextFormat;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.history.ForkHolds;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.RestoredState;
import io.nyala.rpc.NodeAddress;
import io.nyala.runtime.proto.QueryInfo;
import io.nyala.storage.proto.DiskStatus;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of the system schema. Those about data list only the tables that the role may select from. */
final class ClusterTables {
    private static final int VECTOR_FILE_MAPPING_ID = -1;

    private static final NodeAddress UNKNOWN_ADDRESS = new NodeAddress("unknown.invalid", 1);

    private record TablePartition(TableMetadata table, Partition partition) {}

    /** @param table null for a file that only an undo needs */
    private record TableFile(@Nullable TableMetadata table, DataFile file) {}

    private ClusterTables() {}

    static List<SystemTable<?>> defineTables() {
        return List.of(defineNodes(), defineTableTotals(), definePartitions(), defineFiles(), defineQueries());
    }

    /** Returns a table without columns, whose rows are the queries of all workers that satisfy isListed. */
    private static SystemTable<WorkerInfo> defineNodes() {
        return SystemTable.ofSmall("nodes", ClusterTables::streamWorkers)
                .addColumns("name text", WorkerInfo::name)
                .addColumns("state text", worker -> worker.state().name().toLowerCase(Locale.ROOT))
                .addColumns("incarnation int8", worker -> isUnlisted(worker) ? null : worker.incarnation())
                .addColumns(
                        "address text",
                        worker -> isUnlisted(worker) ? null : worker.address().toString())
                .addColumns("rack text", worker -> isUnlisted(worker) ? null : worker.rack())
                .addColumns("load int4", WorkerInfo::load)
                .addLookups(
                        "slowness float8",
                        (catalog, worker) ->
                                catalog.getEnvironment().membership().getView().getSlowness(worker.name()))
                .addColumns("is_slow bool", WorkerInfo::slow)
                .addColumns("is_stopping bool", WorkerInfo::draining)
                .addLookups(
                        "is_witness bool",
                        (catalog, worker) ->
                                catalog.getSnapshot().getWitnessNames().contains(worker.name()))
                .addLookups(
                        "is_coordinator bool",
                        (catalog, worker) -> catalog.getEnvironment()
                                .membership()
                                .getLocalWorker()
                                .name()
                                .equals(worker.name()))
                .addLookups(
                        "lifecycle text",
                        (catalog, worker) -> catalog.getSnapshot()
                                .getWorkerLifecycle(worker.name())
                                .name()
                                .toLowerCase(Locale.ROOT));
    }

    /** Adds the workers that a recovery has gone on without and that no view has kept, so that they can be removed. */
    private static Stream<WorkerInfo> streamWorkers(CatalogView catalog) {
        MembershipView view = catalog.getEnvironment().membership().getView();
        return Stream.concat(
                view.getWorkers().stream(),
                ForkHolds.readFrom(catalog.getSnapshot()).getWorkerNames().stream()
                        .filter(name -> view.findWorker(name) == null)
                        .map(name -> new WorkerInfo(name, 0, UNKNOWN_ADDRESS, "", WorkerState.DEAD, 0, false, false)));
    }

    /** Only a superuser sees the paths of a worker, which errors contain too. Free space shows how well hidden values compress. */
    static SystemTable<DiskStatus> defineDisks() {
        return SystemTable.ofSmall("disks", catalog -> catalog.getEnvironment().fileStore().listDisks().stream())
                .markBlocking()
                .addColumns("node_name text", DiskStatus::getWorkerName)
                .addLookups(
                        "path text", (catalog, disk) -> catalog.getViewers().areSuperusers() ? disk.getPath() : null)
                .addColumns("state text", DiskStatus::getState)
                .addColumns("total_bytes int8", DiskStatus::getTotalBytes)
                .addLookups(
                        "free_bytes int8",
                        (catalog, disk) ->
                                catalog.getViewers().haveRole(Role.MONITOR.id()) ? disk.getFreeBytes() : null)
                .addColumns("replica_count int8", DiskStatus::getReplicaCount)
                .addLookups(
                        "error text",
                        (catalog, disk) -> catalog.getViewers().areSuperusers()
                                        && !disk.getError().isEmpty()
                                ? disk.getError()
                                : null);
    }

    private static boolean isUnlisted(WorkerInfo worker) {
        return worker.address().equals(UNKNOWN_ADDRESS);
    }

    private static SystemTable<TableMetadata> defineTableTotals() {
        return addTableName(SystemTable.ofRelations("tables", 1, ClusterTables::streamTables), table -> table)
                .addLookups("owner text", (catalog, table) -> catalog.getRoleName(table.getOwnerId()))
                .addColumns(
                        "partition_key text[]",
                        table -> table.getPartitionKey().stream()
                                .map(Column::name)
                                .toList())
                .addColumns("file_count int8", table -> table.getStatistics().fileCount())
                .addColumns("row_count int8", table -> table.getStatistics().rowCount())
                .addColumns("size_bytes int8", table -> table.getStatistics().sizeBytes());
    }

    private static SystemTable<TablePartition> definePartitions() {
        SystemTable<TablePartition> partitions = SystemTable.ofRelations(
                "partitions",
                100,
                (catalog, restrictions) -> SystemTable.flatMapLazily(
                        streamTables(catalog, restrictions),
                        table -> Partition.streamPartitions(table)
                                .map(partition -> new TablePartition(table, partition))));
        return addTableName(partitions, TablePartition::table)
                .addLookups(
                        "partition text",
                        (catalog, row) -> formatPartition(
                                catalog, row.table(), row.partition().values()))
                .addColumns("file_count int8", row -> row.partition().fileCount())
                .addColumns("row_count int8", row -> row.partition().rowCount())
                .addColumns("size_bytes int8", row -> row.partition().sizeBytes());
    }

    private static SystemTable<TableFile> defineFiles() {
        SystemTable<TableFile> files = SystemTable.ofRelations(
                "files",
                100,
                (catalog, restrictions) -> Stream.concat(
                        SystemTable.flatMapLazily(
                                streamTablesAndLogs(catalog, restrictions),
                                table -> streamStoredFiles(table.getManifests())
                                        .map(file -> new TableFile(table, file))),
                        streamRetiredFilesOfBackup(catalog)));
        return addTableName(files, TableFile::table)
                .addLookups(
                        "partition text",
                        (catalog, row) -> row.table() == null
                                ? null
                                : formatPartition(
                                        catalog, row.table(), row.file().partitionValues()))
                .addColumns("file_id int8", row -> row.file().getContentId())
                .addColumns("row_count int8", row -> row.file().getLiveRowCount())
                .addColumns("size_bytes int8", row -> row.file().sizeBytes())
                .addLookups(
                        "replica_count int4",
                        (catalog, row) -> row.file().isExternal()
                                ? null
                                : getReplicaNames(catalog, row).size())
                .addLookups(
                        "live_replica_count int4",
                        (catalog, row) ->
                                row.file().isExternal() ? null : LiveReplicas.countReplicas(catalog, row.file()))
                .addLookups("replicas text[]", ClusterTables::getReplicaNames)
                .addColumns(
                        "deleted_row_count int8",
                        row -> row.file().rowCount() - row.file().getLiveRowCount())
                .addColumns(
                        "kind text",
                        row -> row.file().columnMappingId() == VECTOR_FILE_MAPPING_ID ? "deletion vectors" : "data")
                .addColumns("checksum int8", row -> combineChecksums(row.file()));
    }

    /** The low half is the checksum of file, and the high half identifies its deletion vector. */
    private static long combineChecksums(DataFile file) {
        DeletionVector vector = file.deletionVector();
        long vectorChecksum = vector == null ? 0 : vector.file().checksum() ^ vector.offset();
        return vectorChecksum << Integer.SIZE | Integer.toUnsignedLong(file.checksum());
    }

    /**
     * Returns the entries of manifests, and a file without rows for each of their vector files. That has the partition of the
     * first entry that needs it, so dropping the listed partitions in turn discards a lost one.
     */
    private static Stream<DataFile> streamStoredFiles(Collection<Manifest> manifests) {
        Set<Long> vectorFileIds = new HashSet<>();
        return SystemTable.flatMapLazily(
                        manifests.stream(),
                        manifest -> IntStream.range(0, manifest.getFileCount()).mapToObj(manifest::getFile))
                .mapMulti((entry, files) -> {
                    files.accept(entry);
                    DeletionVector vector = entry.deletionVector();
                    if (vector != null && vectorFileIds.add(vector.file().fileId())) {
                        files.accept(new DataFile(
                                vector.file().fileId(),
                                vector.file().sizeBytes(),
                                0,
                                vector.file().checksum(),
                                vector.file().replicaSetId(),
                                VECTOR_FILE_MAPPING_ID,
                                entry.partitionValues()));
                    }
                });
    }

    /** A restore needs its backup until these files are fetched too. They have no table, so only a superuser sees them. */
    private static Stream<TableFile> streamRetiredFilesOfBackup(CatalogView catalog) {
        MetadataSnapshot snapshot = catalog.getSnapshot();
        if (!catalog.getViewers().areSuperusers()
                || snapshot.getReplicaSets().stream().noneMatch(RestoredState::needsBackup)) {
            return Stream.empty();
        }
        return streamStoredFiles(snapshot.getRetiredManifests())
                .filter(file -> RestoredState.needsBackup(snapshot.getReplicaSet(file.replicaSetId())))
                .map(file -> new TableFile(null, file));
    }

    /** Has one column per field of QueryInfo, with durations in milliseconds. */
    private static SystemTable<QueryInfo> defineQueries() {
        SystemTable<QueryInfo> table = SystemTable.ofSmall(
                        "queries", catalog -> catalog.getVisibleQueries().listQueries().stream())
                .markBlocking();
        return MessageColumn.addColumns(table, QueryInfo.getDescriptor());
    }

    private static <T> SystemTable<T> addTableName(
            SystemTable<T> table, Function<T, @Nullable TableMetadata> getTable) {
        return table.addLookups(
                        "schema_name text",
                        (catalog, row) -> Optional.ofNullable(getTable.apply(row))
                                .map(catalog.getSnapshot()::getSchemaName)
                                .orElse(null))
                .addColumns(
                        "table_name text",
                        row -> Optional.ofNullable(getTable.apply(row))
                                .map(TableMetadata::getName)
                                .orElse(null));
    }

    private static Stream<TableMetadata> streamTables(CatalogView catalog, ScanRestrictions restrictions) {
        return streamTablesAndLogs(catalog, restrictions).filter(CatalogView::isUserRelation);
    }

    private static Stream<TableMetadata> streamTablesAndLogs(CatalogView catalog, ScanRestrictions restrictions) {
        MetadataSnapshot snapshot = catalog.getSnapshot();
        return snapshot.getTables()
                .filter(table -> restrictions.getTest("table_name").test(table.getName())
                        && restrictions.getTest("schema_name").test(snapshot.getSchemaName(table)))
                .filter(catalog.getViewers()::canReadAllRows);
    }

    private static String formatPartition(CatalogView catalog, TableMetadata table, List<Object> values) {
        EvaluationContext context =
                new EvaluationContext(catalog.getEnvironment().settings().getZone(), 0, 0, catalog);
        StringJoiner text = new StringJoiner("/");
        for (int index = 0; index < values.size(); index++) {
            Column column = table.getPartitionKey().get(index);
            text.add(column.name() + "="
                    + (values.get(index) == null
                            ? "NULL"
                            : TextFormat.formatValue(column.type(), values.get(index), context)));
        }
        return text.toString();
    }

    private static List<String> getReplicaNames(CatalogView catalog, TableFile row) {
        return catalog.getSnapshot().getReplicaSet(row.file().replicaSetId()).workerNames();
    }
}
