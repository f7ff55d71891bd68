package io.nyala.coordinator.statement.external;

import io.nyala.common.ErrorKind;
import io.nyala.common.FatalErrors;
import io.nyala.common.NyalaException;
import io.nyala.common.ServiceSteps;
import io.nyala.common.ThreadPools;
import io.nyala.coordinator.session.SessionServices;
import io.nyala.coordinator.write.MaintenanceTransaction;
import io.nyala.external.iceberg.IcebergCatalogs;
import io.nyala.external.table.ExternalDefinition;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.runtime.schedule.CacheHolders;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Refreshes the external tables and schemas that have a refresh_interval, each on one worker. */
public final class RefreshScheduler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RefreshScheduler.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int CONCURRENCY = 4;

    /** Finding the intervals passes over all relations, so it is repeated only after a poll for each this many of them. */
    private static final int RELATIONS_PER_POLL = 1000;

    private final SessionServices services;
    private final String localName;
    private final Thread thread;
    private final ExecutorService executor = ThreadPools.createOnDemandPool("external-schedule", CONCURRENCY);
    private final Set<Integer> runningIds = ConcurrentHashMap.newKeySet();
    private final Map<Integer, String> errorsById = new ConcurrentHashMap<>();

    // The following fields are confined to thread.
    private final Map<Integer, Long> startNanosById = new HashMap<>();
    private Map<Integer, Duration> intervalsById = Map.of();
    private long listedVersion;
    private long pollCount;

    public RefreshScheduler(SessionServices services, String localName) {
        this.services = services;
        this.localName = localName;
        thread = Thread.ofVirtual().name("external-schedule").start(FatalErrors.wrapEssential(this::runPolls));
    }

    /** Returns the number of this worker's tables and schemas whose last scheduled refresh has failed. */
    public int getFailingCount() {
        return errorsById.size();
    }

    @Override
    public void close() {
        thread.interrupt();
        executor.shutdownNow();
    }

    private void runPolls() {
        while (true) {
            try {
                Thread.sleep(POLL_INTERVAL);
            } catch (InterruptedException _) {
                return;
            }
            ServiceSteps.runStep(
                    this::startDueRefreshes, failure -> LOG.warn("Cannot schedule refreshes: {}", failure.toString()));
        }
    }

    private void startDueRefreshes() {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        if (pollCount++ % (1 + snapshot.getRelations().size() / RELATIONS_PER_POLL) == 0
                && snapshot.getVersion() != listedVersion) {
            intervalsById = findIntervals(snapshot);
            listedVersion = snapshot.getVersion();
            startNanosById.keySet().retainAll(intervalsById.keySet());
            errorsById.keySet().retainAll(intervalsById.keySet());
        }
        long nowNanos = System.nanoTime();
        intervalsById.forEach((objectId, interval) -> {
            if (nowNanos - startNanosById.getOrDefault(objectId, nowNanos - interval.toNanos()) >= interval.toNanos()) {
                startNanosById.put(objectId, nowNanos);
                if (!isOwner(objectId)) {
                    errorsById.remove(objectId);
                } else if (runningIds.add(objectId)) {
                    executor.execute(() -> refreshObject(objectId));
                }
            }
        });
    }

    private static Map<Integer, Duration> findIntervals(MetadataSnapshot snapshot) {
        Map<Integer, Duration> intervalsById = new HashMap<>();
        snapshot.getTables()
                .filter(TableMetadata::isExternal)
                .forEach(table -> intervalsById.put(
                        table.getId(), ExternalDefinition.of(table).getRefreshInterval()));
        for (Schema schema : snapshot.getSchemas()) {
            ExternalSchemas.findDefinition(snapshot, schema.id())
                    .ifPresent(definition -> intervalsById.put(schema.id(), definition.getRefreshInterval()));
        }
        intervalsById.values().removeIf(Duration::isZero);
        return intervalsById;
    }

    private boolean isOwner(int objectId) {
        return new CacheHolders(services.fileStore()
                                .getMaintenanceView(services.membership().getView()))
                        .listHolders(objectId)
                        .indexOf(localName)
                == 0;
    }

    private void refreshObject(int objectId) {
        try {
            ServiceSteps.runStep(() -> runRefresh(objectId), failure -> recordFailure(objectId, failure));
        } finally {
            runningIds.remove(objectId);
        }
    }

    private void runRefresh(int objectId) {
        MaintenanceTransaction.runStatement(services, context -> {
            MetadataSnapshot snapshot = context.getScope().getSnapshot();
            try (IcebergCatalogs catalogs = ExternalCommand.openCatalogs(context)) {
                snapshot.findTable(objectId)
                        .ifPresent(table -> ExternalCommand.refreshTable(context, catalogs, table, false));
                ExternalSchemas.findDefinition(snapshot, objectId)
                        .ifPresent(definition -> ExternalSchemas.synchronizeNames(
                                context, catalogs, snapshot.findSchema(objectId).orElseThrow(), definition));
            }
        });
        errorsById.remove(objectId);
    }

    private void recordFailure(int objectId, Throwable failure) {
        NyalaException error = NyalaException.from(failure);
        if (!error.hasKind(ErrorKind.CONFLICT)
                && !error.getMessage().equals(errorsById.put(objectId, error.getMessage()))) {
            MetadataSnapshot snapshot = services.metadata().getSnapshot();
            String name = snapshot.findTable(objectId)
                    .map(table -> snapshot.getSchemaName(table) + "." + table.getName())
                    .or(() -> snapshot.findSchema(objectId).map(Schema::name))
                    .orElse("a dropped object");
            LOG.warn(
                    "Could not refresh {}: {}",
                    name,
                    error.getMessage(),
                    error.hasKind(ErrorKind.BUG) ? failure : null);
        }
    }
}
