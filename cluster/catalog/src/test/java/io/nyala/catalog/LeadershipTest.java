package io.nyala.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.ChangeWriter;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.proto.AdmissionRequest;
import io.nyala.metadata.proto.AdmissionResponse;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.proto.ReplicaTime;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Payloads;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a leader on real Ratis replicas does once its followers no longer answer, or a commit is late. */
@Timeout(120)
class LeadershipTest {
    @TempDir
    Path directory;

    /** Ratis confirms its leadership only for the first read of each commit index. */
    @Test
    void leaderWithoutFollowersAnswersNoRepeatedRead() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3).startAll(1)) {
            TestCluster.waitUntil(() -> cluster.getWorker(0).getSnapshot().getFeatureLevel() == FeatureLevel.SUPPORTED);
            int leaderIndex = cluster.waitForLeader();
            TestCluster.waitUntil(() -> isReadAnswered(cluster, leaderIndex));

            disconnectFollowers(cluster, leaderIndex);

            assertThat(isReadAnswered(cluster, leaderIndex)).isFalse();
        }
    }

    /** Ratis checks its followers only while no request arrives. */
    @Test
    void leaderWithoutFollowersStepsDownWhileRequestsArrive() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3).startAll(1)) {
            int leaderIndex = cluster.waitForLeader();
            CommitRequest request = CommitRequest.newBuilder()
                    .setChanges(ChangeWriter.encodeChanges(List.of()))
                    .build();

            disconnectFollowers(cluster, leaderIndex);

            TestCluster.waitUntil(() -> {
                getConnection(cluster, leaderIndex)
                        .request(MetadataMessages.COMMIT, request, CommitResponse.parser(), MetadataService.TIMEOUT);
                LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
                return !cluster.getCatalog(leaderIndex).isLeader();
            });
        }
    }

    @Test
    void commitEntersTheLogOnlyBeforeItsDeadline() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(1)) {
            ReplicaTime now = getConnection(cluster, 0)
                    .request(
                            MetadataMessages.ADMIT_COMMIT,
                            AdmissionRequest.getDefaultInstance(),
                            AdmissionResponse.parser(),
                            MetadataService.TIMEOUT)
                    .join()
                    .getReading()
                    .getTime();
            ReplicaTime later = now.toBuilder()
                    .setNanos(now.getNanos() + Duration.ofHours(1).toNanos())
                    .build();

            assertThat(sendCommit(cluster, now)).isEqualTo(CommitResponse.Outcome.OUTCOME_REFUSED);
            assertThat(sendCommit(
                            cluster,
                            later.toBuilder().setClockId(now.getClockId() + 1).build()))
                    .isEqualTo(CommitResponse.Outcome.OUTCOME_REFUSED);
            assertThat(cluster.getWorker(0).getFencedSnapshot(0, false).join().findSchema("late"))
                    .isEmpty();
            assertThat(sendCommit(cluster, later)).isEqualTo(CommitResponse.Outcome.OUTCOME_APPLIED);
        }
    }

    private static CommitResponse.Outcome sendCommit(TestCluster cluster, ReplicaTime deadline) {
        Change change = new Change.CreateSchema(cluster.getWorker(0).allocateObjectId(), "late", Role.ADMINISTRATOR_ID);
        CommitRequest request = CommitRequest.newBuilder()
                .setCommitId(1)
                .setSync(true)
                .setDeadline(deadline)
                .setChanges(ChangeWriter.encodeChanges(List.of(change)))
                .build();
        return getConnection(cluster, 0)
                .request(MetadataMessages.COMMIT, request, CommitResponse.parser(), MetadataService.TIMEOUT)
                .join()
                .getOutcome();
    }

    private static void disconnectFollowers(TestCluster cluster, int leaderIndex) {
        for (int offset = 1; offset < 3; offset++) {
            cluster.getCatalogTransport((leaderIndex + offset) % 3).disconnect("the test cuts this replica off");
        }
    }

    private static boolean isReadAnswered(TestCluster cluster, int replicaIndex) {
        return getConnection(cluster, replicaIndex)
                .request(
                        MetadataMessages.READ_POSITION,
                        Unpooled.EMPTY_BUFFER,
                        Payloads::copyBytes,
                        MetadataService.TIMEOUT)
                .handle((_, error) -> error == null)
                .join();
    }

    private static Connection getConnection(TestCluster cluster, int replicaIndex) {
        return cluster.getWorkerTransport(0)
                .getConnection(cluster.getCatalogAddresses().get(replicaIndex), Lane.CONTROL);
    }
}
