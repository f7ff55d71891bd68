package io.nyala.health;

import java.time.Duration;

/**
 * The rules of the failure detector.
 *
 * @param suspectTimeout the silence after which a worker is suspect and its peers are asked to probe it
 * @param probeTimeout how long a peer waits for the suspect
 * @param confirmationCount how many peers must fail to reach the suspect, if that many can be asked
 * @param doubtFraction if more than this fraction of the workers is silent, silence alone proves no death
 * @param maxTickStep the most that one tick counts, however long this process was paused
 */
public record FailureDetectorConfig(
        Duration suspectTimeout,
        Duration probeTimeout,
        int confirmationCount,
        double doubtFraction,
        Duration maxTickStep) {
    public static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    public static final FailureDetectorConfig DEFAULT =
            new FailureDetectorConfig(Duration.ofMillis(2500), Duration.ofSeconds(2), 2, 0.5, Duration.ofMillis(200));

    public FailureDetectorConfig withTimeouts(Duration newSuspectTimeout, Duration newProbeTimeout) {
        return new FailureDetectorConfig(
                newSuspectTimeout, newProbeTimeout, confirmationCount, doubtFraction, maxTickStep);
    }
}
