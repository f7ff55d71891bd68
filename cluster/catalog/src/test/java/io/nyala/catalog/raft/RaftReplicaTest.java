package io.nyala.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.nyala.catalog.proto.ReplicaStatus;
import io.nyala.catalog.state.CatalogStore;
import io.nyala.metadata.Operation;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.store.BlobSpiller;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AutoCloseableLock;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Timeout(120)
@Isolated("It finds threads of Ratis by their stacks")
class RaftReplicaTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int WRITE_PERMIT_COUNT = 4096;
    private static final byte[] ENTRY = createEntry(0);

    private final CatalogStore store = new CatalogStore();
    private NettyTransport transport;
    private RaftReplica replica;
    private RaftServer server;
    private final Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();

    @BeforeEach
    void startLeader(@TempDir Path directory) throws IOException {
        transport = NettyTransport.start(TransportConfig.forLoopback("catalog"));
        startReplica(directory, List.of(transport.getLocalAddress()));
        waitUntil(() -> replica.getLeaderTerm() != 0);
    }

    private void startReplica(Path directory, List<NodeAddress> addresses) throws IOException {
        StorageWatchdog watchdog = new StorageWatchdog(new RaftDirectory(directory.resolve("raft")));
        CatalogStateMachine stateMachine = new CatalogStateMachine(
                store,
                new SnapshotPolicy(100_000, Duration.ofMinutes(1)),
                new BlobSpiller(directory),
                watchdog,
                Runnable::run,
                () -> {});
        replica = new RaftReplica(
                watchdog,
                addresses,
                transport,
                stateMachine,
                RecoveryState.RESTARTED,
                new PeerFilter(transport.getClusterIdentity(), () -> null, false));
        server = stateMachine.getServer().join();
    }

    @AfterEach
    void stopReplica() throws IOException {
        replica.close();
        transport.close();
    }

    @Test
    void refusedEntriesKeepNoWritePermit() {
        for (int index = 0; index < WRITE_PERMIT_COUNT; index++) {
            assertThat(replica.appendEntry(ENTRY, () -> false)).failsWithin(TIMEOUT);
        }
        assertThat(replica.appendEntry(ENTRY, () -> true)).succeedsWithin(TIMEOUT);
        assertThat(store.getState().getVersion()).isEqualTo(1);
    }

    /** Another leader may have committed entries between the two terms. */
    @Test
    void entryIsRefusedIfTheTermChangesAfterItsPrecondition() {
        long term = replica.getLeaderTerm();
        CompletableFuture<?> append = replica.appendEntry(ENTRY, () -> {
            JavaUtils.callAsUnchecked(() -> server.transferLeadership(new TransferLeadershipRequest(
                    ClientId.randomId(), server.getId(), RaftDirectory.GROUP_ID, 1, null, TIMEOUT.toMillis())));
            waitUntil(() -> replica.getLeaderTerm() > term);
            return true;
        });
        assertThat(append).failsWithin(TIMEOUT);
        assertThat(replica.appendEntry(ENTRY, () -> true)).succeedsWithin(TIMEOUT);
        assertThat(store.getState().getVersion()).isEqualTo(1);
    }

    /** The read lock queues the closing thread, and then the eviction thread, for the write lock. */
    @Test
    void closeEndsDuringACacheEviction() throws IOException {
        for (int index = 0; index < 6; index++) {
            replica.appendEntry(createEntry(2200 << 10), () -> true).join();
        }
        RaftLogBase log =
                (RaftLogBase) server.getDivision(RaftDirectory.GROUP_ID).getRaftLog();
        FutureTask<Void> close = new FutureTask<>(() -> {
            replica.close();
            return null;
        });
        try (AutoCloseableLock _ = log.readLock()) {
            Thread.ofPlatform().daemon().start(close);
            waitUntil(() -> isAnyThreadIn("SegmentedRaftLog.close"));
            for (long index = log.getStartIndex(); index < log.getNextIndex(); index++) {
                assertThat(log.get(index)).isNotNull();
            }
            waitUntil(() -> !isAnyThreadIn("AwaitToRun$RunnableImpl.run") || isAnyThreadIn("checkAndEvictCache"));
        }
        assertThat(close).succeedsWithin(TIMEOUT);
    }

    /**
     * The read lock holds an append between Ratis's check of its term and its change of the log, and admits the requests of this
     * thread. A candidate whose log lacks the entry must not get a vote if the entry is acknowledged.
     */
    @Test
    void followerNeverBothVotesDuringAnAppendAndAcknowledgesIt(@TempDir Path directory) throws Exception {
        try (NettyTransport leader = NettyTransport.start(TransportConfig.forLoopback("leader"));
                NettyTransport third = NettyTransport.start(TransportConfig.forLoopback("third"))) {
            replica.close();
            startReplica(
                    directory, List.of(transport.getLocalAddress(), leader.getLocalAddress(), third.getLocalAddress()));
            ReplicaStatus status = ReplicaStatus.newBuilder()
                    .setVoting(true)
                    .setLastEntryIndex(-1)
                    .build();
            replica.compareLogs(Map.of("leader", status, "third", status), _ -> true);
            RaftRpcRequestProto header = RaftRpcRequestProto.newBuilder()
                    .setRequestorId(RaftPeerId.valueOf("replica-1").toByteString())
                    .setReplyId(server.getId().toByteString())
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftDirectory.GROUP_ID))
                    .build();
            AppendEntriesRequestProto entries = RaftLink.createHeartbeat(header, 1).toBuilder()
                    .addEntries(
                            LogEntryProto.newBuilder().setTerm(1).setMetadataEntry(MetadataProto.getDefaultInstance()))
                    .build();
            RequestVoteRequestProto vote = RequestVoteRequestProto.newBuilder()
                    .setServerRequest(header)
                    .setCandidateTerm(2)
                    .build();
            FutureTask<?> append =
                    new FutureTask<>(() -> replica.handleRequest(RaftMessages.APPEND_ENTRIES, entries.toByteArray()));
            RaftLogBase log =
                    (RaftLogBase) server.getDivision(RaftDirectory.GROUP_ID).getRaftLog();

            try (AutoCloseableLock _ = log.readLock()) {
                Thread.ofPlatform().daemon().start(append);
                waitUntil(() -> isAnyThreadIn("RaftLogBase.writeLock"));
                assertThatThrownBy(() -> replica.handleRequest(RaftMessages.REQUEST_VOTE, vote.toByteArray()))
                        .hasMessageContaining("still writing the entries of an earlier request");
                // This raises the term past the replica's lock, as its own candidacy does.
                assertThat(server.requestVote(vote).getTerm()).isEqualTo(2);
            }

            assertThatThrownBy(append::get).hasMessageContaining("has left term 1 during the append");
        }
    }

    private boolean isAnyThreadIn(String methodName) {
        return Thread.getAllStackTraces().entrySet().stream()
                .filter(thread -> !earlierThreads.contains(thread.getKey()))
                .flatMap(thread -> Arrays.stream(thread.getValue()))
                .anyMatch(frame -> frame.toString().contains(methodName));
    }

    private static byte[] createEntry(int paddingBytes) {
        UnknownFieldSet.Field padding = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.copyFrom(new byte[paddingBytes]))
                .build();
        return CatalogStore.createEntry(List.of(new Operation.AllocateObjectIds(1))).toBuilder()
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().addField(1000, padding).build())
                .build()
                .toByteArray();
    }

    private static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("nanoseconds until the timeout")
                    .isPositive();
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
    }
}
