package io.nyala.runtime.attempt;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.runtime.history.TrackedQuery;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/** The session's thread while it runs one query: it waits for the query's events, runs them, and checks its deadline. */
final class QueryThread implements EventQueue {
    private final Thread thread = Thread.currentThread();
    private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
    private final TrackedQuery query;
    /** A wait for a lock or a future can consume the permit of LockSupport.unpark, so a wake-up also sets this. */
    private volatile boolean isWoken;

    QueryThread(TrackedQuery query) {
        this.query = query;
        query.getCancellationFuture().thenRun(this::wakeThread);
    }

    @Override
    public void postEvent(Runnable event, boolean isUrgent) {
        events.add(event);
        if (isUrgent) {
            wakeThread();
        }
    }

    /** Thread-safe. */
    void wakeThread() {
        isWoken = true;
        LockSupport.unpark(thread);
    }

    /**
     * Waits for a wake-up or for timeoutNanos, and runs the posted events. Throws if the query is cancelled or has
     * outlived its snapshot's files.
     */
    void awaitEvents(long timeoutNanos) {
        if (!isWoken) {
            LockSupport.parkNanos(timeoutNanos);
        }
        isWoken = false;
        if (thread.isInterrupted()) {
            query.cancelQuery(new NyalaException(SqlState.QUERY_CANCELED, "canceling statement due to an interrupt"));
        } else if (query.getElapsedNanos() > QueryRunner.MAX_QUERY_TIME.toNanos()) {
            query.cancelQuery(new NyalaException(
                    SqlState.QUERY_CANCELED,
                    "canceling statement due to the limit of %d minutes"
                            .formatted(QueryRunner.MAX_QUERY_TIME.toMinutes())));
        }
        query.checkCancellation();
        for (Runnable event = events.poll(); event != null; event = events.poll()) {
            event.run();
        }
    }
}
