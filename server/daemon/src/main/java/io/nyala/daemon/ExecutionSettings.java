package io.nyala.daemon;

import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.WorkerCapacity;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.Settings;
import io.nyala.execution.ExecutionConfig;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.execution.spill.SpillConfig;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.ScratchDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Derives a worker's capacity and its spill directories from its settings. */
final class ExecutionSettings {
    private ExecutionSettings() {}

    static ExecutionConfig createExecutionConfig(Settings settings, DiskSet disks) {
        ExecutionConfig defaults = ExecutionConfig.createDefault();
        long memoryBytes = settings.findValue(DaemonSetting.QUERY_MEMORY).orElse(defaults.memoryLimitBytes());
        if (memoryBytes > HeapBudget.getHeapBytes() / 10 * 8) {
            throw new NyalaException(
                    SqlState.CONFIG_FILE_ERROR,
                    "query-memory must be at most 80%% of the Java heap of %d MiB"
                            .formatted(HeapBudget.getHeapBytes() >> 20));
        }
        double queryFraction = (double) defaults.queryMemoryLimitBytes() / defaults.memoryLimitBytes();
        return new ExecutionConfig(
                new WorkerCapacity(
                        settings.findValue(DaemonSetting.QUERY_THREADS).orElse(defaults.threadCount()),
                        memoryBytes,
                        disks.getDisks().size()),
                (long) (memoryBytes * queryFraction),
                createSpillConfig(settings, disks));
    }

    static boolean spillsToStorageDirectories(Settings settings) {
        return settings.findValue(DaemonSetting.SPILL_DIRECTORY).isEmpty()
                && settings.findValue(DaemonSetting.STORAGE_DIRECTORIES).isPresent();
    }

    private static SpillConfig createSpillConfig(Settings settings, DiskSet disks) {
        Optional<DiskLimit> limit =
                settings.findValue(DaemonSetting.SPILL_LIMIT).map(DiskLimit::ofBytes);
        long thresholdBytes = settings.findValue(DaemonSetting.SPILL_THRESHOLD).orElse(SpillConfig.NO_THRESHOLD);
        int aggregationDivisor = settings.getValue(DaemonSetting.AGGREGATION_DIVISOR);
        if (spillsToStorageDirectories(settings)) {
            return new SpillConfig(
                    () -> disks.chooseScratchDirectory("spill"),
                    limit.orElse(new DiskLimit(() -> disks.getUsableBytes() / 2)),
                    thresholdBytes,
                    aggregationDivisor);
        }
        Path directory = settings.findValue(DaemonSetting.SPILL_DIRECTORY)
                .orElse(settings.getValue(DaemonSetting.DATA_DIRECTORY).resolve("spill"));
        try {
            DiskLimit defaultLimit = DiskLimit.ofFreeSpace(Files.createDirectories(directory), 2);
            return new SpillConfig(
                    () -> new ScratchDirectory(directory),
                    limit.orElse(defaultLimit),
                    thresholdBytes,
                    aggregationDivisor);
        } catch (IOException e) {
            throw new NyalaException(
                    SqlState.CONFIG_FILE_ERROR, "cannot use spill-directory " + directory + ": " + e, e);
        }
    }
}
