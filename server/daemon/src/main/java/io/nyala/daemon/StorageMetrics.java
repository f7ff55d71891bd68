package io.nyala.daemon;

import io.nyala.storage.StorageStatistics;

/** The metrics of a worker's file store. */
final class StorageMetrics {
    private StorageMetrics() {}

    static void addTo(Metrics metrics, StorageStatistics storage) {
        metrics.addGauge("nyala_replicas", "Data files on this worker's disk", (double) storage.replicaCount());
        metrics.addGauge(
                "nyala_disk_free_bytes", "Free space on the disk of the data files", (double) storage.usableBytes());
        metrics.addGauge("nyala_damaged_replicas", "Missing or corrupt replicas that are not yet restored", (double)
                storage.damagedCount());
        metrics.addCounter(
                "nyala_restored_replicas", "Replicas restored from other workers", (double) storage.restoredCount());
        metrics.addCounter(
                "nyala_scrubbed_replicas", "Replicas verified by the scrub", (double) storage.scrubbedCount());
        metrics.addCounter("nyala_moved_replica_sets", "Replica sets moved for repair, draining or balance", (double)
                storage.movedSetCount());
        metrics.addCounter("nyala_merged_files", "Small files replaced by compaction", (double) storage.mergedCount());
        metrics.addCounter(
                "nyala_deleted_replicas", "Replicas deleted by a log record", (double) storage.deletedCount());
    }
}
