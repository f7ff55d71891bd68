package io.nyala.parquet.read;

import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.footer.BloomFilterLocation;
import io.nyala.vector.ArrayPool;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The arrays that one column's reader reuses from page to page and from file to file. */
final class ReadBuffers {
    /** Each longer page of text gets its own array. */
    static final int MAX_REUSED_TEXT_BYTES = 4 << 20;

    private static final byte[] NO_BYTES = new byte[0];

    /** See ColumnReader.setAllocator. */
    IntFunction<byte[]> allocator = byte[]::new;

    final ByteWindow window = createWindow();
    final ByteWindow filterWindow = createWindow();

    /** Common to the leaves of a nested column. It receives the whole checksum blocks around a short range. */
    @Nullable
    ByteWindow sharedWindow;

    /** The Bloom filter whose file the bytes of filterWindow come from. */
    @Nullable
    BloomFilterLocation filterInWindow;

    /** Provides the arrays of the vectors of data pages. */
    ArrayPool pool = ArrayPool.UNPOOLED;

    /** See ColumnReader.allowTransientVectors. */
    boolean allowsTransientVectors;

    long maxPageBytes = Long.MAX_VALUE;
    long readByteCount;

    /** The size of the latest dictionary's entries. */
    long dictionaryBytes;

    /** The length of the array of the latest data page, if that holds text, and otherwise 0. */
    int textPageBytes;

    private byte[] pageBytes = NO_BYTES;
    private byte[] textBytes = NO_BYTES;

    ByteWindow createWindow() {
        return new ByteWindow(length -> allocator.apply(length));
    }

    byte[] getPageBytes(int minLength) {
        pageBytes = pageBytes.length < minLength ? allocator.apply(minLength + minLength / 8) : pageBytes;
        return pageBytes;
    }

    /** Returns the array for a page of text: a reused one, or else one that vectors may keep. */
    byte[] getTextBytes(int minLength, boolean isReused) {
        if (!isReused) {
            textBytes = NO_BYTES;
            textPageBytes = minLength;
            return new byte[minLength];
        }
        textBytes = textBytes.length < minLength ? allocator.apply(minLength + minLength / 8) : textBytes;
        textPageBytes = textBytes.length;
        return textBytes;
    }

    long getRetainedBytes() {
        return (long) window.getCapacity() + filterWindow.getCapacity() + pageBytes.length;
    }
}
