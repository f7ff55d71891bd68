package io.nyala.storage.importing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.blob.BlobId;
import io.nyala.metadata.file.FileIds;
import io.nyala.storage.local.BlockChecksums;
import io.nyala.storage.local.ChecksumFiles;
import io.nyala.storage.local.Disk;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.local.Inode;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.local.ReplicaDirectory;
import io.nyala.storage.proto.ImportEntry;
import io.nyala.storage.proto.ImportLink;
import io.nyala.storage.proto.LinkImportRequest;
import io.nyala.storage.proto.TakeSourcesRequest;
import io.nyala.storage.transfer.ReplicaCopier;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Makes replicas of the sources of imports, and refuses a source that changes meanwhile. Thread-safe; its methods block. */
final class SourceReplicator {
    private final Path importDirectory;
    private final LocalReplicas replicas;
    private final ReplicaCopier copier;
    private final InstantSource clock;
    private final Cache<Inode, BlockChecksums> checksums = Caffeine.newBuilder()
            .maximumWeight(HeapBudget.IMPORT_CHECKSUM_CACHE.getLimitBytes())
            .weigher((Inode _, BlockChecksums value) -> 256 + 4 * value.blockChecksums().length)
            .expireAfterAccess(Duration.ofMinutes(10))
            .executor(Runnable::run)
            .build();

    /** The keys of the SourceVersions in which each write has linked and read sources. A set's monitor guards it. */
    private final Map<Long, LongSet> linkedVersionsByWriteId = new ConcurrentHashMap<>();

    SourceReplicator(Path importDirectory, LocalReplicas replicas, ReplicaCopier copier, InstantSource clock) {
        this.importDirectory = importDirectory;
        this.replicas = replicas;
        this.copier = copier;
        this.clock = clock;
    }

    long getCachedBytes() {
        return checksums.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    }

    void forgetWrites(LongPredicate writeIdFilter) {
        linkedVersionsByWriteId.keySet().removeIf(writeIdFilter::test);
    }

    /** Reads a source for a listing. */
    SourceChecksums.Checksums hashSource(SourceTree.SourceFile file) throws IOException {
        MessageDigest digest = BlobId.createDigest();
        BlockChecksums value = computeChecksums(file.path(), new Inode(file.attributes()), digest::update);
        return new SourceChecksums.Checksums(value.fileChecksum(), finishDigest(digest));
    }

    /** Returns entry with its checksum and digest. */
    ImportEntry hashEntry(ImportEntry entry) throws IOException {
        MessageDigest digest = BlobId.createDigest();
        return completeEntry(
                entry,
                ChecksumFiles.computeSourceChecksums(importDirectory.resolve(entry.getPath()), digest::update),
                digest);
    }

    /** Stores the replica of link, if possible on disk, and returns the link's entry with its checksum and digest. */
    ImportEntry storeSource(ImportLink link, LinkImportRequest request, Disk disk) throws IOException {
        Path source = importDirectory.resolve(link.getEntry().getPath());
        // A source becomes the replica itself only if the import takes away the last path by which a user could write
        // to it.
        boolean mayLink =
                request.getIsMove() && (request.getKeepsHardLinks() || !ReplicaDirectory.hasOtherLinks(source));
        return request.getDefersChecksums()
                ? storeUnreadSource(link, source, mayLink, disk)
                : storeListedSource(link, source, mayLink, disk);
    }

    /**
     * Takes the source at index of request. One that was overwritten after it was linked has changed the replica too, so it is
     * read once more unless its version is still the same.
     */
    void takeSource(TakeSourcesRequest request, int index, MovedSources.SourceTaker taker) throws IOException {
        ImportEntry entry = request.getEntries(index);
        Inode unchangedInode = findUnchangedInode(request.getWriteId(), importDirectory.resolve(entry.getPath()));
        Path takenPath = taker.takeSource(index);
        if (takenPath != null) {
            Inode inode = Inode.readFrom(takenPath);
            if (!inode.equals(unchangedInode)) {
                verifyContent(
                        request.getKeepsHardLinks()
                                ? getChecksums(takenPath, inode)
                                : computeChecksums(takenPath, inode, _ -> {}),
                        entry);
            }
        }
    }

    private @Nullable Inode findUnchangedInode(long writeId, Path source) throws IOException {
        LongSet linkedVersions = linkedVersionsByWriteId.get(writeId);
        if (linkedVersions == null) {
            return null;
        }
        try {
            Inode inode = Inode.readFrom(source);
            return linkedVersions.contains(SourceVersion.readFrom(source).key()) ? inode : null;
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    private ImportEntry storeListedSource(ImportLink link, Path source, boolean mayLink, Disk disk) throws IOException {
        ImportEntry entry = link.getEntry();
        FileIdentity file = new FileIdentity(link.getFileId(), entry.getSizeBytes(), entry.getChecksum());
        boolean isLinked = mayLink && replicas.linkFile(file.fileId(), source, disk);
        if (!isLinked) {
            copier.checkFreeSpace(file.sizeBytes());
            if (!replicas.copyFile(file, source, disk)) {
                throw createChangedError();
            }
        }
        copier.checkWriteIsOpen(file.fileId());
        if (isLinked) {
            Path path = replicas.getPath(file.fileId());
            ChecksumFiles.saveChecksums(path, verifyContent(getChecksums(path, Inode.readFrom(path)), entry));
        }
        return entry;
    }

    private ImportEntry storeUnreadSource(ImportLink link, Path source, boolean mayLink, Disk disk) throws IOException {
        Instant startTime = clock.instant();
        SourceVersion version = SourceVersion.readFrom(source);
        if (mayLink) {
            Inode inode = Inode.readFrom(source);
            replicas.syncFile(source);
            if (replicas.linkFile(link.getFileId(), source, disk)) {
                return hashLinkedReplica(link, inode, version.isSettled(startTime));
            }
        }
        copier.checkFreeSpace(link.getEntry().getSizeBytes());
        MessageDigest digest = BlobId.createDigest();
        BlockChecksums content = replicas.copySource(link.getFileId(), source, disk, digest::update);
        copier.checkWriteIsOpen(link.getFileId());
        ImportEntry entry = completeEntry(link.getEntry(), content, digest);
        if (!version.isSettled(startTime) || !version.equals(SourceVersion.readFrom(source))) {
            verifyContent(ChecksumFiles.computeChecksums(source), entry);
        }
        return entry;
    }

    /** @param syncedInode the source at its fsync */
    private ImportEntry hashLinkedReplica(ImportLink link, Inode syncedInode, boolean wasSettled) throws IOException {
        copier.checkWriteIsOpen(link.getFileId());
        Path path = replicas.getPath(link.getFileId());
        SourceVersion version = SourceVersion.readFrom(path);
        if (!Inode.readFrom(path).equals(syncedInode)) {
            throw createChangedError();
        }
        MessageDigest digest = BlobId.createDigest();
        BlockChecksums content = ChecksumFiles.computeSourceChecksums(path, digest::update);
        ChecksumFiles.saveChecksums(path, content);
        if (wasSettled) {
            linkedVersionsByWriteId
                    .computeIfAbsent(
                            FileIds.getWriteId(link.getFileId()), _ -> LongSets.synchronize(new LongOpenHashSet()))
                    .add(version.key());
        }
        return completeEntry(link.getEntry(), content, digest);
    }

    private static ImportEntry completeEntry(ImportEntry entry, BlockChecksums content, MessageDigest digest) {
        if (content.sizeBytes() != entry.getSizeBytes()) {
            throw createChangedError();
        }
        return entry.toBuilder()
                .setChecksum(content.fileChecksum())
                .setDigest(finishDigest(digest))
                .build();
    }

    private static long finishDigest(MessageDigest digest) {
        return ByteBuffer.wrap(digest.digest()).getLong();
    }

    private static BlockChecksums verifyContent(BlockChecksums actual, ImportEntry entry) {
        if (!actual.matchesFile(new FileIdentity(0, entry.getSizeBytes(), entry.getChecksum()))) {
            throw createChangedError();
        }
        return actual;
    }

    private static NyalaException createChangedError() {
        return new NyalaException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "it changed during the import");
    }

    private BlockChecksums getChecksums(Path path, Inode inode) throws IOException {
        BlockChecksums value = checksums.getIfPresent(inode);
        return value == null ? computeChecksums(path, inode, _ -> {}) : value;
    }

    private BlockChecksums computeChecksums(Path path, Inode inode, Consumer<ByteBuffer> contentListener)
            throws IOException {
        // Before the link, which dirties the inode, this costs no journal commit for a file that is on the disk.
        replicas.syncFile(path);
        BlockChecksums value = ChecksumFiles.computeSourceChecksums(path, contentListener);
        checksums.put(inode, value);
        return value;
    }
}
