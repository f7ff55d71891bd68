package io.nyala.metadata.file;

import com.google.protobuf.ByteString;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The source files that a table has imported, as entries of 16 bytes in append-only chunks. It is independent of the table's
 * data files, so that neither compaction nor a dropped partition makes a source look new.
 */
public record ImportedFiles(List<Blob> chunks) {
    public static final ImportedFiles EMPTY = new ImportedFiles(List.of());

    /**
     * In place of a table id: the entries whose fingerprints are the write ids of the
     * committed IMPORT FILES ... MOVE statements. They outlast the files and the table, as a stopped worker may.
     */
    public static final int MOVED_WRITES_ID = 0;

    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    /** An import rewrites at most one chunk. */
    private static final int CHUNK_BYTES = 4096 * ENTRY_BYTES;

    /** @param fingerprint changes with the content of the file */
    public record Entry(long pathHash, long fingerprint) {
        public static Entry of(String path, long fingerprint) {
            return new Entry(
                    BlobId.computeId(StandardCharsets.UTF_8.encode(path)).high(), fingerprint);
        }
    }

    public static ByteString encodeEntries(Collection<Entry> entries) {
        ByteBuffer buffer = ByteBuffer.allocate(entries.size() * ENTRY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        entries.forEach(entry -> buffer.putLong(entry.pathHash).putLong(entry.fingerprint));
        return ByteString.copyFrom(buffer.flip());
    }

    public Stream<Entry> streamEntries() {
        return chunks.stream().map(Blob::getContent).flatMap(ImportedFiles::decodeEntries);
    }

    /** Returns encodedEntries without those that are already present. */
    public ByteString findNewEntries(ByteString encodedEntries) {
        Set<Entry> entries = decodeEntries(encodedEntries.asReadOnlyByteBuffer())
                .collect(Collectors.toCollection(LinkedHashSet::new));
        streamEntries().forEach(entries::remove);
        return encodeEntries(entries);
    }

    public ImportedFiles appendEntries(ByteString encodedEntries) {
        List<Blob> newChunks = new ArrayList<>(chunks);
        boolean hasRoom = !chunks.isEmpty() && chunks.getLast().getSizeBytes() < CHUNK_BYTES;
        ByteString bytes = hasRoom ? newChunks.removeLast().getBytes().concat(encodedEntries) : encodedEntries;
        for (int start = 0; start < bytes.size(); start += CHUNK_BYTES) {
            newChunks.add(new Blob(bytes.substring(start, Math.min(bytes.size(), start + CHUNK_BYTES))));
        }
        return new ImportedFiles(List.copyOf(newChunks));
    }

    private static Stream<Entry> decodeEntries(ByteBuffer content) {
        ByteBuffer entries = content.slice().order(ByteOrder.LITTLE_ENDIAN);
        return IntStream.range(0, entries.limit() / ENTRY_BYTES)
                .mapToObj(index -> new Entry(
                        entries.getLong(index * ENTRY_BYTES), entries.getLong(index * ENTRY_BYTES + Long.BYTES)));
    }
}
