package io.nyala.coordinator.write;

import static io.nyala.coordinator.session.FakeServices.createFake;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.InternalChannel;
import io.nyala.coordinator.session.FakeServices;
import io.nyala.coordinator.session.Session;
import io.nyala.coordinator.session.SessionServices;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.session.UpsertWriter;
import io.nyala.coordinator.transaction.InsertBuffer;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.Snapshots;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.vector.type.DataType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Injects failures into the steps of a shared commit. A change of the catalog stands for its rows. */
@Timeout(60)
class AppendBatchTest implements UpsertWriter {
    static final int TABLE_ID = 20_000;
    static final MetadataSnapshot SNAPSHOT = Snapshots.createEmpty()
            .withUncommitted(List.of(new Change.CreateTable(
                    TABLE_ID,
                    Schema.PUBLIC_ID,
                    "t",
                    Role.ADMINISTRATOR_ID,
                    List.of(new Column(1, "a", DataType.INTEGER, false)),
                    List.of())));
    static final Role ROLE = new Role(Role.ADMINISTRATOR_ID, "admin", true, true, null, List.of());

    private final NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback("worker"));
    private final List<Duration> commitTimeouts = new ArrayList<>();
    private final SessionServices services = FakeServices.createServices(createMetadata(), null, transport);
    private final InsertBuffer buffer =
            new InsertBuffer(SNAPSHOT.findTable(TABLE_ID).orElseThrow(), SNAPSHOT, this);
    private final AppendBatch batch = new AppendBatch(services, ROLE, ResourceGroup.NONE, buffer);
    private Consumer<StatementContext> writeStep = _ -> {};
    private @Nullable Throwable commitError;

    @AfterEach
    void closeTransport() {
        transport.close();
    }

    static Stream<Throwable> listLocalFailures() {
        return Stream.of(new OutOfMemoryError(), new StackOverflowError(), new IllegalStateException());
    }

    @ParameterizedTest
    @MethodSource("listLocalFailures")
    void localFailureAfterTheSendHasAnUnknownOutcome(Throwable error) {
        StatementContext member = addMember(createMember());
        commitError = error;

        batch.commitRows();

        assertThatThrownBy(() -> batch.awaitCommit(member))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.STATEMENT_COMPLETION_UNKNOWN);
    }

    @ParameterizedTest
    @MethodSource("listLocalFailures")
    void membersCommitAloneAfterALocalFailureBeforeTheSend(Throwable error) {
        StatementContext member = addMember(createMember());
        writeStep = _ -> {
            if (error instanceof Error fatalError) {
                throw fatalError;
            }
            throw (RuntimeException) error;
        };

        batch.commitRows();

        assertThat(batch.awaitCommit(member)).isFalse();
        assertThat(commitTimeouts).isEmpty();
    }

    @Test
    void membersCommitAloneAfterARejectionWithinTheirRemainingTime() {
        Session session = createMember();
        StatementContext member = addMember(session);
        writeStep = context -> context.getSession()
                .getCatalogCalls()
                .recordWait(Duration.ofSeconds(8).toNanos());
        commitError = new NyalaException(SqlState.SERIALIZATION_FAILURE, "rejected");

        batch.commitRows();

        assertThat(batch.awaitCommit(member)).isFalse();
        commitError = null;
        session.getCatalogCalls().commitChanges(List.of(), List.of(), false);
        assertThat(commitTimeouts.getLast()).isLessThan(Duration.ofSeconds(6));
    }

    @Test
    void batchHasTheLeastRemainingTimeOfItsMembers() {
        Session session = createMember();
        session.getCatalogCalls().recordWait(Duration.ofSeconds(8).toNanos());
        addMember(createMember());
        addMember(session);

        batch.commitRows();

        assertThat(commitTimeouts.getFirst()).isLessThan(Duration.ofSeconds(6));
    }

    @Test
    void cancelledMemberReleasesTheOthersAndEndsTheWaitOfTheBatch() throws InterruptedException {
        Session cancelled = createMember();
        StatementContext cancelledMember = addMember(cancelled);
        StatementContext otherMember = addMember(createMember());
        CompletableFuture<Boolean> waitStart = new CompletableFuture<>();
        writeStep = context -> {
            waitStart.complete(true);
            context.awaitResult(new CompletableFuture<>());
        };
        Thread batchThread = Thread.startVirtualThread(batch::commitRows);
        waitStart.join();

        cancelled.getCancellation().cancelSession(new NyalaException(SqlState.QUERY_CANCELED, "cancelled"));

        assertThatThrownBy(() -> batch.awaitCommit(cancelledMember)).hasMessage("cancelled");
        assertThat(batchThread.join(Duration.ofSeconds(20))).isTrue();
        assertThat(batch.awaitCommit(otherMember)).isFalse();
        assertThat(commitTimeouts).isEmpty();
    }

    @Override
    public Set<Integer> assignedColumnIds() {
        return Set.of();
    }

    @Override
    public void writeRows(StatementContext context, InsertBuffer rows) {
        writeStep.accept(context);
        context.addChange(new Change.CreateSchema(TABLE_ID + 1, "written", Role.ADMINISTRATOR_ID));
    }

    private Session createMember() {
        return MaintenanceTransaction.openSession(services, ROLE, new InternalChannel())
                .getSession();
    }

    private StatementContext addMember(Session session) {
        batch.addMember(session, buffer);
        return new StatementContext(session, "", Parameters.NONE);
    }

    private MetadataService createMetadata() {
        return createFake(MetadataService.class, (_, method, arguments) -> switch (method.getName()) {
            case "getSnapshot" -> SNAPSHOT;
            case "getFencedSnapshot" -> CompletableFuture.completedFuture(SNAPSHOT);
            case "commitChanges" -> {
                commitTimeouts.add((Duration) arguments[4]);
                if (commitError != null) {
                    throw commitError;
                }
                yield new CommitResult(9, false);
            }
            case "getCommitOutageNanos" -> 0L;
            case "announceChanges" -> null;
            default -> throw new AssertionError("unexpected call of " + method);
        });
    }
}
