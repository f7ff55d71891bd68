package io.nyala.benchmark.metadata;

import io.nyala.catalog.CatalogServer;
import io.nyala.catalog.context.CatalogConfig;
import io.nyala.health.FailureDetectorConfig;
import io.nyala.health.FileViewStore;
import io.nyala.health.HealthServer;
import io.nyala.health.MembershipClient;
import io.nyala.health.MembershipConfig;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.metadata.store.FileMetadataStorage;
import io.nyala.metadata.worker.MetadataConfig;
import io.nyala.metadata.worker.WorkerMetadataService;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.RpcTransport;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * How one catalog replica and one worker's metadata replica grow with the number of partitions. Both run in this JVM
 * over loopback, and the manifests name files that do not exist, since nothing reads them.
 */
final class GrowthMeasurement {
    private static final int TABLE_COUNT = 12_000;
    private static final int PARTITIONS_PER_BULK_COMMIT = 100_000;

    /** The measured worker is one of these, and so holds a hundredth of the files. */
    private static final int WORKER_COUNT = 300;

    private static final int RING_COUNT = 8;
    private static final int LOADER_COUNT = 32;
    private static final int SAMPLE_COUNT = 500;
    private static final List<Column> COLUMNS = IntStream.rangeClosed(1, 16)
            .mapToObj(id -> SyntheticBounds.COLUMNS.stream()
                    .filter(column -> column.id() == id)
                    .findFirst()
                    .orElse(new Column(id, "column_" + id, id == 1 ? DataType.DATE : DataType.INTEGER, false)))
            .toList();
    private static final ColumnMapping MAPPING = ColumnMapping.of(COLUMNS, COLUMNS.subList(0, 2));

    private final Path directory;
    private final int partitionCount;
    private final RunLength length;
    private final Figures figures;
    private final String prefix;
    private int catalogPort;

    /** The largest table has a twentieth of the partitions, and the others share the rest equally. */
    GrowthMeasurement(Path directory, int partitionCount, RunLength length, Figures figures) {
        this.directory = directory;
        this.partitionCount = partitionCount;
        this.length = length;
        this.figures = figures;
        this.prefix = "%,d partitions: ".formatted(partitionCount);
    }

    void measureGrowth() throws Exception {
        try (NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback("health"));
                HealthServer _ = new HealthServer(transport, FailureDetectorConfig.DEFAULT, new SplittableRandom())) {
            measureLoad(transport.getLocalAddress());
            measureRestarts(transport.getLocalAddress());
        }
    }

    private void measureLoad(NodeAddress healthAddress) throws Exception {
        CatalogServer.bootstrapStorage(directory.resolve("catalog"), "admin", "none");
        try (NettyTransport catalogTransport = startCatalogTransport();
                CatalogServer _ = startCatalog(catalogTransport);
                NettyTransport workerTransport = NettyTransport.start(TransportConfig.forLoopback("worker"));
                MembershipClient membership = startMembership(workerTransport, healthAddress);
                WorkerMetadataService worker = startWorker(workerTransport, membership)) {
            MeasuredCluster.waitUntil(
                    () -> !worker.getSnapshot().getWitnessNames().isEmpty());
            long startNanos = System.nanoTime();
            int largestTableId = loadTables(worker);
            figures.addFigure(
                    prefix + "load " + worker.getSnapshot().getRelations().size() + " tables",
                    "%.1f s".formatted(Figures.getElapsedMillis(startNanos) / 1000));
            measureChanges(worker, largestTableId);
        }
    }

    private void measureRestarts(NodeAddress healthAddress) throws Exception {
        // The closed nodes stay reachable until their last threads have ended, which would distort the differences.
        length.sleepFor(Duration.ofSeconds(30));
        long baseHeapBytes = measureLiveHeap();
        long startNanos = System.nanoTime();
        try (NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback("worker"));
                MembershipClient membership = startMembership(transport, healthAddress);
                WorkerMetadataService worker = startWorker(transport, membership)) {
            reportRestart("worker", startNanos, baseHeapBytes);
            baseHeapBytes = measureLiveHeap();
            startNanos = System.nanoTime();
            try (NettyTransport catalogTransport = startCatalogTransport();
                    CatalogServer _ = startCatalog(catalogTransport)) {
                MeasuredCluster.waitUntil(worker::isCatalogReachable);
                reportRestart("catalog", startNanos, baseHeapBytes);
                new MaintenanceMeasurement(new ClusterServices(transport, membership, worker), length, figures, prefix)
                        .measureMaintenance(
                                directory.resolve("storage"),
                                () -> addPartitions(
                                        worker,
                                        worker.getSnapshot()
                                                .getTables()
                                                .findFirst()
                                                .orElseThrow()
                                                .getId(),
                                        0,
                                        1));
            }
        }
        measureCheckpoint();
    }

    /** Writes a checkpoint of the worker's metadata, and then times the next, which has no new blob. */
    private void measureCheckpoint() throws IOException {
        FileMetadataStorage storage = new FileMetadataStorage(directory.resolve("worker"), Runnable::run);
        MetadataState state = storage.loadState(_ -> {});
        storage.replaceState(state);
        long startNanos = System.nanoTime();
        storage.replaceState(state);
        figures.addFigure(
                prefix + "checkpoint of " + state.getRelations().size() + " tables without new manifests",
                "%.0f ms".formatted(Figures.getElapsedMillis(startNanos)));
    }

    private void reportRestart(String node, long startNanos, long baseHeapBytes) throws IOException {
        figures.addFigure(
                prefix + node + " restart, heap, disk per partition",
                "%.0f ms, %.1f MB, %.1f B"
                        .formatted(
                                Figures.getElapsedMillis(startNanos),
                                (double) (measureLiveHeap() - baseHeapBytes) / (1 << 20),
                                (double) Figures.measureDirectoryBytes(directory.resolve(node)) / partitionCount));
    }

    private int loadTables(MetadataService worker) throws InterruptedException, ExecutionException {
        int largestTableId = createTable(worker, "largest");
        int tableCount = length.scaleCount(TABLE_COUNT);
        int largestCount = partitionCount / 20;
        for (int start = 0; start < largestCount; start += PARTITIONS_PER_BULK_COMMIT) {
            addPartitions(worker, largestTableId, start, Math.min(PARTITIONS_PER_BULK_COMMIT, largestCount - start));
        }
        try (ExecutorService executor = Executors.newFixedThreadPool(LOADER_COUNT)) {
            for (Future<CommitResult> load : executor.invokeAll(IntStream.range(1, tableCount)
                    .<Callable<CommitResult>>mapToObj(index -> () -> addPartitions(
                            worker,
                            createTable(worker, "table_" + index),
                            0,
                            Math.ceilDiv(partitionCount - largestCount, tableCount - 1)))
                    .toList())) {
                load.get();
            }
        }
        return largestTableId;
    }

    private void measureChanges(MetadataService worker, int tableId) {
        List<Double> alterTimes = new ArrayList<>();
        List<Double> appendTimes = new ArrayList<>();
        for (int index = 0; index < length.scaleCount(SAMPLE_COUNT); index++) {
            long startNanos = System.nanoTime();
            worker.commitChanges(List.of(new Change.RenameColumn(tableId, 3, "renamed_" + index)), List.of(), true);
            alterTimes.add(Figures.getElapsedMillis(startNanos));
            startNanos = System.nanoTime();
            addPartitions(worker, tableId, partitionCount + index, 1);
            appendTimes.add(Figures.getElapsedMillis(startNanos));
        }
        figures.addDistribution(prefix + "sync ALTER of the largest table", alterTimes, "ms");
        figures.addDistribution(prefix + "begin and commit one more partition", appendTimes, "ms");
    }

    private static int createTable(MetadataService worker, String name) {
        int tableId = worker.allocateObjectId();
        worker.commitChanges(
                List.of(new Change.CreateTable(
                        tableId, Schema.PUBLIC_ID, name, Role.ADMINISTRATOR_ID, COLUMNS, List.of(1, 2))),
                List.of(),
                false);
        return tableId;
    }

    private static CommitResult addPartitions(MetadataService worker, int tableId, int firstIndex, int count) {
        long writeId = worker.beginWrite();
        RandomGenerator random = new SplittableRandom(writeId);
        List<NewFile> files = IntStream.range(0, count)
                .mapToObj(index -> {
                    int firstIndexOnRing = random.nextInt(WORKER_COUNT);
                    int stride = 1 + random.nextInt(RING_COUNT);
                    return new NewFile(
                            FileIds.createFileId(writeId, index),
                            random.nextLong(1L << 30),
                            random.nextLong(1L << 24),
                            random.nextInt(),
                            IntStream.range(0, 3)
                                    .map(step -> (firstIndexOnRing + step * stride) % WORKER_COUNT)
                                    .mapToObj(number -> number == 0 ? "worker" : "worker-" + number)
                                    .toList(),
                            MAPPING,
                            List.of((firstIndex + index) / 200L, (firstIndex + index) % 200L),
                            SyntheticBounds.createBounds(firstIndex + index, random));
                })
                .toList();
        return worker.commitChanges(
                List.of(new Change.AddFiles(tableId, files, WriteStatistics.EMPTY)), List.of(writeId), true);
    }

    private NettyTransport startCatalogTransport() {
        NettyTransport transport =
                NettyTransport.start(TransportConfig.forLoopback("catalog").withPort(catalogPort));
        catalogPort = transport.getLocalAddress().port();
        return transport;
    }

    private CatalogServer startCatalog(RpcTransport transport) throws IOException {
        return CatalogServer.start(
                new CatalogConfig(directory.resolve("catalog"), List.of(transport.getLocalAddress())), transport, true);
    }

    private MembershipClient startMembership(RpcTransport transport, NodeAddress healthAddress) {
        MembershipClient membership = new MembershipClient(
                transport,
                MembershipConfig.forWorker(healthAddress, "rack"),
                new FileViewStore(directory.resolve("membership"), ""));
        membership.start();
        return membership;
    }

    private WorkerMetadataService startWorker(RpcTransport transport, MembershipClient membership) throws IOException {
        WorkerMetadataService worker = WorkerMetadataService.start(
                new MetadataConfig(
                        directory.resolve("worker"),
                        List.of(new NodeAddress(transport.getLocalAddress().host(), catalogPort))),
                transport,
                membership);
        worker.setDeletionListener(_ -> {});
        membership.joinCluster();
        return worker;
    }

    static long measureLiveHeap() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
