package io.nyala.testing.simulation.metadata;

import io.nyala.testing.simulation.metadata.RecoveryRun.Disk;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random faults that overlap each other and running commits, within the fault budget. */
final class SeededSchedule {
    private static final int STEP_COUNT = 24;
    private static final List<Duration> STEP_LENGTHS =
            List.of(Duration.ofMillis(10), Duration.ofMillis(300), Duration.ofSeconds(3), Duration.ofSeconds(8));
    private static final List<Disk> REPLACEMENTS =
            List.of(Disk.OLD, Disk.OLD, Disk.OLD, Disk.EMPTY, Disk.EMPTY, Disk.FOREIGN, Disk.FOREIGN_WITHOUT_ID);
    private static final int REQUESTS_PER_STEP = 4;

    private final RecoveryRun run;
    private final RandomGenerator random;

    private SeededSchedule(RecoveryRun run) {
        this.run = run;
        this.random = run.simulator.getRandom();
    }

    static void applySchedule(RecoveryRun run) {
        SeededSchedule schedule = new SeededSchedule(run);
        run.cluster.network.setConditions(
                Duration.ofMillis(schedule.random.nextInt(1, 10)), schedule.random.nextInt(2) * 0.01);
        for (int step = 0; step < STEP_COUNT && run.workload.violations.isEmpty(); step++) {
            schedule.injectFault();
            Duration length = run.simulator.chooseElement(STEP_LENGTHS);
            for (int index = 0; index < REQUESTS_PER_STEP; index++) {
                schedule.startRequests();
                run.simulator.runFor(run.simulator.chooseDuration(length.dividedBy(2)));
            }
            schedule.startRequests();
            run.simulator.runFor(run.simulator.chooseDuration(Duration.ofMillis(30)));
        }
        run.cluster.network.setConditions(Duration.ofMillis(2), 0);
    }

    private void startRequests() {
        List<String> names = run.listRunningWorkers();
        if (names.isEmpty()) {
            return;
        }
        run.workload.startRead(run.simulator.chooseElement(names));
        String name = run.simulator.chooseElement(names);
        switch (random.nextInt(8)) {
            case 0, 1, 2 -> run.workload.startAppend(name, true);
            case 3, 4 -> run.workload.startAppend(name, false);
            case 5 -> run.workload.startCompaction(name);
            case 6 -> run.workload.startAbortedWrite(name);
            default -> {}
        }
    }

    private void injectFault() {
        switch (random.nextInt(20)) {
            case 0, 1, 2 -> run.killNodes(chooseNodes(4));
            case 3 -> run.killNodes(run.nodeNames);
            case 4, 5, 6 ->
                replaceDisks(
                        List.of(run.simulator.chooseElement(run.nodeNames)), run.simulator.chooseElement(REPLACEMENTS));
            case 7 -> replaceDisks(run.cluster.catalog.names, random.nextBoolean() ? Disk.BACKUP : Disk.EMPTY);
            case 8, 9, 10 -> run.startNodes(chooseNodes(2));
            case 11, 12 -> {
                run.healNetwork();
                run.resumeNodes(run.nodeNames);
                run.startNodes(run.nodeNames);
            }
            case 13, 14 -> run.isolateNodes(chooseNodes(3));
            case 15 -> {
                List<String> senders = chooseNodes(2);
                List<String> receivers = chooseNodes(2);
                run.addPartition(
                        senders + " to " + receivers,
                        (sender, receiver) -> senders.contains(sender) && receivers.contains(receiver));
            }
            case 16 -> run.healNetwork();
            case 17 -> run.pauseNodes(chooseNodes(4));
            case 18 -> removeWorker();
            default -> run.saveDisks();
        }
    }

    private void replaceDisks(List<String> names, Disk disk) {
        if (run.mayReplaceDisks(names, disk)) {
            run.killNodes(names);
            names.forEach(name -> run.replaceDisk(name, disk));
            run.startNodes(names.stream().filter(_ -> random.nextInt(4) > 0).toList());
        }
    }

    /** Removes one worker, whether or not it runs. Removing a whole read quorum is an operator's override. */
    private void removeWorker() {
        String name = run.simulator.chooseElement(run.cluster.getWorkerNames());
        List<String> coordinatorNames = run.listRunningWorkers();
        if (run.cluster.getWorkerNames().size() > 3
                && run.workload.removedNames.isEmpty()
                && !coordinatorNames.isEmpty()
                && run.mayReplaceDisks(List.of(name), Disk.EMPTY)) {
            run.removeWorker(name, run.simulator.chooseElement(coordinatorNames));
        }
    }

    /** Chooses each node with a probability of 1 in odds. */
    private List<String> chooseNodes(int odds) {
        return run.nodeNames.stream().filter(_ -> random.nextInt(odds) == 0).toList();
    }
}
