package io.nyala.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.SqlState;
import io.nyala.metadata.Operation;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.state.RestoredState;
import io.nyala.rpc.Lane;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.local.BlockChecksums;
import io.nyala.storage.local.VectorFileFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** Worker c reads a vector file that a and b hold. */
class DeletionVectorCacheTest {
    private static final List<String> HOLDER_NAMES = List.of("a", "b");

    private final TestWorkers workers;
    private final List<RoaringBitmap> bitmaps = new ArrayList<>();
    private final List<Integer> offsets = new ArrayList<>();
    private final DeletionVector.VectorFile file;
    private final DeletionVectorCache reader;

    DeletionVectorCacheTest(@TempDir Path root) throws IOException {
        workers = new TestWorkers(root, "a", "b", "c");
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        content.writeBytes(VectorFileFormat.encodeHeader());
        for (int index = 0; index < 100; index++) {
            bitmaps.add(RoaringBitmap.bitmapOf(
                    new Random(index).ints(1000, 0, 100_000).toArray()));
            offsets.add(content.size());
            content.writeBytes(VectorFileFormat.encodeBitmap(bitmaps.getLast()));
        }
        file = new DeletionVector.VectorFile(
                FileIds.createFileId(workers.beginWrite(), 0),
                content.size(),
                BlockChecksums.computeChecksum(content.toByteArray(), 0, content.size()),
                0);
        for (String name : HOLDER_NAMES) {
            workers.getWorker(name)
                    .replicas()
                    .installFile(
                            file.fileId(),
                            Files.write(
                                    workers.getWorker(name).replicas().createTemporaryPath(), content.toByteArray()));
        }
        reader = createCache("c");
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    @Test
    void fetchesTheWholeFileOnlyForManyBitmaps() {
        HOLDER_NAMES.forEach(this::createCache);

        verifyBitmaps(DeletionVectorCache.MAX_BITMAP_REQUEST_COUNT);
        assertThat(getDownloadedBytes()).isZero();

        verifyBitmaps(bitmaps.size());
        assertThat(getDownloadedBytes() / file.sizeBytes()).isOne();
    }

    @Test
    void bitmapsAndSmallFilesNeedNoBulkConnection() {
        HOLDER_NAMES.forEach(this::createCache);

        verifyBitmaps(bitmaps.size());

        ClusterServices services = workers.getWorker("c").services();
        assertThat(services.membership().getView().getWorkers())
                .hasSize(3)
                .noneMatch(worker ->
                        services.transport().hasConnection(worker.address(), worker.incarnation(), Lane.BULK));
    }

    @Test
    void readsBitmapsAlthoughOneReplicaIsCorrupt() {
        HOLDER_NAMES.forEach(this::createCache);
        workers.corruptFile(file.fileId(), "a");

        verifyBitmaps(bitmaps.size());
    }

    @Test
    void readsBitmapsFromHoldersThatServeOnlyWholeFiles() {
        verifyBitmaps(1);
    }

    /** Such a recovery leaves the outcome of every write since the oldest open one unknown. Compaction passes no holders. */
    @Test
    void findsTheHoldersInTheReplicaSetAfterAForcedRecovery() {
        workers.addFile("a", "b");
        workers.commit(new Operation.StartEpoch(2, true));
        DeletionVector vector =
                new DeletionVector(0, bitmaps.getFirst().getLongCardinality(), file, offsets.getFirst());

        assertThat(reader.readDeletedRows(vector, List.of()).join()).isEqualTo(bitmaps.getFirst());
    }

    /** A restored set keeps the backup as a member while one of its files is missing, and has no other before its first copy. */
    @Test
    void fileThatNoWorkerOfARestoredSetHasCountsAsCorrupt() {
        HOLDER_NAMES.forEach(name -> workers.corruptFile(file.fileId(), name));
        DeletionVector vector =
                new DeletionVector(0, bitmaps.getFirst().getLongCardinality(), file, offsets.getFirst());

        assertThatThrownBy(() -> reader.readDeletedRows(vector, List.of(RestoredState.BACKUP_MEMBER_NAME, "a", "b"))
                        .join())
                .cause()
                .hasFieldOrPropertyWithValue("sqlState", SqlState.DATA_CORRUPTED);
        assertThatThrownBy(() -> createCache("a")
                        .readDeletedRows(vector, List.of(RestoredState.BACKUP_MEMBER_NAME))
                        .join())
                .cause()
                .hasFieldOrPropertyWithValue("sqlState", SqlState.CANNOT_CONNECT_NOW);
    }

    private void verifyBitmaps(int bitmapCount) {
        for (int index = 0; index < bitmapCount; index++) {
            DeletionVector vector =
                    new DeletionVector(index, bitmaps.get(index).getLongCardinality(), file, offsets.get(index));
            assertThat(reader.readDeletedRows(vector, HOLDER_NAMES).join()).isEqualTo(bitmaps.get(index));
        }
    }

    private long getDownloadedBytes() {
        return workers.getWorker("c").transport().getReceivedBytes(ClusterServices.READ_MESSAGE);
    }

    private DeletionVectorCache createCache(String name) {
        TestWorkers.Worker worker = workers.getWorker(name);
        return new DeletionVectorCache(
                worker.services(),
                worker.replicas(),
                worker.suspects(),
                Thread::startVirtualThread,
                Duration.ofMinutes(1));
    }
}
