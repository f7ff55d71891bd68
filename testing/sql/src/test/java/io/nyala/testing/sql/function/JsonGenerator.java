package io.nyala.testing.sql.function;

import java.util.Random;
import java.util.StringJoiner;

/** Generates JSON documents with few distinct keys, escapes and white space, of which some are corrupt. */
final class JsonGenerator {
    private final Random random;

    JsonGenerator(Random random) {
        this.random = random;
    }

    String generateDocument() {
        return generateValue(3);
    }

    String generateCorruptDocument() {
        StringBuilder document = new StringBuilder(generateDocument());
        int index = random.nextInt(document.length());
        return document.replace(
                        index,
                        index + random.nextInt(2),
                        chooseText("", "\"", ",", ":", "]", "}", "\\", "0", "-", ".", "e", "\n", "x"))
                .toString();
    }

    String generateKey() {
        return chooseText("a", "b", "é", "0", "1", "", "a long key with spaces");
    }

    private String generateValue(int maxDepth) {
        int kind = random.nextInt(maxDepth == 0 ? 1 : 5);
        if (kind == 0) {
            return addWhitespace(chooseText(
                    "null",
                    "true",
                    "false",
                    "0",
                    "-0",
                    "-0.00",
                    "-12",
                    "1.50",
                    "1e2",
                    "-1.5E-3",
                    "\"\"",
                    "\"null\"",
                    "\"x],}\"",
                    "\"a \\\"quoted\\\" text \\\\\"",
                    "\"\\u00e9\\/\\n\\ud83d\\ude00\"",
                    "\"süd is longer than a word\""));
        }
        boolean isObject = kind > 1;
        StringJoiner members = isObject ? new StringJoiner(",", "{", "}") : new StringJoiner(",", "[", "]");
        for (int count = random.nextInt(6); count > 0; count--) {
            String key = random.nextInt(6) == 0 ? chooseText("\\u0061", "\\u00e9", "\\\"") : generateKey();
            members.add((isObject ? addWhitespace('"' + key + '"') + ":" : "") + generateValue(maxDepth - 1));
        }
        return addWhitespace(members.toString());
    }

    private String addWhitespace(String text) {
        return chooseText("", "", " ", "\t") + text + chooseText("", "", " ", "\r\n");
    }

    private String chooseText(String... candidates) {
        return candidates[random.nextInt(candidates.length)];
    }
}
