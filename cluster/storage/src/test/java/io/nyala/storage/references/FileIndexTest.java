package io.nyala.storage.references;

import static io.nyala.storage.TestWorkers.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.local.FileIdentity;
import io.nyala.vector.type.DataType;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the index of worker w0 with a pass over all manifests, along random histories. */
class FileIndexTest {
    private static final int WORKER_COUNT = 12;

    private final TestWorkers workers;
    private final LongSet createdIds = new LongOpenHashSet();

    FileIndexTest(@TempDir Path root) {
        workers = new TestWorkers(root);
        workers.commit(new Change.CreateTable(
                TABLE_ID + 1,
                Schema.PUBLIC_ID,
                "u",
                Role.ADMINISTRATOR_ID,
                List.of(new Column(1, "id", DataType.INTEGER, false)),
                List.of()));
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void agreesWithAPassOverAllManifestsInAnyOrderOfSnapshots(int seed) {
        Random random = new Random(seed);
        FileIndex index = new FileIndex("w0");
        SetSizes sizes = new SetSizes();
        List<MetadataSnapshot> history = new ArrayList<>();
        addFiles(TABLE_ID, random);
        for (int step = 0; step < 150; step++) {
            commitRandomChange(random);
            history.add(workers.getState());
            MetadataSnapshot snapshot =
                    random.nextInt(5) == 0 ? history.get(random.nextInt(history.size())) : history.getLast();
            if (random.nextBoolean()) {
                checkIndex(snapshot, index.getFiles(snapshot), sizes, random);
            }
        }
    }

    @Test
    void aCommitCostsOnlyTheSummariesOfItsOwnManifests() {
        Random random = new Random(1);
        FileIndex index = new FileIndex("w0");
        while (workers.getState()
                        .findTable(TABLE_ID)
                        .orElseThrow()
                        .getManifests()
                        .size()
                < 4) {
            addFiles(TABLE_ID, random);
        }
        IndexedFiles before = index.getFiles(workers.getState());

        addFiles(TABLE_ID, random);

        IndexedFiles after = index.getFiles(workers.getState());
        assertThat(after.tables.getFirst().manifests().getFirst())
                .isSameAs(before.tables.getFirst().manifests().getFirst());
        assertThat(after.tables.getLast()).isSameAs(before.tables.getLast());
    }

    private void checkIndex(MetadataSnapshot snapshot, IndexedFiles files, SetSizes sizes, Random random) {
        List<StoredFile> expectedFiles = new ArrayList<>(
                FileReferences.ofLiveFiles(snapshot).streamFiles().toList());
        Map<Integer, Long> expectedBytes = expectedFiles.stream()
                .collect(Collectors.groupingBy(
                        StoredFile::replicaSetId,
                        Collectors.summingLong(file -> file.identity().sizeBytes())));
        snapshot.getRetiredManifests().stream()
                .flatMap(manifest -> manifest.getFiles().stream())
                .forEach(file -> expectedFiles.add(
                        new StoredFile(FileIdentity.of(file), file.replicaSetId(), FileState.RETIRED)));

        IntSet localSetIds = FileReferences.findSetIds(snapshot, "w0");
        assertThat(files.findLocalFiles(fileId -> fileId % 3 != 0))
                .isEqualTo(expectedFiles.stream()
                        .filter(file -> localSetIds.contains(file.replicaSetId()) && file.getFileId() % 3 != 0)
                        .toList());
        for (IntSet setIds : List.of(
                FileReferences.findSetIds(snapshot, "w1"),
                IntSet.of(random.nextInt(snapshot.getReplicaSets().size())))) {
            assertThat(files.findFiles(setIds, _ -> true))
                    .isEqualTo(expectedFiles.stream()
                            .filter(file -> setIds.contains(file.replicaSetId()))
                            .toList());
        }
        LongSet unreferencedIds = new LongOpenHashSet(createdIds);
        expectedFiles.forEach(file -> unreferencedIds.remove(file.getFileId()));
        assertThat(files.findUnreferencedIds(createdIds.longStream())).isEqualTo(unreferencedIds);
        createdIds
                .longStream()
                .filter(_ -> random.nextInt(20) == 0)
                .forEach(fileId -> assertThat(
                                files.findUnreferencedIds(LongStream.of(fileId)).contains(fileId))
                        .isEqualTo(unreferencedIds.contains(fileId)));
        Map<Integer, Long> bytesBySetId = new HashMap<>(sizes.sumBytesBySetId(files));
        bytesBySetId.values().removeIf(byteCount -> byteCount == 0);
        assertThat(bytesBySetId).isEqualTo(expectedBytes);
    }

    private void commitRandomChange(Random random) {
        MetadataSnapshot snapshot = workers.getState();
        int tableId = TABLE_ID + random.nextInt(2);
        int setId = random.nextInt(snapshot.getReplicaSets().size());
        List<Long> fileIds = FileReferences.ofTable(snapshot.findTable(tableId).orElseThrow())
                .streamFiles()
                .filter(file -> file.replicaSetId() == setId && random.nextBoolean())
                .map(StoredFile::getFileId)
                .toList();
        int choice = random.nextInt(12);
        if (choice == 0) {
            workers.purgeRetired();
        } else if (choice == 1) {
            workers.commit(new Change.DropPartitions(tableId, Map.of()));
        } else if (choice < 5) {
            workers.moveSet(setId, chooseWorkers(random).toArray(String[]::new));
        } else if (choice < 8 && !fileIds.isEmpty()) {
            workers.commit(new Change.SplitReplicaSet(setId, Map.of(tableId, fileIds)));
        } else {
            addFiles(tableId, random);
        }
    }

    private void addFiles(int tableId, Random random) {
        long writeId = workers.beginWrite();
        List<NewFile> files = IntStream.range(0, random.nextBoolean() ? 2 : 300)
                .mapToObj(sequence -> new NewFile(
                        FileIds.createFileId(writeId, sequence),
                        random.nextLong(1, 1L << 40),
                        1,
                        random.nextInt(),
                        chooseWorkers(random),
                        new ColumnMapping(Map.of(1, "id")),
                        List.of()))
                .toList();
        files.forEach(file -> createdIds.add(file.fileId()));
        workers.commit(List.of(new Change.AddFiles(tableId, files, WriteStatistics.EMPTY)), List.of(writeId));
    }

    private static List<String> chooseWorkers(Random random) {
        return random.ints(0, WORKER_COUNT)
                .distinct()
                .limit(3)
                .mapToObj(number -> "w" + number)
                .toList();
    }
}
