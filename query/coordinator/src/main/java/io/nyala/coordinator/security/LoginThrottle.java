package io.nyala.coordinator.security;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Limits the rate of password guesses for each pair of user name and client host, so that a guesser on one host cannot
 * lock the user out of another. Once a host has failed for many names, its further names share one rate, except for the
 * right password of a user who has logged in from it. Concurrent attempts get consecutive reply times. Thread-safe.
 */
final class LoginThrottle {
    static final int UNDELAYED_FAILURE_COUNT = 3;
    static final int MAX_FAILING_USER_COUNT = 20;
    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
    private static final int MAX_DOUBLING_COUNT = 4;
    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(20).toNanos();
    private static final long RETENTION_NANOS = Duration.ofMinutes(15).toNanos();
    private static final int MAX_HOST_COUNT = 4000;
    private static final int MAX_KEY_LENGTH = 128;

    private record Failures(int count, long lastReplyNanos) {
        static final Failures NONE = new Failures(0, 0);

        boolean isExpired(long nowNanos) {
            return nowNanos - lastReplyNanos > RETENTION_NANOS;
        }

        /** Throws if the delay would exceed MAX_DELAY_NANOS. */
        Duration computeDelay(long nowNanos) {
            int doublingCount = Math.min(count - UNDELAYED_FAILURE_COUNT, MAX_DOUBLING_COUNT);
            long delayNanos = doublingCount < 0 || isExpired(nowNanos)
                    ? 0
                    : Math.max(0, lastReplyNanos - nowNanos) + (MIN_INTERVAL_NANOS << doublingCount);
            if (delayNanos > MAX_DELAY_NANOS) {
                throw new NyalaException(
                        SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                        "too many failed logins from this host; try again later");
            }
            return Duration.ofNanos(delayNanos);
        }

        Failures addFailure(long nowNanos) {
            return new Failures(
                    isExpired(nowNanos) ? 1 : count + 1,
                    nowNanos + computeDelay(nowNanos).toNanos());
        }
    }

    private static final class HostLogins {
        /** The first MAX_FAILING_USER_COUNT names. */
        final Map<String, Failures> failuresByName = new HashMap<>();

        /** Of all further names. */
        Failures sharedFailures = Failures.NONE;

        /** For each name that has logged in, its part of sharedFailures. */
        final Map<String, Failures> failuresByLoggedInName = new HashMap<>();
    }

    /** Least recently used first. */
    @GuardedBy("this")
    private final SequencedMap<String, HostLogins> loginsByHost = new LinkedHashMap<>(16, 0.75f, true);

    /**
     * Returns how long the reply must be withheld. A valid password is delayed like an invalid one, or the delay would
     * reveal the outcome. Throws if the delay would exceed MAX_DELAY_NANOS, whatever isValid is.
     */
    synchronized Duration recordAttempt(String userName, String clientHost, boolean isValid, long nowNanos) {
        HostLogins host = loginsByHost.computeIfAbsent(clientHost, _ -> new HostLogins());
        if (loginsByHost.size() > MAX_HOST_COUNT) {
            loginsByHost.pollFirstEntry();
        }
        host.failuresByName.values().removeIf(failures -> failures.isExpired(nowNanos));
        String name = userName.substring(0, Math.min(userName.length(), MAX_KEY_LENGTH));
        Duration delay;
        if (host.failuresByName.size() < MAX_FAILING_USER_COUNT || host.failuresByName.containsKey(name)) {
            Failures failures = host.failuresByName.getOrDefault(name, Failures.NONE);
            delay = failures.computeDelay(nowNanos);
            host.failuresByName.put(name, failures.addFailure(nowNanos));
        } else {
            delay = recordSharedAttempt(host, name, isValid, nowNanos);
        }
        if (isValid) {
            host.failuresByName.remove(name);
            host.failuresByLoggedInName.put(name, Failures.NONE);
        }
        return delay;
    }

    /** Only its right password exempts a name that has logged in, or the delay would show which names exist. */
    private static Duration recordSharedAttempt(HostLogins host, String name, boolean isValid, long nowNanos) {
        Failures ownFailures = host.failuresByLoggedInName.get(name);
        if (ownFailures != null) {
            if (isValid) {
                return ownFailures.computeDelay(nowNanos);
            }
            host.failuresByLoggedInName.put(name, ownFailures.addFailure(nowNanos));
        }
        Duration delay = host.sharedFailures.computeDelay(nowNanos);
        if (!isValid) {
            host.sharedFailures = host.sharedFailures.addFailure(nowNanos);
        }
        return delay;
    }
}
