package io.nyala.coordinator.format;

import io.nyala.vector.BytesVector;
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

    /** The writer of values that are already encoded. */
    record BytesWriter(BytesVector vector) implements ValueWriter {
        @Override
        public void writeValue(int row, OutputBuffer output) {
            output.writeBytes(vector.data(), vector.starts()[row], vector.lengths()[row]);
        }
    }

    ValueWriter createWriter(DataType type, boolean isBinary, FlatVector vector);

    /** Returns the boxed value that the remaining bytes of input encode. */
    Object readValue(DataType type, boolean isBinary, ByteBuffer input);
}
