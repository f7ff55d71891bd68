package io.nyala.testing.simulation.metadata;

import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.metadata.worker.WorkerMetadataService;
import io.nyala.storage.deletion.SimulatedFileDeleter;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Clients that append, compact, abort and read rows of one table, with one data file per row, and the checks of what
 * they observe. The checks use only the rows and the files, never the product's own comparison of histories.
 */
final class RecoveryWorkload implements AutoCloseable {
    static final int TABLE_ID = MetadataSnapshot.FIRST_OBJECT_ID;
    static final Change CREATE_TABLE = new Change.CreateTable(
            TABLE_ID,
            Schema.PUBLIC_ID,
            "events",
            Role.ADMINISTRATOR_ID,
            List.of(new Column(1, "value", DataType.INTEGER, false), new Column(2, "id", DataType.BIGINT, false)),
            List.of(2));

    /** In memory, since a large run creates millions of files. */
    private static final Path TEMPORARY_ROOT = Path.of("/dev/shm");

    final List<String> violations = new ArrayList<>();

    /** The rows of acknowledged commits, with or without sync, which every later read must see. */
    final Set<Long> visibleRows = new TreeSet<>();

    /** The rows that a query has returned, which must be there in the end. */
    final Set<Long> observedRows = new TreeSet<>();

    final Set<String> removedNames = new TreeSet<>();

    private final MetadataCluster cluster;
    private final Path root;
    private final Set<Long> refusedRows = new TreeSet<>();
    private final Map<String, LocalReplicas> directories = new TreeMap<>();
    private final Map<String, Set<Long>> appliedRows = new HashMap<>();
    private long nextRow;

    RecoveryWorkload(MetadataCluster cluster) {
        this.cluster = cluster;
        try {
            root = Files.createTempDirectory(TEMPORARY_ROOT, "nyala-simulation");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        cluster.getWorkerNames().forEach(this::attachWorker);
    }

    static Set<Long> listRows(MetadataSnapshot snapshot) {
        return listFiles(snapshot).stream()
                .map(RecoveryWorkload::getRow)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    static NewFile createFile(long writeId, long row, List<String> workerNames) {
        return new NewFile(
                FileIds.createFileId(writeId, 0),
                1,
                1,
                0,
                workerNames,
                new ColumnMapping(Map.of(1, "value")),
                List.of(row));
    }

    /** Call after each start of the worker. Its data files survive every fault, so only a deletion can lose one. */
    void attachWorker(String name) {
        WorkerMetadataService service = cluster.getService(name);
        directories.computeIfAbsent(
                name, _ -> new LocalReplicas(DiskSet.openDisks(name, List.of(root.resolve(name)), 0)));
        SimulatedFileDeleter.start(
                cluster.network.getProcess(name),
                cluster.membership.getClient(name),
                service,
                directories.get(name),
                cluster.rules.contains(FenceRule.PURGE_WAITS_FOR_WITNESSES));
        appliedRows.put(name, listRows(service.getSnapshot()));
        service.addSnapshotListener(snapshot -> {
            Set<Long> rows = listRows(snapshot);
            Set<Long> keptRows = new TreeSet<>(rows);
            cluster.getDisk(name).archivedStates.stream()
                    .flatMap(state -> listRows(state).stream())
                    .filter(row -> !visibleRows.contains(row) && !observedRows.contains(row))
                    .forEach(keptRows::add);
            checkRows(name + " discarded its own", keptRows, appliedRows.put(name, rows));
        });
    }

    CompletableFuture<CommitResult> startAppend(String workerName, boolean sync) {
        WorkerMetadataService service = cluster.getService(workerName);
        return service.submitWriteStart(sync, false, MetadataService.TIMEOUT)
                .thenCompose(writeId -> commitRow(service, writeId, sync));
    }

    /** Stores a new row under the open write writeId, and commits it. */
    CompletableFuture<CommitResult> commitRow(WorkerMetadataService service, long writeId, boolean sync) {
        long row = nextRow++;
        Change change = new Change.AddFiles(TABLE_ID, List.of(storeFile(writeId, row)), WriteStatistics.EMPTY);
        return service.submitCommit(List.of(change), List.of(writeId), sync, MetadataService.TIMEOUT)
                .whenComplete((_, error) -> {
                    if (error == null) {
                        visibleRows.add(row);
                    } else if (NyalaException.from(error).getSqlState() == SqlState.CANNOT_CONNECT_NOW) {
                        refusedRows.add(row);
                    }
                });
    }

    /** Replaces a random file, which is deleted after the grace period. */
    void startCompaction(String workerName) {
        List<DataFile> files = listFiles(cluster.getService(workerName).getSnapshot());
        if (!files.isEmpty()) {
            DataFile replaced = cluster.simulator.chooseElement(files);
            WorkerMetadataService service = cluster.getService(workerName);
            service.submitWriteStart(false, false, MetadataService.TIMEOUT)
                    .thenCompose(writeId -> service.submitCommit(
                            List.of(new Change.ReplaceFiles(
                                    TABLE_ID,
                                    List.of(replaced.fileId()),
                                    List.of(storeFile(writeId, getRow(replaced))))),
                            List.of(writeId),
                            false,
                            MetadataService.TIMEOUT));
        }
    }

    void startAbortedWrite(String workerName) {
        WorkerMetadataService service = cluster.getService(workerName);
        service.submitWriteStart(true, false, MetadataService.TIMEOUT).thenAccept(writeId -> {
            storeFile(writeId, nextRow++);
            service.abortWrite(writeId);
        });
    }

    CompletableFuture<MetadataSnapshot> startRead(String workerName) {
        Set<Long> requiredRows = Set.copyOf(visibleRows);
        return cluster.getService(workerName).getFencedSnapshot(0, false).whenComplete((snapshot, error) -> {
            if (error == null) {
                checkSnapshot(workerName, snapshot, requiredRows);
                observedRows.addAll(listRows(snapshot));
            }
        });
    }

    void checkSnapshot(String workerName, MetadataSnapshot snapshot, Set<Long> requiredRows) {
        Set<Long> rows = listRows(snapshot);
        checkRows(
                workerName + " read version " + snapshot.getVersion() + " without the acknowledged",
                rows,
                requiredRows);
        if (rows.stream().anyMatch(row -> refusedRows.contains(row) || row >= nextRow)) {
            violations.add(workerName + " read refused or foreign rows among " + rows);
        }
    }

    /** Call with the final snapshot of workerName. */
    void checkObservedRows(String workerName, MetadataSnapshot snapshot) {
        checkRows(workerName + " has lost the observed", listRows(snapshot), observedRows);
    }

    /** Checks that workerName has each file that snapshot assigns to it. */
    void checkFiles(String workerName, MetadataSnapshot snapshot) {
        for (DataFile file : listFiles(snapshot)) {
            if (snapshot.getReplicaSet(file.replicaSetId()).workerNames().contains(workerName)
                    && !Files.exists(directories.get(workerName).getPath(file.fileId()))) {
                violations.add(workerName + " deleted the file of row " + getRow(file));
            }
        }
    }

    @Override
    public void close() {
        FileTrees.deleteTree(root);
    }

    /** Stores the file on up to three running workers, whatever their metadata version is. */
    private NewFile storeFile(long writeId, long row) {
        List<String> names = cluster.getWorkerNames().stream()
                .filter(name -> cluster.network.getProcess(name).isRunning()
                        && cluster.getService(name).getSnapshot().getLineage().getClusterId() == cluster.clusterId
                        && !removedNames.contains(name)
                        && !cluster.getService(name).getHaltReason().isDone())
                .limit(3)
                .toList();
        NewFile file = createFile(writeId, row, names);
        try {
            for (String name : names) {
                LocalReplicas directory = directories.get(name);
                directory.installFile(file.fileId(), Files.createFile(directory.createTemporaryPath()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return file;
    }

    private void checkRows(String description, Set<Long> rows, Set<Long> requiredRows) {
        if (!rows.containsAll(requiredRows)) {
            violations.add("at %d ms %s rows %s"
                    .formatted(
                            cluster.simulator.getNanos() / 1_000_000,
                            description,
                            requiredRows.stream()
                                    .filter(row -> !rows.contains(row))
                                    .sorted()
                                    .toList()));
        }
    }

    private static List<DataFile> listFiles(MetadataSnapshot snapshot) {
        return snapshot.findTable(TABLE_ID)
                .map(table -> table.findFiles(Map.of()))
                .orElse(List.of());
    }

    private static long getRow(DataFile file) {
        return (Long) file.partitionValues().getFirst();
    }
}
