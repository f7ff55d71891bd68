package io.nyala.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.store.StateArchive;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts on old and empty disks. Commits are made without sync, so that no witness has promised to keep them. */
@Timeout(120)
class DiskRulesTest {
    private static final int WRITE_COUNT = 20;

    @TempDir
    Path directory;

    /** Replicas A and B acknowledge the writes while C is down. Then A fails, and B returns with a bad disk. */
    enum Damage {
        EMPTY_DISK,
        EMPTY_DISK_AND_THIRD_REPLICA_EMPTY,
        OLDER_COPY
    }

    @ParameterizedTest
    @EnumSource
    void majorityWithBadDiskRecoversWritesFromWorkersAndThirdReplicaRejoins(Damage damage) throws IOException {
        checkRecoveryFromWorkers(damage, TestCluster.DEFAULT_APPLY_TIME);
    }

    /** Every replica writes a snapshot whenever applying has taken twice as long as its last one. */
    @ParameterizedTest
    @EnumSource
    void snapshotsByTimeDoNotDisturbARecovery(Damage damage) throws IOException {
        checkRecoveryFromWorkers(damage, Duration.ofNanos(1));
    }

    private void checkRecoveryFromWorkers(Damage damage, Duration snapshotApplyTime) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.snapshotApplyTime = snapshotApplyTime;
            int tableId = damageCatalog(cluster.startAll(3), damage);

            cluster.startCatalog(1);
            cluster.startCatalog(2);
            cluster.waitForLeader();
            TestTables.addPartitions(cluster.getWorker(1), tableId, 100, 1, true);
            cluster.startCatalog(0);

            assertCatalogHasFiles(cluster, tableId, WRITE_COUNT + 1);
            long version = cluster.getWorker(0).getSnapshot().getVersion();
            TestCluster.waitUntil(() -> IntStream.range(0, 3)
                    .allMatch(index -> cluster.getCatalog(index).getVersion() >= version));
        }
    }

    @ParameterizedTest
    @EnumSource
    void majorityWithBadDiskAndNoWorkersWaitsForThirdReplica(Damage damage) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3).startAll(1)) {
            int tableId = damageCatalog(cluster, damage);
            cluster.stopWorker(0);
            FileUtils.deleteFully(cluster.getWorkerDirectory(0));

            cluster.startCatalog(1);
            cluster.startCatalog(2);
            // Plain Raft elects one of the two within a second, and loses the writes.
            TestCluster.assertNever(
                    Duration.ofSeconds(3),
                    () -> cluster.getCatalog(1).isLeader()
                            || cluster.getCatalog(2).isLeader());
            cluster.startCatalog(0);
            cluster.startWorker(0);

            assertThat(TestTables.countFiles(cluster.getWorker(0), tableId)).isEqualTo(WRITE_COUNT);
        }
    }

    /** A tool that copies only changed files, such as rsync, must replace the marks too, or DirectoryOrigin detects no copy. */
    @Test
    void growthRenewsTheOriginMarksOfTheReplicaAndTheWitness() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(1)) {
            TestTables.createTable(cluster.getWorker(0), "shipments", true);
            List<File> marks = List.of(
                    cluster.getCatalogDirectory(0).resolve("origin").toFile(),
                    cluster.getWorkerDirectory(0).resolve("origin").toFile());
            long growthMillis = System.currentTimeMillis();

            cluster.startWorker(1);

            TestCluster.waitUntil(() -> marks.stream().allMatch(mark -> mark.lastModified() > growthMillis));
        }
    }

    /** Without a worker there is no evidence for giving up the intact log, so only its replica can be elected. */
    @Test
    void twoEmptyReplicasElectTheOneThatKeptRunning() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3).startAll(1)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            addPartitions(cluster, tableId, 0, WRITE_COUNT);
            int leaderIndex = cluster.waitForLeader();
            List<Integer> followerIndexes = List.of((leaderIndex + 1) % 3, (leaderIndex + 2) % 3);
            cluster.stopWorker(0);
            FileUtils.deleteFully(cluster.getWorkerDirectory(0));
            for (int index : followerIndexes) {
                cluster.stopCatalog(index);
                FileUtils.deleteFully(cluster.getCatalogDirectory(index));
            }

            for (int index : followerIndexes) {
                cluster.startCatalog(index);
            }
            cluster.startWorker(0);

            TestTables.addPartitions(cluster.getWorker(0), tableId, 100, 1, true);
            assertCatalogHasFiles(cluster, tableId, WRITE_COUNT + 1);
        }
    }

    @Test
    void thirdReplicaJoinsALeaderThatDoesNotServeYet() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3).startAll(5)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            addPartitions(cluster, tableId, 0, WRITE_COUNT);
            cluster.stopAll();
            for (int index = 0; index < 3; index++) {
                cluster.startCatalog(index);
            }
            TestCluster.waitUntil(() -> IntStream.range(0, 3)
                    .anyMatch(index -> cluster.getCatalog(index).isLeader()));
            int followerIndex = cluster.getCatalog(0).isLeader() ? 1 : 0;
            cluster.stopCatalog(followerIndex);
            cluster.startCatalog(followerIndex);
            TestCluster.waitUntil(() -> cluster.getCatalog(followerIndex).getVersion() > WRITE_COUNT);
            for (int index = 0; index < 3; index++) {
                cluster.startWorker(index);
            }
            assertCatalogHasFiles(cluster, tableId, WRITE_COUNT);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 16_384})
    void wipedFollowerCatchesUpUnderSameLeaderAndThenVotes(int snapshotEntryCount) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.snapshotEntryCount = snapshotEntryCount;
            cluster.snapshotApplyTime = TestCluster.UNREACHABLE_APPLY_TIME;
            int tableId = TestTables.createTable(cluster.startAll(1).getWorker(0), "shipments", false);
            TestTables.addPartitions(cluster.getWorker(0), tableId, 1000, 200_000, false);
            addPartitions(cluster, tableId, 0, WRITE_COUNT);
            int leaderIndex = cluster.waitForLeader();
            int followerIndex = (leaderIndex + 1) % 3;
            TestCluster.waitUntil(() -> snapshotEntryCount > 8 || isLogPurged(cluster, leaderIndex));
            assertThat(isLogPurged(cluster, leaderIndex))
                    .as("the log is purged")
                    .isEqualTo(snapshotEntryCount == 8);

            cluster.stopCatalog(followerIndex);
            FileUtils.deleteFully(cluster.getCatalogDirectory(followerIndex));
            cluster.startCatalog(followerIndex);
            TestCluster.waitUntil(() -> cluster.getCatalog(followerIndex).getVersion()
                    >= cluster.getCatalog(leaderIndex).getVersion());
            cluster.stopCatalog(leaderIndex);
            TestTables.addPartitions(cluster.getWorker(0), tableId, 100, 1, true);

            assertCatalogHasFiles(cluster, tableId, 200_000 + WRITE_COUNT + 1);
        }
    }

    /** A dangling link in place of the next segment fails Ratis's log as a full disk does, and needs no privilege. */
    @Test
    void followerWhoseLogFailedRejoinsOnceItsDiskWorks() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3).startAll(1)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", false);
            int leaderIndex = cluster.waitForLeader();
            CatalogServer follower = cluster.getCatalog((leaderIndex + 1) % 3);
            long version = cluster.getCatalog(leaderIndex).getVersion();
            TestCluster.waitUntil(() -> follower.getVersion() >= version);
            Path segment = findFiles(cluster.getCatalogDirectory((leaderIndex + 1) % 3), "log_inprogress_")
                    .getFirst();
            Path unreadableSegment = segment.resolveSibling("log_900-901");
            Files.createDirectories(unreadableSegment.resolve("child"));
            for (int index = 0; index < 100; index++) {
                Path link = segment.resolveSibling("log_inprogress_" + index);
                if (!link.equals(segment)) {
                    Files.createSymbolicLink(link, directory.resolve("missing/segment"));
                }
            }

            TestTables.addPartitions(cluster.getWorker(0), tableId, 1000, 200_000, false);
            addPartitions(cluster, tableId, 0, WRITE_COUNT);
            // Reopening the log resets the replica's state, deletes the links, and fails on unreadableSegment.
            TestCluster.waitUntil(() -> follower.getVersion() == 0);
            TestCluster.assertNever(Duration.ofSeconds(1), () -> follower.getVersion() > 0);
            FileUtils.deleteFully(unreadableSegment);
            TestCluster.waitUntil(() ->
                    follower.getVersion() >= cluster.getCatalog(leaderIndex).getVersion());
            cluster.stopCatalog((leaderIndex + 2) % 3);
            TestTables.addPartitions(cluster.getWorker(0), tableId, 100, 1, true);

            assertCatalogHasFiles(cluster, tableId, 200_000 + WRITE_COUNT + 1);
        }
    }

    @Test
    void purgesTheLogAlsoIfNoCommitArrivedWhileTheSnapshotWasWritten() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            MetadataService worker = cluster.startAll(1).getWorker(0);
            int tableId = TestTables.createTable(worker, "shipments", false);
            // Only the last of these commits takes the log past the 64 MiB that start a snapshot.
            for (int index = 0; index < 4; index++) {
                String label = index + "x".repeat(16 << 20);
                worker.commitChanges(List.of(new Change.RecordLabel(tableId, label)), List.of(), false);
            }
            TestCluster.waitUntil(() -> findFiles(cluster.getCatalogDirectory(0), "snapshot.").stream()
                    .anyMatch(file -> file.toString().endsWith(".md5")));

            worker.beginWrite();

            TestCluster.waitUntil(() -> isLogPurged(cluster, 0));
        }
    }

    @Test
    void snapshotInstallationDeletesTheFilesOfInterruptedOnes() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            cluster.snapshotEntryCount = 8;
            int tableId = TestTables.createTable(cluster.startAll(1).getWorker(0), "shipments", false);
            int leaderIndex = cluster.waitForLeader();
            int followerIndex = (leaderIndex + 1) % 3;
            cluster.stopCatalog(followerIndex);
            Path partialFile = findFiles(cluster.getCatalogDirectory(followerIndex), "current")
                    .getFirst()
                    .resolveSibling("tmp/snapshot-interrupted/snapshot.1_1");
            Files.createDirectories(partialFile.getParent());
            Files.createFile(partialFile);
            TestTables.addPartitions(cluster.getWorker(0), tableId, 1000, 200_000, false);
            addPartitions(cluster, tableId, 0, WRITE_COUNT);
            TestCluster.waitUntil(() -> isLogPurged(cluster, leaderIndex));

            cluster.startCatalog(followerIndex);
            TestCluster.waitUntil(() -> cluster.getCatalog(followerIndex).getVersion()
                    >= cluster.getCatalog(leaderIndex).getVersion());

            assertThat(partialFile).doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void singleReplicaRecoversFromWorkers(boolean emptyDisk) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(3)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            Path olderCopy = cluster.copyStoppedCatalog(0);
            addPartitions(cluster, tableId, 0, WRITE_COUNT);
            cluster.getWorker(0).commitChanges(List.of(new Change.RecordLabel(tableId, "monday")), List.of(), true);

            cluster.stopCatalog(0);
            FileUtils.deleteFully(cluster.getCatalogDirectory(0));
            if (!emptyDisk) {
                Files.move(olderCopy, cluster.getCatalogDirectory(0));
            }
            cluster.startCatalog(0);

            assertThat(cluster.getWorker(1)
                            .commitChanges(List.of(new Change.RecordLabel(tableId, "monday")), List.of(), true)
                            .duplicateLabel())
                    .isTrue();
            assertCatalogHasFiles(cluster, tableId, WRITE_COUNT);
        }
    }

    @Test
    void tornLogEntryIsDroppedAndRecoveredFromWorkers() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(1)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            addPartitions(cluster, tableId, 0, WRITE_COUNT);
            cluster.stopCatalog(0);
            Path segment =
                    findFiles(cluster.getCatalogDirectory(0), "log_inprogress").getFirst();
            byte[] content = Files.readAllBytes(segment);
            content[content.length - 200] ^= 1;
            Files.write(segment, content);

            cluster.startCatalog(0);
            TestTables.addPartitions(cluster.getWorker(0), tableId, 100, 1, true);
            cluster.stopCatalog(0);
            cluster.startCatalog(0);

            assertCatalogHasFiles(cluster, tableId, WRITE_COUNT + 1);
        }
    }

    @Test
    void emptyReplicasIgnoreAReplicaOfAnotherCluster() throws IOException {
        Path foreignDisk;
        try (TestCluster other = new TestCluster(directory.resolve("other"), 3).startAll(1)) {
            foreignDisk = other.getCatalogDirectory(other.waitForLeader());
        }
        try (TestCluster cluster = new TestCluster(directory, 3).startAll(3)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            for (int index = 0; index < 3; index++) {
                cluster.stopCatalog(index);
                FileUtils.deleteFully(cluster.getCatalogDirectory(index));
            }
            Files.move(foreignDisk, cluster.getCatalogDirectory(0));
            for (int index = 0; index < 3; index++) {
                cluster.startCatalog(index);
            }

            assertThat(cluster.waitForLeader()).isPositive();
            TestTables.addPartitions(cluster.getWorker(0), tableId, 0, 1, true);
            assertCatalogHasFiles(cluster, tableId, 1);
        }
    }

    /** A change of a lifecycle is the only commit that the catalog takes without its witnesses. */
    @Test
    void oldDiskWithASupersededCommitIsArchived() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(1)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            cluster.stopWorker(0);
            cluster.startWorker(1);
            TestCluster.waitUntil(cluster.getWorker(1)::isCaughtUp);
            long supersededVersion = cluster.getWorker(1)
                    .commitChanges(
                            List.of(new Change.SetWorkerLifecycle("absent", WorkerLifecycle.REMOVED)), List.of(), false)
                    .version();
            cluster.stopAll();
            // worker-0 was down while worker-1 ran, and the health service stores nothing.
            cluster.removeMember(1);
            Path oldDisk = Files.move(cluster.getCatalogDirectory(0), directory.resolve("old"));
            cluster.startAll(1);
            TestTables.addPartitions(cluster.getWorker(0), tableId, 0, 1, true);
            cluster.stopCatalog(0);
            FileUtils.deleteFully(cluster.getCatalogDirectory(0));
            Files.move(oldDisk, cluster.getCatalogDirectory(0));
            cluster.startCatalog(0);

            TestTables.addPartitions(cluster.getWorker(0), tableId, 1, 1, true);
            assertCatalogHasFiles(cluster, tableId, 2);
            Path archive =
                    findFiles(cluster.getCatalogDirectory(0), "raft-diverged").getFirst();
            assertThat(StateArchive.readArchive(archive).getVersion()).isEqualTo(supersededVersion);
            assertThat(cluster.getCatalog(0).listAlerts())
                    .singleElement()
                    .asString()
                    .contains(archive.getFileName().toString());
        }
    }

    @Test
    void backupRestoresClusterThatLostAllMetadata() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3).startAll(2)) {
            int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            TestTables.addPartitions(cluster.getWorker(0), tableId, 0, 5000, true);
            Path backup = directory.resolve("backup");
            long version = writeBackup(cluster, backup);
            assertThatThrownBy(() -> CatalogServer.restoreStorage(cluster.getCatalogDirectory(0), backup))
                    .hasMessageContaining("already holds a catalog");

            cluster.stopAll();
            for (int index = 0; index < 3; index++) {
                FileUtils.deleteFully(cluster.getWorkerDirectory(index));
                FileUtils.deleteFully(cluster.getCatalogDirectory(index));
                assertThat(CatalogServer.restoreStorage(cluster.getCatalogDirectory(index), backup))
                        .isEqualTo(version);
            }
            cluster.startAll(2);
            TestTables.addPartitions(cluster.getWorker(1), tableId, 6000, 1, true);

            assertThat(TestTables.countFiles(cluster.getWorker(0), tableId)).isEqualTo(5001);
        }
    }

    /** Leaves all replicas stopped: 0 is intact, 1 is damaged, and 2 has none of the writes. */
    private int damageCatalog(TestCluster cluster, Damage damage) throws IOException {
        int tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
        cluster.stopCatalog(2);
        addPartitions(cluster, tableId, 0, WRITE_COUNT / 2);
        Path olderCopy = damage == Damage.OLDER_COPY ? cluster.copyStoppedCatalog(1) : null;
        addPartitions(cluster, tableId, WRITE_COUNT / 2, WRITE_COUNT / 2);
        cluster.stopCatalog(0);
        cluster.stopCatalog(1);
        FileUtils.deleteFully(cluster.getCatalogDirectory(1));
        if (olderCopy != null) {
            Files.move(olderCopy, cluster.getCatalogDirectory(1));
        } else if (damage == Damage.EMPTY_DISK_AND_THIRD_REPLICA_EMPTY) {
            FileUtils.deleteFully(cluster.getCatalogDirectory(2));
            CatalogServer.bootstrapStorage(cluster.getCatalogDirectory(2), "admin", "verifier");
        }
        return tableId;
    }

    private static boolean isLogPurged(TestCluster cluster, int index) {
        return findFiles(cluster.getCatalogDirectory(index), "log_0-").isEmpty();
    }

    private static List<Path> findFiles(Path root, String prefix) {
        return FileDamage.listFiles(root, Pattern.quote(prefix) + ".*");
    }

    private static void addPartitions(TestCluster cluster, int tableId, int firstDay, int dayCount) {
        IntStream.range(firstDay, firstDay + dayCount)
                .forEach(day -> TestTables.addPartitions(cluster.getWorker(0), tableId, day, 1, false));
    }

    private static long writeBackup(TestCluster cluster, Path file) throws IOException {
        MetadataState state = CatalogBackup.fetchState(cluster.getWorkerTransport(0), cluster.getCatalogAddresses());
        StateArchive.writeArchive(file, state);
        return state.getVersion();
    }

    /** Reads through a backup, which comes from the catalog alone. */
    private void assertCatalogHasFiles(TestCluster cluster, int tableId, int expectedCount) throws IOException {
        Path backup = directory.resolve("check");
        cluster.waitForLeader();
        writeBackup(cluster, backup);
        assertThat(StateArchive.readArchive(backup)
                        .findTable(tableId)
                        .orElseThrow()
                        .getStatistics()
                        .fileCount())
                .isEqualTo(expectedCount);
    }
}
