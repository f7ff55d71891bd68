package io.nyala.catalog.recovery;

import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.protocol.FileSearch;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.NodeIdentity;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;

/**
 * Whether the workers still have the data files that a worker's metadata has added to a restored backup. A worker that was
 * stopped long before the restore names files that the others have deleted since, and that the backup never had.
 *
 * @param searchedWorkers the processes that were asked
 * @param tableNames the tables of laterState that have one of the missingCount files
 */
record LaterStateCheck(
        MetadataState laterState, List<NodeIdentity> searchedWorkers, int missingCount, List<String> tableNames) {
    private static final int MAX_NAMED_TABLE_COUNT = 10;

    /** Asks the members of each file's replica set, and then every worker, since a repair may have moved the file. */
    static CompletableFuture<LaterStateCheck> searchFiles(
            MetadataState restoredState,
            MetadataState laterState,
            List<WorkerRegistry.Worker> workers,
            Executor executor) {
        Long2IntMap setIdsByMissingId = new Long2IntOpenHashMap();
        CompletableFuture<Void> search = CompletableFuture.runAsync(
                () -> {
                    laterState.getTables().forEach(table -> setIdsByMissingId.putAll(mapStoredFiles(table)));
                    restoredState
                            .getTables()
                            .forEach(table -> mapStoredFiles(table).keySet().forEach(setIdsByMissingId::remove));
                },
                executor);
        for (WorkerRegistry.Worker worker : workers) {
            search = search.thenComposeAsync(
                    _ -> removeStoredFiles(
                            worker, setIdsByMissingId, findSetIds(laterState, worker.getName())::contains, executor),
                    executor);
        }
        for (WorkerRegistry.Worker worker : workers) {
            search = search.thenComposeAsync(
                    _ -> removeStoredFiles(worker, setIdsByMissingId, _ -> true, executor), executor);
        }
        return search.thenApplyAsync(
                _ -> new LaterStateCheck(
                        laterState,
                        listIdentities(workers),
                        setIdsByMissingId.size(),
                        laterState
                                .getTables()
                                .filter(table -> mapStoredFiles(table)
                                        .keySet()
                                        .longStream()
                                        .anyMatch(setIdsByMissingId::containsKey))
                                .map(table -> laterState.getSchemaName(table) + "." + table.getName())
                                .sorted()
                                .toList()),
                executor);
    }

    boolean isCurrent(MetadataState state, List<WorkerRegistry.Worker> workers) {
        return state == laterState && searchedWorkers.equals(listIdentities(workers));
    }

    /** Whether state lacks files, and the operator has given up or erased every worker that had it. */
    boolean isWithdrawn(MetadataState state, Map<String, WorkerReport> reports) {
        return state == laterState
                && missingCount > 0
                && reports.values().stream()
                        .noneMatch(report -> report.getApplied().equals(state.getPosition()));
    }

    RecoveryStatus describeWait(MetadataState restoredState, Map<String, WorkerReport> reports) {
        List<String> holderNames = reports.entrySet().stream()
                .filter(report -> !Histories.containsPosition(
                        restoredState, report.getValue().getApplied()))
                .map(Map.Entry::getKey)
                .toList();
        return RecoveryStatus.newBuilder()
                .setLaterFilesMissing(true)
                .setReason(
                        ("metadata version %d on %s is later than the restored version %d, but no running worker has %d of its"
                                        + " data files, in %d tables, including %s. To restore the backup, stop %2$s, move the directory"
                                        + " metadata away there, and start again. To keep the later version without those files, run"
                                        + " \"nyala recover --accept-missing-files\"")
                                .formatted(
                                        laterState.getVersion(),
                                        String.join(", ", holderNames),
                                        restoredState.getVersion(),
                                        missingCount,
                                        tableNames.size(),
                                        tableNames.stream()
                                                .limit(MAX_NAMED_TABLE_COUNT)
                                                .toList()))
                .build();
    }

    private static CompletableFuture<Void> removeStoredFiles(
            WorkerRegistry.Worker worker, Long2IntMap setIdsByMissingId, IntPredicate setIdFilter, Executor executor) {
        List<Long> fileIds = setIdsByMissingId.long2IntEntrySet().stream()
                .filter(entry -> setIdFilter.test(entry.getIntValue()))
                .map(Long2IntMap.Entry::getLongKey)
                .toList();
        return FileSearch.findMissingFiles(worker.connection(), fileIds)
                .thenAcceptAsync(
                        missingIds -> {
                            LongSet storedIds = new LongOpenHashSet(fileIds);
                            storedIds.removeAll(new LongOpenHashSet(missingIds));
                            storedIds.forEach(setIdsByMissingId::remove);
                        },
                        executor);
    }

    private static IntSet findSetIds(MetadataState state, String workerName) {
        return IntOpenHashSet.toSet(state.getReplicaSets().stream()
                .filter(set -> set.workerNames().contains(workerName))
                .mapToInt(ReplicaSet::id));
    }

    /** Returns the replica set id of each data file and vector file, by its stored id. */
    private static Long2IntMap mapStoredFiles(TableMetadata table) {
        Long2IntMap setIds = new Long2IntOpenHashMap();
        table.streamFiles()
                .filter(file -> !file.isExternal())
                .forEach(file -> setIds.put(file.getContentId(), file.replicaSetId()));
        table.getManifests()
                .forEach(manifest ->
                        manifest.listVectorFiles().forEach(file -> setIds.put(file.fileId(), file.replicaSetId())));
        return setIds;
    }

    private static List<NodeIdentity> listIdentities(List<WorkerRegistry.Worker> workers) {
        return workers.stream().map(WorkerRegistry.Worker::identity).toList();
    }
}
