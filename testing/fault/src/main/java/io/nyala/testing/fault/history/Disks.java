package io.nyala.testing.fault.history;

import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.common.FileTrees;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Faults of the nodes' data directories. These may be mount points, so only their content is ever replaced. */
final class Disks {
    /** The subdirectory of the cluster's directory that holds a stopped cluster with another id. */
    static final String FOREIGN_CLUSTER = "foreign";

    private static final String DATA_FILES = "files/files";
    private static final String FILLER_NAME = "filler";
    private static final long VOLUME_BYTES = 1L << 30;
    private static final int FILLER_MARGIN_BYTES = 16 << 20;

    private final LocalCluster cluster;
    private final Map<String, Path> copiesByNode = new ConcurrentHashMap<>();
    private final Map<String, Path> ownDisksByNode = new HashMap<>();

    Disks(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** Gives a future data directory a file system of its own, which fillDisk needs. Requires root. */
    static void mountVolume(Path directory) throws IOException, InterruptedException {
        Files.createDirectories(directory);
        runCommand("mount", "-t", "tmpfs", "-o", "size=" + VOLUME_BYTES, "tmpfs", directory.toString());
    }

    static void unmountVolume(Path directory) throws IOException, InterruptedException {
        runCommand("umount", "--lazy", directory.toString());
    }

    /** Keeps a copy of a stopped or frozen node's disk, unless there is an older one. */
    void saveCopy(String name) {
        copiesByNode.computeIfAbsent(name, cluster::copyDisk);
    }

    /**
     * Replaces the disk of a stopped node by an empty one, or exchanges it with its saved copy. A data file that no other
     * worker has stays, because no promise covers its loss. The lock keeps two workers from relying on each other's replica.
     *
     * @param workerNames the workers whose replicas count
     * @return the names of the data files that the node has lost
     */
    synchronized Set<String> replaceDisk(String name, FaultKind kind, List<String> workerNames)
            throws IOException, InterruptedException {
        Set<String> lostNames = listDataFiles(name);
        Set<String> lastReplicaNames = new HashSet<>(lostNames);
        for (String worker : workerNames) {
            if (!worker.equals(name) && !ownDisksByNode.containsKey(worker)) {
                lastReplicaNames.removeAll(listDataFiles(worker));
            }
        }
        Path currentCopy = cluster.copyDisk(name);
        Path oldCopy = Objects.requireNonNull(copiesByNode.put(name, currentCopy));
        if (kind == FaultKind.OLD_DISK) {
            installCopy(name, oldCopy);
        } else {
            eraseDisk(name);
        }
        FileTrees.deleteTree(oldCopy);
        for (String fileName : lastReplicaNames) {
            Path directory =
                    Files.createDirectories(cluster.getDataDirectory(name).resolve(DATA_FILES));
            Files.copy(
                    currentCopy.resolve(DATA_FILES).resolve(fileName),
                    directory.resolve(fileName),
                    StandardCopyOption.REPLACE_EXISTING);
        }
        lostNames.removeAll(listDataFiles(name));
        lostNames.removeIf(fileName -> !fileName.endsWith(".parquet"));
        return lostNames;
    }

    /** Gives a stopped node the disk that the node of the same name has in the foreign cluster. */
    synchronized void insertForeignDisk(String name) throws IOException, InterruptedException {
        ownDisksByNode.put(name, cluster.copyDisk(name));
        installCopy(name, getForeignDisk(name));
    }

    /** Undoes insertForeignDisk on a stopped node. */
    synchronized void restoreOwnDisk(String name) throws IOException, InterruptedException {
        Path copy = Objects.requireNonNull(ownDisksByNode.remove(name));
        installCopy(name, copy);
        FileTrees.deleteTree(copy);
    }

    void fillDisk(String name) throws IOException, InterruptedException {
        Path directory = cluster.getDataDirectory(name);
        FileStore store = Files.getFileStore(directory);
        resizeVolume(directory, store.getTotalSpace() - store.getUnallocatedSpace() + FILLER_MARGIN_BYTES);
        try (OutputStream filler = Files.newOutputStream(directory.resolve(FILLER_NAME))) {
            filler.write(new byte[4 * FILLER_MARGIN_BYTES]);
        } catch (IOException _) {
            return;
        }
        throw new IllegalStateException("the file system of " + directory + " did not fill up");
    }

    void releaseSpace(String name) throws IOException, InterruptedException {
        Files.delete(cluster.getDataDirectory(name).resolve(FILLER_NAME));
        resizeVolume(cluster.getDataDirectory(name), VOLUME_BYTES);
    }

    private Path getForeignDisk(String name) {
        return new ClusterDirectory(cluster.getDirectory().getRoot().resolve(FOREIGN_CLUSTER))
                .getDataDirectory(cluster.getNode(name));
    }

    private void eraseDisk(String name) throws IOException, InterruptedException {
        runCommand("find", cluster.getDataDirectory(name).toString(), "-mindepth", "1", "-delete");
    }

    private void installCopy(String name, Path copy) throws IOException, InterruptedException {
        eraseDisk(name);
        runCommand("cp", "-a", copy + "/.", cluster.getDataDirectory(name).toString());
    }

    /** Returns an empty set for an erased disk. */
    Set<String> listDataFiles(String name) throws IOException {
        Path directory = cluster.getDataDirectory(name).resolve(DATA_FILES);
        if (Files.notExists(directory)) {
            return new HashSet<>();
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString()).collect(Collectors.toCollection(HashSet::new));
        }
    }

    private static void resizeVolume(Path directory, long sizeBytes) throws IOException, InterruptedException {
        runCommand("mount", "-o", "remount,size=" + sizeBytes, directory.toString());
    }

    static void runCommand(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(List.of(command) + " failed: " + output);
        }
    }
}
