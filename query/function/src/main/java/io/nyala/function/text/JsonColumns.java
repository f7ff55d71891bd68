package io.nyala.function.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationContext;
import io.nyala.function.column.LongWriter;
import io.nyala.function.column.TextColumnWriter;
import io.nyala.function.column.Vectors;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;

/** Converts whole vectors as to_json does. Exact numbers, text without escapes and arrays of those are not boxed. */
public final class JsonColumns {
    private static final byte[] NULL_TEXT = "null".getBytes(UTF_8);

    /** Appends the JSON of the value at row of one vector. */
    @FunctionalInterface
    public interface ValueWriter {
        void appendValue(int row, TextColumnWriter output);
    }

    private JsonColumns() {}

    public static ValueWriter createWriter(DataType type, FlatVector values, EvaluationContext context) {
        ValueWriter writer = createNonNullWriter(type, values, context);
        boolean[] nulls = values.nulls();
        return nulls == null
                ? writer
                : (row, output) -> {
                    if (nulls[row]) {
                        output.appendBytes(NULL_TEXT, 0, NULL_TEXT.length);
                    } else {
                        writer.appendValue(row, output);
                    }
                };
    }

    /** Like createWriter, for the keys of objects. */
    public static ValueWriter createKeyWriter(DataType type, FlatVector values, EvaluationContext context) {
        return isText(type) && values.nulls() == null
                ? createWriter(type, values, context)
                : (row, output) -> output.appendString(JsonText.formatKey(type, values.getValue(type, row), context));
    }

    private static ValueWriter createNonNullWriter(DataType type, FlatVector values, EvaluationContext context) {
        long[] longs = Vectors.findLongs(values);
        if (longs != null && (type.kind().isInteger() || type.kind() == TypeKind.NUMERIC)) {
            LongWriter writer = requireNonNull(LongWriters.findWriter(type, context.zone()));
            return (row, output) -> output.appendFormatted(writer, longs[row]);
        }
        if (isText(type)) {
            return (row, output) -> appendText((BytesVector) values, row, output);
        }
        if (type.kind() == TypeKind.ARRAY && values instanceof ListVector arrays) {
            ValueWriter elementWriter = createWriter(type.getElementType(), arrays.elements(), context);
            return (row, output) -> {
                EvaluationBudget.checkCancellation(arrays.lengths()[row]);
                output.appendByte('[');
                for (int offset = 0; offset < arrays.lengths()[row]; offset++) {
                    if (offset > 0) {
                        output.appendByte(',');
                    }
                    elementWriter.appendValue(arrays.starts()[row] + offset, output);
                }
                output.appendByte(']');
            };
        }
        return (row, output) -> output.appendString(JsonText.formatValue(type, values.getValue(type, row), context));
    }

    private static boolean isText(DataType type) {
        return type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR;
    }

    private static void appendText(BytesVector texts, int row, TextColumnWriter output) {
        int end = texts.starts()[row] + texts.lengths()[row];
        if (Utf8.findJsonStringBreak(texts.data(), texts.starts()[row], end) < end) {
            output.appendString(JsonText.quoteString(texts.getString(row)));
        } else {
            output.appendByte('"');
            output.appendEntry(texts, row);
            output.appendByte('"');
        }
    }
}
