package io.nyala.common;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Blocking waits that report failures as NyalaException. */
public final class Futures {
    private static final long CANCELLATION_POLL_MILLIS = 50;

    private Futures() {}

    /** Like awaitResult, and ends with the exception of cancellationCheck, which runs at intervals. future keeps running. */
    public static <T> T awaitResult(Future<T> future, Runnable cancellationCheck) {
        while (!waitUntilDone(future)) {
            cancellationCheck.run();
        }
        return awaitResult(future);
    }

    /** Waits for future. An interrupt of the calling thread is reported as a cancelled query. */
    public static <T> T awaitResult(Future<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw NyalaException.from(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new NyalaException(SqlState.QUERY_CANCELED, "canceling statement due to an interrupt", e);
        }
    }

    /** Returns false after CANCELLATION_POLL_MILLIS. */
    private static boolean waitUntilDone(Future<?> future) {
        try {
            future.get(CANCELLATION_POLL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            return false;
        } catch (ExecutionException _) {
            // awaitResult reports it.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return true;
    }
}
