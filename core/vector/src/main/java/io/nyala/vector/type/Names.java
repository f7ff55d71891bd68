package io.nyala.vector.type;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Compares the names of file columns and struct fields, whose case and white space differ between writers. */
public final class Names {
    public static final int MAX_NAME_BYTES = 63;

    private static final Pattern WHITE_SPACE = Pattern.compile("\\R|\\h");
    private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

    private Names() {}

    /** Returns name in lower case, with an underscore for each inner white space character. */
    public static String foldName(String name) {
        return WHITE_SPACE.matcher(name.strip().toLowerCase(Locale.ROOT)).replaceAll("_");
    }

    /** Returns the result of foldName, truncated like an identifier. */
    public static String normalizeName(String name) {
        CharBuffer characters = CharBuffer.wrap(foldName(name));
        StandardCharsets.UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(MAX_NAME_BYTES), true);
        return characters.flip().toString();
    }

    /** Returns the index of the entry of fieldNames that equals name after normalizeName, or -1. */
    public static int findFieldIndex(List<String> fieldNames, String name) {
        int exactIndex = fieldNames.indexOf(name);
        return exactIndex >= 0
                ? exactIndex
                : fieldNames.stream().map(Names::normalizeName).toList().indexOf(normalizeName(name));
    }

    /** Returns the first of names that equals an earlier one after normalizeName. */
    public static @Nullable String findRepeatedName(List<String> names) {
        Set<String> seenNames = new HashSet<>();
        return names.stream()
                .filter(name -> !seenNames.add(normalizeName(name)))
                .findFirst()
                .orElse(null);
    }

    /** A keyword is a valid field name without quotes. */
    static String quoteFieldName(String name) {
        return PLAIN_NAME.matcher(name).matches() ? name : '"' + name.replace("\"", "\"\"") + '"';
    }
}
