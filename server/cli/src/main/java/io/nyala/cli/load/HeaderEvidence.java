package io.nyala.cli.load;

import io.nyala.cli.load.CsvRecords.Row;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Tells a header above columns of only text from a first record of data, by its words and by its spelling. */
final class HeaderEvidence {
    /** Words that often name a column of text, and are seldom a value. */
    private static final Set<String> COLUMN_NAMES = Set.of(("address author brand category city code color comment"
                    + " comments company country currency date department description email filename firstname gender id key"
                    + " label language lastname location message name note notes owner path phone product question region"
                    + " sku state status street subject surname tag text timestamp title type url username uuid value word zip")
            .split(" ", -1));

    private static final Pattern COMPOUND_NAME = Pattern.compile(
            "(?i)(.*[_ ](id|name)|\\w+_(code|type|key|url|date|status))|\\p{Alpha}*\\p{Lower}(Id|ID|Name)");
    private static final Pattern WORDS = Pattern.compile("[\\p{L}_][\\p{L}_ ]*");
    private static final Pattern LOWER_CASE_IDENTIFIER = Pattern.compile("[\\p{Ll}_][\\p{Ll}\\d_]*");
    private static final Pattern DIGIT = Pattern.compile("\\d");

    private static final int MIN_VALUE_COUNT = 2;

    private HeaderEvidence() {}

    /** @param rows the first records after names */
    static boolean confirmsHeader(List<String> names, List<Row> rows) {
        if (names.stream()
                .anyMatch(name -> COLUMN_NAMES.contains(name.toLowerCase(Locale.ROOT))
                        || COMPOUND_NAME.matcher(name).matches())) {
            return true;
        }
        boolean areWords = names.stream().allMatch(WORDS.asMatchPredicate());
        boolean areIdentifiers = names.stream().allMatch(LOWER_CASE_IDENTIFIER.asMatchPredicate());
        return IntStream.range(0, names.size())
                .mapToObj(index -> rows.stream()
                        .flatMap(row -> Arrays.stream(row.fields()).skip(index).limit(1))
                        .map(String::strip)
                        .filter(value -> !value.isEmpty())
                        .toList())
                .filter(values -> values.size() >= MIN_VALUE_COUNT)
                .anyMatch(values -> (areWords
                                && 2
                                                * values.stream()
                                                        .filter(DIGIT.asPredicate())
                                                        .count()
                                        >= values.size())
                        || (areIdentifiers
                                && values.stream().allMatch(value -> Character.isUpperCase(value.charAt(0)))));
    }
}
