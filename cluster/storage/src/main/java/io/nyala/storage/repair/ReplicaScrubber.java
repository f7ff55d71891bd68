package io.nyala.storage.repair;

import io.nyala.common.MonotonicClock;
import io.nyala.common.VersionedFile;
import io.nyala.storage.config.StorageConfig;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.proto.TaskStatus;
import io.nyala.storage.references.StoredFile;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.Throttle;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the checksums of all replicas in the order of their ids, at the rate that ends a pass within the scrub period. It
 * stores its position, so a restart continues the pass, or the pause after it. One thread calls scrubIfDue.
 */
public final class ReplicaScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaScrubber.class);
    private static final VersionedFile CURSOR_FORMAT = new VersionedFile(1);
    private static final long MIN_BYTES_PER_SECOND = 8L << 20;

    /** A round stores the cursor, and the next one takes its files from the current metadata. */
    private static final Duration ROUND_DURATION = Duration.ofMinutes(2);

    /**
     * @param time the start of the pass, or its end if it is complete
     * @param nextFileId the files below it have been verified in this pass
     * @param lastFileId the newest file at the start of the pass, so that steady writes cannot prolong it
     */
    private record Cursor(Instant time, long nextFileId, long lastFileId) {
        boolean isComplete() {
            return nextFileId > lastFileId;
        }
    }

    public final LongAdder scrubbedCount = new LongAdder();
    private final StorageConfig config;
    private final ClusterServices services;
    private final LocalReplicas replicas;
    private final SuspectReplicas suspects;
    private final InstantSource clock;
    private final Path cursorFile;
    private @Nullable Cursor cursor;
    private volatile @Nullable TaskProgress progress;

    public ReplicaScrubber(
            StorageConfig config,
            ClusterServices services,
            LocalReplicas replicas,
            SuspectReplicas suspects,
            InstantSource clock) {
        this.config = config;
        this.services = services;
        this.replicas = replicas;
        this.suspects = suspects;
        this.clock = clock;
        cursorFile = config.dataDirectory().resolve("scrub-cursor");
    }

    /** Thread-safe. */
    public Stream<TaskStatus> streamTasks() {
        return Stream.ofNullable(progress).map(TaskProgress::getStatus);
    }

    /** Verifies the next files for about ROUND_DURATION, unless the pause after a pass lasts. */
    public void scrubIfDue() {
        Cursor start = cursor == null ? loadCursor() : cursor;
        cursor = start;
        // A time in the future is from a wrong clock, and must not postpone the scrub.
        if (start.isComplete()
                && Duration.between(start.time, clock.instant()).abs().compareTo(config.scrubInterval()) < 0) {
            return;
        }
        List<StoredFile> files = new ArrayList<>(
                services.fileIndex().getFiles(services.awaitCurrentSnapshot()).findLocalFiles(_ -> true));
        files.sort(Comparator.comparingLong(StoredFile::getFileId));
        saveCursor(runRound(
                start.isComplete()
                        ? new Cursor(
                                clock.instant(),
                                0,
                                files.isEmpty() ? 0 : files.getLast().getFileId())
                        : start,
                files));
    }

    private Cursor runRound(Cursor start, List<StoredFile> sortedFiles) {
        List<StoredFile> remainingFiles = sortedFiles.stream()
                .filter(file -> file.getFileId() >= start.nextFileId && file.getFileId() <= start.lastFileId)
                .toList();
        TaskProgress task = Objects.requireNonNullElseGet(
                progress,
                () -> new TaskProgress(
                        "scrub",
                        "",
                        start.time,
                        StoredFile.sumBytes(sortedFiles.stream()
                                .filter(file -> file.getFileId() < start.nextFileId)
                                .toList()),
                        MonotonicClock.SYSTEM));
        task.setRemainingBytes(StoredFile.sumBytes(remainingFiles));
        progress = task;

        long bytesPerSecond = computeRate(
                remainingFiles.stream()
                        .map(StoredFile::identity)
                        .mapToLong(ReplicaScrubber::getCostBytes)
                        .sum(),
                start.time);
        List<StoredFile> roundFiles = FileBatches.selectPrefix(
                remainingFiles, ReplicaScrubber::getCostBytes, bytesPerSecond, ROUND_DURATION.toSeconds());
        Throttle throttle = new Throttle(bytesPerSecond);
        roundFiles.stream()
                .gather(Gatherers.mapConcurrent(
                        replicas.getDisks().getDisks().size(), file -> verifyFile(file.identity(), throttle)))
                .forEach(task::addDoneBytes);
        if (roundFiles.size() < remainingFiles.size()) {
            return new Cursor(start.time, remainingFiles.get(roundFiles.size()).getFileId(), start.lastFileId);
        }
        progress = null;
        return new Cursor(clock.instant(), start.lastFileId + 1, start.lastFileId);
    }

    /** A pass that has fallen behind, as after a long stop, does not exceed the repair rate. */
    long computeRate(long remainingBytes, Instant startTime) {
        long remainingSeconds = Duration.between(clock.instant(), startTime.plus(config.scrubPeriod()))
                .toSeconds();
        long neededRate = Math.ceilDiv(
                remainingBytes,
                Math.max(1, Math.min(remainingSeconds, config.scrubPeriod().toSeconds())));
        return Math.max(MIN_BYTES_PER_SECOND, Math.min(neededRate, config.repairBytesPerSecond()));
    }

    private static long getCostBytes(FileIdentity file) {
        return Math.max(file.sizeBytes(), Throttle.FILE_OVERHEAD_BYTES);
    }

    /** Returns the size of file. */
    private long verifyFile(FileIdentity file, Throttle throttle) {
        scrubbedCount.increment();
        if (!replicas.hasIntactCopy(file, throttle::acquireBytes)) {
            suspects.addFile(file.fileId());
        }
        return file.sizeBytes();
    }

    private Cursor loadCursor() {
        try {
            Optional<VersionedFile.Content> content = CURSOR_FORMAT.findContent(cursorFile);
            if (content.isPresent()) {
                long[] fields =
                        content.get().body().lines().mapToLong(Long::parseLong).toArray();
                return new Cursor(Instant.ofEpochMilli(fields[0]), fields[1], fields[2]);
            }
        } catch (IOException e) {
            LOG.warn("Could not read {}, so the scrub starts a new pass: {}", cursorFile, e.toString());
        }
        return new Cursor(Instant.EPOCH, 1, 0);
    }

    private void saveCursor(Cursor newCursor) {
        cursor = newCursor;
        try {
            CURSOR_FORMAT.writeBody(
                    cursorFile,
                    newCursor.time.toEpochMilli() + "\n" + newCursor.nextFileId + "\n" + newCursor.lastFileId + "\n");
        } catch (IOException e) {
            LOG.warn("Could not store the position of the scrub in {}: {}", cursorFile, e.toString());
        }
    }
}
