package io.nyala.parquet.read;

import io.nyala.parquet.ByteWindow;

/** The arrays that one column's reader reuses from page to page and from file to file. */
final class ReadBuffers {
    final ByteWindow window = new ByteWindow();
    long readByteCount;
    private byte[] pageBytes = new byte[0];

    byte[] getPageBytes(int minLength) {
        if (pageBytes.length < minLength) {
            pageBytes = new byte[minLength + minLength / 8];
        }
        return pageBytes;
    }

    long getRetainedBytes() {
        return (long) window.getCapacity() + pageBytes.length;
    }
}
