package io.nyala.storage.transfer;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.state.RestoredState;
import io.nyala.rpc.Lane;
import io.nyala.storage.local.BlockChecksums;
import io.nyala.storage.local.Disk;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.local.VectorFileFormat;
import io.nyala.storage.proto.BitmapRequest;
import io.nyala.storage.proto.BitmapResponse;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The decoded deletion vectors that this worker has read, from its own disks or from other workers. Thread-safe. */
public final class DeletionVectorCache {
    private static final int ENTRY_OVERHEAD_BYTES = 400;
    private static final int CONTAINER_OVERHEAD_BYTES = 48;
    /** Whole files are kept only so that the bitmaps of one scan share a read. They get this fraction of the budget. */
    private static final int FILE_BUDGET_DIVISOR = 8;

    /** A smaller file is fetched whole. */
    private static final int MIN_PARTIAL_FILE_BYTES = 16 << 10;
    /** After this many requests for its bitmaps, a file is fetched whole. */
    static final int MAX_BITMAP_REQUEST_COUNT = 12;
    /** After this time the whole file is fetched, which also tries the other holders. */
    private static final Duration BITMAP_TIMEOUT = Duration.ofMillis(100);

    private static final int MAX_COUNTED_FILE_COUNT = 1024;

    private final ClusterServices services;
    private final LocalReplicas replicas;
    private final SuspectReplicas suspects;
    private final FileDownloader downloader;
    private final Executor executor;
    private final Duration bitmapTimeout;
    private final AsyncCache<DeletionVector, RoaringBitmap> bitmaps;
    private final AsyncCache<FileIdentity, byte[]> files;
    private final Cache<Long, Integer> requestCountsByFileId = Caffeine.newBuilder()
            .maximumSize(MAX_COUNTED_FILE_COUNT)
            .executor(Runnable::run)
            .build();

    /** @param executor runs tasks that block */
    public DeletionVectorCache(
            ClusterServices services, LocalReplicas replicas, SuspectReplicas suspects, Executor executor) {
        this(services, replicas, suspects, executor, BITMAP_TIMEOUT);
    }

    DeletionVectorCache(
            ClusterServices services,
            LocalReplicas replicas,
            SuspectReplicas suspects,
            Executor executor,
            Duration bitmapTimeout) {
        this.bitmapTimeout = bitmapTimeout;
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
        services.transport()
                .registerHandler(
                        ClusterServices.BITMAP_MESSAGE,
                        message ->
                                message.respondWhenComplete(serveBitmap(message.parsePayload(BitmapRequest.parser()))));
    }

    /** See FileReadAccess.readDeletedRows. */
    public CompletableFuture<RoaringBitmap> readDeletedRows(DeletionVector vector, List<String> workerNames) {
        return bitmaps.get(
                        vector,
                        (_, _) -> loadBitmap(vector, workerNames).thenApply(bitmap -> {
                            if (bitmap.getLongCardinality() != vector.deletedRowCount()) {
                                throw new IllegalStateException(
                                        "the bitmap of " + vector + " has " + bitmap.getLongCardinality() + " rows");
                            }
                            return bitmap;
                        }))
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

    /** One file may hold the bitmaps of data files on all workers, so in a large cluster each worker needs only a few of them. */
    private CompletableFuture<RoaringBitmap> loadBitmap(DeletionVector vector, List<String> workerNames) {
        DeletionVector.VectorFile file = vector.file();
        Supplier<CompletableFuture<RoaringBitmap>> fileReader = () -> loadFile(file, workerNames)
                .thenApplyAsync(
                        content -> VectorFileFormat.decodeBitmap(file.fileId(), content, vector.offset()), executor);
        List<String> holderNames = listHolders(file, workerNames).stream()
                .filter(services.membership().getView()::isAlive)
                .toList();
        if (file.sizeBytes() < MIN_PARTIAL_FILE_BYTES
                || holderNames.isEmpty()
                || holderNames.contains(services.getLocalName())
                || files.getIfPresent(FileIdentity.of(file)) != null
                || requestCountsByFileId.asMap().merge(file.fileId(), 1, Integer::sum) > MAX_BITMAP_REQUEST_COUNT) {
            return fileReader.get();
        }
        return requestBitmap(holderNames.get(ThreadLocalRandom.current().nextInt(holderNames.size())), vector)
                .exceptionallyCompose(_ -> fileReader.get());
    }

    private CompletableFuture<RoaringBitmap> requestBitmap(String holderName, DeletionVector vector) {
        DeletionVector.VectorFile file = vector.file();
        BitmapRequest request = BitmapRequest.newBuilder()
                .setFileId(file.fileId())
                .setSizeBytes(file.sizeBytes())
                .setChecksum(file.checksum())
                .setReplicaSetId(file.replicaSetId())
                .setOffset(vector.offset())
                .build();
        return services.sendRequest(
                        holderName,
                        Lane.selectForTransfer(file.sizeBytes()),
                        ClusterServices.BITMAP_MESSAGE,
                        request,
                        BitmapResponse.parser(),
                        bitmapTimeout)
                .thenApplyAsync(
                        response -> {
                            byte[] content = response.getContent().toByteArray();
                            if (BlockChecksums.computeChecksum(content, 0, content.length) != response.getChecksum()) {
                                throw new NyalaException(
                                        SqlState.DATA_CORRUPTED,
                                        "the bitmap from worker " + holderName + " does not match its checksum");
                            }
                            return VectorFileFormat.decodeBitmap(file.fileId(), content, VectorFileFormat.HEADER_BYTES);
                        },
                        executor);
    }

    private CompletableFuture<BitmapResponse> serveBitmap(BitmapRequest request) {
        DeletionVector.VectorFile file = new DeletionVector.VectorFile(
                request.getFileId(), request.getSizeBytes(), request.getChecksum(), request.getReplicaSetId());
        return loadFile(file, List.of(services.getLocalName()))
                .thenApplyAsync(
                        fileContent -> {
                            byte[] content = ByteString.copyFrom(VectorFileFormat.encodeHeader())
                                    .concat(ByteString.copyFrom(
                                            VectorFileFormat.encodeBitmap(VectorFileFormat.decodeBitmap(
                                                    file.fileId(), fileContent, request.getOffset()))))
                                    .toByteArray();
                            return BitmapResponse.newBuilder()
                                    .setContent(ByteString.copyFrom(content))
                                    .setChecksum(BlockChecksums.computeChecksum(content, 0, content.length))
                                    .build();
                        },
                        executor);
    }

    private CompletableFuture<byte[]> loadFile(DeletionVector.VectorFile file, List<String> workerNames) {
        return files.get(
                FileIdentity.of(file),
                (_, _) -> CompletableFuture.supplyAsync(() -> readFile(file, workerNames), executor));
    }

    private Set<String> listHolders(DeletionVector.VectorFile file, List<String> workerNames) {

        Set<String> holderNames = new LinkedHashSet<>(workerNames);
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        // A repair may have moved the file since the snapshot of workerNames.
        // After a forced recovery, a committed write may be neither open nor closed.
        if (!snapshot.getOpenWriteIds().contains(FileIds.getWriteId(file.fileId()))
                && file.replicaSetId() < snapshot.getReplicaSets().size()) {
            holderNames.addAll(snapshot.getReplicaSet(file.replicaSetId()).workerNames());
        }
        // The backup is no worker. Once a set has others, only they can tell whether the file is damaged or
        // unreachable.
        if (holderNames.size() > 1) {
            holderNames.remove(RestoredState.BACKUP_MEMBER_NAME);
        }
        return holderNames;
    }

    private byte[] readFile(DeletionVector.VectorFile file, List<String> workerNames) {
        FileIdentity identity = FileIdentity.of(file);
        Set<String> holderNames = listHolders(file, workerNames);
        if (holderNames.contains(RestoredState.BACKUP_MEMBER_NAME)) {
            throw new NyalaException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "the restore has yet to fetch file %016x of deletion vectors".formatted(file.fileId()));
        } else if (holderNames.remove(services.getLocalName())) {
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
