package io.nyala.testing.fault.history;

import java.util.BitSet;
import java.util.StringJoiner;

/** Sets of write ids, and their text form "1-5,8". */
final class WriteIds {
    private WriteIds() {}

    static String formatRanges(BitSet ids) {
        StringJoiner text = new StringJoiner(",");
        int first = ids.nextSetBit(0);
        while (first >= 0) {
            int end = ids.nextClearBit(first);
            text.add(end == first + 1 ? Integer.toString(first) : first + "-" + (end - 1));
            first = ids.nextSetBit(end);
        }
        return text.toString();
    }

    static BitSet parseRanges(String text) {
        BitSet ids = new BitSet();
        for (String range : text.split(",", -1)) {
            if (!range.isEmpty()) {
                String[] bounds = range.split("-", -1);
                ids.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
            }
        }
        return ids;
    }

    static BitSet computeDifference(BitSet included, BitSet excluded) {
        BitSet difference = (BitSet) included.clone();
        difference.andNot(excluded);
        return difference;
    }
}
