package io.nyala.coordinator.session;

import static io.nyala.coordinator.session.FakeServices.createFake;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nyala.analyzer.context.Parameters;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientChannel;
import io.nyala.coordinator.client.ClientSession;
import io.nyala.coordinator.client.Portal;
import io.nyala.coordinator.statement.Commands;
import io.nyala.coordinator.write.FileLocker;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.Snapshots;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.runtime.setting.ResourceGroup;
import io.nyala.vector.type.DataType;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks a session's use of the fence and of commits against a metadata service whose answers the test chooses. */
class SessionVisibilityTest {
    private static final int TABLE_ID = 20_000;
    private static final Role ADMINISTRATOR = new Role(Role.ADMINISTRATOR_ID, "admin", true, true, null, List.of());
    private static final Change CREATE_TABLE = new Change.CreateTable(
            TABLE_ID,
            Schema.PUBLIC_ID,
            "t",
            Role.ADMINISTRATOR_ID,
            List.of(new Column(1, "a", DataType.INTEGER, false)),
            List.of());

    private final NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback("worker"));
    private final List<Long> requestedVersions = new ArrayList<>();
    private final List<Object> commits = new ArrayList<>();
    private MetadataSnapshot localSnapshot = createSnapshot(1);
    private CompletableFuture<MetadataSnapshot> fenceResult = CompletableFuture.completedFuture(localSnapshot);
    private Supplier<CommitResult> commitOutcome = () -> new CommitResult(9, false);
    private long requestNanos;
    private long overdueVersion;
    private boolean hasClientClosed;
    private final ProtocolSession session = createSession();

    @AfterEach
    void closeTransport() {
        transport.close();
    }

    @Test
    void findsATableThatOnlyTheFenceKnows() {
        fenceResult = answerLater(createSnapshot(2, CREATE_TABLE));

        assertThat(runScript("DESCRIBE t")).containsExactly("a");
    }

    @Test
    void returnsNoResultOfATableThatTheFenceKnowsAsDropped() {
        localSnapshot = createSnapshot(2, CREATE_TABLE);
        fenceResult = answerLater(createSnapshot(3));

        assertThatThrownBy(() -> runScript("DESCRIBE t"))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.UNDEFINED_TABLE);
    }

    @Test
    void appliesAStatementTimeLimitThatOnlyTheFenceKnows() {
        ResourceGroup group = new ResourceGroup(TABLE_ID, "g", Map.of()).withOption("max_statement_time", "1 ms");
        fenceResult = answerLater(createSnapshot(
                2,
                new Change.CreateObject(group.encodeObject()),
                new Change.AlterRole(
                        group.assignToRole(
                                localSnapshot.findRole(Role.ADMINISTRATOR_ID).orElseThrow()),
                        localSnapshot.findRole(Role.ADMINISTRATOR_ID).orElseThrow())));
        Session state = session.getSession();
        state.beginStatement(state.parseStatements("SELECT 1").getFirst().statement());

        assertThatThrownBy(() -> {
                    new StatementScopes(new StatementContext(state, "", Parameters.NONE), state, null)
                            .planFenced(scope -> scope);
                    state.getCancellation()
                            .awaitResult(new CompletableFuture<>().completeOnTimeout(0, 10, TimeUnit.SECONDS));
                })
                .hasMessageContaining("max_statement_time");
    }

    @Test
    void reportsAFailedFenceInsteadOfAMissingTable() {
        fenceResult = CompletableFuture.failedFuture(new NyalaException(SqlState.CANNOT_CONNECT_NOW, "unreachable"));

        assertThatThrownBy(() -> runScript("DESCRIBE t")).hasMessage("unreachable");
    }

    @Test
    void statementsShareAPollOnlyWithinOneRequest() {
        runScript("SHOW TABLES; SHOW TABLES");
        assertThat(requestedVersions).hasSize(1);

        runScript("SHOW TABLES");

        assertThat(requestedVersions).hasSize(2);
    }

    @Test
    void statementThatHasWaitedEndsTheSharingOfAPoll() {
        runScript("SHOW TABLES; SELECT pg_sleep(0.001); SHOW TABLES");

        assertThat(requestedVersions).hasSize(2);
    }

    @Test
    void onlyAWriteAsksForTheVersionOfOverdueCommits() {
        overdueVersion = 7;
        runScript("SHOW TABLES");
        runScript("DROP TABLE IF EXISTS t");

        assertThat(requestedVersions).containsExactly(0L, 7L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP POLICY IF EXISTS p ON t",
                "CREATE POLICY p ON t USING (true)",
                "ALTER POLICY p ON t USING (true)",
                "DROP FUNCTION IF EXISTS f",
                "CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql RETURN 1",
                "REFRESH TABLE t",
                "COPY t FROM STDIN",
                "VACUUM FULL t"
            })
    void writePassesTheBarrierBeforeItsSnapshot(String sql) {
        overdueVersion = 7;
        fenceResult = CompletableFuture.failedFuture(new NyalaException(SqlState.CANNOT_CONNECT_NOW, "unreachable"));

        assertThatThrownBy(() -> runScript(sql)).hasMessage("unreachable");

        assertThat(requestedVersions).containsExactly(7L);
    }

    /** Its client may have abandoned a commit on another connection meanwhile. */
    @Test
    void laterWriteOfAnOpenTransactionPassesTheBarrierAgain() throws InterruptedException {
        runScript("BEGIN; DROP TABLE IF EXISTS t");
        overdueVersion = 7;
        Thread.sleep(WriteBarrier.VALIDITY);

        runScript("DROP TABLE IF EXISTS t");

        assertThat(requestedVersions).last().isEqualTo(7L);
    }

    /** A later DROP TABLE IF EXISTS of that client would have found nothing, and so have left the catalog no conflict. */
    @Test
    void delayedRequestOfAClosedClientIsNotCommitted() {
        hasClientClosed = true;

        assertThatThrownBy(() -> runScript("CREATE TABLE t (a int)", System.nanoTime() - 200_000_000))
                .hasMessage("the client has closed");

        assertThat(commits).isEmpty();
    }

    /** The fake services cannot run a query, so the statements fail after they have taken their snapshot. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO t VALUES (1)",
                "INSERT INTO t VALUES ((SELECT count(*) FROM t))",
                "INSERT INTO t WITH c AS (TABLE t) VALUES ((TABLE c))",
                "INSERT OVERWRITE t VALUES (1)"
            })
    void insertOfValuesRenewsAnExpiredBarrier(String sql) throws InterruptedException {
        localSnapshot = createSnapshot(2, CREATE_TABLE);
        fenceResult = CompletableFuture.completedFuture(localSnapshot);
        runScript("BEGIN; DROP TABLE IF EXISTS u");
        overdueVersion = 7;
        Thread.sleep(WriteBarrier.VALIDITY);

        Throwable error = catchThrowable(() -> runScript(sql));

        assertThat(requestedVersions).as("after %s", error).last().isEqualTo(7L);
    }

    /** Under REPEATABLE READ the description takes the snapshot on which the write later runs. */
    @ParameterizedTest
    @CsvSource({"REPEATABLE READ, 7", "READ COMMITTED, 0"})
    void descriptionOfAWritePassesTheBarrierOnlyIfItPinsTheSnapshot(String isolationLevel, long expectedVersion) {
        localSnapshot = createSnapshot(7, CREATE_TABLE);
        fenceResult = CompletableFuture.completedFuture(localSnapshot);
        overdueVersion = 7;
        runScript("BEGIN ISOLATION LEVEL " + isolationLevel);

        session.prepareStatement("", "DELETE FROM t WHERE a = $1", List.of());
        session.describeStatement("");

        assertThat(requestedVersions).first().isEqualTo(expectedVersion);
    }

    @Test
    void lockWaitThatAnOutageEndsSendsNoFurtherRequest() {
        localSnapshot = createSnapshot(2, CREATE_TABLE, new Operation.RaiseFeatureLevel(FeatureLevel.SUPPORTED));
        fenceResult = CompletableFuture.completedFuture(localSnapshot);
        commitOutcome = () -> {
            throw commits.size() == 1
                    ? new NyalaException(SqlState.SERIALIZATION_FAILURE, "the table is locked")
                    : new NyalaException(SqlState.CANNOT_CONNECT_NOW, "unreachable");
        };

        FileLocker locker =
                new FileLocker(new StatementContext(session.getSession(), "", new Parameters.Declared(List.of())));

        assertThatThrownBy(() -> locker.lockTable(TABLE_ID)).hasMessage("unreachable");

        assertThat(commits)
                .as("the request for the lock, and the one to queue it")
                .hasSize(2);
    }

    @Test
    void neverAsksForLessThanItHasReadOrWritten() {
        fenceResult = CompletableFuture.completedFuture(createSnapshot(5));
        localSnapshot = createSnapshot(5);
        runScript("SHOW TABLES");
        runScript("CREATE TABLE t (a int); COMMIT; SHOW TABLES");

        assertThat(requestedVersions).containsExactly(0L, 5L, 9L);
    }

    @Test
    void neverRepeatsACommitWhoseOutcomeIsUnknown() {
        commitOutcome = () -> {
            throw new NyalaException(SqlState.STATEMENT_COMPLETION_UNKNOWN, "unknown");
        };

        assertThatThrownBy(() -> runScript("BEGIN; CREATE TABLE t (a int); COMMIT"))
                .hasMessage("unknown");
        runScript("COMMIT");

        assertThat(commits).hasSize(1);
        assertThat(session.getTransactionStatus()).isEqualTo(ClientSession.TransactionStatus.IDLE);
    }

    @Test
    void lackOfMemoryDuringACommitLeavesItsOutcomeUnknown() {
        NyalaException error = NyalaException.from(new OutOfMemoryError("Java heap space"));
        commitOutcome = () -> {
            throw error;
        };
        assertThatThrownBy(() -> runScript("CREATE TABLE t (a int)")).isSameAs(error);
        assertThat(session.qualifyError(error).getSqlState()).isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);

        runScript("SHOW TABLES");
        assertThat(session.qualifyError(error)).isSameAs(error);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE IF EXISTS u", "CREATE TABLE IF NOT EXISTS t (a int)"})
    void writeThatChangesNothingIsAcknowledgedOnlyByTheCatalog(String sql) {
        localSnapshot = createSnapshot(2, CREATE_TABLE);
        fenceResult = CompletableFuture.completedFuture(localSnapshot);
        commitOutcome = () -> {
            throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, "the witnesses are unreachable");
        };

        assertThatThrownBy(() -> runScript(sql)).hasMessage("the witnesses are unreachable");
        assertThat(runScript("DROP TABLE IF EXISTS pg_temp.u; DESCRIBE t")).containsExactly("a");
    }

    /** Returns the first column of all results. */
    private List<Object> runScript(String sql) {
        return runScript(sql, System.nanoTime());
    }

    private List<Object> runScript(String sql, long sentNanos) {
        requestNanos = sentNanos;
        List<Object> values = new ArrayList<>();
        try {
            for (Portal portal : session.openScript(sql)) {
                portal.execute(
                        Long.MAX_VALUE,
                        batch -> IntStream.range(0, batch.rowCount())
                                .forEach(row -> values.add(batch.getColumn(0).getValue(DataType.TEXT, row))));
            }
            session.commitImplicitTransaction();
            return values;
        } catch (NyalaException e) {
            session.failTransaction();
            throw e;
        }
    }

    /** Returns a future that completes only when the session waits for it, and so after it has planned once. */
    private static CompletableFuture<MetadataSnapshot> answerLater(MetadataSnapshot snapshot) {
        return new CompletableFuture<>() {
            @Override
            public CompletableFuture<MetadataSnapshot> copy() {
                complete(snapshot);
                return this;
            }
        };
    }

    private ProtocolSession createSession() {
        MetadataService metadata =
                createFake(MetadataService.class, (_, method, arguments) -> switch (method.getName()) {
                    case "getSnapshot" -> localSnapshot;
                    case "allocateObjectId" -> TABLE_ID;
                    case "getFencedSnapshot" -> {
                        requestedVersions.add((Long) arguments[0]);
                        yield fenceResult;
                    }
                    case "commitChanges" -> {
                        commits.add(arguments[0]);
                        yield commitOutcome.get();
                    }
                    case "waitForOverdueCommits" -> CompletableFuture.completedFuture(overdueVersion);
                    case "beginWrite" -> 1L;
                    case "getCommitOutageNanos" -> 0L;
                    case "announceChanges", "abortWrite" -> null;
                    default -> throw new AssertionError("unexpected call of " + method);
                });
        ClientChannel channel = createFake(ClientChannel.class, (_, method, _) -> switch (method.getName()) {
            case "getRequestNanos", "getConnectedNanos" -> requestNanos;
            case "verifyPendingClose" -> {
                if (hasClientClosed) {
                    throw new NyalaException(SqlState.CONNECTION_FAILURE, "the client has closed");
                }
                yield null;
            }
            case "getProcessId" -> 1;
            case "getClientAddress" -> "";
            default -> null;
        });
        SessionServices services = FakeServices.createServices(metadata, null, transport);
        return new ProtocolSession(services, Commands::createCommand, ADMINISTRATOR, Map.of(), channel);
    }

    private static MetadataSnapshot createSnapshot(long version, Change... changes) {
        MetadataSnapshot content = Snapshots.createEmpty().withUncommitted(List.of(changes));
        return createFake(MetadataSnapshot.class, (_, method, arguments) -> {
            try {
                return method.getName().equals("getVersion") ? version : method.invoke(content, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }
}
