package io.nyala.daemon;

import io.nyala.coordinator.session.SessionServices;
import io.nyala.coordinator.statement.external.RefreshScheduler;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.Settings;
import io.nyala.external.cache.ExternalFiles;
import io.nyala.external.store.ConnectionsFile;
import io.nyala.external.store.ObjectStores;
import io.nyala.external.store.ObjectUrl;
import io.nyala.external.store.StoreCounters;
import io.nyala.storage.local.DiskSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A worker's access to external tables. It starts nothing unless external-locations is set. Thread-safe. */
final class ExternalTables {
    private final List<ObjectUrl> locations;
    private final ExternalFiles files;
    private volatile @Nullable RefreshScheduler scheduler;

    ExternalTables(Settings settings, DiskSet disks) {
        locations = settings.findValue(DaemonSetting.EXTERNAL_LOCATIONS).orElse(List.of());
        ConnectionsFile connections = new ConnectionsFile(
                settings.findValue(DaemonSetting.EXTERNAL_CONNECTIONS_FILE).orElse(null));
        files = new ExternalFiles(
                new ObjectStores(locations, connections), disks, settings.getValue(DaemonSetting.EXTERNAL_CACHE_SIZE));
    }

    ExternalFiles getFiles() {
        return files;
    }

    void startRefreshes(DaemonContext context, SessionServices services) {
        if (!locations.isEmpty()) {
            scheduler = context.addResource(new RefreshScheduler(
                    services, context.transport.getLocalIdentity().name()));
        }
    }

    void addMetrics(Metrics metrics) {
        RefreshScheduler refreshes = scheduler;
        if (refreshes != null) {
            StoreCounters counters = files.getStores().getCounters();
            metrics.addCounter(
                    "nyala_external_requests",
                    "Requests to external stores",
                    "attempt",
                    Map.of(
                            "first",
                            counters.requestCount(),
                            "retry",
                            counters.retryCount(),
                            "hedge",
                            counters.hedgeCount()));
            metrics.addCounter(
                    "nyala_external_read_bytes", "Bytes downloaded from external stores", counters.readByteCount());
            metrics.addGauge("nyala_external_cache_bytes", "Cached ranges of external files", files.getCachedBytes());
            metrics.addGauge(
                    "nyala_external_failing_refreshes",
                    "External tables and schemas whose last scheduled refresh on this worker has failed",
                    refreshes.getFailingCount());
        }
    }
}
