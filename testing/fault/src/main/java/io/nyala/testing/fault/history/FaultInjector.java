package io.nyala.testing.fault.history;

import io.nyala.cli.NyalaCommand;
import io.nyala.common.NyalaException;
import io.nyala.testing.fault.history.FaultSchedule.PlannedFault;
import io.nyala.testing.fault.network.ProxiedCluster;
import io.nyala.testing.harness.Await;
import io.nyala.testing.harness.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Applies and undoes the faults of a round, and records them. */
final class FaultInjector {
    /** Workers learn of a peer's return from the health service, or from a probe within this time. */
    private static final Duration RECOVERY_MARGIN = Duration.ofSeconds(1);

    private static final long DISK_POLL_MILLIS = 100;
    private static final Duration REMOVAL_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration REMOVAL_RETRY_DELAY = Duration.ofMillis(500);

    private record AppliedFault(PlannedFault plan, long startMillis) {}

    private record DiskLoss(
            String workerName, long startMillis, Set<String> fileNames, Map<String, Long> endMillisByFile) {}

    private final ProxiedCluster cluster;
    private final LocalCluster nodes;
    private final HistoryFile history;
    private final Disks disks;

    /** The workers that no round has removed. Changes only between rounds. */
    private final List<String> workerNames;

    private final Queue<AppliedFault> appliedFaults = new ConcurrentLinkedQueue<>();
    private final Queue<DiskLoss> diskLosses = new ConcurrentLinkedQueue<>();

    /** Copies every disk, as its first old disk. Must run before the clients start. */
    FaultInjector(ProxiedCluster cluster, HistoryFile history) {
        this.cluster = cluster;
        this.nodes = cluster.nodes();
        this.history = history;
        this.disks = new Disks(nodes);

        this.workerNames = new ArrayList<>(nodes.getWorkerNames());
        for (List<String> names : List.of(nodes.getWorkerNames(), nodes.getCatalogNames())) {
            for (String name : names) {
                nodes.freezeNodes(name);
                disks.saveCopy(name);
                nodes.resumeNodes(name);
            }
        }
    }

    List<String> getWorkerNames() {
        return List.copyOf(workerNames);
    }

    /** Returns true once all nodes serve, see each other and have their replicas again, or false if the cluster did not recover. */
    boolean runRound(List<PlannedFault> faults) throws InterruptedException {
        List<Callable<Boolean>> tasks = new ArrayList<>();
        faults.forEach(fault -> tasks.add(() -> applyFault(fault)));
        long endMillis = -1;
        long restorationEndMillis = Long.MAX_VALUE;
        List<String> removedNames = faults.stream()
                .filter(fault -> fault.kind() == FaultKind.REMOVAL)
                .map(fault -> fault.nodes().getFirst())
                .toList();
        workerNames.removeAll(removedNames);
        try (ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor()) {
            poller.scheduleWithFixedDelay(this::recordRestoredFiles, 0, DISK_POLL_MILLIS, TimeUnit.MILLISECONDS);
            runConcurrently(tasks);
            reportExitedNodes(faults);

            removedNames.forEach(name -> Await.waitUntil(
                    name + " exits after its removal",
                    () -> nodes.findProcess(name).isEmpty()));
            nodes.startAllNodes();
            Thread.sleep(RECOVERY_MARGIN);
            endMillis = history.getElapsedMillis();
            Await.waitUntil(
                    "every worker has restored its replicas",
                    () -> workerNames.stream().allMatch(this::hasAllReplicas));
            recordRestoredFiles();
            restorationEndMillis = history.getElapsedMillis();
            awaitCatchUp();
            return true;
        } catch (ExecutionException | NyalaException | AssertionError e) {
            history.appendEvent(new Event.Incident("P6", "no recovery from " + faults + ": " + e.getMessage()));
            return false;
        } finally {
            for (AppliedFault fault : appliedFaults) {
                history.appendEvent(new Event.Fault(
                        fault.plan.kind(),
                        fault.plan.role(),
                        fault.plan.nodes(),
                        fault.startMillis,
                        endMillis < 0 ? history.getElapsedMillis() : endMillis));
            }
            appliedFaults.clear();
            for (DiskLoss loss : diskLosses) {
                for (String name : loss.fileNames) {
                    loss.endMillisByFile.merge(name, restorationEndMillis, Math::min);
                }
                history.appendEvent(new Event.Restoration(loss.workerName, loss.startMillis, loss.endMillisByFile));
            }
            diskLosses.clear();
        }
    }

    private void recordRestoredFiles() {
        for (DiskLoss loss : diskLosses) {
            Set<String> restoredNames;
            try {
                restoredNames = disks.listDataFiles(loss.workerName);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            restoredNames.retainAll(loss.fileNames);
            restoredNames.forEach(name -> loss.endMillisByFile.putIfAbsent(name, history.getElapsedMillis()));
        }
    }

    private boolean hasAllReplicas(String workerName) {
        return nodes.readMetric(workerName, "nyala_damaged_replicas") == 0;
    }

    /** A node counts against the fault budget until it has caught up. */
    private void awaitCatchUp() {
        List<String> names = Stream.concat(workerNames.stream(), nodes.getCatalogNames().stream())
                .toList();
        AtomicLong highestVersion = new AtomicLong();
        Await.waitUntil("every node reports its metadata version", () -> {
            names.forEach(name -> highestVersion.accumulateAndGet(readVersion(name), Math::max));
            return true;
        });
        for (String name : names) {
            Await.waitUntil(
                    name + " has metadata version " + highestVersion, () -> readVersion(name) >= highestVersion.get());
        }
    }

    private long readVersion(String name) {
        return (long) nodes.readMetric(name, "nyala_metadata_version");
    }

    private boolean applyFault(PlannedFault fault) throws IOException, InterruptedException, ExecutionException {
        Thread.sleep(fault.delay());
        String target = fault.nodes().getFirst();
        appliedFaults.add(new AppliedFault(fault, history.getElapsedMillis()));
        switch (fault.kind()) {
            case KILL, RESTART, OUTAGE -> nodes.killNodes(fault.nodes().toArray(String[]::new));
            case OLD_DISK, EMPTY_DISK -> {
                nodes.killNodes(target);
                long lossMillis = history.getElapsedMillis();
                Set<String> lostNames = disks.replaceDisk(target, fault.kind(), workerNames);
                if (!lostNames.isEmpty()) {
                    diskLosses.add(new DiskLoss(target, lossMillis, lostNames, new ConcurrentHashMap<>()));
                }
            }
            case FOREIGN_DISK -> {
                nodes.killNodes(target);
                disks.insertForeignDisk(target);
                nodes.startNodes(target);
            }
            case FREEZE -> nodes.freezeNodes(target);
            case FULL_DISK -> disks.fillDisk(target);
            case PARTITION, ONE_WAY_PARTITION -> cluster.proxy().blockLinks(fault.links());
            case REMOVAL -> removeWorker(target);
        }
        Thread.sleep(fault.duration());
        switch (fault.kind()) {
            case KILL, RESTART, OUTAGE, OLD_DISK, EMPTY_DISK -> restartNodes(fault);
            case FOREIGN_DISK -> {
                nodes.killNodes(target);
                disks.restoreOwnDisk(target);
                restartNodes(fault);
            }
            case FREEZE -> nodes.resumeNodes(target);
            case FULL_DISK -> disks.releaseSpace(target);
            case PARTITION, ONE_WAY_PARTITION -> cluster.proxy().unblockLinks(fault.links());
            case REMOVAL -> {}
        }
        return true;
    }

    /** A node may wait for a later one, so each start has its own thread. The end of the round starts removed workers. */
    private void restartNodes(PlannedFault fault) throws InterruptedException, ExecutionException {
        List<Callable<Boolean>> tasks = new ArrayList<>();
        for (String name : fault.nodes()) {
            Duration delay = fault.restartGap().multipliedBy(tasks.size());
            if (workerNames.contains(name) || !nodes.getWorkerNames().contains(name)) {
                tasks.add(() -> {
                    Thread.sleep(delay);
                    nodes.startNodes(name);
                    return true;
                });
            }
        }
        runConcurrently(tasks);
    }

    private void removeWorker(String name) {
        List<String> coordinatorNames = new ArrayList<>(workerNames);
        Await.waitUntil("nyala node remove has removed " + name, REMOVAL_TIMEOUT, () -> {
            Collections.rotate(coordinatorNames, 1);
            String url = nodes.getSqlUrl(nodes.getWorkerNames().indexOf(coordinatorNames.getFirst()));
            Thread.sleep(REMOVAL_RETRY_DELAY);
            return NyalaCommand.createCommandLine().execute("node", "remove", "--url", url, name) == 0;
        });
    }

    private static void runConcurrently(List<Callable<Boolean>> tasks) throws InterruptedException, ExecutionException {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<Boolean> future : executor.invokeAll(tasks)) {
                future.get();
            }
        }
    }

    private void reportExitedNodes(List<PlannedFault> faults) {
        for (List<String> names : List.of(workerNames, nodes.getCatalogNames(), List.of(LocalCluster.HEALTH))) {
            names.stream()
                    .filter(name -> nodes.findProcess(name).isEmpty())
                    .forEach(name -> history.appendEvent(new Event.Incident("P6", name + " exited during " + faults)));
        }
    }
}
