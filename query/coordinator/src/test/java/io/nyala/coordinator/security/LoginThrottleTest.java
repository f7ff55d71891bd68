package io.nyala.coordinator.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoginThrottleTest {
    private final LoginThrottle throttle = new LoginThrottle();

    @Test
    void delayDoublesUpToFourSecondsAndEndsWithASuccess() {
        long nowNanos = 0;
        List<Long> delays = new ArrayList<>();
        for (int index = 0; index < 11; index++) {
            Duration delay = throttle.recordAttempt("kim", "host", index == 9, nowNanos);
            nowNanos += delay.toNanos();
            delays.add(delay.toMillis());
        }
        assertThat(delays).containsExactly(0L, 0L, 0L, 250L, 500L, 1000L, 2000L, 4000L, 4000L, 4000L, 0L);
    }

    @Test
    void guessesForManyUsersShareOneDelayThatNoSuccessEnds() {
        throttle.recordAttempt("kim", "host", true, 0);
        for (int index = 0;
                index < LoginThrottle.MAX_FAILING_USER_COUNT + LoginThrottle.UNDELAYED_FAILURE_COUNT;
                index++) {
            assertThat(throttle.recordAttempt("user" + index, "host", false, 0)).isZero();
        }

        assertThat(throttle.recordAttempt("lee", "host", true, 0)).hasMillis(250);
        assertThat(throttle.recordAttempt("next", "host", false, 0)).hasMillis(250);
        assertThat(throttle.recordAttempt("kim", "host", true, 0)).isZero();
        assertThat(throttle.recordAttempt("next", "other host", false, 0)).isZero();
        assertThat(throttle.recordAttempt("kim", "host", false, 0))
                .as("a wrong password of a known user")
                .hasMillis(750);
    }

    @Test
    void failuresForOtherUsersEndNoDelay() {
        IntStream.range(0, 3).forEach(_ -> throttle.recordAttempt("kim", "host", false, 0));
        for (int index = 0; index < 30_000; index++) {
            String userName = "user" + index;
            Throwable _ = catchThrowable(() -> throttle.recordAttempt(userName, "host", false, 0));
        }

        assertThat(throttle.recordAttempt("kim", "host", false, 0)).hasMillis(250);
    }

    @Test
    void concurrentAttemptsQueueAndThenAreRefusedEvenIfValid() {
        List<Long> delays = IntStream.range(0, 11)
                .mapToObj(_ -> throttle.recordAttempt("kim", "host", false, 0).toMillis())
                .toList();
        assertThat(delays).endsWith(7750L, 11_750L, 15_750L, 19_750L);
        assertThatThrownBy(() -> throttle.recordAttempt("kim", "host", true, 0))
                .hasMessageContaining("too many failed logins");
        assertThat(throttle.recordAttempt("kim", "other host", true, 0)).isZero();
        assertThat(throttle.recordAttempt("lee", "host", true, 0)).isZero();
        assertThat(throttle.recordAttempt(
                        "kim", "host", true, Duration.ofHours(1).toNanos()))
                .isZero();
    }
}
