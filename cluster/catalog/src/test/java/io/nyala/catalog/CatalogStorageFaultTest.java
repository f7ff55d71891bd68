package io.nyala.catalog;

import static io.nyala.catalog.FileDamage.flipBit;
import static io.nyala.catalog.FileDamage.listFiles;
import static io.nyala.catalog.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.state.MetadataState;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the files of real Ratis servers. */
@Timeout(180)
class CatalogStorageFaultTest {

    private static final String SNAPSHOT_NAME = "snapshot\\.[0-9_]+";
    private static final String CLOSED_SEGMENT_NAME = "log_[0-9]+-[0-9]+";

    @TempDir
    Path directory;

    private int tableId;

    enum Damage {
        FLIPPED_DIGEST(false),
        EMPTY_DIGEST(false),
        EMPTY_TERM_FILE(false),
        MISSING_TERM_FILE(false),
        MALFORMED_TERM_FILE(false),
        /** What a purge leaves after one failed unlink. */
        STALE_SEGMENT(false),
        FLIPPED_SNAPSHOT(true),
        /** What a crash between the two renames of a snapshot's installation leaves. */
        MISSING_SNAPSHOT_DIRECTORY(true),
        FLIPPED_CLOSED_SEGMENT(true),
        MISSING_SEGMENT(true);

        final boolean losesEntries;

        Damage(boolean losesEntries) {
            this.losesEntries = losesEntries;
        }
    }

    @ParameterizedTest
    @EnumSource
    void onlyReplicaServesAllCommitsAfterDamage(Damage damage) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            createPurgedLog(cluster);
            Path catalogDirectory = cluster.getCatalogDirectory(0);
            // Each term closes a segment.
            cluster.snapshotEntryCount = 10_000;
            for (int restartIndex = 0; restartIndex < 2; restartIndex++) {
                cluster.stopCatalog(0);
                cluster.startCatalog(0);
                addColumn(cluster, "term_" + restartIndex);
            }
            cluster.stopCatalog(0);

            damageFiles(catalogDirectory, damage);
            cluster.startCatalog(0);
            addColumn(cluster, "last");

            assertThat(fetchColumnNames(cluster)).contains("weight", "term_0", "term_1", "last");
            assertThat(cluster.getCatalog(0).listAlerts()).hasSize(damage.losesEntries ? 1 : 0);
        }
    }

    @Test
    void readErrorNeitherDeletesNorSetsAsideASegment() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1).startAll(1)) {
            tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            cluster.stopCatalog(0);
            cluster.startCatalog(0);
            addColumn(cluster, "first");
            cluster.stopCatalog(0);
            Path segment = listFiles(cluster.getCatalogDirectory(0), CLOSED_SEGMENT_NAME)
                    .getFirst();
            Path intactSegment = Files.move(segment, directory.resolve("intact"));

            // Reading a directory fails with EISDIR.
            Files.createDirectory(segment);
            assertThatThrownBy(() -> cluster.startCatalog(0)).isInstanceOf(IOException.class);
            ((NettyTransport) cluster.getCatalogTransport(0)).close();
            assertThat(segment).exists();
            Files.delete(segment);
            Files.move(intactSegment, segment);
            cluster.startCatalog(0);

            addColumn(cluster, "last");
            assertThat(cluster.getCatalog(0).listAlerts()).isEmpty();
        }
    }

    @Test
    void replicasThatCouldNotStoreTheirTermAlertAndElectALeaderAfterwards() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3).startAll(1)) {
            tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            int leaderIndex = cluster.waitForLeader();
            List<Integer> followerIndexes = List.of((leaderIndex + 1) % 3, (leaderIndex + 2) % 3);
            List<Path> obstacles = followerIndexes.stream()
                    .map(index -> listFiles(cluster.getCatalogDirectory(index), "raft-meta")
                            .getFirst()
                            .resolveSibling("raft-meta.tmp"))
                    .toList();
            for (Path obstacle : obstacles) {
                Files.createDirectories(obstacle.resolve("child"));
            }

            cluster.stopCatalog(leaderIndex);
            waitUntil(() -> followerIndexes.stream()
                    .anyMatch(index -> !cluster.getCatalog(index).listAlerts().isEmpty()));
            for (Path obstacle : obstacles) {
                FileTrees.deleteTree(obstacle);
            }

            addColumn(cluster, "last");
            waitUntil(() -> followerIndexes.stream()
                    .allMatch(index -> cluster.getCatalog(index).listAlerts().isEmpty()));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void snapshotThatIsCorruptedWhileMappedDecidesNoCommitAndIsNotPassedOn(int replicaCount) throws IOException {
        try (TestCluster cluster = new TestCluster(directory, replicaCount)) {
            createPurgedLog(cluster);
            int leaderIndex = cluster.waitForLeader();

            FileDamage.flipText(listFiles(cluster.getCatalogDirectory(leaderIndex), SNAPSHOT_NAME), "weight");
            // Drops the verified copies on the heap.
            System.gc();
            addColumn(cluster, "last");

            assertThat(fetchColumnNames(cluster)).containsExactly("weight", "day", "last");
            long version = cluster.getWorker(0).getSnapshot().getVersion();
            waitUntil(() -> cluster.getCatalog(leaderIndex).getVersion() >= version);
            assertThat(cluster.getCatalog(leaderIndex).listAlerts()).anyMatch(alert -> alert.contains("corrupt"));
        }
    }

    @Test
    void emptyFollowerCatchesUpAlthoughTheSnapshotOfTheLeaderIsCorrupt() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 3)) {
            createPurgedLog(cluster);
            int leaderIndex = cluster.waitForLeader();
            int followerIndex = (leaderIndex + 1) % 3;
            long version = cluster.getCatalog(leaderIndex).getVersion();
            cluster.stopCatalog(followerIndex);
            FileTrees.deleteTree(cluster.getCatalogDirectory(followerIndex).resolve("raft"));

            // The name is in the root, which the leader does not read again.
            FileDamage.flipText(listFiles(cluster.getCatalogDirectory(leaderIndex), SNAPSHOT_NAME), "shipments");
            cluster.startCatalog(followerIndex);

            waitUntil(() -> IntStream.range(0, 3)
                    .allMatch(index -> cluster.getCatalog(index).getVersion() >= version));
            assertThat(fetchColumnNames(cluster)).containsExactly("weight", "day");
        }
    }

    /** Ratis purges the log after the installation, so a power loss would otherwise leave the follower with neither. */
    @Test
    void receivedSnapshotIsSynchronizedBeforeItsInstallation() throws IOException {
        Path eventFile = directory.resolve("events.jfr");
        try (TestCluster cluster = new TestCluster(directory, 3);
                Recording recording = new Recording()) {
            createPurgedLog(cluster);
            int leaderIndex = cluster.waitForLeader();
            int followerIndex = (leaderIndex + 1) % 3;
            long version = cluster.getCatalog(leaderIndex).getVersion();
            Path raftDirectory = cluster.getCatalogDirectory(followerIndex).resolve("raft");
            cluster.stopCatalog(followerIndex);
            FileTrees.deleteTree(raftDirectory);
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();

            cluster.startCatalog(followerIndex);
            waitUntil(() -> cluster.getCatalog(followerIndex).getVersion() >= version);
            recording.dump(eventFile);

            assertThat(RecordingFile.readAllEvents(eventFile))
                    .map(event -> String.valueOf(event.getString("path")))
                    .anyMatch(path ->
                            path.matches(Pattern.quote(raftDirectory.toString()) + "/[^/]+/tmp/.*" + SNAPSHOT_NAME));
        }
    }

    @Test
    void directoryOfEveryLogIsSynchronizedAfterAnElection() throws IOException {
        Path eventFile = directory.resolve("events.jfr");
        try (TestCluster cluster = new TestCluster(directory, 3).startAll(1);
                Recording recording = new Recording()) {
            tableId = TestTables.createTable(cluster.getWorker(0), "shipments", true);
            int leaderIndex = cluster.waitForLeader();
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();

            cluster.stopCatalog(leaderIndex);
            addColumn(cluster, "last");
            recording.dump(eventFile);

            List<String> paths = RecordingFile.readAllEvents(eventFile).stream()
                    .map(event -> event.getString("path"))
                    .toList();
            for (int index : List.of((leaderIndex + 1) % 3, (leaderIndex + 2) % 3)) {
                String logDirectory = listFiles(cluster.getCatalogDirectory(index), "current")
                        .getFirst()
                        .toString();
                assertThat(paths)
                        .as("one fsync for the vote, and one for the segment of the new term")
                        .filteredOn(logDirectory::equals)
                        .hasSizeGreaterThanOrEqualTo(2);
            }
        }
    }

    /** Leaves each replica with a snapshot that has the table, and without its first segment. */
    private void createPurgedLog(TestCluster cluster) throws IOException {
        cluster.snapshotEntryCount = 8;
        MetadataService worker = cluster.startAll(1).getWorker(0);
        tableId = TestTables.createTable(worker, "shipments", true);
        int leaderIndex = cluster.waitForLeader();
        cluster.stopCatalog(leaderIndex);
        Files.copy(
                listFiles(cluster.getCatalogDirectory(leaderIndex), "log_.*").getFirst(),
                directory.resolve("first-segment"));
        cluster.startCatalog(leaderIndex);
        int replicaCount = cluster.getCatalogAddresses().size();
        waitUntil(() -> {
            commitWhenServing(cluster, new Change.RecordTime(1));
            return IntStream.range(0, replicaCount)
                    .allMatch(index -> listFiles(cluster.getCatalogDirectory(index), "log_(0-.*|inprogress_0)")
                            .isEmpty());
        });
        // No replica takes another snapshot after this restart.
        cluster.snapshotApplyTime = TestCluster.UNREACHABLE_APPLY_TIME;
        cluster.snapshotEntryCount = 10_000;
        cluster.stopAll();
        cluster.startAll(1);
        commitWhenServing(cluster, new Change.RecordTime(1));
    }

    private void damageFiles(Path catalogDirectory, Damage damage) throws IOException {
        Path snapshot = findLastFile(catalogDirectory, SNAPSHOT_NAME);
        Path digest = snapshot.resolveSibling(snapshot.getFileName() + ".md5");
        Path segment = findLastFile(catalogDirectory, CLOSED_SEGMENT_NAME);
        Path termFile = segment.resolveSibling("raft-meta");
        switch (damage) {
            case FLIPPED_DIGEST -> flipBit(digest, 32);
            case EMPTY_DIGEST -> Files.write(digest, new byte[0]);
            case EMPTY_TERM_FILE -> Files.write(termFile, new byte[0]);
            case MALFORMED_TERM_FILE -> Files.writeString(termFile, "\\uxyz\n" + Files.readString(termFile));
            case MISSING_TERM_FILE -> Files.delete(termFile);
            case STALE_SEGMENT -> Files.copy(directory.resolve("first-segment"), segment.resolveSibling("log_0-0"));
            case FLIPPED_SNAPSHOT -> flipBit(snapshot, Files.size(snapshot) / 2);
            case MISSING_SNAPSHOT_DIRECTORY -> FileTrees.deleteTree(snapshot.getParent());
            case FLIPPED_CLOSED_SEGMENT -> flipBit(segment, Files.size(segment) / 2);
            case MISSING_SEGMENT -> Files.delete(segment);
        }
    }

    private static Path findLastFile(Path catalogDirectory, String namePattern) {
        return listFiles(catalogDirectory, namePattern).stream()
                .max(Comparator.comparingLong(
                        file -> Long.parseLong(file.toString().replaceAll(".*[_-]", ""))))
                .orElseThrow();
    }

    private void addColumn(TestCluster cluster, String name) {
        commitWhenServing(cluster, new Change.AddColumn(tableId, 0, name, DataType.TEXT, false));
    }

    private static void commitWhenServing(TestCluster cluster, Change change) {
        waitUntil(() -> {
            try {
                cluster.getWorker(0).commitChanges(List.of(change), List.of(), true);
                return true;
            } catch (NyalaException e) {
                assertThat(e.getSqlState())
                        .isIn(
                                SqlState.CANNOT_CONNECT_NOW,
                                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                SqlState.DUPLICATE_COLUMN);
                return e.getSqlState() == SqlState.DUPLICATE_COLUMN;
            }
        });
    }

    private List<String> fetchColumnNames(TestCluster cluster) {
        MetadataState[] state = new MetadataState[1];
        waitUntil(() -> {
            try {
                state[0] = CatalogBackup.fetchState(cluster.getWorkerTransport(0), cluster.getCatalogAddresses());
                return true;
            } catch (NyalaException _) {
                return false;
            }
        });
        return state[0].findTable(tableId).orElseThrow().getColumns().stream()
                .map(Column::name)
                .toList();
    }
}
