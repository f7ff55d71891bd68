package io.nyala.pgwire;

import java.net.InetSocketAddress;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** @param tlsContext if not null, every client must use TLS */
public record PgServerConfig(
        InetSocketAddress address, @Nullable SSLContext tlsContext, int maxConnectionCount) {}
