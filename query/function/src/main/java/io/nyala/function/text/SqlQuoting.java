package io.nyala.function.text;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Prints identifiers and string literals so that they parse back to the same value. */
public final class SqlQuoting {
    /** PostgreSQL's keywords that cannot be used as every kind of name. */
    private static final Set<String> KEYWORDS = Set.of("""
            all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both
            case cast char character check coalesce collate collation column concurrently constraint create cross
            current_catalog current_date current_role current_schema current_time current_timestamp current_user dec
            decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign
            freeze from full grant greatest group grouping having ilike in initially inner inout int integer intersect
            interval into is isnull join lateral leading least left like limit localtime localtimestamp national natural
            nchar none normalize not notnull null nullif numeric offset on only or order out outer overlaps overlay
            placing position precision primary real references returning right row select session_user setof similar
            smallint some substring symmetric table tablesample then time timestamp to trailing treat trim true union
            unique user using values varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement
            xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable
            """.split("\\s+"));

    private SqlQuoting() {}

    /** Adds quotes only if name needs them. */
    public static String quoteIdentifier(String name) {
        boolean isPlain = !name.isEmpty()
                && !NumberText.isDigit(name.charAt(0))
                && name.chars()
                        .allMatch(character -> (character >= 'a' && character <= 'z')
                                || character == '_'
                                || NumberText.isDigit(character))
                && !KEYWORDS.contains(name);
        return isPlain ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    /** Returns the word NULL for null. */
    public static String quoteLiteral(@Nullable String text) {
        if (text == null) {
            return "NULL";
        }
        return (text.contains("\\") ? "E'" : "'") + text.replace("'", "''").replace("\\", "\\\\") + "'";
    }
}
