package io.nyala.coordinator.transaction;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.conflict.ActingRoles;
import io.nyala.coordinator.label.AcknowledgedLabels;
import io.nyala.coordinator.label.CommitLabels;
import io.nyala.coordinator.security.AuditLog;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitClient;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.bounds.BulkCommits;
import io.nyala.metadata.state.LoadLabels;
import io.nyala.metadata.state.ProducerSequences;
import io.nyala.metadata.state.TemporaryRelations;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Turns each transaction of a session into one catalog commit, and into the next state of its temporary relations. */
public record Committer(
        MetadataService metadata,
        CatalogCalls catalogCalls,
        CommitClients clients,
        SessionSettings settings,
        TemporarySchema temporarySchema,
        AcknowledgedLabels acknowledgedLabels,
        AuditLog auditLog) {
    /**
     * Returns nothing if there was nothing to commit. The caller must have flushed the row buffers.
     *
     * @param rebaser adapts the permanent changes to the current files
     */
    public Optional<CommitResult> commitTransaction(Transaction transaction, Consumer<List<Change>> rebaser) {
        PendingChanges pending = transaction.getPendingChanges();
        MetadataSnapshot base = pending.getBaseSnapshot();
        boolean hasChanges = !pending.getChanges().isEmpty();
        CommitLabels labels = transaction
                .getLabels()
                .prepareCommit(
                        pending.getChanges(),
                        base,
                        hasChanges ? pending.applyChanges(base) : base,
                        metadata.getSnapshot());
        List<Change> changes = new ArrayList<>(pending.listPermanentChanges());
        if (pending.getChanges().stream().allMatch(Change.AddColumn.class::isInstance)) {
            releaseColumnIds(changes);
        }
        rebaser.accept(changes);
        if (!temporarySchema.isCreated() || !hasChanges) {
            return commitToCatalog(transaction, changes, labels);
        }
        pending.addChanges(base, temporarySchema.listCommitChanges(pending.applyChanges(base)), ActingRoles.NONE);
        TemporaryRelations relations = temporarySchema.extractRelations(pending.applyChanges(base));
        List<Long> temporaryWriteIds = transaction.getOpenWrites().removeWrites(relations.getWriteIds()::contains);
        boolean isCommitted = false;
        try {
            Optional<CommitResult> result = commitToCatalog(transaction, changes, labels);
            isCommitted = true;
            return result;
        } finally {
            if (isCommitted) {
                temporarySchema.replaceRelations(relations);
            } else {
                temporaryWriteIds.forEach(metadata::abortWrite);
            }
        }
    }

    private Optional<CommitResult> commitToCatalog(Transaction transaction, List<Change> changes, CommitLabels labels) {
        PendingChanges pending = transaction.getPendingChanges();
        OpenWrites writes = transaction.getOpenWrites();
        List<Change> request = new ArrayList<>();
        // The catalog takes such a commit while the witnesses are lost, but only if it has nothing else, not even an
        // audit record.
        boolean isWitnessExempt = !settings.isEnabled(Setting.SYNC_MODE)
                && changes.stream().allMatch(Change.SetWorkerLifecycle.class::isInstance);
        if (changes.isEmpty()) {
            writes.abortAfter(0);
        } else {
            pending.streamVerifications(transaction.isSingleStatement()
                            && !transaction.getLabels().hasRowWrite())
                    .forEach(request::add);
            request.addAll(pending.listMigrationRecords());
            request.addAll(BulkCommits.limitBounds(changes));
            if (!isWitnessExempt) {
                auditLog.createChange(
                                pending.getBaseSnapshot(), pending.listAuditRecords(), catalogCalls::allocateObjectId)
                        .ifPresent(request::add);
            }
            request.add(new Change.RecordTime(Transaction.getNowMicros()));
        }
        List<Change> labelChanges = labels.listChanges();
        if (!labelChanges.isEmpty() && !transaction.getSequenceRecords().isEmpty()) {
            throw new NyalaException(
                    SqlState.FEATURE_NOT_SUPPORTED, "a transaction cannot have both load_label and producer_sequence");
        }
        request.addAll(labelChanges);
        request.addAll(transaction.getSequenceRecords());
        // A write that changes nothing may owe that to a commit which the witnesses lack, so it waits for them too.
        if (request.isEmpty() && !transaction.getLabels().hasPermanentWrite()) {
            return Optional.empty();
        }
        if (pending.hasSkippedKeyCheck() && !isRepetition(request)) {
            throw new NyalaException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "the transaction's keys were not checked, because its load_label or producer_sequence had been used, but its commit has another")
                    .withHint("Nothing was changed. Set them once, before the transaction's first write.");
        }
        writes.checkLocksNotExpired();
        CommitClient client =
                clients.createClient(changes, transaction.getLabels().findRewrittenIds(), metadata.getSnapshot());
        // From here on the catalog decides about the writes.
        CommitResult result = catalogCalls.commitChanges(
                request, writes.removeWrites(_ -> true), settings.isEnabled(Setting.SYNC_MODE), client);
        if (isWitnessExempt && !result.duplicateLabel()) {
            pending.listAuditRecords().forEach(record -> auditLog.recordEvent(AuditLog.Event.CHANGE, record));
        }
        if (result.duplicateLabel() && !labelChanges.isEmpty()) {
            labels.checkEffectsStand(catalogCalls.awaitSnapshot(result.version()));
        }
        acknowledgedLabels.checkCommit(labels, result.duplicateLabel());
        return Optional.of(result);
    }

    /** Whether the catalog will skip or reject request, because it has one of its labels or producer sequences. */
    private boolean isRepetition(List<Change> request) {
        MetadataSnapshot snapshot = metadata.getSnapshot();
        return request.stream()
                .anyMatch(change -> (change instanceof Change.RecordLabel label
                                && LoadLabels.canSkipCommit(label)
                                && snapshot.hasLabel(label.tableId(), label.label()))
                        || (change instanceof Change.RecordSequence record
                                && ProducerSequences.isRepeated(snapshot, record)));
    }

    /** Lets the catalog number new columns that no other change can refer to, so that concurrent additions succeed. */
    private static void releaseColumnIds(List<Change> changes) {
        changes.replaceAll(change -> change instanceof Change.AddColumn add
                ? new Change.AddColumn(add.tableId(), 0, add.name(), add.type(), add.notNull())
                : change);
    }
}
