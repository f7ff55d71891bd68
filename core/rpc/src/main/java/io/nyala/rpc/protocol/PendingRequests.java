package io.nyala.rpc.protocol;

import io.netty.buffer.ByteBuf;
import io.nyala.common.NyalaException;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.Payloads;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** The requests of one connection that wait for an answer, by request id. Thread-safe. */
public final class PendingRequests {
    private final AtomicInteger lastRequestId = new AtomicInteger();
    private final Map<Integer, Request<?>> requests = new ConcurrentHashMap<>(2);

    private record Request<T>(CompletableFuture<T> future, Function<ByteBuf, T> decoder) {
        void decodeResponse(ByteBuf payload) {
            try {
                future.complete(decoder.apply(payload));
            } catch (RuntimeException | Error e) {
                future.completeExceptionally(NyalaException.from(e));
            }
        }
    }

    /** Returns the id of a new request, which stays pending until future completes for any reason. */
    public <T> int addRequest(CompletableFuture<T> future, Function<ByteBuf, T> decoder) {
        int requestId = lastRequestId.incrementAndGet();
        requests.put(requestId, new Request<>(future, decoder));
        future.whenComplete((_, _) -> requests.remove(requestId));
        return requestId;
    }

    /** Ignores the answer to a request that has timed out. */
    public void completeRequest(WireFrame answer) {
        Request<?> request = requests.get(answer.requestId());
        if (request == null) {
            return;
        }
        if (answer.kind() == WireFrame.Kind.RESPONSE) {
            request.decodeResponse(answer.payload());
        } else {
            request.future().completeExceptionally(Payloads.parseError(answer.payload()));
        }
    }

    public void failRequests(ConnectionClosedException cause) {
        requests.values().forEach(request -> request.future().completeExceptionally(cause));
    }
}
