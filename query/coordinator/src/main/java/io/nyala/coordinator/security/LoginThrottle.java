package io.nyala.coordinator.security;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Limits the rate of password guesses for each pair of user name and client host, so that a guesser on one host cannot
 * lock the user out of another. Concurrent attempts get consecutive reply times. Thread-safe.
 */
final class LoginThrottle {
    static final int UNDELAYED_FAILURE_COUNT = 3;
    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
    private static final int MAX_DOUBLING_COUNT = 4;
    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(20).toNanos();
    private static final long RETENTION_NANOS = Duration.ofMinutes(15).toNanos();
    private static final int MAX_ENTRY_COUNT = 20_000;
    private static final int MAX_KEY_LENGTH = 128;

    private record Failures(int count, long lastReplyNanos) {}

    /** By host and user name, least recently failed first. */
    @GuardedBy("this")
    private final SequencedMap<String, Failures> failuresByKey = new LinkedHashMap<>();

    /**
     * Returns how long the reply must be withheld. A valid password is delayed like an invalid one, or the delay would
     * reveal the outcome. Throws if the delay would exceed MAX_DELAY_NANOS, whatever isValid is.
     */
    synchronized Duration recordAttempt(String userName, String clientHost, boolean isValid, long nowNanos) {
        String key = clientHost + " " + userName.substring(0, Math.min(userName.length(), MAX_KEY_LENGTH));
        Failures failures = failuresByKey.get(key);
        if (failures == null || nowNanos - failures.lastReplyNanos() > RETENTION_NANOS) {
            failures = new Failures(0, nowNanos);
        }
        int doublingCount = Math.min(failures.count() - UNDELAYED_FAILURE_COUNT, MAX_DOUBLING_COUNT);
        long delayNanos = doublingCount < 0
                ? 0
                : Math.max(0, failures.lastReplyNanos() - nowNanos) + (MIN_INTERVAL_NANOS << doublingCount);
        if (delayNanos > MAX_DELAY_NANOS) {
            throw new NyalaException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "too many failed logins for user \"" + userName + "\" from this host; try again later");
        }
        failuresByKey.remove(key);
        if (!isValid) {
            failuresByKey.put(key, new Failures(failures.count() + 1, nowNanos + delayNanos));
            if (failuresByKey.size() > MAX_ENTRY_COUNT) {
                failuresByKey.pollFirstEntry();
            }
        }
        return Duration.ofNanos(delayNanos);
    }
}
