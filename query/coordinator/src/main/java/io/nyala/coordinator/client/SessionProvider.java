package io.nyala.coordinator.client;

import io.nyala.coordinator.security.ScramVerifier;
import java.util.Map;
import java.util.Optional;

/** What the protocol server needs from a coordinator. Thread-safe. */
public interface SessionProvider {
    /** Returns the verifier of userName, or nothing if that role is absent, has no password or cannot log in. */
    Optional<ScramVerifier> findVerifier(String userName);

    /**
     * Opens a session for a user who has been authenticated.
     *
     * @param startupParameters the startup message's parameters other than user
     */
    ClientSession openSession(String userName, Map<String, String> startupParameters, ClientChannel channel);
}
