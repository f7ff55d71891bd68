package io.nyala.daemon.http;

import java.io.StringWriter;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes maps, collections and scalars as JSON. It avoids Jackson's data binding, which loads 700 classes. */
public final class Json {
    private static final JsonFactory FACTORY = new JsonFactory();

    private Json() {}

    /** Any other type of value is written as its string form. */
    public static String format(Object value) {
        StringWriter output = new StringWriter();
        try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
            writeValue(generator, value);
        }
        return output.toString();
    }

    private static void writeValue(JsonGenerator generator, @Nullable Object value) {
        switch (value) {
            case null -> generator.writeNull();
            case Boolean flag -> generator.writeBoolean(flag);
            case Double number -> generator.writeNumber(number);
            case Number number -> generator.writeNumber(number.longValue());
            case Collection<?> elements -> {
                generator.writeStartArray();
                elements.forEach(element -> writeValue(generator, element));
                generator.writeEndArray();
            }
            case Map<?, ?> fields -> {
                generator.writeStartObject();
                fields.forEach((name, field) -> writeValue(generator.writeName(name.toString()), field));
                generator.writeEndObject();
            }
            default -> generator.writeString(value.toString());
        }
    }
}
