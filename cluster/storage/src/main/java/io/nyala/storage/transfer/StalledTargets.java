package io.nyala.storage.transfer;

import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.health.MembershipService;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.Registration;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The workers that have stopped answering copy requests although the membership lists them, as with a blocked disk. One
 * file waits for such a worker, and later ones avoid it. Thread-safe.
 */
final class StalledTargets {
    /** A target that completes no copy for this long, plus the time for the bytes of the request, is stalled. */
    static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

    /** A copy that fails only after this long has met a timeout, as when its target cannot connect to the source. */
    private static final Duration SLOW_FAILURE_TIME = Duration.ofSeconds(5);

    /** The timeout is divided by this for a target that the statement has already found silent. */
    private static final int SUSPECT_TIMEOUT_DIVISOR = 10;

    private static final long MIN_BYTES_PER_SECOND = 2 << 20;
    private static final Duration FAILURE_MEMORY = Duration.ofSeconds(30);

    /** After this time a file that would lack a replica tries a failed target again, with the timeout of a suspect. */
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private static final long POLL_MILLIS = 200;

    /** @param copy the stall lasts while it runs, and for FAILURE_MEMORY after sinceNanos if it has failed */
    private record Stall(long incarnation, CompletableFuture<?> copy, long sinceNanos) {}

    private record Suspects(Set<String> names, long sinceNanos) {}

    private final MembershipService membership;
    private final MonotonicClock clock;
    private final Map<String, Stall> stallsByName = new ConcurrentHashMap<>();
    private final Map<String, Long> successNanosByName = new ConcurrentHashMap<>();
    private final Map<Long, Suspects> suspectsByWriteId = new ConcurrentHashMap<>();

    StalledTargets(MembershipService membership, MonotonicClock clock) {
        this.membership = membership;
        this.clock = clock;
    }

    /** Until the result is closed, copies for writeId wait only briefly for those of names that have completed none since. */
    Registration addSuspects(long writeId, Collection<String> names) {
        if (names.isEmpty()) {
            return () -> {};
        }
        suspectsByWriteId.put(writeId, new Suspects(Set.copyOf(names), clock.getNanos()));
        return () -> suspectsByWriteId.remove(writeId);
    }

    Set<String> listNames() {
        MembershipView view = membership.getView();
        stallsByName.entrySet().removeIf(entry -> hasEnded(view, entry.getKey(), entry.getValue()));
        return Set.copyOf(stallsByName.keySet());
    }

    /** Returns those of listNames whose last copy still runs, or has just failed. */
    Set<String> listUnretriableNames() {
        long nowNanos = clock.getNanos();
        return stallsByName.entrySet().stream()
                .filter(entry -> !entry.getValue().copy.isDone()
                        || nowNanos - entry.getValue().sinceNanos < RETRY_DELAY.toNanos())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /**
     * Blocks until copy is done, and returns false if targetName stalls first.
     *
     * @param startNanos when copy was requested
     */
    boolean awaitCopy(long writeId, String targetName, CompletableFuture<?> copy, long sizeBytes, long startNanos) {
        WorkerInfo target = membership.getView().findWorker(targetName);
        long incarnation = target == null ? 0 : target.incarnation();
        long fullTimeoutNanos =
                STALL_TIMEOUT.plusSeconds(sizeBytes / MIN_BYTES_PER_SECOND).toNanos();
        CompletableFuture<Boolean> done = copy.handle((_, error) -> {
            if (error == null) {
                successNanosByName.put(targetName, clock.getNanos());
                stallsByName.remove(targetName);
            } else if (isTimeout(NyalaException.from(error), clock.getNanos() - startNanos)) {
                stallsByName.put(targetName, new Stall(incarnation, copy, clock.getNanos()));
            }
            return true;
        });
        while (!Futures.awaitResult(done.copy().completeOnTimeout(false, POLL_MILLIS, TimeUnit.MILLISECONDS))) {
            long nowNanos = clock.getNanos();
            long timeoutNanos = fullTimeoutNanos
                    / (isSuspect(writeId, targetName) || stallsByName.containsKey(targetName)
                            ? SUSPECT_TIMEOUT_DIVISOR
                            : 1);
            if (nowNanos - startNanos > timeoutNanos
                    && nowNanos - successNanosByName.getOrDefault(targetName, startNanos) > timeoutNanos) {
                stallsByName.put(targetName, new Stall(incarnation, copy, nowNanos));
                return false;
            }
        }
        return true;
    }

    static boolean isSilence(NyalaException error) {
        return error instanceof ConnectionClosedException closed
                && closed.getReason() == ConnectionClosedException.Reason.SILENCE;
    }

    private static boolean isTimeout(NyalaException error, long elapsedNanos) {
        return isSilence(error)
                || (error.hasKind(ErrorKind.UNREACHABLE_PEER) && elapsedNanos > SLOW_FAILURE_TIME.toNanos());
    }

    private boolean isSuspect(long writeId, String name) {
        Suspects suspects = suspectsByWriteId.get(writeId);
        return suspects != null
                && suspects.names.contains(name)
                && successNanosByName.getOrDefault(name, suspects.sinceNanos) - suspects.sinceNanos <= 0;
    }

    private boolean hasEnded(MembershipView view, String name, Stall stall) {
        return view.isDead(name, stall.incarnation)
                || stall.copy.state() == Future.State.SUCCESS
                || (stall.copy.isDone() && clock.getNanos() - stall.sinceNanos > FAILURE_MEMORY.toNanos());
    }
}
