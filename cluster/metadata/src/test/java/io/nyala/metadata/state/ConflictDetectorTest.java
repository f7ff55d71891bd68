package io.nyala.metadata.state;

import static io.nyala.metadata.TestLog.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.ReadKey;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.codec.ChangeReader;
import io.nyala.metadata.codec.ChangeWriter;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.metadata.relation.KeyCondition;
import io.nyala.metadata.relation.PartitionSelection;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.rpc.NodeIdentity;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.TypeKind;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the verification of ReadKey.Rows with a model that knows the identity of every row. */
class ConflictDetectorTest {
    private static final int DAY_COLUMN_ID = 2;
    private static final int DAY_COUNT = 3;

    private final TestLog log = new TestLog(FeatureLevel.UNRECORDED);
    private final Map<Long, Set<Long>> rowIdsByFileId = new HashMap<>();
    private final List<Long> openWriteIds = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void unchangedRowsOfAPaddedKeyAreNoConflictAtAnyFeatureLevel(int featureLevel) {
        int tableId = TABLE_ID + 1;
        List<Column> columns = new ArrayList<>(TestLog.COLUMNS);
        columns.set(2, new Column(3, "region", DataType.of(TypeKind.CHAR), false));
        MetadataState state = log.commit(
                        new Operation.RaiseFeatureLevel(featureLevel),
                        new Change.CreateTable(
                                tableId, Schema.PUBLIC_ID, "padded", Role.ADMINISTRATOR_ID, columns, List.of(2, 3)),
                        new Operation.BeginWrite(new NodeIdentity("worker-1", 1)),
                        new Change.AddFiles(
                                tableId,
                                List.of(log.createFile(1, "NO "), log.createFile(1, "NO")),
                                WriteStatistics.EMPTY),
                        new Operation.CloseWrite(1))
                .state();
        Change.Verify verification =
                createVerification(state, tableId, new PartitionSelection.Listed(List.of(List.of(1L, "NO"))));

        assertThat(verification.expectedValue()).isEqualTo(featureLevel == 4 ? 20 : 10);
        log.commit(verification);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void conflictIsReportedExactlyIfTheSelectedRowsDiffer(long seed) {
        Random random = new Random(seed);
        List<MetadataState> bases = new ArrayList<>();
        int conflictCount = 0;
        int toleratedMergeCount = 0;
        for (int step = 0; step < 150; step++) {
            bases.add(log.getState());
            applyRandomChange(random);
            MetadataState current = StateCodec.decodeRoot(
                    StateCodec.encodeRoot(log.getState()), log.getState().indexBlobs());
            for (MetadataState base : bases.subList(Math.max(0, bases.size() - 12), bases.size())) {
                long day = random.nextInt(DAY_COUNT);
                PartitionSelection selection = random.nextBoolean()
                        ? new PartitionSelection.Listed(List.of(List.of(day, "north")))
                        : new PartitionSelection.Matching(KeyCondition.ofEqualities(Map.of(DAY_COLUMN_ID, day)));
                List<Change> verification = ChangeReader.decodeChanges(
                        ChangeWriter.encodeChanges(List.of(createVerification(base, TABLE_ID, selection))));
                if (collectRowIds(findFiles(base, day)).equals(collectRowIds(findFiles(current, day)))) {
                    current.withUncommitted(verification);
                    toleratedMergeCount += findFiles(base, day).equals(findFiles(current, day)) ? 0 : 1;
                } else {
                    assertThatThrownBy(() -> current.withUncommitted(verification))
                            .hasMessageContaining("could not serialize");
                    conflictCount++;
                }
            }
        }
        assertThat(conflictCount).isGreaterThan(100);
        assertThat(toleratedMergeCount).isGreaterThan(50);
    }

    @Test
    void mergeRecordsEndWithTheDeletionRecordOfTheirSources() {
        log.commit(
                new Change.AddFiles(TABLE_ID, List.of(createFile(beginWrite(), 0, Set.of(1L))), WriteStatistics.EMPTY));
        mergeFiles(beginWrite(), List.of(0L));
        assertThat(log.getState().content.merges).hasSize(1);

        log.commit(new Operation.PurgeRetired(log.getState().getVersion()));

        assertThat(log.getState().content.merges).isEmpty();
    }

    @Test
    void logEntriesOfTheInitialFeatureLevelKeepTheirFingerprints() {
        log.addDays(1);
        long fingerprint = findFiles(log.getState(), 0).stream()
                .mapToLong(file -> HashCommon.murmurHash3(~file.fileId()))
                .sum();
        MetadataEditor editor = new MetadataEditor(log.getState(), FeatureLevel.INITIAL);

        editor.applyChange(new Change.FingerprintedRequest.Verify(TABLE_ID, List.of(), fingerprint));
        assertThatThrownBy(() -> editor.applyChange(
                        new Change.FingerprintedRequest.Verify(TABLE_ID, List.of(), fingerprint + 1)))
                .hasMessageContaining("could not serialize");
    }

    /** Writes commit in another order than they begin in. */
    private void applyRandomChange(Random random) {
        while (openWriteIds.size() < 3) {
            openWriteIds.add(beginWrite());
        }
        long writeId = openWriteIds.remove(random.nextInt(openWriteIds.size()));
        long day = random.nextInt(DAY_COUNT);
        Change close = new Operation.CloseWrite(writeId);
        List<NewFile> files = List.of(createFile(writeId, day, Set.of(writeId)));
        switch (random.nextInt(10)) {
            case 0 -> log.commit(new Change.DropPartitions(TABLE_ID, Map.of(DAY_COLUMN_ID, day)), close);
            case 1 -> log.commit(new Change.OverwritePartitions(TABLE_ID, files, WriteStatistics.EMPTY), close);
            case 2, 3, 4, 5 -> log.commit(new Change.AddFiles(TABLE_ID, files, WriteStatistics.EMPTY), close);
            default -> mergeFiles(writeId, List.of(day, (day + 1) % DAY_COUNT));
        }
    }

    /** Merges the first two files of each of days, in one change. */
    private void mergeFiles(long writeId, List<Long> days) {
        List<Long> removedIds = new ArrayList<>();
        List<NewFile> addedFiles = new ArrayList<>();
        for (long day : days) {
            List<DataFile> files =
                    findFiles(log.getState(), day).stream().limit(2).toList();
            if (!files.isEmpty()) {
                files.forEach(file -> removedIds.add(file.fileId()));
                addedFiles.add(createFile(writeId, day, collectRowIds(files)));
            }
        }
        if (!addedFiles.isEmpty()) {
            log.commit(new Change.ReplaceFiles(TABLE_ID, removedIds, addedFiles), new Operation.CloseWrite(writeId));
        }
    }

    private long beginWrite() {
        return log.commit(new Operation.BeginWrite(new NodeIdentity("worker-1", 1)))
                        .state()
                        .getNextWriteId()
                - 1;
    }

    private NewFile createFile(long writeId, long day, Set<Long> rowIds) {
        long fileId = FileIds.createFileId(writeId, (int) day);
        rowIdsByFileId.put(fileId, rowIds);
        return new NewFile(fileId, 1, rowIds.size(), 0, List.of("worker-1"), TestLog.MAPPING, List.of(day, "north"));
    }

    private Set<Long> collectRowIds(List<DataFile> files) {
        return files.stream()
                .flatMap(file -> rowIdsByFileId.get(file.fileId()).stream())
                .collect(Collectors.toSet());
    }

    private static List<DataFile> findFiles(MetadataState state, long day) {
        return state.findTable(TABLE_ID).orElseThrow().findFiles(Map.of(DAY_COLUMN_ID, day));
    }

    private static Change.Verify createVerification(MetadataState base, int tableId, PartitionSelection selection) {
        return ReadVerifier.createVerification(base, ReadKey.Rows.of(base, tableId, selection));
    }
}
