package io.nyala.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.SqlState;
import io.nyala.health.MembershipService;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.file.NewFile;
import io.nyala.rpc.ConnectionClosedException.Reason;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.RpcTransport;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.ReplicaFailureException;
import io.nyala.storage.references.FileIndex;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FileDownloaderTest {
    @Test
    void aSourceThatIsNotRunningIsAConnectionFailure(@TempDir Path root) throws IOException {
        ClusterServices services = new ClusterServices(
                createFake(RpcTransport.class),
                createFake(MembershipService.class),
                createFake(MetadataService.class),
                new FileIndex("local"));
        FileDownloader downloader =
                new FileDownloader(services, new LocalReplicas(DiskSet.openDisks("local", List.of(root), 0)));

        assertThatThrownBy(() -> downloader.downloadFile(new FileIdentity(1, 1, 1), List.of("w1"), Throttle.UNLIMITED))
                .isInstanceOf(ReplicaFailureException.class)
                .hasFieldOrPropertyWithValue("sqlState", SqlState.CONNECTION_FAILURE)
                .hasFieldOrPropertyWithValue("workerName", "w1");
    }

    /** The silent source answers pings, so only the timeout of its chunk would end the wait. */
    @Test
    @Timeout(20)
    void aSourceThatIsFlaggedDuringTheDownloadIsLeftForAnother(@TempDir Path root) {
        try (TestWorkers workers = new TestWorkers(root, "reader", "intact");
                NettyTransport silent = NettyTransport.start(TransportConfig.forLoopback("silent"))) {
            NewFile file = workers.storeFile(7, "intact");
            RpcTransport intact = workers.getWorker("intact").transport();
            workers.putInfo(createInfo(silent, false));
            workers.putInfo(createInfo(intact, true));
            silent.registerHandler(ClusterServices.READ_MESSAGE, _ -> {
                workers.putInfo(createInfo(silent, true));
                workers.putInfo(createInfo(intact, false));
            });

            TestWorkers.Worker reader = workers.getWorker("reader");
            FileDownloader.Download download = new FileDownloader(reader.services(), reader.replicas())
                    .downloadFile(
                            new FileIdentity(file.fileId(), file.sizeBytes(), file.checksum()),
                            List.of("silent", "intact"),
                            Throttle.UNLIMITED);

            assertThat(download.path()).hasContent("content of write 7");
            assertThat(silent.getReceivedBytes(ClusterServices.READ_MESSAGE)).isPositive();
        }
    }

    /** The sources are ports that accept connections and never answer, as behind a link that is cut in one direction. */
    @Test
    @Timeout(120)
    void silentSourcesTimeOutTogetherAndOnlyOnce(@TempDir Path root) throws Exception {
        List<String> names = List.of("first", "second");
        try (TestWorkers workers = new TestWorkers(root, "reader");
                ServerSocket first = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                ServerSocket second = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            workers.putInfo(
                    WorkerInfo.createAlive("first", 1, new NodeAddress("127.0.0.1", first.getLocalPort()), "rack"));
            workers.putInfo(
                    WorkerInfo.createAlive("second", 1, new NodeAddress("127.0.0.1", second.getLocalPort()), "rack"));
            TestWorkers.Worker reader = workers.getWorker("reader");
            FileDownloader downloader = new FileDownloader(reader.services(), reader.replicas());
            FileIdentity file = new FileIdentity(1, 1, 1);
            long requestNanos = System.nanoTime();
            CompletableFuture<?> download = CompletableFuture.runAsync(
                    () -> downloader.downloadFile(file, names, Throttle.UNLIMITED), Thread::startVirtualThread);
            try (Socket firstLink = first.accept();
                    Socket secondLink = second.accept()) {
                assertThat(List.of(firstLink, secondLink))
                        .as("the connections that are open at the same time")
                        .allMatch(FileDownloaderTest::isOpen);
                assertThatThrownBy(download::join).hasCauseInstanceOf(ReplicaFailureException.class);
            }
            first.close();
            second.close();

            assertThatThrownBy(() -> downloader.downloadFile(
                            file, names, Throttle.UNLIMITED, DiskSet.NO_PLACEMENT_GROUP, requestNanos))
                    .as("a download that was queued meanwhile")
                    .cause()
                    .hasFieldOrPropertyWithValue("reason", Reason.SILENCE);
            assertThatThrownBy(() -> downloader.downloadFile(file, names, Throttle.UNLIMITED))
                    .as("a later download")
                    .cause()
                    .hasFieldOrPropertyWithValue("reason", Reason.PEER_GONE);
        }
    }

    private static boolean isOpen(Socket socket) {
        try {
            socket.setSoTimeout(50);
            socket.getInputStream().readAllBytes();
            return false;
        } catch (IOException e) {
            return e instanceof SocketTimeoutException;
        }
    }

    private static WorkerInfo createInfo(RpcTransport transport, boolean isSlow) {
        NodeIdentity identity = transport.getLocalIdentity();
        return new WorkerInfo(
                identity.name(),
                identity.incarnation(),
                transport.getLocalAddress(),
                "rack",
                WorkerState.ALIVE,
                0,
                isSlow,
                false);
    }

    /** Every method of the result returns a view without workers. */
    private static <T> T createFake(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> new MembershipView(List.of())));
    }
}
