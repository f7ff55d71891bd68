package io.nyala.storage;

import io.nyala.common.FileTrees;
import io.nyala.common.MonotonicClock;
import io.nyala.health.FixedMembership;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.protocol.FileSearch;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.storage.config.StorageConfig;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.ReplicaCopier;
import io.nyala.storage.transfer.ReplicaPins;
import io.nyala.storage.transfer.ReplicaServer;
import io.nyala.storage.transfer.RestoreSource;
import io.nyala.vector.type.DataType;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The transfer layer of several workers in one process, over loopback connections, with one shared metadata state, a fake
 * clock and no background loops.
 */
public final class TestWorkers implements AutoCloseable {
    public static final int TABLE_ID = MetadataSnapshot.FIRST_OBJECT_ID;

    /** One run of a worker's process. */
    public record Worker(
            NettyTransport transport,
            ClusterServices services,
            LocalReplicas replicas,
            SuspectReplicas suspects,
            ReplicaPins pins,
            ReplicaCopier copier) {}

    private final Path root;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, Worker> workersByName = new ConcurrentHashMap<>();
    private final Map<String, WorkerInfo> infosByName = new ConcurrentHashMap<>();
    private final AtomicLong nowNanos = new AtomicLong();
    private final Queue<Runnable> commitHooks = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> copyHooks = new ConcurrentLinkedQueue<>();
    private final List<NodeAddress> catalogAddresses = new CopyOnWriteArrayList<>();
    private final List<FileDeletion> deletions = new ArrayList<>();
    private volatile MetadataState state = MetadataState.INITIAL;
    private int tableCount;
    private long lastIncarnation = Long.MAX_VALUE / 2;

    public TestWorkers(Path root, String... workerNames) {
        this(root, FeatureLevel.SUPPORTED, workerNames);
    }

    public TestWorkers(Path root, int featureLevel, String... workerNames) {
        this.root = root;
        commit(MetadataState.createBootstrapChanges("admin", null, featureLevel), List.of());
        commit(new Operation.StartEpoch(1, false));
        createTable("t");
        List.of(workerNames).forEach(this::startWorker);
    }

    /** Returns the id of the new table. */
    public int createTable(String name) {
        int tableId = TABLE_ID + tableCount++;
        List<Column> columns = List.of(new Column(1, "id", DataType.INTEGER, false));
        commit(new Change.CreateTable(tableId, Schema.PUBLIC_ID, name, Role.ADMINISTRATOR_ID, columns, List.of()));
        return tableId;
    }

    public Worker getWorker(String name) {
        return Objects.requireNonNull(workersByName.get(name));
    }

    public WorkerInfo getInfo(String name) {
        return Objects.requireNonNull(infosByName.get(name));
    }

    public MetadataState getState() {
        return state;
    }

    public MonotonicClock getClock() {
        return nowNanos::get;
    }

    public void advanceClock(Duration duration) {
        nowNanos.addAndGet(duration.toNanos());
    }

    public void startWorker(String name) {
        NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback(name));
        transport.setIncarnation(++lastIncarnation);
        infosByName.put(name, WorkerInfo.createAlive(name, lastIncarnation, transport.getLocalAddress(), name));
        ClusterServices services =
                new ClusterServices(transport, new FixedMembership(infosByName, name), new SharedMetadata());
        LocalReplicas replicas = new LocalReplicas(
                DiskSet.openDisks(name, List.of(root.resolve(name)), new StorageConfig(root, root).reservedBytes()));
        SuspectReplicas suspects = new SuspectReplicas();
        ReplicaPins pins = new ReplicaPins(getClock());
        ReplicaCopier copier = new ReplicaCopier(
                new StorageConfig(root, root),
                services,
                replicas,
                suspects,
                pins,
                new RestoreSource(transport, catalogAddresses),
                task -> executor.execute(() -> {
                    Optional.ofNullable(copyHooks.poll()).ifPresent(Runnable::run);
                    task.run();
                }));
        copier.registerHandler();
        FileSearch.registerHandler(transport, replicas::containsFile);
        new ReplicaServer(new StorageConfig(root, root), services, replicas, suspects::addFile)
                .registerHandlers(transport, executor);
        workersByName.put(name, new Worker(transport, services, replicas, suspects, pins, copier));
    }

    /** Makes all workers ask address for the backup directory of a restore. */
    public void addCatalogAddress(NodeAddress address) {
        catalogAddresses.add(address);
    }

    /** Changes the record of a worker in the membership view. */
    public void putInfo(WorkerInfo info) {
        infosByName.put(info.name(), info);
    }

    public void killWorker(String name) {
        WorkerInfo info = getInfo(name);
        infosByName.put(
                name,
                new WorkerInfo(name, info.incarnation(), info.address(), name, WorkerState.DEAD, 0, false, false));
        Objects.requireNonNull(workersByName.remove(name)).transport.close();
    }

    public void restartWithEmptyDisk(String name) {
        killWorker(name);
        FileTrees.deleteTree(root.resolve(name));
        startWorker(name);
    }

    /** Overwrites the replicas of fileId on holderNames with zeros, and keeps their size. */
    public void corruptFile(long fileId, String... holderNames) {
        for (String name : holderNames) {
            Path path = getWorker(name).replicas.getPath(fileId);
            callUnchecked(() -> Files.write(path, new byte[(int) Files.size(path)]));
        }
    }

    /** Runs hook when the next commit arrives through a worker, before that commit is applied. */
    public void addCommitHook(Runnable hook) {
        commitHooks.add(hook);
    }

    /** Runs hook when a worker next starts to copy or verify files. */
    public void addCopyHook(Runnable hook) {
        copyHooks.add(hook);
    }

    /** Ends the grace period of the retired file fileId, and deletes its replicas on the running workers. */
    public void expireFile(long fileId) {
        purgeRetired();
        workersByName
                .values()
                .forEach(worker -> callUnchecked(() -> {
                    worker.replicas.deleteFile(fileId);
                    return fileId;
                }));
    }

    /** Continues from backup as a restored catalog does. */
    public void restoreState(MetadataState backup) {
        state = backup;
        commit(new Operation.StartEpoch(2, true));
    }

    public void commit(Change change) {
        commit(List.of(change), List.of());
    }

    public long beginWrite() {
        long writeId = state.getNextWriteId();
        commit(new Operation.BeginWrite(new NodeIdentity("coordinator", 1)));
        return writeId;
    }

    /** Stores the one file of writeId on holderNames, without committing it. */
    public NewFile storeFile(long writeId, String... holderNames) {
        byte[] content = ("content of write " + writeId).getBytes(StandardCharsets.UTF_8);
        long fileId = FileIds.createFileId(writeId, 0);
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        for (String name : holderNames) {
            LocalReplicas replicas = getWorker(name).replicas;
            callUnchecked(() -> {
                replicas.installFile(fileId, Files.write(replicas.createTemporaryPath(), content));
                return fileId;
            });
        }
        return new NewFile(
                fileId,
                content.length,
                1000,
                (int) checksum.getValue(),
                List.of(holderNames),
                new ColumnMapping(Map.of(1, "id")),
                List.of());
    }

    /** Returns the id of a new, committed file. */
    public long addFile(String... holderNames) {
        long writeId = beginWrite();
        NewFile file = storeFile(writeId, holderNames);
        commit(List.of(new Change.AddFiles(TABLE_ID, List.of(file), WriteStatistics.EMPTY)), List.of(writeId));
        return file.fileId();
    }

    /** Commits fileCount files of sizeBytes each, which are on no disk. */
    public void addAbsentFiles(int fileCount, long sizeBytes, String... holderNames) {
        addAbsentFiles(TABLE_ID, fileCount, sizeBytes, holderNames);
    }

    public void addAbsentFiles(int tableId, int fileCount, long sizeBytes, String... holderNames) {
        long writeId = beginWrite();
        List<NewFile> files = IntStream.range(0, fileCount)
                .mapToObj(sequence -> new NewFile(
                        FileIds.createFileId(writeId, sequence),
                        sizeBytes,
                        1,
                        0,
                        List.of(holderNames),
                        new ColumnMapping(Map.of(1, "id")),
                        List.of()))
                .toList();
        commit(List.of(new Change.AddFiles(tableId, files, WriteStatistics.EMPTY)), List.of(writeId));
    }

    /** Marks one more row of the table's first file as deleted. Returns the id of the vector file, which holderNames have. */
    public long deleteRow(String... holderNames) {
        DataFile file = state.findTable(TABLE_ID)
                .orElseThrow()
                .getManifests()
                .getFirst()
                .getFile(0);
        long writeId = beginWrite();
        NewFile vectorFile = storeFile(writeId, holderNames);
        int deletedRowCount = (int) (file.getPhysicalRowCount() - file.getLiveRowCount() + 1);
        Change.DeleteRows.Entry entry =
                new Change.DeleteRows.Entry(file.fileId(), FileIds.createFileId(writeId, 1), deletedRowCount, 0, 0);
        commit(List.of(new Change.DeleteRows(TABLE_ID, List.of(vectorFile), List.of(entry))), List.of(writeId));
        return vectorFile.fileId();
    }

    public void moveSet(int setId, String... workerNames) {
        commit(new Change.UpdateReplicaSet(setId, state.getReplicaSet(setId).modifiedVersion(), List.of(workerNames)));
    }

    /** Ends the grace period of everything that is retired, and returns all deletion records since the last call. */
    public List<FileDeletion> purgeRetired() {
        commit(new Operation.PurgeRetired(state.getVersion()));
        List<FileDeletion> result = List.copyOf(deletions);
        deletions.clear();
        return result;
    }

    /** Returns the running workers whose disks have the file. */
    public List<String> findHolders(long fileId) {
        return workersByName.keySet().stream()
                .filter(name -> Files.exists(getWorker(name).replicas.getPath(fileId)))
                .sorted()
                .toList();
    }

    @Override
    public void close() {
        workersByName.values().forEach(worker -> worker.transport.close());
        executor.shutdownNow();
    }

    public synchronized void commit(List<? extends Change> changes, List<Long> writeIds) {
        MetadataEditor editor = new MetadataEditor(state);
        changes.forEach(editor::applyChange);
        writeIds.forEach(writeId -> editor.applyChange(new Operation.CloseWrite(writeId)));
        MetadataEditor.Result result = editor.finish();
        state = result.state();
        deletions.addAll(result.deletions());
    }

    private static <T> T callUnchecked(Callable<T> action) {
        try {
            return action.call();
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    private final class SharedMetadata implements MetadataService {
        @Override
        public MetadataSnapshot getSnapshot() {
            return state;
        }

        @Override
        public CompletableFuture<MetadataSnapshot> getFencedSnapshot(long minVersion, boolean allowStale) {
            return CompletableFuture.completedFuture(state);
        }

        @Override
        public void addSnapshotListener(Consumer<MetadataSnapshot> listener) {}

        @Override
        public void setDeletionListener(Consumer<FileDeletion> listener) {}

        @Override
        public int allocateObjectId(Duration timeout) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> waitUntilDurable(MetadataSnapshot snapshot) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public long beginWrite(boolean sync, boolean isTemporary, Duration timeout) {
            return TestWorkers.this.beginWrite();
        }

        @Override
        public CommitResult commitChanges(
                List<? extends Change> changes, List<Long> writeIds, boolean sync, Duration timeout) {
            Optional.ofNullable(commitHooks.poll()).ifPresent(Runnable::run);
            commit(changes, writeIds);
            return new CommitResult(state.getVersion(), false);
        }

        @Override
        public void abortWrite(long writeId) {
            commit(List.of(), List.of(writeId));
        }
    }
}
