package io.nyala.metadata.store;

import com.google.protobuf.ByteString;
import io.nyala.common.DirectoryOrigin;
import io.nyala.common.DurableFiles;
import io.nyala.common.FileLookups;
import io.nyala.common.FileTrees;
import io.nyala.common.RepeatedErrors;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.codec.Delta;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.StateCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory with a checkpoint (the root of one state), the packs with its blobs, and logs of the later deltas.
 * Applying a delta is one append. Checkpoints are written in the background, at a log size that grows with the root and differs
 * from worker to worker, so that the witnesses do not all write at once.
 */
public final class FileMetadataStorage implements MetadataStorage {
    private static final Logger LOG = LoggerFactory.getLogger(FileMetadataStorage.class);
    private static final String ARCHIVE_PREFIX = "superseded-";
    private static final int MIN_CHECKPOINT_LOG_BYTES = 1 << 20;
    /** A checkpoint visits every blob. At this ratio it adds about a tenth to the cost of applying the deltas. */
    private static final long LOG_BYTES_PER_ROOT_BYTE = 4;
    /** Replaying a delta costs about as much as reading this many more bytes of log. */
    private static final int REPLAY_OVERHEAD_BYTES = 256;

    private final Path directory;
    private final Path checkpointPath;
    private final Executor checkpointExecutor;
    private final PackDirectory packs;
    private final BlobSpiller spiller;
    private final RepeatedErrors checkpointErrors = new RepeatedErrors("a metadata checkpoint", System::nanoTime);
    private final double checkpointFactor = ThreadLocalRandom.current().nextDouble(1, 2);
    private volatile List<String> archiveNames = List.of();
    private volatile int rootBytes;
    private volatile boolean isCopy;
    private CompletableFuture<Void> runningCheckpoint = CompletableFuture.completedFuture(null);
    private @Nullable DeltaLogFile log;
    private long logNumber;
    private long syncedLogNumber;
    private long logBytes;

    public FileMetadataStorage(Path directory, Executor checkpointExecutor) {
        this.directory = directory;
        this.checkpointPath = directory.resolve("checkpoint");
        this.checkpointExecutor = checkpointExecutor;
        this.packs = new PackDirectory(directory);
        this.spiller = new BlobSpiller(directory);
    }

    @Override
    public MetadataState loadState(Consumer<MetadataEditor.Result> replayListener) throws IOException {
        FileTrees.createPrivateDirectory(directory);
        DurableFiles.syncPath(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
        findArchives();
        isCopy = DirectoryOrigin.detectCopy(directory);
        Map<BlobId, Blob> blobs = packs.loadBlobs();
        MetadataState state = readCheckpoint(blobs);
        for (Map.Entry<Long, Path> file : listNumberedFiles(directory, "log-").entrySet()) {
            logNumber = file.getKey();

            for (Delta entry : DeltaLogFile.readDeltas(file.getValue())) {
                ByteString delta = entry.bytes();
                // The hash chain skips deltas that the checkpoint covers, and all that follow a gap.
                if (Delta.readPreviousHash(delta) == state.getChainHash()) {
                    MetadataEditor.Result result =
                            MetadataEditor.applyDelta(state, delta, Blob.indexBlobs(entry.externalBlobs()));
                    replayListener.accept(result);
                    state = result.state();
                    logBytes += spiller.limitHeap(state::forEachBlob);
                }
                logBytes += getReplayCost(entry);
            }
        }
        syncLog();
        return state;
    }

    @Override
    public boolean isCopy() {
        return isCopy;
    }

    @Override
    public void markOriginal() throws IOException {
        DirectoryOrigin.markOriginal(directory);
        isCopy = false;
    }

    @Override
    public Optional<String> readMarker(Marker marker) throws IOException {
        Path file = getMarkerPath(marker);
        return FileLookups.exists(file) ? Optional.of(Files.readString(file)) : Optional.empty();
    }

    @Override
    public void writeMarker(Marker marker, String content) throws IOException {
        DurableFiles.replaceFile(getMarkerPath(marker), content.getBytes(StandardCharsets.UTF_8));
    }

    /** A deletion that a power loss undoes only makes the next recovery more careful. */
    @Override
    public void deleteMarker(Marker marker) throws IOException {
        Files.deleteIfExists(getMarkerPath(marker));
    }

    @Override
    public void appendVersions(List<MetadataEditor.Result> versions) throws IOException {
        List<Delta> deltas = versions.stream().map(MetadataEditor.Result::delta).toList();
        long witnessVersion = versions.getLast().state().getWitnesses().sinceVersion();
        if (!isCopy && witnessVersion >= versions.getFirst().state().getVersion()) {
            // An earlier copy that overwrites this directory then differs in its mark.
            markOriginal();
        }
        if (log == null) {
            log = new DeltaLogFile(directory.resolve("log-" + ++logNumber));
        }
        log.appendDeltas(deltas);
        logBytes +=
                deltas.stream().mapToLong(FileMetadataStorage::getReplayCost).sum()
                        + spiller.limitHeap(versions.getLast().state()::forEachBlob);
        if (logBytes >= checkpointFactor * Math.max(MIN_CHECKPOINT_LOG_BYTES, LOG_BYTES_PER_ROOT_BYTE * rootBytes)
                && runningCheckpoint.isDone()) {
            close();
            startCheckpoint(versions.getLast().state());
        }
    }

    @Override
    public void syncLog() throws IOException {
        if (syncedLogNumber < logNumber) {
            // Earlier logs count until a checkpoint has replaced them.
            for (Path file : listNumberedFiles(directory, "log-")
                    .tailMap(syncedLogNumber, true)
                    .values()) {
                try {
                    DurableFiles.syncPath(file);
                } catch (NoSuchFileException _) {
                    LOG.debug("A checkpoint has just replaced {}", file);
                }
            }
            DurableFiles.syncPath(directory);
            syncedLogNumber = logNumber;
        } else if (log != null) {
            log.sync();
        }
    }

    @Override
    public void replaceState(MetadataState state) throws IOException {
        close();
        logBytes = 0;
        writeCheckpoint(state, packs.listPacks(), logNumber);
    }

    @Override
    public void archiveState(MetadataState state) throws IOException {
        StateArchive.writeArchive(directory.resolve(ARCHIVE_PREFIX + System.currentTimeMillis()), state);
        findArchives();
    }

    @Override
    public List<String> listArchives() {
        return archiveNames;
    }

    @Override
    public void storeBlobs(List<Blob> blobs) throws IOException {
        packs.writePack(blobs);
    }

    /** Waits for a running checkpoint and closes the log. The next append starts a new one. */
    @Override
    public void close() throws IOException {
        runningCheckpoint.join();
        // The next syncLog opens this log again by its name.
        syncedLogNumber = Math.min(syncedLogNumber, logNumber - 1);
        DeltaLogFile closedLog = log;
        log = null;
        if (closedLog != null) {
            closedLog.close();
        }
    }

    static NavigableMap<Long, Path> listNumberedFiles(Path directory, String prefix) throws IOException {
        NavigableMap<Long, Path> filesByNumber = new TreeMap<>();
        try (Stream<Path> files = Files.list(directory)) {
            files.filter(file -> file.getFileName().toString().matches(prefix + "[0-9]+"))
                    .forEach(file -> filesByNumber.put(
                            Long.valueOf(file.getFileName().toString().substring(prefix.length())), file));
        }
        return filesByNumber;
    }

    private void findArchives() throws IOException {
        archiveNames = listNumberedFiles(directory, ARCHIVE_PREFIX).keySet().stream()
                .map(time -> ARCHIVE_PREFIX + time)
                .toList();
    }

    private Path getMarkerPath(Marker marker) {
        return directory.resolve(marker.name().toLowerCase(Locale.ROOT));
    }

    private static long getReplayCost(Delta delta) {
        return REPLAY_OVERHEAD_BYTES
                + delta.bytes().size()
                + delta.externalBlobs().stream().mapToLong(Blob::getSizeBytes).sum();
    }

    private MetadataState readCheckpoint(Map<BlobId, Blob> blobs) throws IOException {
        if (!FileLookups.exists(checkpointPath)) {
            return MetadataState.INITIAL;
        }
        try {
            ByteString root =
                    PackFile.open(checkpointPath).readBlobs().getFirst().getBytes();
            if (!blobs.keySet().containsAll(StateCodec.readBlobIds(root))) {
                throw new IOException(checkpointPath + " refers to a missing pack file");
            }
            rootBytes = root.size();
            return StateCodec.decodeRoot(root, blobs);
        } catch (IOException e) {
            LOG.warn("Ignoring the metadata checkpoint, whose content will be fetched again: {}", e.getMessage());
            return MetadataState.INITIAL;
        }
    }

    private void startCheckpoint(MetadataState state) {
        List<PackFile> candidatePacks = packs.listPacks();
        long lastCoveredLogNumber = logNumber;
        logBytes = 0;
        runningCheckpoint = CompletableFuture.runAsync(
                () -> {
                    try {
                        writeCheckpoint(state, candidatePacks, lastCoveredLogNumber);
                        checkpointErrors.recordSuccess();
                    } catch (IOException | RuntimeException | Error e) {
                        checkpointErrors.recordFailure(e);
                        LOG.warn(
                                "Cannot write a metadata checkpoint in {}, so its logs are kept: {}",
                                directory,
                                e.toString());
                    }
                },
                checkpointExecutor);
    }

    private void writeCheckpoint(MetadataState state, List<PackFile> candidatePacks, long lastCoveredLogNumber)
            throws IOException {
        List<PackFile> obsoletePacks = packs.storeState(state, candidatePacks);
        Blob root = new Blob(StateCodec.encodeRoot(state));
        rootBytes = root.getSizeBytes();
        PackFile.write(checkpointPath, List.of(root));
        packs.deletePacks(obsoletePacks);
        for (Path coveredLog : listNumberedFiles(directory, "log-")
                .headMap(lastCoveredLogNumber, true)
                .values()) {
            Files.delete(coveredLog);
        }
    }
}
