package io.nyala.metadata.state;

import static io.nyala.metadata.TestLog.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileDeletion;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.manifest.ManifestWriter;
import io.nyala.metadata.manifest.PackedManifest;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.rpc.NodeIdentity;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FileChangesTest {
    private final TestLog log = new TestLog();

    @Test
    void deltasAndManifestsStaySmallOnLargeTable() {
        assertThat(log.addDays(1000).delta().bytes().size())
                .as("bulk delta with hashes only")
                .isLessThan(1200);
        Set<BlobId> blobsBefore = log.getState().indexBlobs().keySet();

        assertThat(log.addFiles(List.of(log.createFile(1000, "region-1")))
                        .delta()
                        .bytes()
                        .size())
                .isLessThan(100);

        assertThat(log.getState().indexBlobs().keySet())
                .filteredOn(blobId -> !blobsBefore.contains(blobId))
                .hasSize(1);
        assertThat(log.getState().indexBlobs().values().stream()
                        .mapToInt(Blob::getSizeBytes)
                        .sum())
                .isLessThan(100_000 * 20);
        assertThat(log.commit(new Change.AddColumn(TABLE_ID, 0, "dock", DataType.TEXT, false))
                        .delta()
                        .bytes()
                        .size())
                .isLessThan(40);
        assertThat(log.commit(new Change.DropRelation(TABLE_ID, false))
                        .delta()
                        .bytes()
                        .size())
                .isLessThan(40);
    }

    @Test
    void randomChangesMatchListOfFiles() {
        Random random = new Random(1);
        List<NewFile> expectedFiles = new ArrayList<>();
        for (int step = 0; step < 600; step++) {
            List<NewFile> files = Stream.generate(() -> log.createFile(
                            random.nextInt(400) - 200, random.nextInt(5) == 0 ? null : "r" + random.nextInt(8)))
                    .limit(random.nextInt(40) == 0 ? 2500 : 1 + random.nextInt(3))
                    .toList();
            Object region = files.getFirst().partitionValues().get(1);
            switch (random.nextInt(30)) {
                case 0 -> {
                    log.commit(new Change.DropPartitions(TABLE_ID, Collections.singletonMap(3, region)));
                    expectedFiles.removeIf(
                            file -> Objects.equals(file.partitionValues().get(1), region));
                }
                case 1, 2, 3, 4, 5 -> {
                    log.commit(new Change.OverwritePartitions(TABLE_ID, files, WriteStatistics.EMPTY));
                    Set<List<Object>> partitions =
                            files.stream().map(NewFile::partitionValues).collect(Collectors.toSet());
                    expectedFiles.removeIf(file -> partitions.contains(file.partitionValues()));
                    expectedFiles.addAll(files);
                }
                default -> {
                    log.addFiles(files);
                    expectedFiles.addAll(files);
                }
            }
            assertThat(log.getTable().getStatistics().fileCount()).isEqualTo(expectedFiles.size());
        }

        assertThat(log.getTable().findFiles(Map.of()).stream()
                        .map(this::convertToNewFile)
                        .collect(Collectors.toSet()))
                .isEqualTo(Set.copyOf(expectedFiles));
    }

    @Test
    void keysOfEveryEncodingRoundTripWithTheirRanges() {
        List<DataType> types = List.of(
                DataType.BIGINT,
                DataType.BIGINT,
                DataType.TEXT,
                DataType.BOOLEAN,
                DataType.ofNumeric(10, 2),
                DataType.DOUBLE,
                DataType.TEXT);
        List<List<Object>> partitions = List.of(
                Arrays.asList(Long.MIN_VALUE, null, "é", true, new BigDecimal("1.50"), Double.NaN, null),
                Arrays.asList(0L, 7L, "", false, new BigDecimal("-3.00"), -1.5, null),
                Arrays.asList(Long.MAX_VALUE, -2L, "a", true, new BigDecimal("1.50"), 0.0, null));
        List<DataFile> files = IntStream.range(0, 3)
                .mapToObj(index -> new DataFile(index * (1L << 60), index, 1, -index, 0, index, partitions.get(index)))
                .toList();

        Manifest manifest =
                new PackedManifest(ManifestWriter.writeManifests(files).getFirst());

        assertThat(manifest.getFiles()).isEqualTo(files);
        for (int keyIndex = 0; keyIndex < types.size(); keyIndex++) {
            for (int row = 0; row < files.size(); row++) {
                assertThat(manifest.getKeyVector(keyIndex, types.get(keyIndex)).getValue(types.get(keyIndex), row))
                        .isEqualTo(partitions.get(row).get(keyIndex));
            }
        }
        assertThat(IntStream.range(0, 7).mapToObj(manifest::getKeyMinimum))
                .containsExactly(Long.MIN_VALUE, -2L, "", false, new BigDecimal("-3.00"), -1.5, null);
        assertThat(IntStream.range(0, 7).mapToObj(manifest::getKeyMaximum))
                .containsExactly(Long.MAX_VALUE, 7L, "é", true, new BigDecimal("1.50"), Double.NaN, null);
        assertThat(IntStream.range(0, 7).filter(manifest::hasNullKey)).containsExactly(1, 6);
    }

    @Test
    void compactionCannotReviveDroppedRows() {
        log.addDays(2);
        long droppedFileId = log.getTable().findFiles(Map.of(2, 0L)).getFirst().fileId();
        long keptFileId = log.getTable().findFiles(Map.of(2, 1L)).getFirst().fileId();
        log.commit(new Change.DropPartitions(TABLE_ID, Map.of(2, 0L)));

        log.assertRejected(
                SqlState.SERIALIZATION_FAILURE,
                new Change.ReplaceFiles(TABLE_ID, List.of(droppedFileId), List.of(log.createFile(0, "region-0"))));
        log.commit(new Change.ReplaceFiles(TABLE_ID, List.of(keptFileId), List.of(log.createFile(1, "region-0"))));
        assertThat(log.getTable().findFiles(Map.of())).hasSize(100).noneMatch(file -> file.fileId() == keptFileId);
    }

    @Test
    void repairConflictsWithFilesThatItHasNotCopied() {
        log.addDays(1);
        ReplicaSet base = log.getState().getReplicaSet(0);
        log.addDays(1);

        log.assertRejected(
                SqlState.SERIALIZATION_FAILURE,
                new Change.UpdateReplicaSet(0, base.modifiedVersion(), List.of("worker-8", "worker-9")));
        log.commit(new Change.UpdateReplicaSet(0, log.getState().getVersion(), List.of("worker-9", "worker-8")));

        assertThat(log.getState().getReplicaSet(0).workerNames()).containsExactly("worker-8", "worker-9");
        assertThat(log.commit(new Operation.PurgeRetired(Long.MAX_VALUE)).deletions())
                .containsExactly(new FileDeletion.ReleasedReplicas(0, "worker-1"));
    }

    @Test
    void workerThatRejoinsReplicaSetIsNotToldToDeleteIt() {
        log.addDays(1);
        log.commit(new Change.UpdateReplicaSet(0, log.getState().getVersion(), List.of("worker-8")));
        log.commit(new Change.UpdateReplicaSet(0, log.getState().getVersion(), List.of("worker-1", "worker-8")));

        assertThat(log.commit(new Operation.PurgeRetired(Long.MAX_VALUE)).deletions())
                .isEmpty();
    }

    @Test
    void deletionRecordsNameExactlyTheRemovedFilesAlsoWhenSkipped() {
        log.addDays(30);
        MetadataState early = log.getState();
        Set<Long> droppedIds = log.getTable().findFiles(Map.of(2, 4L)).stream()
                .map(DataFile::fileId)
                .collect(Collectors.toSet());
        long dropVersion = log.commit(new Change.DropPartitions(TABLE_ID, Map.of(2, 4L)))
                .state()
                .getVersion();
        assertThat(log.commit(new Change.DropPartitions(TABLE_ID, Map.of(2, 5L)))
                        .deletions())
                .isEmpty();

        List<FileDeletion> deletions =
                log.commit(new Operation.PurgeRetired(dropVersion)).deletions();

        assertThat(collectRemovedIds(deletions)).isEqualTo(droppedIds);
        assertThat(collectRemovedIds(SkippedDeletions.findDeletions(early, log.getState(), "worker-1")))
                .isEqualTo(droppedIds);
    }

    @Test
    void skippedReleaseOfReplicaSetIsFoundOnlyAfterItsGracePeriod() {
        log.addDays(1);
        MetadataState member = log.getState();
        log.commit(new Change.UpdateReplicaSet(0, member.getVersion(), List.of("worker-8")));
        MetadataState retired = log.getState();
        List<FileDeletion> expected =
                log.commit(new Operation.PurgeRetired(Long.MAX_VALUE)).deletions();

        assertThat(expected).containsExactly(new FileDeletion.ReleasedReplicas(0, "worker-1"));
        assertThat(SkippedDeletions.findDeletions(member, retired, "worker-1")).isEmpty();
        assertThat(SkippedDeletions.findDeletions(member, log.getState(), "worker-8"))
                .isEmpty();
        assertThat(SkippedDeletions.findDeletions(member, log.getState(), "worker-1"))
                .isEqualTo(expected);
        assertThat(SkippedDeletions.findDeletions(retired, log.getState(), "worker-1"))
                .isEqualTo(expected);
    }

    @Test
    void laterEpochDeletesFilesOnlyIfItIsProvedToBeTheSuccessor() {
        log.addDays(30);
        MetadataState backup = log.getState();
        log.addFiles(List.of(log.createFile(40, "north")));
        MetadataState early = log.commit(new Operation.RecordCommitId(1)).state();
        MetadataState restoredBackup = applyChanges(backup, Stream.of(new Operation.BeginEpoch()));
        MetadataState successor = applyChanges(
                early,
                Stream.of(
                        new Operation.BeginEpoch(),
                        new Change.DropPartitions(TABLE_ID, Map.of(2, 4L)),
                        new Operation.PurgeRetired(Long.MAX_VALUE)));
        MetadataState otherCluster = applyChanges(new TestLog().getState(), Stream.of(new Operation.BeginEpoch()));

        assertThat(SkippedDeletions.findDeletions(early, restoredBackup, "worker-1"))
                .isEmpty();
        assertThat(SkippedDeletions.findDeletions(early, forgetCommits(otherCluster), "worker-1"))
                .isEmpty();
        assertThat(collectRemovedIds(SkippedDeletions.findDeletions(early, successor, "worker-1")))
                .hasSize(100);
        assertThat(collectRemovedIds(SkippedDeletions.findDeletions(early, forgetCommits(successor), "worker-1")))
                .hasSize(100);
    }

    @Test
    void closedWriteKeepsOnlyItsCommittedFiles() {
        log.commit(new Operation.BeginWrite(new NodeIdentity("worker-1", 1)));
        NewFile file = log.createFile(1, "north");

        FileDeletion.ClosedWrite closed = (FileDeletion.ClosedWrite) log.commit(
                        new Change.AddFiles(TABLE_ID, List.of(file), WriteStatistics.EMPTY),
                        new Operation.CloseWrite(1))
                .deletions()
                .getFirst();

        assertThat(closed.isCommitted().test(file.fileId())).isTrue();
        assertThat(closed.isCommitted().test(file.fileId() + 1)).isFalse();
        assertThat(log.getState().isWriteClosed(1)).isTrue();
        log.assertRejected(SqlState.SERIALIZATION_FAILURE, new Operation.CloseWrite(1));
    }

    /** Applies each change as a version of its own. */
    private static MetadataState applyChanges(MetadataState base, Stream<Change> changes) {
        MetadataState state = base;
        for (Change change : changes.toList()) {
            MetadataEditor editor = new MetadataEditor(state);
            editor.applyChange(change);
            state = editor.finish().state();
        }
        return state;
    }

    private static MetadataState forgetCommits(MetadataState state) {
        return applyChanges(state, LongStream.range(2, 34_000).mapToObj(Operation.RecordCommitId::new));
    }

    private NewFile convertToNewFile(DataFile file) {
        return new NewFile(
                file.fileId(),
                file.sizeBytes(),
                file.rowCount(),
                file.checksum(),
                log.getState().getReplicaSet(file.replicaSetId()).workerNames(),
                log.getTable().getColumnMapping(file.columnMappingId()),
                file.partitionValues());
    }

    private static Set<Long> collectRemovedIds(List<FileDeletion> deletions) {
        return deletions.stream()
                .flatMap(deletion -> ((FileDeletion.RemovedFiles) deletion).manifests().stream())
                .flatMap(manifest -> manifest.getFiles().stream())
                .map(DataFile::fileId)
                .collect(Collectors.toSet());
    }
}
