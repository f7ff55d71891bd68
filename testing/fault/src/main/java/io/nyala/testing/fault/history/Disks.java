package io.nyala.testing.fault.history;

import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Faults of the nodes' data directories. These may be mount points, so only their content is ever replaced. */
final class Disks {
    private static final String DATA_FILES = "files/files";
    private static final String FILLER_NAME = "filler";
    private static final long VOLUME_BYTES = 1L << 30;
    private static final int FILLER_MARGIN_BYTES = 16 << 20;

    private final LocalCluster cluster;
    private final Map<String, Path> copiesByNode = new ConcurrentHashMap<>();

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

    /** Returns true if a stopped node has a data file that no other worker has, whose loss no promise covers. */
    boolean holdsLastReplica(String name) throws IOException {
        if (!cluster.getWorkerNames().contains(name)) {
            return false;
        }
        Set<String> fileNames = listDataFiles(name);
        for (String worker : cluster.getWorkerNames()) {
            if (!worker.equals(name)) {
                fileNames.removeAll(listDataFiles(worker));
            }
        }
        return !fileNames.isEmpty();
    }

    void eraseDisk(String name) throws IOException, InterruptedException {
        runCommand("find", cluster.getDataDirectory(name).toString(), "-mindepth", "1", "-delete");
    }

    /** Exchanges the disk of a stopped node with its saved copy. */
    void restoreCopy(String name) throws IOException, InterruptedException {
        Path copy = copiesByNode.put(name, cluster.copyDisk(name));
        eraseDisk(name);
        runCommand("cp", "-a", copy + "/.", cluster.getDataDirectory(name).toString());
        runCommand("rm", "-r", String.valueOf(copy));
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

    private Set<String> listDataFiles(String name) throws IOException {
        try (Stream<Path> files = Files.list(cluster.getDataDirectory(name).resolve(DATA_FILES))) {
            return files.map(file -> file.getFileName().toString()).collect(Collectors.toCollection(HashSet::new));
        }
    }

    private static void resizeVolume(Path directory, long sizeBytes) throws IOException, InterruptedException {
        runCommand("mount", "-o", "remount,size=" + sizeBytes, directory.toString());
    }

    private static void runCommand(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(List.of(command) + " failed: " + output);
        }
    }
}
