package io.nyala.testing.fault.history;

import static io.nyala.testing.harness.Await.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.testing.harness.CommandRun;
import io.nyala.testing.harness.LocalCluster;
import io.nyala.testing.harness.Prerequisite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * In each round one worker loses one of its two disks, and then all nodes lose power, which drops their unsynced writes. Needs root.
 * The system property nyala.roundCount changes the length.
 */
@Timeout(900)
class PowerLossTest {
    private static final long SEED = 1;

    /** EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH: the file system writes neither data nor its journal any more. */
    private static final String SHUTDOWN_SCRIPT =
            "open(F, '<', $ARGV[0]) && ioctl(F, 0x8004587D, $flags = pack('L', 2)) or die $!";

    /** @param fileName the lost file, or the empty string for any file */
    private record DiskLoss(String workerName, String fileName, long startMillis, long endMillis) {
        /** Whether event is a read that has met the lost disk, and that max_query_attempts = 1 kept from another replica. */
        boolean explainsEvent(Event event) {
            return event instanceof Event.Read read
                    && read.maxAttemptCount() == 1
                    && read.call().startMillis() <= endMillis
                    && read.call().endMillis() >= startMillis
                    && String.valueOf(read.call().error())
                            .contains(fileName + " on worker " + workerName + ": it is missing");
        }
    }

    @Test
    void powerLossAndDiskLossUnderLoadViolateNoPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
            throws Exception {
        Path volume = Files.createDirectories(root.resolve("cluster/data"));
        String image = root.resolve("volume.img").toString();
        try {
            Disks.runCommand("mkfs.ext4", "-q", image, "2G");
            mountImage(image, volume);
        } catch (IOException e) {
            throw Prerequisite.createMissingException("the right to mount an ext4 image: " + e.getMessage());
        }
        List<DiskLoss> losses = new ArrayList<>();
        Path historyPath = root.resolve("history.jsonl");
        try (LocalCluster nodes = LocalCluster.start(root.resolve("cluster"), 3, 3, 512L << 20, LocalRun.SETTINGS);
                HistoryFile history = new HistoryFile(historyPath, SEED, true)) {
            nodes.killNodes(nodes.getWorkerNames().toArray(String[]::new));
            CommandRun.executeCommand("cluster", "start", "--dir", root.resolve("cluster"), "--disks", 2)
                    .checkSuccess();
            Workload workload =
                    new Workload(history, LocalRun.listEndpoints(nodes), SEED, LocalRun.STATEMENT_TIMEOUT, false);
            workload.startClients();
            try {
                for (int round = 0; round < Integer.getInteger("nyala.roundCount", 2); round++) {
                    waitForCommits(nodes);
                    long lossMillis = history.getElapsedMillis();
                    Path lostPath = root.resolve("cluster/data/lost-" + round);
                    replaceDisk(nodes, round % 3, lostPath);
                    String workerName = nodes.getWorkerNames().get(round % 3);
                    losses.add(new DiskLoss(workerName, "", lossMillis, history.getElapsedMillis()));
                    List<String> lostNames = listDataFileNames(lostPath);
                    interruptPower(nodes, history, image, volume);

                    // Until the other workers have confirmed their replicas again, a scan may choose a lost one.
                    long recoveryMillis = history.getElapsedMillis();
                    lostNames.forEach(name -> losses.add(new DiskLoss(workerName, name, lossMillis, recoveryMillis)));
                }
            } finally {
                workload.stopClients();
            }
            workload.runFinalReads(_ -> true);
            waitUntil(
                    "every file has three replicas",
                    () -> nodes.executeSql(0, "SELECT 1 FROM system.files WHERE live_replica_count < 3")
                            .isEmpty());
        } finally {
            Disks.unmountVolume(volume);
        }

        History history = new History(HistoryFile.readEvents(historyPath).stream()
                .filter(event -> losses.stream()
                        .noneMatch(
                                loss -> loss.explainsEvent(event instanceof Event.PastRead past ? past.read() : event)))
                .toList());
        List<Violation> violations = history.findViolations();
        assertThat(violations)
                .as("%s%n%s", root, Report.formatReport(history, violations))
                .isEmpty();
        assertThat(history.getEvents(Event.Write.class))
                .anyMatch(write -> write.outcome() == Event.Outcome.ACKNOWLEDGED);
    }

    /** The history has no record of this fault, so the checker accepts no error for it. */
    private static void replaceDisk(LocalCluster nodes, int workerIndex, Path lostPath) throws IOException {
        Path disk =
                nodes.getDataDirectory(nodes.getWorkerNames().get(workerIndex)).resolve("disk-2");
        Files.move(disk, lostPath);
        waitUntil(
                disk + " has failed",
                () -> !nodes.executeSql(
                                workerIndex,
                                "SELECT 1 FROM system.disks WHERE state = 'failed' AND path = '" + disk + "'")
                        .isEmpty());
        Files.createDirectory(disk);
    }

    private static List<String> listDataFileNames(Path disk) throws IOException {
        try (Stream<Path> paths = Files.list(disk.resolve("files/files"))) {
            return paths.map(path -> path.getFileName().toString()).toList();
        }
    }

    private static void interruptPower(LocalCluster nodes, HistoryFile history, String image, Path volume)
            throws IOException, InterruptedException {
        long startMillis = history.getElapsedMillis();
        String[] names = Stream.of(nodes.getWorkerNames(), nodes.getCatalogNames(), List.of(LocalCluster.HEALTH))
                .flatMap(List::stream)
                .toArray(String[]::new);
        nodes.killNodes(names);
        assertThat(Files.getAttribute(volume, "unix:dev"))
                .as("the device to shut down")
                .isNotEqualTo(Files.getAttribute(Path.of(image), "unix:dev"));
        Disks.runCommand("perl", "-e", SHUTDOWN_SCRIPT, volume.toString());
        waitUntil(
                "the volume is unmounted",
                () -> new ProcessBuilder("umount", volume.toString()).start().waitFor() == 0);
        mountImage(image, volume);
        nodes.startAllNodes();
        waitForCommits(nodes);
        history.appendEvent(
                new Event.Fault(FaultKind.OUTAGE, "cluster", List.of(names), startMillis, history.getElapsedMillis()));
    }

    /** These options turn off all that ext4 does for programs that omit an fsync. */
    private static void mountImage(String image, Path volume) throws IOException, InterruptedException {
        Disks.runCommand("mount", "-o", "loop,data=writeback,noauto_da_alloc,commit=300", image, volume.toString());
    }

    private static void waitForCommits(LocalCluster nodes) {
        double minVersion = nodes.readMetric("worker-1", "nyala_metadata_version") + 100;
        for (String name : nodes.getWorkerNames()) {
            waitUntil(
                    name + " has further commits",
                    Duration.ofMinutes(2),
                    () -> nodes.readMetric(name, "nyala_metadata_version") >= minVersion);
        }
    }
}
