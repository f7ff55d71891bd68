package io.nyala.metadata.store;

import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.state.MetadataState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The numbered pack files of one directory. A checkpoint writes only the blobs that no pack has, and copies the live
 * blobs out of packs that are mostly dead, so the directory stays below twice the live size. Thread-safe.
 */
final class PackDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(PackDirectory.class);
    private static final long SMALL_PACK_BYTES = 2 << 20;
    private static final int MAX_SMALL_PACK_COUNT = 16;

    private final Path directory;
    private final List<PackFile> packs = new CopyOnWriteArrayList<>();
    private final AtomicLong lastNumber = new AtomicLong();

    PackDirectory(Path directory) {
        this.directory = directory;
    }

    /** Opens every pack, deletes the damaged ones, and returns all blobs. */
    Map<BlobId, Blob> loadBlobs() throws IOException {
        Map<BlobId, Blob> blobs = new HashMap<>();
        for (Map.Entry<Long, Path> file :
                FileMetadataStorage.listNumberedFiles(directory, "pack-").entrySet()) {
            lastNumber.set(file.getKey());
            try {
                PackFile pack = PackFile.open(file.getValue());
                packs.add(pack);
                blobs.putAll(Blob.indexBlobs(pack.readBlobs()));
            } catch (PackFile.CorruptPackException e) {
                LOG.warn("Discarding a damaged metadata file, whose content will be fetched again: {}", e.getMessage());
                Files.delete(file.getValue());
            }
        }
        return blobs;
    }

    List<PackFile> listPacks() {
        return List.copyOf(packs);
    }

    void writePack(List<Blob> blobs) throws IOException {
        if (!blobs.isEmpty()) {
            packs.add(PackFile.write(directory.resolve("pack-" + lastNumber.incrementAndGet()), blobs));
        }
    }

    /** Stores every blob of state, and returns those of candidatePacks that state does not need afterwards. */
    List<PackFile> storeState(MetadataState state, List<PackFile> candidatePacks) throws IOException {
        Map<BlobId, Blob> unstoredBlobs = state.indexBlobs();
        Map<BlobId, Blob> storedBlobs = new HashMap<>();
        List<PackFile> obsoletePacks = new ArrayList<>();
        boolean mergesSmallPacks =
                candidatePacks.stream().filter(PackDirectory::isSmall).count() > MAX_SMALL_PACK_COUNT;
        for (PackFile pack : candidatePacks) {
            List<Blob> liveBlobs = pack.readReusableBlobs().stream()
                    .filter(blob -> unstoredBlobs.containsKey(blob.getId()))
                    .toList();
            if (liveBlobs.stream().mapToLong(PackFile::getStoredSize).sum() * 2 < pack.getSizeBytes()
                    || (mergesSmallPacks && isSmall(pack))) {
                obsoletePacks.add(pack);
            } else {
                liveBlobs.forEach(blob -> unstoredBlobs.remove(blob.getId()));
                storedBlobs.putAll(Blob.indexBlobs(liveBlobs));
            }
        }
        writePack(List.copyOf(unstoredBlobs.values()));
        storedBlobs.putAll(unstoredBlobs);
        state.forEachBlob(blob -> blob.moveTo(storedBlobs.getOrDefault(blob.getId(), blob)));
        return obsoletePacks;
    }

    void deletePacks(List<PackFile> obsoletePacks) throws IOException {
        packs.removeAll(obsoletePacks);
        for (PackFile pack : obsoletePacks) {
            Files.deleteIfExists(pack.getPath());
        }
    }

    private static boolean isSmall(PackFile pack) {
        return pack.getSizeBytes() < SMALL_PACK_BYTES;
    }
}
