package io.nyala.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.FilePart;
import io.nyala.metadata.file.JoinedFile;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.file.ScanFile;
import io.nyala.metadata.manifest.ManifestEntry;
import io.nyala.metadata.manifest.ManifestWriter;
import io.nyala.metadata.manifest.PackedManifest;
import io.nyala.optimizer.scan.FileCursor;
import io.nyala.optimizer.scan.FileSelection;
import io.nyala.optimizer.scan.ScanSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each operation of a ScanSet with the same one on a list of decoded files. */
class ScanSetTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void operationsEqualThoseOnDecodedFiles(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<FileSelection> selections = new ArrayList<>();
        List<ScanFile> expectedFiles = new ArrayList<>();
        for (int manifestIndex = 0; manifestIndex < 5; manifestIndex++) {
            Manifest manifest = createManifest(manifestIndex, random);
            int[] fileIndexes = IntStream.range(0, manifest.getFileCount())
                    .filter(index -> index == 0 || random.nextBoolean())
                    .toArray();
            FileSelection selection = random.nextBoolean()
                    ? FileSelection.ofManifest(manifest)
                    : new FileSelection(manifest, fileIndexes, fileIndexes.length, FileSelection.ALL_MATCH);
            selections.add(selection);
            IntStream.range(0, selection.fileCount())
                    .forEach(index -> expectedFiles.add(manifest.getFile(selection.getFileIndex(index))));
        }
        ScanSet files = ScanSet.ofSelections(selections);
        checkFiles(files, expectedFiles);
        checkFiles(files.keepFirstFile(), expectedFiles.subList(0, 1));
        checkFiles(
                files.filterFiles(file -> file.getSizeBytes() % 3 == 0),
                expectedFiles.stream().filter(file -> file.sizeBytes() % 3 == 0).toList());

        List<ScanFile> firstFiles = expectedFiles.subList(0, random.nextInt(expectedFiles.size()));
        long rowCount = firstFiles.stream().mapToLong(ScanFile::getLiveRowCount).sum();
        checkFiles(files.limitRows(rowCount), firstFiles);
        checkFiles(files.limitRows(rowCount + 1), expectedFiles.subList(0, firstFiles.size() + 1));

        ScanSet.Builder mixed = new ScanSet.Builder();
        List<ScanFile> mixedFiles = new ArrayList<>();
        for (FileCursor file = files.openCursor(); file.advance(); ) {
            DataFile entry = file.getFile().getDataFile();
            mixedFiles.add(
                    switch (mixedFiles.size() % 3) {
                        case 0 -> entry;
                        case 1 -> new FilePart(entry, 10, 50);
                        default -> new JoinedFile(entry, List.of());
                    });
            if (mixedFiles.getLast() instanceof DataFile) {
                mixed.addFile(file);
            } else {
                mixed.addFile(mixedFiles.getLast());
            }
        }
        checkFiles(mixed.build().filterFiles(_ -> true), mixedFiles);
    }

    private static void checkFiles(ScanSet files, List<ScanFile> expectedFiles) {
        assertThat(files.listFiles()).isEqualTo(expectedFiles);
        assertThat(files.getFileCount()).isEqualTo(expectedFiles.size());
        assertThat(files.hasFileParts()).isEqualTo(expectedFiles.stream().anyMatch(FilePart.class::isInstance));
        assertThat(new long[] {
                    files.getPhysicalRowCount(),
                    files.getLiveRowCount(),
                    files.getSizeBytes(),
                    files.countVariableBytes()
                })
                .containsExactly(Stream.<ToLongFunction<ScanFile>>of(
                                ScanFile::getPhysicalRowCount,
                                ScanFile::getLiveRowCount,
                                ScanFile::sizeBytes,
                                ScanFile::countVariableBytes)
                        .mapToLong(getter ->
                                expectedFiles.stream().mapToLong(getter).sum())
                        .toArray());
        FileCursor cursor = files.openCursor();
        for (ScanFile file : expectedFiles) {
            assertThat(cursor.advance()).isTrue();
            assertThat(new long[] {
                        cursor.getFileId(), cursor.getContentId(), cursor.getFirstRow(), cursor.getReplicaSetId()
                    })
                    .containsExactly(
                            file.fileId(),
                            file.getContentId(),
                            file.firstRow(),
                            file.getDataFile().replicaSetId());
            assertThat(cursor.isJoinedFile()).isEqualTo(file instanceof JoinedFile);
        }
        assertThat(cursor.advance()).isFalse();
    }

    /** Every second manifest has files with deleted rows. */
    private static Manifest createManifest(int manifestIndex, SplittableRandom random) {
        List<ManifestEntry> entries = new ArrayList<>();
        for (int index = random.nextInt(3, 40); index > 0; index--) {
            long fileId = 1000L * manifestIndex + 2L * index;
            DataFile file = new DataFile(
                    fileId,
                    random.nextLong(1, 5000),
                    random.nextLong(100, 200),
                    0,
                    random.nextInt(9),
                    0,
                    List.of("region " + index));
            DeletionVector vector = new DeletionVector(fileId, 30, new DeletionVector.VectorFile(9000, 64, 0, 1), 0);
            entries.add(new ManifestEntry(
                    manifestIndex % 2 == 1 && random.nextBoolean() ? file.withDeletionVector(fileId + 1, vector) : file,
                    FileAttributes.EMPTY));
        }
        return new PackedManifest(ManifestWriter.writeEntries(entries).getFirst());
    }
}
