package io.nyala.metadata.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nyala.metadata.Change;
import io.nyala.metadata.TestLog;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobFile;
import io.nyala.metadata.blob.CorruptBlobException;
import io.nyala.metadata.relation.Schema;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredBlobsTest {
    private static final int DEFINITION_BYTES = 1 << 20;
    private static final int TABLE_COUNT = 130;
    private static final long MAX_HEAP_BYTES = 96 << 20;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blobThatIsDamagedWhileOpenIsNeitherReadNorCopied(boolean truncates) throws IOException {
        Blob blob = new Blob(ByteString.copyFromUtf8("x".repeat(100_000)));
        Path pack = directory.resolve("pack");
        PackFile.write(pack, List.of(blob));

        try (RandomAccessFile file = new RandomAccessFile(pack.toFile(), "rw")) {
            file.seek(50_000);
            file.write('y');
            file.setLength(truncates ? 100 : file.length());
        }

        assertThatThrownBy(blob::getContent).isInstanceOf(CorruptBlobException.class);
        assertThatThrownBy(() -> PackFile.write(directory.resolve("copy"), List.of(blob)))
                .isInstanceOf(CorruptBlobException.class);
        assertThat(directory.resolve("copy")).doesNotExist();
    }

    /** Compiled code reports a fault under a memory mapping asynchronously, outside the handler of the read. */
    @Test
    void readErrorInCompiledCodeMarksTheFile() throws IOException {
        Path path = Files.write(directory.resolve("pack"), new byte[1 << 20]);
        BlobFile file = new BlobFile(path);
        for (int index = 0; index < 50_000; index++) {
            assertThat(file.copyBytes(65_536, 30_000)).hasSize(30_000);
        }
        Files.write(path, new byte[0]);

        assertThatThrownBy(() -> file.copyBytes(65_536, 30_000)).isInstanceOf(CorruptBlobException.class);
        assertThat(file.isCorrupt()).isTrue();
    }

    @Test
    void interruptedReaderLeavesTheDeletedFileReadable() throws IOException {
        Path path = Files.write(directory.resolve("pack"), new byte[] {1, 2, 3});
        BlobFile file = new BlobFile(path);
        Files.delete(path);

        Thread.currentThread().interrupt();
        byte[] bytes = file.copyBytes(0, 2);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(bytes).containsExactly(1, 2);
        assertThat(file.copyBytes(1, 2)).containsExactly(2, 3);
    }

    /** Each delta has a few bytes, and makes a new copy of one large definition. */
    @Test
    void smallDeltasThatRewriteLargeBlobsTakeBoundedHeapAlsoInAReplay() throws IOException {
        MetadataState state = createLargeTables();
        try (FileMetadataStorage storage = new FileMetadataStorage(directory, _ -> {})) {
            storage.loadState(_ -> {});
            storage.replaceState(state);
        }

        // The executor starts no checkpoint, as if the disk were slow, so this storage is not closed.
        FileMetadataStorage storage = new FileMetadataStorage(directory, _ -> {});
        state = storage.loadState(_ -> {});
        for (int index = 0; index < TABLE_COUNT; index++) {
            MetadataEditor.Result version = commit(state, new Change.RenameColumn(30_000 + index, 1, "mass"));
            storage.appendVersions(List.of(version));
            state = version.state();
        }
        assertThat(getHeapBytes(state)).isLessThan(MAX_HEAP_BYTES);

        try (FileMetadataStorage restarted = new FileMetadataStorage(directory, Runnable::run)) {
            MetadataState replayed = restarted.loadState(_ -> {});
            assertThat(replayed.getPosition()).isEqualTo(state.getPosition());
            assertThat(getHeapBytes(replayed)).isLessThan(MAX_HEAP_BYTES);
            assertThat(replayed.findTable(30_000).orElseThrow().findColumn("mass"))
                    .isPresent();
        }
        assertThat(Files.exists(directory.resolve("spilled-blobs"))).isFalse();
    }

    private static MetadataState createLargeTables() {
        MetadataState state = new TestLog().getState();
        for (int tableId : IntStream.range(30_000, 30_000 + TABLE_COUNT).toArray()) {
            ByteString comment = ByteString.copyFromUtf8(tableId + "x".repeat(DEFINITION_BYTES));
            state = commit(
                            state,
                            new Change.CreateTable(
                                    tableId,
                                    Schema.PUBLIC_ID,
                                    "t" + tableId,
                                    Role.ADMINISTRATOR_ID,
                                    TestLog.COLUMNS,
                                    List.of()),
                            new Change.SetExtension(tableId, -1, comment, null))
                    .state();
        }
        return state;
    }

    private static MetadataEditor.Result commit(MetadataState state, Change... changes) {
        MetadataEditor editor = new MetadataEditor(state);
        List.of(changes).forEach(editor::applyChange);
        return editor.finish();
    }

    private static long getHeapBytes(MetadataState state) {
        return state.indexBlobs().values().stream()
                .filter(Blob::isOnHeap)
                .mapToLong(Blob::getSizeBytes)
                .sum();
    }
}
