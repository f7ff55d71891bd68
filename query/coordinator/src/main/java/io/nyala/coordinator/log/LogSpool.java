package io.nyala.coordinator.log;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.common.HeapBudget;
import io.nyala.common.VersionedFile;
import io.nyala.runtime.proto.LogRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The segments of one system log on this worker's disk, until its table has them. A segment's name is its sequence. Thread-safe. */
final class LogSpool {
    static final int SEGMENT_BYTES = 256 << 10;

    private static final VersionedFile FORMAT = new VersionedFile(1);

    private final Path directory;
    private final long maxBytes;

    @GuardedBy("this")
    private final NavigableMap<Long, Long> sizesBySequence = new TreeMap<>();

    /** The contents of those segments of sizesBySequence that the disk has not taken. */
    @GuardedBy("this")
    private final NavigableMap<Long, byte[]> unwrittenBySequence = new TreeMap<>();

    @GuardedBy("this")
    private long lastSequence;

    LogSpool(Path directory, long maxBytes) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.maxBytes = maxBytes;
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                String name = file.getFileName().toString();
                if (name.matches("[0-9]{1,18}")) {
                    sizesBySequence.put(Long.parseLong(name), Files.size(file));
                    lastSequence = sizesBySequence.lastKey();
                } else {
                    Files.delete(file); // A crash has interrupted its write.
                }
            }
        }
    }

    /** Adds a segment in memory, until writeSegments succeeds. Returns false, and adds nothing, if the spool is full. */
    synchronized boolean addSegment(List<ByteString> records, long minSequence) {
        if (sizesBySequence.values().stream().mapToLong(Long::longValue).sum() >= maxBytes
                || unwrittenBySequence.values().stream()
                                .mapToLong(content -> content.length)
                                .sum()
                        >= HeapBudget.SYSTEM_LOG.getLimitBytes()) {
            return false;
        }
        lastSequence = Math.max(lastSequence + 1, minSequence);
        byte[] content = LogRecords.newBuilder().addAllRecords(records).build().toByteArray();
        unwrittenBySequence.put(lastSequence, content);
        sizesBySequence.put(lastSequence, (long) content.length);
        return true;
    }

    /** Moves the segments from memory to the disk. After a failure the remaining ones are still read from memory. */
    synchronized void writeSegments() throws IOException {
        while (!unwrittenBySequence.isEmpty()) {
            long sequence = unwrittenBySequence.firstKey();
            byte[] content = unwrittenBySequence.firstEntry().getValue();
            FORMAT.writeBody(getPath(sequence), Base64.getEncoder().encodeToString(content) + "\n");
            sizesBySequence.put(sequence, Files.size(getPath(sequence)));
            unwrittenBySequence.remove(sequence);
        }
    }

    /** Returns 0 if there is no segment. */
    synchronized long getLastStoredSequence() {
        return sizesBySequence.isEmpty() ? 0 : sizesBySequence.lastKey();
    }

    synchronized void deleteSegments(long maxSequence) throws IOException {
        unwrittenBySequence.headMap(maxSequence, true).clear();
        while (!sizesBySequence.isEmpty() && sizesBySequence.firstKey() <= maxSequence) {
            Files.deleteIfExists(getPath(sizesBySequence.pollFirstEntry().getKey()));
        }
    }

    /** Returns about SEGMENT_BYTES of the oldest records after afterSequence. A damaged segment counts as empty. */
    synchronized LogRecords.Builder readSegments(long afterSequence) throws IOException {
        LogRecords.Builder result = LogRecords.newBuilder();
        long byteCount = 0;
        for (Map.Entry<Long, Long> segment :
                sizesBySequence.tailMap(afterSequence, false).entrySet()) {
            if (byteCount >= SEGMENT_BYTES) {
                return result.setHasMore(true);
            }
            result.mergeFrom(readContent(segment.getKey())).setLastSequence(segment.getKey());
            byteCount += segment.getValue();
        }
        return result;
    }

    @GuardedBy("this")
    private byte[] readContent(long sequence) throws IOException {
        byte[] unwritten = unwrittenBySequence.get(sequence);
        if (unwritten != null) {
            return unwritten;
        }
        String body = FORMAT.findContent(getPath(sequence))
                .map(VersionedFile.Content::body)
                .orElse("");
        return Base64.getDecoder().decode(body.strip());
    }

    private Path getPath(long sequence) {
        return directory.resolve(Long.toString(sequence));
    }
}
