package io.nyala.metadata.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.HeapBudget;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the heap that blobs take between checkpoints, which the size of the log does not: a delta of a few bytes can
 * rewrite a table's definition or all of its manifests. It moves them to a file that is deleted at once, and which
 * stays open until a checkpoint has moved them again. Thread-safe.
 */
public final class BlobSpiller {
    private static final Logger LOG = LoggerFactory.getLogger(BlobSpiller.class);
    private static final long MAX_HEAP_BYTES = HeapBudget.UNSPILLED_BLOBS.getLimitBytes();

    private final Path file;

    @GuardedBy("this")
    private long nextSearchCreatedBytes;

    public BlobSpiller(Path directory) {
        this.file = directory.resolve("spilled-blobs");
    }

    /**
     * Call after each change. Returns the number of bytes that it has moved.
     *
     * @param liveBlobs passes each blob that is in use to its argument
     */
    public synchronized long limitHeap(Consumer<Consumer<Blob>> liveBlobs) {
        if (Blob.getCreatedBytes() < nextSearchCreatedBytes) {
            return 0;
        }
        nextSearchCreatedBytes = Blob.getCreatedBytes() + MAX_HEAP_BYTES / 4;
        List<Blob> heapBlobs = new ArrayList<>();
        liveBlobs.accept(blob -> {
            if (blob.isOnHeap()) {
                heapBlobs.add(blob);
            }
        });
        long heapBytes =
                heapBlobs.stream().distinct().mapToLong(Blob::getSizeBytes).sum();
        if (heapBytes < MAX_HEAP_BYTES) {
            return 0;
        }
        try {
            Map<BlobId, Blob> distinctBlobs = Blob.indexBlobs(heapBlobs);
            PackFile.write(file, List.copyOf(distinctBlobs.values()));
            heapBlobs.forEach(blob -> blob.moveTo(Blob.requireBlob(distinctBlobs, blob.getId())));
            Files.delete(file);
            return heapBytes;
        } catch (IOException e) {
            LOG.warn("Cannot move {} bytes of metadata from the heap to {}: {}", heapBytes, file, e.toString());
            return 0;
        }
    }
}
