package io.nyala.metadata.statistics;

import com.google.protobuf.ByteString;
import io.nyala.vector.Values;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.hll.TgtHllType;
import org.jspecify.annotations.Nullable;

/**
 * A mergeable summary of the values written to one column.
 *
 * @param distinctSketch a compact DataSketches HllSketch of LOG_BUCKET_COUNT, or empty if the values were not read
 */
public record ColumnSketch(
        long rowCount,
        long nullCount,
        @Nullable Object minimum,
        @Nullable Object maximum,
        ByteString distinctSketch) {
    public static final int LOG_BUCKET_COUNT = 10;
    static final int MAX_BOUND_LENGTH = 16;

    /** Returns the prefix of text that is kept as a minimum or maximum. */
    public static String shortenText(String text) {
        return text.codePointCount(0, text.length()) > MAX_BOUND_LENGTH
                ? text.substring(0, text.offsetByCodePoints(0, MAX_BOUND_LENGTH))
                : text;
    }

    /** Both sketches must hold values of one boxed class. */
    public ColumnSketch mergeSketch(ColumnSketch other) {
        return mergeSketch(other, TgtHllType.HLL_4);
    }

    /** Gives the same statistics as mergeSketch. The result has twice the size, and its next merge needs no conversion. */
    public ColumnSketch accumulateSketch(ColumnSketch other) {
        return mergeSketch(other, TgtHllType.HLL_8);
    }

    private ColumnSketch mergeSketch(ColumnSketch other, TgtHllType resultType) {
        boolean keepsMaximum =
                other.maximum == null || (maximum != null && Values.compareValues(maximum, other.maximum) >= 0);
        return new ColumnSketch(
                rowCount + other.rowCount,
                nullCount + other.nullCount,
                Values.compareValues(minimum, other.minimum) <= 0 ? minimum : other.minimum,
                keepsMaximum ? maximum : other.maximum,
                mergeDistinctSketch(other.distinctSketch, resultType));
    }

    public ColumnStatistics toStatistics() {
        long distinctCount = distinctSketch.isEmpty()
                ? 0
                : Math.round(HllSketch.heapify(distinctSketch.toByteArray()).getEstimate());
        return new ColumnStatistics(distinctCount, rowCount == 0 ? 0 : (double) nullCount / rowCount, minimum, maximum);
    }

    private ByteString mergeDistinctSketch(ByteString other, TgtHllType resultType) {
        if (distinctSketch.isEmpty() || other.isEmpty()) {
            return distinctSketch.concat(other);
        }
        HllUnion union = new HllUnion(LOG_BUCKET_COUNT);
        union.update(HllSketch.heapify(distinctSketch.toByteArray()));
        union.update(HllSketch.heapify(other.toByteArray()));
        return ByteString.copyFrom(union.getResult(resultType).toCompactByteArray());
    }
}
