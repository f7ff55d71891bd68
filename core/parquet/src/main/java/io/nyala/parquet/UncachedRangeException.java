package io.nyala.parquet;

/**
 * A nonblocking input would have to wait for the disk. The caller passes getRange to ParquetInput.readRanges, rewinds its
 * readers, and repeats the call once that read is complete.
 */
public final class UncachedRangeException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient ByteRange range;

    public UncachedRangeException(ByteRange range) {
        super("the bytes are not in memory", null, false, false);
        this.range = range;
    }

    public ByteRange getRange() {
        return range;
    }
}
