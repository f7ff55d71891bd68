package io.nyala.execution.hash;

import io.nyala.execution.batch.Batches;
import io.nyala.execution.hash.DenseCode.Digit;
import io.nyala.execution.hash.DenseCode.ListDigit;
import io.nyala.execution.hash.DenseCode.RangeDigit;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.function.column.DictionaryCache;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the DenseCode of rows, and rejects a batch with a row that has none. Not thread-safe. */
public final class DenseCodeEncoder {
    private final List<Digit> digits;
    private final List<DigitEncoder> encoders = new ArrayList<>();
    private int[] codes = new int[0];
    private int[] digitCodes = new int[0];

    @FunctionalInterface
    private interface DigitEncoder {
        /** Writes the code of each row, or returns false if one has none. */
        boolean tryEncode(Vector key, int rowCount, int[] codes);
    }

    public DenseCodeEncoder(DenseCode code, List<DataType> types, MemoryReservation reservation) {
        digits = code.digits();
        for (Digit digit : digits) {
            encoders.add(
                    switch (digit) {
                        case RangeDigit range -> createEncoder(range);
                        case ListDigit list -> createEncoder(list, types.get(list.column()), reservation);
                    });
        }
    }

    /** Returns the code of each row, in an array that is valid until the next call, or null if a row has none. */
    public int @Nullable [] encodeRows(Vector[] columns, int rowCount) {
        if (codes.length < rowCount) {
            codes = new int[rowCount];
            digitCodes = new int[digits.size() > 1 ? rowCount : 0];
        }
        for (int index = 0; index < digits.size(); index++) {
            Digit digit = digits.get(index);
            if (!encoders.get(index).tryEncode(columns[digit.column()], rowCount, index == 0 ? codes : digitCodes)) {
                return null;
            }
            if (index > 0) {
                appendDigit(codes, digit.size(), digitCodes, rowCount);
            }
        }
        return codes;
    }

    private static void appendDigit(int[] codes, int size, int[] digitCodes, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            codes[row] = codes[row] * size + digitCodes[row];
        }
    }

    private static DigitEncoder createEncoder(ListDigit digit, DataType type, MemoryReservation reservation) {
        GroupTable table = GroupTable.create(List.of(type), reservation.createChild());
        // A table may number the keys of one batch in any order.
        for (int code = 0; code < digit.size(); code++) {
            table.assignGroups(new Vector[] {digit.values().gatherRows(new int[] {code}, 1)}, 1, new int[1]);
        }
        return (key, rowCount, codes) -> {
            table.assignGroups(new Vector[] {key}, rowCount, codes);
            return table.getGroupCount() == digit.size();
        };
    }

    private static DigitEncoder createEncoder(RangeDigit digit) {
        DictionaryCache<int[]> cache = new DictionaryCache<>(entries -> {
            int[] entryCodes = new int[entries.size()];
            encodeSingly(digit, (LongVector) entries, entries.size(), entryCodes);
            return entryCodes;
        });
        return (key, rowCount, codes) -> {
            int[] entryCodes = key instanceof DictionaryVector encoded
                    ? cache.findResult(encoded.dictionary(), rowCount / 2)
                    : null;
            if (entryCodes != null) {
                return translateIds(Batches.getValueIndexes(key), entryCodes, rowCount, codes);
            }
            FlatVector values = key.toFlat();
            return values.nulls() == null
                    ? encodeOffsets(digit, ((LongVector) values).values(), rowCount, codes)
                    : encodeSingly(digit, (LongVector) values, rowCount, codes);
        };
    }

    private static boolean translateIds(int[] ids, int[] entryCodes, int rowCount, int[] codes) {
        int signs = 0;
        for (int row = 0; row < rowCount; row++) {
            int code = entryCodes[ids[row]];
            codes[row] = code;
            signs |= code;
        }
        return signs >= 0;
    }

    /** Both loops compile to SIMD instructions. */
    private static boolean encodeOffsets(RangeDigit digit, long[] values, int rowCount, int[] codes) {
        long base = digit.base();
        long minCode = digit.isNullable() ? 1 : 0;
        long maxCode = digit.size() - 1L;
        long signs = 0;
        for (int row = 0; row < rowCount; row++) {
            long code = values[row] - base;
            signs |= (code - minCode) | (maxCode - code);
        }
        for (int row = 0; row < rowCount; row++) {
            codes[row] = (int) (values[row] - base);
        }
        return signs >= 0;
    }

    /** Writes the code of each value, or -1 if it has none. Returns whether all have one. */
    private static boolean encodeSingly(RangeDigit digit, LongVector values, int rowCount, int[] codes) {
        long[] longs = values.values();
        boolean[] nulls = values.nulls();
        int minCode = digit.isNullable() ? 1 : 0;
        long maxCode = digit.size() - 1L;
        int signs = 0;
        for (int row = 0; row < rowCount; row++) {
            long offset = longs[row] - digit.base();
            int valueCode = (int) (offset | ((offset - minCode) | (maxCode - offset)) >> 63);
            int nullMask = nulls != null && nulls[row] ? -1 : 0;
            codes[row] = (valueCode & ~nullMask) | ((minCode - 1) & nullMask);
            signs |= codes[row];
        }
        return signs >= 0;
    }
}
