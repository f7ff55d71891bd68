package io.nyala.storage.transfer;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nyala.common.HeapBudget;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.FileIds;
import io.nyala.storage.local.BlockChecksums;
import io.nyala.storage.local.Disk;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.local.VectorFileFormat;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The decoded deletion vectors that this worker has read, from its own disks or from other workers. Thread-safe. */
public final class DeletionVectorCache {
    private static final int ENTRY_OVERHEAD_BYTES = 400;
    private static final int CONTAINER_OVERHEAD_BYTES = 48;
    /** Whole files are kept only so that the bitmaps of one scan share a read. They get this fraction of the budget. */
    private static final int FILE_BUDGET_DIVISOR = 8;

    private final ClusterServices services;
    private final LocalReplicas replicas;
    private final SuspectReplicas suspects;
    private final FileDownloader downloader;
    private final Executor executor;
    private final AsyncCache<DeletionVector, RoaringBitmap> bitmaps;
    private final AsyncCache<FileIdentity, byte[]> files;

    /** @param executor runs tasks that block */
    public DeletionVectorCache(
            ClusterServices services, LocalReplicas replicas, SuspectReplicas suspects, Executor executor) {
        this.services = services;
        this.replicas = replicas;
        this.suspects = suspects;
        this.executor = executor;
        downloader = new FileDownloader(services, replicas);
        long budgetBytes = HeapBudget.DELETION_VECTOR_CACHE.getLimitBytes();
        files = Caffeine.newBuilder()
                .maximumWeight(budgetBytes / FILE_BUDGET_DIVISOR)
                .<FileIdentity, byte[]>weigher((_, content) -> ENTRY_OVERHEAD_BYTES + content.length)
                .buildAsync();
        bitmaps = Caffeine.newBuilder()
                .maximumWeight(budgetBytes - budgetBytes / FILE_BUDGET_DIVISOR)
                .<DeletionVector, RoaringBitmap>weigher((_, bitmap) -> ENTRY_OVERHEAD_BYTES
                        + bitmap.getSizeInBytes()
                        + CONTAINER_OVERHEAD_BYTES * bitmap.getContainerCount())
                .buildAsync();
    }

    /** See FileReadAccess.readDeletedRows. */
    public CompletableFuture<RoaringBitmap> readDeletedRows(DeletionVector vector, List<String> workerNames) {
        return bitmaps.get(
                        vector,
                        (_, _) -> files.get(
                                        FileIdentity.of(vector.file()),
                                        (_, _) -> CompletableFuture.supplyAsync(
                                                () -> readFile(vector.file(), workerNames), executor))
                                .thenApplyAsync(content -> VectorFileFormat.decodeBitmap(content, vector), executor))
                .copy();
    }

    public long getCachedBytes() {
        return Stream.of(bitmaps, files)
                .mapToLong(cache -> cache.synchronous()
                        .policy()
                        .eviction()
                        .orElseThrow()
                        .weightedSize()
                        .orElseThrow())
                .sum();
    }

    private byte[] readFile(DeletionVector.VectorFile file, List<String> workerNames) {
        FileIdentity identity = FileIdentity.of(file);
        Set<String> holderNames = new LinkedHashSet<>(workerNames);
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        // A repair may have moved the file since the snapshot of workerNames.
        if (snapshot.isWriteClosed(FileIds.getWriteId(file.fileId()))
                && file.replicaSetId() < snapshot.getReplicaSets().size()) {
            holderNames.addAll(snapshot.getReplicaSet(file.replicaSetId()).workerNames());
        }
        if (holderNames.remove(services.getLocalName())) {
            try {
                return readLocalReplica(identity);
            } catch (IOException _) {
                suspects.addFile(file.fileId());
            }
        }
        return downloader.downloadContent(identity, List.copyOf(holderNames), System.nanoTime());
    }

    private byte[] readLocalReplica(FileIdentity file) throws IOException {
        Disk disk = replicas.getDisk(file.fileId());
        byte[] content = new byte[Math.toIntExact(file.sizeBytes())];
        disk.runAction(() -> {
            try (InputStream input = Files.newInputStream(disk.getDirectory().getPath(file.fileId()))) {
                new DataInputStream(input).readFully(content);
            }
        });
        if (!BlockChecksums.computeChecksums(content).matchesFile(file)) {
            throw new IOException("its content does not match its checksum");
        }
        return content;
    }
}
