package io.nyala.catalog.context;

import io.nyala.metadata.proto.LeaderAnnouncement;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.protocol.MetadataMessages;
import java.util.List;
import java.util.stream.Stream;

/** What this replica tells its workers about its role. A worker answers each announcement with a report. Confined to the control loop. */
public final class LeaderAnnouncer {
    private final WorkerRegistry workers;
    private volatile LeaderAnnouncement announcement = LeaderAnnouncement.getDefaultInstance();

    public LeaderAnnouncer(WorkerRegistry workers) {
        this.workers = workers;
    }

    /** Thread-safe. */
    public LeaderAnnouncement getAnnouncement() {
        return announcement;
    }

    /** @param term 0 if this replica does not lead */
    public void announceRole(long term, boolean serving) {
        announcement = announcement.toBuilder()
                .setAnnouncementId(announcement.getAnnouncementId() + 1)
                .setTerm(term)
                .setLeading(term != 0)
                .setServing(serving)
                .setProvisional(serving)
                .clearRecovery()
                .clearLacksWitnesses()
                .build();
        workers.getConnectedWorkers().forEach(this::sendAnnouncement);
    }

    public void announceRecoveryStatus(RecoveryStatus status) {
        if (!status.equals(announcement.getRecovery())) {
            announcement = announcement.toBuilder().setRecovery(status).build();
            workers.getConnectedWorkers().forEach(this::sendAnnouncement);
        }
    }

    public void announceWitnessOutage(boolean lacksWitnesses) {
        if (lacksWitnesses != announcement.getLacksWitnesses()) {
            announcement =
                    announcement.toBuilder().setLacksWitnesses(lacksWitnesses).build();
            workers.getConnectedWorkers().forEach(this::sendAnnouncement);
        }
    }

    /** Call once a majority of the witnesses has the epoch of this serving leader. */
    public void announceConfirmedEpoch() {
        announcement = announcement.toBuilder().setProvisional(false).build();
        workers.getConnectedWorkers().forEach(this::sendAnnouncement);
    }

    /** The other workers learn position from the replies of the witnesses. */
    public void announceStablePosition(LogPosition position, List<String> witnessNames) {
        announcement = announcement.toBuilder().setStable(position).build();
        witnessNames.stream()
                .flatMap(name -> Stream.ofNullable(workers.findWorker(name)))
                .forEach(this::sendAnnouncement);
    }

    /** Returns the new round, which each worker learns with its next announcement. */
    public long startReportRound() {
        announcement = announcement.toBuilder()
                .setReportRound(announcement.getReportRound() + 1)
                .build();
        return announcement.getReportRound();
    }

    public void sendAnnouncement(WorkerRegistry.Worker worker) {
        worker.connection().send(MetadataMessages.ANNOUNCE_LEADER, announcement);
    }
}
