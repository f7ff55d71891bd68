package io.nyala.function.library.text;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.common.NyalaException;
import io.nyala.function.EvaluationBudget;
import io.nyala.function.ValueLimits;
import io.nyala.function.column.TextColumnWriter;
import io.nyala.function.column.Vectors;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Literal;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.kernel.BoxedSetFunction;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.Row;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.regex.MatcherCache;
import io.nyala.function.regex.RegexMatcher;
import io.nyala.function.regex.SimilarPatterns;
import io.nyala.function.registry.Declarations;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.function.text.LikePattern;
import io.nyala.function.text.Utf8;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Regular expressions and SIMILAR TO. */
public final class RegexFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    private static final DataType TEXT_ARRAY = DataType.ofArray(DataType.TEXT);

    static {
        declareOperators();
        FUNCTIONS
                .declareStable(
                        "regexp_like(text, text, text?) bool", "Whether the pattern matches, with optional flags.")
                .bindKernel(RegexFunctions::bindTest);
        FUNCTIONS
                .declareStable(
                        "regexp_match(text, text, text?) text[]",
                        "The groups of the first match, or the match if there are none.")
                .evaluateRows(row -> {
                    RegexMatcher matcher = prepareMatcher(row, 2, false);
                    return matcher.findMatch(row.getStart(0)) ? getGroups(matcher, row) : null;
                });
        FUNCTIONS
                .declareStable(
                        "regexp_matches(text, text, text?) text[]",
                        "As regexp_match, with one row per match if the flags include g.")
                .bindSetFunction(BoxedSetFunction.createFactory(
                        "regexp_matches", _ -> TEXT_ARRAY, RegexFunctions::iterateMatches));
        FUNCTIONS
                .declareStable(
                        "substring(text, text) text",
                        "The first group of the first match, or the match if there is none.")
                .writeRows((row, output) -> {
                    RegexMatcher matcher = prepareMatcher(row, 2, false);
                    return matcher.findMatch(row.getStart(0))
                            && appendGroup(matcher, Math.min(1, matcher.getGroupCount()), row, output);
                });
        FUNCTIONS
                .declareStable(
                        "substring(text, text, text) text",
                        "substring(text SIMILAR pattern ESCAPE escape): the part between the escaped double quotes.")
                .rewriteCall(arguments -> FunctionCatalog.buildCall(
                        "substring",
                        arguments.get(0),
                        FunctionCatalog.buildCall("similar_to_escape", arguments.get(1), arguments.get(2))));
        declareReplacement();
        declareOccurrences();
        declareSplitting();
    }

    private RegexFunctions() {}

    private static void declareReplacement() {
        FUNCTIONS
                .declareStable(
                        "regexp_replace(text, text, text, text?) text",
                        "Replaces the first match, or all with the flag g. \\1 to \\9 and \\& insert groups.")
                .writeRows((row, output) -> replaceMatches(
                        row, row.getStart(0), row.getString(3, "").indexOf('g') >= 0 ? 0 : 1, 3, output));
        FUNCTIONS
                .declareStable(
                        "regexp_replace(text, text, text, int4, int4?, text?) text",
                        "Replaces match n from a position, or all if n is 0, with flags.")
                .writeRows((row, output) -> replaceMatches(
                        row,
                        getSearchStart(row, 3),
                        checkParameter("n", row.getInt(4, 1), 0, Integer.MAX_VALUE),
                        5,
                        output));
    }

    private static void declareOccurrences() {
        FUNCTIONS
                .declareStable("regexp_count(text, text, int4?, text?) int4", "The number of matches from a position.")
                .evaluateRows(row -> {
                    int start = getSearchStart(row, 2);
                    RegexMatcher matcher = prepareMatcher(row, 3, false);
                    int count = 0;
                    for (boolean isFound = matcher.findMatch(start); isFound; isFound = matcher.findNextMatch()) {
                        count++;
                    }
                    return count;
                });
        FUNCTIONS
                .declareStable(
                        "regexp_substr(text, text, int4?, int4?, text?, int4?) text",
                        "Match n from a position, with flags; optionally one of its groups.")
                .writeRows((row, output) -> {
                    RegexMatcher matcher = prepareMatcher(row, 4, false);
                    int group = findGroup(matcher, row, 5);
                    return group >= 0 && appendGroup(matcher, group, row, output);
                });
        FUNCTIONS
                .declareStable(
                        "regexp_instr(text, text, int4?, int4?, int4?, text?, int4?) int4",
                        "The position at which match n starts (0) or after which it ends (1), or 0.")
                .evaluateRows(RegexFunctions::findPosition);
    }

    private static void declareSplitting() {
        FUNCTIONS
                .declareStable("regexp_split_to_array(text, text, text?) text[]", "Splits at the matches.")
                .evaluateRows(RegexFunctions::splitText);
        FUNCTIONS
                .declareStable(
                        "regexp_split_to_table(text, text, text?) text",
                        "Splits at the matches, with one row per field.")
                .bindSetFunction(BoxedSetFunction.createFactory(
                        "regexp_split_to_table",
                        _ -> DataType.TEXT,
                        row -> splitText(row).iterator()));
        FUNCTIONS
                .declareStable(
                        "similar_to_escape(text, text?) text", "Converts a SIMILAR TO pattern to a regular expression.")
                .evaluateRows(row -> SimilarPatterns.convertSimilarPattern(
                        row.getString(0), LikeFunctions.parseEscapeCharacter(row.getString(1, "\\"))));
    }

    private static void declareOperators() {
        for (String symbol : List.of("~", "~*", "!~", "!~*")) {
            boolean isNegated = symbol.startsWith("!");
            boolean ignoresCase = symbol.endsWith("*");
            String description = (isNegated ? "Whether the pattern does not match" : "Whether the pattern matches")
                    + (ignoresCase ? ", in any letter case." : ".");
            FUNCTIONS
                    .declareStable(symbol + "(N, text) bool for text bpchar", description)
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
        Row row = new Row(site);
        return (arguments, rowCount) -> {
            boolean[] nulls = Vectors.mergeNulls(arguments, rowCount);
            long[] results = new long[rowCount];
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (nulls == null || !nulls[rowIndex]) {
                    site.context().monitor().checkCancellation();
                    row.setPosition(arguments, rowIndex);
                    results[rowIndex] = prepareMatcher(row, 2, false).containsMatch() ? 1 : 0;
                }
            }
            return new LongVector(results, nulls, rowCount);
        };
    }

    /** Returns the matcher of the second argument, set to the first. The argument at flagsIndex may be absent. */
    private static RegexMatcher prepareMatcher(Row row, int flagsIndex, boolean allowsGlobalFlag) {
        RegexMatcher matcher = row.compileCached(allowsGlobalFlag, MatcherCache::new)
                .getMatcher(row.getString(1), row.getString(flagsIndex, ""));
        matcher.setText(row.getData(0), row.getStart(0), row.getEnd(0));
        return matcher;
    }

    /** Returns false if group takes no part in the match. */
    private static boolean appendGroup(RegexMatcher matcher, int group, Row row, TextColumnWriter output) {
        int start = group <= matcher.getGroupCount() ? matcher.getStart(group) : -1;
        if (start >= 0) {
            output.appendBytes(row.getData(0), start, matcher.getEnd(group) - start);
        }
        return start >= 0;
    }

    private static List<@Nullable String> getGroups(RegexMatcher matcher, Row row) {
        List<@Nullable String> groups = new ArrayList<>();
        long totalLength = 0;
        for (int group = Math.min(1, matcher.getGroupCount()); group <= matcher.getGroupCount(); group++) {
            int start = matcher.getStart(group);
            totalLength += matcher.getEnd(group) - start;
            EvaluationBudget.reserveScratchBytes(2 * totalLength);
            groups.add(start < 0 ? null : new String(row.getData(0), start, matcher.getEnd(group) - start, UTF_8));
        }
        return groups;
    }

    private static Iterator<?> iterateMatches(Row row) {
        RegexMatcher matcher = prepareMatcher(row, 2, true);
        boolean isGlobal = row.getString(2, "").contains("g");
        return Stream.iterate(
                        matcher.findMatch(row.getStart(0)),
                        isFound -> isFound,
                        _ -> isGlobal && matcher.findNextMatch())
                .map(_ -> getGroups(matcher, row))
                .iterator();
    }

    /** Replaces match number occurrence from searchStart, or all of them if occurrence is 0. */
    private static boolean replaceMatches(
            Row row, int searchStart, int occurrence, int flagsIndex, TextColumnWriter output) {
        RegexMatcher matcher = prepareMatcher(row, flagsIndex, true);
        byte[] data = row.getData(0);
        int copiedEnd = row.getStart(0);
        for (boolean isFound = findOccurrence(matcher, searchStart, occurrence);
                isFound;
                isFound = occurrence == 0 && matcher.findNextMatch()) {
            output.appendBytes(data, copiedEnd, matcher.getStart(0) - copiedEnd);
            appendReplacement(matcher, row, output);
            copiedEnd = matcher.getEnd(0);
        }
        output.appendBytes(data, copiedEnd, row.getEnd(0) - copiedEnd);
        return true;
    }

    private static void appendReplacement(RegexMatcher matcher, Row row, TextColumnWriter output) {
        byte[] replacement = row.getData(2);
        int end = row.getEnd(2);
        EvaluationBudget.checkCancellation(end - row.getStart(2));
        for (int index = row.getStart(2); index < end; index++) {
            int escaped = replacement[index] == '\\' && index + 1 < end ? replacement[index + 1] : 0;
            if (escaped == '&' || (escaped >= '1' && escaped <= '9')) {
                appendGroup(matcher, escaped == '&' ? 0 : escaped - '0', row, output);
                index++;
            } else {
                output.appendByte(replacement[index]);
                index += escaped == '\\' ? 1 : 0;
            }
        }
    }

    /** Converts the optional character position at argumentIndex to an index, which may be beyond the end of the text. */
    private static int getSearchStart(Row row, int argumentIndex) {
        int skippedCount = checkParameter("start", row.getInt(argumentIndex, 1), 1, Integer.MAX_VALUE) - 1;
        byte[] data = row.getData(0);
        return skippedCount > 0 && skippedCount > Utf8.countCharacters(data, row.getStart(0), row.getEnd(0))
                ? row.getEnd(0) + 1
                : Utf8.skipCharacters(data, row.getStart(0), row.getEnd(0), skippedCount);
    }

    private static boolean findOccurrence(RegexMatcher matcher, int searchStart, int occurrence) {
        boolean isFound = matcher.findMatch(searchStart);
        for (int count = 1; isFound && count < occurrence; count++) {
            isFound = matcher.findNextMatch();
        }
        return isFound;
    }

    /** Finds the match that the fourth argument numbers. Returns the requested group if it has matched, or else -1. */
    private static int findGroup(RegexMatcher matcher, Row row, int groupArgumentIndex) {
        int requestedGroup = checkParameter("subexpr", row.getInt(groupArgumentIndex, 0), 0, Integer.MAX_VALUE);
        int group = matcher.getGroupCount() == 0 && requestedGroup == 1 ? 0 : requestedGroup;
        boolean isFound = findOccurrence(
                matcher, getSearchStart(row, 2), checkParameter("n", row.getInt(3, 1), 1, Integer.MAX_VALUE));
        return isFound && group <= matcher.getGroupCount() && matcher.getStart(group) >= 0 ? group : -1;
    }

    private static int findPosition(Row row) {
        boolean returnsEnd = checkParameter("endoption", row.getInt(4, 0), 0, 1) == 1;
        RegexMatcher matcher = prepareMatcher(row, 5, false);
        int group = findGroup(matcher, row, 6);
        return group < 0
                ? 0
                : Utf8.countCharacters(
                                row.getData(0),
                                row.getStart(0),
                                returnsEnd ? matcher.getEnd(group) : matcher.getStart(group))
                        + 1;
    }

    /** An empty match at either end of the text, or directly after another match, does not split. */
    private static List<String> splitText(Row row) {
        RegexMatcher matcher = prepareMatcher(row, 2, false);
        List<String> fields = new ArrayList<>();
        int fieldStart = row.getStart(0);
        EvaluationBudget.reserveScratchBytes(2L * (row.getEnd(0) - fieldStart));
        for (boolean isFound = matcher.findMatch(fieldStart); isFound; isFound = matcher.findNextMatch()) {
            if (matcher.getStart(0) < row.getEnd(0) && matcher.getEnd(0) > fieldStart) {
                fields.add(new String(row.getData(0), fieldStart, matcher.getStart(0) - fieldStart, UTF_8));
                fieldStart = matcher.getEnd(0);
                ValueLimits.checkArrayLength(fields.size());
            }
        }
        fields.add(new String(row.getData(0), fieldStart, row.getEnd(0) - fieldStart, UTF_8));
        return fields;
    }

    private static int checkParameter(String name, int value, int min, int max) {
        if (value < min || value > max) {
            throw new NyalaException(INVALID_PARAMETER_VALUE, "invalid value for parameter \"" + name + "\": " + value);
        }
        return value;
    }
}
