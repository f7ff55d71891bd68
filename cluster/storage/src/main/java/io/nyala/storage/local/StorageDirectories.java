package io.nyala.storage.local;

import io.nyala.common.FileLookups;
import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.ClusterIdentity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the directories of the setting storage-directories. It locks them, and stores the mount point of each in the data
 * directory, so that the empty mount point of an unmounted disk is not taken for a new disk. It uses a directory with replicas
 * only with proof that they are of this cluster. Thread-safe.
 */
public final class StorageDirectories implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StorageDirectories.class);
    private static final String IDENTITY_FILE_NAME = "disk-identities";

    @FunctionalInterface
    interface MountFinder {
        Path findMountPoint(Path directory) throws IOException;
    }

    private final Path dataDirectory;
    private final List<Path> paths;
    private final ClusterIdentity clusterIdentity;
    private final MountFinder mountFinder;
    private final PathRecords mountPoints;

    /** False for a data directory of release 0.1 or 0.2, which recorded neither a cluster id nor an owner. */
    private final boolean hadClusterId;
    /** The last ReplicaDirectory.readDiskIdentity of each path. It recognizes a disk whose owner file is missing or damaged. */
    private final PathRecords diskIdentities;
    /** The values that diskIdentities has had in this process, since disks may swap their paths. */
    private final Set<String> ownDiskIdentities = ConcurrentHashMap.newKeySet();

    private final Map<Path, FileChannel> lockFilesByPath = new ConcurrentHashMap<>();
    private final Map<Object, Path> lockedPathsByFileKey = new ConcurrentHashMap<>();

    /** @param paths may include dataDirectory, which the caller has locked */
    public StorageDirectories(Path dataDirectory, List<Path> paths, ClusterIdentity clusterIdentity)
            throws IOException {
        this(dataDirectory, paths, clusterIdentity, StorageDirectories::findMountPoint);
    }

    StorageDirectories(Path dataDirectory, List<Path> paths, ClusterIdentity clusterIdentity, MountFinder mountFinder)
            throws IOException {
        this.dataDirectory = dataDirectory.toAbsolutePath().normalize();
        this.paths =
                paths.stream().map(path -> path.toAbsolutePath().normalize()).toList();
        this.clusterIdentity = clusterIdentity;
        this.mountFinder = mountFinder;
        hadClusterId = clusterIdentity.getId() != ClusterIdentity.UNKNOWN;
        lockedPathsByFileKey.put(readFileKey(dataDirectory), this.dataDirectory);
        checkNoReplicaIsOmitted();
        mountPoints = new PathRecords(this.dataDirectory.resolve("mount-points"), this.paths);
        diskIdentities = new PathRecords(this.dataDirectory.resolve(IDENTITY_FILE_NAME), this.paths);
        ownDiskIdentities.addAll(diskIdentities.copyValues());
    }

    /** Throws if no directory can be used. */
    public DiskSet openDisks(String workerName, long reservedBytes) {
        return DiskSet.openDisks(
                workerName, paths, reservedBytes, this::prepareDirectory, DiskSet.createProbeExecutor());
    }

    @Override
    public void close() throws IOException {
        for (FileChannel lockFile : lockFilesByPath.values()) {
            lockFile.close();
        }
    }

    /** Creates path only at its first use. Throws if its disk is not mounted, or if another process or cluster uses it. */
    void prepareDirectory(Path path) throws IOException {
        String knownMountPoint = mountPoints.findValue(path);
        if (knownMountPoint == null && !path.equals(dataDirectory)) {
            FileTrees.createPrivateDirectory(path);
        }
        if (!FileLookups.isDirectory(path)) {
            throw new IOException(path + " does not exist. Mount its disk, or create the directory on a new one");
        }
        ReplicaDirectory directory = new ReplicaDirectory(Disk.getReplicaRoot(path));
        if (path.equals(dataDirectory)) {
            checkDataDirectory(directory);
            return;
        }
        Path mountPoint = mountFinder.findMountPoint(path);
        if (knownMountPoint != null
                && !Path.of(knownMountPoint).equals(mountPoint)
                && Path.of(knownMountPoint).startsWith(mountPoint)
                && !FileLookups.exists(Disk.getReplicaRoot(path))) {
            throw new IOException("no file system is mounted at " + knownMountPoint);
        }
        lockDirectory(path);
        checkCluster(path, directory);
        mountPoints.putValue(path, mountPoint.toString());
        recordIdentity(path, directory);
    }

    /** Its subdirectory with the replicas may be the mount point of another disk. */
    private void checkDataDirectory(ReplicaDirectory directory) throws IOException {
        Path replicaRoot = Disk.getReplicaRoot(dataDirectory);
        long ownerId = readOwnerId(directory, replicaRoot);
        if (clusterIdentity.checkPeer(dataDirectory.toString(), ownerId) != null && countReplicas(dataDirectory) > 0) {
            throw new IOException(describeForeignDirectory(replicaRoot, ownerId));
        }
        if (hadClusterId && hasUnknownReplicas(dataDirectory, directory, ownerId)) {
            throw createUnknownOwnerError(replicaRoot, "owner");
        }
        recordIdentity(dataDirectory, directory);
    }

    private void recordIdentity(Path path, ReplicaDirectory directory) throws IOException {
        directory.createLayout();
        String diskIdentity = directory.readDiskIdentity();
        ownDiskIdentities.add(diskIdentity);
        diskIdentities.putValue(path, diskIdentity);
    }

    /** @param idDirectory may have a second record of the cluster, as a former data directory or from an operator */
    private static long readOwnerId(ReplicaDirectory directory, Path idDirectory) throws IOException {
        long claimedId = directory.readClusterId();
        return claimedId != ClusterIdentity.UNKNOWN ? claimedId : ClusterIdentity.readId(idDirectory);
    }

    private boolean hasUnknownReplicas(Path path, ReplicaDirectory directory, long ownerId) throws IOException {
        return ownerId == ClusterIdentity.UNKNOWN
                && !ownDiskIdentities.contains(directory.readDiskIdentity())
                && countReplicas(path) > 0;
    }

    private static IOException createUnknownOwnerError(Path path, String ownerFileName) {
        return new IOException(
                "%s has replicas of an unknown cluster, since its %s is missing or damaged. Empty it to use it here, or, if they are of this cluster, copy the file cluster-id from a worker's data directory into it"
                        .formatted(path, ownerFileName));
    }

    private String describeForeignDirectory(Path path, long ownerId) {
        return "%s belongs to cluster %s, and this worker to cluster %s. Empty it to use it here"
                .formatted(path, ClusterIdentity.formatId(ownerId), ClusterIdentity.formatId(clusterIdentity.getId()));
    }

    /** All clusters use the same file ids, so this worker would replace or delete the files of another one. */
    private void checkCluster(Path path, ReplicaDirectory directory) throws IOException {
        long ownerId = readOwnerId(directory, path);
        if (hasUnknownReplicas(path, directory, ownerId)) {
            unlockDirectory(path);
            throw createUnknownOwnerError(path, "files/owner");
        }
        if (clusterIdentity.getId() == ClusterIdentity.UNKNOWN && ownerId != ClusterIdentity.UNKNOWN) {
            LOG.warn(
                    "The data directory takes the cluster id {} from storage directory {}",
                    ClusterIdentity.formatId(ownerId),
                    path);
        }
        try {
            clusterIdentity.setId(ownerId);
        } catch (NyalaException e) {
            unlockDirectory(path);
            throw new IOException(describeForeignDirectory(path, ownerId), e);
        }
    }

    private void checkNoReplicaIsOmitted() throws IOException {
        long replicaCount = paths.contains(dataDirectory) ? 0 : countReplicas(dataDirectory);
        if (replicaCount > 0) {
            throw new NyalaException(
                            SqlState.CONFIG_FILE_ERROR,
                            "storage-directories omits data-directory %s, which has %d replicas"
                                    .formatted(dataDirectory, replicaCount))
                    .withHint("Add it to storage-directories, or move its directory \"files\" into one of them.");
        }
    }

    private static long countReplicas(Path path) throws IOException {
        ReplicaDirectory directory = new ReplicaDirectory(Disk.getReplicaRoot(path));
        if (FileLookups.isDirectory(directory.getProbes().fileDirectory())) {
            directory.loadFileIds();
        }
        return directory.getFileCount();
    }

    private void unlockDirectory(Path path) throws IOException {
        FileChannel lockFile = lockFilesByPath.remove(path);
        try {
            if (lockFile != null) {
                lockFile.close();
            }
        } finally {
            lockedPathsByFileKey.values().remove(path);
        }
    }

    /**
     * The lock file of a replaced disk is a new one. No lock file is opened twice, since closing any channel of a file releases
     * this process's lock on it.
     */
    private void lockDirectory(Path path) throws IOException {
        unlockDirectory(path);
        if (lockedPathsByFileKey.putIfAbsent(readFileKey(path), path) != null) {
            throw new IOException(path + " is a link to another directory of this worker");
        }
        FileChannel lockFile =
                FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        lockFilesByPath.put(path, lockFile);
        try {
            if (lockFile.tryLock() == null) {
                throw new IOException(path + " is in use by another process");
            }
        } catch (OverlappingFileLockException e) {
            throw new IOException(path + " shares its lock file with another directory of this worker", e);
        }
    }

    private static Object readFileKey(Path directory) throws IOException {
        return Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
    }

    /** Returns the highest directory above directory that is on the same device. */
    static Path findMountPoint(Path directory) throws IOException {
        Path mountPoint = directory.toRealPath();
        Object device = Files.getAttribute(mountPoint, "unix:dev");
        for (Path parent = mountPoint.getParent();
                parent != null && device.equals(Files.getAttribute(parent, "unix:dev"));
                parent = parent.getParent()) {
            mountPoint = parent;
        }
        return mountPoint;
    }
}
