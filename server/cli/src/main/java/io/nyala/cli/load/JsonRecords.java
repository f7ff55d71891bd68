package io.nyala.cli.load;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.inference.TableInference;
import io.nyala.coordinator.inference.TextNotation;
import io.nyala.coordinator.inference.TextTypeInference;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads JSON lines, or one array of objects. Numbers keep their text, so none is rounded. */
final class JsonRecords {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    /** @param text that of a string, or else the value as JSON */
    record Value(JsonToken firstToken, String text) {
        boolean isNull() {
            return firstToken == JsonToken.VALUE_NULL;
        }

        String toJson() {
            return firstToken == JsonToken.VALUE_STRING ? MAPPER.writeValueAsString(text) : text;
        }

        List<Value> listElements() {
            List<Value> elements = new ArrayList<>();
            try (JsonParser parser = MAPPER.createParser(text)) {
                parser.nextToken();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(readValue(parser));
                }
            }
            return elements;
        }
    }

    @FunctionalInterface
    interface RecordConsumer {
        void acceptRecord(List<String> names, List<Value> values) throws IOException;
    }

    private JsonRecords() {}

    /** Takes over content. Errors name the record. */
    static void readRecords(InputFile file, InputStream content, RecordConsumer consumer) throws IOException {
        long recordNumber = 1;
        try (content;
                JsonParser parser = MAPPER.createParser(CsvChunks.decompressContent(file.name(), content))) {
            boolean isArray = parser.nextToken() == JsonToken.START_ARRAY;
            for (JsonToken token = isArray ? parser.nextToken() : parser.currentToken();
                    token == JsonToken.START_OBJECT;
                    token = parser.nextToken()) {
                List<String> names = new ArrayList<>();
                List<Value> values = new ArrayList<>();
                for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                    names.add(name);
                    parser.nextToken();
                    values.add(readValue(parser));
                }
                consumer.acceptRecord(names, values);
                recordNumber++;
            }
            if (parser.currentToken() != (isArray ? JsonToken.END_ARRAY : null) || parser.nextToken() != null) {
                throw new NyalaException(SqlState.BAD_COPY_FILE_FORMAT, "it is not a JSON object");
            }
        } catch (JacksonException e) {
            throw new NyalaException(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    "record " + recordNumber + ": invalid JSON: " + e.getOriginalMessage(),
                    e);
        } catch (NyalaException e) {
            throw new NyalaException(e.getSqlState(), "record " + recordNumber + ": " + e.getMessage(), e)
                    .withHint(e.getHint());
        }
    }

    /** Adds the keys of all records. One with an object or array becomes jsonb. */
    static void inferColumns(InputFile file, TableInference table) throws IOException {
        Map<String, TextTypeInference> inferences = new LinkedHashMap<>();
        readRecords(file, Files.newInputStream(file.path()), (names, values) -> {
            for (int index = 0; index < names.size(); index++) {
                TextTypeInference inference =
                        inferences.computeIfAbsent(names.get(index), _ -> new TextTypeInference(TextNotation.DEFAULT));
                Value value = values.get(index);
                switch (value.firstToken) {
                    case VALUE_NULL -> {}
                    case VALUE_STRING -> inference.addJsonString(value.text);
                    case START_ARRAY, START_OBJECT -> inference.addJsonDocument();
                    default -> inference.addField(value.text);
                }
            }
            if (inferences.size() > DataType.MAX_FIELD_COUNT) {
                throw new NyalaException(
                        SqlState.TOO_MANY_COLUMNS,
                        "the records have more than " + DataType.MAX_FIELD_COUNT + " different keys");
            }
        });
        table.addTextColumns(List.copyOf(inferences.keySet()), List.copyOf(inferences.values()));
    }

    private static Value readValue(JsonParser parser) {
        JsonToken firstToken = parser.currentToken();
        if (!firstToken.isStructStart()) {
            return new Value(firstToken, parser.getString());
        }
        StringWriter text = new StringWriter();
        try (JsonGenerator generator = MAPPER.createGenerator(text)) {
            for (int depth = 0; ; parser.nextToken()) {
                JsonToken token = parser.currentToken();
                if (token.isNumeric()) {
                    generator.writeNumber(parser.getString());
                } else {
                    generator.copyCurrentEvent(parser);
                }
                depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
                if (depth == 0) {
                    break;
                }
            }
        }
        return new Value(firstToken, text.toString());
    }
}
