package io.nyala.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** A received one-way message or request. A request may be answered later, from any thread, at most once. */
public interface InboundMessage {
    /** Returns the connection that delivered this message; it can carry messages back to the sender. */
    Connection getConnection();

    /** Returns the payload, which is valid until the handler returns. Retain it, and release it later, to keep it. */
    ByteBuf getPayload();

    /** Answers a request, and takes ownership of payload. Has no other effect for a one-way message. */
    void respond(ByteBuf payload);

    /** Fails a request with the SQLSTATE, message and hint of NyalaException.from(error). */
    void respondWithError(Throwable error);

    default NodeIdentity getSender() {
        return getConnection().getPeer();
    }

    /** Parses the payload into a message that stays valid after the handler returns. */
    default <T> T parsePayload(Parser<T> parser) {
        return Payloads.parse(parser, getPayload());
    }

    default void respond(MessageLite response) {
        respond(Payloads.encode(response));
    }

    /** Answers the request with the result or the error of future. */
    default void respondWhenComplete(CompletableFuture<? extends MessageLite> future) {
        future.whenComplete((response, error) -> {
            if (error == null) {
                respond(response);
            } else {
                respondWithError(error);
            }
        });
    }
}
