package io.nyala.coordinator.security;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A service outside the cluster that vouches for users. Thread-safe. */
public interface IdentityProvider {
    /** @param groupNames those of the requested names whose group has the user, or null if the credential does not tell */
    record Verification(@Nullable Set<String> groupNames, LoginCheck check) {}

    /** Returns the name of the login method in system.audit_log. */
    String getMethodName();

    /** Whether credential, a password or a token, has the form that this provider verifies. */
    boolean acceptsCredential(String credential);

    /** Whether an entry of external_groups names a group of this provider. */
    boolean ownsGroup(String groupName);

    /**
     * Blocks for a few seconds at most. Throws INVALID_PASSWORD if credential does not prove userName, and CANNOT_CONNECT_NOW
     * if the provider cannot decide. Neither message quotes an argument.
     *
     * @param groupNames entries for which ownsGroup is true
     */
    Verification verifyCredential(String userName, String credential, Set<String> groupNames);
}
