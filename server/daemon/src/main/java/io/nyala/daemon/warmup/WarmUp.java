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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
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

        /** Whether its handshakes with its peers are in progress, from which the warm-up would take most of a processor. */
        boolean isConnecting();

        /** Whether it has had more than a few queries, such as a readiness check. */
        boolean hasSteadyWork();
    }

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final Duration FIRST_ROUND_TIMEOUT = Duration.ofSeconds(30);

    /** Queries that arrive at shorter intervals keep the small queries paused. */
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
    private volatile boolean isClosed;

    /** Confined to thread. */
    private int statementCount;

    private WarmUp(Path directory, int roundCount, @Nullable SSLContext tlsContext, Activity activity) {
        this.roundCount = roundCount;
        this.activity = activity;
        thread = Thread.ofPlatform().daemon().name("warm-up").unstarted(() -> runCluster(directory, tlsContext));
    }

    /**
     * Returns after the first round, which links the code, and at the latest when all rounds are done or timeout has
     * passed. The remaining rounds then run in the background, until the result is closed.
     * Uses and then deletes directory. A failure, such as a full disk, is logged: a cold worker is still a worker.
     */
    public static WarmUp startRounds(
            Path directory, int roundCount, Duration timeout, @Nullable SSLContext tlsContext, Activity activity)
            throws InterruptedException {
        WarmUp warmUp = new WarmUp(directory, roundCount, tlsContext, activity);
        warmUp.thread.start();
        if (warmUp.firstRoundEnded.await(FIRST_ROUND_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
            warmUp.thread.join(timeout.minusNanos(System.nanoTime() - warmUp.startNanos));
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
            List<Connection> connections = cluster.startWorkers(tlsContext);
            executeStatements(connections, SampleStatements.STATEMENTS, () -> !isClosed);
            firstRoundEnded.countDown();
            runQueryRounds(connections);
            runSmallQueryRounds(connections);
            LOG.info(
                    "Warmed up with {} statements in {} ms",
                    statementCount,
                    (System.nanoTime() - startNanos) / 1_000_000);
        } catch (IOException | SQLException | UncheckedIOException | NyalaException e) {
            LOG.warn("The warm-up failed, so the first queries will be slower", e);
        } finally {
            firstRoundEnded.countDown();
        }
    }

    /** A real query would wait long for one of these statements, so steady work ends them. */
    private void runQueryRounds(List<Connection> connections) throws SQLException {
        BooleanSupplier mayContinue = () -> waitWhile(activity::isConnecting) && !activity.hasSteadyWork();
        for (int roundIndex = 1; roundIndex < roundCount && mayContinue.getAsBoolean(); roundIndex++) {
            applySettings(connections, roundIndex);
            if (roundIndex == FIRST_LARGE_ROUND_INDEX) {
                executeStatements(connections, SampleStatements.LARGE_INSERTS, mayContinue);
            }
            executeStatements(connections, SampleStatements.QUERIES, mayContinue);
            if (roundIndex >= FIRST_LARGE_ROUND_INDEX) {
                executeStatements(connections, SampleStatements.LARGE_QUERIES, mayContinue);
            }
        }
    }

    private void runSmallQueryRounds(List<Connection> connections) throws SQLException {
        for (int roundIndex = 1; roundIndex < roundCount && waitWhile(activity::isBusy); roundIndex++) {
            applySettings(connections, roundIndex);
            for (int index = 0; index < SMALL_QUERIES_PER_ROUND && waitWhile(activity::isBusy); index++) {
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
    private void executeStatements(List<Connection> connections, List<String> statements, BooleanSupplier mayContinue)
            throws SQLException {
        for (int index = 0; index < statements.size() && mayContinue.getAsBoolean(); index++) {
            SampleStatements.executeStatement(
                    connections.get(statementCount++ % connections.size()), statements.get(index));
        }
    }

    /** Returns false if the warm-up must end. */
    private boolean waitWhile(BooleanSupplier condition) {
        while (!isClosed && System.nanoTime() - startNanos < MAX_DURATION.toNanos()) {
            if (!condition.getAsBoolean()) {
                return true;
            }
            LockSupport.parkNanos(BUSY_POLL_INTERVAL.toNanos());
        }
        return false;
    }
}
