package io.nyala.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.catalog.context.CatalogConfig;
import io.nyala.common.PortReservation;
import io.nyala.health.FixedMembership;
import io.nyala.health.MembershipService;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.epoch.WitnessSet;
import io.nyala.metadata.worker.MetadataConfig;
import io.nyala.metadata.worker.WorkerMetadataService;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.RpcTransport;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Catalog replicas and workers' metadata services in one JVM, with real sockets and disks. */
final class TestCluster implements AutoCloseable {
    static final Duration DEFAULT_APPLY_TIME = new CatalogConfig(Path.of(""), List.of()).snapshotApplyTime();

    /** The snapshotApplyTime of a test that asserts which entries the log still has. */
    static final Duration UNREACHABLE_APPLY_TIME = Duration.ofHours(1);

    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(40);
    private static final int MAX_NODE_COUNT = 20;

    private final PortReservation ports = PortReservation.reservePorts(MAX_NODE_COUNT);
    private final AtomicInteger nextPort = new AtomicInteger(ports.getBasePort());
    private final Path directory;
    private final List<NodeAddress> catalogAddresses = new ArrayList<>();
    private final Map<String, NodeAddress> addresses = new ConcurrentHashMap<>();
    private final Map<String, NettyTransport> transports = new ConcurrentHashMap<>();
    private final Map<Integer, CatalogServer> catalogs = new ConcurrentHashMap<>();
    private final Map<Integer, WorkerMetadataService> workers = new ConcurrentHashMap<>();
    private final Map<String, WorkerInfo> members = new ConcurrentHashMap<>();

    boolean isBootstrap = true;
    int snapshotEntryCount = 16_384;
    Duration snapshotApplyTime = DEFAULT_APPLY_TIME;
    Duration deletionGracePeriod = Duration.ofHours(1);

    TestCluster(Path directory, int replicaCount) throws IOException {
        this.directory = directory;
        for (int index = 0; index < replicaCount; index++) {
            catalogAddresses.add(getAddress("catalog-" + index));
            CatalogServer.bootstrapStorage(getCatalogDirectory(index), "admin", "verifier");
        }
    }

    static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("time left for the condition")
                    .isPositive();
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
    }

    static void assertNever(Duration duration, BooleanSupplier condition) {
        long endNanos = System.nanoTime() + duration.toNanos();
        waitUntil(() -> {
            assertThat(condition.getAsBoolean()).isFalse();
            return System.nanoTime() - endNanos > 0;
        });
    }

    /** Starts everything, and waits until the witness set is complete. */
    TestCluster startAll(int workerCount) throws IOException {
        for (int index = 0; index < catalogAddresses.size(); index++) {
            startCatalog(index);
        }
        for (int index = 0; index < workerCount; index++) {
            startWorker(index);
        }
        waitUntil(() -> workers.values().stream().allMatch(worker -> {
            WitnessSet witnesses = worker.getSnapshot().getWitnesses();
            return worker.isCaughtUp()
                    && witnesses.names().size() == Math.min(5, workerCount)
                    && witnesses.previousNames().isEmpty();
        }));
        return this;
    }

    Path getCatalogDirectory(int index) {
        return directory.resolve("catalog-" + index);
    }

    Path getWorkerDirectory(int index) {
        return directory.resolve("worker-" + index);
    }

    CatalogServer getCatalog(int index) {
        return catalogs.get(index);
    }

    WorkerMetadataService getWorker(int index) {
        return workers.get(index);
    }

    RpcTransport getCatalogTransport(int index) {
        return transports.get("catalog-" + index);
    }

    RpcTransport getWorkerTransport(int index) {
        return transports.get("worker-" + index);
    }

    List<NodeAddress> getCatalogAddresses() {
        return catalogAddresses;
    }

    int waitForLeader() {
        AtomicInteger leaderIndex = new AtomicInteger(-1);
        waitUntil(() -> {
            catalogs.forEach((index, catalog) -> leaderIndex.set(catalog.isServing() ? index : leaderIndex.get()));
            return leaderIndex.get() >= 0;
        });
        return leaderIndex.get();
    }

    void startCatalog(int index) throws IOException {
        startCatalog(index, catalogAddresses);
    }

    void startCatalog(int index, List<NodeAddress> configuredAddresses) throws IOException {
        CatalogConfig config = new CatalogConfig(
                getCatalogDirectory(index),
                configuredAddresses,
                deletionGracePeriod,
                Duration.ofHours(1),
                snapshotEntryCount,
                snapshotApplyTime,
                1);
        catalogs.put(index, CatalogServer.start(config, startTransport("catalog-" + index), isBootstrap));
    }

    interface WorkerStarter {
        WorkerMetadataService startService(RpcTransport transport, MembershipService membership) throws IOException;
    }

    WorkerMetadataService startWorker(int index) throws IOException {
        MetadataConfig config = new MetadataConfig(getWorkerDirectory(index), catalogAddresses);
        return startWorker(
                index, (transport, membership) -> WorkerMetadataService.start(config, transport, membership));
    }

    WorkerMetadataService startWorker(int index, WorkerStarter starter) throws IOException {
        String name = "worker-" + index;
        NettyTransport transport = startTransport(name);
        WorkerInfo info = WorkerInfo.createAlive(
                name, transport.getLocalIdentity().incarnation(), transport.getLocalAddress(), "rack-" + index);
        members.put(name, info);
        workers.put(index, starter.startService(transport, new FixedMembership(members, info.name())));
        return workers.get(index);
    }

    void stopCatalog(int index) throws IOException {
        transports.remove("catalog-" + index).close();
        catalogs.remove(index).close();
    }

    Path copyStoppedCatalog(int index) throws IOException {
        stopCatalog(index);
        Path source = getCatalogDirectory(index);
        Path copy = directory.resolve("copy");
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(source.relativize(file)));
            }
        }
        startCatalog(index);
        return copy;
    }

    /** Removes a stopped worker from the membership view, which all workers of this cluster share. */
    void removeMember(int index) {
        members.remove("worker-" + index);
    }

    void stopWorker(int index) throws IOException {
        workers.remove(index).close();
        transports.remove("worker-" + index).close();
    }

    @Override
    public void close() throws IOException {
        stopAll();
        ports.close();
    }

    void stopAll() throws IOException {
        for (int index : List.copyOf(workers.keySet())) {
            stopWorker(index);
        }
        for (int index : List.copyOf(catalogs.keySet())) {
            stopCatalog(index);
        }
    }

    private NettyTransport startTransport(String name) {
        NettyTransport transport = NettyTransport.start(
                TransportConfig.forLoopback(name).withPort(getAddress(name).port()));
        transports.put(name, transport);
        return transport;
    }

    private NodeAddress getAddress(String name) {
        return addresses.computeIfAbsent(name, _ -> new NodeAddress("127.0.0.1", nextPort.getAndIncrement()));
    }
}
