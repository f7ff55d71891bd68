package io.nyala.daemon.warmup;

import io.nyala.common.NyalaException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs SampleStatements on a PrivateCluster, so that the first real queries do not pay for class initialization, call site
 * linkage and interpreted code. It needs no other node, and leaves nothing in the cluster's metadata, history or metrics.
 * See journal/cold-start.md.
 */
public final class WarmUp implements AutoCloseable {
    /** What the real worker does. Called by one thread. */
    public interface Activity {
        /** Whether the worker has other work now, or had some since the previous call. */
        boolean isBusy();

        /** Whether it has scanned enough rows to compile the kernels, with the profiles of real data. */
        boolean hasRunFragments();
    }

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final Duration FIRST_ROUND_TIMEOUT = Duration.ofSeconds(30);

    /** Queries that arrive at shorter intervals keep the warm-up paused. */
    private static final Duration BUSY_POLL_INTERVAL = Duration.ofMillis(200);

    /** A worker that is too busy to finish the rounds in this time has compiled its code for real queries. */
    private static final Duration MAX_DURATION = Duration.ofMinutes(10);

    /** The earlier rounds are short, so that the planner is compiled before the worker joins. */
    static final int FIRST_LARGE_ROUND_INDEX = 8;

    /** The default rounds then call a method that runs once per query often enough for C2. */
    static final int SMALL_QUERIES_PER_ROUND = 500;

    private final CountDownLatch firstRoundEnded = new CountDownLatch(1);
    private final long startNanos = System.nanoTime();
    private final int roundCount;
    private final Activity activity;
    private final Thread thread;
    private volatile boolean isBeforeJoin = true;
    private volatile boolean isClosed;

    /** Confined to thread. Excludes the queries of runSmallQueriesUntilJoin. */
    private int statementCount;

    private WarmUp(Path directory, int roundCount, @Nullable SSLContext tlsContext, Activity activity) {
        this.roundCount = roundCount;
        this.activity = activity;
        thread = Thread.ofPlatform().daemon().name("warm-up").unstarted(() -> runCluster(directory, tlsContext));
    }

    /**
     * Returns after the first round, which links the code, and at the latest when all rounds are done or timeout has
     * passed. The remaining rounds then run whenever the worker is idle, until the result is closed.
     * Uses and then deletes directory. A failure, such as a full disk, is logged: a cold worker is still a worker.
     */
    public static WarmUp startRounds(
            Path directory, int roundCount, Duration timeout, @Nullable SSLContext tlsContext, Activity activity)
            throws InterruptedException {
        WarmUp warmUp = new WarmUp(directory, roundCount, tlsContext, activity);
        warmUp.thread.start();
        try {
            if (warmUp.firstRoundEnded.await(FIRST_ROUND_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                warmUp.thread.join(timeout.minusNanos(System.nanoTime() - warmUp.startNanos));
            }
        } finally {
            warmUp.isBeforeJoin = false;
        }
        return warmUp;
    }

    @Override
    public void close() throws InterruptedException {
        isClosed = true;
        LockSupport.unpark(thread);
        thread.join(FIRST_ROUND_TIMEOUT);
    }

    /** Call after close. */
    int getStatementCount() {
        return statementCount;
    }

    private void runCluster(Path directory, @Nullable SSLContext tlsContext) {
        try (PrivateCluster cluster = new PrivateCluster(directory)) {
            runSessions(cluster.startWorkers(tlsContext));
            LOG.info(
                    "Warmed up with {} statements in {} ms",
                    statementCount,
                    (System.nanoTime() - startNanos) / 1_000_000);
        } catch (IOException
                | SQLException
                | InterruptedException
                | ExecutionException
                | UncheckedIOException
                | NyalaException e) {
            LOG.warn("The warm-up failed, so the first queries will be slower", e);
        } finally {
            firstRoundEnded.countDown();
        }
    }

    private void runSessions(List<Connection> connections)
            throws SQLException, InterruptedException, ExecutionException {
        executeStatements(connections, SampleStatements.SETUP_STATEMENTS);
        int spareCount = roundCount == 1
                ? 0
                : Math.clamp(Runtime.getRuntime().availableProcessors() - 2L, 0, connections.size() - 2);
        List<Connection> roundSessions = connections.subList(0, connections.size() - spareCount);
        try (ExecutorService executor = Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name("warm-up-", 1).factory())) {
            List<Future<Integer>> spareSessions = connections.stream()
                    .skip(roundSessions.size())
                    .map(connection -> executor.submit(() -> runSmallQueriesUntilJoin(connection)))
                    .toList();
            try {
                executeStatements(roundSessions, SampleStatements.FIRST_ROUND_STATEMENTS);
                firstRoundEnded.countDown();
                runQueryRounds(roundSessions);
            } finally {
                isBeforeJoin = false;
            }
            for (Future<Integer> session : spareSessions) {
                session.get();
            }
        }
        runSmallQueryRounds(connections);
    }

    /** Uses a processor that would be idle until the worker joins. Returns the number of queries. */
    private int runSmallQueriesUntilJoin(Connection connection) throws SQLException {
        SampleStatements.executeStatement(connection, "SET query_cache = off");
        int queryCount = 0;
        while (isBeforeJoin) {
            SampleStatements.executeSmallQuery(connection, queryCount++);
        }
        return queryCount;
    }

    private void runQueryRounds(List<Connection> connections) throws SQLException {
        for (int roundIndex = 1;
                roundIndex < roundCount && !activity.hasRunFragments() && waitUntilIdle();
                roundIndex++) {
            applySettings(connections, roundIndex);
            if (roundIndex == FIRST_LARGE_ROUND_INDEX) {
                executeStatements(connections, SampleStatements.LARGE_INSERTS);
            }
            executeStatements(connections, SampleStatements.QUERIES);
            if (roundIndex >= FIRST_LARGE_ROUND_INDEX) {
                executeStatements(connections, SampleStatements.LARGE_QUERIES);
            }
        }
    }

    private void runSmallQueryRounds(List<Connection> connections) throws SQLException {
        for (int roundIndex = 1; roundIndex < roundCount && waitUntilIdle(); roundIndex++) {
            applySettings(connections, roundIndex);
            for (int index = 0; index < SMALL_QUERIES_PER_ROUND && waitUntilIdle(); index++) {
                SampleStatements.executeSmallQuery(
                        connections.get(statementCount % connections.size()), statementCount++);
            }
        }
    }

    private static void applySettings(List<Connection> connections, int roundIndex) throws SQLException {
        for (Connection connection : connections) {
            SampleStatements.executeStatement(connection, SampleStatements.getRoundSettings(roundIndex));
        }
    }

    /** The workers take turns as coordinator, so that each has files which the other must read through it. */
    private void executeStatements(List<Connection> connections, List<String> statements) throws SQLException {
        for (int index = 0; index < statements.size() && waitUntilIdle(); index++) {
            SampleStatements.executeStatement(
                    connections.get(statementCount++ % connections.size()), statements.get(index));
        }
    }

    /** Returns false if the warm-up must end. */
    private boolean waitUntilIdle() {
        while (!isClosed && System.nanoTime() - startNanos < MAX_DURATION.toNanos()) {
            // The worker waits for the first round, which therefore must not wait for the worker.
            if (firstRoundEnded.getCount() > 0 || !activity.isBusy()) {
                return true;
            }
            LockSupport.parkNanos(BUSY_POLL_INTERVAL.toNanos());
        }
        return false;
    }
}
