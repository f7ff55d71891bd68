package io.nyala.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.Settings;
import io.nyala.daemon.http.HttpRequest;
import io.nyala.daemon.http.HttpResponse;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which metrics a request may read. See journal/metrics-token.md. */
final class MetricsAccess {
    /** They tell a statement's client no more than its run time does. Any other metric may count work on hidden rows. */
    private static final Set<String> PUBLIC_NAMES = Set.of(
            "nyala_awaited_nodes",
            "nyala_certificate_expiry_seconds",
            "nyala_client_connections",
            "nyala_damaged_replicas",
            "nyala_deleted_replicas",
            "nyala_disk_free_bytes",
            "nyala_halted",
            "nyala_heap_max_bytes",
            "nyala_incarnation",
            "nyala_merged_files",
            "nyala_metadata_version",
            "nyala_metrics_withheld",
            "nyala_moved_replica_sets",
            "nyala_query_duration_seconds",
            "nyala_query_memory_limit_bytes",
            "nyala_replicas",
            "nyala_restored_replicas",
            "nyala_running_queries",
            "nyala_scrubbed_replicas",
            "nyala_service_reachable",
            "nyala_topic_received_bytes",
            "nyala_unknown_files",
            "nyala_workers");

    private final @Nullable String expectedAuthorization;
    private final BlurredValue freeBytes = new BlurredValue(new SecureRandom());

    MetricsAccess(Settings settings) {
        expectedAuthorization = settings.findValue(DaemonSetting.METRICS_TOKEN_FILE)
                .map(_ -> "Bearer " + settings.readSecretFile(DaemonSetting.METRICS_TOKEN_FILE))
                .orElse(null);
    }

    /** Exact free space would show whether a written value repeats a hidden one, since the file is then smaller. */
    HttpResponse createPublicResponse(Metrics metrics) {
        metrics.mapGauge("nyala_disk_free_bytes", freeBytes::blurValue);
        return metrics.createResponse(PUBLIC_NAMES::contains);
    }

    boolean hasToken(HttpRequest request) {
        return expectedAuthorization != null
                && MessageDigest.isEqual(
                        request.headers().getOrDefault("authorization", "").getBytes(UTF_8),
                        expectedAuthorization.getBytes(UTF_8));
    }
}
