package io.nyala.function.library;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;

import com.google.re2j.Matcher;
import io.nyala.common.NyalaException;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.Row;
import io.nyala.function.kernel.RowKernel;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.kernel.ValueLimits;
import io.nyala.function.registry.Declarations;
import io.nyala.function.text.LikePattern;
import io.nyala.function.text.RegexCompiler;
import io.nyala.vector.DataType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Regular expressions and SIMILAR TO. */
final class RegexFunctions {
    static final Declarations FUNCTIONS = new Declarations();

    private static final DataType TEXT_ARRAY = DataType.ofArray(DataType.TEXT);

    static {
        declareOperators();
        FUNCTIONS
                .declare("regexp_like(text, text, text?) bool", "Whether the pattern matches, with optional flags.")
                .bindKernel(RegexFunctions::bindTest);
        FUNCTIONS
                .declare(
                        "regexp_match(text, text, text?) text[]",
                        "The groups of the first match, or the match if there are none.")
                .evaluateRows(row -> {
                    Matcher matcher = createMatcher(row, row.getString(2, ""));
                    return findNext(matcher, row) ? getGroups(matcher) : null;
                });
        FUNCTIONS
                .declare(
                        "regexp_matches(text, text, text?) text[]",
                        "As regexp_match, with one row per match if the flags include g.")
                .bindSetFunction(BoxedSetFunction.createFactory(
                        "regexp_matches", _ -> TEXT_ARRAY, RegexFunctions::iterateMatches));
        FUNCTIONS
                .declare(
                        "substring(text, text) text",
                        "The first group of the first match, or the match if there is none.")
                .evaluateRows(row -> {
                    Matcher matcher = createMatcher(row, "");
                    return findNext(matcher, row) ? getGroups(matcher).getFirst() : null;
                });
        FUNCTIONS
                .declare(
                        "regexp_replace(text, text, text, text?) text",
                        "Replaces the first match, or all with the flag g. \\1 to \\9 and \\& insert groups.")
                .evaluateRows(RegexFunctions::replaceMatches);
        FUNCTIONS
                .declare("regexp_count(text, text, int4?, text?) int4", "The number of matches from a position.")
                .evaluateRows(row -> {
                    Matcher matcher = createMatcher(row, row.getString(3, ""));
                    int count = 0;
                    for (boolean isFound = findOccurrence(matcher, row, 1); isFound; isFound = findNext(matcher, row)) {
                        count++;
                    }
                    return count;
                });
        FUNCTIONS
                .declare(
                        "regexp_substr(text, text, int4?, int4?, text?, int4?) text",
                        "Match n from a position, with flags; optionally one of its groups.")
                .evaluateRows(row -> {
                    Matcher matcher = createMatcher(row, row.getString(4, ""));
                    int group = findGroup(matcher, row, 5);
                    return group < 0 ? null : matcher.group(group);
                });
        FUNCTIONS
                .declare(
                        "regexp_instr(text, text, int4?, int4?, int4?, text?, int4?) int4",
                        "The position at which match n starts (0) or after which it ends (1), or 0.")
                .evaluateRows(RegexFunctions::findPosition);
        FUNCTIONS
                .declare("regexp_split_to_array(text, text, text?) text[]", "Splits at the matches.")
                .evaluateRows(RegexFunctions::splitText);
        FUNCTIONS
                .declare(
                        "regexp_split_to_table(text, text, text?) text",
                        "Splits at the matches, with one row per field.")
                .bindSetFunction(BoxedSetFunction.createFactory(
                        "regexp_split_to_table",
                        _ -> DataType.TEXT,
                        row -> splitText(row).iterator()));
        FUNCTIONS
                .declare(
                        "similar_to_escape(text, text?) text", "Converts a SIMILAR TO pattern to a regular expression.")
                .evaluateRows(row -> RegexCompiler.convertSimilarPattern(
                        row.getString(0), LikeFunctions.parseEscapeCharacter(row.getString(1, "\\"))));
    }

    private RegexFunctions() {}

    private static void declareOperators() {
        for (String symbol : List.of("~", "~*", "!~", "!~*")) {
            boolean isNegated = symbol.startsWith("!");
            boolean ignoresCase = symbol.endsWith("*");
            String description = (isNegated ? "Whether the pattern does not match" : "Whether the pattern matches")
                    + (ignoresCase ? ", in any letter case." : ".");
            FUNCTIONS
                    .declare(symbol + "(N, text) bool for text bpchar", description)
                    .rewriteCall(arguments -> {
                        Expression test = FunctionCatalog.buildCall(
                                "regexp_like",
                                LikeFunctions.restorePadding(arguments.get(0)),
                                arguments.get(1),
                                new Literal(ignoresCase ? "i" : "", DataType.TEXT));
                        return isNegated ? new Not(test) : test;
                    });
        }
    }

    /** A constant pattern of plain characters with optional anchors runs as LIKE, on the bytes. */
    private static ScalarKernel bindTest(CallSite site) {
        if (site.findLiteral(1) instanceof String pattern
                && pattern.matches("\\^?[\\p{L}\\d ,:;=/@#-]*\\$?")
                && (site.arguments().size() == 2 || "".equals(site.findLiteral(2)))) {
            return LikeFunctions.bindPattern(new LikePattern((pattern.startsWith("^") ? "" : "%")
                    + pattern.replace("^", "").replace("$", "")
                    + (pattern.endsWith("$") ? "" : "%")));
        }
        return new RowKernel(
                site, true, row -> createMatcher(row, row.getString(2, "")).find());
    }

    private static Matcher createMatcher(Row row, String flags) {
        return row.compileCached(
                        List.of(row.getString(1), flags),
                        key -> RegexCompiler.compilePattern(key.get(0), key.get(1))
                                .matcher(""))
                .reset(row.getString(0));
    }

    /** After an empty match the matcher advances by one char, which may be half of a surrogate pair. */
    private static boolean findNext(Matcher matcher, Row row) {
        boolean isFound = matcher.find();
        if (isFound && matcher.start() == matcher.end()) {
            String text = row.getString(0);
            return matcher.start() == text.length()
                    || !Character.isLowSurrogate(text.charAt(matcher.start()))
                    || matcher.find();
        }
        return isFound;
    }

    private static List<String> getGroups(Matcher matcher) {
        return IntStream.rangeClosed(Math.min(1, matcher.groupCount()), matcher.groupCount())
                .mapToObj(matcher::group)
                .toList();
    }

    private static Iterator<?> iterateMatches(Row row) {
        String flags = row.getString(2, "");
        Matcher matcher = createMatcher(row, flags.replace("g", ""));
        return Stream.generate(() -> findNext(matcher, row) ? getGroups(matcher) : null)
                .takeWhile(Objects::nonNull)
                .limit(flags.contains("g") ? Long.MAX_VALUE : 1)
                .iterator();
    }

    private static String replaceMatches(Row row) {
        String text = row.getString(0);
        String flags = row.getString(3, "");
        Matcher matcher = createMatcher(row, flags.replace("g", ""));
        StringBuilder result = new StringBuilder();
        int copiedEnd = 0;
        for (boolean isFound = findNext(matcher, row);
                isFound;
                isFound = flags.contains("g") && findNext(matcher, row)) {
            appendReplacement(result.append(text, copiedEnd, matcher.start()), row.getString(2), matcher);
            copiedEnd = matcher.end();
        }
        return result.append(text, copiedEnd, text.length()).toString();
    }

    private static void appendReplacement(StringBuilder result, String replacement, Matcher matcher) {
        for (int index = 0; index < replacement.length(); index++) {
            boolean isEscape = replacement.charAt(index) == '\\' && index + 1 < replacement.length();
            int group = isEscape ? "&123456789".indexOf(replacement.charAt(index + 1)) : -1;
            if (group >= 0) {
                result.append(
                        group <= matcher.groupCount() ? Objects.requireNonNullElse(matcher.group(group), "") : "");
            } else {
                result.append(replacement.charAt(index));
            }
            index += group >= 0 || replacement.startsWith("\\\\", index) ? 1 : 0;
            ValueLimits.checkTextLength(result.length());
        }
    }

    /** Finds match number occurrence from the position in the third argument. */
    private static boolean findOccurrence(Matcher matcher, Row row, int occurrence) {
        String text = row.getString(0);
        int start = checkParameter("start", row.getInt(2, 1), 1, Integer.MAX_VALUE) - 1;
        boolean isFound = start <= text.codePointCount(0, text.length())
                && matcher.find(TextFunctions.skipCodePoints(text, start));
        for (int count = 1; isFound && count < occurrence; count++) {
            isFound = findNext(matcher, row);
        }
        return isFound;
    }

    /** Finds the match that the fourth argument numbers. Returns the requested group if it has matched, or else -1. */
    private static int findGroup(Matcher matcher, Row row, int groupArgumentIndex) {
        int requestedGroup = checkParameter("subexpr", row.getInt(groupArgumentIndex, 0), 0, Integer.MAX_VALUE);
        int group = matcher.groupCount() == 0 && requestedGroup == 1 ? 0 : requestedGroup;
        boolean isFound = findOccurrence(matcher, row, checkParameter("n", row.getInt(3, 1), 1, Integer.MAX_VALUE));
        return isFound && group <= matcher.groupCount() && matcher.start(group) >= 0 ? group : -1;
    }

    private static int findPosition(Row row) {
        boolean returnsEnd = checkParameter("endoption", row.getInt(4, 0), 0, 1) == 1;
        Matcher matcher = createMatcher(row, row.getString(5, ""));
        int group = findGroup(matcher, row, 6);
        return group < 0
                ? 0
                : row.getString(0).codePointCount(0, returnsEnd ? matcher.end(group) : matcher.start(group)) + 1;
    }

    /** An empty match at either end of the text, or directly after another match, does not split. */
    private static List<String> splitText(Row row) {
        String text = row.getString(0);
        Matcher matcher = createMatcher(row, row.getString(2, ""));
        List<String> fields = new ArrayList<>();
        int fieldStart = 0;
        while (findNext(matcher, row)) {
            if (matcher.start() < text.length() && matcher.end() > fieldStart) {
                fields.add(text.substring(fieldStart, matcher.start()));
                fieldStart = matcher.end();
                ValueLimits.checkArrayLength(fields.size());
            }
        }
        fields.add(text.substring(fieldStart));
        return fields;
    }

    private static int checkParameter(String name, int value, int min, int max) {
        if (value < min || value > max) {
            throw new NyalaException(INVALID_PARAMETER_VALUE, "invalid value for parameter \"" + name + "\": " + value);
        }
        return value;
    }
}
