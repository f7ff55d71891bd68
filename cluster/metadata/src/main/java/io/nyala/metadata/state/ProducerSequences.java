package io.nyala.metadata.state;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.editing.MutableState;
import java.util.OptionalLong;
import java.util.Set;

/** Stores the last committed sequence number of each producer. Each role has its own producer ids. */
public final class ProducerSequences {
    private static final int MAX_PRODUCERS_PER_ROLE = 10_000;

    private ProducerSequences() {}

    public static OptionalLong findSequence(MetadataSnapshot snapshot, int roleId, String producerId) {
        Long sequence = ((MetadataState) snapshot).content.producerSequences.get(getKey(roleId, producerId));
        return sequence == null ? OptionalLong.empty() : OptionalLong.of(sequence);
    }

    public static boolean isRepeated(MetadataSnapshot snapshot, Change.RecordSequence change) {
        return findSequence(snapshot, change.roleId(), change.producerId()).orElse(-1) >= change.sequence();
    }

    /** A gap is refused, since a later retry of the missing transaction would be skipped. */
    static void recordSequence(MutableState state, Change.RecordSequence change) {
        String key = getKey(change.roleId(), change.producerId());
        Long lastSequence = state.producerSequences.get(key);
        if (lastSequence != null && change.sequence() != lastSequence + 1) {
            throw new NyalaException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "producer_sequence is %d, but the next one of producer \"%s\" is %d"
                                    .formatted(change.sequence(), change.producerId(), lastSequence + 1))
                    .withHint("Nothing was changed. Send the missing transactions first.");
        } else if (lastSequence == null && listKeys(state, change.roleId()).size() >= MAX_PRODUCERS_PER_ROLE) {
            throw new NyalaException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "a role can have at most " + MAX_PRODUCERS_PER_ROLE + " producers")
                    .withHint("Keep a producer's id across its restarts, and resume after producer_sequence(id).");
        }
        state.producerSequences = state.producerSequences.plus(key, change.sequence());
    }

    static void removeRole(MutableState state, int roleId) {
        state.producerSequences = state.producerSequences.minusAll(listKeys(state, roleId));
    }

    private static Set<String> listKeys(MutableState state, int roleId) {
        return state.producerSequences.subMap(getKey(roleId, ""), roleId + ";").keySet();
    }

    private static String getKey(int roleId, String producerId) {
        return roleId + ":" + producerId;
    }
}
