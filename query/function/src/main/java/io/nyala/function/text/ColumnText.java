package io.nyala.function.text;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.EvaluationContext;
import io.nyala.function.column.LongWriter;
import io.nyala.function.column.TextColumnWriter;
import io.nyala.function.column.Vectors;
import io.nyala.vector.BytesVector;
import io.nyala.vector.BytesVectorBuilder;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.PhysicalType;
import io.nyala.vector.type.TypeKind;
import java.time.ZoneOffset;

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
                if (!values.isNull(row)) {
                    output.appendFormatted(writer, longs[row]);
                }
                output.finishRow();
            }
            return output.buildVector(values.nulls());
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
}
