package io.nyala.coordinator.format;

import io.nyala.vector.Batch;
import io.nyala.vector.FlatVector;
import io.nyala.vector.type.DataType;
import java.util.List;

/** Writes the rows of one batch as DataRow and binary COPY both frame them: a field count, then sized fields. */
public final class RowEncoder {
    private final FlatVector[] vectors;
    private final ValueFormat.ValueWriter[] writers;

    public RowEncoder(Batch batch, List<DataType> types, ResultFormats formats, ValueFormat valueFormat) {
        vectors = new FlatVector[types.size()];
        writers = new ValueFormat.ValueWriter[types.size()];
        for (int index = 0; index < vectors.length; index++) {
            vectors[index] = batch.getColumn(index).toFlat();
            writers[index] = valueFormat.createWriter(types.get(index), formats.isBinary(index), vectors[index]);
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
}
