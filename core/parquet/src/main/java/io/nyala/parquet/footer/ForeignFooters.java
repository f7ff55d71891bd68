package io.nyala.parquet.footer;

import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ParquetInput;
import java.util.concurrent.Semaphore;

/** Parses the footers of other programs' files within HeapBudget.FOOTER_PARSING, however many threads ask. Thread-safe. */
public final class ForeignFooters {
    /** The bytes, the Thrift objects and the result, per byte of a footer. */
    private static final int HEAP_BYTES_PER_BYTE = 12;

    /** A smaller footer does not wait behind the large ones. */
    private static final int MIN_CHARGED_BYTES = 32 << 10;

    private static final int LIMIT_KIB = (int) (HeapBudget.FOOTER_PARSING.getLimitBytes() >> 10);
    private static final Semaphore PERMITS = new Semaphore(LIMIT_KIB, true);

    private ForeignFooters() {}

    /** Blocks. A footer that exceeds the budget is parsed alone, or refused if it needs more than half of the heap. */
    public static ParquetFooter readFooter(ParquetInput input) {
        ByteWindow window = new ByteWindow();
        int length = FooterParser.readLength(input, window);
        long heapBytes = (long) length * HEAP_BYTES_PER_BYTE;
        if (length < MIN_CHARGED_BYTES) {
            return FooterParser.parseFooter(input, window, length, true);
        } else if (heapBytes > HeapBudget.getHeapBytes() / 2) {
            throw new NyalaException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "its footer of %d bytes needs a heap of %d MiB".formatted(length, (2 * heapBytes) >> 20))
                    .withHint("Write the file with fewer row groups, or give the workers a larger heap.");
        }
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
