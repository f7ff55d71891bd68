package io.nyala.storage.importing;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.proto.ListImportRequest;
import io.nyala.storage.proto.ListImportResponse;
import io.nyala.storage.transfer.ClusterServices;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportRequestsTest {
    @Test
    void requestIsRepeatedIfTheHandshakeWithARunningWorkerFails(@TempDir Path directory) {
        try (TestWorkers workers = new TestWorkers(directory, "a", "b", "c")) {
            RpcTransport receiver = workers.getWorker("b").transport();
            CompletableFuture<Void> stalled = new CompletableFuture<>();
            CompletableFuture<Void> resumed = new CompletableFuture<>();
            receiver.registerHandler(ClusterServices.LINK_IMPORT_MESSAGE, _ -> {
                stalled.complete(null);
                resumed.join();
            });
            receiver.registerHandler(
                    ClusterServices.LIST_IMPORT_MESSAGE,
                    message -> message.respond(ListImportResponse.getDefaultInstance()));
            workers.getWorker("c")
                    .services()
                    .getConnection("b")
                    .send(ClusterServices.LINK_IMPORT_MESSAGE, Unpooled.EMPTY_BUFFER);
            stalled.join();
            ClusterServices services = workers.getWorker("a").services();
            services.getConnection("b").addCloseListener(_ -> resumed.complete(null));

            assertThat(ImportRequests.sendRequests(
                            services,
                            ClusterServices.LIST_IMPORT_MESSAGE,
                            Map.of("b", ListImportRequest.getDefaultInstance()),
                            ListImportResponse.parser()))
                    .containsOnlyKeys("b");
            assertThat(resumed).isCompleted();
        }
    }

    @Test
    void requestIsRepeatedIfTheControlHandshakeWithALiveWorkerFailsToo(@TempDir Path directory) throws Exception {
        try (TestWorkers workers = new TestWorkers(directory, "a", "b", "c")) {
            RpcTransport receiver = workers.getWorker("b").transport();
            Semaphore stalledLoops = new Semaphore(0);
            CompletableFuture<Void> resumed = new CompletableFuture<>();
            receiver.registerHandler(ClusterServices.LINK_IMPORT_MESSAGE, _ -> {
                stalledLoops.release();
                resumed.join();
            });
            receiver.registerHandler(
                    ClusterServices.LIST_IMPORT_MESSAGE,
                    message -> message.respond(ListImportResponse.getDefaultInstance()));
            for (Lane lane : List.of(Lane.BULK, Lane.CONTROL)) {
                workers.getWorker("c")
                        .services()
                        .getConnection("b", lane)
                        .send(ClusterServices.LINK_IMPORT_MESSAGE, Unpooled.EMPTY_BUFFER);
                stalledLoops.acquire();
            }
            ClusterServices services = workers.getWorker("a").services();
            AtomicInteger openCount = new AtomicInteger(2);
            for (Lane lane : List.of(Lane.CONTROL, Lane.BULK)) {
                services.getConnection("b", lane).addCloseListener(_ -> {
                    if (openCount.decrementAndGet() == 0) {
                        resumed.complete(null);
                    }
                });
            }

            assertThat(ImportRequests.sendRequests(
                            services,
                            ClusterServices.LIST_IMPORT_MESSAGE,
                            Map.of("b", ListImportRequest.getDefaultInstance()),
                            ListImportResponse.parser()))
                    .containsOnlyKeys("b");
            assertThat(resumed).isCompleted();
        }
    }
}
