package io.nyala.coordinator.derived;

import static io.nyala.coordinator.session.FakeServices.createFake;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.health.MembershipService;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.storage.ReplicaStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdvisorServiceTest {
    /** The maintenance view lacks worker c, as if it were cut off from the catalog or had a blocked disk. */
    @Test
    @SuppressWarnings("NullAway") // The choice uses neither the metadata nor the engine.
    void advisorIsTheLastWorkerThatCanCommit() throws IOException {
        try (NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback("a"))) {
            List<WorkerInfo> workers = Stream.of("a", "b", "c")
                    .map(name -> WorkerInfo.createAlive(name, 1, transport.getLocalAddress(), "rack"))
                    .toList();
            DerivedDataService.Environment environment = new DerivedDataService.Environment(
                    transport,
                    createFake(MembershipService.class, (_, _, _) -> new MembershipView(workers)),
                    null,
                    createFake(ReplicaStatus.class, (_, _, _) -> new MembershipView(workers.subList(0, 2))),
                    null);

            try (AdvisorService service = new AdvisorService(environment, CompletableFuture::new, true)) {
                assertThat(service.findRemoteAdvisor().map(WorkerInfo::name)).contains("b");
            }
        }
    }
}
