package io.nyala.benchmark.metadata;

import io.nyala.metadata.state.MetadataState;
import io.nyala.storage.config.StorageConfig;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.references.FileIndex;
import io.nyala.storage.references.IndexedFiles;
import io.nyala.storage.references.StoredFile;
import io.nyala.storage.service.StorageService;
import io.nyala.storage.transfer.ClusterServices;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What the storage maintenance of one worker costs. Its replicas are sparse files of the right sizes, and nothing reads them. */
record MaintenanceMeasurement(ClusterServices services, RunLength length, Figures figures, String prefix) {
    private static final int SAMPLE_COUNT = 50;
    private static final Duration IDLE_DURATION = Duration.ofSeconds(60);

    /** @param fileAppender commits one more file */
    void measureMaintenance(Path directory, Runnable fileAppender) throws Exception {
        List<StoredFile> files = measureIndex(fileAppender);
        ReplicaDirectory replicas = ReplicaDirectory.openDirectory(directory.resolve("files"));
        for (StoredFile file : files.stream().skip(1).toList()) {
            try (RandomAccessFile replica =
                    new RandomAccessFile(replicas.getPath(file.getFileId()).toFile(), "rw")) {
                replica.setLength(file.identity().sizeBytes());
            }
        }
        long startNanos = System.nanoTime();
        try (StorageService storage = StorageService.start(
                new StorageConfig(directory.resolve("files"), directory.resolve("import")),
                new LocalReplicas(DiskSet.openDisks(services.getLocalName(), List.of(directory), 0)),
                services.transport(),
                services.membership(),
                services.metadata(),
                List.of())) {
            MeasuredCluster.waitUntil(() -> storage.getStatistics().damagedCount() == Math.min(1, files.size()));
            figures.addFigure(
                    prefix + "start of the store, until it has found its one lost file",
                    "%.0f ms".formatted(Figures.getElapsedMillis(startNanos)));
            length.sleepFor(Duration.ofSeconds(10));
            long startMillis = getProcessorMillis();
            startNanos = System.nanoTime();
            length.sleepFor(IDLE_DURATION);
            figures.addFigure(
                    prefix + "processor time of this JVM with the inventory and that file's retries",
                    "%.1f%%"
                            .formatted(100.0
                                    * (getProcessorMillis() - startMillis)
                                    / Figures.getElapsedMillis(startNanos)));
        }
    }

    /** Returns the local files. */
    private List<StoredFile> measureIndex(Runnable fileAppender) {
        double buildMillis = measureMillis(this::updateIndex);
        figures.addFigure(
                prefix + "file index: first pass, heap",
                "%.0f ms, %.1f MB".formatted(buildMillis, (double) measureIndexBytes() / (1 << 20)));
        List<Double> updateTimes = new ArrayList<>();
        List<Double> localTimes = new ArrayList<>();
        List<Double> setTimes = new ArrayList<>();
        for (int index = 0; index < length.scaleCount(SAMPLE_COUNT); index++) {
            IntSet setIds = IntSet.of(index);
            fileAppender.run();
            updateTimes.add(measureMillis(this::updateIndex));
            localTimes.add(measureMillis(() -> updateIndex().findLocalFiles(fileId -> fileId == 0)));
            setTimes.add(measureMillis(() -> updateIndex().findFiles(setIds, _ -> true)));
        }
        List<StoredFile> files = updateIndex().findLocalFiles(_ -> true);
        figures.addDistribution(prefix + "file index: update after a commit", updateTimes, "ms");
        figures.addDistribution(
                prefix + "file index: search of %,d local files".formatted(files.size()), localTimes, "ms");
        figures.addDistribution(prefix + "file index: files of any replica set", setTimes, "ms");
        return files;
    }

    /** Measures what dropping a second index frees, since the other nodes' heaps change during a first pass. */
    private long measureIndexBytes() {
        FileIndex index = new FileIndex(services.getLocalName());
        index.getFiles(services.metadata().getSnapshot());
        long heapBytes = GrowthMeasurement.measureLiveHeap();
        index.getFiles(MetadataState.INITIAL);

        return heapBytes - GrowthMeasurement.measureLiveHeap();
    }

    private IndexedFiles updateIndex() {
        return services.fileIndex().getFiles(services.metadata().getSnapshot());
    }

    private static double measureMillis(Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        return Figures.getElapsedMillis(startNanos);
    }

    private static long getProcessorMillis() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    }
}
