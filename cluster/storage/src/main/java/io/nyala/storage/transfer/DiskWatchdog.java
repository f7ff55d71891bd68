package io.nyala.storage.transfer;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.Registration;
import io.nyala.storage.local.ReplicaDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails the writes that this worker does for other workers while its disk is blocked. The worker still answers pings then,
 * so nothing else would end their wait. A disk that is only slow or busy completes a probe or a copy. Time is counted in
 * calls of checkDisk, so a pause of the process does not count. Thread-safe; no method blocks.
 */
public final class DiskWatchdog {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWatchdog.class);
    public static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** A probe starts once a write has run for this many checks, and as many have passed since the last progress. */
    static final int PROBE_CHECK_COUNT = 3;

    /** The disk is blocked once a probe has run for this many checks, in which no copy was completed either. */
    static final int BLOCKED_CHECK_COUNT = 30;

    private final String workerName;
    private final ReplicaDirectory directory;
    private final Executor executor;

    /** The value of checkCount at the start of each watched write. */
    @GuardedBy("this")
    private final Map<Consumer<NyalaException>, Long> startCountsByListener = new HashMap<>();

    @GuardedBy("this")
    private long checkCount;

    /** The value of checkCount at the start or end of the last probe, or at the end of the last copy. */
    @GuardedBy("this")
    private long progressCount;

    @GuardedBy("this")
    private boolean isProbing;

    /** @param executor runs tasks that block */
    DiskWatchdog(String workerName, ReplicaDirectory directory, Executor executor) {
        this.workerName = workerName;
        this.directory = directory;
        this.executor = executor;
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

    /** Returns the cause while the disk is blocked. */
    public synchronized Optional<String> findFailure() {
        return isBlocked() ? Optional.of(createError().getMessage()) : Optional.empty();
    }

    /** Call every CHECK_INTERVAL. */
    public void checkDisk() {
        List<Consumer<NyalaException>> failedListeners = List.of();
        synchronized (this) {
            long probeCount = ++checkCount - PROBE_CHECK_COUNT;
            if (isBlocked()) {
                failedListeners = List.copyOf(startCountsByListener.keySet());
                startCountsByListener.clear();
            } else if (!isProbing
                    && progressCount <= probeCount
                    && startCountsByListener.values().stream().anyMatch(startCount -> startCount <= probeCount)) {
                isProbing = true;
                progressCount = checkCount;
                executor.execute(this::runProbe);
            }
        }
        if (!failedListeners.isEmpty()) {
            NyalaException error = createError();
            LOG.warn("Failing {} writes of other workers, since {}", failedListeners.size(), error.getMessage());
            failedListeners.forEach(listener -> listener.accept(error));
        }
    }

    /** Call when a file has been fsynced. */
    synchronized void recordProgress() {
        progressCount = checkCount;
    }

    private void runProbe() {
        try {
            directory.probeLatency();
        } catch (IOException e) {
            LOG.debug("The disk has answered a probe with an error, so it is not blocked", e);
        } finally {
            synchronized (this) {
                isProbing = false;
                recordProgress();
            }
        }
    }

    private synchronized void removeListener(Consumer<NyalaException> listener) {
        startCountsByListener.remove(listener);
    }

    @GuardedBy("this")
    private boolean isBlocked() {
        return isProbing && checkCount - progressCount >= BLOCKED_CHECK_COUNT;
    }

    private NyalaException createError() {
        return new NyalaException(
                SqlState.CANNOT_CONNECT_NOW,
                "the disk of worker %s has completed no write for %d s"
                        .formatted(workerName, BLOCKED_CHECK_COUNT * CHECK_INTERVAL.toSeconds()));
    }
}
