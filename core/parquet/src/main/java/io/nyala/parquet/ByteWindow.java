package io.nyala.parquet;

import java.util.function.IntFunction;

/** A range of a file in memory. It reuses its array from one range to the next. */
public final class ByteWindow {
    private final IntFunction<byte[]> allocator;
    private byte[] ownBytes = new byte[0];
    private byte[] bytes = ownBytes;
    private long firstPosition;
    private int length;

    public ByteWindow() {
        this(byte[]::new);
    }

    /** @param allocator returns an array of at least the given length, with any content */
    public ByteWindow(IntFunction<byte[]> allocator) {
        this.allocator = allocator;
    }

    /** Returns an array whose first newLength bytes the caller fills with the file's bytes from position. */
    public byte[] prepareRange(long position, int newLength) {
        if (ownBytes.length < newLength) {
            ownBytes = allocator.apply(newLength + newLength / 4);
        }
        bytes = ownBytes;
        firstPosition = position;
        length = newLength;
        return bytes;
    }

    /** Like prepareRange, but keeps the leading bytes of the new range that this window has. Returns their count. */
    public int advanceRange(long position, int newLength) {
        byte[] oldBytes = bytes;
        int oldIndex = getIndex(position);
        int keptLength = containsRange(position, 0) ? Math.min(length - oldIndex, newLength) : 0;
        prepareRange(position, newLength);
        if (keptLength > 0) {
            System.arraycopy(oldBytes, oldIndex, bytes, 0, keptLength);
        }
        return keptLength;
    }

    /** Covers a whole file that is already in memory, without copying it. */
    public void wrapFile(byte[] content) {
        bytes = content;
        firstPosition = 0;
        length = content.length;
    }

    public void clearRange() {
        prepareRange(0, 0);
    }

    public boolean containsRange(long position, int rangeLength) {
        return position >= firstPosition && position + rangeLength <= firstPosition + length;
    }

    public byte[] getBytes() {
        return bytes;
    }

    /** Returns the index in getBytes of a position in the file. */
    public int getIndex(long position) {
        return (int) (position - firstPosition);
    }

    public int getCapacity() {
        return ownBytes.length;
    }
}
