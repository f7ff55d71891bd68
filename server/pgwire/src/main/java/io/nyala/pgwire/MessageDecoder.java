package io.nyala.pgwire;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.IntConsumer;

/** Splits a byte stream into messages. Memory grows with the bytes received, never with a declared length. */
final class MessageDecoder {
    static final int MAX_STARTUP_MESSAGE_BYTES = 10_000;
    static final int MAX_MESSAGE_BYTES = 64 << 20;

    /** A token that lists hundreds of groups takes tens of kilobytes. */
    private static final int MAX_PASSWORD_MESSAGE_BYTES = 64 << 10;

    /** CopyData may be split at any byte, so a long message is delivered in parts and has no size limit. */
    private static final int MAX_COPY_PART_BYTES = 64 << 10;

    private final DataInputStream input;
    private int remainingCopyBytes;

    MessageDecoder(InputStream input) {
        this.input = new DataInputStream(input);
    }

    /** Reads a message that has no type byte. */
    FrontendMessage readStartupMessage() throws IOException {
        return new FrontendMessage('\0', readBody(readBodyLength(MAX_STARTUP_MESSAGE_BYTES)));
    }

    /** Reads no body of any other message. */
    FrontendMessage readSaslResponse() throws IOException {
        return readAuthenticationResponse("SASL", MAX_STARTUP_MESSAGE_BYTES);
    }

    String readPassword() throws IOException {
        return readAuthenticationResponse("password", MAX_PASSWORD_MESSAGE_BYTES)
                .readString();
    }

    private FrontendMessage readAuthenticationResponse(String description, int maxByteCount) throws IOException {
        int type = input.readUnsignedByte();
        if (type != 'p') {
            throw new NyalaException(
                    SqlState.PROTOCOL_VIOLATION, "expected " + description + " response, got message type " + type);
        }
        return new FrontendMessage('p', readBody(readBodyLength(maxByteCount)));
    }

    /** @param lengthListener called before a body other than CopyData is read. Its error becomes that of the message */
    FrontendMessage readMessage(int maxByteCount, IntConsumer lengthListener) throws IOException {
        if (remainingCopyBytes == 0) {
            char type = (char) input.readUnsignedByte();
            if (type != 'd') {
                int length = readBodyLength(maxByteCount);
                try {
                    lengthListener.accept(length);
                } catch (ConnectionException e) {
                    throw e;
                } catch (NyalaException e) {
                    input.skipNBytes(length);
                    return FrontendMessage.ofFailure(type, e);
                }
                return new FrontendMessage(type, readBody(length));
            }
            remainingCopyBytes = readBodyLength(Integer.MAX_VALUE);
        }
        int partLength = Math.min(remainingCopyBytes, MAX_COPY_PART_BYTES);
        remainingCopyBytes -= partLength;
        return new FrontendMessage('d', readBody(partLength));
    }

    private int readBodyLength(int maxByteCount) throws IOException {
        int length = input.readInt();
        if (length < 4) {
            throw new ConnectionException(SqlState.PROTOCOL_VIOLATION, "invalid message length " + length);
        }
        if (length > maxByteCount) {
            throw new ConnectionException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "message of %d bytes exceeds the limit of %d bytes".formatted(length, maxByteCount));
        }
        return length - 4;
    }

    private byte[] readBody(int length) throws IOException {
        byte[] body = input.readNBytes(length);
        if (body.length < length) {
            throw new EOFException();
        }
        return body;
    }
}
