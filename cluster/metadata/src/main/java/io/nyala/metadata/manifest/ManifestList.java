package io.nyala.metadata.manifest;

import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.file.FileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * The manifests of one table with their totals. Small appends go to a tail manifest of about TAIL_FILE_COUNT entries,
 * which is then merged into its predecessor, so that an append encodes about 50 entries whatever the table's size.
 */
public record ManifestList(List<Blob> blobs, long fileCount, long rowCount, long sizeBytes) {
    public static final ManifestList EMPTY = new ManifestList(List.of(), 0, 0, 0);

    private static final int TAIL_FILE_COUNT = 64;

    /** What is left after a removal, and manifests of the removed files. */
    public record Removal(ManifestList remaining, List<Blob> removedManifests) {}

    public ManifestList appendManifests(List<Blob> addedBlobs) {
        List<Blob> result = new ArrayList<>(blobs);
        for (Blob blob : addedBlobs) {
            result.add(blob);
            mergeTail(result);
        }
        return createSuccessor(result, addedBlobs, 1);
    }

    public Removal removeFiles(FileSelector selector) {
        List<Blob> remainingBlobs = new ArrayList<>();
        List<Blob> removedBlobs = new ArrayList<>();
        for (Blob blob : blobs) {
            PackedManifest manifest = new PackedManifest(blob);
            int[] indexes = selector.selectFiles(manifest);
            if (indexes.length == 0) {
                remainingBlobs.add(blob);
            } else if (indexes.length == manifest.getFileCount()) {
                removedBlobs.add(blob);
            } else {
                removedBlobs.add(ManifestWriter.writeColumns(manifest.selectColumns(indexes)));
                remainingBlobs.add(ManifestWriter.writeColumns(
                        manifest.selectColumns(complementIndexes(indexes, manifest.getFileCount()))));
            }
        }
        return new Removal(createSuccessor(remainingBlobs, removedBlobs, -1), removedBlobs);
    }

    public List<ManifestEntry> selectEntries(FileSelector selector) {
        return blobs.stream()
                .map(PackedManifest::new)
                .flatMap(manifest -> Arrays.stream(selector.selectFiles(manifest))
                        .mapToObj(index -> new ManifestEntry(manifest.getFile(index), manifest.getAttributes(index))))
                .toList();
    }

    /** Gives each of fileIds, of which there is at least one, its entry of attributes. */
    public ManifestList replaceAttributes(List<Long> fileIds, List<FileAttributes> attributes) {
        Map<Long, FileAttributes> attributesByFileId = new HashMap<>();
        for (int index = 0; index < fileIds.size(); index++) {
            attributesByFileId.put(fileIds.get(index), attributes.get(index));
        }
        return replaceEntries(
                fileIds,
                entry -> new ManifestEntry(
                        entry.file(),
                        attributesByFileId.getOrDefault(entry.file().fileId(), entry.attributes())));
    }

    /** Replaces the entry of each of fileIds, of which there is at least one. mapper must keep its id, size and partition. */
    public ManifestList replaceEntries(List<Long> fileIds, UnaryOperator<ManifestEntry> mapper) {
        FileSelector selector = FileSelector.ofFileIds(fileIds);
        List<Blob> newBlobs = new ArrayList<>();
        for (Blob blob : blobs) {
            PackedManifest manifest = new PackedManifest(blob);
            int[] indexes = selector.selectFiles(manifest);
            List<ManifestEntry> entries = new ArrayList<>(indexes.length == 0 ? List.of() : manifest.getEntries());
            for (int index : indexes) {
                entries.set(index, mapper.apply(entries.get(index)));
            }
            newBlobs.add(
                    entries.isEmpty()
                            ? blob
                            : ManifestWriter.writeEntries(entries).getFirst());
        }
        return new ManifestList(List.copyOf(newBlobs), fileCount, rowCount, sizeBytes);
    }

    private static int[] complementIndexes(int[] indexes, int count) {
        int[] complement = new int[count - indexes.length];
        int skippedCount = 0;
        for (int index = 0; index < count; index++) {
            if (skippedCount < indexes.length && indexes[skippedCount] == index) {
                skippedCount++;
            } else {
                complement[index - skippedCount] = index;
            }
        }
        return complement;
    }

    private ManifestList createSuccessor(List<Blob> newBlobs, List<Blob> changedBlobs, int sign) {
        long newFileCount = fileCount;
        long newRowCount = rowCount;
        long newSizeBytes = sizeBytes;
        for (Blob blob : changedBlobs) {
            PackedManifest manifest = new PackedManifest(blob);
            newFileCount += (long) sign * manifest.getFileCount();
            newRowCount += sign * manifest.getTotalLiveRowCount();
            newSizeBytes += sign * manifest.getTotalSizeBytes();
        }
        return new ManifestList(List.copyOf(newBlobs), newFileCount, newRowCount, newSizeBytes);
    }

    private static void mergeTail(List<Blob> blobs) {
        while (blobs.size() > 1) {
            PackedManifest last = new PackedManifest(blobs.getLast());
            PackedManifest previous = new PackedManifest(blobs.get(blobs.size() - 2));
            boolean tailHasRoom = previous.getFileCount() >= TAIL_FILE_COUNT && last.getFileCount() < TAIL_FILE_COUNT;
            if (tailHasRoom || previous.getFileCount() + last.getFileCount() > ManifestWriter.MAX_FILE_COUNT) {
                return;
            }

            blobs.removeLast();
            blobs.set(blobs.size() - 1, ManifestMerger.mergeManifests(previous, last));
        }
    }
}
