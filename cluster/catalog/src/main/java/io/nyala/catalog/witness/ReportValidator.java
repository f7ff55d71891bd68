package io.nyala.catalog.witness;

import io.nyala.catalog.context.CatalogRuntime;
import io.nyala.catalog.context.LeaderAnnouncer;
import io.nyala.catalog.context.WorkerRegistry;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.fence.Standbys;
import io.nyala.metadata.proto.WorkerReport;
import io.nyala.metadata.state.MetadataState;
import org.jspecify.annotations.Nullable;

/**
 * Decides which reports may count toward an acknowledgement. A node that recovers takes the witnesses' positions as
 * complete, and does not learn of a commit that is acknowledged afterwards with the help of an earlier report or by a
 * deposed leader. So when a witness has restarted or has answered such a node, the leader discards all reports,
 * confirms its leadership, and asks for new ones. Confined to the control loop.
 */
public final class ReportValidator {
    private static final long NO_ROUND = -1;

    private final CatalogRuntime runtime;
    private final WorkerRegistry workers;
    private final LeaderAnnouncer announcer;
    private long validRound = NO_ROUND;
    private long invalidationCount;
    private boolean confirming;

    public ReportValidator(CatalogRuntime runtime, WorkerRegistry workers, LeaderAnnouncer announcer) {
        this.runtime = runtime;
        this.workers = workers;
        this.announcer = announcer;
    }

    boolean isValid(WorkerReport report) {
        return report.getReportRound() == validRound
                || !runtime.rules().contains(FenceRule.RECOVERY_INVALIDATES_REPORTS);
    }

    /** Call before the report of worker is used. */
    public void handleReport(WorkerRegistry.Worker worker, WorkerRegistry.@Nullable Worker previous) {
        if (!isWitness(worker)) {
            return;
        }
        if (previous == null
                || previous.report().getStartIncarnation() != worker.report().getStartIncarnation()
                || previous.report().getRecoveryAnswerCount() != worker.report().getRecoveryAnswerCount()) {
            validRound = NO_ROUND;
            invalidationCount++;
            confirmLeadership();
        } else if (validRound != NO_ROUND && worker.report().getReportRound() != validRound) {
            announcer.sendAnnouncement(worker);
        }
    }

    /** Starts a new round if there is no valid one. Call at the start and at every tick. */
    public void confirmLeadership() {
        runtime.transport().getControlLoop().checkInLoop();
        if (validRound != NO_ROUND || confirming) {
            return;
        }
        confirming = true;
        long countAtStart = invalidationCount;
        long announcementId = announcer.getAnnouncement().getAnnouncementId();
        runtime.log()
                .awaitLinearizableRead()
                .whenCompleteAsync(
                        (_, error) -> {
                            confirming = false;
                            if (error != null
                                    || announcementId
                                            != announcer.getAnnouncement().getAnnouncementId()) {
                                return;
                            }
                            if (countAtStart == invalidationCount) {
                                validRound = announcer.startReportRound();
                                workers.getConnectedWorkers()
                                        .filter(this::isWitness)
                                        .forEach(announcer::sendAnnouncement);
                            }
                            confirmLeadership();
                        },
                        runtime.transport().getControlLoop());
    }

    /** A standby counts too, since its reports can confirm an override. */
    private boolean isWitness(WorkerRegistry.Worker worker) {
        MetadataState state = runtime.store().getState();
        Standbys standbys = Standbys.readFrom(state);
        return standbys.listHolders(state.getWitnesses()).contains(worker.getName())
                || standbys.listPreviousHolders(state.getWitnesses()).contains(worker.getName());
    }
}
