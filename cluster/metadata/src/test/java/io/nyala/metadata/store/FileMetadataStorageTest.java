package io.nyala.metadata.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.DurableFiles;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.StateCodec;
import io.nyala.metadata.statistics.WriteStatistics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileMetadataStorageTest {
    @TempDir
    Path directory;

    private final TestLog log = new TestLog();

    @Test
    void stateSurvivesRestartsAcrossCheckpointsAndTheDirectoryStaysSmall() throws IOException {
        log.addDays(200);
        int storedCount = 0;
        for (int restartIndex = 0; restartIndex < 8; restartIndex++) {
            for (int index = 0; index < 2000; index++) {
                log.commit(
                        new Change.OverwritePartitions(
                                TestLog.TABLE_ID,
                                List.of(log.createFile(1000 + index % 50, "north")),
                                WriteStatistics.EMPTY),
                        new Operation.PurgeRetired(Long.MAX_VALUE));
            }
            try (FileMetadataStorage storage = new FileMetadataStorage(directory, Runnable::run)) {
                assertThat(storage.loadState(_ -> {}).getVersion()).isEqualTo(storedCount);
                for (; storedCount < log.getVersions().size(); storedCount++) {
                    storage.appendVersions(List.of(log.getVersions().get(storedCount)));
                }
            }
        }

        assertThat(StateCodec.encodeRoot(loadState())).isEqualTo(StateCodec.encodeRoot(log.getState()));
        assertThat(directory.resolve("checkpoint")).exists();
        assertThat(listFiles("").stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum())
                .isLessThan(2 << 20);
    }

    @Test
    void tornLogTailIsDroppedAndLaterAppendsAreKept() throws IOException {
        log.addDays(1);
        appendVersions(log.getVersions());
        Path logFile = listFiles("log-").getFirst();
        Files.write(logFile, Arrays.copyOf(Files.readAllBytes(logFile), (int) Files.size(logFile) - 3));

        assertThat(loadState().getVersion()).isEqualTo(2);
        appendVersions(List.of(log.getVersions().getLast()));
        assertThat(loadState().getPosition()).isEqualTo(log.getState().getPosition());
    }

    @ParameterizedTest
    @ValueSource(strings = {"pack-", "checkpoint"})
    void anyFlippedByteGivesAnEmptyReplicaInsteadOfWrongMetadata(String filePrefix) throws IOException {
        log.addDays(1);
        Random random = new Random(1);
        for (int attempt = 0; attempt < 40; attempt++) {
            try (FileMetadataStorage storage = new FileMetadataStorage(directory, Runnable::run)) {
                storage.loadState(_ -> {});
                storage.replaceState(copyToHeap(log.getState()));
            }
            assertThat(loadState().getPosition()).isEqualTo(log.getState().getPosition());
            Path file = listFiles(filePrefix).getFirst();
            byte[] content = Files.readAllBytes(file);
            content[attempt < 20 ? 8 + attempt : random.nextInt(8, content.length)] ^= (byte) (1 << random.nextInt(8));
            DurableFiles.replaceFile(file, content);

            assertThat(loadState()).isSameAs(MetadataState.INITIAL);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"pack-", "checkpoint"})
    void flippedBitInTheFormatVersionGivesAnEmptyReplica(String filePrefix) throws IOException {
        for (int bitIndex = 0; bitIndex < Integer.SIZE; bitIndex++) {
            try (FileMetadataStorage storage = new FileMetadataStorage(directory, Runnable::run)) {
                storage.loadState(_ -> {});
                storage.replaceState(copyToHeap(log.getState()));
            }
            Path file = listFiles(filePrefix).getFirst();
            byte[] content = Files.readAllBytes(file);
            content[Integer.BYTES + bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            DurableFiles.replaceFile(file, content);

            assertThat(loadState()).as("bit %d", bitIndex).isSameAs(MetadataState.INITIAL);
        }
    }

    @Test
    void laterFormatVersionIsRefusedByName() throws IOException {
        Path file = directory.resolve("backup");
        StateArchive.writeArchive(file, log.getState());
        byte[] content = Files.readAllBytes(file);
        content[7] = 2;
        DurableFiles.replaceFile(file, content);

        assertThatThrownBy(() -> StateArchive.readArchive(file)).hasMessageContaining("format version 2");
    }

    private static MetadataState copyToHeap(MetadataState state) {
        return StateCodec.decodeRoot(
                StateCodec.encodeRoot(state),
                Blob.indexBlobs(state.indexBlobs().values().stream()
                        .map(blob -> new Blob(blob.getBytes()))
                        .toList()));
    }

    private void appendVersions(List<MetadataEditor.Result> versions) throws IOException {
        try (FileMetadataStorage storage = new FileMetadataStorage(directory, Runnable::run)) {
            storage.loadState(_ -> {});
            storage.appendVersions(versions);
        }
    }

    private MetadataState loadState() throws IOException {
        try (FileMetadataStorage storage = new FileMetadataStorage(directory, Runnable::run)) {
            return storage.loadState(_ -> {});
        }
    }

    private List<Path> listFiles(String prefix) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .toList();
        }
    }
}
