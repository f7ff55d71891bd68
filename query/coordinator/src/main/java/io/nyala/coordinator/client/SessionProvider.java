package io.nyala.coordinator.client;

import java.util.Map;

/** What the protocol server needs from a coordinator. Thread-safe. */
public interface SessionProvider {

    /**
     * Opens a session for a user who has been authenticated.
     *
     * @param startupParameters the startup message's parameters other than user
     */
    ClientSession openSession(String userName, Map<String, String> startupParameters, ClientChannel channel);
}
