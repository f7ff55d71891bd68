package io.nyala.metadata.fence;

import java.util.Set;

/**
 * The conditions without which the visibility fence serves stale metadata. The product always applies all of them; the
 * simulation leaves out one at a time to prove that it would notice.
 */
public enum FenceRule {
    /** A sync commit is acknowledged only after a majority of the witnesses has fsynced it. */
    MAJORITY_APPLIES_COMMIT,
    /** A majority of the old witness set applies a change of the set before any later commit is acknowledged. */
    OLD_SET_CONFIRMS_CHANGE,
    /** A poll that reveals a new witness set is repeated on that set. */
    REPEAT_POLL_ON_NEW_SET,
    /** A restarted worker counts toward a read quorum only after it has caught up with the catalog. */
    CATCH_UP_AFTER_RESTART;

    public static final Set<FenceRule> ALL = Set.of(values());
}
