package io.nyala.coordinator.format;

import io.nyala.vector.Batch;
import io.nyala.vector.FlatVector;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** Writes the rows of one batch as DataRow and binary COPY both frame them: a field count, then sized fields. */
public final class RowEncoder {
    private static final int MIN_PARALLEL_ROW_COUNT = 1024;

    private final FlatVector[] vectors;
    private final ValueFormat.ValueWriter[] writers;

    public RowEncoder(Batch batch, List<DataType> types, ResultFormats formats, ValueFormat valueFormat) {
        vectors = new FlatVector[types.size()];
        writers = new ValueFormat.ValueWriter[types.size()];
        IntConsumer prepareColumn = index -> {
            vectors[index] = batch.getColumn(index).toFlat();
            writers[index] = valueFormat.createWriter(types.get(index), formats.isBinary(index), vectors[index]);
        };
        List<Integer> slowColumns = new ArrayList<>();
        for (int index = 0; index < vectors.length; index++) {
            if (batch.rowCount() >= MIN_PARALLEL_ROW_COUNT
                    && !formats.isBinary(index)
                    && hasSlowFormat(types.get(index))) {
                slowColumns.add(index);
            } else {
                prepareColumn.accept(index);
            }
        }
        if (!slowColumns.isEmpty()) {
            slowColumns.parallelStream().forEach(prepareColumn::accept);
        }
    }

    public void writeRow(int row, OutputBuffer output) {
        output.writeShort(vectors.length);
        for (int index = 0; index < vectors.length; index++) {
            if (vectors[index].isNull(row)) {
                output.writeInt(-1);
            } else {
                int lengthOffset = output.reserveInt();
                writers[index].writeValue(row, output);
                output.setInt(lengthOffset, output.getLength() - lengthOffset - 4);
            }
        }
    }

    /** Printing these takes far longer than sending them, and reads no state of the session, so other threads can help. */
    private static boolean hasSlowFormat(DataType type) {
        return type.kind().isFloatingPoint() || type.equals(DataType.NUMERIC);
    }
}
