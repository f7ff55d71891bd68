package io.nyala.cli.load;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.inference.TableInference;
import io.nyala.coordinator.inference.TextTypeInference;
import io.nyala.function.text.NestedText;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads JSON lines, or one array of objects. Numbers keep their text, so none is rounded. */
final class JsonRecords {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    /** The members of a map or of a json value may repeat a key. */
    private static final JsonMapper MEMBER_MAPPER = MAPPER.rebuild()
            .disable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    /** @param name empty for the element of an array */
    record Member(String name, Value value) {}

    /** @param text that of a string, or else the value as JSON */
    record Value(JsonToken firstToken, String text) {
        boolean isNull() {
            return firstToken == JsonToken.VALUE_NULL;
        }

        boolean isMissing(CsvOptions options) {
            return isNull() || options.nullMarkers.contains(text);
        }

        String toJson() {
            return firstToken == JsonToken.VALUE_STRING ? MAPPER.writeValueAsString(text) : text;
        }

        /** Returns the members of this object or array. Their texts are parts of this one. */
        List<Member> listMembers() {
            List<Member> members = new ArrayList<>();
            try (JsonParser parser = MEMBER_MAPPER.createParser(text)) {
                parser.nextToken();
                for (JsonToken token = parser.nextValue(); !token.isStructEnd(); token = parser.nextValue()) {
                    String name = firstToken == JsonToken.START_OBJECT ? parser.currentName() : "";
                    int start = (int) parser.currentTokenLocation().getCharOffset();
                    String memberText;
                    if (token.isStructStart()) {
                        memberText = text.substring(
                                start,
                                (int) parser.skipChildren()
                                                .currentTokenLocation()
                                                .getCharOffset()
                                        + 1);
                    } else {
                        memberText = text.startsWith(NestedText.JSON_NULL, start)
                                ? NestedText.JSON_NULL
                                : parser.getString();
                    }
                    members.add(new Member(name, new Value(token, memberText)));
                }
                if (parser.nextToken() != null) {
                    throw new NyalaException(
                            SqlState.INVALID_TEXT_REPRESENTATION, "invalid JSON: it is not a single value");
                }
            } catch (JacksonException e) {
                throw new NyalaException(
                        SqlState.INVALID_TEXT_REPRESENTATION, "invalid JSON: " + e.getOriginalMessage(), e);
            }
            return members;
        }
    }

    @FunctionalInterface
    interface RecordConsumer {
        void acceptRecord(List<String> names, List<Value> values) throws IOException;
    }

    private JsonRecords() {}

    /** Takes over content, and returns the number of records. Errors name the record. */
    static long readRecords(InputFile file, InputStream content, CsvOptions options, RecordConsumer consumer)
            throws IOException {
        long recordNumber = 1;
        try (content;
                JsonParser parser = MAPPER.createParser(CsvChunks.openText(file, content, options))) {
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
            return recordNumber - 1;
        } catch (JacksonException e) {
            // Bytes that are invalid in the encoding arrive as the character 0.
            String problem = e.getCause() instanceof IOException cause ? cause.toString() : e.getOriginalMessage();
            throw new NyalaException(
                            SqlState.BAD_COPY_FILE_FORMAT, "record " + recordNumber + ": invalid JSON: " + problem, e)
                    .withHint(
                            problem.matches("(?s).*(code 0\\)|code 31\\)).*")
                                    ? "Name the file's encoding, such as --encoding windows-1252. A compressed file needs the suffix .gz or .zst."
                                    : null);
        } catch (NyalaException e) {
            throw new NyalaException(e.getSqlState(), "record " + recordNumber + ": " + e.getMessage(), e)
                    .withHint(e.getHint());
        }
    }

    /** Adds the keys of all records. One with an object or array becomes jsonb. */
    static void inferColumns(InputFile file, CsvOptions options, TableInference table, Consumer<String> warningSink)
            throws IOException {
        Map<String, TextTypeInference> inferences = new LinkedHashMap<>();
        AtomicBoolean hasScalar = new AtomicBoolean();
        long recordCount = readRecords(file, Files.newInputStream(file.path()), options, (names, values) -> {
            for (int index = 0; index < names.size(); index++) {
                TextTypeInference inference =
                        inferences.computeIfAbsent(names.get(index), _ -> new TextTypeInference(options.getNotation()));
                Value value = values.get(index);
                hasScalar.setPlain(hasScalar.getPlain() || !value.firstToken.isStructStart());
                switch (value.isMissing(options) ? JsonToken.VALUE_NULL : value.firstToken) {
                    case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> inference.addJsonNumber(value.text);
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
        if (recordCount == 1 && !hasScalar.getPlain()) {
            warningSink.accept(
                    "a file is one JSON object of nested values, and becomes one row; with pandas, write orient='records'");
        }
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
