package io.nyala.coordinator.transaction;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.state.ProducerSequences;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import java.util.Optional;

/** The producer_id and producer_sequence of one transaction. Confined to the session's thread. */
public final class Producer {
    private static final int MAX_ID_LENGTH = 128;
    private static final long NO_SEQUENCE = -1;

    private final SessionSettings settings;
    private final int sessionRoleId;

    /** The settings under which the transaction has written, if both were set. Later values do not replace them. */
    private Optional<Change.RecordSequence> writtenRecord = Optional.empty();

    public Producer(SessionSettings settings, int sessionRoleId) {
        this.settings = settings;
        this.sessionRoleId = sessionRoleId;
    }

    /**
     * Precedes each statement that writes. Throws if an earlier one had other settings, since a commit is applied or skipped as a
     * whole.
     *
     * @param hasEarlierWrite whether the transaction has a permanent write that is not rolled back
     */
    void beginWrite(boolean hasEarlierWrite) {
        Optional<Change.RecordSequence> current = readSettings().filter(Producer::isComplete);
        if (!hasEarlierWrite || writtenRecord.isEmpty()) {
            writtenRecord = current;
        } else if (current.isPresent() && !current.equals(writtenRecord)) {
            throw new NyalaException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "this transaction has already written under producer_sequence %d of producer \"%s\""
                                    .formatted(
                                            writtenRecord.get().sequence(),
                                            writtenRecord.get().producerId()))
                    .withHint(
                            "Commit before the next number. The statements of one query message or pipeline form one transaction.");
        }
    }

    Optional<Change.RecordSequence> getWrittenRecord() {
        return writtenRecord;
    }

    /** @param record the result of getWrittenRecord before the writes that are being rolled back */
    void restoreWrittenRecord(Optional<Change.RecordSequence> record) {
        writtenRecord = record;
    }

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
            if (!isComplete(record)) {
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

    private static boolean isComplete(Change.RecordSequence record) {
        return !record.producerId().isEmpty() && record.sequence() != NO_SEQUENCE;
    }

    private Optional<Change.RecordSequence> findRecord() {
        return writtenRecord.or(this::readSettings);
    }

    private Optional<Change.RecordSequence> readSettings() {
        String producerId = settings.getValue(Setting.PRODUCER_ID);
        long sequence = settings.getInteger(Setting.PRODUCER_SEQUENCE);
        return producerId.isEmpty() && sequence == NO_SEQUENCE
                ? Optional.empty()
                : Optional.of(new Change.RecordSequence(sessionRoleId, producerId, sequence));
    }
}
