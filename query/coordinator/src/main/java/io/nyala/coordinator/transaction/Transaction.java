package io.nyala.coordinator.transaction;

import static java.util.Objects.requireNonNull;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.conflict.TemplateReads;
import io.nyala.coordinator.label.TransactionLabels;
import io.nyala.coordinator.label.WriteStatement;
import io.nyala.coordinator.transaction.SavepointStack.Savepoint;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.runtime.history.FinishedQuery;
import io.nyala.runtime.history.QueryHistory;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The uncommitted work of a session. Nothing of it is visible elsewhere before commit, which is one catalog commit. */
public final class Transaction {
    private final SessionSettings settings;
    private final SessionSettings.State initialSettings;
    private final long startMicros;
    private final Producer producer;
    private final List<Change.RecordSequence> sequenceRecords = new ArrayList<>();
    private final TransactionLabels labels = new TransactionLabels();
    private final PendingChanges pendingChanges;
    private final OpenWrites openWrites;
    private final TemplateReads templateReads = new TemplateReads();
    private final SavepointStack savepoints = new SavepointStack();
    private final Deque<String> writeQueryIds = new ArrayDeque<>();

    /** For each of writeQueryIds but the last, when the next one began. */
    private final LongArrayFIFOQueue writeEndNanos = new LongArrayFIFOQueue();

    private int statementCount;
    private long pinnedMicros;
    private boolean isBlock;
    private boolean isFailed;
    private boolean hasSentNotice;
    private @Nullable MetadataSnapshot pinnedSnapshot;
    private @Nullable BooleanSupplier statementRepeater;

    /** The committed snapshot of the last statement that took one. */
    private @Nullable MetadataSnapshot statementSnapshot;

    public Transaction(
            MetadataService metadata,
            SessionSettings settings,
            TemporarySchema temporarySchema,
            Producer producer,
            long startMicros) {
        this.producer = producer;
        this.settings = settings;
        this.startMicros = startMicros;
        initialSettings = settings.getState();
        pendingChanges = new PendingChanges(metadata, temporarySchema, labels);
        openWrites = new OpenWrites(metadata);
    }

    public static long getNowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    public PendingChanges getPendingChanges() {
        return pendingChanges;
    }

    public OpenWrites getOpenWrites() {
        return openWrites;
    }

    public TemplateReads getTemplateReads() {
        return templateReads;
    }

    public Producer getProducer() {
        return producer;
    }

    public TransactionLabels getLabels() {
        return labels;
    }

    /** Whether BEGIN started this transaction. Otherwise it ends with the query message or the pipeline. */
    public boolean isBlock() {
        return isBlock;
    }

    /** Turns this transaction into a block, whose modes no longer follow the session's defaults. */
    public void beginBlock() {
        isBlock = true;
        fixModes();
    }

    /** Call before a change of the session's default modes, which apply only to later transactions. */
    public void fixModes() {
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
        return !pendingChanges.getChanges().isEmpty()
                || !pendingChanges.getInsertBuffers().isEmpty();
    }

    /** Applies the session's load label, if it has one, to the table whose rows the current statement adds or changes. */
    public void labelWrite(TableMetadata table) {
        templateReads.checkTarget(requireNonNull(statementSnapshot), table.getId());
        labels.recordRowWrite(table, pendingChanges.applyChanges(statementSnapshot));
    }

    /** Returns the row count to report for a write: 0 if snapshot has a label of this transaction, which then commits nothing. */
    public long getReportedRowCount(MetadataSnapshot snapshot, long writtenRowCount) {
        return isRepeated(snapshot) ? 0 : writtenRowCount;
    }

    /** Whether snapshot has a load label or the producer sequence of this transaction. */
    public boolean isRepeated(MetadataSnapshot snapshot) {
        return labels.isRepeated(snapshot) || (producer.isRepeated(snapshot) && labels.hasPermanentWrite());
    }

    /** Returns the list of the producer sequences that the commit records. */
    public List<Change.RecordSequence> getSequenceRecords() {
        return sequenceRecords;
    }

    /** The savepoint retains the rows that are still buffered, so the caller should have tried to flush them. */
    public void addSavepoint(String name, long portalSequence) {
        savepoints.addSavepoint(new Savepoint(
                name,
                pendingChanges.createMark(),
                openWrites.getCount(),
                portalSequence,
                pendingChanges.getInsertBuffers().values().stream()
                        .map(InsertBuffer::copyBuffer)
                        .toList(),
                producer.getWrittenRecord(),
                settings.getState()));
    }

    public void releaseSavepoint(String name) {
        savepoints.releaseSavepoint(name);
    }

    /** Returns the portalSequence with which the savepoint was added. */
    public long rollbackToSavepoint(String name) {
        Savepoint savepoint = savepoints.releaseAfter(name);
        discardWorkAfter(savepoint);
        savepoint
                .buffers()
                .forEach(buffer ->
                        pendingChanges.getInsertBuffers().put(buffer.getTable().getId(), buffer.copyBuffer()));
        settings.restoreState(savepoint.settings());
        isFailed = false;
        return savepoint.portalSequence();
    }

    public long getStartMicros() {
        return startMicros;
    }

    /** Counts statements that this transaction runs, or results that its client may see before the commit. */
    public void addStatements(int count) {
        statementCount += count;
    }

    public void recordNotice() {
        hasSentNotice = true;
    }

    /** @param repeater executes the statement again, and returns whether its command tag is the same. Null if that is impossible */
    public void finishStatement(@Nullable BooleanSupplier repeater) {
        labels.finishStatement();
        // It holds the statement's syntax tree, which no quota counts between requests.
        statementRepeater = isBlock() ? null : repeater;
    }

    /** Returns the repeater of the transaction's only statement, if the client can have seen no more of it than the command tag. */
    public @Nullable BooleanSupplier findStatementRepeater() {
        return isSingleStatement() && !hasSentNotice ? statementRepeater : null;
    }

    /** Frees the changes, files and locks that every rollback would discard. */
    public void markFailed() {
        isFailed = true;
        discardWorkAfter(savepoints.getLatest(initialSettings));
    }

    /** Returns the snapshot that all statements read under REPEATABLE READ, once the first has run. */
    public @Nullable MetadataSnapshot getPinnedSnapshot() {
        return pinnedSnapshot;
    }

    public void recordSnapshot(MetadataSnapshot snapshot, long statementMicros) {
        statementSnapshot = snapshot;
        if (pinnedSnapshot == null
                && settings.getValue(Setting.TRANSACTION_ISOLATION).equals("repeatable read")) {
            pinnedSnapshot = snapshot;
            pinnedMicros = statementMicros;
        }
    }

    /** Resolves FOR SYSTEM_TIME AS OF on the snapshot of a statement. */
    public long findVersion(MetadataSnapshot snapshot, long timeMicros) {
        if (pinnedSnapshot != null && timeMicros > pinnedMicros) {
            throw new NyalaException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the time of AS OF is after the snapshot of this REPEATABLE READ transaction");
        }
        return snapshot.getHistory().findVersion(timeMicros, getNowMicros());
    }

    /** Keeps only as many ids as the query history does. */
    public void recordWriteStatement(String queryId, WriteStatement statement) {
        producer.beginWrite(labels.hasPermanentWrite());
        labels.beginStatement(statement);
        writeQueryIds.add(queryId);
        if (writeQueryIds.size() > 1) {
            writeEndNanos.enqueue(System.nanoTime());
        }
        while (writeQueryIds.size() > QueryHistory.RECENT_QUERY_COUNT
                && System.nanoTime() - writeEndNanos.firstLong() > FinishedQuery.COMMIT_TIMEOUT.toNanos()) {
            writeQueryIds.remove();
            writeEndNanos.dequeueLong();
        }
    }

    public Collection<String> getWriteQueryIds() {
        return writeQueryIds;
    }

    public SavepointStack getSavepoints() {
        return savepoints;
    }

    public void rollback() {
        openWrites.abortAfter(0);
        settings.restoreState(initialSettings);
    }

    boolean isSingleStatement() {
        return !isBlock && statementCount == 1;
    }

    private void discardWorkAfter(Savepoint savepoint) {
        pendingChanges.discardAfter(savepoint.mark());
        openWrites.abortAfter(savepoint.writeCount());
        producer.restoreWrittenRecord(savepoint.producerRecord());
    }
}
