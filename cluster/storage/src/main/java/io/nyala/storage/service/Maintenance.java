package io.nyala.storage.service;

import io.nyala.common.MonotonicClock;
import io.nyala.common.NyalaException;
import io.nyala.storage.FileStore;
import io.nyala.storage.compaction.BoundsMaintainer;
import io.nyala.storage.compaction.Compactor;
import io.nyala.storage.compaction.FooterBounds;
import io.nyala.storage.compaction.RetentionEnforcer;
import io.nyala.storage.config.StorageConfig;
import io.nyala.storage.deletion.FileDeleter;
import io.nyala.storage.guard.GuardedMetadataService;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.proto.TaskStatus;
import io.nyala.storage.repair.LinkedReplicaCopier;
import io.nyala.storage.repair.OpenWriteHandover;
import io.nyala.storage.repair.ReplicaAuditor;
import io.nyala.storage.repair.ReplicaReconciler;
import io.nyala.storage.repair.ReplicaRestorer;
import io.nyala.storage.repair.ReplicaScrubber;
import io.nyala.storage.repair.TemporaryFileReporter;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.ReplicaCopier;
import io.nyala.storage.transfer.ReplicaPins;
import io.nyala.storage.transfer.ReplicaReports;
import io.nyala.storage.write.SortingWriter;
import java.time.Clock;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The background work of one worker's store. Each kind is a loop on a virtual thread of its own. */
public final class Maintenance {
    private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);

    /** Lets reports accumulate. */
    private static final Duration RESTORE_PAUSE = Duration.ofMillis(100);

    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    /** With the 5 s of MetadataService.isStorageBlocked, the 30 s after which any disk counts as blocked. */
    private static final int MIN_BLOCKED_POLL_COUNT = 25;
    /** Outlasts an election of the catalog. */
    private static final int MIN_CUT_OFF_POLL_COUNT = 10;

    private static final Duration MAX_RETENTION_INTERVAL = Duration.ofMinutes(5);

    private static final Duration INDEX_INTERVAL = Duration.ofMinutes(1);
    private static final Duration INVENTORY_INTERVAL = Duration.ofMinutes(15);
    private static final Duration MAX_FIRST_SCRUB_DELAY = Duration.ofMinutes(10);

    @FunctionalInterface
    private interface Task {
        void run() throws InterruptedException;
    }

    private final StorageConfig config;
    private final ClusterServices services;
    private final LocalReplicas replicas;
    private final ReplicaCopier copier;
    private final ExecutorService executor;
    private final SuspectReplicas suspects;
    private final ReplicaReports reports;
    private final ReplicaRestorer restorer;
    private final ReplicaAuditor auditor;
    private final ReplicaScrubber scrubber;
    private final ReplicaReconciler reconciler;

    private final FileDeleter deleter;
    private final LinkedReplicaCopier linkCopier;
    private final LongAdder mergedFileCount = new LongAdder();

    /** @param executor starts a thread per task; shutting it down ends the loops */
    public Maintenance(
            StorageConfig config,
            ClusterServices services,
            LocalReplicas replicas,
            ReplicaCopier copier,
            SuspectReplicas suspects,
            ReplicaReports reports,
            ReplicaPins pins,
            ExecutorService executor) {
        this.suspects = suspects;
        this.reports = reports;
        this.config = config;
        this.services = services;
        this.replicas = replicas;
        this.copier = copier;
        this.executor = executor;
        linkCopier = new LinkedReplicaCopier(
                services, replicas, copier, config.dataDirectory().resolve("links-copied"));
        restorer = new ReplicaRestorer(services, copier, suspects);
        auditor = new ReplicaAuditor(services, replicas, suspects);
        scrubber = new ReplicaScrubber(config, services, replicas, suspects, Clock.systemUTC());
        reconciler = ReplicaReconciler.forCommittedFiles(
                services,
                copier,
                reports::getRepairView,
                reports::isCutOff,
                config.repairDelay(),
                MonotonicClock.SYSTEM);

        deleter = new FileDeleter(services, replicas, copier, pins, executor, MonotonicClock.SYSTEM);
    }

    public void start(GuardedMetadataService committer) {
        services.metadata().setDeletionListener(deletion -> {
            if (!executor.isShutdown()) {
                deleter.submitDeletion(deletion);
            }
        });
        Duration firstScrubDelay = BinaryOperator.<Duration>minBy(Comparator.naturalOrder())
                .apply(config.scrubInterval(), MAX_FIRST_SCRUB_DELAY);
        startLoop("restoration", Duration.ZERO, RESTORE_PAUSE, () -> {
            restorer.restoreReplicas();
            reports.schedulePublication();
        });
        startLoop("search for missing replicas", Duration.ZERO, POLL_INTERVAL, () -> {
            auditor.findMissingReplicas();
            reports.markDiskChecked();
        });
        startLoop("inventory", Duration.ZERO, INVENTORY_INTERVAL, auditor::takeInventory);
        startLoop("copying of linked replicas", Duration.ZERO, INVENTORY_INTERVAL, linkCopier::copyLinkedReplicas);
        startPolling("recording of copied links", linkCopier::recordCompletion);
        startLoop("reclamation", Duration.ZERO, INVENTORY_INTERVAL, deleter::reclaimFiles);
        startLoop("scrub", firstScrubDelay, POLL_INTERVAL, scrubber::scrubIfDue);
        // The index keeps the manifests of its last snapshot from being collected.
        startLoop(
                "update of the file index",
                INDEX_INTERVAL,
                INDEX_INTERVAL,
                () -> services.fileIndex().getFiles(services.metadata().getSnapshot()));
        DiskSet disks = replicas.getDisks();
        // If the other disks cannot take the replicas of an offline one, whole sets move away until they can.
        startPolling(
                "report of the disks",
                () -> reports.setDiskState(
                        disks.haveAllFailed() || (disks.hasOfflineDisk() && restorer.lacksSpace()),
                        disks.getChangeCount()));
        AtomicLong blockedPollCount = new AtomicLong();
        startPolling("report of the metadata disk", () -> {
            boolean isBlocked = services.metadata().isStorageBlocked();
            reports.setMetadataBlocked(
                    blockedPollCount.updateAndGet(count -> isBlocked ? count + 1 : 0) >= MIN_BLOCKED_POLL_COUNT);
        });
        AtomicLong cutOffPollCount = new AtomicLong();
        startPolling("report of the link to the catalog", () -> {
            boolean isReachable = services.metadata().isCatalogReachable();
            reports.setCutOff(
                    services.getLocalName(),
                    cutOffPollCount.updateAndGet(count -> isReachable ? 0 : count + 1) >= MIN_CUT_OFF_POLL_COUNT);
        });
        AtomicLong diskChangeCount = new AtomicLong(disks.getChangeCount());
        startPolling("reclamation after a change of the disks", () -> {
            long changeCount = disks.getChangeCount();
            if (diskChangeCount.getAndSet(changeCount) != changeCount) {
                deleter.reclaimFiles();
            }
        });
        // A deletion record does not affect a copy that is installed after it.
        startPolling("reclamation after a repair", () -> {
            if (copier.pollRepairCompletion()) {
                deleter.reclaimUnreferencedFiles();
            }
        });
        startPolling("repair", reconciler::moveReplicaSets);
        startPolling(
                "restoration of uncommitted files", () -> committer.restoreAnnouncedFiles(reports::getDiskChangeCount));
        // A separate thread, since the move of a committed set can take hours.
        ReplicaReconciler temporaryReconciler = ReplicaReconciler.forTemporaryTables(
                services, copier, committer.getAnnouncedFiles(), reports::getRepairView, config.repairDelay());
        new TemporaryFileReporter(services, copier, committer.getAnnouncedFiles()).registerHandler(executor);
        new OpenWriteHandover(services, replicas, copier, reports::getRepairView).registerHandler(executor);
        startPolling("repair of temporary tables", temporaryReconciler::moveReplicaSets);
        startPolling("deletion", deleter::deleteReleasedSets);
        startPolling("deletion after a fork", deleter::deleteHeldFiles);
    }

    public void startCompaction(FileStore store, GuardedMetadataService committer, SortingWriter sortingWriter) {
        FooterBounds footers = new FooterBounds(services, store);
        footers.registerHandler(executor);
        startLoop(
                "update of file bounds",
                config.compactionDelay(),
                config.compactionDelay(),
                new BoundsMaintainer(services, footers)::runRound);
        Compactor compactor = new Compactor(
                new ClusterServices(services.transport(), services.membership(), committer, services.fileIndex()),
                store,
                sortingWriter,
                mergedFileCount);
        startLoop("compaction", config.compactionDelay(), config.compactionDelay(), compactor::runRound);
        if (config.allowsEarlyMerges()) {
            startPolling(
                    "measurement of the compaction backlog",
                    () -> committer.getCompactionBacklog().measureBacklog(committer.getSnapshot()));
        }
        RetentionEnforcer retention = new RetentionEnforcer(services, store);
        retention.registerHandler();
        Duration retentionInterval = Collections.min(List.of(config.compactionDelay(), MAX_RETENTION_INTERVAL));
        startLoop("retention", retentionInterval, retentionInterval, retention::runRound);
        startPolling("early compaction", () -> compactor.runEarlyMerges(config.allowsEarlyMerges()));
    }

    /** Runs task every POLL_INTERVAL on a thread of its own. */
    public void startPolling(String name, Runnable task) {
        startLoop(name, POLL_INTERVAL, POLL_INTERVAL, task::run);
    }

    /** Does not block. */
    public Stream<TaskStatus> streamTasks() {
        return Stream.of(reconciler.streamTasks(), restorer.streamTasks(), scrubber.streamTasks())
                .flatMap(Function.identity());
    }

    public StorageStatistics getStatistics() {
        return new StorageStatistics(
                replicas.getFileCount(),
                replicas.getDisks().getUsableBytes(),
                suspects.getFileCount(),
                deleter.getUnknownCount(),
                restorer.restoredCount.sum(),
                scrubber.scrubbedCount.sum(),
                reconciler.movedSetCount.sum(),
                mergedFileCount.sum(),
                deleter.deletedCount.sum());
    }

    private void startLoop(String name, Duration firstDelay, Duration pause, Task task) {
        executor.submit(() -> {
            for (Thread.sleep(firstDelay); !executor.isShutdown(); Thread.sleep(pause)) {
                runTask(name, task);
            }
            return null;
        });
    }

    private void runTask(String name, Task task) throws InterruptedException {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            if (!executor.isShutdown()) {
                LOG.error("A round of storage {} failed", name, NyalaException.from(e));
            }
        }
    }
}
