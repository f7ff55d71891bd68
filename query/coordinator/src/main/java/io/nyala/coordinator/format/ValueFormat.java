package io.nyala.coordinator.format;

import io.nyala.vector.FlatVector;
import io.nyala.vector.type.DataType;
import java.nio.ByteBuffer;

/** Converts values to and from what clients send and receive, under a session's current settings. */
public interface ValueFormat {
    /** Appends the non-NULL value at row of one vector to output. */
    @FunctionalInterface
    interface ValueWriter {
        void writeValue(int row, OutputBuffer output);
    }

    ValueWriter createWriter(DataType type, boolean isBinary, FlatVector vector);

    /** Returns the boxed value that the remaining bytes of input encode. */
    Object readValue(DataType type, boolean isBinary, ByteBuffer input);
}
