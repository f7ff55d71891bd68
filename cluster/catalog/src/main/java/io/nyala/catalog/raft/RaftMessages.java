package io.nyala.catalog.raft;

/** The message types between catalog replicas. Each is a request with Ratis's own messages, except the status. */
final class RaftMessages {
    static final int REQUEST_VOTE = 50;
    static final int APPEND_ENTRIES = 51;
    static final int INSTALL_SNAPSHOT = 52;
    /** An empty request, answered by a ReplicaStatus. */
    static final int READ_STATUS = 53;

    private RaftMessages() {}
}
