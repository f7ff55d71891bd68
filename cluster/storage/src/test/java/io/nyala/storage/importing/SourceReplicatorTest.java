package io.nyala.storage.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.metadata.file.FileIds;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.local.Disk;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.proto.ImportEntry;
import io.nyala.storage.proto.ImportLink;
import io.nyala.storage.proto.LinkImportRequest;
import io.nyala.storage.proto.TakeSourcesRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources whose listing had no checksums. The clock is ahead, so each counts as settled. */
class SourceReplicatorTest {
    private static final String CONTENT = "first content";

    private final TestWorkers workers;
    private final LocalReplicas replicas;
    private final SourceReplicator replicator;
    private final Path source;
    private final long fileId;

    SourceReplicatorTest(@TempDir Path root) throws IOException {
        workers = new TestWorkers(root, "a");
        replicas = workers.getWorker("a").replicas();
        replicator = new SourceReplicator(
                root,
                replicas,
                workers.getWorker("a").copier(),
                () -> Instant.now().plusSeconds(60));
        source = Files.writeString(root.resolve("source"), CONTENT);
        fileId = FileIds.createFileId(workers.beginWrite(), 0);
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsTheChecksumsThatAListingWouldHave(boolean isMove) throws IOException {
        SourceChecksums.Checksums expected = replicator.hashSource(
                new SourceTree.SourceFile(source, Files.readAttributes(source, BasicFileAttributes.class)));

        ImportEntry entry = storeSource(isMove);

        assertThat(new SourceChecksums.Checksums(entry.getChecksum(), entry.getDigest()))
                .isEqualTo(expected);
        assertThat(replicas.getPath(fileId)).hasContent(CONTENT);
        assertThat(replicas.isHardLinked(fileId)).isEqualTo(isMove);
        takeSource(entry, () -> {});
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesASourceThatHasGrownSinceTheListing(boolean isMove) throws IOException {
        Files.writeString(source, CONTENT + " and more");

        assertThatThrownBy(() -> storeSource(isMove)).hasMessage("it changed during the import");
    }

    @Test
    void refusesALinkedSourceThatIsOverwrittenWithItsSizeAndModificationTime() throws IOException {
        ImportEntry entry = storeSource(true);
        FileTime modifiedTime = Files.getLastModifiedTime(source);
        overwriteSource();
        Files.setLastModifiedTime(source, modifiedTime);

        assertThatThrownBy(() -> takeSource(entry, () -> {})).hasMessage("it changed during the import");
    }

    @Test
    void refusesALinkedSourceThatIsOverwrittenJustBeforeItsRename() throws IOException {
        ImportEntry entry = storeSource(true);

        assertThatThrownBy(() -> takeSource(entry, this::overwriteSource)).hasMessage("it changed during the import");
    }

    /** Repeats the write until the file system's clock has advanced. */
    private void overwriteSource() throws IOException {
        SourceVersion version = SourceVersion.readFrom(source);
        do {
            Files.writeString(source, "other content");
        } while (version.changeTime().equals(SourceVersion.readFrom(source).changeTime()));
    }

    private ImportEntry storeSource(boolean isMove) throws IOException {
        return replicator.storeSource(
                ImportLink.newBuilder()
                        .setFileId(fileId)
                        .setEntry(ImportEntry.newBuilder().setPath("source").setSizeBytes(CONTENT.length()))
                        .build(),
                LinkImportRequest.newBuilder()
                        .setIsMove(isMove)
                        .setDefersChecksums(true)
                        .build(),
                replicas.getDisk(fileId));
    }

    private void takeSource(ImportEntry entry, Disk.Action beforeRename) throws IOException {
        replicator.takeSource(
                TakeSourcesRequest.newBuilder()
                        .setWriteId(FileIds.getWriteId(fileId))
                        .addEntries(entry)
                        .build(),
                0,
                _ -> {
                    beforeRename.runAction();
                    return Files.move(source, source.resolveSibling("taken"));
                });
    }
}
