package io.nyala.parquet.footer;

import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.ParquetFormatException;
import io.nyala.parquet.ParquetInput;
import io.nyala.parquet.encoding.BloomFilter;
import org.apache.parquet.format.BloomFilterHeader;
import org.jspecify.annotations.Nullable;

/** Where a column chunk's Bloom filter is. Its header is read once, on first use. Thread-safe. */
public final class BloomFilterLocation {
    private static final int MAX_HEADER_BYTES = 64;
    private static final int MAX_FILTER_BYTES = 128 << 20;

    /** @param sizeBytes 0 if the filter is malformed or of an unknown kind */
    public record Bits(long position, int sizeBytes) {}

    private final long headerPosition;
    private @Nullable Bits bits;

    /** @param knownLength the length of a filter of Nyala, whose header is shorter than a block and need not be read; else 0 */
    BloomFilterLocation(long headerPosition, int knownLength) {
        this.headerPosition = headerPosition;
        int headerLength = knownLength % BloomFilter.BLOCK_BYTES;
        bits = knownLength == 0 || knownLength > MAX_FILTER_BYTES
                ? null
                : new Bits(headerPosition + headerLength, knownLength - headerLength);
    }

    public Bits findBits(ParquetInput input, ByteWindow window) {
        Bits known = bits;
        if (known == null) {
            known = readHeader(input, window);
            bits = known;
        }
        return known;
    }

    private Bits readHeader(ParquetInput input, ByteWindow window) {
        int length = (int) Math.min(MAX_HEADER_BYTES, input.getSizeBytes() - headerPosition);
        input.loadWindow(window, headerPosition, length);
        BloomFilterHeader header = new BloomFilterHeader();
        long position;
        try {
            position = headerPosition
                    + ThriftReader.parseStructure(header, window.getBytes(), window.getIndex(headerPosition), length);
        } catch (ParquetFormatException _) {
            return new Bits(0, 0);
        }
        int sizeBytes = header.getNumBytes();
        boolean isUsable = header.getAlgorithm().isSetBLOCK()
                && header.getHash().isSetXXHASH()
                && header.getCompression().isSetUNCOMPRESSED()
                && sizeBytes > 0
                && sizeBytes % BloomFilter.BLOCK_BYTES == 0
                && sizeBytes <= Math.min(MAX_FILTER_BYTES, input.getSizeBytes() - position);
        return new Bits(position, isUsable ? sizeBytes : 0);
    }
}
