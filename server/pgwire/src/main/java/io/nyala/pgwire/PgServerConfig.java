package io.nyala.pgwire;

import io.nyala.execution.memory.MemoryQuota;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * @param tlsContext if not null, every client must use TLS
 * @param messageQuota the memory of the large messages of all clients
 */
public record PgServerConfig(
        InetSocketAddress address, @Nullable SSLContext tlsContext, int maxConnectionCount, MemoryQuota messageQuota) {}
