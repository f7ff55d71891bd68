package io.nyala.storage.importing;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Registration;
import io.nyala.storage.transfer.ClusterServices;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends one step of an import to its workers. */
final class ImportRequests {
    /** Reading a large tree takes long. The connection's own watch detects a worker that has stopped. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofDays(2);

    /** Bounds the wait for a worker that reaches the health service, but not this coordinator. */
    private static final int MAX_HANDSHAKE_COUNT = 20;

    private ImportRequests() {}

    /** Sends all requests at once, and fails as soon as one of them does. */
    static <T> Map<String, T> sendRequests(
            ClusterServices services,
            int messageType,
            Map<String, ? extends MessageLite> requests,
            Parser<T> responseParser) {
        return sendRequests(services, messageType, requests, responseParser, false);
    }

    /** @param skipsStoppedWorkers whether an unreachable, stopping or starting worker is omitted from the result instead */
    static <T> Map<String, T> sendRequests(
            ClusterServices services,
            int messageType,
            Map<String, ? extends MessageLite> requests,
            Parser<T> responseParser,
            boolean skipsStoppedWorkers) {
        Map<String, CompletableFuture<T>> futures = new LinkedHashMap<>();
        CompletableFuture<?> outcome = new CompletableFuture<>();
        requests.forEach((workerName, request) -> futures.put(
                workerName,
                sendRequest(
                                services,
                                workerName,
                                connection -> connection.request(messageType, request, responseParser, REQUEST_TIMEOUT),
                                MAX_HANDSHAKE_COUNT)
                        .whenComplete((_, error) -> {
                            if (error != null && !(skipsStoppedWorkers && isStoppedWorkerError(error))) {
                                outcome.completeExceptionally(addWorkerName(workerName, NyalaException.from(error)));
                            }
                        })));
        CompletableFuture<?> all = CompletableFuture.allOf(futures.values().toArray(CompletableFuture[]::new));
        all.whenComplete((_, _) -> outcome.complete(null));
        Futures.awaitResult(outcome);
        Map<String, T> responses = new LinkedHashMap<>();
        futures.forEach((workerName, future) -> {
            if (!future.isCompletedExceptionally()) {
                responses.put(workerName, future.resultNow());
            }
        });
        return responses;
    }

    private static boolean isStoppedWorkerError(Throwable error) {
        return NyalaException.from(error).hasKind(ErrorKind.STOPPED_NODE);
    }

    /**
     * A busy worker may be late with the handshake of a new connection. The request has not been sent then, and is
     * repeated as long as the worker answers on the control lane, or the health service has not declared it dead.
     */
    private static <T> CompletableFuture<T> sendRequest(
            ClusterServices services,
            String workerName,
            Function<Connection, CompletableFuture<T>> sender,
            int remainingCount) {
        Connection connection;
        Connection controlConnection;
        try {
            connection = services.getConnection(workerName);
            controlConnection = services.getConnection(workerName, Lane.CONTROL);
        } catch (NyalaException e) {
            return CompletableFuture.failedFuture(e);
        }
        if (connection.getProtocolVersion() != 0 || remainingCount == 1) {
            return sender.apply(connection);
        }
        Registration watch = controlConnection.watch();
        return sender.apply(connection)
                .exceptionallyCompose(error -> {
                    // For a dead worker, the next getConnection throws.
                    boolean mayBeAlive = services.membership().isServiceConnected()
                            || (controlConnection.isOpen() && controlConnection.getProtocolVersion() != 0);
                    return connection.getProtocolVersion() == 0 && mayBeAlive
                            ? sendRequest(services, workerName, sender, remainingCount - 1)
                            : CompletableFuture.failedFuture(error);
                })
                .whenComplete((_, _) -> watch.close());
    }

    private static NyalaException addWorkerName(String workerName, NyalaException error) {
        boolean isUnreachable = error.hasKind(ErrorKind.UNREACHABLE_PEER);
        return new NyalaException(
                        error.getSqlState(), "import failed on worker " + workerName + ": " + error.getMessage(), error)
                .withHint(
                        isUnreachable
                                ? "Start the worker. IMPORT NEW FILES and the option SKIP_STOPPED_WORKERS go on without a dead one, whose files a later IMPORT NEW FILES adds."
                                : error.getHint());
    }
}
