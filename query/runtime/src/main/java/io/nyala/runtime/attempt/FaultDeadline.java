package io.nyala.runtime.attempt;

import io.nyala.common.NyalaException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time from a fault to the error of a query whose retries meet further workers of the same fault. A worker that has
 * answered since is not part of that fault, and an attempt on such workers may run for any time. Confined to the query's event queue.
 */
final class FaultDeadline {
    /** With PROBE_WAIT_NANOS, this leaves 1.5 s of the 15 s of promise P4 for planning, and for late timers on a busy machine. */
    private static final long TIMEOUT_NANOS = 12_500_000_000L;

    private static final long PROBE_WAIT_NANOS = 1_000_000_000;

    /** A fault began after the worker's last answer, and at most the transport's silence timeout and a tick before its detection. */
    private static final long MAX_DETECTION_NANOS = 8_000_000_000L;

    private final Set<String> answeredNames = new HashSet<>();
    private @Nullable NyalaException cause;
    private long deadlineNanos;

    /**
     * Records that faultyName has failed attempt.
     *
     * @return whether it is too late for a retry
     */
    boolean recordFailure(Attempt attempt, String faultyName, NyalaException error, long nowNanos) {
        recordAnswers(List.of(attempt));
        if (cause == null || answeredNames.contains(faultyName)) {
            cause = error;
            deadlineNanos =
                    nowNanos - Math.min(attempt.getAnswerAgeNanos(faultyName), MAX_DETECTION_NANOS) + TIMEOUT_NANOS;
            answeredNames.clear();
        }
        return nowNanos - deadlineNanos >= 0;
    }

    /** @param names workers that answered while the faulty one was silent */
    void addResponsiveNames(Collection<String> names) {
        answeredNames.addAll(names);
    }

    /** Excludes a pause of this process, in which it could receive no answer. */
    void recordPause(long pausedNanos) {
        deadlineNanos += pausedNanos;
    }

    /** Throws if the deadline has passed, and each of attempts needs a worker that has not answered since the fault. */
    void checkAttempts(List<Attempt> attempts, long nowNanos) {
        NyalaException error = cause;
        if (error == null || attempts.isEmpty() || nowNanos - deadlineNanos < 0) {
            return;
        }
        recordAnswers(attempts);
        List<String> silentNames = List.of();
        boolean isStalled = true;
        for (Attempt attempt : attempts) {
            silentNames = attempt.findSilentNames(answeredNames, PROBE_WAIT_NANOS);
            isStalled &= !silentNames.isEmpty();
        }
        if (isStalled) {
            throw new NyalaException(
                    error.getSqlState(),
                    error.getMessage() + "; cannot retry: no response from " + String.join(", ", silentNames),
                    error);
        }
    }

    private void recordAnswers(List<Attempt> attempts) {
        if (cause != null) {
            attempts.forEach(attempt -> answeredNames.addAll(attempt.listAnsweredNames()));
        }
    }
}
