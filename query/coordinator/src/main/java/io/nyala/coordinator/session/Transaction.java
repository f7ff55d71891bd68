package io.nyala.coordinator.session;

import static java.util.Objects.requireNonNull;

import io.nyala.analyzer.context.ChangedRows;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.DefinitionChecks.ActingRoles;
import io.nyala.coordinator.session.SavepointStack.Savepoint;
import io.nyala.metadata.Change;
import io.nyala.metadata.CommitClient;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.DefinitionKey;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.Operation;
import io.nyala.metadata.bounds.BulkCommits;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.DefinitionVerifier;
import io.nyala.metadata.state.TemporaryRelations;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The uncommitted work of a session. Nothing of it is visible elsewhere before commit, which is one catalog commit. */
public final class Transaction {
    private final MetadataService metadata;
    private final CommitClients commitClients;
    private final SessionSettings settings;
    private final PortalRegistry portals;
    private final TemporarySchema temporarySchema;
    private final SessionSettings.State initialSettings;
    private final long startMicros;
    private final List<Change> changes = new ArrayList<>();
    private final BitSet temporaryChangeIndexes = new BitSet();
    private final List<Long> writeIds = new ArrayList<>();
    private final WriteLog writeLog = new WriteLog();
    private final SequencedSet<Change> definitionChecks = new LinkedHashSet<>();
    private final SavepointStack savepoints = new SavepointStack();
    private final Deque<String> writeQueryIds = new ArrayDeque<>();
    private final Map<Integer, InsertBuffer> insertBuffers = new LinkedHashMap<>();
    private final RemovalChecks removalChecks = new RemovalChecks();
    private int statementCount;
    private long lockWriteId;
    private long pinnedMicros;
    private boolean isBlock;
    private boolean isFailed;
    private boolean hasSentNotice;
    private @Nullable MetadataSnapshot pinnedSnapshot;
    private @Nullable StatementPortal repeatablePortal;
    private @Nullable IdleLockTimer lockTimer;

    /** The committed snapshot of the last statement that took one. */
    private @Nullable MetadataSnapshot statementSnapshot;
    /** The last argument and result of applyChanges. */
    private @Nullable MetadataSnapshot baseSnapshot;

    private @Nullable MetadataSnapshot changedSnapshot;

    Transaction(
            MetadataService metadata,
            CommitClients commitClients,
            SessionSettings settings,
            PortalRegistry portals,
            TemporarySchema temporarySchema,
            long startMicros) {
        this.temporarySchema = temporarySchema;
        this.portals = portals;
        this.metadata = metadata;
        this.commitClients = commitClients;
        this.settings = settings;
        this.startMicros = startMicros;
        initialSettings = settings.getState();
    }

    /** Whether BEGIN started this transaction. Otherwise it ends with the query message or the pipeline. */
    public boolean isBlock() {
        return isBlock;
    }

    /** Turns this transaction into a block, whose modes no longer follow the session's defaults. */
    public void beginBlock() {
        isBlock = true;
        for (Setting mode : List.of(Setting.TRANSACTION_ISOLATION, Setting.TRANSACTION_READ_ONLY)) {
            settings.setValue(mode, settings.getValue(mode), true);
        }
    }

    public boolean isFailed() {
        return isFailed;
    }

    public boolean hasReadSnapshot() {
        return statementSnapshot != null;
    }

    public boolean hasChanges() {
        return !changes.isEmpty() || !insertBuffers.isEmpty();
    }

    /** Makes the commit close writeId, or a rollback abort it. */
    public void addWrite(long writeId) {
        writeIds.add(writeId);
    }

    /** Returns the write that owns this transaction's locks, and opens it with writeOpener if there is none. */
    long getLockWriteId(LongSupplier writeOpener, Cancellation cancellation) {
        checkLocksNotExpired();
        if (!writeIds.contains(lockWriteId)) {
            lockWriteId = writeOpener.getAsLong();
            addWrite(lockWriteId);
            lockTimer = new IdleLockTimer(
                    metadata, cancellation, lockWriteId, settings.getMillis(Setting.IDLE_LOCK_TIMEOUT));
            lockTimer.start();
        }
        return lockWriteId;
    }

    /** Applies the session's load label, if it has one, to the table whose rows the current statement adds or changes. */
    public void labelWrite(TableMetadata table) {
        writeLog.recordRowWrite(table, applyChanges(requireNonNull(statementSnapshot)));
    }

    /** Names the query whose rows the current statement writes, for its load label. */
    public void recordSource(SourceQuery source) {
        writeLog.recordSource(source);
    }

    /** See WriteLog.recordMerge. */
    public void recordMerge(MetadataSnapshot snapshot, Supplier<Optional<Change>> insertionWriter) {
        writeLog.recordMerge(snapshot, insertionWriter);
    }

    /** Follows each statement that succeeds. May run queries. */
    void hashSources(StatementContext context) {
        if (!isFailed) {
            writeLog.hashSources(context);
        }
    }

    /** Returns the row count to report for a write: 0 if snapshot has a label of this transaction, which then commits nothing. */
    public long getReportedRowCount(MetadataSnapshot snapshot, long writtenRowCount) {
        return writeLog.isRepeated(snapshot) ? 0 : writtenRowCount;
    }

    /** The savepoint retains the rows that are still buffered, so the caller should have tried to flush them. */
    public void addSavepoint(String name) {
        savepoints.addSavepoint(new Savepoint(
                name,
                changes.size(),
                writeIds.size(),
                portals.getNextSequence(),
                writeLog.getSize(),
                definitionChecks.size(),
                removalChecks.getChangeCount(),
                insertBuffers.values().stream().map(InsertBuffer::copyBuffer).toList(),
                settings.getState()));
    }

    public void releaseSavepoint(String name) {
        savepoints.releaseSavepoint(name);
    }

    public void rollbackToSavepoint(String name) {
        Savepoint savepoint = savepoints.releaseAfter(name);
        discardWorkAfter(savepoint);
        savepoint
                .buffers()
                .forEach(buffer -> insertBuffers.put(buffer.getTable().getId(), buffer.copyBuffer()));
        portals.closePortalsFrom(savepoint.portalSequence());
        settings.restoreState(savepoint.settings());
        isFailed = false;
    }

    long getStartMicros() {
        return startMicros;
    }

    /** Counts statements that this transaction runs, or results that its client may see before the commit. */
    void addStatements(int count) {
        statementCount += count;
    }

    /** @param readsRows false if statement reads only the columns of the table */
    void recordRead(StatementContext statement, MetadataSnapshot committedSnapshot, int tableId, boolean readsRows) {
        removalChecks.recordRead(statement, committedSnapshot, tableId, readsRows);
    }

    public void checkUsedColumns(MetadataSnapshot committedSnapshot, ChangedRows rows) {
        removalChecks.checkUsedColumns(committedSnapshot, applyChanges(committedSnapshot), rows);
    }

    void recordNotice() {
        hasSentNotice = true;
    }

    /** @param portal null if the statement that has just succeeded cannot be executed again */
    void finishStatement(@Nullable StatementPortal portal) {
        writeLog.finishStatement();
        repeatablePortal = portal;
    }

    /** Returns the transaction's only statement, if the client can have seen no more of it than the command tag. */
    @Nullable
    StatementPortal findRepeatablePortal() {
        return isSingleStatement() && !hasSentNotice ? repeatablePortal : null;
    }

    /** Frees the changes, files and locks that every rollback would discard. */
    void markFailed() {
        isFailed = true;
        discardWorkAfter(savepoints.getLatest(initialSettings));
    }

    /** Returns the snapshot that all statements read under REPEATABLE READ, once the first has run. */
    @Nullable
    MetadataSnapshot getPinnedSnapshot() {
        return pinnedSnapshot;
    }

    void recordSnapshot(MetadataSnapshot snapshot, long statementMicros) {
        statementSnapshot = snapshot;
        if (pinnedSnapshot == null
                && settings.getValue(Setting.TRANSACTION_ISOLATION).equals("repeatable read")) {
            pinnedSnapshot = snapshot;
            pinnedMicros = statementMicros;
        }
    }

    /** Resolves FOR SYSTEM_TIME AS OF on the snapshot of a statement. */
    long findVersion(MetadataSnapshot snapshot, long timeMicros) {
        if (pinnedSnapshot != null && timeMicros > pinnedMicros) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the time of AS OF is after the snapshot of this REPEATABLE READ transaction");
        }
        return snapshot.getHistory().findVersion(timeMicros, Session.getNowMicros());
    }

    /** Returns committedSnapshot with this transaction's changes. Throws if they conflict with it. */
    MetadataSnapshot applyChanges(MetadataSnapshot committedSnapshot) {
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
    void addChanges(MetadataSnapshot committedSnapshot, List<? extends Change> newChanges, ActingRoles roles) {
        MetadataSnapshot previousSnapshot = applyChanges(committedSnapshot);
        MetadataSnapshot newSnapshot = previousSnapshot.withUncommitted(newChanges);
        // A buffer outlives the addition of its files and their statistics, which belong to earlier statements.
        InsertBuffer buffer = newChanges.stream()
                .filter(change -> change instanceof Change.AddFiles || change instanceof Operation.SetStatistics)
                .findFirst()
                .map(change -> insertBuffers.get(ChangeTargets.getObjectId(change)))
                .orElse(null);
        MetadataSnapshot analyzedSnapshot = buffer == null ? committedSnapshot : buffer.getCommittedSnapshot();
        removalChecks.addChecks(newChanges, analyzedSnapshot, previousSnapshot);
        changedSnapshot = newSnapshot;
        baseSnapshot = committedSnapshot;
        for (Change change : newChanges) {
            boolean isTemporary = temporarySchema.isCreated()
                    && TemporarySchema.isTemporaryChange(change, previousSnapshot, newSnapshot);
            if (buffer == null) {
                writeLog.recordChange(change, previousSnapshot, newSnapshot, isTemporary);
            }
            if (!isTemporary) {
                definitionChecks.addAll(DefinitionChecks.listVerifications(change, analyzedSnapshot, roles));
            } else if (change instanceof Change.CreateView view) {
                definitionChecks.addAll(DefinitionChecks.listColumnVerifications(view, committedSnapshot));
            }
            temporaryChangeIndexes.set(changes.size(), isTemporary);
            changes.add(change);
        }
        metadata.announceChanges(newChanges);
    }

    /** Adds the conditions of change, which its statement omits because it would have no effect on committedSnapshot. */
    void skipChange(MetadataSnapshot committedSnapshot, Change change, ActingRoles roles) {
        MetadataSnapshot snapshot = applyChanges(committedSnapshot);
        boolean isTemporary = TemporarySchema.isTemporaryChange(change, snapshot, snapshot);
        writeLog.recordSkippedChange(change, snapshot, isTemporary);
        if (!isTemporary) {
            removalChecks.addChecks(List.of(change), committedSnapshot, snapshot);
            definitionChecks.addAll(DefinitionChecks.listVerifications(change, committedSnapshot, roles));
        }
    }

    /** Makes the commit verify keys, because of whose values the current statement skips an object. */
    void skipObject(MetadataSnapshot committedSnapshot, List<DefinitionKey> keys, boolean isTemporary) {
        writeLog.recordSkip(keys, applyChanges(committedSnapshot), isTemporary);
        if (!isTemporary) {
            keys.forEach(key -> definitionChecks.add(DefinitionVerifier.createVerification(committedSnapshot, key)));
        }
    }

    /** Keeps only as many ids as the query history does. */
    void recordWriteStatement(String queryId, WriteStatement statement) {
        writeLog.beginStatement(statement);
        writeQueryIds.add(queryId);
        if (writeQueryIds.size() > QueryHistory.RECENT_QUERY_COUNT) {
            writeQueryIds.remove();
        }
    }

    Collection<String> getWriteQueryIds() {
        return writeQueryIds;
    }

    List<Change> getChanges() {
        return Collections.unmodifiableList(changes);
    }

    SavepointStack getSavepoints() {
        return savepoints;
    }

    /** Estimates the heap that the statements and objects which the transaction has skipped retain. */
    long getSkippedBytes() {
        return writeLog.getSkippedBytes();
    }

    Map<Integer, InsertBuffer> getInsertBuffers() {
        return insertBuffers;
    }

    /** Returns nothing if there was nothing to commit. The caller must have flushed the row buffers. */
    Optional<CommitResult> commit(CatalogCalls catalogCalls, CompactionReversal reversal) {
        MetadataSnapshot committedSnapshot = changes.isEmpty() ? metadata.getSnapshot() : requireNonNull(baseSnapshot);
        CommitLabels labels = writeLog.prepareCommit(
                changes,
                committedSnapshot,
                changes.isEmpty() ? committedSnapshot : applyChanges(committedSnapshot),
                metadata.getSnapshot());
        boolean hasOnlyNewColumns = changes.stream().allMatch(Change.AddColumn.class::isInstance);
        if (!temporarySchema.isCreated() || changes.isEmpty()) {
            return commitToCatalog(catalogCalls, reversal, labels, hasOnlyNewColumns);
        }
        addChanges(
                committedSnapshot,
                temporarySchema.listCommitChanges(applyChanges(committedSnapshot)),
                ActingRoles.NONE);
        TemporaryRelations relations = temporarySchema.extractRelations(applyChanges(committedSnapshot));
        List<Change> sharedChanges = IntStream.range(0, changes.size())
                .filter(index -> !temporaryChangeIndexes.get(index))
                .mapToObj(changes::get)
                .toList();
        changes.clear();
        changes.addAll(sharedChanges);
        Set<Long> temporaryWriteIds =
                writeIds.stream().filter(relations.getWriteIds()::contains).collect(Collectors.toSet());
        writeIds.removeAll(temporaryWriteIds);
        boolean isCommitted = false;
        try {
            Optional<CommitResult> result = commitToCatalog(catalogCalls, reversal, labels, hasOnlyNewColumns);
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

    void createTemporarySchema() {
        if (!temporarySchema.isCreated()) {
            temporarySchema.createSchema();
            changedSnapshot = null;
        }
    }

    private Optional<CommitResult> commitToCatalog(
            CatalogCalls catalogCalls, CompactionReversal reversal, CommitLabels labels, boolean hasOnlyNewColumns) {
        List<Change> request = new ArrayList<>();
        if (changes.isEmpty()) {
            discardWork(0, 0);
        } else {
            if (hasOnlyNewColumns) {
                releaseColumnIds();
            }
            reversal.rebaseChanges(changes);
            streamVerifications(isSingleStatement() && !writeLog.hasRowWrite()).forEach(request::add);
            request.addAll(removalChecks.listMigrationRecords());
            request.addAll(BulkCommits.limitBounds(changes));
            request.add(new Change.RecordTime(Session.getNowMicros()));
        }
        request.addAll(labels.listChanges());
        Optional<CommitResult> result = Optional.empty();
        // A write that changes nothing may owe that to a commit which the witnesses lack, so it waits for them too.
        if (!request.isEmpty() || writeLog.hasPermanentWrite()) {
            checkLocksNotExpired();
            CommitClient client = commitClients.createClient(changes, metadata.getSnapshot());
            // From here on the catalog decides about the writes, so a later rollback must not abort them.
            List<Long> committedWriteIds = List.copyOf(writeIds);
            writeIds.clear();
            result = Optional.of(catalogCalls.commitChanges(
                    request, committedWriteIds, settings.isEnabled(Setting.SYNC_MODE), client));
            if (result.get().duplicateLabel()) {
                labels.checkEffectsStand(catalogCalls.awaitSnapshot(result.get().version()));
            }
        }
        settings.clearLocalValues();
        return result;
    }

    void rollback() {
        discardWork(0, 0);
        settings.restoreState(initialSettings);
    }

    private void checkLocksNotExpired() {
        if (lockTimer != null && writeIds.contains(lockWriteId)) {
            lockTimer.checkNotExpired();
        }
    }

    private boolean isSingleStatement() {
        return !isBlock && statementCount == 1;
    }

    private Stream<Change> streamVerifications(boolean isSingleRemoval) {
        return Stream.concat(definitionChecks.stream(), removalChecks.listVerifications(isSingleRemoval).stream());
    }

    /** Lets the catalog number new columns that no other change can refer to, so that concurrent additions succeed. */
    private void releaseColumnIds() {
        changes.replaceAll(change -> change instanceof Change.AddColumn add
                ? new Change.AddColumn(add.tableId(), 0, add.name(), add.type(), add.notNull())
                : change);
    }

    private void discardWork(int keptChangeCount, int keptWriteCount) {
        changes.subList(keptChangeCount, changes.size()).clear();
        List<Long> discardedWriteIds = writeIds.subList(keptWriteCount, writeIds.size());
        discardedWriteIds.forEach(metadata::abortWrite);
        discardedWriteIds.clear();
        insertBuffers.clear();
        changedSnapshot = null;
    }

    private void discardWorkAfter(Savepoint savepoint) {
        discardWork(savepoint.changeCount(), savepoint.writeCount());
        removalChecks.discardChecks(savepoint.removalCount());
        writeLog.truncate(savepoint.statementLogSize());
        while (definitionChecks.size() > savepoint.verificationCount()) {
            definitionChecks.removeLast();
        }
    }
}
