package io.nyala.storage.local;

import io.nyala.metadata.file.FileIds;
import io.nyala.storage.disk.DiskCall;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas on all disks of one worker, by file id. Only those on online disks count, though a disk that has failed may
 * still be read. Thread-safe. A method that does I/O blocks, and fails if its disk is blocked and offline.
 */
public final class LocalReplicas {
    private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);

    private final DiskSet disks;
    private final FileSyncer syncer = new FileSyncer();

    /** Keeps two concurrent copies of one file, on different disks, from deleting each other. */
    private final ReentrantLock duplicateLock = new ReentrantLock();

    public LocalReplicas(DiskSet disks) {
        this.disks = disks;
    }

    public DiskSet getDisks() {
        return disks;
    }

    /** Returns the disk from which to read the replica, or any online one if there is none. Does no I/O. */
    public Disk getDisk(long fileId) {
        List<Disk> allDisks = disks.getDisks();
        if (allDisks.size() == 1) {
            return allDisks.getFirst();
        }
        Disk offlineHolder = null;
        for (Disk disk : allDisks) {
            if (disk.getDirectory().containsFile(fileId)) {
                if (disk.isOnline()) {
                    return disk;
                }
                offlineHolder = disk;
            }
        }
        return offlineHolder != null
                ? offlineHolder
                : disks.streamOnlineDisks().findFirst().orElse(allDisks.getFirst());
    }

    public Path getPath(long fileId) {
        return getDisk(fileId).getDirectory().getPath(fileId);
    }

    /** Chooses a disk. installFile keeps the file on it. */
    public Path createTemporaryPath() {
        return disks.chooseDisk(0).getDirectory().createTemporaryPath();
    }

    /** As ReplicaDirectory.installFile. If the file may be on another disk, fsync temporaryPath first. */
    public void installFile(long fileId, Path temporaryPath) throws IOException {
        Disk disk = disks.getDisk(temporaryPath);
        disk.runAction(() -> disk.getDirectory().installFile(fileId, temporaryPath));
        deleteOtherCopies(disk, fileId);
    }

    /** As ReplicaDirectory.linkFile, on a disk that has the file system of source. */
    public boolean linkFile(long fileId, Path source) throws IOException {
        return linkFile(fileId, source, disks.chooseDisk(0));
    }

    /** Tries preferredDisk first. */
    public boolean linkFile(long fileId, Path source, Disk preferredDisk) throws IOException {
        List<Disk> candidates = disks.streamOnlineDisks().collect(Collectors.toCollection(ArrayList::new));
        candidates.sort(Comparator.comparing(disk -> disk != preferredDisk));
        for (Disk disk : candidates) {
            if (disk.runCall(() -> disk.getDirectory().linkFile(fileId, source))) {
                return true;
            }
        }
        return false;
    }

    /** As ReplicaDirectory.copyFile. */
    public boolean copyFile(FileIdentity file, Path source) throws IOException {
        return copyFile(file, source, disks.chooseDisk(file.sizeBytes()));
    }

    /** Uses preferredDisk unless that has since become full or suspect. */
    public boolean copyFile(FileIdentity file, Path source, Disk preferredDisk) throws IOException {
        Disk disk = disks.confirmDisk(preferredDisk, file.sizeBytes());
        boolean isCopied = disk.runCall(() -> disk.getDirectory().copyFile(file, source));
        if (isCopied) {
            deleteOtherCopies(disk, file.fileId());
        }
        return isCopied;
    }

    /** As ReplicaDirectory.copySource, for a new fileId. It chooses the disk as copyFile does. */
    public BlockChecksums copySource(long fileId, Path source, Disk preferredDisk, Consumer<ByteBuffer> contentListener)
            throws IOException {
        Disk disk = disks.confirmDisk(preferredDisk, Files.size(source));
        return disk.runCall(() -> disk.getDirectory().copySource(fileId, source, contentListener));
    }

    /** Copies file from an offline disk that can still be read. Returns whether one had an intact copy. */
    public boolean copyFromOfflineDisk(FileIdentity file) {
        return disks.getDisks().stream()
                .filter(disk -> !disk.isOnline() && disk.getDirectory().containsFile(file.fileId()))
                .anyMatch(disk ->
                        tryCall(disk, () -> copyFile(file, disk.getDirectory().getPath(file.fileId()))));
    }

    /** Deletes the copies of a file on other online disks than keeper, whose copy must be verified and fsynced. */
    public void deleteOtherCopies(Disk keeper, long fileId) throws IOException {
        if (streamHolders(fileId).allMatch(keeper::equals)) {
            return;
        }
        keeper.runAction(keeper.getDirectory()::syncDirectory);
        duplicateLock.lock();
        try {
            List<Disk> holders = streamHolders(fileId).toList();
            for (Disk disk : holders) {
                if (disk != keeper && holders.contains(keeper)) {
                    disk.runAction(() -> disk.getDirectory().deleteDuplicate(fileId, keeper.getDirectory()));
                }
            }
        } finally {
            duplicateLock.unlock();
        }
    }

    /** Returns the files that are on several online disks, as after the return of one whose replicas were restored. */
    public LongSet findDuplicateIds() {
        LongSet seenIds = new LongOpenHashSet(Math.toIntExact(getFileCount()));
        return LongOpenHashSet.toSet(streamFileIds().filter(fileId -> !seenIds.add(fileId)));
    }

    /** Whether the replica shares its inode with another path, such as the source of an import. */
    public boolean isHardLinked(long fileId) throws IOException {
        Disk disk = getDisk(fileId);
        return disk.runCall(() -> disk.getDirectory().isHardLinked(fileId));
    }

    /** Calls fsync on a replica or on the source of one, on the calling thread. */
    public void syncFile(Path path) throws IOException {
        syncer.syncFile(path);
    }

    /** Makes the names of fileIds durable. Throws if one of them is only on a disk that has gone offline. */
    public void syncDirectories(LongStream fileIds) throws IOException {
        for (Disk disk : fileIds.mapToObj(this::getDisk).distinct().toList()) {
            disk.runAction(disk.getDirectory()::syncDirectory);
            if (!disk.isOnline()) {
                throw new IOException("storage directory " + disk.getPath() + " has failed");
            }
        }
    }

    /** A file that is on several disks fails this check, so that its copies are verified and only one stays. */
    public boolean hasRightSize(FileIdentity file) {
        List<Disk> holders = streamHolders(file.fileId()).toList();
        return holders.size() == 1
                && holders.stream()
                        .anyMatch(
                                disk -> tryCall(disk, () -> disk.getDirectory().hasRightSize(file)));
    }

    /** Reads the whole replica, if there is one. readListener receives the size of each read, and may throttle. */
    public Optional<Disk> findIntactCopy(FileIdentity file, LongConsumer readListener) {
        return streamHolders(file.fileId())
                .filter(disk -> tryCall(
                        disk,
                        () -> disk.getDirectory().hasIntactCopy(file, (position, length) -> {
                            readListener.accept(length);
                            disk.prefetchForMaintenance(disk.getDirectory().getPath(file.fileId()), position);
                        })))
                .findFirst();
    }

    public boolean hasIntactCopy(FileIdentity file, LongConsumer readListener) {
        return findIntactCopy(file, readListener).isPresent();
    }

    /** A copy on an offline disk stays until that disk returns, and reclamation finds it. */
    public void deleteFile(long fileId) throws IOException {
        for (Disk disk : streamHolders(fileId).toList()) {
            disk.runAction(() -> disk.getDirectory().deleteFile(fileId));
        }
    }

    /** Records on each online disk that it belongs to clusterId. A disk on which that fails has no own files until the next call. */
    public void claimForCluster(long clusterId) {
        for (Disk disk : disks.streamOnlineDisks().toList()) {
            try {
                disk.claimForCluster(clusterId);
            } catch (IOException e) {
                LOG.warn("Could not record the owner of {}: {}", disk.getPath(), e.toString());
            }
        }
    }

    /** Whether no copy of the file may be of another cluster than that of claimForCluster. */
    public boolean isOwnFile(long fileId) {
        return streamHolders(fileId).allMatch(disk -> FileIds.getWriteId(fileId) >= disk.getFirstOwnWriteId());
    }

    /** Whether this process has found or stored the file. It may have been deleted from outside since. */
    public boolean containsFile(long fileId) {
        Disk disk = getDisk(fileId);
        return disk.isOnline() && disk.getDirectory().containsFile(fileId);
    }

    public boolean containsWrite(long writeId) {
        return streamDirectories().anyMatch(directory -> directory.containsWrite(writeId));
    }

    /** Returns the highest write id of a file that this process has found or stored, or 0. */
    public long getMaxWriteId() {
        return disks.getDisks().stream()
                .mapToLong(disk -> disk.getDirectory().getMaxWriteId())
                .max()
                .orElseThrow();
    }

    public long getFileCount() {
        return streamDirectories().mapToLong(ReplicaDirectory::getFileCount).sum();
    }

    public long[] listFileIds(long writeId) {
        return streamDirectories()
                .flatMapToLong(directory -> LongStream.of(directory.listFileIds(writeId)))
                .distinct()
                .toArray();
    }

    public LongSet copyFileIds() {
        LongSet fileIds = new LongOpenHashSet();
        streamDirectories().forEach(directory -> fileIds.addAll(directory.copyFileIds()));
        return fileIds;
    }

    private LongStream streamFileIds() {
        return streamDirectories()
                .flatMapToLong(directory -> directory.copyFileIds().longStream());
    }

    private Stream<ReplicaDirectory> streamDirectories() {
        return disks.streamOnlineDisks().map(Disk::getDirectory);
    }

    private Stream<Disk> streamHolders(long fileId) {
        return disks.streamOnlineDisks().filter(disk -> disk.getDirectory().containsFile(fileId));
    }

    private static boolean tryCall(Disk disk, DiskCall<Boolean> call) {
        try {
            return disk.runCall(call);
        } catch (IOException _) {
            return false;
        }
    }
}
