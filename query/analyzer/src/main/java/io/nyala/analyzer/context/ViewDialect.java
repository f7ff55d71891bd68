package io.nyala.analyzer.context;

import io.nyala.parser.SourceToken;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The grammar and the system tables of the release that defined a view. Raise CURRENT when a system table changes, or when a
 * word that was a plain identifier becomes a keyword, and record the change in system-columns.txt or KEYWORD_VERSIONS.
 */
public record ViewDialect(int version) {
    /** The releases that stored views without bindings. */
    public static final ViewDialect INITIAL = new ViewDialect(1);

    /** The release that stored bindings without a dialect. */
    static final ViewDialect FIRST_BOUND = new ViewDialect(2);

    /** The first in which the subscripts of int2vector and oidvector start at 0. */
    public static final ViewDialect VECTOR_SUBSCRIPTS = new ViewDialect(5);

    public static final ViewDialect CURRENT = new ViewDialect(5);

    /** The version from which each word can be a keyword. */
    private static final Map<String, Integer> KEYWORD_VERSIONS =
            Map.of("semi", 2, "anti", 2, "asof", 2, "positional", 2, "qualify", 2);

    private static final Map<String, NavigableMap<Integer, List<String>>> COLUMN_NAMES_BY_TABLE = readSystemColumns();

    /** Returns queryText, which is in this dialect, in the current grammar: later keywords are quoted. */
    public String translateQuery(String queryText) {
        if (equals(CURRENT)) {
            return queryText;
        }
        StringBuilder result = new StringBuilder(queryText);
        for (SourceToken token : SourceToken.listTokens(queryText).reversed()) {
            if (KEYWORD_VERSIONS.getOrDefault(token.syntax(), 0) > version) {
                result.replace(token.startIndex(), token.endIndex(), '"' + token.syntax() + '"');
            }
        }
        return result.toString();
    }

    /** Returns the columns that an asterisk selects from a system table in this dialect, or empty if it lacks the table. */
    public Optional<List<String>> findSystemColumns(String schemaName, String tableName) {
        return Optional.ofNullable(COLUMN_NAMES_BY_TABLE.get(schemaName + "." + tableName))
                .map(namesByVersion -> namesByVersion.floorEntry(version))
                .map(Map.Entry::getValue);
    }

    private static Map<String, NavigableMap<Integer, List<String>>> readSystemColumns() {
        Map<String, NavigableMap<Integer, List<String>>> namesByTable = new HashMap<>();
        try (InputStream input = Objects.requireNonNull(ViewDialect.class.getResourceAsStream("system-columns.txt"))) {
            new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> List.of(line.split(" ", -1)))
                    .forEach(words -> namesByTable
                            .computeIfAbsent(words.get(1), _ -> new TreeMap<>())
                            .put(Integer.parseInt(words.getFirst()), words.subList(2, words.size())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return namesByTable;
    }
}
