package io.nyala.function.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.ValueLimits;
import io.nyala.function.column.TextColumnWriter;
import io.nyala.function.column.Vectors;
import io.nyala.function.text.Utf8;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;

/** String functions on UTF-8 bytes that measure or copy their arguments. */
public final class StringKernels {
    private StringKernels() {}

    public static LongVector countCharacters(FlatVector[] arguments, int rowCount) {
        BytesVector input = (BytesVector) arguments[0];
        long[] result = new long[rowCount];
        int denseEnd = findDenseEnd(input, rowCount);
        int asciiEnd = -1;
        for (int row = 0; row < rowCount; row++) {
            int start = input.starts()[row];
            int end = start + input.lengths()[row];
            if (start > asciiEnd && denseEnd >= 0) {
                asciiEnd = Utf8.skipAsciiWords(input.data(), start, denseEnd);
            }
            result[row] = end <= asciiEnd ? end - start : Utf8.countCharacters(input.data(), start, end);
        }
        return new LongVector(result, input.nulls(), rowCount);
    }

    public static LongVector countBytes(FlatVector[] arguments, int rowCount) {
        BytesVector input = (BytesVector) arguments[0];
        long[] result = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            result[row] = input.lengths()[row];
        }
        return new LongVector(result, input.nulls(), rowCount);
    }

    /** Returns the 1-based character position of the second argument in the first, or 0. */
    public static LongVector findPositions(FlatVector[] arguments, int rowCount) {
        BytesVector input = (BytesVector) arguments[0];
        BytesVector needles = (BytesVector) arguments[1];
        long[] result = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            int start = input.starts()[row];
            int index = Utf8.findBytes(
                    input.data(),
                    start,
                    start + input.lengths()[row],
                    needles.data(),
                    needles.starts()[row],
                    needles.lengths()[row]);
            result[row] = index < 0 ? 0 : Utf8.countCharacters(input.data(), start, index) + 1;
        }
        return new LongVector(result, Vectors.mergeNulls(arguments, rowCount), rowCount);
    }

    public static LongVector testPrefixes(FlatVector[] arguments, int rowCount) {
        BytesVector input = (BytesVector) arguments[0];
        BytesVector prefixes = (BytesVector) arguments[1];
        long[] result = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            int start = input.starts()[row];
            int prefixStart = prefixes.starts()[row];
            int length = prefixes.lengths()[row];
            boolean isPrefix = length <= input.lengths()[row]
                    && Utf8.areEqual(input.data(), start, prefixes.data(), prefixStart, length);
            result[row] = isPrefix ? 1 : 0;
        }
        return new LongVector(result, Vectors.mergeNulls(arguments, rowCount), rowCount);
    }

    /** Concatenates all arguments. A NULL argument makes the result NULL if isStrict, and is skipped otherwise. */
    public static BytesVector concatenateValues(FlatVector[] arguments, int rowCount, boolean isStrict) {
        int[] lengths = new int[rowCount];
        long totalLength = 0;
        for (FlatVector argument : arguments) {
            int[] argumentLengths = ((BytesVector) argument).lengths();
            for (int row = 0; row < rowCount; row++) {
                int length = argument.isNull(row) ? 0 : argumentLengths[row];
                lengths[row] = ValueLimits.checkByteLength((long) lengths[row] + length);
                totalLength += length;
            }
        }
        byte[] data = ValueLimits.growColumnData(new byte[0], totalLength);
        int[] starts = new int[rowCount];
        int end = 0;
        for (int row = 0; row < rowCount; row++) {
            starts[row] = end;
            for (FlatVector argument : arguments) {
                BytesVector bytes = (BytesVector) argument;
                int length = bytes.isNull(row) ? 0 : bytes.lengths()[row];
                Utf8.copyWithPadding(bytes.data(), bytes.starts()[row], data, end, length);
                end += length;
            }
        }
        return new BytesVector(
                data, starts, lengths, isStrict ? Vectors.mergeNulls(arguments, rowCount) : null, rowCount);
    }

    /** Joins the entries that are not NULL, with the first argument as the separator. */
    public static BytesVector joinValues(BytesVector[] arguments, int rowCount) {
        TextColumnWriter output = new TextColumnWriter(rowCount);
        for (int row = 0; row < rowCount; row++) {
            boolean needsSeparator = false;
            for (int index = 1; index < arguments.length && !arguments[0].isNull(row); index++) {
                if (!arguments[index].isNull(row)) {
                    if (needsSeparator) {
                        output.appendEntry(arguments[0], row);
                    }
                    output.appendEntry(arguments[index], row);
                    needsSeparator = true;
                }
            }
            output.finishRow();
        }
        return output.buildVector(arguments[0].nulls());
    }

    /** Maps each code point to one code point, as PostgreSQL does. */
    public static FlatVector convertCase(FlatVector[] arguments, int rowCount, boolean toUpper) {
        BytesVector input = (BytesVector) arguments[0];
        long totalLength = 0;
        for (int row = 0; row < rowCount; row++) {
            totalLength += input.lengths()[row];
        }
        byte[] data = ValueLimits.growColumnData(new byte[0], totalLength + Long.BYTES);
        int[] starts = new int[rowCount];
        int[] lengths = new int[rowCount];
        int end = 0;
        for (int row = 0; row < rowCount; row++) {
            int start = input.starts()[row];
            starts[row] = end;
            lengths[row] = input.lengths()[row];
            if (!Utf8.convertAsciiCase(input.data(), start, start + lengths[row], toUpper, data, end)) {
                EvaluationBudget.reserveScratchBytes(12L * lengths[row]);
                EvaluationBudget.checkCancellation(lengths[row]);
                int[] characters = input.getString(row)
                        .codePoints()
                        .map(toUpper ? Character::toUpperCase : Character::toLowerCase)
                        .toArray();
                byte[] bytes = new String(characters, 0, characters.length).getBytes(UTF_8);
                totalLength += bytes.length - lengths[row];
                if (totalLength + Long.BYTES > data.length) {
                    data = ValueLimits.growColumnData(data, totalLength + Long.BYTES);
                }
                System.arraycopy(bytes, 0, data, end, bytes.length);
                lengths[row] = bytes.length;
            }
            end += lengths[row];
        }
        return new BytesVector(data, starts, lengths, input.nulls(), rowCount);
    }

    /** replace(text, from, to). */
    public static BytesVector replaceOccurrences(FlatVector[] arguments, int rowCount) {
        BytesVector input = (BytesVector) arguments[0];
        BytesVector targets = (BytesVector) arguments[1];
        BytesVector replacements = (BytesVector) arguments[2];
        boolean[] nulls = Vectors.mergeNulls(arguments, rowCount);
        TextColumnWriter output = new TextColumnWriter(rowCount);
        for (int row = 0; row < rowCount; row++) {
            int start = input.starts()[row];
            int end = nulls != null && nulls[row] ? start : start + input.lengths()[row];
            for (int index;
                    (index = SliceKernels.findDelimiter(input.data(), start, end, targets, row)) >= 0;
                    start = index + targets.lengths()[row]) {
                output.appendBytes(input.data(), start, index - start);
                output.appendBytes(
                        replacements.data(),
                        replacements.starts()[row],
                        replacements.lengths()[row]);
            }
            output.appendBytes(input.data(), start, end - start);
            output.finishRow();
        }
        return output.buildVector(nulls);
    }

    /**
     * Returns the end of the last value if the values are in ascending order in their array and fill most of that range,
     * as those of a Parquet page do, and otherwise -1. One pass over such a range has no branch per row.
     */
    public static int findDenseEnd(BytesVector input, int rowCount) {
        int[] starts = input.starts();
        int[] lengths = input.lengths();
        int end = 0;
        int signs = 0;
        long byteCount = 0;
        for (int row = 0; row < rowCount; row++) {
            signs |= starts[row] - end;
            end = starts[row] + lengths[row];
            byteCount += lengths[row];
        }
        return rowCount > 1 && signs >= 0 && end - starts[0] <= byteCount + byteCount / 2 + 8L * rowCount ? end : -1;
    }
}
