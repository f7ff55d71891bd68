package io.nyala.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.FileTrees;
import io.nyala.metadata.file.FileIds;
import io.nyala.storage.disk.DiskExecutor;
import io.nyala.storage.disk.DiskWatchdog;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Probes run on the thread of the test, during checkDisks. */
@Timeout(120)
class DiskSetTest {
    private static final byte[] CONTENT = {1, 2, 3};

    private final Path root;

    DiskSetTest(@TempDir Path root) {
        this.root = root;
    }

    @ParameterizedTest
    @CsvSource({"files,false", "temporary,true"})
    void findsAFailedDiskWithoutASuspectReplica(String directoryName, boolean hasMetadataFailed) throws IOException {
        DiskSet disks = openDisks("a");
        Path directory = root.resolve("a/files").resolve(directoryName);
        Files.delete(directory);
        for (int round = 0; round < 3; round++) {
            assertThat(disks.findFailure()).isEmpty();
            disks.checkDisks(hasMetadataFailed);
        }
        assertThat(disks.findFailure()).isPresent();
        assertThat(disks.hasOfflineDisk()).as("the only disk is offline").isFalse();

        Files.createDirectory(directory);
        disks.checkDisks(hasMetadataFailed);
        assertThat(disks.findFailure()).isEmpty();
    }

    /** No probe ever ends, as on a blocked disk. */
    @Test
    void anOnlyDiskRunsCallsOnOtherThreadsAndFailsThoseThatAreBlocked() throws Exception {
        DiskSet disks = DiskSet.openDisks("worker", List.of(root.resolve("a")), 0, _ -> {}, _ -> {});
        Disk disk = disks.getDisks().getFirst();
        assertThat(disk.<Thread>runCall(Thread::currentThread)).isNotSameAs(Thread.currentThread());

        CompletableFuture<Boolean> started = new CompletableFuture<>();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        Callable<Boolean> blockedCall = () -> disk.runCall(() -> started.complete(true) && released.join());
        FutureTask<Boolean> call = new FutureTask<>(blockedCall);
        Thread.startVirtualThread(call);
        started.join();
        CompletableFuture<Boolean> read = disk.getReadQueue().submitRead(ReadAccount.MAINTENANCE, 0, released::join);
        CompletableFuture<Boolean> merge = disks.watchUsableDisks(new CompletableFuture<>());
        try {
            for (int round = 0; round < 2 * DiskWatchdog.BLOCKED_CHECK_COUNT; round++) {
                disks.checkDisks(false);
            }

            assertThatThrownBy(call::get).hasCauseInstanceOf(DiskExecutor.BlockedDiskException.class);
            assertThat(read).isCompletedExceptionally();
            assertThat(merge).isCompletedExceptionally();
            assertThat(disk.<String>runCall(() -> "a call that the disk answers"))
                    .isNotEmpty();
        } finally {
            released.complete(true);
        }
    }

    @Test
    void consecutiveFilesOfATableGetDifferentDisksBesideOtherWrites() throws IOException {
        DiskSet disks = openDisks("a", "b", "c", "d");
        Set<Disk> usedDisks = new HashSet<>();
        for (int index = 0; index < 8; index++) {
            usedDisks.add(disks.chooseDisk(0, 1));
            IntStream.rangeClosed(2, 4).forEach(otherGroup -> disks.chooseDisk(0, otherGroup));
        }

        assertThat(usedDisks).hasSize(4);
    }

    @Test
    void aDirectoryKeepsItsFilesWhenDisksAreAdded() throws IOException {
        FileIdentity file = storeFile(new LocalReplicas(openDisks("a")), 1);
        LocalReplicas replicas = new LocalReplicas(openDisks("b", "a", "c"));
        for (long fileId = 2; fileId <= 100; fileId++) {
            storeFile(replicas, fileId);
        }

        assertThat(replicas.hasIntactCopy(file, _ -> {})).isTrue();
        assertThat(replicas.getFileCount()).isEqualTo(100);
        assertThat(replicas.getDisks().getDisks())
                .allMatch(disk -> Math.abs(disk.getDirectory().getFileCount() - 33) <= 2);
    }

    @Test
    void anUnmountedDiskGetsNoFileAndReturnsWithItsReplicas() throws IOException {
        DiskSet disks = openDisks("a", "b");
        LocalReplicas replicas = new LocalReplicas(disks);
        storeFile(replicas, 1);
        Path path = replicas.getDisk(1).getPath();
        Path unmountedPath = Files.move(path, root.resolve("unmounted"));
        for (long fileId = 2; fileId <= 30; fileId++) {
            storeFile(replicas, fileId);
        }
        runChecks(disks, 10);

        assertThat(replicas.containsFile(1)).isFalse();
        assertThat(path).doesNotExist();
        assertThat(disks.findFailure()).isEmpty();
        assertThat(disks.listAlerts()).singleElement().asString().contains(path.toString());
        assertThatThrownBy(() -> replicas.syncDirectories(LongStream.of(1))).isInstanceOf(IOException.class);

        long changeCount = disks.getChangeCount();
        Files.move(unmountedPath, path);
        runChecks(disks, 1);
        assertThat(replicas.containsFile(1)).isTrue();
        assertThat(disks.getChangeCount()).isGreaterThan(changeCount);
    }

    @Test
    void aReplacedDiskReturnsEmpty() throws IOException {
        DiskSet disks = openDisks("a", "b");
        LocalReplicas replicas = new LocalReplicas(disks);
        storeFile(replicas, 1);
        long changeCount = disks.getChangeCount();
        FileTrees.deleteTree(replicas.getDisk(1).getPath().resolve("files"));
        runChecks(disks, 10);

        assertThat(disks.hasOfflineDisk()).isFalse();
        assertThat(replicas.containsFile(1)).isFalse();
        assertThat(disks.getChangeCount()).isGreaterThan(changeCount);
    }

    @Test
    void aFailedDiskSuppliesItsReadableFilesAndOnlyAVerifiedDuplicateStays() throws IOException {
        DiskSet disks = openDisks("a", "b");
        LocalReplicas replicas = new LocalReplicas(disks);
        FileIdentity file = storeFile(replicas, 1);
        Disk failedDisk = replicas.getDisk(1);
        Path oldPath = replicas.getPath(1);
        Path temporaryDirectory = failedDisk.getPath().resolve("files/temporary");
        Files.delete(temporaryDirectory);
        Files.createFile(temporaryDirectory);
        runChecks(disks, 10);
        assertThat(replicas.containsFile(1)).isFalse();
        assertThat(replicas.copyFromOfflineDisk(file)).isTrue();

        Files.write(oldPath, new byte[CONTENT.length]);
        Files.delete(temporaryDirectory);
        runChecks(disks, 1);
        assertThat(replicas.findDuplicateIds().toLongArray()).containsExactly(1);
        replicas.deleteOtherCopies(replicas.findIntactCopy(file, _ -> {}).orElseThrow(), 1);
        // A concurrent copy whose own replica has just been deleted must keep the other one.
        replicas.deleteOtherCopies(failedDisk, 1);
        assertThat(oldPath).doesNotExist();
        assertThat(replicas.getPath(1)).hasBinaryContent(CONTENT);
    }

    @Test
    void aBlockedDiskReleasesItsCallersAndFailsNoOtherWork() throws Exception {
        DiskSet disks = openDisks("a", "b");
        Disk disk = disks.getDisks().getFirst();
        CompletableFuture<Boolean> systemCall = new CompletableFuture<>();
        CountDownLatch callStarted = new CountDownLatch(1);
        ExecutorService pool = disks.createPool("test", 1, Thread.NORM_PRIORITY);
        try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            pool.execute(systemCall::join);
            Future<Integer> queuedTask = pool.submit(() -> 7);
            Future<Boolean> caller = callers.submit(() -> disk.runCall(() -> {
                callStarted.countDown();
                return systemCall.join();
            }));
            callStarted.await();
            CompletableFuture<Boolean> blockedRead =
                    disk.getReadQueue().submitRead(ReadAccount.MAINTENANCE, 1, systemCall::join);
            CompletableFuture<?> blockedWrite =
                    disks.watchTemporaryFile(disk.getDirectory().createTemporaryPath(), new CompletableFuture<>());
            CompletableFuture<?> otherWrite = disks.watchBufferedWrites(new CompletableFuture<>());
            try (var _ = disk.getHealth().getSyncWatchdog().beginCall()) {
                runChecks(disks, DiskWatchdog.BLOCKED_CHECK_COUNT);

                assertThatThrownBy(caller::get).hasCauseInstanceOf(DiskExecutor.BlockedDiskException.class);
                assertThat(queuedTask.get()).isEqualTo(7);
                assertThat(blockedWrite).isCompletedExceptionally();
                assertThat(blockedRead).isCompletedExceptionally();
                assertThat(otherWrite).isNotDone();
                assertThat(disks.chooseDisk(0)).isNotSameAs(disk);
            }
            runChecks(disks, 1);
            assertThat(disk.runCall(() -> true)).isTrue();
        } finally {
            systemCall.complete(true);
        }
    }

    @Test
    void onlyTheFilesOfAForeignDiskAreExemptFromReclamation() throws IOException {
        long foreignId = FileIds.createFileId(9, 0);
        long ownId = FileIds.createFileId(2, 0);
        LocalReplicas foreignReplicas = new LocalReplicas(openDisks("b"));
        foreignReplicas.claimForCluster(99);
        storeFile(foreignReplicas, foreignId);
        LocalReplicas ownReplicas = new LocalReplicas(openDisks("a"));
        ownReplicas.claimForCluster(1);
        storeFile(ownReplicas, ownId);

        LocalReplicas replicas = new LocalReplicas(openDisks("a", "b"));
        replicas.claimForCluster(1);
        assertThat(replicas.isOwnFile(ownId)).isTrue();
        assertThat(replicas.isOwnFile(foreignId)).isFalse();
    }

    @Test
    void disksThatAreSwappedBetweenTwoProbesAreListedAgain() throws IOException {
        DiskSet disks = openDisks("a", "b");
        LocalReplicas replicas = new LocalReplicas(disks);
        storeFile(replicas, 1);
        Files.move(root.resolve("a"), root.resolve("unmounted"));
        Files.move(root.resolve("b"), root.resolve("a"));
        Files.move(root.resolve("unmounted"), root.resolve("b"));

        runChecks(disks, DiskSet.IDLE_PROBE_CHECK_COUNT);

        assertThat(replicas.getPath(1)).hasBinaryContent(CONTENT);
        assertThat(disks.getChangeCount()).isPositive();
        assertThat(disks.hasOfflineDisk()).isFalse();
    }

    @Test
    void aDiskThatIsMountedTwiceKeepsItsOnlyCopy() throws IOException {
        DiskSet disks = openDisks("a", "b");
        LocalReplicas replicas = new LocalReplicas(disks);
        replicas.installFile(
                1, Files.write(disks.getDisks().getFirst().getDirectory().createTemporaryPath(), CONTENT));
        Files.move(root.resolve("a"), root.resolve("unmounted"));
        Files.createSymbolicLink(root.resolve("a"), root.resolve("b"));

        replicas.installFile(
                1, Files.write(disks.getDisks().getLast().getDirectory().createTemporaryPath(), CONTENT));

        assertThat(replicas.getPath(1)).hasBinaryContent(CONTENT);
    }

    private DiskSet openDisks(String... names) throws IOException {
        List<Path> paths = Stream.of(names).map(root::resolve).toList();
        for (Path path : paths) {
            Files.createDirectories(path);
        }
        return DiskSet.openDisks(
                "worker", paths, 0, path -> path.getFileSystem().provider().checkAccess(path), Runnable::run);
    }

    private static FileIdentity storeFile(LocalReplicas replicas, long fileId) throws IOException {
        replicas.installFile(fileId, Files.write(replicas.createTemporaryPath(), CONTENT));
        return new FileIdentity(
                fileId, CONTENT.length, BlockChecksums.computeChecksums(CONTENT).fileChecksum());
    }

    private static void runChecks(DiskSet disks, int checkCount) {
        IntStream.range(0, checkCount).forEach(_ -> disks.checkDisks(false));
    }
}
