package io.nyala.storage.compaction;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.format.Extension;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.table.Retention;
import io.nyala.storage.ReplicaStatus;
import io.nyala.storage.transfer.ClusterServices;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops the partitions that are older than the Retention of their table. ShardAssignment decides which tables are this worker's. */
public record RetentionEnforcer(ClusterServices services, ReplicaStatus replicas) {
    private static final Logger LOG = LoggerFactory.getLogger(RetentionEnforcer.class);

    /** Asks for the receiver's wall clock, in milliseconds. */
    private static final int TIME_MESSAGE = 185;

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    public void registerHandler() {
        services.transport()
                .registerHandler(TIME_MESSAGE, message -> message.respond(Int64Value.of(System.currentTimeMillis())));
    }

    public void runRound() {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        ShardAssignment assignment = ShardAssignment.of(services, replicas::getMaintenanceView);
        snapshot.getTables()
                .filter(table -> assignment.ownsTable(table.getId()))
                .forEach(table -> {
                    try {
                        Retention.findFor(table).ifPresent(retention -> dropExpiredPartitions(table, retention));
                    } catch (NyalaException e) {
                        LOG.info(
                                "Could not drop the expired partitions of table {}: {}", table.getId(), e.getMessage());
                    }
                });
    }

    private void dropExpiredPartitions(TableMetadata table, Retention retention) {
        findExpiry(table, retention, Instant.now())
                .flatMap(_ -> findExpiry(table, retention, readEarliestTime()))
                .ifPresent(drop -> {
                    Change verification = new Change.SetExtension(
                            table.getId(), Extension.TABLE_RETENTION.getTag(), retention.encode(), retention.encode());
                    Change time = new Change.RecordTime(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
                    long version = services.metadata()
                            .commitChanges(List.of(verification, drop, time), List.of(), true)
                            .version();
                    LOG.info(
                            "Dropped the partitions of table {} that are older than {}, at metadata version {}",
                            table.getId(),
                            retention.text(),
                            version);
                });
    }

    private static Optional<Change> findExpiry(TableMetadata table, Retention retention, Instant now) {
        List<KeyCondition> conditions = List.of(retention.createExpiryCondition(table, now));
        return table.hasFiles(new PartitionSelection.Matching(conditions))
                ? Optional.of(new Change.DropPartitions(table.getId(), conditions))
                : Optional.empty();
    }

    /** Returns the earliest time of several workers, so that one clock that is ahead drops no data. Throws if too few run. */
    private Instant readEarliestTime() {
        MembershipView view = services.membership().getView();
        int clockCount = ClockQuorum.countRequiredClocks(services.metadata().getSnapshot(), view);
        List<String> peerNames = view.getWorkers().stream()
                .map(WorkerInfo::name)
                .filter(name -> view.isAlive(name) && !name.equals(services.getLocalName()))
                .limit(Math.max(0, clockCount - 1))
                .toList();
        if (peerNames.size() + 1 < clockCount) {
            throw new NyalaException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "the clocks of %d workers must agree, but only %d are alive"
                            .formatted(clockCount, peerNames.size() + 1));
        }
        long earliestMillis = System.currentTimeMillis();
        for (String name : peerNames) {
            earliestMillis = Math.min(
                    earliestMillis,
                    Futures.awaitResult(services.sendRequest(
                                    name,
                                    TIME_MESSAGE,
                                    Empty.getDefaultInstance(),
                                    Int64Value.parser(),
                                    REQUEST_TIMEOUT))
                            .getValue());
        }
        return Instant.ofEpochMilli(earliestMillis);
    }
}
