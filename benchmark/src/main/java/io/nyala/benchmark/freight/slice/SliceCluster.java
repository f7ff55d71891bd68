package io.nyala.benchmark.freight.slice;

import com.google.common.base.Joiner;
import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.cli.cluster.ClusterLauncher;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.daemon.config.NodeRole;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/** Runs the nodes of a local cluster as a deployment does, with "nyala worker", and each worker on an EmulatedMachine. */
final class SliceCluster {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    final ClusterDirectory directory;
    final ClusterLauncher launcher;
    final List<NodeSpec> workers;
    final List<EmulatedMachine> machines = new ArrayList<>();
    private final List<Integer> allowedProcessorIds = listAllowedProcessors();
    private final List<Integer> spareProcessorIds;

    /** Gives each worker coreCount of the processors of this process. The services and this process keep the others, if any. */
    SliceCluster(Path root, int coreCount) throws IOException, InterruptedException {
        directory = new ClusterDirectory(root.toRealPath());
        launcher = new ClusterLauncher(directory);
        workers = directory.readSpec().getNodes(NodeRole.WORKER);
        if (workers.size() * coreCount > allowedProcessorIds.size()) {
            System.out.printf(
                    "Warning: %d workers with %d cores each share %d processors%n",
                    workers.size(), coreCount, allowedProcessorIds.size());
        }
        Path library = EmulatedMachine.compileLibrary(directory.getRoot());
        for (NodeSpec worker : workers) {
            machines.add(new EmulatedMachine(
                    IntStream.range(machines.size() * coreCount, (machines.size() + 1) * coreCount)
                            .mapToObj(index -> allowedProcessorIds.get(index % allowedProcessorIds.size()))
                            .distinct()
                            .toList(),
                    library,
                    directory.getRunFile(worker, "machine")));
        }
        spareProcessorIds = allowedProcessorIds.stream()
                .skip((long) workers.size() * coreCount)
                .toList();
        runTaskset("-acp", spareProcessorIds, ProcessHandle.current().pid());
        for (ProcessHandle service : launcher.findProcesses(listServices())) {
            runTaskset("-acp", spareProcessorIds, service.pid());
        }
    }

    /** Lets this process use the workers' processors again. */
    void unpinDriver() throws IOException, InterruptedException {
        runTaskset("-acp", allowedProcessorIds, ProcessHandle.current().pid());
    }

    void moveCompilerThreads() throws IOException, InterruptedException {
        for (ProcessHandle worker : launcher.findProcesses(workers)) {
            for (Map.Entry<Path, ThreadTime> thread :
                    ThreadTime.readTimes(worker).entrySet()) {
                if (thread.getValue().name().contains("Compiler")) {
                    runTaskset("-cp", spareProcessorIds, thread.getKey().getFileName());
                }
            }
        }
    }

    List<NodeSpec> listServices() throws IOException {
        return directory.readSpec().nodes().stream()
                .filter(node -> node.role() != NodeRole.WORKER)
                .toList();
    }

    /** Starts stopped nodes with nyalaCommand, and returns when they serve. */
    void startNodes(Path nyalaCommand, List<NodeSpec> nodes) throws IOException, InterruptedException {
        for (NodeSpec node : nodes) {
            Path configFile = directory.writeNodeConfig(directory.readSpec(), node);
            ProcessBuilder builder = new ProcessBuilder(
                            nyalaCommand.toString(), node.role().getLabel(), "--config", configFile.toString())
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(
                            directory.getLogFile(node).toFile()));
            // The launcher recognizes a node by this path, but sees only the first 4 KiB of a command line.
            String javaOptions = "-Dnyala.configFile=" + configFile;
            if (node.role() == NodeRole.WORKER) {
                EmulatedMachine machine = machines.get(workers.indexOf(node));
                machine.configureProcess(builder);
                javaOptions += " " + machine.formatJavaOptions();
            }
            builder.environment().merge("NYALA_JAVA_OPTS", javaOptions, (inherited, own) -> own + " " + inherited);
            Files.writeString(
                    directory.getRunFile(node, "pid"),
                    Long.toString(builder.start().pid()));
        }
        for (NodeSpec node : nodes) {
            waitUntilServing(node);
        }
    }

    private static void runTaskset(String flags, List<Integer> processorIds, Object id)
            throws IOException, InterruptedException {
        if (!processorIds.isEmpty()) {
            new ProcessBuilder("taskset", flags, Joiner.on(',').join(processorIds), id.toString())
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .waitFor();
        }
    }

    private void waitUntilServing(NodeSpec node) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (!isServing(node)) {
            if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
                throw new IOException("%s did not serve within %d s; see %s"
                        .formatted(node.name(), START_TIMEOUT.toSeconds(), directory.getLogFile(node)));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private boolean isServing(NodeSpec node) {
        try {
            return JsonMapper.shared()
                    .readTree(launcher.fetchPage(node, "/health"))
                    .path("status")
                    .asString()
                    .equals("serving");
        } catch (IOException _) {
            return false;
        }
    }

    private static List<Integer> listAllowedProcessors() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed:"))
                .map(line -> new BigInteger(line.replaceAll(".*\\s|,", ""), 16))
                .flatMap(mask -> IntStream.range(0, mask.bitLength())
                        .filter(mask::testBit)
                        .boxed())
                .toList();
    }
}
