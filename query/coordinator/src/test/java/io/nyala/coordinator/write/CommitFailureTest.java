package io.nyala.coordinator.write;

import static io.nyala.coordinator.session.FakeServices.createFake;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.InternalChannel;
import io.nyala.coordinator.session.FakeServices;
import io.nyala.coordinator.session.ProtocolSession;
import io.nyala.coordinator.session.Session;
import io.nyala.coordinator.session.SessionServices;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.session.UpsertWriter;
import io.nyala.coordinator.transaction.InsertBuffer;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitClient;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.blob.CorruptBlobException;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import java.lang.reflect.Constructor;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Injects each failure into each step of a commit, alone and in a batch. A change of the catalog stands for its rows. */
@Timeout(60)
class CommitFailureTest implements UpsertWriter {
    private static final String SUCCESS = "00000";

    enum Step {
        WRITE,
        /** The transaction has the change of the rows. Unlike the others, this step fails only once. */
        CHANGE,
        CLIENT_CHECK,
        PROBE,
        /** The catalog has answered without an effect, or has not been reached. */
        REFUSAL,
        /** The commit has taken effect. */
        RESPONSE
    }

    /** @param expectedSqlState that of the client, whose commit has taken effect once after RESPONSE, and otherwise not at all */
    record Failure(Step step, Throwable error, String expectedSqlState) {}

    private final NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback("worker"));
    private final SessionServices services = FakeServices.createServices(createMetadata(), null, transport);
    private final CompletableFuture<Boolean> blockerStart = new CompletableFuture<>();
    private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();
    private final AtomicInteger appliedCount = new AtomicInteger();
    private final Session blocker = openSession(new InternalChannel()).getSession();
    private final ProtocolSession client = openSession(new InternalChannel() {
        @Override
        public void verifyAfterDelay() {
            injectFailure(Step.CLIENT_CHECK);
        }

        @Override
        public void verifyConnection() {
            injectFailure(Step.PROBE);
        }
    });
    private volatile @Nullable Failure injectedFailure;
    private volatile boolean hasShared;

    @AfterEach
    void closeTransport() {
        testEnd.complete(true);
        transport.close();
    }

    static Stream<Arguments> listCases() {
        NyalaException closeError = new NyalaException(SqlState.CONNECTION_FAILURE, "the client has closed");
        return Stream.of(
                        new Failure(Step.WRITE, new NyalaException(SqlState.DISK_FULL, "full"), "53100"),
                        new Failure(Step.WRITE, new NyalaException(SqlState.CANNOT_CONNECT_NOW, "outage"), "57P03"),
                        new Failure(Step.WRITE, new OutOfMemoryError(), "53200"),
                        new Failure(Step.CLIENT_CHECK, closeError, "08006"),
                        new Failure(Step.PROBE, closeError, "08006"),
                        new Failure(Step.REFUSAL, new NyalaException(SqlState.CANNOT_CONNECT_NOW, "outage"), "57P03"),
                        new Failure(
                                Step.REFUSAL, new NyalaException(SqlState.SERIALIZATION_FAILURE, "conflict"), "40001"),
                        new Failure(
                                Step.RESPONSE,
                                new NyalaException(SqlState.STATEMENT_COMPLETION_UNKNOWN, "lost"),
                                "40003"),
                        new Failure(Step.RESPONSE, new OutOfMemoryError(), "40003"),
                        new Failure(Step.RESPONSE, new StackOverflowError(), "40003"),
                        new Failure(Step.RESPONSE, new IllegalStateException(), "40003"))
                .flatMap(failure -> Stream.of(Arguments.of(failure, false), Arguments.of(failure, true)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void outcomeIsTheSameAloneAndInABatch(Failure failure, boolean isShared) {
        if (isShared) {
            startBlocker();
        }
        injectedFailure = failure;
        bufferRows(client.getSession());

        assertThat(commitRows()).isEqualTo(failure.expectedSqlState);

        assertThat(hasShared).isEqualTo(isShared);
        assertThat(appliedCount).hasValue(failure.step == Step.RESPONSE ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeOfBufferedRowsWaitsForTheCopyOfACorruptMetadataFile(boolean isShared)
            throws ReflectiveOperationException {
        Constructor<CorruptBlobException> constructor =
                CorruptBlobException.class.getDeclaredConstructor(Path.class, long.class);
        constructor.setAccessible(true);
        if (isShared) {
            startBlocker();
        }
        injectedFailure = new Failure(Step.CHANGE, constructor.newInstance(Path.of("pack"), 0), SUCCESS);
        bufferRows(client.getSession());

        assertThat(commitRows()).isEqualTo(SUCCESS);

        assertThat(injectedFailure).isNull();
        assertThat(appliedCount).hasValue(1);
    }

    private void startBlocker() {
        bufferRows(blocker);
        Thread.startVirtualThread(new FutureTask<>(blocker::commitImplicitly, null));
        blockerStart.join();
    }

    @Override
    public Set<Integer> assignedColumnIds() {
        return Set.of();
    }

    /** While the commit of blocker runs, that of another session joins a batch. */
    @Override
    public void writeRows(StatementContext context, InsertBuffer rows) {
        if (context.getSession() == blocker) {
            blockerStart.complete(true);
            testEnd.join();
        } else if (context.getSession() != client.getSession()) {
            hasShared = true;
        }
        injectFailure(Step.WRITE);
        context.addChange(new Change.CreateSchema(AppendBatchTest.TABLE_ID + 1, "written", Role.ADMINISTRATOR_ID));
        injectFailure(Step.CHANGE);
    }

    /** Returns the SQLSTATE that the protocol reports. */
    private String commitRows() {
        try {
            client.commitImplicitTransaction();
            return SUCCESS;
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError e) {
            return client.qualifyError(NyalaException.from(e)).getSqlState().getCode();
        }
    }

    private ProtocolSession openSession(ClientChannel channel) {
        return MaintenanceTransaction.openSession(services, AppendBatchTest.ROLE, channel);
    }

    private void bufferRows(Session session) {
        session.getTransaction().getWriteQueryIds().add("insert");
        session.getTransaction()
                .getPendingChanges()
                .getInsertBuffers()
                .put(
                        AppendBatchTest.TABLE_ID,
                        new InsertBuffer(
                                AppendBatchTest.SNAPSHOT
                                        .findTable(AppendBatchTest.TABLE_ID)
                                        .orElseThrow(),
                                AppendBatchTest.SNAPSHOT,
                                this));
    }

    private void injectFailure(Step step) {
        Failure failure = injectedFailure;
        if (failure != null && failure.step == step) {
            injectedFailure = step == Step.CHANGE ? null : failure;
            if (failure.error instanceof Error fatalError) {
                throw fatalError;
            }
            throw (RuntimeException) failure.error;
        }
    }

    private MetadataService createMetadata() {
        return createFake(MetadataService.class, (_, method, arguments) -> switch (method.getName()) {
            case "getSnapshot" -> AppendBatchTest.SNAPSHOT;
            case "getFencedSnapshot" -> CompletableFuture.completedFuture(AppendBatchTest.SNAPSHOT);
            case "commitChanges" -> {
                Futures.awaitResult(((CommitClient) arguments[3]).prober().get());
                injectFailure(Step.REFUSAL);
                appliedCount.incrementAndGet();
                injectFailure(Step.RESPONSE);
                yield new CommitResult(9, false);
            }
            case "getCommitOutageNanos" -> 0L;
            case "announceChanges" -> null;
            default -> throw new AssertionError("unexpected call of " + method);
        });
    }
}
