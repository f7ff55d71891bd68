package io.nyala.vector.codec;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.vector.Batch;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The binary encoding of batches for exchanges and spool files, which never outlive a process. It is self-describing.
 * Integers are bit-packed as IntegerBlockWriter describes. The strings of a dictionary vector are stored once if they
 * repeat, and its unreferenced entries are dropped unless the dictionary is small.
 */
public final class BatchCodec {
    static final byte LONG_TAG = 0;
    static final byte DOUBLE_TAG = 1;
    static final byte INT128_TAG = 2;
    static final byte BYTES_TAG = 3;
    static final byte OBJECT_TAG = 4;
    static final byte DICTIONARY_TAG = 5;
    static final byte CONSTANT_TAG = 6;
    static final byte LIST_TAG = 7;
    static final byte STRUCT_TAG = 8;

    private BatchCodec() {}

    public static ByteString encodeBatch(Batch batch) {
        return new BatchEncoder(batch).encodeBatch();
    }

    public static Batch decodeBatch(ByteString bytes) {
        return decodeBatch(bytes.asReadOnlyByteBuffer());
    }

    /** Returns the row count of the encoded batch that starts at bytes[start]. */
    public static int readRowCount(byte[] bytes, int start) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(start);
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
