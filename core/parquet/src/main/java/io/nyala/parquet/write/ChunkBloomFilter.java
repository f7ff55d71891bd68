package io.nyala.parquet.write;

import io.nyala.parquet.encoding.BloomFilter;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import java.io.IOException;
import java.util.List;
import org.apache.parquet.format.BloomFilterAlgorithm;
import org.apache.parquet.format.BloomFilterCompression;
import org.apache.parquet.format.BloomFilterHash;
import org.apache.parquet.format.BloomFilterHeader;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.SplitBlockAlgorithm;
import org.apache.parquet.format.Uncompressed;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.XxHash;
import org.jspecify.annotations.Nullable;

/** The Bloom filter of a column chunk whose values look like keys. See journal/bloom-filters.md for the rules. */
record ChunkBloomFilter(byte[] bits) {
    /** Decoding fewer values costs no more than reading a block of a filter. */
    private static final int MIN_VALUE_COUNT = 1024;

    /** In a denser chunk, too many of the integers between the bounds are present. */
    private static final int MIN_RANGE_PER_VALUE = 32;

    private static final int SAMPLE_VALUE_COUNT = 64;
    private static final int MAX_MEAN_KEY_BYTES = 80;
    private static final int MAX_MEAN_SPACE_COUNT = 2;

    /** Returns null if a filter would not pay. */
    static @Nullable ChunkBloomFilter buildFilter(
            StoredColumn column, List<PageContent> pages, @Nullable ChunkDictionary dictionary) {
        List<FlatVector> vectors =
                dictionary == null ? pages.stream().map(PageContent::values).toList() : List.of(dictionary.entries());
        int valueCount = vectors.stream().mapToInt(FlatVector::size).sum();
        if (column.isList()
                || valueCount < MIN_VALUE_COUNT
                || !holdsKeys(column, vectors, valueCount, dictionary != null)) {
            return null;
        }
        BloomFilter filter = new BloomFilter(valueCount);
        byte[] scratch = new byte[Long.BYTES];
        int numberBytes = column.getNumberBytes();
        for (FlatVector vector : vectors) {
            for (int row = 0; row < vector.size(); row++) {
                filter.addHash(
                        vector instanceof BytesVector bytes
                                ? BloomFilter.hashBytes(bytes.data(), bytes.starts()[row], bytes.lengths()[row])
                                : BloomFilter.hashNumber(((LongVector) vector).values()[row], numberBytes, scratch));
            }
        }
        return new ChunkBloomFilter(filter.finishBits());
    }

    /** Records its position in metadata. */
    void writeFilter(ColumnMetaData metadata, CountingOutput output) throws IOException {
        long position = output.getPosition();
        Util.writeBloomFilterHeader(
                new BloomFilterHeader(
                        bits.length,
                        BloomFilterAlgorithm.BLOCK(new SplitBlockAlgorithm()),
                        BloomFilterHash.XXHASH(new XxHash()),
                        BloomFilterCompression.UNCOMPRESSED(new Uncompressed())),
                output);
        output.write(bits, 0, bits.length);
        metadata.setBloom_filter_offset(position).setBloom_filter_length((int) (output.getPosition() - position));
    }

    private static boolean holdsKeys(
            StoredColumn column, List<FlatVector> vectors, int valueCount, boolean hasDictionary) {
        return switch (column.leafType().kind()) {
            case INTEGER, BIGINT -> !hasDictionary && areSparseAndUnsorted(vectors, valueCount);
            case TEXT, VARCHAR, BYTEA -> areShortWords(vectors);
            case UUID -> true;
            default -> false;
        };
    }

    /** The bounds of the pages already locate a sorted key. */
    private static boolean areSparseAndUnsorted(List<FlatVector> vectors, int valueCount) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        boolean isSorted = true;
        for (FlatVector vector : vectors) {
            long[] values = ((LongVector) vector).values();
            for (int row = 0; row < vector.size(); row++) {
                isSorted &= values[row] >= maximum;
                minimum = Math.min(minimum, values[row]);
                maximum = Math.max(maximum, values[row]);
            }
        }
        return !isSorted && Long.compareUnsigned(maximum - minimum, (long) valueCount * MIN_RANGE_PER_VALUE) >= 0;
    }

    /** Prose and documents are searched with patterns, which a filter cannot answer. */
    private static boolean areShortWords(List<FlatVector> vectors) {
        long sampleCount = 0;
        long byteCount = 0;
        long spaceCount = 0;
        for (FlatVector vector : vectors) {
            BytesVector texts = (BytesVector) vector;
            for (int row = 0; row < Math.min(texts.size(), SAMPLE_VALUE_COUNT); row++) {
                int length = texts.lengths()[row];
                for (int index = 0; index < Math.min(length, MAX_MEAN_KEY_BYTES); index++) {
                    spaceCount += texts.data()[texts.starts()[row] + index] == ' ' ? 1 : 0;
                }
                byteCount += length;
                sampleCount++;
            }
        }
        return byteCount <= sampleCount * MAX_MEAN_KEY_BYTES && spaceCount <= sampleCount * MAX_MEAN_SPACE_COUNT;
    }
}
