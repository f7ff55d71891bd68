package io.nyala.coordinator.derived;

import static io.nyala.coordinator.session.FakeServices.createFake;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.health.MembershipService;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.state.Snapshots;
import io.nyala.rpc.Lane;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.runtime.proto.DerivedStatusRequest;
import io.nyala.runtime.proto.DerivedStatusResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DerivedDataServiceTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** A statement that has created an index waits for every worker that answers without its commit. */
    @ParameterizedTest
    @CsvSource({"true, 1, true", "false, 0, true", "false, 1, false"})
    @SuppressWarnings("NullAway") // A request for the status uses neither replicas nor the engine.
    void workerRefusesItsStatusOnlyIfItCannotGetTheCommit(
            boolean isCatalogReachable, long missingVersionCount, boolean isAnswerExpected) throws IOException {
        MetadataSnapshot snapshot = Snapshots.createEmpty();
        MetadataService metadata = createFake(MetadataService.class, (_, method, _) -> switch (method.getName()) {
            case "getSnapshot" -> snapshot;
            case "isCatalogReachable" -> isCatalogReachable;
            case "isStorageBlocked" -> false;
            default -> throw new AssertionError("unexpected call of " + method);
        });
        try (NettyTransport coordinator = NettyTransport.start(TransportConfig.forLoopback("a"));
                NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback("b"))) {
            WorkerInfo worker = WorkerInfo.createAlive(
                    "b", transport.getLocalIdentity().incarnation(), transport.getLocalAddress(), "rack");
            MembershipService membership =
                    createFake(MembershipService.class, (_, _, _) -> new MembershipView(List.of(worker)));
            var _ = new DerivedDataService(
                    new DerivedDataService.Environment(transport, membership, metadata, null, null));
            DerivedStatusRequest request = DerivedStatusRequest.newBuilder()
                    .setAwaitedVersion(snapshot.getVersion() + missingVersionCount)
                    .build();

            assertThat(worker.getConnection(coordinator, Lane.CONTROL)
                            .request(
                                    DerivedDataService.STATUS_MESSAGE, request, DerivedStatusResponse.parser(), TIMEOUT)
                            .handle((_, error) -> error == null))
                    .succeedsWithin(TIMEOUT)
                    .isEqualTo(isAnswerExpected);
        }
    }
}
