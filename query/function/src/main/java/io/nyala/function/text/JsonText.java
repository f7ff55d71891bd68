package io.nyala.function.text;

import static io.nyala.common.SqlState.INVALID_TEXT_REPRESENTATION;

import io.nyala.common.NyalaException;
import io.nyala.vector.TypeKind;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Reads values of type json, which are held as their original text. */
public final class JsonText {
    private static final JsonFactory FACTORY = new JsonFactory();

    private JsonText() {}

    /** Returns text if it is exactly one JSON value. */
    static String validateJson(String text) {
        try (JsonParser parser = createParser(text)) {
            if (parser.nextToken() != null && parser.skipChildren().nextToken() == null) {
                return text;
            }
        } catch (JacksonException e) {
            throw new NyalaException(
                    INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json: " + e.getOriginalMessage(), e);
        }
        throw ValueText.createSyntaxError(TypeKind.JSON, text);
    }

    private static JsonParser createParser(String text) {
        return FACTORY.createParser(ObjectReadContext.empty(), text);
    }
}
