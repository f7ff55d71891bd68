package io.nyala.storage.external;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.storage.transfer.ClusterServices;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends one step of an import to its workers. */
final class ImportRequests {
    /** Reading a large tree takes long. The connection's own watch detects a worker that has stopped. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofDays(2);

    private ImportRequests() {}

    /** Sends all requests at once, and fails as soon as one of them does. */
    static <T> Map<String, T> sendRequests(
            ClusterServices services,
            int messageType,
            Map<String, ? extends MessageLite> requests,
            Parser<T> responseParser) {
        Map<String, CompletableFuture<T>> futures = new LinkedHashMap<>();
        CompletableFuture<?> outcome = new CompletableFuture<>();
        requests.forEach((workerName, request) -> futures.put(
                workerName,
                services.sendRequest(workerName, messageType, request, responseParser, REQUEST_TIMEOUT)
                        .whenComplete((_, error) -> {
                            if (error != null) {
                                outcome.completeExceptionally(addWorkerName(workerName, NyalaException.from(error)));
                            }
                        })));
        CompletableFuture<?> all = CompletableFuture.allOf(futures.values().toArray(CompletableFuture[]::new));
        all.thenRun(() -> outcome.complete(null));
        Futures.awaitResult(outcome);
        Map<String, T> responses = new LinkedHashMap<>();
        futures.forEach((workerName, future) -> responses.put(workerName, future.resultNow()));
        return responses;
    }

    private static NyalaException addWorkerName(String workerName, NyalaException error) {
        boolean isUnreachable = error.getSqlState() == SqlState.CONNECTION_FAILURE;
        return new NyalaException(
                        error.getSqlState(), "import failed on worker " + workerName + ": " + error.getMessage(), error)
                .withHint(
                        isUnreachable
                                ? "Start the worker. IMPORT NEW FILES and the option SKIP_STOPPED_WORKERS go on without a dead one, whose files a later IMPORT NEW FILES adds."
                                : error.getHint());
    }
}
