package io.nyala.storage.transfer;

import static io.nyala.common.Futures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.FileTrees;
import io.nyala.parquet.write.BatchFileWriter;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.disk.DiskWatchdog;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.FileOpener;
import io.nyala.storage.local.OpenFile;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemoteFileCacheTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsAnIntactReplicaFromMemoryIfTheDiskTakesNoCopy(boolean isBlocked, @TempDir Path root) throws IOException {
        try (TestWorkers workers = new TestWorkers(root, "reader", "corrupt", "intact")) {
            Path path = workers.getWorker("intact").replicas().getPath(1);
            List<DataType> types = List.of(DataType.BIGINT);
            try (BatchFileWriter writer = new BatchFileWriter(path, List.of("id"), types)) {
                writer.writeBatch(Batch.fromRows(types, List.of(List.<Object>of(7L))));
                writer.finishFile();
            }
            byte[] content = Files.readAllBytes(path);
            Files.write(workers.getWorker("corrupt").replicas().getPath(1), new byte[content.length]);
            CRC32C checksum = new CRC32C();
            checksum.update(content);
            FileIdentity file = new FileIdentity(1, content.length, (int) checksum.getValue());
            TestWorkers.Worker reader = workers.getWorker("reader");
            DiskSet disks = reader.replicas().getDisks();
            DiskWatchdog watchdog = disks.getDisks().getFirst().getHealth().getBufferedWatchdog();
            if (isBlocked) {
                watchdog.beginCall();
                IntStream.range(0, DiskWatchdog.BLOCKED_CHECK_COUNT).forEach(_ -> watchdog.checkDisk());
            } else {
                FileTrees.deleteTree(root.resolve("reader"));
            }
            RemoteFileCache cache = new RemoteFileCache(
                    new FileDownloader(reader.services(), reader.replicas()),
                    new FileOpener(),
                    disks,
                    Thread::startVirtualThread,
                    "reader",
                    1 << 20);

            // The sources are tried in random order.
            for (int index = 0; index < 8; index++) {
                try (OpenFile opened = awaitResult(cache.openFile(file, List.of("corrupt", "intact")))) {
                    assertThat(opened.footer().rowGroups()).hasSize(1);
                    assertThat(opened.input().getSizeBytes()).isEqualTo(content.length);
                }
            }
            if (isBlocked) {
                assertThat(reader.replicas().createTemporaryPath().getParent()).isEmptyDirectory();
            }
        }
    }
}
