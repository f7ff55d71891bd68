package io.nyala.runtime.attempt;

import io.netty.buffer.ByteBuf;
import io.nyala.health.WorkerInfo;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Payloads;
import io.nyala.runtime.history.AttemptProfile.NodeProfile;
import io.nyala.runtime.schedule.Exclusions;
import io.nyala.runtime.schedule.FragmentScheduler;
import io.nyala.runtime.schedule.Participant;
import io.nyala.runtime.schedule.Schedule;
import io.nyala.worker.exchange.MessageTypes;
import io.nyala.worker.proto.AttemptReference;
import io.nyala.worker.proto.BackupSpec;
import io.nyala.worker.proto.NodeReport;
import io.nyala.worker.proto.NodeStatistics;
import io.nyala.worker.proto.StartRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The backup scans of one attempt: second executions of a late node's replaceable fragments, on other replicas of its
 * files. The attempt never depends on them, so their failures are ignored. Confined to the query's event queue.
 */
final class BackupScans {
    /** The processor time of one more worker's messages and compilation. */
    private static final double START_NANOS = 2_000_000;

    private static final class Backup {
        final BackupSpec spec;
        final WorkerInfo worker;
        final int nodeIndex;

        @Nullable
        Connection connection;

        @Nullable
        NodeProfile profile;

        boolean isEnded;

        Backup(BackupSpec spec, WorkerInfo worker, int nodeIndex) {
            this.spec = spec;
            this.worker = worker;
            this.nodeIndex = nodeIndex;
        }
    }

    private final AttemptRuntime runtime;
    private final QueryEnvironment environment;
    private final QueryRequest request;
    private final Schedule schedule;
    private final StartEncoder encoder;
    private final long attemptId;
    private final List<Backup> backups = new ArrayList<>(0);
    private int groupCount;

    BackupScans(
            AttemptRuntime runtime,
            QueryEnvironment environment,
            QueryRequest request,
            Schedule schedule,
            StartEncoder encoder,
            long attemptId) {
        this.runtime = runtime;
        this.environment = environment;
        this.request = request;
        this.schedule = schedule;
        this.encoder = encoder;
        this.attemptId = attemptId;
    }

    /** Starts a group for nodeIndex, unless the budget is spent or a file has no replica outside exclusions. */
    void startGroup(int nodeIndex, Exclusions exclusions) {
        Participant lateNode = schedule.participants().get(nodeIndex);
        for (Backup backup : backups) {
            if (!backup.isEnded || backup.profile == null) {
                exclusions.avoidWorker(backup.worker.name());
            }
        }
        List<Participant> members = FragmentScheduler.placeBackups(
                request.query().plan(),
                schedule,
                lateNode,
                runtime.createSchedulingInput(request, exclusions, environment.random()));
        if (members.isEmpty()
                || !runtime.getBackupBudget()
                        .acquireTokens(getPriceFactor(lateNode) * getCostNanos(lateNode, members.size()))) {
            return;
        }
        BackupSpec.Builder spec = BackupSpec.newBuilder().setGroupId(++groupCount);
        for (int fragmentId : lateNode.getFragmentIds()) {
            spec.putGroupFileCounts(
                    fragmentId, encoder.getTally(fragmentId, lateNode).fileCount());
        }
        for (Participant member : members) {
            Backup backup = new Backup(spec.setBackupId(backups.size() + 1).build(), member.getWorker(), nodeIndex);
            backups.add(backup);
            ByteBuf payload = encoder.encodeBackup(nodeIndex, member, backup.spec);
            if (member.getWorker().name().equals(getCoordinatorName())) {
                runtime.getHost()
                        .startBackupLocally(Payloads.parse(StartRequest.parser(), payload), runtime::receiveReport);
                payload.release();
            } else {
                backup.connection = runtime.sendStart(member.getWorker(), payload, environment.queryId());
                backup.isEnded = backup.connection == null;
            }
        }
    }

    /** Returns whether the report is the last of a group in which every member succeeded. */
    boolean recordReport(NodeReport report, long elapsedNanos) {
        Backup backup = backups.get(report.getBackupId() - 1);
        backup.isEnded |= report.getIsComplete() || report.hasFailure();
        if (!report.hasStatistics()) {
            return false;
        }
        NodeStatistics statistics = report.getStatistics();
        backup.profile = new NodeProfile(backup.worker.name(), elapsedNanos - statistics.getElapsedNanos(), statistics);
        return backups.stream()
                .allMatch(other -> other.spec.getGroupId() != backup.spec.getGroupId() || other.profile != null);
    }

    int getScanCount() {
        return backups.size();
    }

    Set<String> collectBackedUpNames() {
        return backups.isEmpty()
                ? Set.of()
                : backups.stream()
                        .map(backup -> schedule.participants()
                                .get(backup.nodeIndex)
                                .getWorker()
                                .name())
                        .collect(Collectors.toSet());
    }

    /** Returns the rows that the backup scans of nodeIndex have reported. */
    long getScannedRowCount(int nodeIndex) {
        long rowCount = 0;
        for (Backup backup : backups) {
            if (backup.nodeIndex == nodeIndex && backup.profile != null) {
                rowCount += backup.profile.statistics().getScannedRowCount();
            }
        }
        return rowCount;
    }

    long getCpuNanos() {
        long cpuNanos = 0;
        for (Backup backup : backups) {
            cpuNanos += backup.profile == null ? 0 : backup.profile.statistics().getCpuNanos();
        }
        return cpuNanos;
    }

    void cancelScans() {
        for (Backup backup : backups) {
            AttemptReference reference = AttemptReference.newBuilder()
                    .setAttemptId(attemptId)
                    .setBackupId(backup.spec.getBackupId())
                    .build();
            if (!backup.isEnded && backup.connection != null) {
                backup.connection.send(MessageTypes.CANCEL, reference);
            } else if (!backup.isEnded) {
                runtime.getHost().cancelAttempt(reference);
            }
        }
    }

    /** Returns what the replaceable fragments of node cost the cluster when workerCount workers share them. */
    static double getCostNanos(Participant node, int workerCount) {
        return node.getReplaceableWorkNanos() + workerCount * START_NANOS;
    }

    /**
     * Many late nodes mean a burst, in which backup scans would make the other replicas late in turn, so each further group
     * costs more. A flagged worker is not merely busy. See journal/backup-scans.md.
     */
    private double getPriceFactor(Participant lateNode) {
        return runtime.isFlagged(lateNode.getWorker().name()) ? 1 : Math.pow(groupCount + 1, 2);
    }

    private String getCoordinatorName() {
        return schedule.participants().getFirst().getWorker().name();
    }
}
