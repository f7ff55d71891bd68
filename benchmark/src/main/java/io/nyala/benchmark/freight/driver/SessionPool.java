package io.nyala.benchmark.freight.driver;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The sessions of one kind of client. One whose connection breaks or times out reconnects to another worker, as a client would. */
final class SessionPool implements AutoCloseable {
    /** An arrival that finds no session for this long counts as failed, which bounds the time of an overloaded run. */
    private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(30);

    private static final int CONNECTING_THREAD_COUNT = 16;
    private static final int MAX_SKIPPED_WORKER_COUNT = 8;

    /** @param index the argument of Target.openSession */
    record Session(int index, Connection connection, long openNanos) {}

    private final WorkloadDriver.Target target;
    private final int sessionCount;
    private final List<String> settings;
    private final BlockingQueue<Session> idleSessions = new LinkedBlockingQueue<>();
    private volatile boolean isClosed;

    SessionPool(WorkloadDriver.Target target, int sessionCount, List<String> settings) {
        this.target = target;
        this.sessionCount = sessionCount;
        this.settings = settings;
    }

    void openSessions(long seed) throws InterruptedException, ExecutionException {
        try (ExecutorService executor = Executors.newFixedThreadPool(CONNECTING_THREAD_COUNT)) {
            List<Future<Session>> sessions = new ArrayList<>(executor.invokeAll(IntStream.range(0, sessionCount)
                    .<Callable<Session>>mapToObj(index -> () -> openSessionOnAnyWorker(index))
                    .toList()));
            Collections.shuffle(sessions, new SplittableRandom(seed));
            for (Future<Session> session : sessions) {
                idleSessions.add(session.get());
            }
        }
    }

    Session takeSession() throws InterruptedException, SQLException {
        Session session = idleSessions.poll(SESSION_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        if (session == null) {
            throw new SQLException("no session became idle within " + SESSION_TIMEOUT.toSeconds() + " s");
        }
        return session;
    }

    void returnSession(Session session) throws SQLException {
        if (session.connection().isClosed()) {
            Thread.startVirtualThread(() -> reconnectSession(session.index()));
        } else {
            idleSessions.add(session);
        }
    }

    @Override
    public void close() throws SQLException {
        isClosed = true;
        for (Session session : idleSessions) {
            session.connection().close();
        }
    }

    private void reconnectSession(int formerIndex) {
        // With a fixed step, a rolling restart would collect all sessions on the workers that restart next.
        int step = 1 + ThreadLocalRandom.current().nextInt(sessionCount);
        for (int index = formerIndex + step; !isClosed; index++) {
            try {
                idleSessions.add(openSession(index));
                return;
            } catch (SQLException _) {
                WorkloadDriver.sleepUntil(
                        System.nanoTime() + Duration.ofMillis(200).toNanos());
            }
        }
    }

    private Session openSessionOnAnyWorker(int firstIndex) throws SQLException {
        for (int index = firstIndex; ; index++) {
            try {
                return openSession(index);
            } catch (SQLException e) {
                if (index == firstIndex + MAX_SKIPPED_WORKER_COUNT) {
                    throw e;
                }
                System.err.println("Session " + firstIndex + " tries the next worker: " + e.getMessage());
            }
        }
    }

    private Session openSession(int index) throws SQLException {
        Connection connection = target.openSession(index);
        try (Statement statement = connection.createStatement()) {
            for (String setting : settings) {
                statement.execute("SET " + setting);
            }
        }
        return new Session(index, connection, System.nanoTime());
    }
}
