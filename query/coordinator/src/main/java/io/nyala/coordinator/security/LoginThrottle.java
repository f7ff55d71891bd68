package io.nyala.coordinator.security;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Limits the rate of password guesses for each pair of user name and client host, so that a guesser on one host cannot
 * lock the user out of another. Once a host has failed for many names, its further names share one rate, except those
 * that have logged in from it. Concurrent attempts get consecutive reply times. Thread-safe.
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

        Duration computeDelay(long nowNanos) {
            int doublingCount = Math.min(count - UNDELAYED_FAILURE_COUNT, MAX_DOUBLING_COUNT);
            return Duration.ofNanos(
                    doublingCount < 0
                            ? 0
                            : Math.max(0, lastReplyNanos - nowNanos) + (MIN_INTERVAL_NANOS << doublingCount));
        }
    }

    private static final class HostLogins {
        /** The key of the names beyond MAX_FAILING_USER_COUNT. No name of a role has a NUL. */
        private static final String OTHER_USERS = "\0";

        final Set<String> loggedInNames = new HashSet<>();
        final Map<String, Failures> failuresByKey = new HashMap<>();

        String chooseKey(String name) {
            return failuresByKey.size() < MAX_FAILING_USER_COUNT
                            || failuresByKey.containsKey(name)
                            || loggedInNames.contains(name)
                    ? name
                    : OTHER_USERS;
        }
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
        host.failuresByKey.values().removeIf(failures -> failures.isExpired(nowNanos));
        String name = userName.substring(0, Math.min(userName.length(), MAX_KEY_LENGTH));
        String key = host.chooseKey(name);
        Failures failures = host.failuresByKey.getOrDefault(key, Failures.NONE);
        Duration delay = failures.computeDelay(nowNanos);
        if (delay.toNanos() > MAX_DELAY_NANOS) {
            throw new NyalaException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "too many failed logins " + (key.equals(name) ? "for user \"" + userName + "\" " : "")
                            + "from this host; try again later");
        }
        if (isValid) {
            host.failuresByKey.remove(name);
            host.loggedInNames.add(name);
        } else {
            host.failuresByKey.put(key, new Failures(failures.count() + 1, nowNanos + delay.toNanos()));
        }
        return delay;
    }
}
