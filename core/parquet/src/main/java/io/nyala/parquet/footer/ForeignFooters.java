package io.nyala.parquet.footer;

import io.nyala.common.Futures;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ParquetFormatException;
import io.nyala.parquet.ParquetInput;
import io.nyala.vector.LittleEndian;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Parses the footers of other programs' files within HeapBudget.FOOTER_PARSING, however many threads ask. Thread-safe. */
public final class ForeignFooters {
    /** The bytes, the Thrift objects and the result, per byte of a footer. */
    private static final int HEAP_BYTES_PER_BYTE = 12;

    /** A smaller footer does not wait behind the large ones. */
    private static final int MIN_CHARGED_BYTES = 32 << 10;

    /** "PAR1PAR1", which follows the length of a footer where two files meet. */
    private static final long DOUBLE_MAGIC = 0x3152415031524150L;

    private static final int BOUNDARY_BYTES = Integer.BYTES + Long.BYTES;
    private static final int SEARCH_BYTES = 1 << 20;

    private static final int LIMIT_KIB = (int) (HeapBudget.FOOTER_PARSING.getLimitBytes() >> 10);
    private static final Semaphore PERMITS = new Semaphore(LIMIT_KIB, true);

    private ForeignFooters() {}

    /** Blocks. Also throws if input is a concatenation of files. */
    public static ParquetFooter readFooter(ParquetInput input) {
        ByteWindow window = new ByteWindow();
        int length = FooterParser.readLength(input, window);
        ParquetFooter footer = parseFooter(input, window, length);
        checkSingleFile(input, footer, length);
        return footer;
    }

    /**
     * The last footer of concatenated files of one layout describes the pages of the first file. The earlier files then
     * have as many bytes as lie between all that the footer refers to and the footer, and the first has a footer of similar size.
     */
    private static void checkSingleFile(ParquetInput input, ParquetFooter footer, int footerBytes) {
        long footerPosition = input.getSizeBytes() - footerBytes - FooterParser.TAIL_BYTES;
        long referencedEnd = Integer.BYTES;
        BloomFilterLocation lastFilter = null;
        for (RowGroup rowGroup : footer.rowGroups()) {
            for (ColumnChunk chunk : rowGroup.chunks()) {
                referencedEnd = Math.max(
                        referencedEnd,
                        Math.max(
                                chunk.position() + chunk.length(),
                                chunk.offsetIndexLength() == 0
                                        ? 0
                                        : chunk.offsetIndexPosition() + chunk.offsetIndexLength()));
                lastFilter = chunk.bloomFilter() == null ? lastFilter : chunk.bloomFilter();
            }
        }
        ByteWindow window = new ByteWindow();
        int minFileBytes = footerBytes / 2;
        if (lastFilter != null && footerPosition - referencedEnd > minFileBytes) {
            BloomFilterLocation.Bits bits = lastFilter.findBits(input, window);
            referencedEnd = Math.max(referencedEnd, bits.position() + bits.sizeBytes());
        }
        for (long start = minFileBytes; start < footerPosition - referencedEnd; start += SEARCH_BYTES) {
            int length = (int)
                    Math.min(SEARCH_BYTES + BOUNDARY_BYTES, footerPosition - referencedEnd + Integer.BYTES - start);
            input.loadWindow(window, start, length);
            for (int offset = 0; offset <= length - BOUNDARY_BYTES; offset++) {
                int index = window.getIndex(start) + offset;
                long footerLength = Integer.toUnsignedLong(LittleEndian.getInt(window.getBytes(), index));
                ParquetFormatException.checkFormat(
                        LittleEndian.getLong(window.getBytes(), index + Integer.BYTES) != DOUBLE_MAGIC
                                || footerLength > start + offset,
                        "it is a concatenation of several Parquet files");
            }
        }
    }

    /** A footer that exceeds the budget is parsed alone, or refused if it needs more than half of the heap. */
    private static ParquetFooter parseFooter(ParquetInput input, ByteWindow window, int length) {
        long heapBytes = (long) length * HEAP_BYTES_PER_BYTE;
        if (length < MIN_CHARGED_BYTES) {
            return FooterParser.parseFooter(input, window, length, true);
        } else if (heapBytes > HeapBudget.getHeapBytes() / 2) {
            throw new NyalaException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "its footer of %d bytes needs a heap of %d MiB".formatted(length, (2 * heapBytes) >> 20))
                    .withHint("Write the file with fewer row groups, or give the workers a larger heap.");
        }
        // A slow store must not hold permits.
        Futures.awaitResult(input.readRanges(
                List.of(ByteRange.ofLength(input.getSizeBytes() - length - FooterParser.TAIL_BYTES, length))));
        int permitCount = (int) Math.min(LIMIT_KIB, heapBytes >> 10);
        try {
            PERMITS.acquire(permitCount);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new NyalaException(
                    SqlState.QUERY_CANCELED, "the wait for memory to parse a footer was interrupted", e);
        }
        try {
            return FooterParser.parseFooter(input, window, length, true);
        } finally {
            PERMITS.release(permitCount);
        }
    }
}
