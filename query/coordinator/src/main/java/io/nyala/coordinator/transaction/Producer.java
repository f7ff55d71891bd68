package io.nyala.coordinator.transaction;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.state.ProducerSequences;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import java.util.Optional;

/** A session's settings producer_id and producer_sequence. */
public record Producer(SessionSettings settings, int sessionRoleId) {
    private static final int MAX_ID_LENGTH = 128;
    private static final long NO_SEQUENCE = -1;

    /** Whether the commit of the current transaction will be skipped. */
    public boolean isRepeated(MetadataSnapshot snapshot) {
        return findRecord()
                .filter(record -> record.sequence() != NO_SEQUENCE && ProducerSequences.isRepeated(snapshot, record))
                .isPresent();
    }

    /** Returns the change with which a transaction that writes records its number. Throws if the settings are incomplete. */
    public Optional<Change.RecordSequence> createRecord(MetadataSnapshot snapshot) {
        Optional<Change.RecordSequence> result = findRecord();
        result.ifPresent(record -> {
            snapshot.checkFeature(Feature.STREAMING_APPENDS, "producer_id");
            if (record.producerId().isEmpty() || record.sequence() == NO_SEQUENCE) {
                throw new NyalaException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "a write needs both producer_id and producer_sequence, or neither")
                        .withHint("Nothing was changed. Set producer_sequence for each transaction.");
            } else if (record.producerId().length() > MAX_ID_LENGTH) {
                throw new NyalaException(
                        SqlState.INVALID_PARAMETER_VALUE, "producer_id has more than " + MAX_ID_LENGTH + " characters");
            }
        });
        return result;
    }

    /** Call after a commit. A client that forgot to set the next number would otherwise have its writes skipped. */
    public void resetSequence() {
        if (settings.getInteger(Setting.PRODUCER_SEQUENCE) != NO_SEQUENCE) {
            settings.setValue(Setting.PRODUCER_SEQUENCE, Long.toString(NO_SEQUENCE), false);
        }
    }

    private Optional<Change.RecordSequence> findRecord() {
        String producerId = settings.getValue(Setting.PRODUCER_ID);
        long sequence = settings.getInteger(Setting.PRODUCER_SEQUENCE);
        return producerId.isEmpty() && sequence == NO_SEQUENCE
                ? Optional.empty()
                : Optional.of(new Change.RecordSequence(sessionRoleId, producerId, sequence));
    }
}
