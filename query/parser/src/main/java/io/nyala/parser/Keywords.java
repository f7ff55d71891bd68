package io.nyala.parser;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The keywords of PostgreSQL 15 that restrict the use of a word as a name. All arguments are in lower case. */
public final class Keywords {
    private static final Set<String> RESERVED = splitWords("""
            all analyse analyze and any array as asc asymmetric both case cast check collate column constraint create
            current_catalog current_date current_role current_time current_timestamp current_user default deferrable
            desc distinct do else end except false fetch for foreign from grant group having in initially intersect
            into lateral leading limit localtime localtimestamp not null offset on only or order placing primary
            references returning select session_user some symmetric table then to trailing true union unique user
            using variadic when where window with""");

    private static final Set<String> FUNCTION_NAME_ONLY = splitWords("""
            authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull join
            left like natural notnull outer overlaps right similar tablesample verbose""");

    private static final Set<String> LABELS_REQUIRING_AS = splitWords("""
            array as char character create day except fetch filter for from grant group having hour intersect into
            isnull limit minute month notnull offset on order over overlaps precision returning second to union varying
            where window with within without year""");

    private Keywords() {}

    /** Returns the words that cannot name a table or a column, in alphabetical order. */
    public static List<String> listRestrictedWords() {
        return Stream.concat(RESERVED.stream(), FUNCTION_NAME_ONLY.stream())
                .sorted()
                .toList();
    }

    public static boolean isReserved(String word) {
        return RESERVED.contains(word);
    }

    /** Whether word can name a function or a type, but not a column or a table. */
    public static boolean isFunctionNameOnly(String word) {
        return FUNCTION_NAME_ONLY.contains(word);
    }

    /** Whether word needs AS to be an alias in a select list. */
    static boolean requiresAs(String word) {
        return LABELS_REQUIRING_AS.contains(word);
    }

    private static Set<String> splitWords(String words) {
        return Set.of(words.replace('\n', ' ').split(" ", -1));
    }
}
