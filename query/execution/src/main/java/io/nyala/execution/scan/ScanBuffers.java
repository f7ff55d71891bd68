package io.nyala.execution.scan;

import io.nyala.vector.ArrayPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;

/**
 * The arrays of one scan instance that no output refers to: windows, decompressed pages, and the values of columns that only the
 * filter reads. A lookup would spend more time on clearing them than on decoding, so short scans take turns with a few instances.
 * Confined to one thread at a time. See journal/batch-reuse.md.
 */
final class ScanBuffers {
    private static final int MAX_RETAINED_BYTES = 1 << 20;
    private static final int MAX_ARRAY_COUNT = 64;

    /** A scan of more files amortizes its arrays, and would keep an instance from the short scans. */
    private static final int MAX_FILE_COUNT = 8;

    private static final boolean POISONS_ARRAYS = ScanBuffers.class.desiredAssertionStatus();

    /** The latest one is the most likely to be in the processor's cache. */
    private static final ConcurrentLinkedDeque<ScanBuffers> IDLE_INSTANCES =
            new ConcurrentLinkedDeque<>(Stream.generate(() -> new ScanBuffers(true))
                    .limit(2L * Runtime.getRuntime().availableProcessors())
                    .toList());

    /** The scanner recycles it for each step. */
    final ArrayPool filterPool = new ArrayPool();

    private final boolean isShared;

    /** From the least recently used on. */
    private final List<byte[]> freeArrays = new ArrayList<>();

    private final List<byte[]> takenArrays = new ArrayList<>();
    private int takenBytes;

    private ScanBuffers(boolean isShared) {
        this.isShared = isShared;
    }

    static ScanBuffers acquireBuffers(int fileCount) {
        ScanBuffers idle = fileCount <= MAX_FILE_COUNT ? IDLE_INSTANCES.pollFirst() : null;
        return idle == null ? new ScanBuffers(false) : idle;
    }

    /** Returns an array with an arbitrary content, of minLength to twice that many bytes. */
    byte[] takeBytes(int minLength) {
        if (!isShared || minLength > MAX_RETAINED_BYTES - takenBytes || takenArrays.size() == MAX_ARRAY_COUNT) {
            return new byte[minLength];
        }
        int index = freeArrays.size() - 1;
        while (index >= 0
                && (freeArrays.get(index).length < minLength || freeArrays.get(index).length > 2 * minLength)) {
            index--;
        }
        takenArrays.add(index < 0 ? new byte[minLength] : freeArrays.remove(index));
        takenBytes += takenArrays.getLast().length;
        return takenArrays.getLast();
    }

    /** Frees the arrays of filterPool, unless their total is bounded by the number of shared instances. */
    void dropArrays() {
        if (!isShared) {
            filterPool.detachArrays();
        }
    }

    /** Call it once, after the last use of all arrays. */
    void releaseBuffers() {
        if (!isShared) {
            return;
        } else if (POISONS_ARRAYS) {
            takenArrays.forEach(array -> Arrays.fill(array, (byte) -1));
        }
        freeArrays.addAll(takenArrays);
        takenArrays.clear();
        takenBytes = 0;
        long freeBytes = 0;
        for (byte[] array : freeArrays) {
            freeBytes += array.length;
        }
        while (freeBytes > MAX_RETAINED_BYTES || freeArrays.size() > MAX_ARRAY_COUNT) {
            freeBytes -= freeArrays.removeFirst().length;
        }
        filterPool.recycleArrays();
        IDLE_INSTANCES.addFirst(this);
    }
}
