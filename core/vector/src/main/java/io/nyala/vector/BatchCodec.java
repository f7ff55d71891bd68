package io.nyala.vector;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * The binary encoding of batches for exchanges and spool files, which never outlive a process. It is self-describing.
 * Integers are stored as offsets from their minimum in the narrowest of 0, 1, 2, 4 and 8 bytes. Only referenced strings
 * are stored, and those of a dictionary vector once if they repeat.
 */
public final class BatchCodec {
    static final byte LONG_TAG = 0;
    static final byte DOUBLE_TAG = 1;
    static final byte INT128_TAG = 2;
    static final byte BYTES_TAG = 3;
    static final byte OBJECT_TAG = 4;
    static final byte DICTIONARY_TAG = 5;
    static final byte CONSTANT_TAG = 6;

    private BatchCodec() {}

    public static ByteString encodeBatch(Batch batch) {
        return new BatchEncoder(batch).encodeBatch();
    }

    public static Batch decodeBatch(ByteString bytes) {
        return decodeBatch(bytes.asReadOnlyByteBuffer());
    }

    /** Decodes the batch at the position of bytes, which is neither modified nor retained. */
    public static Batch decodeBatch(ByteBuffer bytes) {
        try {
            return new BatchDecoder(bytes).decodeBatch();
        } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
            throw new NyalaException(SqlState.DATA_CORRUPTED, "malformed encoded batch: " + e, e);
        }
    }
}
