package io.nyala.daemon;

import io.nyala.coordinator.Coordinator;
import io.nyala.execution.ExecutionEngine;
import io.nyala.storage.service.StorageStatistics;

/** The metrics that are read from a worker's modules. */
final class WorkerMetrics {
    private WorkerMetrics() {}

    static void addLoad(Metrics metrics, Coordinator coordinator, ExecutionEngine engine) {
        metrics.addGauge(
                "nyala_running_queries",
                "Statements that this worker is coordinating",
                coordinator.getQueryHistory().getRunningQueryCount());
        metrics.addGauge(
                "nyala_queued_queries",
                "Statements that wait for admission",
                coordinator.getQueryRunner().getQueuedQueryCount());
        metrics.addGauge(
                "nyala_hosted_attempts",
                "Query attempts with fragments on this worker",
                coordinator.getQueryRunner().getHostedAttemptCount());
        metrics.addGauge(
                "nyala_open_streams",
                "Exchange streams that are open on this worker",
                coordinator.getQueryRunner().getOpenStreamCount());
        metrics.addCounter(
                "nyala_received_starts",
                "Start messages received",
                coordinator.getQueryRunner().getReceivedStartCount());
        metrics.addGauge("nyala_runnable_tasks", "Tasks that wait for a query thread", engine.getRunnableTaskCount());
        metrics.addGauge(
                "nyala_query_cache_bytes",
                "Cached results and partial aggregates",
                coordinator.getQueryRunner().getCacheBytes());
        metrics.addCounter(
                "nyala_reused_plans",
                "Executions of prepared queries that skipped the optimizer",
                coordinator.getReusedPlanCount());
        metrics.addCounter(
                "nyala_reused_templates",
                "Queries that bound the plan of an earlier query of the same shape",
                coordinator.getReusedTemplateCount());
        metrics.addGauge("nyala_query_memory_bytes", "Memory that fragments have reserved", engine.getReservedBytes());
        metrics.addGauge(
                "nyala_buffer_memory_bytes",
                "Memory that buffers outside operators have reserved",
                "quota",
                coordinator.getMemory().getUsedBytes());
        metrics.addGauge(
                "nyala_permits",
                "Large queries that hold a permit on this worker",
                coordinator.getQueryRunner().getPermitCount());
        metrics.addGauge(
                "nyala_spool_bytes",
                "Disk space of spooled results and COPY input",
                coordinator.getQueryRunner().getSpools().getDiskBytes());
        metrics.addGauge("nyala_spill_bytes", "Disk space of spill files", engine.getSpillFileBytes());
        metrics.addGauge("nyala_query_memory_limit_bytes", "The setting query-memory", engine.getMemoryLimitBytes());
    }

    static void addStorage(Metrics metrics, StorageStatistics storage) {
        metrics.addGauge("nyala_replicas", "Data files on this worker's disk", storage.replicaCount());
        metrics.addGauge("nyala_disk_free_bytes", "Free space on the disk of the data files", storage.usableBytes());
        metrics.addGauge(
                "nyala_damaged_replicas",
                "Missing or corrupt replicas that are not yet restored",
                storage.damagedCount());
        metrics.addGauge(
                "nyala_unknown_files",
                "Data files that are kept because a lost history or another cluster may have committed them",
                storage.unknownCount());
        metrics.addCounter("nyala_restored_replicas", "Replicas restored from other workers", storage.restoredCount());
        metrics.addCounter("nyala_scrubbed_replicas", "Replicas verified by the scrub", storage.scrubbedCount());
        metrics.addCounter(
                "nyala_moved_replica_sets",
                "Replica sets moved for repair, draining or balance",
                storage.movedSetCount());
        metrics.addCounter("nyala_merged_files", "Small files replaced by compaction", storage.mergedCount());
        metrics.addCounter("nyala_deleted_replicas", "Replicas deleted by a log record", storage.deletedCount());
    }
}
