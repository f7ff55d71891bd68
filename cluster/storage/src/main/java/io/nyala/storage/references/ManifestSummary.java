package io.nyala.storage.references;

import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.file.Manifest;
import io.nyala.metadata.manifest.PackedManifest;
import io.nyala.storage.local.FileIdentity;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** What a FileIndex keeps of one manifest: the files of the local replica sets, and filters for the others. Immutable. */
final class ManifestSummary {
    private static final int WORDS_PER_FILE = 3;
    private static final int FILTER_BITS_PER_FILE = 16;
    private static final int MAX_FILTER_BITS = 8192;

    private final Blob blob;
    private final long minFileId;
    private final long maxFileId;
    private final int maxSetId;
    private final boolean hasDeletionVectors;
    private final int filterBitCount;

    /** Has the bit setId % filterBitCount of each replica set of the manifest. */
    private final BitSet setIdFilter;

    /** For each local file: its id, its size, and its checksum above its set id. */
    private final long[] localWords;

    ManifestSummary(Blob blob, IntSet localSetIds) {
        this.blob = blob;
        ManifestFiles files = readFiles(FileState.LIVE);
        int[] setIds = new int[files.getFileCount()];
        LongSummaryStatistics fileIds = new LongSummaryStatistics();
        LongArrayList words = new LongArrayList();
        for (int index = 0; index < setIds.length; index++) {
            setIds[index] = files.getReplicaSetId(index);
            fileIds.accept(files.getFileId(index));
            if (localSetIds.contains(setIds[index])) {
                FileIdentity file = files.getFile(index).identity();
                words.add(file.fileId());
                words.add(file.sizeBytes());
                words.add((long) file.checksum() << Integer.SIZE | setIds[index]);
            }
        }
        hasDeletionVectors = files.manifest().hasDeletionVectors();
        minFileId = fileIds.getMin();
        maxFileId = fileIds.getMax();
        localWords = words.toLongArray();
        maxSetId = IntStream.of(setIds).max().orElse(-1);
        filterBitCount = Math.min(maxSetId + 1, Math.min(MAX_FILTER_BITS, FILTER_BITS_PER_FILE * setIds.length));
        setIdFilter = new BitSet(filterBitCount);
        for (int setId : setIds) {
            setIdFilter.set(setId % filterBitCount);
        }
        FileReferences.yieldCarrier();
    }

    Blob getBlob() {
        return blob;
    }

    /** The result holds a copy of the manifest once it has been read, so do not keep it. */
    Manifest readManifest() {
        return new PackedManifest(blob);
    }

    ManifestFiles readFiles(FileState state) {
        return new ManifestFiles(readManifest(), state);
    }

    boolean hasDeletionVectors() {
        return hasDeletionVectors;
    }

    boolean mayContainSet(int[] setIds) {
        for (int setId : setIds) {
            if (setId <= maxSetId && setIdFilter.get(setId % filterBitCount)) {
                return true;
            }
        }
        return false;
    }

    boolean mayContainFile(long[] sortedFileIds) {
        int index = Arrays.binarySearch(sortedFileIds, minFileId);
        return index >= 0 || (~index < sortedFileIds.length && sortedFileIds[~index] <= maxFileId);
    }

    /** Adds to result the local files of setIds that pass fileIdFilter. Does not read the manifest. */
    void collectLocalFiles(IntSet setIds, LongPredicate fileIdFilter, FileState state, List<StoredFile> result) {
        for (int offset = 0; offset < localWords.length; offset += WORDS_PER_FILE) {
            int setId = (int) localWords[offset + 2];
            if (setIds.contains(setId) && fileIdFilter.test(localWords[offset])) {
                int checksum = (int) (localWords[offset + 2] >> Integer.SIZE);
                result.add(new StoredFile(
                        new FileIdentity(localWords[offset], localWords[offset + 1], checksum), setId, state));
            }
        }
    }
}
