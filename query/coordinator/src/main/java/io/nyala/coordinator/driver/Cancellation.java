package io.nyala.coordinator.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.runtime.setting.GroupOption;
import io.nyala.runtime.setting.ResourceGroup;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets other threads and the statement timeout end what a session's thread is waiting for. */
public final class Cancellation {
    @GuardedBy("this")
    private @Nullable NyalaException reason;

    @GuardedBy("this")
    private boolean isRequestActive;

    @GuardedBy("this")
    private boolean isPermanent;

    @GuardedBy("this")
    private @Nullable Consumer<NyalaException> handler;

    @GuardedBy("this")
    private @Nullable CompletableFuture<?> timer;

    @GuardedBy("this")
    private long timerStartNanos;

    /** Throws if the statement has been cancelled. */
    public synchronized void checkNotCancelled() {
        if (reason != null) {
            throw reason;
        }
    }

    /** Waits for future, or throws on cancellation. It does not cancel future itself. */
    public <T> T awaitResult(CompletableFuture<T> future) {
        CompletableFuture<T> copy = future.copy();
        return runCancellable(copy::completeExceptionally, () -> Futures.awaitResult(copy));
    }

    /** Runs body. A cancellation meanwhile calls cancelHandler, which must make body return and must not block. */
    public <T> T runCancellable(Consumer<NyalaException> cancelHandler, Supplier<T> body) {
        synchronized (this) {
            checkNotCancelled();
            handler = cancelHandler;
        }
        try {
            return body.get();
        } finally {
            synchronized (this) {
                handler = null;
            }
        }
    }

    /** Starts the session's timeout, or that of group if it is shorter, unless an earlier message of the same statement has. */
    public synchronized void beginStatement(long sessionTimeoutMillis, ResourceGroup group) {
        isRequestActive = true;
        checkNotCancelled();
        if (timer == null) {
            timerStartNanos = System.nanoTime();
            replaceTimeout(sessionTimeoutMillis, group);
        }
    }

    /** Replaces the timeout of the current statement. The new one also counts from the statement's beginning. */
    public synchronized void replaceTimeout(long sessionTimeoutMillis, ResourceGroup group) {
        finishStatement();
        long groupTimeoutMillis = group.getLimit(GroupOption.MAX_STATEMENT_TIME);
        long timeoutMillis =
                sessionTimeoutMillis > 0 ? Math.min(sessionTimeoutMillis, groupTimeoutMillis) : groupTimeoutMillis;
        if (timeoutMillis < Long.MAX_VALUE) {
            long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - timerStartNanos);
            CompletableFuture<Boolean> newTimer = new CompletableFuture<>();
            timer = newTimer;
            newTimer.completeOnTimeout(true, timeoutMillis - elapsedMillis, TimeUnit.MILLISECONDS)
                    .thenRun(() -> handleTimeout(
                            newTimer,
                            timeoutMillis == groupTimeoutMillis
                                    ? ": " + group.describeLimit(GroupOption.MAX_STATEMENT_TIME)
                                    : ""));
        }
    }

    public synchronized void finishStatement() {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }

    /** Ends a query message or a pipeline. Cancel requests are ignored until the next statement begins. */
    public synchronized void finishRequest() {
        finishStatement();
        isRequestActive = false;
        if (!isPermanent) {
            reason = null;
        }
    }

    public synchronized void cancelStatement(String cause) {
        if (isRequestActive) {
            setReason(new NyalaException(SqlState.QUERY_CANCELED, "canceling statement due to " + cause));
        }
    }

    public synchronized void cancelSession(NyalaException sessionReason) {
        isPermanent = true;
        setReason(sessionReason);
    }

    private synchronized void handleTimeout(CompletableFuture<?> expiredTimer, String causeSuffix) {
        if (timer == expiredTimer) {
            cancelStatement("statement timeout" + causeSuffix);
        }
    }

    @GuardedBy("this")
    private void setReason(NyalaException newReason) {
        if (reason != null) {
            return;
        }
        reason = newReason;
        if (handler != null) {
            handler.accept(newReason);
        }
    }
}
