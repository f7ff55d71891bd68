package io.nyala.runtime.history;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.runtime.history.AttemptProfile.NodeProfile;
import io.nyala.worker.proto.NodeReport;
import io.nyala.worker.proto.NodeStatistics;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the statistics of one attempt. A result does not wait for them, so reports can arrive after the attempt has
 * succeeded. Thread-safe.
 */
public final class ProfileCollector {
    private record Backup(int nodeIndex, int groupId, NodeStatistics statistics) {}

    private final List<String> workerNames;

    /** By node index, the final report, or else the last sample. */
    @GuardedBy("this")
    private final @Nullable NodeProfile[] profiles;

    @GuardedBy("this")
    private final BitSet reportedNodeIndexes = new BitSet();

    /** By backup id minus 1. */
    @GuardedBy("this")
    private final List<Backup> backups = new ArrayList<>(0);

    @GuardedBy("this")
    private final BitSet endedBackupIds = new BitSet();

    @GuardedBy("this")
    private long dispatchNanos;

    @GuardedBy("this")
    private long executionNanos;

    @GuardedBy("this")
    private @Nullable Consumer<AttemptProfile> listener;

    private final long startNanos;

    /** @param workerNames by node index */
    public ProfileCollector(List<String> workerNames, long startNanos) {
        this.workerNames = workerNames;
        this.startNanos = startNanos;
        profiles = new NodeProfile[workerNames.size()];
    }

    /** Adds the backup scan with the next id. */
    public synchronized void addBackup(int nodeIndex, int groupId) {
        backups.add(new Backup(nodeIndex, groupId, NodeStatistics.getDefaultInstance()));
    }

    /** Has no effect after the final report of nodeIndex. */
    public synchronized void recordSample(int nodeIndex, long arrivalNanos, NodeStatistics statistics) {
        if (!reportedNodeIndexes.get(nodeIndex)) {
            profiles[nodeIndex] = new NodeProfile(workerNames.get(nodeIndex), arrivalNanos, statistics);
        }
    }

    /** @param nowNanos on the clock of startNanos */
    public synchronized void recordReport(NodeReport report, long nowNanos) {
        if (report.hasStatistics() && report.getBackupId() != 0) {
            Backup backup = backups.get(report.getBackupId() - 1);
            backups.set(report.getBackupId() - 1, new Backup(backup.nodeIndex, backup.groupId, report.getStatistics()));
        } else if (report.hasStatistics()) {
            recordSample(
                    report.getNodeIndex(),
                    nowNanos - startNanos - report.getStatistics().getElapsedNanos(),
                    report.getStatistics());
        } else if (!report.hasFailure()) {
            return;
        }
        if (report.getBackupId() != 0) {
            endedBackupIds.set(report.getBackupId());
        } else if (report.hasStatistics()) {
            reportedNodeIndexes.set(report.getNodeIndex());
        }
        if (listener != null) {
            listener.accept(createProfile());
        }
    }

    public synchronized void setTimes(long newDispatchNanos, long newExecutionNanos) {
        dispatchNanos = newDispatchNanos;
        executionNanos = newExecutionNanos;
    }

    /** Whether every node has sent its final statistics, and every backup scan has done so or failed. */
    public synchronized boolean isComplete() {
        return reportedNodeIndexes.cardinality() == workerNames.size()
                && endedBackupIds.cardinality() == backups.size();
    }

    /** Passes the profile to newListener now and after each later report, in order. */
    synchronized void setListener(Consumer<AttemptProfile> newListener) {
        listener = newListener;
        newListener.accept(createProfile());
    }

    public synchronized AttemptProfile createProfile() {
        Map<Integer, Long> rowCountsByGroupId = new HashMap<>();
        long[] backupRowCounts = new long[profiles.length];
        long backupCpuNanos = 0;
        long backupByteCount = 0;
        Set<String> backedUpNames = new HashSet<>();
        for (Backup backup : backups) {
            // Each group of a node reads the same files.
            backupRowCounts[backup.nodeIndex] = Math.max(
                    backupRowCounts[backup.nodeIndex],
                    rowCountsByGroupId.merge(backup.groupId, backup.statistics.getScannedRowCount(), Long::sum));
            backupCpuNanos += backup.statistics.getCpuNanos();
            backupByteCount += backup.statistics.getScannedByteCount();
            backedUpNames.add(workerNames.get(backup.nodeIndex));
        }
        List<NodeProfile> nodes = new ArrayList<>(profiles.length);
        long backupRowCount = 0;
        for (int nodeIndex = 0; nodeIndex < profiles.length; nodeIndex++) {
            NodeProfile profile = profiles[nodeIndex];
            if (profile != null) {
                nodes.add(profile);
            }
            backupRowCount += Math.max(
                    0,
                    backupRowCounts[nodeIndex]
                            - (profile == null ? 0 : profile.statistics().getScannedRowCount()));
        }
        return new AttemptProfile(
                profiles.length,
                dispatchNanos,
                executionNanos,
                nodes,
                backups.size(),
                backupCpuNanos,
                backupByteCount,
                backupRowCount,
                backedUpNames);
    }
}
