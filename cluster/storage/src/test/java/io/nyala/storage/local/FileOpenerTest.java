package io.nyala.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.DurableFiles;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.share.ShareOwner;
import io.nyala.parquet.ByteRange;
import io.nyala.parquet.ByteWindow;
import io.nyala.parquet.UncachedRangeException;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.parquet.write.WrittenFile;
import io.nyala.storage.read.DiskQueue;
import io.nyala.storage.read.ReadAccount;
import io.nyala.vector.Batch;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The row counts give a small file, a medium one, and one whose block checksums are saved. */
class FileOpenerTest {
    private final FileOpener opener = new FileOpener();
    private final Queue<Runnable> startedReads = new ArrayDeque<>();
    private DiskQueue queue = new DiskQueue();
    private ReadAccount account = new ReadAccount(ShareOwner.ofRole(0), _ -> false, _ -> {});

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {3000, 10_000, 100_000})
    void verifiesExactlyTheBlocksThatItReads(int rowCount) throws IOException {
        FileIdentity identity = writeFile(rowCount);
        openFile(identity).close();
        byte[] content = Files.readAllBytes(getPath());
        content[20_000] ^= 1;
        Files.write(getPath(), content);
        try (OpenFile file = openFile(identity)) {
            assertThat(readRange(file, 100, 5000)).isEqualTo(Arrays.copyOfRange(content, 100, 5100));
            assertThatThrownBy(() -> readRange(file, 19_990, 11)).hasMessageContaining("does not match its checksum");
        }
        Files.write(getPath(), Arrays.copyOf(content, content.length - 1));
        assertThatThrownBy(() -> openFile(identity)).hasMessageContaining("bytes instead of");
        Files.delete(getPath());
        assertThatThrownBy(() -> openFile(identity)).hasMessageContaining("it is missing");
    }

    @ParameterizedTest
    @ValueSource(ints = {3000, 10_000, 100_000})
    @EnabledOnOs(OS.LINUX)
    void readsEvictedBytesAfterAtMostOneWait(int rowCount) throws Exception {
        FileIdentity identity = writeFile(rowCount);
        byte[] content = Files.readAllBytes(getPath());
        evictFile();
        openFile(identity).close();
        try (OpenFile file = openFile(identity)) {
            evictFile();
            try {
                file.input().loadWindow(new ByteWindow(), 9000, 12_000);
            } catch (UncachedRangeException e) {
                file.input().readRanges(List.of(e.getRange())).join();
            }
            file.input().readRanges(List.of(ByteRange.ofLength(9000, 12_000))).join();
            evictFile();
            ByteWindow window = new ByteWindow();
            file.input().loadWindow(window, 9000, 12_000);
            assertThat(Arrays.copyOfRange(window.getBytes(), window.getIndex(9000), window.getIndex(21_000)))
                    .isEqualTo(Arrays.copyOfRange(content, 9000, 21_000));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exposesOnlyVerifiedBloomFilters(boolean isVerified) throws IOException {
        try (OpenFile file =
                new FileOpener(_ -> isVerified).openFile(getPath(), writeFile(3000), NyalaException::from)) {
            assertThat(file.footer().rowGroups().getFirst().chunks().getFirst().bloomFilter() != null)
                    .isEqualTo(isVerified);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void sharesOneLoadOfMissingChecksums() throws IOException {
        FileIdentity identity = writeFile(100_000);
        queue = new DiskQueue(startedReads::add);
        List<CompletableFuture<OpenFile>> files = Stream.generate(
                        () -> opener.openNonblocking(getPath(), identity, queue, account, NyalaException::from))
                .limit(5)
                .toList();
        assertThat(startedReads)
                .as("the reads of the checksums and of the end of the file")
                .hasSize(2);
        runReads();
        files.forEach(file -> file.resultNow().close());
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void readsNeighborsOnceIntoOneChargedBuffer() throws IOException {
        try (OpenFile file = openWithManualReads()) {
            byte[] content = Files.readAllBytes(getPath());
            file.input().readRanges(List.of(new ByteRange(30_000, 40_000), new ByteRange(9000, 20_000)));
            file.input().readRanges(List.of(new ByteRange(10_000, 35_000)));
            assertThat(startedReads).hasSize(1);
            assertThat(account.getBufferBytes()).isEqualTo(4 * 8192);
            runReads();
            Files.write(getPath(), new byte[0]);
            assertThat(readRange(file, 9000, 31_000)).isEqualTo(Arrays.copyOfRange(content, 9000, 40_000));
        }
        assertThat(account.getBufferBytes()).isZero();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void reportsDamageOnlyInThePrefetchedBytesThatAreUsed() throws IOException {
        try (OpenFile file = openWithManualReads()) {
            byte[] content = Arrays.copyOf(Files.readAllBytes(getPath()), 100_000);
            content[20_000] ^= 1;
            Files.write(getPath(), content);
            CompletableFuture<?> future =
                    file.input().readRanges(List.of(new ByteRange(0, 30_000), new ByteRange(500_000, 501_000)));
            runReads();
            assertThat(future).isCompleted();
            assertThat(readRange(file, 0, 100)).isEqualTo(Arrays.copyOf(content, 100));
            assertThatThrownBy(() -> readRange(file, 20_000, 1)).hasMessageContaining("does not match its checksum");
            assertThatThrownBy(() -> readRange(file, 500_000, 1)).hasMessageContaining("the file ends at byte");
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void releasesTheBuffersOfAFileThatIsClosedDuringItsReads() throws Exception {
        FileIdentity identity = writeFile(100_000);
        Semaphore releasedBytes = new Semaphore(0);
        account = new ReadAccount(ShareOwner.ofRole(0), _ -> true, byteCount -> releasedBytes.release((int) byteCount));
        for (int run = 0; run < 200; run++) {
            try (OpenFile file = openFile(identity)) {
                CompletableFuture<?> firstRead = file.input().readRanges(List.of(new ByteRange(0, 100)));
                file.input().readRanges(List.of(new ByteRange(0, identity.sizeBytes())));
                firstRead.join();
                assertThat(readRange(file, 0, 4)).asString().isEqualTo("PAR1");
            }
        }
        assertThat(releasedBytes.tryAcquire(200 * (int) identity.sizeBytes(), 1, TimeUnit.MINUTES))
                .isTrue();
        assertThat(account.getBufferBytes()).isZero();
    }

    private OpenFile openWithManualReads() throws IOException {
        FileIdentity identity = writeFile(100_000);
        openFile(identity).close();
        queue = new DiskQueue(startedReads::add);
        account = new ReadAccount(ShareOwner.ofRole(0), _ -> true, _ -> {});
        CompletableFuture<OpenFile> file =
                opener.openNonblocking(getPath(), identity, queue, account, NyalaException::from);
        runReads();
        return file.resultNow();
    }

    private void runReads() {
        while (!startedReads.isEmpty()) {
            startedReads.remove().run();
        }
    }

    private OpenFile openFile(FileIdentity identity) {
        return Futures.awaitResult(opener.openNonblocking(getPath(), identity, queue, account, NyalaException::from));
    }

    private static byte[] readRange(OpenFile file, int position, int length) {
        ByteWindow window = new ByteWindow();
        file.input().loadWindow(window, position, length);
        return Arrays.copyOfRange(window.getBytes(), window.getIndex(position), window.getIndex(position + length));
    }

    private void evictFile() throws IOException, InterruptedException {
        DurableFiles.syncPath(getPath());
        assertThat(new ProcessBuilder("dd", "if=" + getPath(), "iflag=nocache", "count=0")
                        .start()
                        .waitFor())
                .isZero();
    }

    private FileIdentity writeFile(int rowCount) throws IOException {
        try (BatchFileWriter writer = new BatchFileWriter(getPath(), List.of("c"), List.of(DataType.BIGINT))) {
            long[] values = new Random(1).longs(rowCount).toArray();
            writer.writeBatch(new Batch(new Vector[] {new LongVector(values, null, rowCount)}, rowCount));
            WrittenFile written = writer.finishFile();
            return new FileIdentity(1, written.sizeBytes(), written.checksum());
        }
    }

    private Path getPath() {
        return directory.resolve("file");
    }
}
