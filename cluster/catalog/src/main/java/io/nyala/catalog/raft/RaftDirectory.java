package io.nyala.catalog.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one run of a Ratis server. Ratis checks neither that its log continues its snapshot nor that a write of its
 * term succeeded, ignores a failed purge, and never calls fsync on a directory. Thread-safe.
 */
final class RaftDirectory implements Closeable {
    static final RaftGroupId GROUP_ID =
            RaftGroupId.valueOf(UUID.nameUUIDFromBytes("nyala-catalog".getBytes(StandardCharsets.UTF_8)));

    private static final Logger LOG = LoggerFactory.getLogger(RaftDirectory.class);
    private static final Pattern TERM_LINE = Pattern.compile("(?m)^term=([0-9]{1,18})$");
    private static final Pattern VOTE_LINE = Pattern.compile("(?m)^votedFor=(replica-[0-9])?$");

    private final Path root;
    private final Path groupDirectory;
    private final Path logDirectory;
    private final Path termFile;
    private final SnapshotStorage snapshots;

    @GuardedBy("this")
    private List<SegmentIdentity> syncedSegments = List.of();

    /** The open segment of syncedSegments. While it is open here, no new file can get its inode. */
    @GuardedBy("this")
    private Closeable pinnedSegment = () -> {};

    /** A truncation can delete the open segment, and the next entry creates another file with its name. */
    private record SegmentIdentity(Path path, @Nullable Object fileKey) {}

    RaftDirectory(Path root) {
        this.root = root;
        this.groupDirectory = root.resolve(GROUP_ID.getUuid().toString());
        this.logDirectory = groupDirectory.resolve("current");
        this.termFile = logDirectory.resolve("raft-meta");
        this.snapshots = new SnapshotStorage(groupDirectory.resolve("sm"));
    }

    Path getRoot() {
        return root;
    }

    SnapshotStorage getSnapshots() {
        return snapshots;
    }

    /**
     * Prepares the files for a start, and returns whether they hold any entry. It removes only what the snapshot covers,
     * and a torn end of the log. That and a lost term leave an older disk, which the VotingGuard makes safe.
     *
     * @throws CorruptLogException if entries before the last segment are missing
     */
    boolean repairFiles() throws IOException {
        if (!FileLookups.exists(groupDirectory)) {
            return false;
        }
        // Throws while the previous server of this process is still closing its files.
        try (FileChannel lockFile = FileChannel.open(
                        groupDirectory.resolve("in_use.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = lockFile.tryLock()) {
            Files.createDirectories(logDirectory);
            Files.createDirectories(groupDirectory.resolve("sm"));
            TermIndex lastEntry = repairSegments(snapshots.repairFiles().orElse(TermIndex.INITIAL_VALUE));
            if (readStoredTerm() < lastEntry.getTerm()) {
                LOG.warn("Writing {} again with the term of the last entry {}", termFile, lastEntry);
                DurableFiles.replaceFile(
                        termFile, ("term=" + lastEntry.getTerm() + "\nvotedFor=\n").getBytes(StandardCharsets.UTF_8));
            }
            // It has no checksum, and the replicas of the group never change.
            Files.deleteIfExists(logDirectory.resolve("raft-meta.conf"));
            return lastEntry.getIndex() >= 0;
        }
    }

    /** Returns -1 if the term file is missing or malformed. */
    long readStoredTerm() throws IOException {
        String content = FileLookups.exists(termFile) ? Files.readString(termFile, StandardCharsets.ISO_8859_1) : "";
        Matcher term = TERM_LINE.matcher(content);
        // Ratis reads it as Properties, which a bad escape in any line fails.
        return term.find() && VOTE_LINE.matcher(content).find() && !content.contains("\\")
                ? Long.parseLong(term.group(1))
                : -1;
    }

    /** Call once Ratis has created the directories, or has replaced that of the snapshots. */
    void syncDirectories() throws IOException {
        for (Path directory : List.of(
                logDirectory,
                groupDirectory,
                root,
                Objects.requireNonNull(root.toAbsolutePath().getParent()))) {
            DurableFiles.syncPath(directory);
        }
    }

    /** Call before another replica learns of a vote. */
    void syncVote() throws IOException {
        DurableFiles.syncPath(logDirectory);
    }

    /** Call before appended entries count as durable. */
    synchronized void syncSegmentNames() throws IOException {
        List<SegmentIdentity> segments = new ArrayList<>();
        for (SegmentFile segment : listSegments()) {
            segments.add(readIdentity(segment));
        }
        if (!segments.equals(syncedSegments)) {
            DurableFiles.syncPath(logDirectory);
            close();
            if (!segments.isEmpty()) {
                pinnedSegment = FileChannel.open(segments.getLast().path());
            }
            syncedSegments = segments;
        }
    }

    @Override
    public synchronized void close() throws IOException {
        syncedSegments = List.of();
        pinnedSegment.close();
    }

    private static SegmentIdentity readIdentity(SegmentFile segment) throws IOException {
        if (segment.endIndex().isPresent()) {
            return new SegmentIdentity(segment.path(), null);
        }
        BasicFileAttributes attributes =
                Files.readAttributes(segment.path(), BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        return new SegmentIdentity(segment.path(), attributes.fileKey());
    }

    /** Returns the last entry, of the segments or else of the snapshot. Changes nothing if it throws CorruptLogException. */
    private TermIndex repairSegments(TermIndex snapshot) throws IOException {
        List<SegmentFile> segments = new ArrayList<>();
        List<Path> obsoletePaths = new ArrayList<>();
        for (SegmentFile segment : listSegments()) {
            if (segment.endIndex().isPresent()
                    ? segment.endIndex().getAsLong() <= snapshot.getIndex()
                    : segment.isEmpty()) {
                obsoletePaths.add(segment.path());
            } else {
                segments.add(segment);
            }
        }
        TermIndex lastEntry = snapshot;
        for (SegmentFile segment : segments) {
            SegmentFile.ValidPrefix prefix = segment.readValidPrefix();
            long endIndex = prefix.lastEntry().map(TermIndex::getIndex).orElse(segment.startIndex() - 1);
            boolean isTail = segment == segments.getLast() && segment.endIndex().isEmpty();
            if (lastEntry == snapshot
                    ? segment.startIndex() > snapshot.getIndex() + 1
                    : segment.startIndex() != lastEntry.getIndex() + 1) {
                throw new CorruptLogException(segment.path() + " does not continue the entry " + lastEntry);
            } else if (segment.endIndex().isEmpty()
                    && (endIndex <= snapshot.getIndex() || prefix.lastEntry().isEmpty())) {
                obsoletePaths.add(segment.path());
                continue;
            } else if (isTail) {
                // After a failed fsync the page cache can hold entries that the disk lacks, so truncating is not
                // enough.
                DurableFiles.replaceFile(segment.path(), prefix.bytes());
            } else if (endIndex != segment.endIndex().orElse(-1)) {
                throw new CorruptLogException(segment.path() + " is incomplete or corrupt after index " + endIndex);
            }
            lastEntry = prefix.lastEntry().orElseThrow();
        }
        for (Path path : obsoletePaths) {
            Files.delete(path);
        }
        return lastEntry;
    }

    private List<SegmentFile> listSegments() throws IOException {
        try (Stream<Path> files = Files.list(logDirectory)) {
            return files.map(SegmentFile::parseName)
                    .flatMap(Optional::stream)
                    .sorted(Comparator.comparingLong(SegmentFile::startIndex))
                    .toList();
        }
    }
}
