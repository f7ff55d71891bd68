package io.nyala.coordinator.format;

import io.nyala.execution.batch.Batches;
import io.nyala.function.text.ColumnText;
import io.nyala.vector.Batch;
import io.nyala.vector.BytesVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.ObjectVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one batch as DataRow and binary COPY both frame them: a field count, then sized fields. */
public final class RowEncoder {
    private static final int TYPICAL_FIELD_BYTES = 16;
    private static final int MAX_SHORT_NUMBER_LENGTH = 80;

    private final boolean[] @Nullable [] nullMasks;
    private final ValueFormat.ValueWriter[] writers;

    public RowEncoder(Batch batch, List<DataType> types, ResultFormats formats, ValueFormat valueFormat) {
        nullMasks = new boolean[types.size()][];
        writers = new ValueFormat.ValueWriter[types.size()];
        for (int index = 0; index < writers.length; index++) {
            FlatVector vector = batch.getColumn(index).toFlat();
            nullMasks[index] = vector.nulls();
            writers[index] = valueFormat.createWriter(types.get(index), formats.isBinary(index), vector);
        }
    }

    /**
     * Returns about how many bytes the rows of batch take, if any thread may encode them. Returns Long.MAX_VALUE if they need the
     * session's state, or may expand greatly.
     */
    public static long estimateSelfContainedBytes(Batch batch, List<DataType> types) {
        for (int index = 0; index < types.size(); index++) {
            DataType type = types.get(index);
            boolean isSelfContained = switch (Batches.getValues(batch.getColumn(index))) {
                case BytesVector _ -> type.kind() != TypeKind.CHAR || type.precision() <= TYPICAL_FIELD_BYTES;
                case ObjectVector objects -> type.kind() == TypeKind.NUMERIC && hasShortNumbers(objects);
                default -> type.kind().isFloatingPoint() || ColumnText.hasDirectFormat(type);
            };
            if (!isSelfContained) {
                return Long.MAX_VALUE;
            }
        }
        return (long) TYPICAL_FIELD_BYTES * types.size() * batch.rowCount() + Batches.getStringBytes(batch);
    }

    private static boolean hasShortNumbers(ObjectVector vector) {
        return Arrays.stream(vector.values(), 0, vector.size())
                .noneMatch(value -> value instanceof BigDecimal number
                        && number.precision() + Math.abs(number.scale()) > MAX_SHORT_NUMBER_LENGTH);
    }

    public void writeRow(int row, OutputBuffer output) {
        output.writeShort(writers.length);
        for (int index = 0; index < writers.length; index++) {
            boolean[] nulls = nullMasks[index];
            if (nulls != null && nulls[row]) {
                output.writeInt(-1);
            } else if (writers[index] instanceof ValueFormat.BytesWriter(BytesVector vector)) {
                output.writeSizedBytes(vector.data(), vector.starts()[row], vector.lengths()[row]);
            } else {
                int lengthOffset = output.reserveInt();
                writers[index].writeValue(row, output);
                output.setInt(lengthOffset, output.getLength() - lengthOffset - 4);
            }
        }
    }
}
