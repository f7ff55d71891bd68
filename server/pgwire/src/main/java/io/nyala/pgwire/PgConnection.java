package io.nyala.pgwire;

import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientSession;
import io.nyala.coordinator.client.SessionProvider;
import io.nyala.coordinator.security.LoginCheck;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life of one client connection, from its first byte until its session is closed. */
final class PgConnection {
    private static final Logger LOG = LoggerFactory.getLogger(PgConnection.class);
    private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
    /** How long a session keeps its platform thread after a message. */
    private static final Duration THREAD_KEEP_ALIVE = Duration.ofSeconds(1);

    private final Socket plainSocket;
    private final StartupHandler startupHandler;
    private final SessionProvider sessionProvider;
    private final ConnectionRegistry registry;
    private final ConnectionRegistry.BackendKey key;
    private final Executor requestExecutor;
    private final MessageMemory messageMemory;
    private final SharedTimer readAheadTimer;
    private final PauseCounter pauseCounter;
    private volatile @Nullable MessageQueue queue;
    private volatile @Nullable ClientSession session;
    private volatile boolean isShutdownRequested;

    /** Not null once the login's credential has ended. */
    private volatile @Nullable String loginEndReason;

    PgConnection(
            Socket plainSocket,
            StartupHandler startupHandler,
            SessionProvider sessionProvider,
            ConnectionRegistry registry,
            Executor requestExecutor,
            SharedTimer readAheadTimer,
            PauseCounter pauseCounter,
            MessageMemory messageMemory) {
        this.pauseCounter = pauseCounter;
        this.readAheadTimer = readAheadTimer;
        this.messageMemory = messageMemory;
        this.requestExecutor = requestExecutor;
        this.plainSocket = plainSocket;
        this.startupHandler = startupHandler;
        this.sessionProvider = sessionProvider;
        this.registry = registry;
        key = registry.createKey();
    }

    /** Returns when the connection has ended. */
    void serveClient() {
        CompletableFuture<Boolean> authentication = new CompletableFuture<>();
        authentication
                .orTimeout(AUTHENTICATION_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .exceptionally(_ -> {
                    closeSocket();
                    return false;
                });
        try {
            registry.addConnection(key, this);
            plainSocket.setTcpNoDelay(true);
            plainSocket.setKeepAlive(true);
            StartupHandler.StartupRequest request = startupHandler.negotiateEncryption(plainSocket);
            MessageWriter writer = new MessageWriter(request.socket().getOutputStream());
            try {
                Optional<StartupHandler.Login> login = startupHandler.authenticateClient(request, writer);
                authentication.complete(true);
                if (login.isPresent()) {
                    runSession(login.get(), new MessageReceiver(request.socket(), plainSocket, messageMemory), writer);
                }
            } catch (RuntimeException e) {
                writer.writeError("FATAL", QueryProtocol.toClientError(e));
                writer.flush();
            } finally {
                sendCloseNotify(request.socket());
            }
        } catch (IOException | NyalaException e) {
            LOG.debug("Connection from {} ended: {}", plainSocket.getRemoteSocketAddress(), e.toString());
        } finally {
            authentication.complete(false);
            closeSocket();
            registry.removeConnection(key);
        }
    }

    void cancelStatement() {
        ClientSession currentSession = session;
        if (currentSession != null) {
            currentSession.cancelStatement();
            messageMemory.cancelWait();
        }
    }

    /** Ends the connection once it is idle outside a transaction. */
    void requestShutdown() {
        isShutdownRequested = true;
        Optional.ofNullable(queue).ifPresent(MessageQueue::wakeConsumer);
    }

    void closeSocket() {
        Optional.ofNullable(queue).ifPresent(messages -> messages.failQueue(ConnectionException.ofLostConnection()));
        messageMemory.close();
        try {
            plainSocket.close();
        } catch (IOException e) {
            LOG.debug("Cannot close the connection from {}", plainSocket.getRemoteSocketAddress(), e);
        }
    }

    /** Ends a TLS session in order. The write can block, so the socket is closed after CLOSE_TIMEOUT in any case. */
    private void sendCloseNotify(Socket socket) throws IOException {
        if (socket instanceof SSLSocket) {
            scheduleClose();
            socket.shutdownOutput();
        }
    }

    /** The session's thread may be blocked in a write to a client that does not read, so this also closes the socket. */
    private void terminateConnection(String message) {
        ConnectionException reason = new ConnectionException(SqlState.ADMIN_SHUTDOWN, message);
        Optional.ofNullable(session).ifPresent(current -> current.cancelSession(reason));
        Optional.ofNullable(queue).ifPresent(messages -> messages.failQueue(reason));
        scheduleClose();
    }

    private void scheduleClose() {
        CompletableFuture.delayedExecutor(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .execute(this::closeSocket);
    }

    private void runSession(StartupHandler.Login login, MessageReceiver receiver, MessageWriter writer) {
        MessageQueue messages = new MessageQueue(receiver, readAheadTimer, writer::sendProbe, writer::sendCopyProbe);
        queue = messages;
        registry.acquireSessionPermit(login.role());
        WireChannel channel = new WireChannel(
                key.processId(),
                receiver,
                messages,
                writer,
                pauseCounter,
                () -> terminateConnection("terminating connection due to administrator command"));
        CountDownLatch sessionEnd = new CountDownLatch(1);
        try (ClientSession openedSession =
                sessionProvider.openSession(login.role().name(), login.parameters(), channel)) {
            session = openedSession;
            if (!login.check().equals(LoginCheck.NONE)) {
                Thread.ofVirtual().name("pgwire-login-check").start(() -> runLoginChecks(login.check(), sessionEnd));
            }
            messageMemory.setTimeout(openedSession::getStatementTimeoutMillis);
            messages.startReading(openedSession::cancelSession);
            QueryProtocol protocol = new QueryProtocol(openedSession, writer, messageMemory);
            protocol.sendChangedSettings();
            writer.writeBackendKey(key);
            protocol.sendReadyForQuery();
            for (boolean isOpen = true; isOpen; ) {
                FrontendMessage message = awaitMessage(messages, protocol, openedSession.getIdleTimeoutMillis());
                isOpen = Futures.awaitResult(CompletableFuture.supplyAsync(
                        () -> handleMessages(message, messages, protocol), requestExecutor));
            }
        } finally {
            sessionEnd.countDown();
            registry.releaseSessionPermit(login.role());
        }
    }

    /** A credential that was valid at the login lets the open transaction finish. */
    private void runLoginChecks(LoginCheck check, CountDownLatch sessionEnd) {
        try {
            Optional<Duration> delay = check.checkLogin();
            while (delay.isPresent() && !sessionEnd.await(delay.get().toNanos(), TimeUnit.NANOSECONDS)) {
                delay = check.checkLogin();
            }
        } catch (NyalaException e) {
            String message = "terminating connection because " + e.getMessage();
            if (e.hasKind(ErrorKind.WRONG_CREDENTIALS)) {
                terminateConnection(message);
            } else {
                loginEndReason = message;
                requestShutdown();
            }
        } catch (InterruptedException _) {
            closeSocket();
        }
    }

    /** @param timeoutMillis 0 for no limit. It includes THREAD_KEEP_ALIVE, for which handleMessages has waited */
    private FrontendMessage awaitMessage(MessageQueue messages, QueryProtocol protocol, long timeoutMillis) {
        CompletableFuture<Boolean> timer = new CompletableFuture<>();
        if (timeoutMillis > 0) {
            long remainingMillis = Math.max(0, timeoutMillis - THREAD_KEEP_ALIVE.toMillis());
            timer.completeOnTimeout(true, remainingMillis, TimeUnit.MILLISECONDS)
                    .thenRun(messages::wakeConsumer);
        }
        FrontendMessage message =
                messages.takeMessage(() -> timer.isDone() || (isShutdownRequested && protocol.isIdle()));
        boolean isExpired = !timer.complete(false);
        if (message != null) {
            return message;
        }
        throw isExpired
                ? new ConnectionException(
                        SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                        "terminating connection due to idle-in-transaction timeout")
                : new ConnectionException(
                        SqlState.ADMIN_SHUTDOWN,
                        Objects.requireNonNullElse(
                                loginEndReason, "terminating connection because the worker is stopping"));
    }

    /** Handles messages until the client pauses or the worker may stop. Returns false after Terminate. */
    private boolean handleMessages(FrontendMessage firstMessage, MessageQueue messages, QueryProtocol protocol) {
        for (FrontendMessage message = firstMessage;
                message != null;
                message = messages.pollMessage(THREAD_KEEP_ALIVE)) {
            if (message.getType() == 'X') {
                return false;
            }
            String reason = loginEndReason;
            if (reason != null && protocol.isIdle()) {
                throw new ConnectionException(SqlState.ADMIN_SHUTDOWN, reason);
            }
            protocol.handleMessage(message);
            messageMemory.releaseMessage();
            if (isShutdownRequested && protocol.isIdle()) {
                break;
            }
        }
        return true;
    }
}
