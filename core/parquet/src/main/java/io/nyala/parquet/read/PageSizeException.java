package io.nyala.parquet.read;

/** A page exceeds the size that was passed to ColumnReader.setMaxPageBytes. Nothing has been allocated for it. */
public final class PageSizeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int pageBytes;

    PageSizeException(int pageBytes, long maxPageBytes) {
        super("a page of %d bytes exceeds maxPageBytes = %d".formatted(pageBytes, maxPageBytes));
        this.pageBytes = pageBytes;
    }

    public int getPageBytes() {
        return pageBytes;
    }
}
