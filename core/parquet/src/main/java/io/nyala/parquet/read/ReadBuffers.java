package io.nyala.parquet.read;

import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.footer.BloomFilterLocation;
import io.nyala.vector.ArrayPool;
import org.jspecify.annotations.Nullable;

/** The arrays that one column's reader reuses from page to page and from file to file. */
final class ReadBuffers {
    final ByteWindow window = new ByteWindow();
    final ByteWindow filterWindow = new ByteWindow();

    /** Common to the leaves of a nested column. It receives the whole checksum blocks around a short range. */
    @Nullable
    ByteWindow sharedWindow;

    /** The Bloom filter whose file the bytes of filterWindow come from. */
    @Nullable
    BloomFilterLocation filterInWindow;

    /** Provides the arrays of the vectors of data pages. */
    ArrayPool pool = ArrayPool.UNPOOLED;

    long maxPageBytes = Long.MAX_VALUE;
    long readByteCount;

    /** The size of the latest dictionary's entries. */
    long dictionaryBytes;

    /** The length of the latest data page, if vectors refer to its array, and otherwise 0. */
    int textPageBytes;

    private byte[] pageBytes = new byte[0];

    byte[] getPageBytes(int minLength) {
        if (pageBytes.length < minLength) {
            pageBytes = new byte[minLength + minLength / 8];
        }
        return pageBytes;
    }

    long getRetainedBytes() {
        return (long) window.getCapacity() + filterWindow.getCapacity() + pageBytes.length;
    }
}
