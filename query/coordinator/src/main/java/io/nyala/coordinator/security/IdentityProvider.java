package io.nyala.coordinator.security;

import java.util.function.Predicate;

/** A service outside the cluster that vouches for users. Thread-safe. */
public interface IdentityProvider {
    /** Returns the name of the login method in system.audit_log. */
    String getMethodName();

    /** Whether credential, a password or a token, has the form that this provider verifies. */
    boolean acceptsCredential(String credential);

    /**
     * Returns a test for the names of the user's groups. Blocks for a few seconds at most. Throws INVALID_PASSWORD if credential
     * does not prove userName, and CANNOT_CONNECT_NOW if the provider cannot decide. Neither message quotes an argument.
     */
    Predicate<String> verifyCredential(String userName, String credential);
}
