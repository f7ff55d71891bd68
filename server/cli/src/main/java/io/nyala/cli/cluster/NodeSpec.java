package io.nyala.cli.cluster;

import io.nyala.daemon.config.NodeRole;

/**
 * One node of a local cluster. It owns three consecutive ports: a worker's are SQL, peers and HTTP; a service's are
 * peers, Raft and HTTP.
 */
public record NodeSpec(String name, NodeRole role, int firstPort, String rack) {
    static final int PORT_COUNT = 3;

    public int getSqlPort() {
        return firstPort;
    }

    public int getPeerPort() {
        return role == NodeRole.WORKER ? firstPort + 1 : firstPort;
    }

    public int getHttpPort() {
        return firstPort + 2;
    }
}
