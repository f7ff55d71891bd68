package io.nyala.runtime.attempt;

import io.netty.buffer.ByteBuf;
import io.nyala.health.WorkerInfo;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Payloads;
import io.nyala.runtime.history.ProfileCollector;
import io.nyala.runtime.schedule.Exclusions;
import io.nyala.runtime.schedule.FragmentScheduler;
import io.nyala.runtime.schedule.Participant;
import io.nyala.runtime.schedule.Schedule;
import io.nyala.worker.exchange.MessageTypes;
import io.nyala.worker.proto.AttemptReference;
import io.nyala.worker.proto.BackupSpec;
import io.nyala.worker.proto.NodeReport;
import io.nyala.worker.proto.StartRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The backup scans of one attempt: second executions of a late node's replaceable fragments, on other replicas of its
 * files. The attempt never depends on them, so their failures are ignored. Confined to the query's event queue.
 */
final class BackupScans {
    /** The processor time of one more worker's messages and compilation. */
    private static final double START_NANOS = 2_000_000;

    private static final class Backup {
        final int nodeIndex;
        final BackupSpec spec;
        final WorkerInfo worker;

        @Nullable
        Connection connection;

        boolean hasStatistics;
        boolean isEnded;
        boolean isCancelled;

        Backup(int nodeIndex, BackupSpec spec, WorkerInfo worker) {
            this.nodeIndex = nodeIndex;
            this.spec = spec;
            this.worker = worker;
        }
    }

    private final AttemptRuntime runtime;
    private final QueryEnvironment environment;
    private final QueryRequest request;
    private final Schedule schedule;
    private final StartEncoder encoder;
    private final ProfileCollector collector;
    private final List<Backup> backups = new ArrayList<>(0);
    private int groupCount;

    BackupScans(
            AttemptRuntime runtime,
            QueryEnvironment environment,
            QueryRequest request,
            Schedule schedule,
            StartEncoder encoder,
            ProfileCollector collector) {
        this.runtime = runtime;
        this.environment = environment;
        this.request = request;
        this.schedule = schedule;
        this.encoder = encoder;
        this.collector = collector;
    }

    /**
     * Starts a group for the late node, unless the budget is spent or a file has no replica outside exclusions. The work of a
     * silent node is not being done, so its group is not charged.
     *
     * @param usedCpuNanos the processor time that the node has reported, which may exceed its estimate
     */
    void startGroup(ScanTracker.LateNode late, long usedCpuNanos, Exclusions exclusions) {
        int nodeIndex = late.nodeIndex();
        Participant lateNode = schedule.participants().get(nodeIndex);
        for (Backup backup : backups) {
            if (!backup.hasStatistics && backup.nodeIndex == nodeIndex) {
                exclusions.excludeWorker(backup.worker);
            } else if (!backup.isEnded || !backup.hasStatistics) {
                exclusions.avoidWorker(backup.worker.name());
            }
        }
        List<Participant> members = FragmentScheduler.placeBackups(
                request.query().plan(),
                schedule,
                lateNode,
                runtime.createSchedulingInput(request, exclusions, environment.random()));
        double costNanos = Math.max(getCostNanos(lateNode, members.size()), (double) usedCpuNanos);
        if (members.isEmpty() || (!late.isSilent() && !runtime.getBackupBudget().acquireTokens(costNanos))) {
            return;
        }
        BackupSpec.Builder spec = BackupSpec.newBuilder().setGroupId(++groupCount);
        for (int fragmentId : lateNode.getFragmentIds()) {
            spec.putGroupFileCounts(
                    fragmentId, encoder.getTally(fragmentId, lateNode).fileCount());
        }
        for (Participant member : members) {
            Backup backup =
                    new Backup(nodeIndex, spec.setBackupId(backups.size() + 1).build(), member.getWorker());
            backups.add(backup);
            collector.addBackup(nodeIndex, groupCount);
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
    boolean recordReport(NodeReport report) {
        Backup backup = backups.get(report.getBackupId() - 1);
        backup.isEnded |= report.getIsComplete() || report.hasFailure();
        if (!report.hasStatistics() || backup.isCancelled) {
            return false;
        }
        backup.hasStatistics = true;
        return backups.stream()
                .allMatch(other -> other.spec.getGroupId() != backup.spec.getGroupId() || other.hasStatistics);
    }

    /** Whether a group has been started for nodeIndex. */
    boolean hasGroup(int nodeIndex) {
        return backups.stream().anyMatch(backup -> backup.nodeIndex == nodeIndex);
    }

    /** Cancels the running backup scans of the late nodes whose index satisfies isSelected. */
    void cancelScans(AttemptReference attempt, IntPredicate isSelected) {
        for (Backup backup : backups) {
            if (backup.isEnded || !isSelected.test(backup.nodeIndex)) {
                continue;
            }
            backup.isEnded = true;
            backup.isCancelled = true;
            AttemptReference reference =
                    attempt.toBuilder().setBackupId(backup.spec.getBackupId()).build();
            if (backup.connection != null) {
                backup.connection.send(MessageTypes.CANCEL, reference);
            } else {
                runtime.getHost().cancelAttempt(reference);
            }
        }
    }

    /** Returns what the replaceable fragments of node cost the cluster when workerCount workers share them. */
    static double getCostNanos(Participant node, int workerCount) {
        return node.getReplaceableCpuNanos() + workerCount * START_NANOS;
    }

    private String getCoordinatorName() {
        return schedule.participants().getFirst().getWorker().name();
    }
}
