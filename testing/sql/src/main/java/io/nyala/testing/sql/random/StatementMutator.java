package io.nyala.testing.sql.random;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Derives statements from a corpus by seeded edits of tokens and characters. Most results are invalid SQL. */
public final class StatementMutator {
    private static final Pattern TOKEN = Pattern.compile("'[^']*'|[\\w$]+(\\.\\w+)?|::|[<>=!|]+|\\S");
    private static final List<String> UNUSUAL_TOKENS = List.of(
            "'",
            "\"",
            "$$",
            "/*",
            "--",
            "E'\\",
            "U&'\\D800'",
            "$1",
            "$99999999999999999999",
            "1e999999999",
            "-9223372036854775808",
            "99999999999999999999999999999999999999999",
            "\u0000",
            "\uD83D",
            "😀",
            ".*",
            "[",
            "NULL",
            "''",
            "()",
            "0");

    private final List<List<String>> corpus;

    public StatementMutator(List<String> statements) {
        corpus = statements.stream()
                .map(sql -> TOKEN.matcher(sql).results().map(MatchResult::group).toList())
                .toList();
    }

    public String generateStatement(long seed) {
        Choices choices = new Choices(seed);
        List<String> tokens = new ArrayList<>(choices.chooseFrom(corpus));
        do {
            mutateTokens(choices, tokens);
        } while (!tokens.isEmpty() && choices.chooseWithPercent(35));
        return String.join(" ", tokens);
    }

    private void mutateTokens(Choices choices, List<String> tokens) {
        int index = choices.chooseBelow(tokens.size());
        List<String> donor = choices.chooseWithPercent(30) ? List.copyOf(tokens) : choices.chooseFrom(corpus);
        int donorIndex = choices.chooseBelow(donor.size());
        switch (choices.chooseBelow(10)) {
            case 0 -> getTerm(tokens, index).clear();
            case 1 ->
                tokens.addAll(
                        index,
                        donor.subList(donorIndex, Math.min(donor.size(), donorIndex + 1 + choices.chooseBelow(4))));
            case 2 -> tokens.set(index, choices.chooseFrom(UNUSUAL_TOKENS));
            case 3 -> {
                tokens.subList(index, tokens.size()).clear();
                int matchIndex = index == 0 ? 0 : donor.indexOf(tokens.getLast()) + 1;
                tokens.addAll(donor.subList(matchIndex, donor.size()));
            }
            default -> {
                List<String> term = getTerm(tokens, index);
                term.clear();
                term.addAll(getTerm(donor, donorIndex));
            }
        }
    }

    /** Returns a view of the token at startIndex, with the parenthesized group that it opens or precedes. */
    private static List<String> getTerm(List<String> tokens, int startIndex) {
        int endIndex = startIndex;
        int depth = 0;
        do {
            String token = tokens.get(endIndex++);
            depth += token.equals("(") ? 1 : token.equals(")") ? -1 : 0;
        } while (endIndex < tokens.size()
                && (depth > 0
                        || (endIndex == startIndex + 1 && tokens.get(endIndex).equals("("))));
        return tokens.subList(startIndex, endIndex);
    }
}
