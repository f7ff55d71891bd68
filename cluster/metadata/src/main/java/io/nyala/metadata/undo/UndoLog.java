package io.nyala.metadata.undo;

import com.google.protobuf.ByteString;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.BinaryReader;
import io.nyala.metadata.codec.BinaryWriter;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.format.Tagged;
import io.nyala.metadata.index.KeyLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * What each version after oldestVersion did to tables. An append costs one packed entry: its files are those of the writes
 * that it closed.
 *
 * @param commitTimes the version of each session's commit by its time in microseconds. Without Feature.EXACT_COMMIT_TIMES
 *     that is the maximum of all times so far
 * @param closedWrites the version that closed each write, by write id
 */
public record UndoLog(
        long oldestVersion,
        KeyLog commitTimes,
        KeyLog closedWrites,
        TreePMap<Long, List<Entry>> entriesByVersion,
        DropIndex drops) {
    private static final KeyLog EMPTY_KEYS = new KeyLog(List.of(), 256, 4096);

    /** Two hours at 200 commits a second take 5,625 chunks. */
    private static final int LONG_TIME_CHUNK_COUNT = 6144;

    /** The commit of a row change closes three writes: those of its locks, its deletion vectors and its new rows. */
    private static final int LONG_WRITE_CHUNK_COUNT = 3 * LONG_TIME_CHUNK_COUNT;

    public enum Kind implements Tagged {
        /** Also for UNDROP. */
        CREATED(0),
        /** Holds a RetiredTable. */
        DROPPED(1),
        /** The blobs are manifests. */
        FILES_REMOVED(2),
        /** The blob is the TableDefinition before the change. With Feature.COMPACT_UNDO_DEFINITIONS it has no comments. */
        COLUMNS_CHANGED(3);

        private final int tag;

        Kind(int tag) {
            this.tag = tag;
        }

        @Override
        public int getTag() {
            return tag;
        }
    }

    public record Entry(Kind kind, int tableId, List<Blob> blobs, ByteString details) {
        public Entry(Kind kind, int tableId, List<Blob> blobs) {
            this(kind, tableId, blobs, ByteString.EMPTY);
        }
    }

    private UndoLog(
            long oldestVersion, KeyLog commitTimes, KeyLog closedWrites, TreePMap<Long, List<Entry>> entriesByVersion) {
        this(oldestVersion, commitTimes, closedWrites, entriesByVersion, DropIndex.indexEntries(entriesByVersion));
    }

    public static UndoLog startAt(long version) {
        return new UndoLog(version, EMPTY_KEYS, EMPTY_KEYS, TreePMap.empty());
    }

    public static UndoLog decode(BinaryReader in, Map<BlobId, Blob> blobs) {
        Supplier<List<Blob>> blobReader = () -> in.readList(() -> Blob.requireBlob(blobs, in.readBlobId()));
        return new UndoLog(
                in.readLong(),
                EMPTY_KEYS.withChunks(blobReader.get()),
                EMPTY_KEYS.withChunks(blobReader.get()),
                TreePMap.from(in.readMap(in::readLong, () -> decodeEntries(in, blobs))));
    }

    /**
     * Omits a table's definitions after its first in this version if blobs lacks them, since no read uses them. An adoption by an
     * earlier release can name those that ColumnEditor did not retain. See journal/bugs/commit-59-adoption-after-large-alter.md.
     */
    private static List<Entry> decodeEntries(BinaryReader in, Map<BlobId, Blob> blobs) {
        List<Entry> entries = new ArrayList<>();
        Set<Integer> alteredTableIds = new HashSet<>();
        for (int remainingCount = in.readInt(); remainingCount > 0; remainingCount--) {
            Kind kind = in.readEnum(Kind.class);
            int tableId = in.readInt();
            List<BlobId> blobIds = in.readList(in::readBlobId);
            ByteString details = in.readBytes();
            boolean isRequired = kind != Kind.COLUMNS_CHANGED || alteredTableIds.add(tableId);
            if (isRequired || blobs.keySet().containsAll(blobIds)) {
                entries.add(new Entry(
                        kind,
                        tableId,
                        blobIds.stream()
                                .map(blobId -> Blob.requireBlob(blobs, blobId))
                                .toList(),
                        details));
            }
        }
        return List.copyOf(entries);
    }

    public ByteString encode() {
        BinaryWriter out = new BinaryWriter()
                .writeFields(
                        oldestVersion,
                        listIds(commitTimes.chunks()),
                        listIds(closedWrites.chunks()),
                        entriesByVersion.size());
        entriesByVersion.forEach((version, entries) -> {
            out.writeFields(version, entries.size());
            entries.forEach(entry -> out.writeFields(entry.kind, entry.tableId, listIds(entry.blobs), entry.details));
        });
        return out.toBytes();
    }

    public void forEachBlob(Consumer<Blob> action) {
        commitTimes.chunks().forEach(action);
        closedWrites.chunks().forEach(action);
        entriesByVersion.values().forEach(entries -> entries.forEach(entry -> entry.blobs.forEach(action)));
    }

    public boolean hasEntry(long version, Kind kind, int tableId) {
        return entriesByVersion.getOrDefault(version, List.of()).stream()
                .anyMatch(entry -> entry.kind == kind && entry.tableId == tableId);
    }

    /** Returns the size of the blobs in the entries of one version and kind. */
    public long measureBlobs(long version, Kind kind) {
        return entriesByVersion.getOrDefault(version, List.of()).stream()
                .filter(entry -> entry.kind == kind)
                .flatMap(entry -> entry.blobs.stream())
                .mapToLong(Blob::getSizeBytes)
                .sum();
    }

    /** Returns the last version that must expire for the later ones to name at most maxBlobCount blobs. It is never the newest. */
    public OptionalLong findOverflowVersion(long maxBlobCount) {
        long blobCount = 0;
        for (Map.Entry<Long, List<Entry>> version :
                entriesByVersion.descendingMap().entrySet()) {
            boolean isNewest = blobCount == 0;
            for (Entry entry : version.getValue()) {
                blobCount += Math.max(1, entry.blobs.size());
            }
            if (blobCount > maxBlobCount && !isNewest) {
                return OptionalLong.of(version.getKey());
            }
        }
        return OptionalLong.empty();
    }

    public UndoLog addEntry(long version, Entry entry) {
        return new UndoLog(
                oldestVersion,
                commitTimes,
                closedWrites,
                entriesByVersion.plus(
                        version,
                        Stream.concat(entriesByVersion.getOrDefault(version, List.of()).stream(), Stream.of(entry))
                                .toList()),
                drops.addEntry(
                        version,
                        entriesByVersion.getOrDefault(version, List.of()).size(),
                        entry));
    }

    public UndoLog addDefinition(long version, int tableId, Blob previousDefinition) {
        return addEntry(version, new Entry(Kind.COLUMNS_CHANGED, tableId, List.of(previousDefinition)));
    }

    public UndoLog addCommitTime(long version, long timeMicros, int featureLevel) {
        KeyLog times =
                extendLimit(commitTimes, LONG_TIME_CHUNK_COUNT, featureLevel).appendKey(timeMicros, version);
        return new UndoLog(oldestVersion, times, closedWrites, entriesByVersion, drops).expireOverflow(times);
    }

    public UndoLog addClosedWrite(long version, long writeId, int featureLevel) {
        KeyLog writes =
                extendLimit(closedWrites, LONG_WRITE_CHUNK_COUNT, featureLevel).appendKey(writeId, version);
        return new UndoLog(oldestVersion, commitTimes, writes, entriesByVersion, drops).expireOverflow(writes);
    }

    public UndoLog expireBefore(long version) {
        return version <= oldestVersion
                ? this
                : new UndoLog(
                        version,
                        commitTimes.dropChunksBefore(version),
                        closedWrites.dropChunksBefore(version),
                        entriesByVersion.tailMap(version, false),
                        drops.removeEntries(entriesByVersion.headMap(version, true)));
    }

    private static KeyLog extendLimit(KeyLog keys, int maxChunkCount, int featureLevel) {
        return Feature.STREAMING_APPENDS.isEnabledAt(featureLevel)
                ? new KeyLog(keys.chunks(), keys.chunkKeyCount(), maxChunkCount)
                : keys;
    }

    private UndoLog expireOverflow(KeyLog keys) {
        return keys.coversVersion(oldestVersion) ? this : expireBefore(keys.getFirstVersion());
    }

    private static List<BlobId> listIds(List<Blob> blobs) {
        return blobs.stream().map(Blob::getId).toList();
    }
}
