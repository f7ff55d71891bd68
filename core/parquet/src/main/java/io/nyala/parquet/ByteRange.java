package io.nyala.parquet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The bytes of a file from start to end - 1. */
public record ByteRange(long start, long end) {
    public static ByteRange ofLength(long start, long length) {
        return new ByteRange(start, start + length);
    }

    /** Returns ascending, disjoint ranges that cover ranges and the gaps of at most maxGapBytes between them. */
    public static List<ByteRange> mergeRanges(List<ByteRange> ranges, long maxGapBytes) {
        List<ByteRange> sortedRanges = new ArrayList<>(ranges);
        sortedRanges.sort(Comparator.comparingLong(ByteRange::start));
        List<ByteRange> mergedRanges = new ArrayList<>();
        for (ByteRange range : sortedRanges) {
            if (mergedRanges.isEmpty() || range.start - mergedRanges.getLast().end > maxGapBytes) {
                mergedRanges.add(range);
            } else if (range.end > mergedRanges.getLast().end) {
                mergedRanges.add(new ByteRange(mergedRanges.removeLast().start, range.end));
            }
        }
        return mergedRanges;
    }

    public long getLength() {
        return end - start;
    }

    public boolean overlapsRange(ByteRange other) {
        return start < other.end && other.start < end;
    }
}
