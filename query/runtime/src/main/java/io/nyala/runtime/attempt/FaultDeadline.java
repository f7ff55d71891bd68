package io.nyala.runtime.attempt;

import io.nyala.common.NyalaException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time from a fault to the error of a statement whose retries or later queries meet further workers or links of the same fault. A worker that has
 * answered since is not part of that fault, and an attempt on such workers may run for any time. Confined to the statement's thread.
 */
public final class FaultDeadline {
    /** With PROBE_WAIT_NANOS, this leaves 1.5 s of the 15 s of promise P4 for planning, and for late timers on a busy machine. */
    private static final long TIMEOUT_NANOS = 12_500_000_000L;

    private static final long PROBE_WAIT_NANOS = 1_000_000_000;

    /** A fault began after the worker's last answer, and at most the transport's silence timeout and a tick before its detection. */
    private static final long MAX_DETECTION_NANOS = 8_000_000_000L;

    /** By then, the coordinator has missed the answers of a receiver that is silent toward all nodes. */
    private static final long MIN_LINK_SILENCE_NANOS = 4_000_000_000L;
    /** The rest of the 15 s. A link that is found silent later belongs to a new fault. */
    private static final long LINK_CHECK_NANOS = 2_500_000_000L;

    private final Set<String> answeredNames = new HashSet<>();
    private @Nullable NyalaException cause;
    private long deadlineNanos;

    /** Forgets a fault whose deadline has passed while earlier queries of the statement made progress. */
    void startQuery(long nowNanos) {
        if (nowNanos - deadlineNanos >= 0) {
            cause = null;
        }
    }

    /**
     * Records that faultyName has failed attempt.
     *
     * @return whether it is too late for a retry
     */
    boolean recordFailure(Attempt attempt, String faultyName, NyalaException error, long nowNanos) {
        recordAnswers(List.of(attempt));
        if (cause == null || answeredNames.contains(faultyName)) {
            startFault(error, nowNanos - Math.min(attempt.getAnswerAgeNanos(faultyName), MAX_DETECTION_NANOS));
        }
        return nowNanos - deadlineNanos >= 0;
    }

    /**
     * Records that a connection between two workers was silent, although both answer the coordinator.
     *
     * @return whether it is too late for a retry to find a further such link
     */
    boolean recordSilentLink(NyalaException error, long nowNanos) {
        if (cause == null || nowNanos - deadlineNanos >= LINK_CHECK_NANOS) {
            startFault(error, nowNanos - MAX_DETECTION_NANOS);
        }
        return deadlineNanos - nowNanos < MIN_LINK_SILENCE_NANOS;
    }

    /** @param names workers that answered while the faulty one was silent */
    void addResponsiveNames(Collection<String> names) {
        answeredNames.addAll(names);
    }

    /** Excludes a pause of this process, in which it could receive no answer. */
    void recordPause(long pausedNanos) {
        deadlineNanos += pausedNanos;
    }

    /** Throws if the deadline has passed, and each of attempts needs a worker that has not answered since the fault, or a silent link. */
    void checkAttempts(List<Attempt> attempts, long nowNanos) {
        NyalaException error = cause;
        if (error == null || attempts.isEmpty() || nowNanos - deadlineNanos < 0) {
            return;
        }
        if (nowNanos - deadlineNanos < LINK_CHECK_NANOS
                && attempts.stream().allMatch(attempt -> attempt.hasSilentLink(MIN_LINK_SILENCE_NANOS))) {
            throw createError(error, "a further connection between workers is silent");
        }
        recordAnswers(attempts);
        List<String> silentNames = List.of();
        boolean isStalled = true;
        for (Attempt attempt : attempts) {
            silentNames = attempt.findSilentNames(answeredNames, PROBE_WAIT_NANOS);
            isStalled &= !silentNames.isEmpty();
        }
        if (isStalled) {
            throw createError(error, "no response from " + String.join(", ", silentNames));
        }
    }

    private static NyalaException createError(NyalaException error, String reason) {
        return new NyalaException(error.getSqlState(), error.getMessage() + "; cannot retry: " + reason, error);
    }

    private void startFault(NyalaException error, long faultNanos) {
        cause = error;
        deadlineNanos = faultNanos + TIMEOUT_NANOS;
        answeredNames.clear();
    }

    void recordAnswers(List<Attempt> attempts) {
        if (cause != null) {
            attempts.forEach(attempt -> answeredNames.addAll(attempt.listAnsweredNames()));
        }
    }
}
