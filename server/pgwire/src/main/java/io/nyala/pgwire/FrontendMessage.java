package io.nyala.pgwire;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.format.Utf8Validator;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A message from the client, with a read position in its body. Reading past the end is a protocol violation. */
final class FrontendMessage {
    private final char type;
    private final ByteBuffer body;
    private @Nullable NyalaException failure;

    FrontendMessage(char type, byte[] body) {
        this.type = type;
        this.body = ByteBuffer.wrap(body);
    }

    /** Returns a message whose body was discarded. Reading it throws failure. */
    static FrontendMessage ofFailure(char type, NyalaException failure) {
        FrontendMessage message = new FrontendMessage(type, new byte[0]);
        message.failure = failure;
        return message;
    }

    /** Returns a message with the same body, and a read position of its own. */
    FrontendMessage duplicateMessage() {
        FrontendMessage copy = new FrontendMessage(type, body.array());
        copy.body.position(body.position());
        return copy;
    }

    char getType() {
        return type;
    }

    int getLength() {
        return body.capacity();
    }

    int readByte() {
        checkRemaining(1);
        return body.get();
    }

    int readUnsignedShort() {
        checkRemaining(2);
        return Short.toUnsignedInt(body.getShort());
    }

    int readInt() {
        checkRemaining(4);
        return body.getInt();
    }

    /** Reads a zero-terminated string. */
    String readString() {
        int start = body.position();
        int end = start;
        while (end < body.limit() && body.get(end) != 0) {
            end++;
        }
        checkRemaining(end - start + 1);
        body.position(end + 1);
        return Utf8Validator.decodeText(body.array(), start, end - start);
    }

    ByteBuffer readBytes(int byteCount) {
        checkRemaining(byteCount);
        ByteBuffer bytes = body.slice(body.position(), byteCount);
        body.position(body.position() + byteCount);
        return bytes;
    }

    ByteBuffer readRemainingBytes() {
        return readBytes(body.remaining());
    }

    void checkEnd() {
        if (body.hasRemaining()) {
            throw new NyalaException(SqlState.PROTOCOL_VIOLATION, "invalid message format: unexpected trailing data");
        }
    }

    private void checkRemaining(int byteCount) {
        if (failure != null) {
            throw failure;
        }
        if (byteCount < 0 || byteCount > body.remaining()) {
            throw new NyalaException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message");
        }
    }
}
