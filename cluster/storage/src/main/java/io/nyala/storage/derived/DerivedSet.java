package io.nyala.storage.derived;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nyala.common.FileTrees;
import io.nyala.common.Futures;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.ScanFile;
import io.nyala.storage.local.Disk;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.local.LocalRanges;
import io.nyala.storage.read.ReadAccount;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This worker's entries of one definition. Any of them may vanish at any time. Thread-safe, except for addEntry, flushEntries and
 * retainEntries, which block and which only one thread at a time may call.
 */
public final class DerivedSet {
    private static final Logger LOG = LoggerFactory.getLogger(DerivedSet.class);
    private static final long TARGET_FILE_BYTES = 8 << 20;
    private static final int FOOTER_BYTES_PER_ENTRY = 20;
    /** This many files of similar size are merged. */
    private static final int MERGE_FACTOR = 8;

    private final DiskSet disks;
    private final Path relativeDirectory;
    private final Map<ByteString, DerivedEntry> entriesBySourceKey = new ConcurrentHashMap<>();
    private final Map<DerivedFile, List<DerivedEntry>> entriesByFile = new ConcurrentHashMap<>();
    /** The files of earlier processes. */
    private final Set<DerivedFile> loadedFiles = ConcurrentHashMap.newKeySet();

    private final Set<DerivedFile> removedFiles = ConcurrentHashMap.newKeySet();
    private final AtomicLong lossCount = new AtomicLong();
    private final List<PendingEntry> pendingEntries = new ArrayList<>();
    private long pendingBytes;

    private volatile RequestListener requestListener = (_, _, _) -> {};

    /** Learns which files queries read. It must not block. */
    public interface RequestListener {
        void recordRequest(ByteString sourceKey, ScanFile file, ColumnMapping mapping);
    }

    private record PendingEntry(
            ByteString sourceKey, long rowCount, @Nullable ByteString content) {}

    DerivedSet(DiskSet disks, Path relativeDirectory) {
        this.disks = disks;
        this.relativeDirectory = relativeDirectory;
    }

    public @Nullable DerivedEntry findEntry(ByteString sourceKey) {
        return entriesBySourceKey.get(sourceKey);
    }

    public RequestListener getRequestListener() {
        return requestListener;
    }

    public void setRequestListener(RequestListener listener) {
        requestListener = listener;
    }

    public List<ByteString> listSourceKeys() {
        return List.copyOf(entriesBySourceKey.keySet());
    }

    /** Returns the verified content of entry. If it cannot be read, the result is empty and the entry is dropped. */
    public CompletableFuture<Optional<ByteBuffer>> readEntry(DerivedEntry entry, ReadAccount account) {
        return readPart(
                entry, 0, entry.length(), content -> DerivedFile.computeChecksum(content) == entry.checksum(), account);
    }

    /** Like readEntry, for a part of the content that has a checksum of its own. */
    public CompletableFuture<Optional<ByteBuffer>> readPart(
            DerivedEntry entry, int offset, int length, Predicate<ByteBuffer> verifier, ReadAccount account) {
        DerivedFile file = entry.file();
        CompletableFuture<byte[]> read = file.disk().isOnline()
                ? LocalRanges.readRange(file.disk(), file.path(), entry.position() + offset, length, account)
                : CompletableFuture.failedFuture(new IOException("its disk is offline"));
        return read.handle((bytes, error) -> {
            if (error == null && verifier.test(ByteBuffer.wrap(bytes))) {
                return Optional.of(ByteBuffer.wrap(bytes));
            } else if (removeFile(file)) {
                LOG.warn("Rebuilding {}: {}", file.path(), error == null ? "checksum mismatch" : error.toString());
                lossCount.incrementAndGet();
            }
            return Optional.empty();
        });
    }

    /** Increases whenever entries have been dropped because of a failed read. */
    public long getLossCount() {
        return lossCount.get();
    }

    /**
     * Adds an entry, which findEntry returns after flushEntries at the latest.
     *
     * @param content null to record that the source is skipped
     */
    public void addEntry(ByteString sourceKey, long rowCount, @Nullable ByteString content) throws IOException {
        pendingEntries.add(new PendingEntry(sourceKey, rowCount, content));
        pendingBytes += FOOTER_BYTES_PER_ENTRY + sourceKey.size() + (content == null ? 0 : content.size());
        if (pendingBytes >= TARGET_FILE_BYTES) {
            flushEntries();
        }
    }

    /** Writes the added entries. After an error they are lost. */
    public void flushEntries() throws IOException {
        try {
            if (!pendingEntries.isEmpty()) {
                writePendingEntries();
            }
        } finally {
            pendingEntries.clear();
            pendingBytes = 0;
        }
    }

    /**
     * Drops the entries of all other sources, frees their space once that is half of a file, and merges small files. A file of an
     * earlier process keeps no dropped entry, so a restart erases the values of deleted rows.
     */
    public void retainEntries(Set<ByteString> sourceKeys) throws IOException {
        entriesBySourceKey.keySet().retainAll(sourceKeys);
        List<DerivedFile> erasedFiles = new ArrayList<>();
        List<DerivedFile> obsoleteFiles = new ArrayList<>();
        Map<Integer, List<DerivedFile>> filesBySizeClass = new HashMap<>();
        entriesByFile.forEach((file, entries) -> {
            long byteCount = countBytes(entries.stream());
            if (loadedFiles.contains(file) && !entries.stream().allMatch(this::isCurrent)) {
                erasedFiles.add(file);
                obsoleteFiles.add(file);
            } else if (countBytes(entries.stream().filter(this::isCurrent)) < byteCount / 2) {
                obsoleteFiles.add(file);
            } else if (byteCount < TARGET_FILE_BYTES / 2) {
                filesBySizeClass
                        .computeIfAbsent(
                                (int) (Math.log((double) byteCount) / Math.log(MERGE_FACTOR)), _ -> new ArrayList<>())
                        .add(file);
            }
        });
        filesBySizeClass.values().stream()
                .filter(files -> files.size() >= MERGE_FACTOR)
                .forEach(obsoleteFiles::addAll);
        try {
            rewriteFiles(obsoleteFiles);
        } finally {
            // These remain only after an error, such as a full disk.
            erasedFiles.stream().filter(this::removeFile).forEach(_ -> lossCount.incrementAndGet());
            deleteRemovedFiles();
        }
    }

    public long getSizeBytes() {
        return countBytes(entriesByFile.values().stream().flatMap(List::stream));
    }

    void loadFile(DerivedFile file) {
        try {
            List<DerivedEntry> entries = file.readEntries();
            if (!entries.isEmpty()) {
                publishFile(file, entries);
                loadedFiles.add(file);
                return;
            }
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", file.path(), e.toString());
        }
        removedFiles.add(file);
    }

    private static long countBytes(Stream<DerivedEntry> entries) {
        return entries.mapToLong(
                        entry -> FOOTER_BYTES_PER_ENTRY + entry.sourceKey().size() + entry.length())
                .sum();
    }

    private boolean isCurrent(DerivedEntry entry) {
        return entry.equals(entriesBySourceKey.get(entry.sourceKey()));
    }

    private void writePendingEntries() throws IOException {
        if (!disks.hasFreeSpace(pendingBytes)) {
            throw new IOException("no storage directory has free space beyond disk-reserve");
        }
        Disk disk = disks.chooseDisk(pendingBytes);
        Path directory = disk.getPath().resolve(relativeDirectory);
        DerivedFile file =
                new DerivedFile(disk, directory.resolve(UUID.randomUUID().toString()));
        List<DerivedEntry> entries = new ArrayList<>();
        ByteString contents = ByteString.EMPTY;
        for (PendingEntry pending : pendingEntries) {
            ByteString content = Objects.requireNonNullElse(pending.content, ByteString.EMPTY);
            entries.add(new DerivedEntry(
                    file,
                    pending.sourceKey,
                    pending.rowCount,
                    contents.size(),
                    pending.content == null ? DerivedEntry.SKIPPED : content.size(),
                    DerivedFile.computeChecksum(content.asReadOnlyByteBuffer())));
            contents = contents.concat(content);
        }
        ByteString bytes = contents.concat(file.encodeFooter(entries));
        removedFiles.add(file);
        disk.runAction(() -> {
            FileTrees.createDirectoriesBelow(disk.getPath(), directory);
            Files.copy(bytes.newInput(), file.path());
        });
        removedFiles.remove(file);
        publishFile(file, entries);
    }

    private void rewriteFiles(List<DerivedFile> files) throws IOException {
        for (DerivedFile file : files) {
            List<DerivedEntry> entries = entriesByFile.getOrDefault(file, List.of()).stream()
                    .filter(this::isCurrent)
                    .toList();
            if (entries.isEmpty()) {
                removeFile(file);
            }
            for (DerivedEntry entry : entries) {
                Optional<ByteBuffer> content = entry.hasContent()
                        ? Futures.awaitResult(readEntry(entry, ReadAccount.MAINTENANCE))
                        : Optional.empty();
                if (content.isPresent() == entry.hasContent()) {
                    addEntry(
                            entry.sourceKey(),
                            entry.rowCount(),
                            content.map(UnsafeByteOperations::unsafeWrap).orElse(null));
                }
            }
        }
        flushEntries();
        files.forEach(this::removeFile);
    }

    private synchronized void publishFile(DerivedFile file, List<DerivedEntry> entries) {
        entriesByFile.put(file, entries);
        entries.forEach(entry -> entriesBySourceKey.put(entry.sourceKey(), entry));
    }

    private synchronized boolean removeFile(DerivedFile file) {
        List<DerivedEntry> entries = entriesByFile.remove(file);
        if (entries != null) {
            entries.forEach(entry -> entriesBySourceKey.remove(entry.sourceKey(), entry));
            loadedFiles.remove(file);
            removedFiles.add(file);
        }
        return entries != null;
    }

    private void deleteRemovedFiles() throws IOException {
        for (DerivedFile file : List.copyOf(removedFiles)) {
            if (file.disk().isOnline()) {
                removedFiles.remove(file);
                file.disk().runCall(() -> Files.deleteIfExists(file.path()));
            }
        }
    }
}
