package io.nyala.rpc;

import java.net.URI;

/** The host and port on which a process accepts connections. */
public record NodeAddress(String host, int port) {
    /** Parses host:port, or [host]:port for an IPv6 literal. */
    public static NodeAddress parse(String text) {
        URI uri = URI.create("rpc://" + text.strip());
        if (uri.getHost() == null
                || uri.getPort() < 1
                || uri.getPort() > 65_535
                || !uri.getPath().isEmpty()) {
            throw new IllegalArgumentException("address \"" + text + "\" is not of the form host:port");
        }
        return new NodeAddress(uri.getHost().replace("[", "").replace("]", ""), uri.getPort());
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
