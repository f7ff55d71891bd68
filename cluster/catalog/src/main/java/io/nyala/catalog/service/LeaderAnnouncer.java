package io.nyala.catalog.service;

import io.nyala.metadata.proto.LeaderAnnouncement;
import io.nyala.metadata.proto.RecoveryStatus;
import io.nyala.metadata.protocol.MetadataMessages;

/** What this replica tells its workers about its role. A worker answers each announcement with a report. Confined to the control loop. */
final class LeaderAnnouncer {
    private final WorkerRegistry workers;
    private volatile LeaderAnnouncement announcement = LeaderAnnouncement.getDefaultInstance();

    LeaderAnnouncer(WorkerRegistry workers) {
        this.workers = workers;
    }

    /** Thread-safe. */
    LeaderAnnouncement getAnnouncement() {
        return announcement;
    }

    /** @param term 0 if this replica does not lead */
    void announceRole(long term, boolean serving) {
        announcement = announcement.toBuilder()
                .setAnnouncementId(announcement.getAnnouncementId() + 1)
                .setTerm(term)
                .setLeading(term != 0)
                .setServing(serving)
                .clearRecovery()
                .build();
        workers.getConnectedWorkers().forEach(this::sendAnnouncement);
    }

    void announceRecoveryStatus(RecoveryStatus status) {
        if (!status.equals(announcement.getRecovery())) {
            announcement = announcement.toBuilder().setRecovery(status).build();
            workers.getConnectedWorkers().forEach(this::sendAnnouncement);
        }
    }

    /** Returns the new round, which each worker learns with its next announcement. */
    long startReportRound() {
        announcement = announcement.toBuilder()
                .setReportRound(announcement.getReportRound() + 1)
                .build();
        return announcement.getReportRound();
    }

    void sendAnnouncement(WorkerRegistry.Worker worker) {
        worker.connection().send(MetadataMessages.ANNOUNCE_LEADER, announcement);
    }
}
