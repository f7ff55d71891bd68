package io.nyala.coordinator.security;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Repeats a login that stale metadata may have accepted, on the first verified snapshot. Confined to one thread at a time. */
final class StaleLoginCheck implements LoginCheck {
    private static final Duration RETRY_DELAY = Duration.ofMillis(10);

    private final MetadataService metadata;
    private final Predicate<MetadataSnapshot> acceptsLogin;
    private CompletableFuture<MetadataSnapshot> verifiedSnapshot;

    /** Call before the login requests its snapshot, so that without an outage no later password change ends the session. */
    StaleLoginCheck(MetadataService metadata, Predicate<MetadataSnapshot> acceptsLogin) {
        this.metadata = metadata;
        this.acceptsLogin = acceptsLogin;
        verifiedSnapshot = metadata.getFencedSnapshot(0, false);
    }

    @Override
    public Optional<Duration> checkLogin() {
        MetadataSnapshot snapshot;
        try {
            snapshot = Futures.awaitResult(verifiedSnapshot);
        } catch (NyalaException _) {
            verifiedSnapshot = metadata.getFencedSnapshot(0, false);
            return Optional.of(RETRY_DELAY);
        }
        if (!acceptsLogin.test(snapshot)) {
            throw new NyalaException(
                    SqlState.INVALID_PASSWORD,
                    "the password was checked against stale metadata, and is no longer valid");
        }
        return Optional.empty();
    }
}
