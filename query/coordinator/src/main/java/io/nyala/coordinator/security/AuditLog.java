package io.nyala.coordinator.security;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.runtime.proto.AuditRecord;
import io.nyala.runtime.proto.LogRecords;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Takes one worker's records of system.audit_log. See journal/audit-log.md. Thread-safe. */
public final class AuditLog {
    /** The kinds of record that belong to no commit. */
    public enum Event {
        LOGIN,
        FAILED_LOGIN,
        DENIAL,
        /** A change whose commit can hold nothing else. */
        CHANGE
    }

    private record Destination(String workerName, Consumer<AuditRecord> spool) {}

    private volatile @Nullable Destination destination;

    /** Nothing is recorded before this call. spool must not block. */
    public void startRecording(String workerName, Consumer<AuditRecord> spool) {
        destination = new Destination(workerName, spool);
    }

    public void recordEvent(Event event, AuditRecord.Builder record) {
        Destination current = destination;
        if (current != null) {
            current.spool.accept(
                    completeRecord(record, event.name().toLowerCase(Locale.ROOT).replace('_', ' '), current));
        }
    }

    /** Returns the change that stores records in the commit which they describe, so that neither exists without the other. */
    public Optional<Change> createChange(
            MetadataSnapshot snapshot, List<AuditRecord.Builder> records, IntSupplier objectIdAllocator) {
        Destination current = destination;
        if (current == null || records.isEmpty()) {
            return Optional.empty();
        }
        LogRecords.Builder content = LogRecords.newBuilder();
        records.forEach(record ->
                content.addRecords(completeRecord(record, "change", current).toByteString()));
        int objectId = objectIdAllocator.getAsInt();
        return Optional.of(new Change.CreateObject(new CatalogObject(
                objectId,
                ObjectKind.AUDIT_RECORDS,
                0,
                Integer.toString(objectId),
                Role.ADMINISTRATOR_ID,
                List.of(),
                content.build().toByteString())));
    }

    private static AuditRecord completeRecord(AuditRecord.Builder record, String eventName, Destination destination) {
        return record.setEventMicros(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()))
                .setEvent(eventName)
                .setCoordinatorName(destination.workerName)
                .build();
    }
}
