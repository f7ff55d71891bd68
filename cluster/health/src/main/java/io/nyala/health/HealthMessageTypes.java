package io.nyala.health;

/** The message types of this module. */
final class HealthMessageTypes {
    static final int HEARTBEAT = 1;
    static final int SEED = 2;
    static final int SLOW_NODE_REPORT = 3;
    static final int PROBE = 4;
    static final int PING = 5;
    static final int PEER_HELLO = 6;
    static final int SILENCE_REPORT = 7;

    private HealthMessageTypes() {}
}
