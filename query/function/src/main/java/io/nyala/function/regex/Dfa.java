package io.nyala.function.regex;

import static io.nyala.function.regex.TransitionTable.DEAD;
import static io.nyala.function.regex.TransitionTable.FLAGS;
import static io.nyala.function.regex.TransitionTable.MATCH;
import static io.nyala.function.regex.TransitionTable.UNKNOWN;
import static java.util.Objects.requireNonNull;

import io.nyala.function.EvaluationBudget;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the matches of a node that begin at one position, reading the subject forward or backward. Each character costs
 * one table lookup, or at worst one step of the Nfa.
 */
final class Dfa {
    static final int NO_MATCH = -1;

    /** A table that outgrows its equal share of this is replaced by an empty one. */
    private static final int MAX_PATTERN_BYTES = 4 << 20;

    private static final int MAX_TABLE_COUNT = 64;

    /** Scans pause at multiples of this many bytes, a power of two, to check their limits. */
    private static final int CHECKPOINT_DISTANCE = 256;

    private static final int MAX_CHECKPOINT_COUNT = 1 << 18;

    private enum Mode {
        FIRST,
        LAST,
        ALL
    }

    private final RegexNode node;
    private final boolean isReversed;
    private final Subject subject;
    private @Nullable TransitionTable table;
    private long chargedBytes;

    /** The position and state at each checkpoint that findLongest has passed since forgetScans. */
    private @Nullable LongOpenHashSet checkpoints;

    Dfa(RegexNode node, boolean isReversed, Subject subject) {
        this.node = node;
        this.isReversed = isReversed;
        this.subject = subject;
    }

    /** Returns the nearest end of a match from from up to limit, among allowedEnds unless that is null, or NO_MATCH. */
    int findShortest(int from, int limit, @Nullable BitSet allowedEnds) {
        return scanText(from, limit, Mode.FIRST, allowedEnds);
    }

    /**
     * Like findShortest, for the farthest end. Between calls of forgetScans, all calls have the same limit and allowedEnds
     * and start no earlier than the previous result. A scan then stops where an earlier one went on in vain from the same
     * state, which makes a series of scans linear in total.
     */
    int findLongest(int from, int limit, @Nullable BitSet allowedEnds) {
        return scanText(from, limit, Mode.LAST, allowedEnds);
    }

    void forgetScans() {
        checkpoints = null;
    }

    /** Replaces the contents of ends by the ends of all matches, as offsets from the start of the subject. */
    void markEnds(int from, int limit, BitSet ends) {
        ends.clear();
        scanText(from, limit, Mode.ALL, ends);
    }

    /** Frees the table, which the next scan builds again. */
    void releaseTable() {
        table = null;
        chargeTable(0);
    }

    private int scanText(int from, int limit, Mode mode, @Nullable BitSet ends) {
        TransitionTable automaton = table != null ? table : createTable();
        byte[] data = subject.data;
        int direction = isReversed ? -1 : 1;
        int byteOffset = isReversed ? -1 : 0;
        boolean hasLookarounds = !subject.lookaroundOffsets.isEmpty();
        int state = automaton.getStartState(subject.getCharacter(from, !isReversed));
        int[] transitions = automaton.getAsciiTransitions();
        boolean skipsMatches = mode == Mode.LAST && ends == null;
        int matchEnd = NO_MATCH;
        int position = from;
        int pause = findPause(position, limit);
        while (true) {
            int transition = UNKNOWN;
            for (int character;
                    position != pause && !hasLookarounds && (character = data[position + byteOffset]) >= 0;
                    position += direction) {
                int candidate = transitions[state + character];
                if (candidate == state || (candidate == (state | MATCH) && skipsMatches)) {
                    position = findLastRepetition(transitions, state, candidate, position, pause);
                    matchEnd = candidate == state ? matchEnd : position;
                } else if ((candidate & FLAGS) == 0) {
                    state = candidate;
                } else {
                    transition = candidate;
                    break;
                }
            }
            int nextPosition = position + direction;
            if (transition == UNKNOWN) {
                nextPosition = subject.skipCharacter(position, isReversed);
                if ((pause - nextPosition) * direction < 0 && position != limit) {
                    if (!passCheckpoint(position, state, mode)) {
                        return matchEnd;
                    }
                    pause = findPause(nextPosition, limit);
                }
                transition = findTransition(state, position);
                transitions = requireNonNull(table).getAsciiTransitions();
            }
            if ((transition & MATCH) != 0 && ends != null && mode == Mode.ALL) {
                ends.set(position - subject.start);
            } else if ((transition & MATCH) != 0 && (ends == null || ends.get(position - subject.start))) {
                matchEnd = position;
                if (mode == Mode.FIRST) {
                    return matchEnd;
                }
            }
            if ((transition & DEAD) != 0 || (limit - nextPosition) * direction < 0) {
                return matchEnd;
            }
            state = transition & ~FLAGS;
            position = nextPosition;
        }
    }

    /**
     * Returns the last of the consecutive positions from first at which state has loopTransition. No lookup depends on the
     * previous one, so they overlap.
     */
    private int findLastRepetition(int[] transitions, int state, int loopTransition, int first, int pause) {
        byte[] data = subject.data;
        int direction = isReversed ? -1 : 1;
        int byteOffset = isReversed ? -1 : 0;
        int index = first + direction + byteOffset;
        while (index != pause + byteOffset && data[index] >= 0 && transitions[state + data[index]] == loopTransition) {
            index += direction;
        }
        return index - byteOffset - direction;
    }

    /** Returns the transition on the character at position. It may lead into a new table, which replaces a full one. */
    private int findTransition(int state, int position) {
        TransitionTable automaton = requireNonNull(table);
        int source = state;
        long tableBytes = automaton.getRetainedBytes();
        if (tableBytes != chargedBytes) {
            chargeTable(tableBytes);
            if (tableBytes * subject.tableOwners.size() > MAX_PATTERN_BYTES) {
                TransitionTable fullTable = automaton;
                automaton = replaceTable(fullTable.getNfa());
                source = automaton.importState(fullTable, state);
            }
        }
        return automaton.getTransition(
                source, subject.getCharacter(position, isReversed), subject.getLookaroundMask(position));
    }

    private void chargeTable(long tableBytes) {
        long deltaBytes = tableBytes - chargedBytes;
        chargedBytes = tableBytes;
        EvaluationBudget.changeCacheBytes(deltaBytes);
    }

    /** Returns the next checkpoint after position, or limit if that is nearer. */
    private int findPause(int position, int limit) {
        int offset = position - subject.start;
        return isReversed
                ? Math.max(limit, subject.start + ((offset - 1) & -CHECKPOINT_DISTANCE))
                : Math.min(limit, subject.start + (offset | (CHECKPOINT_DISTANCE - 1)) + 1);
    }

    /** Returns false if the scan can find no further match. */
    private boolean passCheckpoint(int position, int state, Mode mode) {
        EvaluationBudget.checkCancellation();
        if (mode != Mode.LAST) {
            return true;
        }
        if (checkpoints == null || checkpoints.size() > MAX_CHECKPOINT_COUNT) {
            checkpoints = new LongOpenHashSet();
        }
        return checkpoints.add((long) position << Integer.SIZE | state);
    }

    /** The automata of one pattern share a bounded number of tables. */
    private TransitionTable createTable() {
        List<Dfa> owners = subject.tableOwners;
        if (owners.size() == MAX_TABLE_COUNT) {
            owners.removeLast().releaseTable();
        }
        owners.add(this);
        EvaluationBudget.checkCancellation();
        return replaceTable(new Nfa(node, isReversed));
    }

    private TransitionTable replaceTable(Nfa nfa) {
        forgetScans();
        table = new TransitionTable(nfa);
        return table;
    }
}
