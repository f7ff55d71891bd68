package io.nyala.function.kernel;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static io.nyala.common.SqlState.SUBSTRING_ERROR;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationBudget;
import io.nyala.function.ValueLimits;
import io.nyala.function.column.Vectors;
import io.nyala.function.text.Utf8;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** String functions whose result is a range of their first argument. They copy no bytes. */
public final class SliceKernels {
    private static final int CHARGED_FIELD_COUNT = 1024;

    /** A start and a length, in arrays that grow by copying. */
    private static final long BYTES_PER_FIELD = 20;

    @FunctionalInterface
    public interface FieldConsumer {
        void acceptField(int start, int length);
    }

    private SliceKernels() {}

    /** substring(text, start [, count]), in characters. */
    public static BytesVector extractSubstrings(FlatVector[] arguments, int rowCount) {
        BytesVector input = (BytesVector) arguments[0];
        long[] positions = Vectors.getLongs(arguments[1]);
        long[] counts = arguments.length > 2 ? Vectors.getLongs(arguments[2]) : null;
        BytesVector result = allocateResult(arguments, rowCount);
        for (int row = 0; row < rowCount; row++) {
            int end = input.starts()[row] + input.lengths()[row];
            int start = Utf8.skipCharacters(input.data(), input.starts()[row], end, positions[row] - 1);
            if (counts != null) {
                if (counts[row] < 0 && !result.isNull(row)) {
                    throw new NyalaException(SUBSTRING_ERROR, "negative substring length not allowed");
                }
                end = Utf8.skipCharacters(input.data(), start, end, counts[row] + Math.min(0, positions[row] - 1));
            }
            setRange(result, row, start, end);
        }
        return result;
    }

    /** left(text, count) or right(text, count). A negative count removes characters from the other side. */
    public static BytesVector extractSides(FlatVector[] arguments, int rowCount, boolean keepsLeft) {
        BytesVector input = (BytesVector) arguments[0];
        long[] counts = Vectors.getLongs(arguments[1]);
        BytesVector result = allocateResult(arguments, rowCount);
        for (int row = 0; row < rowCount; row++) {
            int start = input.starts()[row];
            int end = start + input.lengths()[row];
            int boundary = keepsLeft == (counts[row] >= 0)
                    ? Utf8.skipCharacters(input.data(), start, end, Math.abs(counts[row]))
                    : Math.max(start, Utf8.skipCharactersBackward(input.data(), start, end, Math.abs(counts[row])));
            setRange(result, row, keepsLeft ? start : boundary, keepsLeft ? boundary : end);
        }
        return result;
    }

    /** Removes the characters of the second argument, or spaces if there is none. */
    public static BytesVector trimCharacters(
            FlatVector[] arguments, int rowCount, boolean trimsLeft, boolean trimsRight) {
        BytesVector input = (BytesVector) arguments[0];
        BytesVector sets = arguments.length > 1 ? (BytesVector) arguments[1] : null;
        BytesVector result = allocateResult(arguments, rowCount);
        byte[] data = input.data();
        for (int row = 0; row < rowCount; row++) {
            if (result.isNull(row)) {
                continue;
            }
            int start = input.starts()[row];
            int end = start + input.lengths()[row];
            EvaluationBudget.checkCancellation(end - start);
            while (trimsLeft && start < end && isInSet(data, start, sets, row)) {
                start += Utf8.getCharacterLength(data[start]);
            }
            while (trimsRight && start < end) {
                int lastCharacter = Utf8.skipCharactersBackward(data, start, end, 1);
                if (!isInSet(data, lastCharacter, sets, row)) {
                    break;
                }
                end = lastCharacter;
            }
            setRange(result, row, start, end);
        }
        return result;
    }

    /** split_part(text, delimiter, position). A negative position counts from the end. */
    public static BytesVector extractFields(FlatVector[] arguments, int rowCount) {
        BytesVector input = (BytesVector) arguments[0];
        BytesVector delimiters = (BytesVector) arguments[1];
        BytesVector result = allocateResult(arguments, rowCount);
        for (int row = 0; row < rowCount; row++) {
            long position = Vectors.getLongs(arguments[2])[row];
            if (result.isNull(row)) {
                continue;
            }
            if (position == 0) {
                throw new NyalaException(INVALID_PARAMETER_VALUE, "field position must not be zero");
            }
            int start = input.starts()[row];
            int end = start + input.lengths()[row];
            if (position < 0) {
                position += 2 + countDelimiters(input.data(), start, end, delimiters, row);
            }
            int fieldEnd = findDelimiter(input.data(), start, end, delimiters, row);
            for (; position > 1 && fieldEnd >= 0; position--) {
                start = fieldEnd + delimiters.lengths()[row];
                fieldEnd = findDelimiter(input.data(), start, end, delimiters, row);
            }
            if (position == 1) {
                setRange(result, row, start, fieldEnd < 0 ? end : fieldEnd);
            }
        }
        return result;
    }

    /** string_to_array(text, delimiter [, nullText]). */
    public static ListVector splitToArrays(FlatVector[] arguments, int rowCount) {
        BytesVector input = (BytesVector) arguments[0];
        BytesVector delimiters = (BytesVector) arguments[1];
        IntArrayList starts = new IntArrayList(4 * rowCount);
        IntArrayList lengths = new IntArrayList(4 * rowCount);
        int[] fieldCounts = new int[rowCount];
        FieldConsumer collector = (start, length) -> {
            if (starts.size() % CHARGED_FIELD_COUNT == 0) {
                EvaluationBudget.addResultBytes(CHARGED_FIELD_COUNT * BYTES_PER_FIELD);
            }
            starts.add(start);
            lengths.add(length);
        };
        for (int row = 0; row < rowCount; row++) {
            if (!input.isNull(row)) {
                fieldCounts[row] = splitText(
                        input.data(),
                        input.starts()[row],
                        input.starts()[row] + input.lengths()[row],
                        delimiters.data(),
                        delimiters.starts()[row],
                        delimiters.isNull(row) ? -1 : delimiters.lengths()[row],
                        collector);
            }
        }
        BytesVector fields = new BytesVector(input.data(), starts.elements(), lengths.elements(), null, starts.size());
        return ListVector.ofLengths(
                arguments.length > 2
                        ? fields.withNulls(findNullFields(fields, fieldCounts, (BytesVector) arguments[2]))
                        : fields,
                fieldCounts,
                input.nulls(),
                rowCount);
    }

    /** Passes each field of the text from textStart to textEnd to consumer, and returns their count. A delimiterLength of -1 splits into characters. */
    public static int splitText(
            byte[] data,
            int textStart,
            int textEnd,
            byte[] delimiter,
            int delimiterStart,
            int delimiterLength,
            FieldConsumer consumer) {
        int fieldCount = 0;
        for (int start = textStart, end = start; end < textEnd; start = end + Math.max(0, delimiterLength)) {
            end = delimiterLength <= 0
                    ? -1
                    : Utf8.findBytes(data, start, textEnd, delimiter, delimiterStart, delimiterLength);
            if (end < 0) {
                end = delimiterLength < 0 ? Math.min(textEnd, start + Utf8.getCharacterLength(data[start])) : textEnd;
            }
            ValueLimits.checkArrayLength(++fieldCount);
            consumer.acceptField(start, end - start);
        }
        return fieldCount;
    }

    private static boolean[] findNullFields(BytesVector fields, int[] fieldCounts, BytesVector nullTexts) {
        boolean[] nulls = new boolean[fields.size()];
        for (int row = 0, field = 0; row < fieldCounts.length; row++) {
            for (int end = field + fieldCounts[row]; field < end; field++) {
                nulls[field] =
                        !nullTexts.isNull(row) && ComparisonKernels.compareRows(fields, field, nullTexts, row) == 0;
            }
        }
        return nulls;
    }

    /** Returns the index of the first occurrence of the entry of delimiters at row, or -1 if it is empty or absent. */
    static int findDelimiter(byte[] data, int start, int end, BytesVector delimiters, int row) {
        int length = delimiters.lengths()[row];
        return length == 0
                ? -1
                : Utf8.findBytes(data, start, end, delimiters.data(), delimiters.starts()[row], length);
    }

    private static int countDelimiters(byte[] data, int start, int end, BytesVector delimiters, int row) {
        int count = 0;
        for (int index = findDelimiter(data, start, end, delimiters, row);
                index >= 0;
                index = findDelimiter(data, index + delimiters.lengths()[row], end, delimiters, row)) {
            count++;
        }
        return count;
    }

    private static boolean isInSet(byte[] data, int index, @Nullable BytesVector sets, int row) {
        if (sets == null) {
            return data[index] == ' ';
        }
        int setStart = sets.starts()[row];
        return Utf8.findBytes(
                        sets.data(),
                        setStart,
                        setStart + sets.lengths()[row],
                        data,
                        index,
                        Utf8.getCharacterLength(data[index]))
                >= 0;
    }

    private static BytesVector allocateResult(FlatVector[] arguments, int rowCount) {
        return new BytesVector(
                ((BytesVector) arguments[0]).data(),
                new int[rowCount],
                new int[rowCount],
                Vectors.mergeNulls(arguments, rowCount),
                rowCount);
    }

    private static void setRange(BytesVector result, int row, int start, int end) {
        result.starts()[row] = start;
        result.lengths()[row] = end - start;
    }
}
