package io.nyala.common;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Blocking waits that report failures as NyalaException. */
public final class Futures {
    private Futures() {}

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
}
