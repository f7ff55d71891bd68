package io.nyala.coordinator.transaction;

import io.nyala.analyzer.context.ChangedRows;
import io.nyala.coordinator.change.ChangeTargets;
import io.nyala.coordinator.conflict.ActingRoles;
import io.nyala.coordinator.conflict.ReadSet;
import io.nyala.coordinator.label.TransactionLabels;
import io.nyala.metadata.Change;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.runtime.proto.AuditRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The changes of one transaction, the rows that it has buffered, and the conditions that its commit must verify. */
public final class PendingChanges {
    /** The sizes to which a rollback to a savepoint returns. */
    record Mark(int changeCount, int statementCount, ReadSet.Mark readSetMark) {
        static final Mark START = new Mark(0, 0, ReadSet.Mark.START);
    }

    private final MetadataService metadata;
    private final TemporarySchema temporarySchema;
    private final TransactionLabels labels;
    private final List<Change> changes = new ArrayList<>();
    private final BitSet temporaryChangeIndexes = new BitSet();
    private final Map<Integer, InsertBuffer> insertBuffers = new LinkedHashMap<>();
    private final List<KeyAddition> keyAdditions = new ArrayList<>();
    private final ReadSet readSet = new ReadSet();

    /** Each key is the index of the first change of the record's statement. */
    private final NavigableMap<Integer, AuditEntry> auditRecords = new TreeMap<>();

    /** The last argument and result of applyChanges. */
    private @Nullable MetadataSnapshot baseSnapshot;

    private @Nullable MetadataSnapshot changedSnapshot;

    /** The number of changes when a key check was first skipped, or 0 if none was. */
    private int uncheckedChangeCount;

    PendingChanges(MetadataService metadata, TemporarySchema temporarySchema, TransactionLabels labels) {
        this.metadata = metadata;
        this.temporarySchema = temporarySchema;
        this.labels = labels;
    }

    /** Includes those of temporary relations. */
    public List<Change> getChanges() {
        return Collections.unmodifiableList(changes);
    }

    public Map<Integer, InsertBuffer> getInsertBuffers() {
        return insertBuffers;
    }

    public List<KeyAddition> getKeyAdditions() {
        return keyAdditions;
    }

    /** Records that the keys of the changes so far may repeat, so that the catalog must skip the commit as a repetition. */
    public void recordSkippedKeyCheck() {
        uncheckedChangeCount = uncheckedChangeCount == 0 ? changes.size() : uncheckedChangeCount;
    }

    boolean hasSkippedKeyCheck() {
        return uncheckedChangeCount > 0;
    }

    /** Returns latestSnapshot as the commit would leave it, or throws the commit's conflict. */
    public MetadataSnapshot previewCommit(MetadataSnapshot latestSnapshot, Consumer<List<Change>> rebaser) {
        List<Change> permanentChanges = new ArrayList<>(listPermanentChanges());
        rebaser.accept(permanentChanges);
        return latestSnapshot.withUncommitted(Stream.concat(streamVerifications(false), permanentChanges.stream())
                .toList());
    }

    public void createTemporarySchema() {
        if (!temporarySchema.isCreated()) {
            temporarySchema.createSchema();
            changedSnapshot = null;
        }
    }

    /**
     * @param statement identifies one execution of a statement
     * @param readsRows false if statement reads only the columns of the table
     */
    public void recordRead(Object statement, MetadataSnapshot committedSnapshot, int tableId, boolean readsRows) {
        readSet.recordRead(statement, committedSnapshot, tableId, readsRows);
    }

    /** See ReadSet.hasConditions. */
    public boolean hasConditions() {
        return readSet.hasConditions();
    }

    public void checkUsedColumns(MetadataSnapshot committedSnapshot, ChangedRows rows) {
        readSet.checkUsedColumns(committedSnapshot, applyChanges(committedSnapshot), rows);
    }

    /** Returns committedSnapshot with this transaction's changes. Throws if they conflict with it. */
    public MetadataSnapshot applyChanges(MetadataSnapshot committedSnapshot) {
        if (changes.isEmpty() && !temporarySchema.isCreated()) {
            return committedSnapshot;
        }
        if (changedSnapshot == null || baseSnapshot != committedSnapshot) {
            changedSnapshot = temporarySchema
                    .addTo(committedSnapshot)
                    .withUncommitted(Stream.concat(streamVerifications(false), changes.stream())
                            .toList());
            baseSnapshot = committedSnapshot;
        }
        return changedSnapshot;
    }

    /** Validates newChanges against committedSnapshot and the earlier changes, and adds them. */
    public void addChanges(MetadataSnapshot committedSnapshot, List<? extends Change> newChanges, ActingRoles roles) {
        MetadataSnapshot previousSnapshot = applyChanges(committedSnapshot);
        MetadataSnapshot newSnapshot = previousSnapshot.withUncommitted(newChanges);
        // A buffer outlives the addition of its files and their statistics, which belong to earlier statements.
        InsertBuffer buffer = newChanges.stream()
                .filter(change -> change instanceof Change.AddFiles || change instanceof Operation.SetStatistics)
                .findFirst()
                .map(change -> insertBuffers.get(ChangeTargets.getObjectId(change)))
                .orElse(null);
        MetadataSnapshot analyzedSnapshot = buffer == null ? committedSnapshot : buffer.getCommittedSnapshot();
        readSet.addRowKeys(newChanges, analyzedSnapshot, previousSnapshot);
        changedSnapshot = newSnapshot;
        baseSnapshot = committedSnapshot;
        for (Change change : newChanges) {
            boolean isTemporary = temporarySchema.isCreated()
                    && TemporarySchema.isTemporaryChange(change, previousSnapshot, newSnapshot);
            if (buffer == null) {
                labels.recordChange(change, previousSnapshot, newSnapshot, isTemporary);
            }
            readSet.addDefinitionKeys(change, analyzedSnapshot, roles, isTemporary);
            temporaryChangeIndexes.set(changes.size(), isTemporary);
            changes.add(change);
        }
        metadata.announceChanges(newChanges);
    }

    /** Adds the conditions of change, which its statement omits because it would have no effect on committedSnapshot. */
    public void skipChange(MetadataSnapshot committedSnapshot, Change change, ActingRoles roles) {
        MetadataSnapshot snapshot = applyChanges(committedSnapshot);
        boolean isTemporary = TemporarySchema.isTemporaryChange(change, snapshot, snapshot);
        labels.recordSkippedChange(change, snapshot, isTemporary);
        if (!isTemporary) {
            readSet.addRowKeys(List.of(change), committedSnapshot, snapshot);
            readSet.addDefinitionKeys(change, committedSnapshot, roles, false);
        }
    }

    /** Makes the commit verify keys, because of whose values the current statement skips an object. */
    public void skipObject(MetadataSnapshot committedSnapshot, List<DefinitionKey> keys, boolean isTemporary) {
        labels.recordSkip(keys, applyChanges(committedSnapshot), isTemporary);
        if (!isTemporary) {
            readSet.addKeys(committedSnapshot, keys);
        }
    }

    /** Makes the commit fail unless keys still have the values that they have in committedSnapshot. */
    public void verifyKeys(MetadataSnapshot committedSnapshot, List<DefinitionKey> keys) {
        readSet.addKeys(committedSnapshot, keys);
    }

    /** See ReadSet.addSchemaGrant. */
    public void recordSchemaGrant(MetadataSnapshot committedSnapshot, int schemaId) {
        readSet.addSchemaGrant(committedSnapshot, schemaId);
    }

    /** See ReadSet.addDefaultsChange. */
    public void recordDefaultsChange(int ownerId, IntPredicate schemaFilter) {
        readSet.addDefaultsChange(ownerId, schemaFilter);
    }

    /** Makes the commit store record, unless the change at changeIndex is rolled back. */
    public void addAuditRecord(int changeIndex, AuditRecord.Builder record) {
        auditRecords.put(changeIndex, new AuditEntry(record, estimateAuditBytes()));
    }

    public long estimateAuditBytes() {
        return auditRecords.isEmpty() ? 0 : auditRecords.lastEntry().getValue().estimateTotalBytes();
    }

    public boolean isPermanentChange(int changeIndex) {
        return !temporaryChangeIndexes.get(changeIndex);
    }

    List<AuditRecord.Builder> listAuditRecords() {
        return auditRecords.values().stream().map(AuditEntry::record).toList();
    }

    Stream<Change> streamVerifications(boolean isSingleRemoval) {
        return readSet.streamVerifications(isSingleRemoval);
    }

    /** Returns the committed snapshot against which the changes were last validated. */
    MetadataSnapshot getBaseSnapshot() {
        return changes.isEmpty() ? metadata.getSnapshot() : Objects.requireNonNull(baseSnapshot);
    }

    List<Change> listPermanentChanges() {
        return IntStream.range(0, changes.size())
                .filter(this::isPermanentChange)
                .mapToObj(changes::get)
                .toList();
    }

    List<Change> listMigrationRecords() {
        return readSet.listMigrationRecords();
    }

    /** Runs writer, which adds the changes for the rows of buffer, and removes buffer. After a failure nothing has changed. */
    public void flushBuffer(InsertBuffer buffer, Runnable writer) {
        int changeCount = changes.size();
        ReadSet.Mark readSetMark = readSet.createMark();
        try {
            writer.run();
        } catch (RuntimeException e) {
            discardChanges(changeCount, readSetMark);
            throw e;
        }
        insertBuffers.remove(buffer.getTable().getId());
    }

    Mark createMark() {
        return new Mark(changes.size(), labels.getSize(), readSet.createMark());
    }

    /** Also discards all buffered rows. */
    void discardAfter(Mark mark) {
        discardChanges(mark.changeCount(), mark.readSetMark());
        insertBuffers.clear();
        labels.truncate(mark.statementCount());
    }

    private void discardChanges(int changeCount, ReadSet.Mark readSetMark) {
        changes.subList(changeCount, changes.size()).clear();
        uncheckedChangeCount = uncheckedChangeCount > changeCount ? 0 : uncheckedChangeCount;
        auditRecords.tailMap(changeCount).clear();
        keyAdditions.removeIf(addition -> addition.changeCount() > changeCount);
        changedSnapshot = null;
        readSet.discardAfter(readSetMark);
    }
}
