package io.nyala.benchmark.freight.slice;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.freight.driver.RunObserver;
import io.nyala.benchmark.freight.driver.RunObserver.Timeline;
import io.nyala.benchmark.freight.driver.RunRecord.Fault;
import io.nyala.benchmark.freight.driver.WorkloadDriver;
import io.nyala.benchmark.freight.slice.EmulatedMachine.Field;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.common.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import picocli.CommandLine.Option;

/** The failures that last through the measured part of a run. Commands include it as a mixin. */
final class LastingFaults {
    private static final int LOSS_PERCENT = 50;
    private static final int DISK_SLOWDOWN = 10;
    private static final int LOSSES_PER_EMPTY_DISK = 10;

    /** Neighboring workers share many files, so successive victims are this far apart. */
    private static final int VICTIM_STRIDE = 7;

    @FunctionalInterface
    private interface Outage {
        void stopWorker(NodeSpec worker) throws IOException, InterruptedException;
    }

    enum Kind {
        /** A worker is killed at each interval and returns after two. The first and then every tenth has an empty disk. */
        WORKER_LOSS,
        /** The workers of one rack lose half of the packets that are sent to them. */
        PACKET_LOSS,
        /** One worker's disk calls take ten times as long. */
        SLOW_DISK,
        /** Another process takes half of one worker's processor. */
        SLOW_PROCESSOR,
        /** Each node in turn is stopped, and started with the benchmark's own build. */
        ROLLING_UPGRADE
    }

    @Option(names = "--faults", split = ",", description = "Any of ${COMPLETION-CANDIDATES}; default none")
    private List<Kind> kinds = List.of();

    @Option(names = "--loss-seconds", description = "The interval of WORKER_LOSS; default ${DEFAULT-VALUE}")
    private int lossIntervalSeconds = 60;

    /** @param nyalaCommand the build that the nodes run at first */
    List<RunObserver> createObservers(SliceCluster cluster, Path nyalaCommand) {
        // A lost worker may return after the others have raised the feature level.
        Path returnCommand = kinds.contains(Kind.ROLLING_UPGRADE) ? BenchmarkCluster.getOwnCommand() : nyalaCommand;
        return kinds.stream()
                .<RunObserver>map(kind -> timeline -> {
                    WorkloadDriver.sleepUntil(timeline.measuredNanos());
                    return switch (kind) {
                        case WORKER_LOSS -> killWorkers(cluster, returnCommand, timeline);
                        case PACKET_LOSS ->
                            impairWorkers(
                                    cluster,
                                    worker -> worker.rack()
                                            .equals(cluster.workers.getLast().rack()),
                                    Field.LOSS_PERCENT,
                                    LOSS_PERCENT,
                                    timeline);
                        case SLOW_DISK ->
                            impairWorkers(
                                    cluster,
                                    cluster.workers.get(cluster.workers.size() / 2)::equals,
                                    Field.DISK_SLOWDOWN,
                                    DISK_SLOWDOWN,
                                    timeline);
                        case SLOW_PROCESSOR ->
                            occupyProcessor(cluster.machines.get(cluster.machines.size() / 3), timeline);
                        case ROLLING_UPGRADE -> upgradeNodes(cluster, timeline);
                    };
                })
                .toList();
    }

    private List<Fault> killWorkers(SliceCluster cluster, Path nyalaCommand, Timeline timeline)
            throws InterruptedException, ExecutionException {
        long intervalNanos = Duration.ofSeconds(lossIntervalSeconds).toNanos();
        List<Callable<Fault>> losses = new ArrayList<>();
        for (long nanos = timeline.measuredNanos(); nanos < timeline.endNanos(); nanos += intervalNanos) {
            long dueNanos = nanos;
            boolean losesDisk = losses.size() % LOSSES_PER_EMPTY_DISK == 0;
            int workerIndex = losses.size() * VICTIM_STRIDE % cluster.workers.size();
            losses.add(() -> {
                WorkloadDriver.sleepUntil(dueNanos);
                return restartWorker(cluster, workerIndex, nyalaCommand, timeline, worker -> {
                    cluster.launcher.killNodes(List.of(worker));
                    if (losesDisk) {
                        FileTrees.deleteTree(cluster.directory.getDataDirectory(worker));
                    }
                    WorkloadDriver.sleepUntil(Math.min(dueNanos + 2 * intervalNanos, timeline.endNanos()));
                });
            });
        }
        List<Fault> faults = new ArrayList<>();
        // With two threads, a loss waits for the return of the last but one, so that each file keeps a replica.
        try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
            for (Future<Fault> loss : executor.invokeAll(losses)) {
                faults.add(loss.get());
            }
        }
        return faults;
    }

    private static List<Fault> impairWorkers(
            SliceCluster cluster, Predicate<NodeSpec> isVictim, Field field, long value, Timeline timeline) {
        List<Integer> indexes = cluster.workers.stream()
                .filter(isVictim)
                .map(cluster.workers::indexOf)
                .toList();
        double startSeconds = timeline.getElapsedSeconds();
        indexes.forEach(index -> cluster.machines.get(index).setField(field, value));
        WorkloadDriver.sleepUntil(timeline.endNanos());
        indexes.forEach(index -> cluster.machines.get(index).setField(field, 0));
        return indexes.stream()
                .map(index -> new Fault(index, startSeconds, timeline.getElapsedSeconds()))
                .toList();
    }

    /** Returns no fault, since the machines of a healthy fleet differ as much. */
    private static List<Fault> occupyProcessor(EmulatedMachine machine, Timeline timeline)
            throws IOException, InterruptedException {
        long seconds = Math.max(
                1,
                Duration.ofNanos(timeline.endNanos() - timeline.measuredNanos()).toSeconds());
        // Query threads run at nice 4.
        ProcessBuilder builder = new ProcessBuilder(
                "nice", "-n", "4", "timeout", Long.toString(seconds), "sh", "-c", "while :; do :; done");
        machine.configureProcess(builder);
        builder.start().waitFor();
        return List.of();
    }

    private static List<Fault> upgradeNodes(SliceCluster cluster, Timeline timeline)
            throws IOException, InterruptedException {
        for (NodeSpec service : cluster.listServices()) {
            cluster.launcher.stopNodes(List.of(service));
            cluster.startNodes(BenchmarkCluster.getOwnCommand(), List.of(service));
        }
        List<Fault> faults = new ArrayList<>();
        for (int index = 0; index < cluster.workers.size(); index++) {
            faults.add(restartWorker(
                    cluster,
                    index,
                    BenchmarkCluster.getOwnCommand(),
                    timeline,
                    worker -> cluster.launcher.stopNodes(List.of(worker))));
        }
        return faults;
    }

    private static Fault restartWorker(
            SliceCluster cluster, int workerIndex, Path nyalaCommand, Timeline timeline, Outage outage)
            throws IOException, InterruptedException {
        // A loss and an upgrade may choose the same worker.
        synchronized (cluster.machines.get(workerIndex)) {
            double startSeconds = timeline.getElapsedSeconds();
            NodeSpec worker = cluster.workers.get(workerIndex);
            outage.stopWorker(worker);
            cluster.startNodes(nyalaCommand, List.of(worker));
            System.out.printf(
                    "%s was down from second %.0f to %.0f%n",
                    worker.name(), startSeconds, timeline.getElapsedSeconds());
            return new Fault(workerIndex, startSeconds, timeline.getElapsedSeconds());
        }
    }
}
