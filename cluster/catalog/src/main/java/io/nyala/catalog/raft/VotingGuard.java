package io.nyala.catalog.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.catalog.proto.ReplicaStatus;
import io.nyala.metadata.fence.RecoveryState;
import io.nyala.metadata.format.FeatureLevel;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Makes a restart on an old or empty disk safe. Raft assumes that a replica remembers its votes and entries, and a
 * restarted one cannot tell whether it does. So it takes no part until it has seen the other replicas' terms and logs,
 * and from then on acts as if it had the highest of them: it follows no earlier term, votes in no term in which it may
 * have voted, and helps elect only a log at least as advanced. It goes on without a replica only if the RecoveryRule
 * allows that. Unless a majority confirms the term, it moves to an unused term. No I/O; thread-safe.
 */
public final class VotingGuard {
    /** Elections raise the term by 1, and a jump raises it to a time in milliseconds, at least a second later. */
    private static final long MIN_TERM_JUMP = 1000;

    private static final long MAX_CLOCK_LAG = 10 * MIN_TERM_JUMP;
    private static final long OFFSET_RANGE = 1000 * MIN_TERM_JUMP;

    private final List<String> replicaNames;
    private final String localName;

    @GuardedBy("this")
    private RecoveryState localState;

    @GuardedBy("this")
    private boolean open;

    @GuardedBy("this")
    private boolean termComparedWithAll;

    @GuardedBy("this")
    private long term;

    @GuardedBy("this")
    private TermIndex lastEntry = TermIndex.INITIAL_VALUE;

    private @Nullable TermIndex catchUpTarget;

    @GuardedBy("this")
    private Map<String, ReplicaStatus> peerStatuses = Map.of();

    /** Outlasts a peer's silence, since one that cannot read the log keeps restarting it. */
    @GuardedBy("this")
    private final Map<String, Integer> featureLevelsByPeerName = new LinkedHashMap<>();

    /** @param localState EMPTY or RESTARTED */
    public VotingGuard(List<String> replicaNames, String localName, RecoveryState localState) {
        this.replicaNames = replicaNames;
        this.localName = localName;
        this.localState = localState;
        this.open = replicaNames.size() == 1;
    }

    /**
     * Whether a leader whose log has an entry of leaderEntryTerm may have been elected without the entries of
     * localEntryTerm, even if they were committed. Such entries must not be overwritten.
     */
    public static boolean isAcrossTermJump(long localEntryTerm, long leaderEntryTerm) {
        return Math.abs(leaderEntryTerm - localEntryTerm) >= MIN_TERM_JUMP;
    }

    /**
     * Takes the statuses that the other replicas gave after this process started.
     *
     * @param electionStalled whether no leader has been elected for long. The most advanced peer then counts as silent,
     *     since its disk may be full.
     * @param hasEvidence applies the RecoveryRule to the given states of the replicas
     * @param unusedTerm the time in milliseconds, normally above every term so far. An absent replica may have entries of terms that the others have forgotten,
     *     and Raft would take new entries with the same term and index to be equal to them.
     */
    public synchronized void recordStatuses(
            TermIndex ownLastEntry,
            Map<String, ReplicaStatus> statuses,
            boolean electionStalled,
            Predicate<Map<String, RecoveryState>> hasEvidence,
            long unusedTerm) {
        peerStatuses = statuses;
        statuses.forEach((name, status) -> featureLevelsByPeerName.put(name, status.getSupportedFeatureLevel()));
        if (localState == RecoveryState.CONTINUOUS) {
            return;
        }
        if (electionStalled && statuses.size() > 1) {
            Map<String, ReplicaStatus> others = new LinkedHashMap<>(statuses);
            others.values().remove(Collections.max(statuses.values(), Comparator.comparing(VotingGuard::getLastEntry)));
            compareLogs(hasEvidence.test(collectStates(others, 0)) ? others : statuses, unusedTerm);
        } else if (statuses.size() == replicaNames.size() - 1
                || (statuses.size() >= replicaNames.size() / 2 && hasEvidence.test(collectStates(statuses, 0)))) {
            compareLogs(statuses, unusedTerm);
        }
        checkCaughtUp(ownLastEntry);
    }

    /** Call when this replica has verified its log as the leader. */
    public synchronized void markCaughtUp() {
        localState = RecoveryState.CONTINUOUS;
        // Raft now compares candidates with the replica's own log. The last entry seen may exist only on a leader that
        // then fails.
        lastEntry = TermIndex.INITIAL_VALUE;
    }

    /**
     * Returns the state of every replica as of the last statuses.
     *
     * @param leaderTerm the term that this replica leads, or 0. A leader's log is known to contain only those of its followers.
     */
    public synchronized Map<String, RecoveryState> getReplicaStates(long leaderTerm) {
        return collectStates(peerStatuses, leaderTerm);
    }

    /** Returns the highest feature level that every replica supports as of the last statuses, or 0 if one was silent. */
    public synchronized int getCommonFeatureLevel() {
        return peerStatuses.size() < replicaNames.size() - 1
                ? 0
                : peerStatuses.values().stream()
                        .mapToInt(ReplicaStatus::getSupportedFeatureLevel)
                        .reduce(FeatureLevel.SUPPORTED, Math::min);
    }

    /** Names each replica that lacks FeatureLevel.MINIMUM or clusterLevel. Its log may have stopped, which its release may not report. */
    synchronized List<String> listLevelAlerts(int clusterLevel) {
        return featureLevelsByPeerName.entrySet().stream()
                .filter(peer -> peer.getValue() < Math.max(clusterLevel, FeatureLevel.MINIMUM))
                .map(peer -> peer.getValue() >= clusterLevel
                        ? "the catalog replica " + peer.getKey() + " runs an earlier release, and "
                                + FeatureLevel.FULL_STOP_HINT
                        : "the catalog replica %s last reported feature level %d, but the cluster has level %d; upgrade it"
                                .formatted(peer.getKey(), peer.getValue(), clusterLevel))
                .toList();
    }

    public synchronized ReplicaStatus.Builder createStatus(long currentTerm, TermIndex ownLastEntry, boolean serving) {
        return ReplicaStatus.newBuilder()
                .setTerm(currentTerm)
                .setLastEntryTerm(ownLastEntry.getTerm())
                .setLastEntryIndex(ownLastEntry.getIndex())
                .setServing(serving)
                .setVoting(open)
                .setCaughtUp(localState == RecoveryState.CONTINUOUS)
                .setEmptyDisk(localState == RecoveryState.EMPTY);
    }

    /** Returns the term to which the replica must raise its own. */
    public synchronized long getTerm() {
        return term;
    }

    public synchronized boolean isCaughtUp() {
        return localState == RecoveryState.CONTINUOUS;
    }

    /** Whether this replica has caught up, and entry is not before the one with which it did so. */
    synchronized boolean isCaughtUpAt(TermIndex entry) {
        return isCaughtUp() && (catchUpTarget == null || entry.compareTo(catchUpTarget) >= 0);
    }

    synchronized boolean mayFollow(long leaderTerm) {
        return open && leaderTerm >= term;
    }

    /** Whether Raft may see a leader's request. Once currentTerm is raised, Raft's refusal deposes an earlier leader. */
    public synchronized boolean mayHandleAppend(long leaderTerm, long currentTerm) {
        return mayFollow(Math.max(leaderTerm, currentTerm));
    }

    /** Applies to the replica's own candidacy too. A pre-vote is not binding and does not carry the election's term. */
    public synchronized boolean mayVote(boolean preVote, long candidateTerm, TermIndex candidateLastEntry) {
        return open && (preVote || candidateTerm > term) && candidateLastEntry.compareTo(lastEntry) >= 0;
    }

    @GuardedBy("this")
    private void compareLogs(Map<String, ReplicaStatus> statuses, long unusedTerm) {
        boolean comparedWithAll = statuses.size() == replicaNames.size() - 1;
        TermIndex highestEntry = statuses.values().stream()
                .map(VotingGuard::getLastEntry)
                .max(TermIndex::compareTo)
                .orElse(lastEntry);
        // Later terms are those of elections that this replica has taken part in, which need not be repeated.
        if (!open || (comparedWithAll && !termComparedWithAll)) {
            statuses.values().forEach(status -> term = Math.max(term, status.getTerm()));
        }
        // A majority that has restarted may have forgotten a whole term, and with it that its leader was deposed.
        long votingCount =
                statuses.values().stream().filter(ReplicaStatus::getVoting).count();
        boolean mayHaveForgottenTerm = !open && votingCount <= replicaNames.size() / 2;
        if (mayHaveForgottenTerm || (!comparedWithAll && highestEntry.compareTo(lastEntry) < 0)) {
            // A clock that is behind the term would give the same sum after every loss of the disks.
            long offset = term - unusedTerm > MAX_CLOCK_LAG ? unusedTerm % OFFSET_RANGE : 0;
            term = Math.max(term + MIN_TERM_JUMP + offset, unusedTerm);
        }
        lastEntry = highestEntry;
        open = true;
        termComparedWithAll |= comparedWithAll;
    }

    /** The replica has caught up once it has all that a serving leader, whom it may follow, had after its start. */
    @GuardedBy("this")
    private void checkCaughtUp(TermIndex ownLastEntry) {
        if (catchUpTarget == null) {
            peerStatuses.values().stream()
                    .filter(status -> status.getServing() && mayFollow(status.getTerm()))
                    .forEach(status -> catchUpTarget = getLastEntry(status));
        }
        if (catchUpTarget != null && ownLastEntry.compareTo(catchUpTarget) >= 0) {
            markCaughtUp();
        }
    }

    @GuardedBy("this")
    private Map<String, RecoveryState> collectStates(Map<String, ReplicaStatus> statuses, long leaderTerm) {
        Map<String, RecoveryState> states = new LinkedHashMap<>();
        for (String name : replicaNames) {
            ReplicaStatus status = statuses.get(name);
            states.put(
                    name,
                    status == null || (leaderTerm != 0 && status.getLastEntryTerm() != leaderTerm)
                            ? RecoveryState.SILENT
                            : RecoveryState.fromAnswer(status.getCaughtUp(), status.getEmptyDisk()));
        }
        states.put(localName, localState);
        return states;
    }

    private static TermIndex getLastEntry(ReplicaStatus status) {
        return TermIndex.valueOf(status.getLastEntryTerm(), status.getLastEntryIndex());
    }
}
