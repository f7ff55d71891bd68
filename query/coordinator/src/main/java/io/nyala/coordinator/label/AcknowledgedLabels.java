package io.nyala.coordinator.label;

import io.nyala.common.NyalaException;
import io.nyala.metadata.Change;
import io.nyala.metadata.state.LoadLabels;
import io.nyala.runtime.setting.SessionSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The labelled transactions that one session has acknowledged since it last set load_label. Its client has no reason to retry
 * those, so a repetition is meant as a new transaction, and must not be skipped. Confined to the session's thread. See
 * journal/bugs/commit-716-label-repeats-removal.md.
 */
public final class AcknowledgedLabels {
    private final SessionSettings settings;
    private final Set<Change.RecordLabel> labels = new HashSet<>();

    /** Identify the statements of those transactions, as WriteStatement.listKeys does. */
    private final Set<Long> statementKeys = new HashSet<>();

    private long assignmentCount;

    /** The labels of the commit that has been sent last, until its transaction ends. */
    private List<Change.RecordLabel> sentLabels = List.of();

    /** Whether checkCommit has refused the current transaction. It may be spelled unlike the acknowledged one. */
    private boolean isRefused;

    public AcknowledgedLabels(SessionSettings settings) {
        this.settings = settings;
    }

    /** Follows the catalog's answer. Throws 42710 if it has skipped the repetition of an acknowledged transaction. */
    public void checkCommit(CommitLabels commit, boolean isSkipped) {
        if (assignmentCount != settings.getLabelAssignmentCount()) {
            assignmentCount = settings.getLabelAssignmentCount();
            forgetTransactions();
        }
        sentLabels = commit.streamSkippingLabels()
                .map(label -> new Change.RecordLabel(label.tableId(), label.label()))
                .toList();
        for (Change.RecordLabel label : sentLabels) {
            if (isSkipped && labels.contains(label)) {
                sentLabels = List.of();
                isRefused = true;
                throw createRepetitionError(label);
            }
        }
    }

    public void recordSuccess(TransactionLabels transaction) {
        if (!sentLabels.isEmpty()) {
            labels.addAll(sentLabels);
            statementKeys.addAll(WriteStatement.listKeys(transaction.streamStatements()));
            sentLabels = List.of();
        }
    }

    /** After the failure of a later step, a job may start again from its first. */
    public void recordFailure(TransactionLabels transaction) {
        sentLabels = List.of();
        if (!isRefused
                && !labels.isEmpty()
                && !statementKeys.containsAll(WriteStatement.listKeys(transaction.streamStatements()))) {
            forgetTransactions();
        }
        isRefused = false;
    }

    private void forgetTransactions() {
        labels.clear();
        statementKeys.clear();
    }

    private static NyalaException createRepetitionError(Change.RecordLabel label) {
        return LoadLabels.createConflict(
                        LoadLabels.getUserLabel(label),
                        " with the same transaction, which this session has acknowledged since its SET load_label")
                .withHint(
                        "Nothing was changed. To apply the transaction again, use a new load_label, or RESET load_label."
                                + " To have it skipped as a retry, set the same load_label again.");
    }
}
