package io.nyala.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.proto.ErrorResponse;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Conversions between Protocol Buffers values and payload buffers. */
public final class Payloads {
    /** A larger payload is mostly byte strings, which the parser copies anyway. A smaller one parses faster from an array. */
    private static final int MIN_UNCOPIED_BYTES = 16 * 1024;

    private Payloads() {}

    public static ByteBuf encode(MessageLite message) {
        return Unpooled.wrappedBuffer(message.toByteArray());
    }

    /** Wraps bytes without copying. Wrap the same ByteString once per receiver to encode a fan-out only once. */
    public static ByteBuf wrap(ByteString bytes) {
        return Unpooled.wrappedBuffer(bytes.asReadOnlyByteBufferList().toArray(ByteBuffer[]::new));
    }

    /** Copies the readable bytes of payload. */
    public static ByteString copyBytes(ByteBuf payload) {
        return UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(payload));
    }

    public static <T> T parse(Parser<T> parser, ByteBuf payload) {
        try {
            return payload.readableBytes() < MIN_UNCOPIED_BYTES
                    ? parser.parseFrom(ByteBufUtil.getBytes(payload))
                    : parser.parseFrom(payload.nioBuffer());
        } catch (InvalidProtocolBufferException e) {
            throw new NyalaException(SqlState.PROTOCOL_VIOLATION, "malformed message: " + e.getMessage(), e);
        }
    }

    public static ByteBuf encodeError(NyalaException error) {
        ErrorResponse.Builder response = ErrorResponse.newBuilder()
                .setSqlState(error.getSqlState().getCode())
                .setMessage(error.getMessage())
                .setPosition(error.getPosition());
        Optional.ofNullable(error.getHint()).ifPresent(response::setHint);
        return encode(response.build());
    }

    public static NyalaException parseError(ByteBuf payload) {
        ErrorResponse error = parse(ErrorResponse.parser(), payload);
        return new NyalaException(SqlState.fromCode(error.getSqlState()), error.getMessage())
                .withHint(error.hasHint() ? error.getHint() : null)
                .withPosition(error.getPosition());
    }
}
