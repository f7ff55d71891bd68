package io.nyala.function.regex;

import io.nyala.function.EvaluationBudget;
import io.nyala.function.regex.Nfa.Neighbor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a deterministic automaton that texts have visited so far. A state is the offset of its row in the table,
 * and a transition is the next state plus the flags MATCH and DEAD.
 */
final class TransitionTable {
    /** A match ends before the character. */
    static final int MATCH = 1;

    /** No later match is possible. */
    static final int DEAD = 2;

    static final int FLAGS = MATCH | DEAD;

    /** Has both flags, so that one test finds every transition that needs attention. */
    static final int UNKNOWN = -1;

    /** The ASCII characters, the end of the text, and padding that keeps the flag bits of a state zero. */
    private static final int ROW_LENGTH = 132;

    private static final int END_COLUMN = 128;
    private static final int BYTES_PER_ENTRY = 32;

    private record State(IntArrayList nfaStates, Neighbor previous) {
        // The generated methods are slow before they are compiled.
        @Override
        public int hashCode() {
            return 31 * nfaStates.hashCode() + previous.ordinal();
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof State state && previous == state.previous && nfaStates.equals(state.nfaStates);
        }
    }

    private final Nfa nfa;
    private final List<State> states = new ArrayList<>();
    private final Map<State, Integer> offsetsByState = new HashMap<>();

    /** The start state after each ASCII character, and after none. */
    private final int[] startStates = new int[ROW_LENGTH];

    /** The transitions on other characters, and those where a lookaround holds. */
    private final Long2IntOpenHashMap sparseTransitions = new Long2IntOpenHashMap(0);

    private int[] transitions = new int[0];
    private long stateBytes;

    TransitionTable(Nfa nfa) {
        this.nfa = nfa;
        Arrays.fill(startStates, UNKNOWN);
        sparseTransitions.defaultReturnValue(UNKNOWN);
    }

    /** Returns the transitions on ASCII characters, at state + character. getTransition may replace the array. */
    int[] getAsciiTransitions() {
        return transitions;
    }

    long getRetainedBytes() {
        return 4L * transitions.length + stateBytes + (long) BYTES_PER_ENTRY * sparseTransitions.size();
    }

    int getStartState(int previousCharacter) {
        int column = previousCharacter == Subject.NO_CHARACTER ? END_COLUMN : previousCharacter;
        if (previousCharacter >= END_COLUMN) {
            column = Neighbor.classifyCharacter(previousCharacter) == Neighbor.WORD ? 'a' : ' ';
        }
        if (startStates[column] == UNKNOWN) {
            startStates[column] =
                    findState(IntArrayList.of(nfa.getStartState()), Neighbor.classifyCharacter(previousCharacter));
        }
        return startStates[column];
    }

    int getTransition(int state, int character, int lookaroundMask) {
        if (character < END_COLUMN && lookaroundMask == 0) {
            int index = state + (character == Subject.NO_CHARACTER ? END_COLUMN : character);
            if (transitions[index] == UNKNOWN) {
                int transition = computeTransition(state, character, 0);
                transitions[index] = transition;
            }
            return transitions[index];
        }
        long key = (long) state << 40 | (long) lookaroundMask << 24 | (character + 1);
        int transition = sparseTransitions.get(key);
        if (transition == UNKNOWN) {
            transition = computeTransition(state, character, lookaroundMask);
            sparseTransitions.put(key, transition);
        }
        return transition;
    }

    /** Returns the state of this table that equals state of source, which has the same Nfa. */
    int importState(TransitionTable source, int state) {
        State original = source.states.get(state / ROW_LENGTH);
        return findState(original.nfaStates, original.previous);
    }

    Nfa getNfa() {
        return nfa;
    }

    private int computeTransition(int state, int character, int lookaroundMask) {
        EvaluationBudget.checkCancellation(nfa.getStateCount());
        State source = states.get(state / ROW_LENGTH);
        Nfa.Step step = nfa.readCharacter(source.nfaStates, source.previous, character, lookaroundMask);
        int target = step.states().isEmpty() ? DEAD : findState(step.states(), Neighbor.classifyCharacter(character));
        return target | (step.followsMatch() ? MATCH : 0);
    }

    private int findState(IntArrayList nfaStates, Neighbor previous) {
        State state = new State(nfaStates, nfa.hasBoundary() ? previous : Neighbor.OTHER);
        int newOffset = states.size() * ROW_LENGTH;
        Integer offset = offsetsByState.putIfAbsent(state, newOffset);
        if (offset != null) {
            return offset;
        }
        states.add(state);
        stateBytes += 3L * BYTES_PER_ENTRY + 4L * nfaStates.size();
        if (newOffset == transitions.length) {
            transitions = Arrays.copyOf(transitions, 2 * newOffset + ROW_LENGTH);
            Arrays.fill(transitions, newOffset, transitions.length, UNKNOWN);
        }
        return newOffset;
    }
}
