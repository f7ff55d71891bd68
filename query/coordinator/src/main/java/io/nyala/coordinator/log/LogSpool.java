package io.nyala.coordinator.log;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import io.nyala.common.DurableFiles;
import io.nyala.common.HeapBudget;
import io.nyala.common.VersionedFile;
import io.nyala.runtime.proto.LogRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segments of one system log on this worker's disk, until its table has them. A segment's name is its sequence. Thread-safe. */
final class LogSpool {
    static final int SEGMENT_BYTES = 256 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(LogSpool.class);
    private static final VersionedFile FORMAT = new VersionedFile(1);
    private static final String UNREADABLE_SUFFIX = ".unreadable";

    /** After this many consecutive failed reads a segment is set aside, since it would keep all later ones from their table. */
    private static final int MAX_FAILURE_COUNT = 3;

    /** A read of a bad sector can take seconds. */
    private static final long RECOVERY_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();

    private final Path directory;
    private final long maxBytes;

    @GuardedBy("this")
    private final NavigableMap<Long, Long> sizesBySequence = new TreeMap<>();

    /** The contents of those segments of sizesBySequence that the disk has not taken. */
    @GuardedBy("this")
    private final NavigableMap<Long, byte[]> unwrittenBySequence = new TreeMap<>();

    @GuardedBy("this")
    private long lastSequence;

    @GuardedBy("this")
    private final Map<Long, Integer> failureCountsBySequence = new HashMap<>();

    /** The segments that have been set aside. */
    @GuardedBy("this")
    private final Set<Path> unreadablePaths = new TreeSet<>();

    @GuardedBy("this")
    private long nextRecoveryNanos = System.nanoTime();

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
                } else if (name.endsWith(UNREADABLE_SUFFIX)) {
                    unreadablePaths.add(file);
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

    synchronized boolean hasUnreadableSegment() {
        return !unreadablePaths.isEmpty();
    }

    /**
     * Gives each segment that was set aside, and is readable again, a new sequence of at least minSequence.
     *
     * @param ignoresInterval whether to try even within RECOVERY_INTERVAL_NANOS of the last call
     */
    synchronized void recoverSegments(long minSequence, boolean ignoresInterval) throws IOException {
        if (unreadablePaths.isEmpty() || (!ignoresInterval && System.nanoTime() - nextRecoveryNanos < 0)) {
            return;
        }
        nextRecoveryNanos = System.nanoTime() + RECOVERY_INTERVAL_NANOS;
        for (Path path : List.copyOf(unreadablePaths)) {
            try {
                FORMAT.readContent(path);
            } catch (NoSuchFileException _) {
                unreadablePaths.remove(path);
                continue;
            } catch (IOException e) {
                LOG.warn("The records in {} are still unreadable: {}", path, e.toString());
                continue;
            }
            long sizeBytes = Files.size(path);
            lastSequence = Math.max(lastSequence + 1, minSequence);
            Files.move(path, getPath(lastSequence));
            unreadablePaths.remove(path);
            sizesBySequence.put(lastSequence, sizeBytes);
            DurableFiles.syncPath(directory);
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

    /** Returns about SEGMENT_BYTES of the oldest records after afterSequence. A damaged segment counts as empty, and so does one that is set aside. */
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
        try {
            String body = FORMAT.findContent(getPath(sequence))
                    .map(VersionedFile.Content::body)
                    .orElse("");
            failureCountsBySequence.remove(sequence);
            return Base64.getDecoder().decode(body.strip());
        } catch (IOException e) {
            LOG.warn("Cannot read the records in {}: {}", getPath(sequence), e.toString());
            if (failureCountsBySequence.merge(sequence, 1, Integer::sum) < MAX_FAILURE_COUNT) {
                throw e;
            }
            setSegmentAside(sequence);
            return new byte[0];
        }
    }

    /** The sequence stays in sizesBySequence, and is read as empty until deleteSegments passes it. */
    @GuardedBy("this")
    private void setSegmentAside(long sequence) throws IOException {
        Path path = Files.move(getPath(sequence), directory.resolve(sequence + UNREADABLE_SUFFIX));
        unreadablePaths.add(path);
        failureCountsBySequence.remove(sequence);
        LOG.error("Later records are loaded without those in {}, which follow once it is readable", path);
        DurableFiles.syncPath(directory);
    }

    private Path getPath(long sequence) {
        return directory.resolve(Long.toString(sequence));
    }
}
