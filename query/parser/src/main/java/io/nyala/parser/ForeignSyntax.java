package io.nyala.parser;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The hints for syntax errors that come from the dialects of Impala, Trino and DuckDB. */
final class ForeignSyntax {
    /** How many chars on each side of the error are searched. */
    private static final int CONTEXT_LENGTH = 100;

    private record Hint(Pattern pattern, String text) {
        /** A space in regex stands for any white space. */
        Hint(String regex, String text) {
            this(Pattern.compile(regex.replace(" ", "\\s*"), Pattern.CASE_INSENSITIVE), text);
        }
    }

    private static final List<Hint> HINTS = List.of(
            new Hint("`[^`]+` ", "Quote an identifier with double quotes."),
            new Hint("\\binterval -?\\d", "Quote the value, as in INTERVAL '1' DAY."),
            new Hint("\\border by all\\b", "List the columns by number, as in ORDER BY 1, 2."),
            new Hint("\\* replace \\(", "Write * EXCLUDE (column), expression AS column."),
            new Hint("^ from\\b", "Write SELECT * FROM ..., or TABLE name."),
            new Hint("\\blateral view \\w", "Write FROM name, unnest(array) AS element."),
            new Hint(
                    "\\bpartitioned by \\( \\w+\\s+\\w",
                    "Define the partition columns with the others, and only name them in PARTITIONED BY."),
            new Hint("\\bstored as\\b", "Omit STORED AS. Every table is stored as Parquet."),
            new Hint(
                    "^ (un)?pivot\\b",
                    "Write SELECT * FROM name PIVOT (sum(x) FOR column IN (value, ...)), or UNPIVOT (x FOR label IN (column, ...))."),
            new Hint("\\bor replace table\\b", "Run DROP TABLE IF EXISTS and CREATE TABLE in one transaction."),
            new Hint(
                    "\\badd (if not exists )?partition \\(|\\brecover partitions\\b",
                    "Writes create their partitions. To add files, use ALTER TABLE name IMPORT NEW FILES FROM 'path'."),
            new Hint("\\bcompute (incremental )?stats\\b", "No statement is needed. Writes gather statistics."),
            new Hint("\\binvalidate metadata\\b", "No statement is needed. Every worker sees each commit."),
            new Hint("^ use\\b", "Write SET search_path = schema."));

    private ForeignSyntax() {}

    /** Returns the hint whose syntax includes errorIndex of sql, or ends there. */
    static @Nullable String findHint(String sql, int errorIndex) {
        int startIndex = Math.max(0, errorIndex - CONTEXT_LENGTH);
        int endIndex = Math.min(sql.length(), errorIndex + CONTEXT_LENGTH);
        return HINTS.stream()
                .filter(hint -> hint.pattern()
                        .matcher(sql)
                        .region(startIndex, endIndex)
                        .useAnchoringBounds(false)
                        .results()
                        .anyMatch(match -> match.start() <= errorIndex && errorIndex <= match.end()))
                .map(Hint::text)
                .findFirst()
                .orElse(null);
    }
}
