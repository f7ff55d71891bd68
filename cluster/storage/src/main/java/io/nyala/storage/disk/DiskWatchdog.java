package io.nyala.storage.disk;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.Registration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails the work that waits for a blocked disk. The worker still answers pings then, so nothing else would end the wait.
 * A disk is blocked while a file call is in progress and none completes; one that is only slow or busy completes some.
 * The calls are those of beginCall, or probes. Time is counted in calls of checkDisk, so a pause of the process does not
 * count. Thread-safe; no method blocks.
 */
public final class DiskWatchdog {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWatchdog.class);
    public static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** A probe starts once a write has run for this many checks, and as many have passed since the last progress. */
    public static final int PROBE_CHECK_COUNT = 3;

    /** The disk is blocked once calls have run for this many checks without progress. */
    public static final int BLOCKED_CHECK_COUNT = 30;

    /** File calls that return as soon as the disk works. */
    public interface Probe {
        /** @param progressListener must run between consecutive system calls */
        void runProbe(Runnable progressListener) throws IOException;
    }

    private final SqlState sqlState;
    private final String message;
    private final @Nullable Runnable probeStarter;

    /** The value of checkCount at the start of each watched write. */
    @GuardedBy("this")
    private final Map<Consumer<NyalaException>, Long> startCountsByListener = new HashMap<>();

    @GuardedBy("this")
    private long checkCount;

    /** The value of checkCount at the last progress, or at the start of a call while no other was running. */
    @GuardedBy("this")
    private long progressCount;

    @GuardedBy("this")
    private int runningCallCount;

    /** For a directory whose users enclose each file call in beginCall. */
    public DiskWatchdog(Path directory) {
        this(directory.toString());
    }

    /** As for a directory, for the files that description names. */
    public DiskWatchdog(String description) {
        sqlState = SqlState.IO_ERROR;
        message = createMessage("the disk of %s has completed no read or write".formatted(description));
        probeStarter = null;
    }

    /** @param executor runs probe, which blocks */
    public DiskWatchdog(String workerName, SqlState sqlState, Probe probe, Executor executor) {
        this.sqlState = sqlState;
        message = createMessage("the disk of worker %s has completed no write".formatted(workerName));
        probeStarter = () -> {
            Registration call = beginCall();
            executor.execute(() -> {
                try (call) {
                    probe.runProbe(this::recordProgress);
                } catch (IOException e) {
                    LOG.debug("The disk has answered a probe with an error, so it is not blocked", e);
                }
            });
        };
    }

    /** Calls failureListener once if the disk is blocked now, or becomes so before the result is closed. */
    public Registration watchWrite(Consumer<NyalaException> failureListener) {
        synchronized (this) {
            if (!isBlocked()) {
                startCountsByListener.put(failureListener, checkCount);
                return () -> removeListener(failureListener);
            }
        }
        failureListener.accept(createError());
        return () -> {};
    }

    /** Returns future, which fails if the disk is blocked now, or becomes so before future completes. */
    public <T> CompletableFuture<T> watchFuture(CompletableFuture<T> future) {
        Registration watch = watchWrite(future::completeExceptionally);
        future.whenComplete((_, _) -> watch.close());
        return future;
    }

    /** Runs job on executor, unless the disk is blocked first. The result fails as for watchFuture. */
    public <T> CompletableFuture<T> submitJob(Supplier<T> job, Executor executor) {
        CompletableFuture<T> result = watchFuture(new CompletableFuture<>());
        return result.isDone() ? result : result.completeAsync(job, executor);
    }

    /**
     * Counts a file call as running until the result is closed, which must happen once. If it makes several system calls,
     * call recordProgress between them.
     */
    public synchronized Registration beginCall() {
        if (runningCallCount++ == 0) {
            recordProgress();
        }
        return this::endCall;
    }

    /** Returns the cause while the disk is blocked. */
    public synchronized Optional<String> findFailure() {
        return isBlocked() ? Optional.of(message) : Optional.empty();
    }

    /** Starts a probe unless one is running. */
    synchronized void startProbe() {
        if (probeStarter != null && runningCallCount == 0) {
            probeStarter.run();
        }
    }

    /** Whether calls have run for PROBE_CHECK_COUNT checks without progress. */
    synchronized boolean isLate() {
        return runningCallCount > 0 && checkCount - progressCount >= PROBE_CHECK_COUNT;
    }

    /** Call every CHECK_INTERVAL. */
    public void checkDisk() {
        List<Consumer<NyalaException>> failedListeners = List.of();
        synchronized (this) {
            long probeCount = ++checkCount - PROBE_CHECK_COUNT;
            if (isBlocked()) {
                failedListeners = List.copyOf(startCountsByListener.keySet());
                startCountsByListener.clear();
            } else if (probeStarter != null
                    && runningCallCount == 0
                    && progressCount <= probeCount
                    && startCountsByListener.values().stream().anyMatch(startCount -> startCount <= probeCount)) {
                probeStarter.run();
            }
        }
        if (!failedListeners.isEmpty()) {
            failedListeners.forEach(listener -> listener.accept(createError()));
            LOG.warn("Failed {} operations, since {}", failedListeners.size(), message);
        }
    }

    /** Call when a system call within beginCall has returned, or when a file has been fsynced. */
    public synchronized void recordProgress() {
        progressCount = checkCount;
    }

    private synchronized void endCall() {
        runningCallCount--;
        recordProgress();
    }

    private synchronized void removeListener(Consumer<NyalaException> listener) {
        startCountsByListener.remove(listener);
    }

    @GuardedBy("this")
    private boolean isBlocked() {
        return runningCallCount > 0 && checkCount - progressCount >= BLOCKED_CHECK_COUNT;
    }

    private NyalaException createError() {
        return new NyalaException(sqlState, message);
    }

    private static String createMessage(String symptom) {
        return "%s for %d s".formatted(symptom, BLOCKED_CHECK_COUNT * CHECK_INTERVAL.toSeconds());
    }
}
