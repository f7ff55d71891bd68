package io.nyala.rpc.config;

import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a NettyTransport.
 *
 * @param port 0 selects a free port
 * @param tls null for unencrypted connections
 * @param dataThreadCount the number of event loops of the DATA and BULK lanes; each starts on first use
 */
public record TransportConfig(
        String name,
        String bindHost,
        String advertisedHost,
        int port,
        ClusterSecret secret,
        @Nullable TlsConfig tls,
        int dataThreadCount,
        Duration silenceTimeout) {
    public static final Duration DEFAULT_SILENCE_TIMEOUT = Duration.ofSeconds(7);
    private static final ClusterSecret PROCESS_SECRET =
            new ClusterSecret(UUID.randomUUID().toString());

    /** Returns settings for a free loopback port, with a secret that only the transports of this process share. */
    public static TransportConfig forLoopback(String name) {
        return new TransportConfig(name, "127.0.0.1", "127.0.0.1", 0, PROCESS_SECRET, null, 1, DEFAULT_SILENCE_TIMEOUT);
    }

    public TransportConfig withPort(int newPort) {
        return new TransportConfig(
                name, bindHost, advertisedHost, newPort, secret, tls, dataThreadCount, silenceTimeout);
    }

    public TransportConfig withSecurity(ClusterSecret newSecret, @Nullable TlsConfig newTls) {
        return new TransportConfig(
                name, bindHost, advertisedHost, port, newSecret, newTls, dataThreadCount, silenceTimeout);
    }

    public TransportConfig withSilenceTimeout(Duration timeout) {
        return new TransportConfig(name, bindHost, advertisedHost, port, secret, tls, dataThreadCount, timeout);
    }
}
