package io.nyala.execution.scan;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of half-open row ranges, which may overlap. */
final class RowRangeSet {
    private final NavigableMap<Integer, Integer> endsByStart = new TreeMap<>();

    void clearRanges() {
        endsByStart.clear();
    }

    void addRange(int start, int end) {
        if (start < end) {
            endsByStart.merge(start, end, Math::max);
        }
    }

    /** Returns the first row from row on that is in no range, and forgets the ranges before it. */
    int skipRanges(int row) {
        int result = row;
        while (!endsByStart.isEmpty() && endsByStart.firstKey() <= result) {
            Map.Entry<Integer, Integer> range = endsByStart.pollFirstEntry();
            result = Math.max(result, range.getValue());
        }
        return result;
    }

    /** Returns the start of the first range that skipRanges has not passed, or Integer.MAX_VALUE. */
    int getNextStart() {
        return endsByStart.isEmpty() ? Integer.MAX_VALUE : endsByStart.firstKey();
    }
}
