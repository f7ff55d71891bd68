package io.nyala.storage.transfer;

import com.google.protobuf.Empty;
import io.netty.buffer.ByteBufUtil;
import io.nyala.common.ErrorKind;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Payloads;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.local.BlockChecksums;
import io.nyala.storage.local.ChecksumFiles;
import io.nyala.storage.local.Disk;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.ReplicaFailureException;
import io.nyala.storage.proto.ReadRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Fetches verified copies of files from other workers. Its methods block. */
public final class FileDownloader {
    static final int CHUNK_BYTES = 512 * 1024;

    /** A silent peer fails a request much sooner. This bounds one that answers pings while its disk hangs. */
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(30);

    private static final long LATE_CHUNK_MILLIS = 100;

    /** After this wait for a chunk, the other sources are probed, so that their silence timeouts run beside this one's. */
    private static final Duration PROBE_DELAY = Duration.ofMillis(500);

    private record Silence(long timeNanos, NyalaException error) {}

    private interface Transfer<T> {
        /** Local failures are IOExceptions, and those of the source are NyalaExceptions. */
        T readFrom(String sourceName, Predicate<Duration> shouldPostpone) throws IOException;
    }

    /** A complete file in the temporary directory, not yet fsynced. */
    public record Download(Path path, BlockChecksums checksums) {}

    private final ClusterServices services;
    private final LocalReplicas replicas;
    private final Map<String, Silence> silencesByName = new ConcurrentHashMap<>();

    /** The running transfers by source. A busy source keeps them longer, and so gets fewer new ones. */
    private final Map<String, Integer> transferCountsByName = new ConcurrentHashMap<>();

    public FileDownloader(ClusterServices services, LocalReplicas replicas) {
        this.services = services;
        this.replicas = replicas;
    }

    /** @param throttle unless it is Throttle.UNLIMITED, the sources serve queries first */
    public Download downloadFile(FileIdentity file, List<String> sourceNames, Throttle throttle) {
        return downloadFile(file, sourceNames, throttle, DiskSet.NO_PLACEMENT_GROUP, System.nanoTime());
    }

    /** @param requestNanos when the file was requested. A source that has been found silent since then is not tried */
    Download downloadFile(
            FileIdentity file, List<String> sourceNames, Throttle throttle, int placementGroup, long requestNanos) {
        return tryEachSource(file, sourceNames, requestNanos, (name, shouldPostpone) -> {
            Disk disk = replicas.getDisks().chooseDisk(file.sizeBytes(), placementGroup);
            return disk.runCall(() ->
                    downloadToDisk(file, name, disk.getDirectory().createTemporaryPath(), throttle, shouldPostpone));
        });
    }

    /** As downloadFile, and stores the block checksums beside the returned path. */
    Path downloadForReading(FileIdentity file, List<String> sourceNames, long requestNanos) {
        Download download =
                downloadFile(file, sourceNames, Throttle.UNLIMITED, DiskSet.NO_PLACEMENT_GROUP, requestNanos);
        try {
            replicas.getDisks()
                    .getDisk(download.path)
                    .runAction(() -> ChecksumFiles.saveChecksums(download.path, download.checksums));
            return download.path;
        } catch (IOException e) {
            throw StorageErrors.createWriteError(e);
        }
    }

    /** Like downloadFile, but needs no disk. */
    byte[] downloadContent(FileIdentity file, List<String> sourceNames, long requestNanos) {
        return tryEachSource(file, sourceNames, requestNanos, (name, shouldPostpone) -> {
            byte[] content = new byte[Math.toIntExact(file.sizeBytes())];
            openChunks(file, name, Throttle.UNLIMITED, shouldPostpone).readNBytes(content, 0, content.length);
            verifyChecksums(file, name, BlockChecksums.computeChecksums(content));
            return content;
        });
    }

    /**
     * Tries the responsive sources first, by their number of running transfers. The error is DATA_CORRUPTED only if every source has answered,
     * since an unreachable one may have an intact replica.
     */
    private <T> T tryEachSource(FileIdentity file, List<String> sourceNames, long requestNanos, Transfer<T> transfer) {
        List<String> candidates = new ArrayList<>(sourceNames);
        Collections.shuffle(candidates);
        Map<String, Integer> transferCounts = new HashMap<>(transferCountsByName);
        candidates.sort(Comparator.comparingInt(name -> transferCounts.getOrDefault(name, 0)));
        sortSources(candidates);
        Set<String> postponedNames = new HashSet<>();
        Set<String> probedNames = new HashSet<>();
        ReplicaFailureException failure = null;
        while (!candidates.isEmpty()) {
            String sourceName = candidates.removeFirst();
            transferCountsByName.merge(sourceName, 1, Integer::sum);
            try {
                Silence silence = silencesByName.get(sourceName);
                if (silence != null && silence.timeNanos - requestNanos > 0) {
                    throw silence.error;
                }
                return transfer.readFrom(sourceName, waitTime -> {
                    if (waitTime.compareTo(PROBE_DELAY) >= 0) {
                        candidates.stream().filter(probedNames::add).forEach(name -> probeSource(name, file));
                    }
                    return !postponedNames.contains(sourceName) && hasBetterSource(sourceName, candidates);
                });
            } catch (CancellationException _) {
                postponedNames.add(sourceName);
                candidates.add(sourceName);
                sortSources(candidates);
            } catch (NyalaException e) {
                if (failure == null || failure.hasKind(ErrorKind.CORRUPTION)) {
                    failure = new ReplicaFailureException(sourceName, file.fileId(), e);
                }
                recordFailure(sourceName, e);
            } catch (IOException e) {
                throw StorageErrors.createWriteError(e);
            } finally {
                transferCountsByName.computeIfPresent(sourceName, (_, count) -> count == 1 ? null : count - 1);
            }
        }
        throw Objects.requireNonNullElseGet(
                failure,
                () -> new ReplicaFailureException(
                        services.getLocalName(), file.fileId(), "no other worker has it", null));
    }

    private void probeSource(String sourceName, FileIdentity file) {
        services.sendRequest(
                        sourceName,
                        selectLane(file, false),
                        ClusterServices.READ_MESSAGE,
                        createRequest(file, 0).toBuilder().setLength(0).build(),
                        Empty.parser(),
                        CHUNK_TIMEOUT)
                .exceptionally(error -> {
                    recordFailure(sourceName, NyalaException.from(error));
                    return Empty.getDefaultInstance();
                });
    }

    private void recordFailure(String sourceName, NyalaException error) {
        if (StalledTargets.isSilence(error)) {
            silencesByName.merge(
                    sourceName,
                    new Silence(System.nanoTime(), error),
                    (known, added) -> known.error == error ? known : added);
        }
    }

    private void sortSources(List<String> sourceNames) {
        MembershipView view = services.membership().getView();
        sourceNames.sort(Comparator.comparingInt(name -> rankSource(view.findWorker(name))));
    }

    private boolean hasBetterSource(String lateName, List<String> otherNames) {
        MembershipView view = services.membership().getView();
        WorkerInfo lateWorker = view.findWorker(lateName);
        if (lateWorker != null) {
            services.membership().checkLatePeer(lateWorker);
        }
        return otherNames.stream().anyMatch(name -> rankSource(view.findWorker(name)) < rankSource(lateWorker));
    }

    private static int rankSource(@Nullable WorkerInfo worker) {
        if (worker == null || worker.state() != WorkerState.ALIVE) {
            return 2;
        }
        return worker.slow() ? 1 : 0;
    }

    private Download downloadToDisk(
            FileIdentity file, String sourceName, Path path, Throttle throttle, Predicate<Duration> shouldPostpone)
            throws IOException {

        boolean isComplete = false;
        try {
            BlockChecksums checksums = ChecksumFiles.copyStream(
                    openChunks(file, sourceName, throttle, shouldPostpone), file.sizeBytes(), path, _ -> {});
            verifyChecksums(file, sourceName, checksums);
            isComplete = true;
            return new Download(path, checksums);
        } finally {
            if (!isComplete) {
                Files.deleteIfExists(path);
            }
        }
    }

    private void verifyChecksums(FileIdentity file, String sourceName, BlockChecksums checksums) {
        if (!checksums.matchesFile(file)) {
            services.getConnection(sourceName).send(ClusterServices.SUSPECT_MESSAGE, createRequest(file, 0));
            throw new NyalaException(SqlState.DATA_CORRUPTED, "its content does not match its checksum");
        }
    }

    private static Lane selectLane(FileIdentity file, boolean isRepair) {
        return isRepair ? Lane.BULK : Lane.selectForTransfer(file.sizeBytes());
    }

    /** Keeps one request in flight while the previous chunk is read. The stream holds no resource, and closing it reads the rest. */
    @SuppressWarnings("JdkObsolete")
    private InputStream openChunks(
            FileIdentity file, String sourceName, Throttle throttle, Predicate<Duration> shouldPostpone) {
        boolean isRepair = throttle != Throttle.UNLIMITED;
        Connection source = services.getConnection(sourceName, selectLane(file, isRepair));
        return new SequenceInputStream(new Enumeration<>() {
            private CompletableFuture<byte[]> nextChunk = requestChunk(source, file, 0, isRepair);
            private long position;

            @Override
            public boolean hasMoreElements() {
                return position < file.sizeBytes();
            }

            @Override
            public InputStream nextElement() {
                byte[] chunk = awaitChunk(nextChunk, shouldPostpone);
                throttle.acquireBytes(chunk.length);
                position += CHUNK_BYTES;
                if (hasMoreElements()) {
                    nextChunk = requestChunk(source, file, position, isRepair);
                }
                return new ByteArrayInputStream(chunk);
            }
        });
    }

    /**
     * Throws CancellationException if chunk is late and shouldPostpone holds for the wait so far. Queries share the download of a cached file, so a
     * source that has stopped responding would otherwise block all of them, second attempts included.
     */
    private static byte[] awaitChunk(CompletableFuture<byte[]> chunk, Predicate<Duration> shouldPostpone) {
        long startNanos = System.nanoTime();
        while (!Futures.awaitResult(
                chunk.thenApply(_ -> true).completeOnTimeout(false, LATE_CHUNK_MILLIS, TimeUnit.MILLISECONDS))) {
            if (shouldPostpone.test(Duration.ofNanos(System.nanoTime() - startNanos))) {
                throw new CancellationException();
            }
        }
        return chunk.resultNow();
    }

    private static CompletableFuture<byte[]> requestChunk(
            Connection source, FileIdentity file, long position, boolean isRepair) {
        return source.request(
                ClusterServices.READ_MESSAGE,
                Payloads.encode(createRequest(file, position).toBuilder()
                        .setIsRepair(isRepair)
                        .build()),
                ByteBufUtil::getBytes,
                CHUNK_TIMEOUT);
    }

    private static ReadRequest createRequest(FileIdentity file, long position) {
        return ReadRequest.newBuilder()
                .setFileId(file.fileId())
                .setPosition(position)
                .setLength((int) Math.min(CHUNK_BYTES, file.sizeBytes() - position))
                .build();
    }
}
