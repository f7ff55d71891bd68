package io.nyala.storage.importing;

import com.google.protobuf.ByteString;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.ParquetInput;
import io.nyala.storage.proto.SampleFooter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The end of a file, from which another worker can parse its footer. */
record FooterBytes(SampleFooter sample) implements ParquetInput {
    /** The footer's length and the magic number. */
    private static final int TRAILER_BYTES = 8;

    /** @param input a valid Parquet file */
    static SampleFooter readSample(String path, ChannelInput input) throws IOException {
        byte[] trailer = new byte[TRAILER_BYTES];
        input.readBytes(input.getSizeBytes() - TRAILER_BYTES, trailer, TRAILER_BYTES);
        byte[] tail =
                new byte[ByteBuffer.wrap(trailer).order(ByteOrder.LITTLE_ENDIAN).getInt() + TRAILER_BYTES];
        input.readBytes(input.getSizeBytes() - tail.length, tail, tail.length);
        return SampleFooter.newBuilder()
                .setPath(path)
                .setSizeBytes(input.getSizeBytes())
                .setTail(ByteString.copyFrom(tail))
                .build();
    }

    @Override
    public long getSizeBytes() {
        return sample.getSizeBytes();
    }

    @Override
    public void loadWindow(ByteWindow window, long position, int length) {
        ByteString tail = sample.getTail();
        tail.copyTo(window.prepareRange(getSizeBytes() - tail.size(), tail.size()), 0);
    }

    @Override
    public void close() {}
}
