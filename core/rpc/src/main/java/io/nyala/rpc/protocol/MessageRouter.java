package io.nyala.rpc.protocol;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.MessageHandler;
import io.nyala.rpc.RpcTransport;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The handlers and the byte counters of a transport, by message type. Thread-safe. */
public final class MessageRouter {
    private final AtomicReferenceArray<@Nullable MessageHandler> handlers =
            new AtomicReferenceArray<>(RpcTransport.MESSAGE_TYPE_COUNT);
    private final AtomicLongArray receivedBytes = new AtomicLongArray(RpcTransport.MESSAGE_TYPE_COUNT);

    public void registerHandler(int messageType, MessageHandler handler) {
        if (!handlers.compareAndSet(messageType, null, handler)) {
            throw new IllegalStateException("message type " + messageType + " already has a handler");
        }
    }

    /** Throws what the handler throws, or SQLSTATE 57P03 if there is none. */
    public void routeMessage(int messageType, InboundMessage message) {
        MessageHandler handler = handlers.get(messageType);
        if (handler == null) {
            throw new NyalaException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "the node is starting or has another role: it does not serve message type " + messageType);
        }
        handler.handleMessage(message);
    }

    public void recordReceivedFrame(int messageType, int payloadBytes) {
        receivedBytes.addAndGet(messageType, (long) WireFrame.HEADER_BYTES + payloadBytes);
    }

    public long getReceivedBytes(int messageType) {
        return receivedBytes.get(messageType);
    }
}
