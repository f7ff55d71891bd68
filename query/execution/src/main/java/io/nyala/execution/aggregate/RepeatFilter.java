package io.nyala.execution.aggregate;

import io.nyala.function.column.DictionaryCache;
import io.nyala.plan.AggregateCall;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.type.TypeKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Spares min and max most comparisons of text, by dropping rows that repeat the group and the dictionary id of an earlier one. */
final class RepeatFilter {
    private static final int SLOT_COUNT = 16 * 1024;

    /** A direct-mapped cache of the pairs of the current dictionary. */
    private final DictionaryCache<long[]> pairCache = new DictionaryCache<>(_ -> new long[SLOT_COUNT]);

    /** Equal values of these types are identical, so it does not matter which of them the aggregate sees. */
    static boolean supportsCall(AggregateCall call) {
        return (call.name().equals("min") || call.name().equals("max"))
                && (call.arguments().getFirst().type().kind() == TypeKind.TEXT
                        || call.arguments().getFirst().type().kind() == TypeKind.VARCHAR);
    }

    /** Writes the rows that remain to newRows, whose length is the row count, and returns their count. */
    int selectNewRows(DictionaryVector argument, int @Nullable [] groupIds, int[] newRows) {
        long[] pairs = newRows.length < SLOT_COUNT / 16
                ? null
                : pairCache.findResult(argument.dictionary(), newRows.length / 4);
        if (pairs == null) {
            Arrays.setAll(newRows, row -> row);
            return newRows.length;
        }
        int[] ids = argument.ids();
        long entryCount = argument.dictionary().size();
        int newCount = 0;
        for (int row = 0; row < newRows.length; row++) {
            long pair = (groupIds == null ? 0 : groupIds[row] * entryCount) + ids[row] + 1;
            int slot = (int) pair & (SLOT_COUNT - 1);
            if (pairs[slot] != pair) {
                pairs[slot] = pair;
                newRows[newCount++] = row;
            }
        }
        return newCount;
    }
}
