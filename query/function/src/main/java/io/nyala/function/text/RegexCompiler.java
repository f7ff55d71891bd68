package io.nyala.function.text;

import static io.nyala.common.SqlState.FEATURE_NOT_SUPPORTED;
import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static io.nyala.common.SqlState.INVALID_REGULAR_EXPRESSION;
import static io.nyala.common.SqlState.INVALID_USE_OF_ESCAPE_CHARACTER;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;

/**
 * Translates PostgreSQL's regular expressions for RE2/J, whose matching time is linear in the text. Back-references,
 * lookaround and the one-sided word boundaries, which it lacks, are refused.
 */
public final class RegexCompiler {
    /** Bounds the program after counted repetitions are expanded, and with it the matcher's memory and recursion. */
    private static final int MAX_EXPANDED_SIZE = 10_000;

    private static final int MAX_REPEAT_COUNT = 255;
    private static final String WORD_CHARACTERS = "\\pL\\p{Nd}_";
    private static final Map<String, String> UNICODE_CLASSES = Map.of(
            "alpha", "\\pL", "alnum", "\\pL\\p{Nd}", "upper", "\\p{Lu}", "lower", "\\p{Ll}", "word", WORD_CHARACTERS);

    private final String source;
    private final StringBuilder output = new StringBuilder();
    private final Deque<Long> groupStartSizes = new ArrayDeque<>();
    private int index;
    private long expandedSize;
    private long lastAtomSize;
    private boolean ignoresCase;
    private boolean isDotAll = true;
    private boolean isMultiline;
    private boolean isLiteral;
    private boolean hasLazyQuantifier;

    private RegexCompiler(String source) {
        this.source = source;
    }

    /** flags holds option letters other than g. */
    public static Pattern compilePattern(String pattern, String flags) {
        RegexCompiler compiler = new RegexCompiler(pattern);
        compiler.applyFlags(flags, INVALID_PARAMETER_VALUE);
        compiler.translatePattern();
        int options = (compiler.ignoresCase ? Pattern.CASE_INSENSITIVE : 0)
                | (compiler.isDotAll ? Pattern.DOTALL : 0)
                | (compiler.isMultiline ? Pattern.MULTILINE : 0)
                | (compiler.hasLazyQuantifier ? 0 : Pattern.LONGEST_MATCH);
        try {
            return Pattern.compile(compiler.output.toString(), options);
        } catch (PatternSyntaxException e) {
            throw createSyntaxError(e.getDescription());
        }
    }

    /** Converts a SIMILAR TO pattern. escape is a code point, or -1 for none. */
    public static String convertSimilarPattern(String pattern, int escape) {
        StringBuilder result = new StringBuilder("^(?:");
        boolean isEscaped = false;
        boolean isInBrackets = false;
        int separatorCount = 0;
        for (int character : pattern.codePoints().toArray()) {
            if (isEscaped && character == '"' && !isInBrackets) {
                if (++separatorCount > 2) {
                    throw new NyalaException(
                            INVALID_USE_OF_ESCAPE_CHARACTER,
                            "SQL regular expression may not contain more than two escape-double-quote separators");
                }
                result.append(separatorCount == 1 ? "){1,1}?(" : "){1,1}(?:");
            } else if (isEscaped) {
                result.append('\\').appendCodePoint(character);
            } else if (character != escape) {
                result.append(convertSimilarCharacter(character, isInBrackets));
                isInBrackets = isInBrackets ? character != ']' : character == '[';
            }
            isEscaped = !isEscaped && character == escape;
        }
        return result.append(")$").toString();
    }

    private static String convertSimilarCharacter(int character, boolean isInBrackets) {
        return switch (isInBrackets && character != '\\' ? 0 : character) {
            case '%' -> ".*";
            case '_' -> ".";
            case '(' -> "(?:";
            case '\\', '.', '^', '$' -> "\\" + Character.toString(character);
            default -> Character.toString(character);
        };
    }

    private void applyFlags(String flags, SqlState errorState) {
        for (int flagIndex = 0; flagIndex < flags.length(); flagIndex++) {
            char flag = flags.charAt(flagIndex);
            switch (flag) {
                case 'i', 'c' -> ignoresCase = flag == 'i';
                case 'q' -> isLiteral = true;
                case 's', 'n', 'm', 'p', 'w' -> {
                    isDotAll = flag == 's' || flag == 'w';
                    isMultiline = flag != 's' && flag != 'p';
                }
                case 't' -> {}
                case 'b', 'e', 'x' -> throw createUnsupportedError("the option " + flag);
                default -> throw new NyalaException(errorState, "invalid regular expression option: \"" + flag + "\"");
            }
        }
    }

    private void translatePattern() {
        int optionsEnd = source.indexOf(')');
        if (!isLiteral && source.startsWith("(?") && optionsEnd > 2 && Character.isLetter(source.charAt(2))) {
            applyFlags(source.substring(2, optionsEnd), INVALID_REGULAR_EXPRESSION);
            index = optionsEnd + 1;
        }
        if (isLiteral) {
            addAtom(Pattern.quote(source.substring(index)), source.length());
            return;
        }
        while (index < source.length()) {
            char character = source.charAt(index++);
            switch (character) {
                case '\\' -> addAtom(translateEscape(false), 1);
                case '[' -> addAtom(translateBrackets(), 1);
                case '(' -> openGroup();
                case ')' -> {
                    lastAtomSize = expandedSize - Objects.requireNonNullElse(groupStartSizes.poll(), 0L);
                    output.append(')');
                }
                case '*', '+', '?' -> addQuantifier(String.valueOf(character));
                case '{' -> translateBound();
                default -> addAtom(String.valueOf(character), 1);
            }
        }
    }

    private void openGroup() {
        if (source.startsWith("?=", index) || source.startsWith("?!", index) || source.startsWith("?<", index)) {
            throw createUnsupportedError("lookahead and lookbehind");
        }
        boolean isCapturing = !source.startsWith("?:", index);
        if (isCapturing && source.startsWith("?", index)) {
            throw createSyntaxError("quantifier operand invalid");
        }
        index += isCapturing ? 0 : 2;
        addAtom(isCapturing ? "(" : "(?:", 1);
        groupStartSizes.push(expandedSize - 1);
    }

    private void translateBound() {
        if (index == source.length() || !NumberText.isDigit(source.charAt(index))) {
            addAtom("\\{", 1);
            return;
        }
        int end = source.indexOf('}', index);
        String bound = end < 0 ? "" : source.substring(index, end);
        int maxCount = bound.matches("\\d{1,3}(,\\d{0,3})?")
                ? Arrays.stream(bound.split(","))
                        .mapToInt(Integer::parseInt)
                        .max()
                        .orElseThrow()
                : Integer.MAX_VALUE;
        if (maxCount > MAX_REPEAT_COUNT) {
            throw createSyntaxError("invalid repetition count(s)");
        }
        index = end + 1;
        addAtom("", lastAtomSize * Math.max(0, maxCount - 1));
        addQuantifier("{" + bound + "}");
    }

    private void addQuantifier(String quantifier) {
        output.append(quantifier);
        if (source.startsWith("?", index)) {
            hasLazyQuantifier = true;
            output.append(source.charAt(index++));
        }
    }

    private void addAtom(String text, long size) {
        output.append(text);
        lastAtomSize = size;
        expandedSize += size;
        if (expandedSize > MAX_EXPANDED_SIZE) {
            throw createSyntaxError("regular expression is too complex");
        }
    }

    private String translateBrackets() {
        StringBuilder result = new StringBuilder("[");
        if (source.startsWith("^", index)) {
            result.append(source.charAt(index++));
        }
        boolean excludesNewline = result.length() > 1 && !isDotAll;
        for (int firstIndex = index; index < source.length(); ) {
            char character = source.charAt(index++);
            if (character == ']' && index - 1 > firstIndex) {
                return (excludesNewline ? result.insert(2, "\\n") : result)
                        .append(']')
                        .toString();
            }
            int classEnd = character == '[' && source.startsWith(":", index) ? source.indexOf(":]", index + 1) : -1;
            if (classEnd >= 0) {
                String name = source.substring(index + 1, classEnd);
                result.append(UNICODE_CLASSES.getOrDefault(name, "[:" + name + ":]"));
                index = classEnd + 2;
            } else if (character == '[' && (source.startsWith(".", index) || source.startsWith("=", index))) {
                throw createUnsupportedError("collating elements");
            } else if (character == '\\') {
                result.append(translateEscape(true));
            } else {
                result.append(character == '[' || character == ']' ? "\\" : "").append(character);
            }
        }
        throw createSyntaxError("brackets [] not balanced");
    }

    private String translateEscape(boolean isInBrackets) {
        if (index == source.length()) {
            throw createSyntaxError("invalid escape \\ sequence");
        }
        int character = source.codePointAt(index);
        index += Character.charCount(character);
        return switch (character) {
            case 'd', 'D', 's', 'S', 'a', 'f', 'n', 'r', 't', 'v', 'A', 'x', '0' ->
                "\\" + Character.toString(character);
            case 'w' -> isInBrackets ? WORD_CHARACTERS : "[" + WORD_CHARACTERS + "]";
            case 'W' -> isInBrackets ? "\\W" : "[^" + WORD_CHARACTERS + "]";
            case 'y' -> "\\b";
            case 'Y' -> "\\B";
            case 'Z' -> "\\z";
            case 'b' -> "\\x08";
            case 'B' -> "\\\\";
            case 'e' -> "\\x1B";
            case 'u', 'U' -> {
                int start = index;
                index = Math.min(source.length(), index + (character == 'u' ? 4 : 8));
                yield "\\x{" + source.substring(start, index) + "}";
            }
            case 'm', 'M' -> throw createUnsupportedError("\\m and \\M; use \\y");
            case '1', '2', '3', '4', '5', '6', '7', '8', '9' -> throw createUnsupportedError("back-references");
            default -> {
                if (character < 128 && Character.isLetter(character)) {
                    throw createSyntaxError("invalid escape \\ sequence");
                }
                yield "\\x{" + Integer.toHexString(character) + "}";
            }
        };
    }

    private static NyalaException createSyntaxError(String cause) {
        return new NyalaException(INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + cause);
    }

    private static NyalaException createUnsupportedError(String feature) {
        return new NyalaException(FEATURE_NOT_SUPPORTED, "regular expressions do not support " + feature);
    }
}
