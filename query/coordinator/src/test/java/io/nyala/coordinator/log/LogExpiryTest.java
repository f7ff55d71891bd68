package io.nyala.coordinator.log;

import static io.nyala.coordinator.session.FakeServices.createFake;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.coordinator.session.FakeServices;
import io.nyala.coordinator.system.SystemLog;
import io.nyala.health.MembershipService;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.state.Snapshots;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogExpiryTest {
    private static final SystemLog LOG = SystemLog.AUDIT_LOG;

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 0", "3, 0"})
    void loneWorkerExpiresADayOnlyIfTheClusterHasNoOther(int witnessCount, int expectedCommitCount) throws IOException {
        MetadataSnapshot snapshot = createSnapshot(List.of("a", "b", "c").subList(0, witnessCount));
        List<Object> commits = new ArrayList<>();
        MetadataService metadata =
                createFake(MetadataService.class, (_, method, arguments) -> switch (method.getName()) {
                    case "getSnapshot" -> snapshot;
                    case "getFencedSnapshot" -> CompletableFuture.completedFuture(snapshot);
                    case "commitChanges" -> {
                        commits.add(arguments[0]);
                        yield new CommitResult(9, false);
                    }
                    case "getCommitOutageNanos" -> 0L;
                    case "announceChanges" -> null;
                    default -> throw new AssertionError("unexpected call of " + method);
                });
        try (NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback("a"))) {
            MembershipView view = new MembershipView(List.of(WorkerInfo.createAlive(
                    "a", transport.getLocalIdentity().incarnation(), transport.getLocalAddress(), "a")));
            MembershipService membership = createFake(MembershipService.class, (_, _, _) -> view);

            new LogCollection(LOG, FakeServices.createServices(metadata, membership, transport), transport).runRound(1);
        }
        assertThat(commits).hasSize(expectedCommitCount);
    }

    /** The log's table has one file, of 1970-01-01. */
    private static MetadataSnapshot createSnapshot(List<String> witnessNames) {
        MetadataSnapshot empty = Snapshots.createEmpty();
        NewFile file = new NewFile(
                FileIds.createFileId(1, 0), 1, 1, 0, List.of("a"), new ColumnMapping(Map.of(1, "day")), List.of(0L));
        return empty.withUncommitted(LOG.listMissingDefinitions(empty))
                .withUncommitted(List.of(
                        new Operation.SetWitnesses(witnessNames),
                        new Change.AddFiles(LOG.tableId(), List.of(file), WriteStatistics.EMPTY)));
    }
}
