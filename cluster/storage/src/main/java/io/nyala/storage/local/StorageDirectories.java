package io.nyala.storage.local;

import io.nyala.common.FileLookups;
import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.common.VersionedFile;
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
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the directories of the setting storage-directories. It locks them, and stores the mount point of each in the data
 * directory, so that the empty mount point of an unmounted disk is not taken for a new disk. Thread-safe.
 */
public final class StorageDirectories implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StorageDirectories.class);
    private static final VersionedFile FORMAT = new VersionedFile(1);

    @FunctionalInterface
    interface MountFinder {
        Path findMountPoint(Path directory) throws IOException;
    }

    private final Path dataDirectory;
    private final List<Path> paths;
    private final ClusterIdentity clusterIdentity;
    private final MountFinder mountFinder;
    private final Map<Path, Path> mountPointsByPath = new ConcurrentHashMap<>();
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
        lockedPathsByFileKey.put(readFileKey(dataDirectory), this.dataDirectory);
        checkNoReplicaIsOmitted();
        loadMountPoints();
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
        Path knownMountPoint = mountPointsByPath.get(path);
        if (knownMountPoint == null && !path.equals(dataDirectory)) {
            FileTrees.createPrivateDirectory(path);
        }
        if (!FileLookups.isDirectory(path)) {
            throw new IOException(path + " does not exist. Mount its disk, or create the directory on a new one");
        }
        if (path.equals(dataDirectory)) {
            return;
        }
        Path mountPoint = mountFinder.findMountPoint(path);
        if (knownMountPoint != null
                && !knownMountPoint.equals(mountPoint)
                && knownMountPoint.startsWith(mountPoint)
                && !FileLookups.exists(Disk.getReplicaRoot(path))) {
            throw new IOException("no file system is mounted at " + knownMountPoint);
        }
        lockDirectory(path);
        checkCluster(path);
        if (!mountPoint.equals(mountPointsByPath.put(path, mountPoint))) {
            saveMountPoints();
        }
    }

    /** All clusters use the same file ids, so this worker would replace or delete the files of another one. */
    private void checkCluster(Path path) throws IOException {
        long claimedId = new ReplicaDirectory(Disk.getReplicaRoot(path)).readClusterId();
        // The former data directory of a worker has a second record of its cluster.
        long ownerId = claimedId != ClusterIdentity.UNKNOWN ? claimedId : ClusterIdentity.readId(path);
        if (ownerId == ClusterIdentity.UNKNOWN && !mountPointsByPath.containsKey(path) && countReplicas(path) > 0) {
            unlockDirectory(path);
            throw new IOException(
                    "%s has replicas of an unknown cluster, since its files/owner is missing or damaged. Empty it to use it here, or, if they are of this cluster, copy that file from another of its directories"
                            .formatted(path));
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
            throw new IOException(
                    "%s belongs to cluster %s, and this worker to cluster %s. Empty it to use it here"
                            .formatted(
                                    path,
                                    ClusterIdentity.formatId(ownerId),
                                    ClusterIdentity.formatId(clusterIdentity.getId())),
                    e);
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

    /** Forgets the directories that the setting no longer has. */
    private void loadMountPoints() throws IOException {
        List<String> lines = FORMAT.findContent(getMountFile()).stream()
                .flatMap(content -> content.body().lines())
                .toList();
        for (int index = 0; index + 1 < lines.size(); index += 2) {
            mountPointsByPath.put(Path.of(lines.get(index)), Path.of(lines.get(index + 1)));
        }
        if (mountPointsByPath.keySet().retainAll(paths)) {
            saveMountPoints();
        }
    }

    private synchronized void saveMountPoints() {
        StringBuilder text = new StringBuilder();
        mountPointsByPath.forEach((path, mountPoint) -> text.append(path + "\n" + mountPoint + "\n"));
        try {
            FORMAT.writeBody(getMountFile(), text.toString());
        } catch (IOException e) {
            LOG.warn("Could not write {}: {}", getMountFile(), e.toString());
        }
    }

    private Path getMountFile() {
        return dataDirectory.resolve("mount-points");
    }
}
