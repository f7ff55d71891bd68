package io.nyala.function.regex;

import static io.nyala.common.SqlState.INVALID_PARAMETER_VALUE;
import static io.nyala.common.SqlState.INVALID_REGULAR_EXPRESSION;
import static io.nyala.function.regex.PatternReader.checkSyntax;

import io.nyala.function.regex.RegexNode.Alternation;
import io.nyala.function.regex.RegexNode.Boundary;
import io.nyala.function.regex.RegexNode.Characters;
import io.nyala.function.regex.RegexNode.Group;
import io.nyala.function.regex.RegexNode.Lookaround;
import io.nyala.function.regex.RegexNode.Preference;
import io.nyala.function.regex.RegexNode.Repeat;
import io.nyala.function.regex.RegexNode.Sequence;
import io.nyala.function.text.NumberText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Parses PostgreSQL's advanced regular expressions. Back-references, which need exponential time, are refused. */
final class RegexParser {
    /** Bounds the automaton after counted repetitions are expanded, and with it the work per character. */
    static final int MAX_EXPANDED_SIZE = 10_000;

    private static final int MAX_LOOKAROUND_COUNT = 16;
    private static final int MAX_REPEAT_COUNT = 255;
    private static final int MAX_DEPTH = 100;

    private static final Map<String, Boundary> BOUNDARIES = Map.of(
            "\\A",
            Boundary.TEXT_START,
            "\\Z",
            Boundary.TEXT_END,
            "\\m",
            Boundary.WORD_START,
            "[[:<:]]",
            Boundary.WORD_START,
            "\\M",
            Boundary.WORD_END,
            "[[:>:]]",
            Boundary.WORD_END,
            "\\y",
            Boundary.WORD_EDGE,
            "\\Y",
            Boundary.NOT_WORD_EDGE);

    record ParsedRegex(RegexNode root, int groupCount, List<Lookaround> lookarounds) {}

    private final RegexOptions options = new RegexOptions();
    private final PatternReader reader;
    private final List<Lookaround> lookarounds = new ArrayList<>();
    private int groupCount;
    private int depth;
    private int lookaroundDepth;
    private long expandedSize;

    private RegexParser(String pattern) {
        reader = new PatternReader(pattern, options);
    }

    /** flags holds option letters other than g. */
    static ParsedRegex parsePattern(String pattern, String flags) {
        RegexParser parser = new RegexParser(pattern);
        parser.options.applyLetters(flags, INVALID_PARAMETER_VALUE);
        RegexNode root = parser.parseRoot();
        return new ParsedRegex(root, parser.groupCount, parser.lookarounds);
    }

    private RegexNode parseRoot() {
        options.isLiteral = options.isLiteral || reader.acceptText("***=");
        if (!options.isLiteral) {
            reader.acceptText("***:");
            if (Character.isLetter(reader.peekCharacter(2)) && reader.acceptText("(?")) {
                options.applyLetters(reader.readUntil(")"), INVALID_REGULAR_EXPRESSION);
            }
        }
        List<RegexNode> literals = new ArrayList<>();
        while (options.isLiteral && !reader.isAtEnd()) {
            growSize(1);
            literals.add(createLiteral(reader.readCharacter()));
        }
        RegexNode root = options.isLiteral ? new Sequence(literals) : parseAlternation();
        checkSyntax(reader.isAtEnd(), "parentheses () not balanced");
        return root;
    }

    private RegexNode parseAlternation() {
        List<RegexNode> branches = new ArrayList<>();
        do {
            List<RegexNode> items = new ArrayList<>();
            for (skipComments(); !reader.isAtEnd() && "|)".indexOf(reader.peekCharacter(0)) < 0; skipComments()) {
                items.add(parseItem());
            }
            removeLastSingleRepeat(items);
            branches.add(new Sequence(items));
            growSize(items.isEmpty() ? 1 : 0);
        } while (reader.acceptText("|"));
        return branches.size() == 1 ? branches.getFirst() : new Alternation(branches);
    }

    /** At the end of a branch, PostgreSQL 15 ignores {1,1} and {1,1}? on groups that have no preference themselves. */
    private static void removeLastSingleRepeat(List<RegexNode> items) {
        if (!items.isEmpty()
                && items.getLast() instanceof Repeat(RegexNode body, int minCount, int maxCount, Preference _)
                && minCount == 1
                && maxCount == 1
                && body.containsGroup()
                && body.getPreference() == Preference.NONE) {
            items.set(items.size() - 1, body);
        }
    }

    private RegexNode parseItem() {
        long startSize = expandedSize;
        growSize(1);
        RegexNode constraint = parseConstraint();
        if (constraint != null) {
            return constraint;
        }
        RegexNode atom = parseAtom();
        skipComments();
        if (!isAtQuantifier()) {
            return atom;
        }
        Repeat repeat = parseQuantifier(atom);
        int copyCount = repeat.maxCount() == RegexNode.UNBOUNDED ? repeat.minCount() : repeat.maxCount();
        growSize((expandedSize - startSize) * Math.max(0, copyCount - 1));
        return repeat.maxCount() == 0 ? new Sequence(List.of()) : repeat;
    }

    private @Nullable RegexNode parseConstraint() {
        if (reader.acceptText("^")) {
            return options.anchorsAtNewline ? Boundary.LINE_START : Boundary.TEXT_START;
        }
        if (reader.acceptText("$")) {
            return options.anchorsAtNewline ? Boundary.LINE_END : Boundary.TEXT_END;
        }
        for (Map.Entry<String, Boundary> entry : BOUNDARIES.entrySet()) {
            if (reader.acceptText(entry.getKey())) {
                return entry.getValue();
            }
        }
        for (String opening : List.of("(?=", "(?!", "(?<=", "(?<!")) {
            if (reader.acceptText(opening)) {
                lookaroundDepth++;
                RegexNode body = parseParenthesized();
                lookaroundDepth--;
                checkSyntax(lookarounds.size() < MAX_LOOKAROUND_COUNT, "regular expression is too complex");
                lookarounds.add(
                        new Lookaround(lookarounds.size(), body, !opening.contains("<"), opening.endsWith("!")));
                return lookarounds.getLast();
            }
        }
        return null;
    }

    private RegexNode parseAtom() {
        checkSyntax(!isAtQuantifier(), "quantifier operand invalid");
        if (reader.acceptText("(")) {
            if (reader.acceptText("?:") || lookaroundDepth > 0) {
                return parseParenthesized();
            }
            return new Group(++groupCount, parseParenthesized());
        }
        if (reader.acceptText(".")) {
            return new Characters(reader.excludeNewline(_ -> true));
        }
        IntPredicate test = reader.acceptText("[") ? reader.readBrackets() : reader.readClassEscape();
        return test != null ? new Characters(test) : createLiteral(reader.readLiteral(groupCount));
    }

    private RegexNode parseParenthesized() {
        checkSyntax(++depth <= MAX_DEPTH, "regular expression is too complex");
        RegexNode body = parseAlternation();
        checkSyntax(reader.acceptText(")"), "parentheses () not balanced");
        depth--;
        return body;
    }

    private boolean isAtQuantifier() {
        char next = reader.peekCharacter(0);
        return next == '*'
                || next == '+'
                || next == '?'
                || (next == '{' && NumberText.isDigit(reader.peekCharacter(1)));
    }

    private Repeat parseQuantifier(RegexNode atom) {
        int symbol = reader.readCharacter();
        int minCount = symbol == '+' ? 1 : 0;
        int maxCount = symbol == '?' ? 1 : RegexNode.UNBOUNDED;
        boolean hasPreference = true;
        if (symbol == '{') {
            minCount = readCount();
            hasPreference = reader.acceptText(",");
            reader.skipIgnoredText();
            if (!hasPreference) {
                maxCount = minCount;
            } else if (NumberText.isDigit(reader.peekCharacter(0))) {
                maxCount = readCount();
            }
            checkSyntax(minCount <= maxCount && reader.acceptText("}"), "invalid repetition count(s)");
        }
        Preference preference = reader.acceptText("?") ? Preference.SHORTEST : Preference.LONGEST;
        return new Repeat(atom, minCount, maxCount, hasPreference ? preference : Preference.NONE);
    }

    private int readCount() {
        int count = reader.readNumber(10, 1, Integer.MAX_VALUE);
        checkSyntax(count <= MAX_REPEAT_COUNT, "invalid repetition count(s)");
        reader.skipIgnoredText();
        return count;
    }

    private void skipComments() {
        for (reader.skipIgnoredText(); reader.acceptText("(?#"); reader.skipIgnoredText()) {
            reader.readUntil(")");
        }
    }

    private RegexNode createLiteral(int character) {
        return new Characters(reader.createRange(character, character));
    }

    private void growSize(long atomCount) {
        expandedSize += atomCount;
        checkSyntax(expandedSize <= MAX_EXPANDED_SIZE, "regular expression is too complex");
    }
}
