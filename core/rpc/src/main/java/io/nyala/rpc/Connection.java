package io.nyala.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A two-way link to one incarnation of a peer. All methods are thread-safe and none blocks. Messages arrive in the order
 * of the calls, at most once, and none is lost unless the connection closes. A closed connection never reopens. Futures
 * and listeners complete on the event loop. Senders bound their own unacknowledged bytes.
 */
public interface Connection {
    int MAX_PAYLOAD_BYTES = 256 << 20;

    /** Returns the peer from the handshake. Throws IllegalStateException before the handshake has completed. */
    NodeIdentity getPeer();

    /** Returns the id of the peer's cluster at the time of the handshake, or ClusterIdentity.UNKNOWN. */
    long getPeerClusterId();

    /** Returns the highest protocol version that both nodes speak, or 0 before the handshake has completed. */
    int getProtocolVersion();

    /** Returns true while connecting or established. */
    boolean isOpen();

    /**
     * Sends a one-way message and takes ownership of payload. It is queued while connecting and dropped if the
     * connection is closed: use addCloseListener and watch to learn of that.
     */
    void send(int messageType, ByteBuf payload);

    /**
     * Sends a request, takes ownership of payload, and watches the connection until the response arrives. The decoder
     * runs on the event loop, and its argument is valid only during that call. The future fails with the peer's
     * NyalaException, with a ConnectionClosedException, or after timeout with SQLSTATE 08006.
     */
    <T> CompletableFuture<T> request(int messageType, ByteBuf payload, Function<ByteBuf, T> decoder, Duration timeout);

    /** Calls listener once when the connection closes, or at once on this thread if it is already closed. */
    Registration addCloseListener(Consumer<ConnectionClosedException> listener);

    /**
     * While at least one watch is open, a silent connection is pinged, and is closed after 7 s of silence. Time during
     * which this process was paused does not count. A watch costs one atomic increment.
     */
    Registration watch();

    /** Returns for how long a watched connection has received nothing, to within a tick, and 0 for any other. */
    long getSilentNanos();

    /** Closes the connection for all of its users. */
    void close(String reason);

    default void send(int messageType, MessageLite message) {
        send(messageType, Payloads.encode(message));
    }

    default <T> CompletableFuture<T> request(int messageType, MessageLite message, Parser<T> parser, Duration timeout) {
        return request(messageType, Payloads.encode(message), payload -> Payloads.parse(parser, payload), timeout);
    }
}
