package io.nyala.coordinator.security;

import java.time.Duration;
import java.util.Optional;

/** Tests whether the credential of an accepted login still holds. */
@FunctionalInterface
public interface LoginCheck {
    LoginCheck NONE = Optional::empty;

    /**
     * Returns the time until the next check, or nothing if none is needed. May block for seconds. Throws ADMIN_SHUTDOWN if the
     * credential has ended since the login, and INVALID_PASSWORD if it had been replaced before.
     */
    Optional<Duration> checkLogin();
}
