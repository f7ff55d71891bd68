package io.nyala.parquet;

/** The bytes of a file from start to end - 1. */
public record ByteRange(long start, long end) {
    public static ByteRange ofLength(long start, long length) {
        return new ByteRange(start, start + length);
    }

    public long getLength() {
        return end - start;
    }
}
