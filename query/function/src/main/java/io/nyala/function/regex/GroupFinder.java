package io.nyala.function.regex;

import io.nyala.function.regex.RegexNode.Alternation;
import io.nyala.function.regex.RegexNode.Group;
import io.nyala.function.regex.RegexNode.Preference;
import io.nyala.function.regex.RegexNode.Repeat;
import io.nyala.function.regex.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Assigns the capturing groups within a match by PostgreSQL's rules: from left to right, each part takes its preferred
 * length among those that let the remaining parts match. One forward scan usually confirms the preferred lengths. Otherwise a
 * backward scan finds where the remaining parts can start, so no choice is ever undone.
 */
final class GroupFinder {
    /** Assigns the groups of one node, which is known to match the range. */
    interface Assignment {
        void assignGroups(int start, int end);

        /** Like assignGroups, for a range that need not match. False means only that no match was found in one scan. */
        default boolean tryAssignGroups(int start, int end) {
            return false;
        }
    }

    private final Subject subject;
    private final int[] bounds;
    private final Assignment root;
    private final BitSet allowedEnds = new BitSet();

    /** bounds receives the start of group n at 2n and its end at 2n + 1. */
    GroupFinder(RegexNode node, Subject subject, int[] bounds) {
        this.subject = subject;
        this.bounds = bounds;
        root = compileNode(node);
    }

    /** Reads the match from group 0. Groups that take no part in it get -1. */
    void findGroups() {
        Arrays.fill(bounds, 2, bounds.length, -1);
        root.assignGroups(bounds[0], bounds[1]);
    }

    /** Like findGroups, where group 0 is only a guess. Returns false if one scan has not confirmed it. */
    boolean tryFindGroups() {
        Arrays.fill(bounds, 2, bounds.length, -1);
        return root.tryAssignGroups(bounds[0], bounds[1]);
    }

    private Assignment compileNode(RegexNode node) {
        if (!node.containsGroup()) {
            return (_, _) -> {};
        }
        return switch (node) {
            case Group(int number, RegexNode body) -> {
                Assignment inner = compileNode(body);
                yield (start, end) -> {
                    bounds[2 * number] = start;
                    bounds[2 * number + 1] = end;
                    inner.assignGroups(start, end);
                };
            }
            case Alternation(List<RegexNode> branches) -> compileAlternation(branches);
            case Repeat repeat when repeat.minCount() == 0 -> compileIteration(repeat);
            case Repeat repeat ->
                compileParts(
                        List.of(
                                new Repeat(
                                        repeat.body(),
                                        repeat.minCount() - 1,
                                        decrementCount(repeat.maxCount()),
                                        repeat.getPreference()),
                                repeat.body()),
                        1);
            default -> compileParts(mergePlainItems(node.getChildren()), 0);
        };
    }

    /** The first branch that matches the whole range wins. */
    private Assignment compileAlternation(List<RegexNode> branches) {
        List<Dfa> automata =
                branches.stream().map(branch -> new Dfa(branch, false, subject)).toList();
        List<Assignment> assignments = branches.stream().map(this::compileNode).toList();
        return (start, end) -> {
            int index = 0;
            while (index < branches.size() - 1 && !matchesRange(automata.get(index), start, end)) {
                index++;
            }
            assignments.get(index).assignGroups(start, end);
        };
    }

    /** Divides a range among consecutive parts. The groups in the first skippedCount parts stay unassigned. */
    private Assignment compileParts(List<RegexNode> parts, int skippedCount) {
        int partCount = parts.size();
        while (!parts.get(partCount - 1).containsGroup()) {
            partCount--;
        }
        Split[] splits = new Split[partCount];
        Assignment[] assignments = new Assignment[partCount];
        for (int index = 0; index < partCount; index++) {
            splits[index] = new Split(parts.get(index), new Sequence(parts.subList(index + 1, parts.size())));
            assignments[index] = index < skippedCount ? (_, _) -> {} : compileNode(parts.get(index));
        }
        int[] preferredEnds = new int[Math.min(partCount, parts.size() - 1)];
        Dfa remainder = new Dfa(new Sequence(parts.subList(preferredEnds.length, parts.size())), false, subject);
        return new Assignment() {
            @Override
            public void assignGroups(int start, int end) {
                if (!tryAssignGroups(start, end)) {
                    assignParts(start, end, false);
                }
            }

            @Override
            public boolean tryAssignGroups(int start, int end) {
                boolean isMatch = findPreferredEnds(splits, remainder, start, end, preferredEnds);
                if (isMatch) {
                    assignParts(start, end, true);
                }
                return isMatch;
            }

            private void assignParts(int start, int end, boolean hasPreferredEnds) {
                int partStart = start;
                for (int index = 0; index < splits.length; index++) {
                    int partEnd = index == parts.size() - 1
                            ? end
                            : hasPreferredEnds ? preferredEnds[index] : splits[index].findBoundary(partStart, end);
                    assignments[index].assignGroups(partStart, partEnd);
                    partStart = partEnd;
                }
            }
        };
    }

    /** Gives each part its preferred length regardless of the later ones, and returns whether remainder then matches. */
    private static boolean findPreferredEnds(Split[] splits, Dfa remainder, int start, int end, int[] partEnds) {
        int position = start;
        for (int index = 0; index < partEnds.length && position != Dfa.NO_MATCH; index++) {
            Dfa head = splits[index].head;
            head.forgetScans();
            position = splits[index].prefersShortest
                    ? head.findShortest(position, end, null)
                    : head.findLongest(position, end, null);
            partEnds[index] = position;
        }
        return position != Dfa.NO_MATCH && matchesRange(remainder, position, end);
    }

    /** Divides a range into iterations that are not empty. Only the last one assigns groups. */
    private Assignment compileIteration(Repeat repeat) {
        RegexNode body = repeat.body();
        Assignment inner = compileNode(body);
        boolean isBounded = repeat.maxCount() != RegexNode.UNBOUNDED;
        Split[] splits = new Split[isBounded ? repeat.maxCount() : 1];
        Arrays.setAll(
                splits,
                index -> new Split(
                        body,
                        new Repeat(
                                body,
                                0,
                                isBounded ? repeat.maxCount() - index - 1 : RegexNode.UNBOUNDED,
                                Preference.NONE)));
        Split first = splits[0];
        return (start, end) -> {
            if (start == end && (first.prefersShortest || !matchesRange(first.head, start, end))) {
                return;
            }
            int lastStart = start;
            for (int index = 0, position = start; position < end && repeat.maxCount() > 1; index++) {
                Split split = splits[isBounded ? index : 0];
                if (isBounded || index == 0) {
                    split.markTailStarts(position, end);
                }
                lastStart = position;
                allowedEnds.clear(position - subject.start);
                position = split.findHeadEnd(position, end);
            }
            inner.assignGroups(lastStart, end);
        };
    }

    /** Consecutive items without groups and without conflicting preferences count as one part. */
    private static List<RegexNode> mergePlainItems(List<RegexNode> items) {
        List<RegexNode> parts = new ArrayList<>();
        int runStart = 0;
        boolean hasLongest = false;
        boolean hasShortest = false;
        for (int index = 0; index <= items.size(); index++) {
            RegexNode item = index < items.size() ? items.get(index) : null;
            hasLongest |= item != null && item.containsPreference(Preference.LONGEST);
            hasShortest |= item != null && item.containsPreference(Preference.SHORTEST);
            if (item == null || item.containsGroup() || (hasLongest && hasShortest)) {
                if (index > runStart) {
                    parts.add(new Sequence(items.subList(runStart, index)));
                }
                if (item != null) {
                    parts.add(item);
                }
                runStart = index + 1;
                hasLongest = false;
                hasShortest = false;
            }
        }
        return parts;
    }

    private static int decrementCount(int count) {
        return count == RegexNode.UNBOUNDED ? count : count - 1;
    }

    private static boolean matchesRange(Dfa automaton, int start, int end) {
        automaton.forgetScans();
        return automaton.findLongest(start, end, null) == end;
    }

    /** Finds the boundary between two nodes that match a range together. */
    private final class Split {
        private final Dfa head;
        private final Dfa reversedTail;
        private final boolean prefersShortest;

        Split(RegexNode headNode, RegexNode tailNode) {
            head = new Dfa(headNode, false, subject);
            reversedTail = new Dfa(tailNode, true, subject);
            prefersShortest = headNode.getPreference() == Preference.SHORTEST;
        }

        int findBoundary(int start, int end) {
            markTailStarts(start, end);
            return findHeadEnd(start, end);
        }

        void markTailStarts(int start, int end) {
            reversedTail.markEnds(end, start, allowedEnds);
            head.forgetScans();
        }

        int findHeadEnd(int start, int end) {
            return prefersShortest
                    ? head.findShortest(start, end, allowedEnds)
                    : head.findLongest(start, end, allowedEnds);
        }
    }
}
