package io.nyala.testing.fault.query;

import static io.nyala.testing.fault.query.BlockedFileCalls.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.SqlState;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryQuota;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.execution.spill.SpillConfig;
import io.nyala.execution.spill.SpillManager;
import io.nyala.execution.spill.SpillSpace;
import io.nyala.runtime.spool.SpoolDirectory;
import io.nyala.runtime.spool.SpoolFile;
import io.nyala.storage.disk.DiskWatchdog;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each operation runs in a child JVM, whose LD_PRELOAD library suspends every file call. The child advances the
 * watchdog by CHECK_COUNT_PER_CALL checks during each call, so the result does not depend on real time.
 */
@Timeout(240)
class SlowFileCallTest {
    /** One less than the count at which a disk is blocked. */
    private static final int CHECK_COUNT_PER_CALL = 29;

    private static final DiskLimit DISK_LIMIT = DiskLimit.ofBytes(Long.MAX_VALUE);

    enum OperationKind {
        SPILL,
        SPOOL,
        FSYNC_PROBE,
        BUFFERED_PROBE
    }

    private record WatchedOperation(DiskWatchdog watchdog, Runnable task) {}

    @ParameterizedTest
    @EnumSource
    void diskIsNotBlockedIfEachSystemCallCompletesInTime(OperationKind kind, @TempDir Path directory) throws Exception {
        String library = directory.resolve("faults.so").toString();
        runProcess(new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library, "src/test/c/suspend_file_calls.c"));
        ProcessBuilder child = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                SlowFileCallTest.class.getName(),
                kind.name());
        child.environment().put("LD_PRELOAD", library);
        child.environment().put("SLOW_DIRECTORY", directory.toRealPath() + "/disk");
        child.environment().put("SUSPENDED_CALL_LINK", directory + "/suspended-call");

        runProcess(child);
    }

    /** The entry point of the child JVM. A failed assertion gives the exit status 1. */
    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(System.getenv("SLOW_DIRECTORY"));
        FutureTask<WatchedOperation> setup = new FutureTask<>(() -> switch (OperationKind.valueOf(arguments[0])) {
            case SPILL -> createSpillOperation(directory);
            case SPOOL -> createSpoolOperation(directory);
            case FSYNC_PROBE ->
                createProbeOperation(ReplicaDirectory.openDirectory(directory).getProbes()::probeSyncedWrite);
            case BUFFERED_PROBE ->
                createProbeOperation(ReplicaDirectory.openDirectory(directory).getProbes()::probeBufferedWrite);
        });
        runSuspendedCalls(setup, _ -> {});
        WatchedOperation operation = setup.get();
        List<String> callNames = new ArrayList<>();

        runSuspendedCalls(operation.task(), callName -> {
            callNames.add(callName);
            for (int index = 0; index < CHECK_COUNT_PER_CALL; index++) {
                operation.watchdog().checkDisk();
            }
            assertThat(operation.watchdog().findFailure())
                    .as("the failure during the last of the calls %s", callNames)
                    .isEmpty();
            operation.watchdog().checkDisk();
            assertThat(operation.watchdog().findFailure())
                    .as("the failure after one more check during the last of the calls %s", callNames)
                    .isPresent();
        });

        assertThat(callNames).contains("open", "write", "unlink");
    }

    /** Runs task on a daemon thread, and passes the name of each of its file calls to listener before the call resumes. */
    private static void runSuspendedCalls(Runnable task, Consumer<String> listener) throws Exception {
        Path link = Path.of(System.getenv("SUSPENDED_CALL_LINK"));
        Future<?> completion =
                CompletableFuture.runAsync(task, Thread.ofPlatform().daemon()::start);
        while (!completion.isDone()) {
            if (Files.isSymbolicLink(link)) {
                listener.accept(Files.readSymbolicLink(link).toString());
                Files.delete(link);
            }
            Thread.sleep(1);
        }
        completion.get();
    }

    /** The block of 3 MiB needs several writes and reads. */
    private static WatchedOperation createSpillOperation(Path directory) {
        SpillManager manager = new SpillManager(new SpillConfig(directory, DISK_LIMIT, SpillConfig.NO_THRESHOLD), 1);
        SpillSpace space = manager.createSpace(_ -> {});
        Batch batch = Batch.fromRows(List.of(DataType.TEXT), List.of(List.of("x".repeat(3 << 20))));
        return new WatchedOperation(
                manager.getWatchdog(), () -> space.readBlock(space.writeBlock(List.of(batch), "Sort")));
    }

    private static WatchedOperation createSpoolOperation(Path directory) {
        SpoolDirectory spools =
                new SpoolDirectory(directory, new MemoryQuota(new MemoryPool(1 << 20), "results", 0), DISK_LIMIT);
        SpoolFile file = spools.createFile();
        byte[] bytes = new byte[3 << 20];
        return new WatchedOperation(spools.getWatchdog(), () -> {
            file.writeBytes(0, bytes, 0, bytes.length);
            file.readBytes(0, bytes, bytes.length, SpoolFile.computeChecksum(bytes, bytes.length));
        });
    }

    private static WatchedOperation createProbeOperation(DiskWatchdog.Probe probe) {
        List<Runnable> probeTasks = new ArrayList<>();
        DiskWatchdog watchdog = new DiskWatchdog("worker-1", SqlState.IO_ERROR, probe, probeTasks::add);
        watchdog.watchWrite(_ -> {});
        while (probeTasks.isEmpty()) {
            watchdog.checkDisk();
        }
        return new WatchedOperation(watchdog, probeTasks.getFirst());
    }
}
