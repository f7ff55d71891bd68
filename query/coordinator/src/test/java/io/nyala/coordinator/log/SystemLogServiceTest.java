package io.nyala.coordinator.log;

import static io.nyala.coordinator.session.FakeServices.createFake;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.FakeServices;
import io.nyala.coordinator.system.SystemLog;
import io.nyala.health.MembershipService;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.state.Snapshots;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.runtime.proto.LogRecords;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SystemLogServiceTest {
    enum Fault {
        NONE,
        FAILED_DISK,
        UNREACHABLE_CATALOG
    }

    /** Worker b never takes a turn of its own, since its interval does not end. Only a whole round reads worker c. */
    @ParameterizedTest
    @EnumSource(names = {"FAILED_DISK", "UNREACHABLE_CATALOG"})
    void nextWorkerRunsTheRoundOfACollectorThatFails(Fault fault, @TempDir Path root) throws IOException {
        try (NettyTransport first = NettyTransport.start(TransportConfig.forLoopback("a"));
                NettyTransport second = NettyTransport.start(TransportConfig.forLoopback("b"));
                NettyTransport third = NettyTransport.start(TransportConfig.forLoopback("c"))) {
            MembershipView view = new MembershipView(Stream.of(first, second, third)
                    .map(transport -> WorkerInfo.createAlive(
                            transport.getLocalIdentity().name(),
                            transport.getLocalIdentity().incarnation(),
                            transport.getLocalAddress(),
                            "rack"))
                    .toList());
            CompletableFuture<String> readerName = new CompletableFuture<>();
            third.registerHandler(LogCollection.READ_SEGMENTS, message -> {
                readerName.complete(message.getSender().name());
                message.respond(LogRecords.getDefaultInstance());
            });
            try (SystemLogService _ = startService(second, view, root.resolve("b"), Duration.ofDays(1), Fault.NONE);
                    SystemLogService _ = startService(first, view, root.resolve("a"), Duration.ofMillis(20), fault)) {
                assertThat(readerName).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("b");
            }
        }
    }

    private static SystemLogService startService(
            NettyTransport transport, MembershipView view, Path directory, Duration interval, Fault fault)
            throws IOException {
        MetadataSnapshot snapshot = Snapshots.createEmpty();
        MetadataService metadata = createFake(MetadataService.class, (_, method, _) -> switch (method.getName()) {
            case "getSnapshot" -> snapshot;
            case "isCatalogReachable" -> fault != Fault.UNREACHABLE_CATALOG;
            case "getFencedSnapshot" ->
                fault == Fault.FAILED_DISK
                        ? CompletableFuture.failedFuture(new NyalaException(SqlState.IO_ERROR, "the disk has failed"))
                        : CompletableFuture.completedFuture(snapshot);
            default -> throw new AssertionError("unexpected call of " + method);
        });
        MembershipService membership = createFake(MembershipService.class, (_, _, _) -> view);
        SystemLogService service = new SystemLogService(
                FakeServices.createServices(metadata, membership, transport), transport, directory, interval);
        service.openLog(SystemLog.AUDIT_LOG, 1);
        return service;
    }
}
