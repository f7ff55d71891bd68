package io.nyala.rpc.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.nyala.rpc.RpcTransport;

/** The unit on the wire: length (4 bytes), kind (1), message type (1), request id (4), payload. */
public record WireFrame(Kind kind, int messageType, int requestId, ByteBuf payload) {
    public static final int LENGTH_BYTES = 4;
    public static final int HEADER_BYTES = RpcTransport.FRAME_HEADER_BYTES;
    /** A direct payload above this size is written by reference; anything else is copied behind its header. */
    private static final int MAX_COPIED_BYTES = 2048;

    /** The request id of a PONG whose sender has no accepted connection in its handshake. Releases up to 0.5 send 0. */
    private static final int NO_PENDING_HANDSHAKE = 1;

    private static final Kind[] KINDS = Kind.values();

    public enum Kind {
        MESSAGE,
        REQUEST,
        RESPONSE,
        ERROR,
        PING,
        PONG
    }

    public static WireFrame createSignal(Kind kind) {
        return new WireFrame(kind, 0, 0, Unpooled.EMPTY_BUFFER);
    }

    public static WireFrame createPong(boolean hasPendingHandshake) {
        return new WireFrame(Kind.PONG, 0, hasPendingHandshake ? 0 : NO_PENDING_HANDSHAKE, Unpooled.EMPTY_BUFFER);
    }

    /** Applies to a PONG. */
    public boolean mayHavePendingHandshake() {
        return requestId != NO_PENDING_HANDSHAKE;
    }

    /** Returns a handler that splits the stream at length prefixes, removes them, and refuses more than maxBytes. */
    public static LengthFieldBasedFrameDecoder createDecoder(int maxBytes) {
        return new LengthFieldBasedFrameDecoder(maxBytes, 0, LENGTH_BYTES, 0, LENGTH_BYTES);
    }

    /** Reads the header from content, which follows the length prefix, and keeps content as the payload. */
    public static WireFrame read(ByteBuf content) {
        return new WireFrame(KINDS[content.readByte()], content.readUnsignedByte(), content.readInt(), content);
    }

    /** Writes this frame without flushing, and releases the payload even if no buffer can be allocated. */
    public void writeTo(Channel channel) {
        try {
            int payloadBytes = payload.readableBytes();
            boolean copied = payloadBytes <= MAX_COPIED_BYTES || !payload.isDirect();
            ByteBuf buffer = channel.alloc().directBuffer(HEADER_BYTES + (copied ? payloadBytes : 0));
            buffer.writeInt(HEADER_BYTES - LENGTH_BYTES + payloadBytes);
            buffer.writeByte(kind.ordinal()).writeByte(messageType).writeInt(requestId);
            if (copied) {
                channel.write(buffer.writeBytes(payload, payload.readerIndex(), payloadBytes), channel.voidPromise());
            } else {
                channel.write(buffer, channel.voidPromise());
                channel.write(payload.retain(), channel.voidPromise());
            }
        } finally {
            payload.release();
        }
    }
}
