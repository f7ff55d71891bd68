package io.nyala.metadata.fence;

import java.util.Set;

/**
 * The conditions without which a read is stale or a commit is lost. The product always applies all of them; the
 * simulation leaves out one at a time to prove that it would notice.
 */
public enum FenceRule {
    /** A sync commit is acknowledged only after a majority of the witnesses has fsynced it. */
    MAJORITY_APPLIES_COMMIT,
    /** A majority of the old witness set applies a change of the set before any later commit is acknowledged. */
    OLD_SET_CONFIRMS_CHANGE,
    /** A poll that reveals a new witness set is repeated on that set. */
    REPEAT_POLL_ON_NEW_SET,
    /** A restarted worker counts as continuous only after it has caught up. */
    CATCH_UP_AFTER_RESTART,
    /** A catalog leader waits for the RecoveryRule however long that takes. */
    LEADER_WAITS_FOR_EVIDENCE,
    /** Answers of all witnesses do not replace the RecoveryRule, since silent catalog replicas are holders too. */
    FENCE_COUNTS_SILENT_REPLICAS,
    /** A commit without sync is acknowledged only once a majority of the witnesses has it, like a sync commit. */
    UNSYNCHRONIZED_COMMIT_IS_DURABLE,
    /** A worker never replaces its metadata by a history that lacks one of its commits. */
    WORKER_KEEPS_FORKED_HISTORY,
    /** A catalog leader never replaces its metadata by a history that lacks one of its commits. */
    LEADER_KEEPS_FORKED_HISTORY,
    /** The files that a commit removes are deleted only after a majority of the witnesses has that commit, and its purge. */
    PURGE_WAITS_FOR_WITNESSES,
    /** The files of an aborted write are deleted only after a sync commit that follows the abort is acknowledged. */
    DELETION_WAITS_FOR_DURABLE_ABORT,
    /** A write id is handed out only after an acknowledged commit has made every later epoch skip it. */
    WRITE_ID_WAITS_FOR_DURABLE_EPOCH,
    /** An object id is handed out only after an acknowledged commit has followed its allocation. */
    OBJECT_ID_WAITS_FOR_DURABLE_ALLOCATION,
    /** A removed witness is not counted as having applied a commit. */
    REMOVED_WITNESS_APPLIES_NOTHING,
    /** Removing a silent witness does not lower the number of witnesses that must apply a change of the set. */
    REMOVED_WITNESS_MAY_RUN,
    /** A leader discards the reports that precede a witness's restart, or its answer to a recovering node. */
    RECOVERY_INVALIDATES_REPORTS,
    /** A recovery that rests on restarted witnesses also hears from the nodes that would hold their replacement by an operator. */
    RECOVERY_HEARS_OVERRIDE_HOLDERS,
    /** A query reads only commits that a majority of the witnesses has fsynced. */
    READ_WAITS_FOR_STABLE_COMMITS,
    /** Until a majority of the witnesses has its epoch, a leader takes no commit, and adopts one that a witness has gained. */
    NEW_EPOCH_IS_PROVISIONAL,
    /** A commit enters the log only before the deadline at which its sender reports an unknown outcome. */
    COMMIT_EXPIRES,
    /** A rejection is reported only if no other copy of the commit can still be applied. */
    REJECTION_COVERS_ALL_COPIES;

    public static final Set<FenceRule> ALL = Set.of(values());
}
