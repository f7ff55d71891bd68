package io.nyala.execution.hash;

import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.List;

/**
 * Represents the columns of a row by one non-negative int, whose digits are the codes of the columns. DenseCodeEncoder
 * computes it. Immutable.
 *
 * @param digits one per column, from the most significant to the least
 */
public record DenseCode(List<Digit> digits) {
    /** The codes of one column, from 0 to size - 1. */
    public sealed interface Digit {
        int column();

        int size();
    }

    /** The code of a value is its offset from base, in wrapping arithmetic. If isNullable, code 0 stands for NULL only. */
    public record RangeDigit(int column, int size, long base, boolean isNullable) implements Digit {}

    /** The code of a value, or of NULL, is its index in values. */
    public record ListDigit(int column, FlatVector values) implements Digit {
        /** Returns the digit whose codes are the groups of table, which has one key of type. */
        public static ListDigit copyKeys(int column, GroupTable table, DataType type) {
            VectorBuilder builder = VectorBuilder.create(type, table.getGroupCount());
            builder.appendVector(table.getKeys(0, table.getGroupCount())[0]);
            return new ListDigit(column, builder.build());
        }

        @Override
        public int size() {
            return values.size();
        }
    }

    /** Returns the columns of rowCount codes from firstRow. They share no array with codes. */
    public Vector[] decodeColumns(int[] codes, int firstRow, int rowCount) {
        Vector[] columns = new Vector[digits.size()];
        int[] remainingCodes = Arrays.copyOfRange(codes, firstRow, firstRow + (digits.isEmpty() ? 0 : rowCount));
        for (int index = columns.length - 1; index >= 0; index--) {
            Digit digit = digits.get(index);
            int[] digitCodes = index == 0 ? remainingCodes : removeLastDigit(remainingCodes, digit.size());
            columns[digit.column()] = switch (digit) {
                case RangeDigit range -> decodeRange(range, digitCodes);
                case ListDigit list -> new DictionaryVector(list.values(), digitCodes, rowCount);
            };
        }
        return columns;
    }

    /** Divides codes by size, and returns the remainders. The reciprocal gives the exact quotient of any 31-bit number. */
    private static int[] removeLastDigit(int[] codes, int size) {
        int shift = Integer.SIZE - 1 + Integer.SIZE - Integer.numberOfLeadingZeros(size - 1);
        long reciprocal = Math.ceilDiv(1L << shift, size);
        int[] remainders = new int[codes.length];
        for (int row = 0; row < codes.length; row++) {
            int quotient = (int) ((codes[row] * reciprocal) >>> shift);
            remainders[row] = codes[row] - quotient * size;
            codes[row] = quotient;
        }
        return remainders;
    }

    private static LongVector decodeRange(RangeDigit digit, int[] codes) {
        long[] values = new long[codes.length];
        long base = digit.base();
        for (int row = 0; row < codes.length; row++) {
            values[row] = base + codes[row];
        }
        int signs = 0;
        for (int row = 0, rowCount = digit.isNullable() ? codes.length : 0; row < rowCount; row++) {
            signs |= codes[row] - 1;
        }
        boolean[] nulls = signs < 0 ? new boolean[codes.length] : null;
        for (int row = 0; nulls != null && row < codes.length; row++) {
            nulls[row] = codes[row] == 0;
            values[row] &= -codes[row] >> 31;
        }
        return new LongVector(values, nulls, codes.length);
    }
}
