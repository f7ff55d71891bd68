package io.nyala.cli.cluster;

import io.nyala.daemon.config.NodeRole;

/**
 * One node of a local cluster. It owns three consecutive ports, for SQL (workers only), peers and HTTP.
 */
public record NodeSpec(String name, NodeRole role, int firstPort, String rack) {
    static final int PORT_COUNT = 3;

    public int getSqlPort() {
        return firstPort;
    }

    public int getPeerPort() {
        return firstPort + 1;
    }

    public int getHttpPort() {
        return firstPort + 2;
    }
}
