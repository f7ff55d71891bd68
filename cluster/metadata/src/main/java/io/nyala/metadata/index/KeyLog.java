package io.nyala.metadata.index;

import com.google.protobuf.ByteString;
import io.nyala.metadata.blob.Blob;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.List;
import java.util.OptionalLong;
import java.util.RandomAccess;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The most recent 64-bit keys with a value for each, usually the version that recorded it, in chunks of 16-byte entries, oldest first. */
public record KeyLog(List<Blob> chunks, int chunkKeyCount, int maxChunkCount) {
    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    public record Entry(long key, long version) {}

    /** Versions share fullChunks, so that an append does not copy a list of thousands of chunks. */
    private static final class ChunkList extends AbstractList<Blob> implements RandomAccess {
        private final List<Blob> fullChunks;
        private final Blob lastChunk;

        ChunkList(List<Blob> fullChunks, Blob lastChunk) {
            this.fullChunks = fullChunks;
            this.lastChunk = lastChunk;
        }

        @Override
        public Blob get(int index) {
            return index == fullChunks.size() ? lastChunk : fullChunks.get(index);
        }

        @Override
        public int size() {
            return fullChunks.size() + 1;
        }
    }

    public KeyLog appendKey(long key, long value) {

        boolean hasRoom = !chunks.isEmpty() && chunks.getLast().getSizeBytes() < chunkKeyCount * ENTRY_BYTES;
        ByteString previousEntries = hasRoom ? chunks.getLast().getBytes() : ByteString.EMPTY;
        ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(key)
                .putLong(value);
        Blob lastChunk = new Blob(previousEntries.concat(ByteString.copyFrom(entry.flip())));
        int fullCount = chunks.size() - (hasRoom ? 1 : 0);
        int firstIndex = Math.max(0, fullCount + 1 - maxChunkCount);
        List<Blob> fullChunks = hasRoom && firstIndex == 0 && chunks instanceof ChunkList list
                ? list.fullChunks
                : List.copyOf(chunks.subList(firstIndex, fullCount));
        return new KeyLog(new ChunkList(fullChunks, lastChunk), chunkKeyCount, maxChunkCount);
    }

    public KeyLog withChunks(List<Blob> newChunks) {
        return new KeyLog(List.copyOf(newChunks), chunkKeyCount, maxChunkCount);
    }

    /** Returns the version that recorded key, if it is above minVersion. */
    public OptionalLong findVersion(long key, long minVersion) {
        return findValue(key, version -> version > minVersion);
    }

    /** Returns the value of key. Searches from the newest entry, up to the first whose value isInRange rejects. */
    public OptionalLong findValue(long key, LongPredicate isInRange) {
        for (Blob chunk : chunks.reversed()) {
            ByteBuffer entries = chunk.getContent();
            for (int offset = entries.limit() - ENTRY_BYTES; offset >= 0; offset -= ENTRY_BYTES) {
                long value = entries.getLong(offset + Long.BYTES);
                if (!isInRange.test(value)) {
                    return OptionalLong.empty();
                } else if (entries.getLong(offset) == key) {
                    return OptionalLong.of(value);
                }
            }
        }
        return OptionalLong.empty();
    }

    public OptionalLong findLastKey() {
        return chunks.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(
                        chunks.getLast().getContent().getLong(chunks.getLast().getSizeBytes() - ENTRY_BYTES));
    }

    /** Whether every key that was recorded after version is still present. */
    public boolean coversVersion(long version) {
        return chunks.size() < maxChunkCount || getFirstVersion() <= version;
    }

    public long getFirstVersion() {
        return getFirstVersion(chunks.getFirst());
    }

    /** Keeps the last key that was recorded at or before version, and all later ones. */
    public KeyLog dropChunksBefore(long version) {
        int droppedCount = (int) chunks.stream()
                .skip(1)
                .takeWhile(chunk -> getFirstVersion(chunk) <= version)
                .count();
        return withChunks(chunks.subList(droppedCount, chunks.size()));
    }

    public Stream<Entry> streamNewestFirst() {
        return chunks.reversed().stream()
                .map(Blob::getContent)
                .flatMap(entries -> IntStream.iterate(
                                entries.limit() - ENTRY_BYTES, offset -> offset >= 0, offset -> offset - ENTRY_BYTES)
                        .mapToObj(offset -> new Entry(entries.getLong(offset), entries.getLong(offset + Long.BYTES))));
    }

    private static long getFirstVersion(Blob chunk) {
        return chunk.getContent().getLong(Long.BYTES);
    }
}
