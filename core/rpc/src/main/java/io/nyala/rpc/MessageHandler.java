package io.nyala.rpc;

/** Receives the messages of one type. */
@FunctionalInterface
public interface MessageHandler {
    /**
     * Runs on the connection's event loop and must not block. If it throws, a request fails with that error; for a
     * one-way message the error is logged and the connection is closed, so that the loss is never silent.
     */
    void handleMessage(InboundMessage message);
}
