package io.nyala.testing.client;

import static io.nyala.testing.client.PairFixture.SUCCESS;
import static io.nyala.testing.client.TransactionKind.ADD_COLUMN;
import static io.nyala.testing.client.TransactionKind.DROP_COLUMN;
import static io.nyala.testing.client.TransactionKind.DROP_NOT_NULL;
import static io.nyala.testing.client.TransactionKind.GRANT_SELECT;
import static io.nyala.testing.client.TransactionKind.IMPORT;
import static io.nyala.testing.client.TransactionKind.INSERT;
import static io.nyala.testing.client.TransactionKind.MOVE_TABLE;
import static io.nyala.testing.client.TransactionKind.RENAME_COLUMN_TO_X;
import static io.nyala.testing.client.TransactionKind.RENAME_SCHEMA_TO_C;
import static io.nyala.testing.client.TransactionKind.RENAME_TABLE;
import static io.nyala.testing.client.TransactionKind.SORT_BY;
import static io.nyala.testing.client.TransactionKind.TAKE_TABLE;
import static io.nyala.testing.client.TransactionKind.WIDEN_COLUMN;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.metadata.Change;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Runs each TransactionKind beside every other, beside compaction, and twice under one label or sequence number. */
@Timeout(900)
class TransactionPairTest {
    private static final int THREAD_COUNT = 8;
    private static final List<TransactionKind> APPENDS = List.of(INSERT, IMPORT);
    private static final List<TransactionKind> ORDINARY_ALTERS = List.of(
            ADD_COLUMN,
            DROP_COLUMN,
            RENAME_COLUMN_TO_X,
            WIDEN_COLUMN,
            DROP_NOT_NULL,
            SORT_BY,
            RENAME_TABLE,
            MOVE_TABLE,
            RENAME_SCHEMA_TO_C,
            TAKE_TABLE,
            GRANT_SELECT);

    /** Undo the effects of the transactions, so that a second execution would show. Those that fail are ignored. */
    private static final List<String> REVERSALS = List.of(
            "ALTER SCHEMA @c RENAME TO @a",
            "DROP SCHEMA @c",
            "ALTER SCHEMA @d RENAME TO @a",
            "CREATE SCHEMA @a",
            "ALTER TABLE @a.renamed RENAME TO t",
            "ALTER TABLE @b.t SET SCHEMA @a",
            "DROP TABLE @a.t_old",
            "DROP TABLE @a.@dropped",
            "DROP VIEW @b.weights",
            "CREATE TABLE @a.t (id int, w int, day int) PARTITIONED BY (day)",
            "ALTER TABLE @a.t RENAME x TO w",
            "ALTER TABLE @a.t RENAME y TO w",
            "ALTER TABLE @a.t RENAME w2 TO w",
            "ALTER TABLE @a.t ADD w int",
            "ALTER TABLE @a.t DROP c",
            "ALTER TABLE @a.t SORT BY (id)",
            "ALTER TABLE @a.t OWNER TO @owner",
            "REVOKE SELECT ON @a.t FROM @reader",
            "CREATE OR REPLACE VIEW @a.v AS SELECT id FROM @a.u",
            "COMMENT ON VIEW @a.v IS NULL",
            "CREATE TABLE @b.granted (id int); GRANT SELECT ON @b.granted TO @reader",
            "DROP ROLE @member",
            "ALTER RESOURCE GROUP @b RENAME TO @a",
            "CREATE RESOURCE GROUP @a",
            "ALTER ROLE @reader RESOURCE GROUP NONE",
            "CREATE ROLE @group",
            "ALTER ROLE @operator SUPERUSER",
            "REVOKE @group FROM @operator",
            "INSERT INTO @a.t (id, w, day) VALUES (1, 11, 1), (9, 90, 2)");

    private static LocalCluster cluster;

    private static final Map<Pair, Outcome> serialOutcomes = new ConcurrentHashMap<>();

    private record Pair(TransactionKind first, TransactionKind second) {}

    /** @param state empty unless both transactions have committed */
    private record Outcome(List<String> sqlStates, Set<String> state) {}

    private record Sessions(Connection first, Connection second) implements AutoCloseable {
        Sessions() throws SQLException {
            this(openSession(0), openSession(1));
        }

        @Override
        public void close() throws SQLException {
            first.close();
            second.close();
        }
    }

    @FunctionalInterface
    private interface Check<T> {
        void addViolations(Sessions sessions, T subject, List<String> violations) throws SQLException;
    }

    @BeforeAll
    static void startCluster(@TempDir Path root) throws IOException, SQLException {
        cluster = LocalCluster.start(root, 2, 1, 1L << 30, Map.of("compaction-delay", "1s"))
                .awaitFeatureLevel();
        Path directory =
                Files.createDirectories(cluster.getImportDirectory("worker-1").resolve("pairs/day=2"));
        try (Connection connection = cluster.openConnection(0);
                OutputStream output = Files.newOutputStream(directory.resolve("rows.parquet"))) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SELECT 5 AS id, 50 AS w) TO STDOUT (FORMAT parquet)", output);
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void everyChangeThatSqlProducesHasATransaction() {
        List<Class<?>> internalClasses = List.of(
                Change.Verify.class,
                Change.SplitReplicaSet.class,
                Change.VerifyReplicas.class,
                Change.RecordTime.class,
                Change.RecordLabel.class,
                Change.LockFiles.class,
                Change.QueueLock.class,
                Change.AwaitLock.class,
                Change.ReplaceFiles.class,
                Change.SetFileAttributes.class,
                Change.UpdateReplicaSet.class);

        assertThat(Stream.concat(
                        internalClasses.stream(),
                        Arrays.stream(TransactionKind.values()).map(kind -> kind.changeClass)))
                .hasSameElementsAs(streamChangeClasses(Change.Request.class).toList());
    }

    /** Returns the kinds of change in group. Both kinds of Deletion count as one, since a setting chooses between them. */
    private static Stream<Class<?>> streamChangeClasses(Class<?> group) {
        return group.isSealed() && group != Change.Deletion.class
                ? Arrays.stream(group.getPermittedSubclasses()).flatMap(TransactionPairTest::streamChangeClasses)
                : Stream.of(group);
    }

    @ParameterizedTest
    @EnumSource
    void twoCommittedTransactionsMatchASerialOrder(TransactionKind first) throws InterruptedException {
        List<Pair> pairs = combineKinds(List.of(first), List.of(TransactionKind.values()));

        assertThat(findViolations(pairs, (sessions, pair, violations) -> {
                    Outcome actual = runPair(sessions, pair, true);
                    if (!actual.state().isEmpty()
                            && !actual.equals(getSerialOutcome(
                                    sessions, new Pair(/* first= */ pair.second(), /* second= */ pair.first())))
                            && !actual.equals(getSerialOutcome(sessions, pair))) {
                        violations.add(pair + " gives " + actual.state());
                    }
                }))
                .isEmpty();
    }

    @Test
    void appendsConflictWithNoAppendAndNoOrdinaryAlter() throws InterruptedException {
        List<Pair> pairs = combineKinds(APPENDS, APPENDS);
        pairs.addAll(combineKinds(APPENDS, ORDINARY_ALTERS));
        pairs.addAll(combineKinds(ORDINARY_ALTERS, APPENDS));

        assertThat(findViolations(pairs, (sessions, pair, violations) -> {
                    List<String> sqlStates = runPair(sessions, pair, true).sqlStates();
                    if (!sqlStates.equals(List.of(SUCCESS, SUCCESS))) {
                        violations.add(pair + " fails with " + sqlStates);
                    }
                }))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"INSERT", "TRUNCATE", "REBUILD_BY_RENAME", "DROP_COLUMN", "SORT_BY", "CREATE_VIEW"})
    void compactionConflictsWithNoTransaction(TransactionKind kind) throws SQLException {
        String hasManyFiles = "SELECT count(*) >= 4 FROM system.files WHERE schema_name = '@a'";
        try (Sessions sessions = new Sessions();
                PairFixture fixture = new PairFixture(sessions.second());
                Connection locker = openSession(0)) {
            Await.waitUntil("a lock keeps compaction from merging enough files for a round", () -> {
                fixture.trySql(locker, "ROLLBACK");
                fixture.query("INSERT INTO @a.t VALUES (7, 70, 1); COMMIT; ".repeat(4));
                return fixture.trySql(locker, "BEGIN; UPDATE @a.t SET w = w").equals(SUCCESS)
                        && fixture.query(hasManyFiles).equals(List.of("t"));
            });
            assertThat(fixture.trySql(sessions.first(), "BEGIN; " + kind.sql)).isEqualTo(SUCCESS);
            fixture.trySql(locker, "ROLLBACK");
            Await.waitUntil(
                    "compaction has merged the files",
                    () -> fixture.query(hasManyFiles).equals(List.of("f")));

            assertThat(fixture.trySql(sessions.first(), "COMMIT")).isEqualTo(SUCCESS);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET LOCAL load_label = '@'; ", TransactionKind.Sql.SET_SEQUENCE})
    void transactionThatIsRepeatedUnderItsLabelOrSequenceChangesNothing(String settings) throws InterruptedException {
        // A label excludes a sequence number.
        List<TransactionKind> kinds =
                List.copyOf(EnumSet.complementOf(EnumSet.of(TransactionKind.INSERT_UNDER_SEQUENCE)));
        assertThat(findViolations(kinds, (sessions, kind, violations) -> {
                    try (PairFixture fixture = new PairFixture(sessions.second())) {
                        String sql = settings + kind.sql;
                        assertThat(fixture.trySql(sessions.first(), sql)).isEqualTo(SUCCESS);
                        for (List<String> reversals : List.of(List.of(REVERSALS.getLast()), REVERSALS)) {
                            for (String reversal : reversals) {
                                fixture.trySql(sessions.second(), reversal);
                            }
                            Set<String> expectedState = fixture.readState();
                            String sqlState = fixture.trySql(sessions.first(), sql);
                            boolean hasOnlyNewRows = reversals.size() == 1;
                            if (!fixture.readState().equals(expectedState)) {
                                violations.add(kind + " is applied again");
                            } else if (hasOnlyNewRows
                                    && sqlState.equals("42710")
                                    && !kind.name().startsWith("REBUILD")
                                    && !(kind == TransactionKind.CREATE_ROLE
                                            && fixture.getLastErrorMessage()
                                                    .matches("ERROR: role .* already exists"))) {
                                violations.add(kind + " counts as another transaction");
                            }
                        }
                    }
                }))
                .isEmpty();
    }

    private static List<Pair> combineKinds(List<TransactionKind> firstKinds, List<TransactionKind> secondKinds) {
        List<Pair> pairs = new ArrayList<>();
        firstKinds.forEach(first -> secondKinds.forEach(second -> pairs.add(new Pair(first, second))));
        return pairs;
    }

    private static <T> List<String> findViolations(List<T> subjects, Check<T> check) throws InterruptedException {
        List<String> violations = Collections.synchronizedList(new ArrayList<>());
        List<Thread> threads = new ArrayList<>();
        AtomicInteger nextIndex = new AtomicInteger();
        for (int threadIndex = 0; threadIndex < THREAD_COUNT; threadIndex++) {
            threads.add(Thread.ofPlatform().start(() -> {
                int index = nextIndex.getAndIncrement();
                try (Sessions sessions = new Sessions()) {
                    for (; index < subjects.size(); index = nextIndex.getAndIncrement()) {
                        check.addViolations(sessions, subjects.get(index), violations);
                    }
                } catch (SQLException | RuntimeException | AssertionError e) {
                    violations.add("subject " + index + " throws " + e);
                }
            }));
        }
        for (Thread thread : threads) {
            thread.join();
        }
        return violations;
    }

    private static Outcome getSerialOutcome(Sessions sessions, Pair pair) throws SQLException {
        Outcome outcome = serialOutcomes.get(pair);
        if (outcome == null) {
            outcome = runPair(sessions, pair, false);
            serialOutcomes.put(pair, outcome);
        }
        return outcome;
    }

    /** @param isConcurrent whether the first transaction commits after the second one */
    private static Outcome runPair(Sessions sessions, Pair pair, boolean isConcurrent) throws SQLException {
        try (PairFixture fixture = new PairFixture(sessions.first())) {
            assertThat(fixture.trySql(sessions.first(), (isConcurrent ? "BEGIN; " : "") + pair.first().sql))
                    .as("%s alone", pair.first())
                    .isEqualTo(SUCCESS);
            String secondState = fixture.trySql(sessions.second(), pair.second().sql);
            String firstState = isConcurrent ? fixture.trySql(sessions.first(), "COMMIT") : SUCCESS;
            boolean isCommitted = firstState.equals(SUCCESS) && secondState.equals(SUCCESS);
            return new Outcome(List.of(firstState, secondState), isCommitted ? fixture.readState() : Set.of());
        }
    }

    /** A lock of the other session lasts until this one's statement has ended, so waiting for it is of no use. */
    private static Connection openSession(int workerIndex) throws SQLException {
        Connection connection = DriverManager.getConnection(
                cluster.getJdbcUrl(workerIndex) + "?preferQueryMode=simple",
                ClusterDirectory.ADMIN_NAME,
                cluster.getAdminPassword());
        LocalCluster.executeSql(connection, "SET lock_timeout = '1s'");
        return connection;
    }
}
