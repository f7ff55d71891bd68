package io.nyala.pgwire;

import io.nyala.common.FatalErrors;
import io.nyala.common.NyalaException;
import io.nyala.coordinator.client.SessionProvider;
import io.nyala.coordinator.security.Authenticator;
import io.nyala.execution.memory.MemoryQuota;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves version 3.0 of the PostgreSQL protocol. An idle connection has two virtual threads. Requests run on pooled
 * platform threads, which wake at a fraction of the cost; see journal/client-paths.md.
 */
public final class PgServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PgServer.class);
    private static final int ACCEPT_BACKLOG = 1024;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final ServerSocket serverSocket;
    private final ConnectionRegistry registry;
    private final StartupHandler startupHandler;
    private final SessionProvider sessionProvider;
    private final MemoryQuota messageQuota;

    /** Its threads end when idle, so it needs no shutdown. */
    private final SharedTimer readAheadTimer = new SharedTimer(MessageQueue.READ_AHEAD_DELAY);

    private final PauseCounter pauseCounter = new PauseCounter();

    private final Executor requestExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("pgwire-request-", 0).factory());

    private PgServer(
            ServerSocket serverSocket,
            PgServerConfig config,
            Authenticator authenticator,
            SessionProvider sessionProvider) {
        this.serverSocket = serverSocket;
        this.sessionProvider = sessionProvider;
        messageQuota = config.messageQuota();
        registry = new ConnectionRegistry(config.maxConnectionCount());
        startupHandler = new StartupHandler(config.tlsContext(), authenticator, registry);
    }

    /** Binds the address and starts to accept connections. */
    public static PgServer start(PgServerConfig config, Authenticator authenticator, SessionProvider sessionProvider)
            throws IOException {
        ServerSocket serverSocket = new ServerSocket();
        try {
            serverSocket.setReuseAddress(true);
            serverSocket.bind(config.address(), ACCEPT_BACKLOG);
        } catch (IOException e) {
            serverSocket.close();
            throw e;
        }
        PgServer server = new PgServer(serverSocket, config, authenticator, sessionProvider);
        server.pauseCounter.start();
        Thread.ofVirtual().name("pgwire-accept").start(FatalErrors.wrapEssential(server::acceptConnections));
        return server;
    }

    public int getPort() {
        return serverSocket.getLocalPort();
    }

    public int getConnectionCount() {
        return registry.getConnections().size();
    }

    /**
     * Stops accepting connections, and ends each one with SQLSTATE 57P01 as soon as it is idle outside a transaction.
     * Returns when none is left, or after timeout.
     */
    public void drainConnections(Duration timeout) throws InterruptedException {
        stopAccepting();
        long startNanos = System.nanoTime();
        while (getConnectionCount() > 0 && System.nanoTime() - startNanos < timeout.toNanos()) {
            registry.getConnections().forEach(PgConnection::requestShutdown);
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Closes every connection, which cancels its statement. */
    @Override
    public void close() {
        stopAccepting();
        pauseCounter.close();
        registry.getConnections().forEach(PgConnection::closeSocket);
    }

    private void acceptConnections() {
        while (!serverSocket.isClosed()) {
            try {
                PgConnection connection = new PgConnection(
                        serverSocket.accept(),
                        startupHandler,
                        sessionProvider,
                        registry,
                        requestExecutor,
                        readAheadTimer,
                        pauseCounter,
                        new MessageMemory(messageQuota));
                // A session releases all that it holds however it ends, so its Errors are not fatal.
                Thread.ofVirtual()
                        .name("pgwire-session")
                        .uncaughtExceptionHandler(
                                (_, error) -> LOG.error("A session has failed", NyalaException.from(error)))
                        .start(connection::serveClient);
            } catch (IOException e) {
                if (!serverSocket.isClosed()) {
                    LOG.warn("Cannot accept a client connection: {}", e.toString());
                    LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                }
            }
        }
    }

    /** Keeps the open connections. */
    public void stopAccepting() {
        try {
            serverSocket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
