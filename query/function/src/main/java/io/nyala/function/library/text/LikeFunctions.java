package io.nyala.function.library.text;

import static io.nyala.common.SqlState.INVALID_ESCAPE_SEQUENCE;

import io.nyala.common.NyalaException;
import io.nyala.function.CoercionContext;
import io.nyala.function.cast.Coercions;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Call;
import io.nyala.function.expression.Expression.Not;
import io.nyala.function.kernel.CallSite;
import io.nyala.function.kernel.RowKernel;
import io.nyala.function.kernel.ScalarKernel;
import io.nyala.function.kernel.StringKernels;
import io.nyala.function.registry.Declarations;
import io.nyala.function.registry.FunctionCatalog;
import io.nyala.function.text.LikePattern;
import io.nyala.function.text.Utf8;
import io.nyala.vector.BytesVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** LIKE and ILIKE. */
public final class LikeFunctions {
    public static final Declarations FUNCTIONS = new Declarations();

    private static final int MAX_CACHED_PATTERN_COUNT = 256;
    private static final int MAX_CACHED_PATTERN_LENGTH = 64;

    static {
        FUNCTIONS
                .declareStable("~~(text, text) bool", "LIKE: % matches any text and _ any character.")
                .bindKernel(LikeFunctions::bindLike);
        FUNCTIONS
                .declareStable("~~(bpchar, text) bool", "LIKE on the text with its padding.")
                .rewriteCall(arguments ->
                        FunctionCatalog.buildCall("~~", restorePadding(arguments.get(0)), arguments.get(1)));
        FUNCTIONS
                .declareStable("!~~(N, text) bool for text bpchar", "NOT LIKE.")
                .rewriteCall(arguments -> new Not(FunctionCatalog.buildCall("~~", arguments.get(0), arguments.get(1))));
        FUNCTIONS
                .declareStable("~~*(N, text) bool for text bpchar", "ILIKE: LIKE in any letter case.")
                .rewriteCall(LikeFunctions::buildCaseInsensitiveLike);
        FUNCTIONS
                .declareStable("!~~*(N, text) bool for text bpchar", "NOT ILIKE.")
                .rewriteCall(arguments -> new Not(buildCaseInsensitiveLike(arguments)));
        FUNCTIONS
                .declareStable(
                        "like_escape(text, text) text",
                        "Converts a pattern with the given escape character to one with backslash.")
                .evaluateRows(row -> convertEscapes(row.getString(0), row.getString(1)));
    }

    private LikeFunctions() {}

    /** Returns the code point of escape, or -1 if it is empty. */
    static int parseEscapeCharacter(String escape) {
        if (escape.codePointCount(0, escape.length()) > 1) {
            throw new NyalaException(INVALID_ESCAPE_SEQUENCE, "invalid escape string")
                    .withHint("Escape string must be empty or one character.");
        }
        return escape.isEmpty() ? -1 : escape.codePointAt(0);
    }

    /** Converts character(n) to text with its trailing spaces, which pattern matching does not ignore. */
    static Expression restorePadding(Expression value) {
        return value.type().kind() == TypeKind.CHAR
                ? new Call("$pad", List.of(value), DataType.TEXT)
                : Coercions.coerceExpression(value, DataType.TEXT, CoercionContext.IMPLICIT);
    }

    private static Expression buildCaseInsensitiveLike(List<Expression> arguments) {
        return FunctionCatalog.buildCall(
                "~~",
                FunctionCatalog.buildCall("lower", restorePadding(arguments.get(0))),
                FunctionCatalog.buildCall("lower", arguments.get(1)));
    }

    private static ScalarKernel bindLike(CallSite site) {
        if (!(site.findLiteral(1) instanceof String text) || text.endsWith("\\")) {
            // A join with a list of patterns repeats them in turn.
            Map<String, LikePattern> shortPatterns = new HashMap<>();
            return new RowKernel(site, true, row -> {
                String patternText = row.getString(1);
                if (shortPatterns.size() > MAX_CACHED_PATTERN_COUNT) {
                    shortPatterns.clear();
                }
                LikePattern pattern = patternText.length() <= MAX_CACHED_PATTERN_LENGTH
                        ? shortPatterns.computeIfAbsent(patternText, LikePattern::new)
                        : row.compileCached(patternText, LikePattern::new);
                return pattern.matchesRange(row.getData(0), row.getStart(0), row.getEnd(0));
            });
        }
        return bindPattern(new LikePattern(text));
    }

    /** Returns a kernel that matches its first argument. */
    static ScalarKernel bindPattern(LikePattern pattern) {
        return (arguments, rowCount) -> matchRows((BytesVector) arguments[0], pattern, rowCount);
    }

    private static LongVector matchRows(BytesVector input, LikePattern pattern, int rowCount) {
        long[] result = new long[rowCount];
        byte[] needle = pattern.getSearchedBytes();
        int denseEnd = needle.length < 2 ? -1 : StringKernels.findDenseEnd(input, rowCount);
        // No occurrence of needle starts between the current row's start and this index.
        int candidate = Integer.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            int start = input.starts()[row];
            int end = start + input.lengths()[row];
            if (start > candidate && denseEnd >= 0) {
                candidate = Utf8.skipMismatches(input.data(), start, denseEnd, needle);
            }
            if (candidate <= end - needle.length) {
                result[row] = pattern.matchesRange(input.data(), start, end) ? 1 : 0;
            }
        }
        return new LongVector(result, input.nulls(), rowCount);
    }

    private static String convertEscapes(String pattern, String escape) {
        int escapeCharacter = parseEscapeCharacter(escape);
        StringBuilder result = new StringBuilder();
        boolean isEscaped = false;
        for (int character : pattern.codePoints().toArray()) {
            boolean startsEscape = character == escapeCharacter && !isEscaped;
            if (startsEscape || (character == '\\' && !isEscaped)) {
                result.append('\\');
            }
            if (!startsEscape) {
                result.appendCodePoint(character);
            }
            isEscaped = startsEscape;
        }
        return result.toString();
    }
}
