package io.nyala.plan.routing;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The values of an integer, date or timestamp key from minimum to maximum, both inclusive. */
public record KeyRange(long minimum, long maximum) {
    public static final KeyRange ALL = new KeyRange(Long.MIN_VALUE, Long.MAX_VALUE);

    /** Returns the ascending, disjoint ranges that contain the same keys as ranges. */
    public static List<KeyRange> mergeRanges(Collection<KeyRange> ranges) {
        List<KeyRange> sorted = new ArrayList<>(ranges);
        sorted.sort(Comparator.comparingLong(KeyRange::minimum));
        List<KeyRange> merged = new ArrayList<>();
        for (KeyRange range : sorted) {
            if (merged.isEmpty() || range.minimum > merged.getLast().maximum) {
                merged.add(range);
            } else if (range.maximum > merged.getLast().maximum) {
                merged.add(new KeyRange(merged.removeLast().minimum, range.maximum));
            }
        }
        return merged;
    }

    public boolean overlapsRange(KeyRange other) {
        return minimum <= other.maximum && other.minimum <= maximum;
    }

    public KeyRange getMidpoint() {
        long midpoint = minimum + ((maximum - minimum) >>> 1);
        return new KeyRange(midpoint, midpoint);
    }
}
