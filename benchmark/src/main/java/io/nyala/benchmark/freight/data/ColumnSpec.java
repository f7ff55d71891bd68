package io.nyala.benchmark.freight.data;

import io.nyala.vector.BytesVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/**
 * A generated column.
 *
 * @param values from a row key to the value's long encoding or FreightData.NULL; for text, to a code
 * @param decoder from the results of values to a vector of type
 */
public record ColumnSpec(String name, DataType type, LongUnaryOperator values, Function<LongVector, Vector> decoder) {
    static final DataType MONEY = DataType.ofNumeric(12, 2);

    static ColumnSpec of(String name, DataType type, LongUnaryOperator values) {
        return new ColumnSpec(name, type, values, vector -> vector);
    }

    /** @param labels ASCII texts */
    static ColumnSpec ofLabel(String name, List<String> labels, LongUnaryOperator codes) {
        byte[] data = String.join("", labels).getBytes(StandardCharsets.US_ASCII);
        int[] offsets = new int[labels.size() + 1];
        for (int index = 0; index < labels.size(); index++) {
            offsets[index + 1] = offsets[index] + labels.get(index).length();
        }
        return new ColumnSpec(name, DataType.TEXT, codes, vector -> decodeLabels(vector, data, offsets));
    }

    static ColumnSpec ofSerial(String name, String prefix, int digitCount, LongUnaryOperator codes) {
        byte[] prefixBytes = prefix.getBytes(StandardCharsets.US_ASCII);
        return new ColumnSpec(name, DataType.TEXT, codes, vector -> decodeSerials(vector, prefixBytes, digitCount));
    }

    /** Pads code with zeros, so that the texts sort as the codes do. */
    public static String formatSerial(String prefix, int digitCount, long code) {
        String digits = Long.toString(code);
        return prefix + "0".repeat(Math.max(0, digitCount - digits.length())) + digits;
    }

    public Vector generateVector(long firstKey, int rowCount) {
        long[] results = new long[rowCount];
        boolean[] nulls = new boolean[rowCount];
        boolean hasNulls = false;
        for (int row = 0; row < rowCount; row++) {
            long value = values.applyAsLong(firstKey + row);
            boolean isNull = value == FreightData.NULL;
            results[row] = isNull ? 0 : value;
            nulls[row] = isNull;
            hasNulls |= isNull;
        }
        return decoder.apply(new LongVector(results, hasNulls ? nulls : null, rowCount));
    }

    private static BytesVector decodeLabels(LongVector codes, byte[] data, int[] offsets) {
        int[] starts = new int[codes.size()];
        int[] lengths = new int[codes.size()];
        for (int row = 0; row < codes.size(); row++) {
            int code = (int) codes.values()[row];
            starts[row] = offsets[code];
            lengths[row] = codes.isNull(row) ? 0 : offsets[code + 1] - offsets[code];
        }
        return new BytesVector(data, starts, lengths, codes.nulls(), codes.size());
    }

    /** Gives the texts of formatSerial, without a String for each. */
    private static BytesVector decodeSerials(LongVector codes, byte[] prefix, int digitCount) {
        int maxDigitCount =
                Long.toString(Arrays.stream(codes.values()).max().orElse(0)).length();
        int stride = prefix.length + Math.max(digitCount, maxDigitCount);
        byte[] data = new byte[codes.size() * stride];
        int[] starts = new int[codes.size()];
        int[] lengths = new int[codes.size()];
        for (int row = 0; row < codes.size(); row++) {
            if (!codes.isNull(row)) {
                int end = (row + 1) * stride;
                int start = end;
                for (long rest = codes.values()[row]; rest > 0 || end - start < digitCount; rest /= 10) {
                    data[--start] = (byte) ('0' + rest % 10);
                }
                starts[row] = start - prefix.length;
                lengths[row] = end - starts[row];
                System.arraycopy(prefix, 0, data, starts[row], prefix.length);
            }
        }
        return new BytesVector(data, starts, lengths, codes.nulls(), codes.size());
    }
}
