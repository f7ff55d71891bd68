package io.nyala.coordinator.format;

import io.nyala.function.EvaluationContext;
import io.nyala.function.text.TextFormat;
import io.nyala.vector.FlatVector;
import io.nyala.vector.type.DataType;
import java.nio.ByteBuffer;

/** PostgreSQL's text and binary formats. context supplies the time zone and the names of catalog objects. */
public record PgValueFormat(EvaluationContext context) implements ValueFormat {
    @Override
    public ValueWriter createWriter(DataType type, boolean isBinary, FlatVector vector) {
        return isBinary && !type.isNested()
                ? new PgBinaryWriter(context).createWriter(type, vector)
                : PgBinaryWriter.createBytesWriter(TextFormat.formatVector(type, vector, context));
    }

    @Override
    public Object readValue(DataType type, boolean isBinary, ByteBuffer input) {
        return isBinary
                ? new PgBinaryReader(context).readValue(type, input)
                : TextFormat.parseValue(type, PgBinaryReader.readText(input), context);
    }
}
