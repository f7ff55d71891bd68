package io.nyala.function.text;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationContext;
import io.nyala.function.column.LongWriter;
import io.nyala.function.column.TextColumnWriter;
import io.nyala.function.column.Vectors;
import io.nyala.function.number.Decimals;
import io.nyala.vector.BytesVector;
import io.nyala.vector.BytesVectorBuilder;
import io.nyala.vector.DoubleVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ListVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.Arrays;

/** The text output of whole vectors. */
public final class ColumnText {
    /** A batch of shorter values is small. */
    private static final int MIN_CHARGED_LENGTH = 128;

    private ColumnText() {}

    /** Whether formatVector avoids boxing for most vectors of type. */
    public static boolean hasDirectFormat(DataType type) {
        return type.getPhysicalType() != PhysicalType.OBJECT && LongWriters.findWriter(type, ZoneOffset.UTC) != null;
    }

    public static BytesVector formatVector(DataType type, Vector vector, EvaluationContext context) {
        FlatVector values = vector.toFlat();
        if (values instanceof BytesVector bytes
                && type.kind() != TypeKind.BYTEA
                && (type.kind() != TypeKind.CHAR || type.precision() == 0)
                && type.kind() != TypeKind.INTERNAL_CHAR) {
            return bytes;
        }
        long[] longs = Vectors.findLongs(values);
        LongWriter writer = LongWriters.findWriter(type, context.zone());
        if (longs != null && writer != null) {
            TextColumnWriter output = new TextColumnWriter(values.size());
            for (int row = 0; row < values.size(); row++) {
                if (row > 0 && longs[row] == longs[row - 1] && !values.isNull(row - 1)) {
                    output.repeatRow();
                    continue;
                }
                if (!values.isNull(row)) {
                    output.appendFormatted(writer, longs[row]);
                }
                output.finishRow();
            }
            return output.buildVector(values.nulls());
        }
        if (values instanceof DoubleVector doubles && type.kind() == TypeKind.DOUBLE) {
            return formatDoubles(doubles);
        }
        if (values instanceof ObjectVector objects
                && type.kind() == TypeKind.NUMERIC
                && hasOnlyNarrowNumbers(objects)) {
            return formatNarrowNumbers(objects);
        }
        if (ArrayColumnText.supportsType(type)) {
            return ArrayColumnText.formatArrays(type, (ListVector) values, context);
        }
        BytesVectorBuilder builder = new BytesVectorBuilder(DataType.TEXT, values.size());
        for (int row = 0; row < values.size(); row++) {
            Object value = values.getValue(type, row);
            String text = value == null ? null : ValueText.formatValue(type, value, context);
            if (text != null && text.length() >= MIN_CHARGED_LENGTH) {
                EvaluationBudget.checkCancellation();
                EvaluationBudget.addResultBytes(3L * text.length());
            }
            builder.appendValue(text);
        }
        return builder.build();
    }

    /** Within the range in which Java prints no exponent, its text of a fraction is PostgreSQL's. */
    private static BytesVector formatDoubles(DoubleVector values) {
        TextColumnWriter output = new TextColumnWriter(values.size());
        StringBuilder text = new StringBuilder();
        for (int row = 0; row < values.size(); row++) {
            double value = values.isNull(row) ? 1 : values.values()[row];
            // No other number of up to 15 digits is nearest to the same double.
            double unscaledValue = Math.rint(value * 1e8);
            if (Math.abs(value) >= 1e-3 && Math.abs(value) < 1e7 && unscaledValue / 1e8 == value) {
                output.appendFormatted(ColumnText::writeEightDecimals, (long) unscaledValue);
                output.finishRow();
                continue;
            }
            text.setLength(0);
            if (!(Math.abs(value) >= 1e-3 && Math.abs(value) < 1e7)) {
                text.append(NumberText.formatFloat(value, TypeKind.DOUBLE));

            } else {
                text.append(value);
            }
            int start = output.allocateBytes(text.length());
            byte[] data = output.getData();
            for (int index = 0; index < text.length(); index++) {
                data[start + index] = (byte) text.charAt(index);
            }
            output.finishRow();
        }
        return output.buildVector(values.nulls());
    }

    /** Writes a number of scale 8 without trailing zeros. */
    private static int writeEightDecimals(long unscaledValue, byte[] output, int offset) {
        int end = LongWriters.writeNumber(unscaledValue, 8, output, offset);
        while (output[end - 1] == '0') {
            end--;
        }
        return output[end - 1] == '.' ? end - 1 : end;
    }

    private static boolean hasOnlyNarrowNumbers(ObjectVector values) {
        return Arrays.stream(values.values(), 0, values.size())
                .allMatch(value -> !(value instanceof BigDecimal number)
                        || (Decimals.isNarrow(number)
                                && number.scale() >= 0
                                && number.scale() <= DataType.MAX_PRECISION));
    }

    private static BytesVector formatNarrowNumbers(ObjectVector values) {
        TextColumnWriter output = new TextColumnWriter(values.size());
        for (int row = 0; row < values.size(); row++) {
            if (values.values()[row] instanceof BigDecimal number) {
                output.appendFormatted(
                        (unscaled, data, offset) -> LongWriters.writeNumber(unscaled, number.scale(), data, offset),
                        Decimals.getUnscaledLong(number));
            }
            output.finishRow();
        }
        return output.buildVector(values.nulls());
    }
}
