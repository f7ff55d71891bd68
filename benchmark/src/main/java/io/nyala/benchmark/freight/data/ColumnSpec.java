package io.nyala.benchmark.freight.data;

import io.nyala.vector.LongVectorBuilder;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A generated column.
 *
 * @param values from a row key to the value's long encoding or FreightData.NULL; for text, to a code
 * @param texts from a code to its text, for a text column
 */
public record ColumnSpec(
        String name,
        DataType type,
        LongUnaryOperator values,
        @Nullable LongFunction<String> texts) {
    static final DataType MONEY = DataType.ofNumeric(12, 2);

    static ColumnSpec of(String name, DataType type, LongUnaryOperator values) {
        return new ColumnSpec(name, type, values, null);
    }

    static ColumnSpec ofLabel(String name, List<String> labels, LongUnaryOperator codes) {
        return new ColumnSpec(name, DataType.TEXT, codes, code -> labels.get((int) code));
    }

    static ColumnSpec ofSerial(String name, String prefix, int digitCount, LongUnaryOperator codes) {
        return new ColumnSpec(name, DataType.TEXT, codes, code -> formatSerial(prefix, digitCount, code));
    }

    /** Pads code with zeros, so that the texts sort as the codes do. */
    public static String formatSerial(String prefix, int digitCount, long code) {
        String digits = Long.toString(code);
        return prefix + "0".repeat(Math.max(0, digitCount - digits.length())) + digits;
    }

    public Vector generateVector(long firstKey, int rowCount) {
        if (texts != null) {
            VectorBuilder builder = VectorBuilder.create(type, rowCount);
            for (int row = 0; row < rowCount; row++) {
                long code = values.applyAsLong(firstKey + row);
                builder.appendValue(code == FreightData.NULL ? null : texts.apply(code));
            }
            return builder.build();
        }
        LongVectorBuilder builder = new LongVectorBuilder(type, rowCount);
        for (int row = 0; row < rowCount; row++) {
            long value = values.applyAsLong(firstKey + row);
            if (value == FreightData.NULL) {
                builder.appendNull();
            } else {
                builder.appendLong(value);
            }
        }
        return builder.build();
    }
}
