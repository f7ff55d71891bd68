package io.nyala.function.regex;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.regex.RegexNode.Boundary;
import io.nyala.function.regex.RegexNode.Characters;
import io.nyala.function.regex.RegexNode.Lookaround;
import io.nyala.function.regex.RegexNode.Preference;
import io.nyala.function.regex.RegexNode.Repeat;
import io.nyala.function.regex.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Matches one of PostgreSQL's regular expressions against UTF-8 texts, in time linear in the text. The earliest match
 * wins, and among those the longest, or the shortest if the first quantifier is lazy. Positions are indexes in the
 * text's array. Confined to one thread at a time.
 */
public final class RegexMatcher {
    private static final RegexNode ANY_TEXT =
            new Repeat(new Characters(_ -> true), 0, RegexNode.UNBOUNDED, Preference.NONE);

    private final Subject subject = new Subject();
    private final RegexNode root;
    private final List<Lookaround> lookarounds;
    private final List<Dfa> lookaroundSearches = new ArrayList<>();
    private final boolean isStartAnchored;
    private final boolean isEndAnchored;
    private final boolean prefersShortest;
    private final Dfa anchoredMatch;
    private final Dfa forwardSearch;
    private final Dfa backwardSearch;
    private final int[] bounds;

    /** The offsets at which some match starts, once hasStarts is true. */
    private final BitSet matchStarts = new BitSet();

    private boolean hasStarts;
    private @Nullable GroupFinder groupFinder;
    private boolean hasGroups;

    /** flags holds option letters other than g. */
    public RegexMatcher(String pattern, String flags) {
        RegexParser.ParsedRegex regex = RegexParser.parsePattern(pattern, flags);
        root = regex.root();
        lookarounds = regex.lookarounds();
        for (Lookaround lookaround : lookarounds) {
            lookaroundSearches.add(createSearch(lookaround.body(), lookaround.isAhead()));
        }
        isStartAnchored = root.isAnchoredAt(Boundary.TEXT_START);
        isEndAnchored = root.isAnchoredAt(Boundary.TEXT_END);
        prefersShortest = root.getPreference() == Preference.SHORTEST;
        anchoredMatch = new Dfa(root, false, subject);
        forwardSearch = createSearch(root, false);
        backwardSearch = createSearch(root, true);
        bounds = new int[2 * regex.groupCount() + 2];
    }

    public void setText(byte[] data, int start, int end) {
        subject.data = data;
        subject.start = start;
        subject.end = end;
        hasStarts = false;
        anchoredMatch.forgetScans();
        if (!lookarounds.isEmpty()) {
            evaluateLookarounds();
        }
    }

    /** Whether the text has a match. Sets no groups. */
    public boolean containsMatch() {
        int position = isEndAnchored && !isStartAnchored
                ? backwardSearch.findShortest(subject.end, subject.start, null)
                : forwardSearch.findShortest(subject.start, subject.end, null);
        return position != Dfa.NO_MATCH;
    }

    /** Finds the first match that starts at or after position, which must not precede the end of the previous match. */
    public boolean findMatch(int position) {
        int start = isStartAnchored ? subject.start : findStart(position);
        if (start < position) {
            return false;
        }
        bounds[0] = start;
        bounds[1] = subject.end;
        // Once a caller has read groups, one scan usually finds both the match and its groups.
        hasGroups = isEndAnchored && groupFinder != null && groupFinder.tryFindGroups();
        if (hasGroups) {
            return true;
        }
        bounds[1] = prefersShortest
                ? anchoredMatch.findShortest(start, subject.end, null)
                : anchoredMatch.findLongest(start, subject.end, null);

        return bounds[1] != Dfa.NO_MATCH;
    }

    /** Finds the match after the current one. After an empty match, the search moves on by one character. */
    public boolean findNextMatch() {
        return findMatch(bounds[0] < bounds[1] ? bounds[1] : subject.skipCharacter(bounds[1], false));
    }

    /** Frees the automata, and returns their memory to the budget of the evaluation. */
    void releaseTables() {
        subject.tableOwners.forEach(Dfa::releaseTable);
        subject.tableOwners.clear();
    }

    public int getGroupCount() {
        return bounds.length / 2 - 1;
    }

    /** Returns the start of a group of the current match, which is group 0, or -1 if the group takes no part in it. */
    public int getStart(int group) {
        return getBound(2 * group);
    }

    public int getEnd(int group) {
        return getBound(2 * group + 1);
    }

    private int getBound(int index) {
        if (index >= 2 && !hasGroups) {
            groupFinder = groupFinder == null ? new GroupFinder(root, subject, bounds) : groupFinder;
            groupFinder.findGroups();
            hasGroups = true;
        }
        return bounds[index];
    }

    private int findStart(int position) {
        if (!hasStarts) {
            backwardSearch.markEnds(subject.end, subject.start, matchStarts);
            hasStarts = true;
        }
        int offset = matchStarts.nextSetBit(position - subject.start);
        return offset < 0 ? Dfa.NO_MATCH : subject.start + offset;
    }

    /** One scan per lookaround finds all positions at which it holds. */
    private void evaluateLookarounds() {
        int length = subject.end - subject.start;
        EvaluationBudget.reserveScratchBytes((long) lookarounds.size() * length / 4);
        subject.lookaroundOffsets.clear();
        for (Lookaround lookaround : lookarounds) {
            BitSet offsets = new BitSet();
            lookaroundSearches
                    .get(lookaround.index())
                    .markEnds(
                            lookaround.isAhead() ? subject.end : subject.start,
                            lookaround.isAhead() ? subject.start : subject.end,
                            offsets);
            if (lookaround.isNegated()) {
                offsets.flip(0, length + 1);
            }
            subject.lookaroundOffsets.add(offsets);
        }
    }

    /** Returns an automaton that skips any text before it matches node. */
    private Dfa createSearch(RegexNode node, boolean isReversed) {
        if (node.isAnchoredAt(isReversed ? Boundary.TEXT_END : Boundary.TEXT_START)) {
            return new Dfa(node, isReversed, subject);
        }
        return new Dfa(
                new Sequence(isReversed ? List.of(node, ANY_TEXT) : List.of(ANY_TEXT, node)), isReversed, subject);
    }
}
