package io.nyala.testing.simulation.metadata;

import io.nyala.testing.simulation.metadata.RecoveryRun.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Enumerates the outages of three machines, each with a catalog replica and a worker. Every schedule first commits two
 * rows after the disks were saved, with or without sync, and with or without the last machine.
 */
final class ThreeMachineSchedules {
    private static final List<String> NODES =
            List.of("catalog-0", "catalog-1", "catalog-2", "worker-0", "worker-1", "worker-2");
    private static final int MACHINE_COUNT = 3;

    /** Longer than the comparison of the logs, an election and the wait for late reports together. */
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(5);

    /** What happens to one node. The last two are missing during the first recovery, and return afterwards. */
    private enum Outage {
        NONE(Disk.INTACT),
        RESTART(Disk.INTACT),
        OLD_DISK(Disk.OLD),
        EMPTY_DISK(Disk.EMPTY),
        ISOLATION(Disk.INTACT),
        LATE_RESTART(Disk.INTACT);

        final Disk disk;

        Outage(Disk disk) {
            this.disk = disk;
        }
    }

    private ThreeMachineSchedules() {}

    /** Every combination of the six nodes' outages within the fault budget. */
    static List<Consumer<RecoveryRun>> listOutageSchedules() {
        return addCommits(listTuples(List.of(Outage.values()), NODES.size())
                .map(ThreeMachineSchedules::assignToNodes)
                .filter(outages -> isWithinBudget(outages.entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, outage -> outage.getValue().disk))))
                .map(outages -> run -> applyOutages(run, outages)));
    }

    /** A power loss, then each of listDiskFaults, and then the six nodes start one by one in every order. */
    static List<Consumer<RecoveryRun>> listRestartOrderSchedules() {
        return addCommits(listDiskFaults()
                .flatMap(disks -> listPermutations(NODES).map(order -> run -> restartInOrder(run, disks, order))));
    }

    /** Commits two rows that the saved disks lack. The last machine, if it lags, is cut off until the outage. */
    static void commitRows(RecoveryRun run, boolean lastMachineLags, boolean sync) {
        run.trace.add(sync ? "sync commits" : "commits without sync");
        if (lastMachineLags) {
            run.isolateNodes(List.of("catalog-2", "worker-2"));
        }
        for (int index = 0; index < 2; index++) {
            if (!run.waitFor(run.workload.startAppend("worker-0", sync))) {
                throw new AssertionError("a commit failed although two machines were running");
            }
        }
    }

    private static List<Consumer<RecoveryRun>> addCommits(Stream<Consumer<RecoveryRun>> outages) {
        return outages.flatMap(outage -> listTuples(List.of(true, false), 2)
                        .<Consumer<RecoveryRun>>map(options -> run -> {
                            commitRows(run, options.getFirst(), options.getLast());
                            outage.accept(run);
                        }))
                .toList();
    }

    /** No fault, a restore of the catalog with and without an old worker disk, or each kind of disk on one machine. */
    private static Stream<Map<String, Disk>> listDiskFaults() {
        Map<String, Disk> restore =
                Map.of("catalog-0", Disk.BACKUP, "catalog-1", Disk.BACKUP, "catalog-2", Disk.BACKUP);
        Map<String, Disk> restoreWithOldWorker = new TreeMap<>(restore);
        restoreWithOldWorker.put("worker-0", Disk.OLD);
        return Stream.concat(
                Stream.of(Map.of(), restore, restoreWithOldWorker),
                Stream.of(Disk.OLD, Disk.EMPTY, Disk.FOREIGN, Disk.FOREIGN_WITHOUT_ID)
                        .flatMap(disk -> IntStream.range(0, MACHINE_COUNT)
                                .mapToObj(machine -> Map.of("catalog-" + machine, disk, "worker-" + machine, disk))));
    }

    private static void applyOutages(RecoveryRun run, Map<String, Outage> outages) {
        run.killNodes(selectNodes(outages, Outage.RESTART, Outage.OLD_DISK, Outage.EMPTY_DISK, Outage.LATE_RESTART));
        outages.forEach((name, outage) -> run.replaceDisk(name, outage.disk));
        run.healNetwork();
        run.isolateNodes(selectNodes(outages, Outage.ISOLATION));
        run.startNodes(selectNodes(outages, Outage.RESTART, Outage.OLD_DISK, Outage.EMPTY_DISK));
        run.runClients(RECOVERY_TIME);
    }

    private static void restartInOrder(RecoveryRun run, Map<String, Disk> disks, List<String> order) {
        run.killNodes(NODES);
        run.healNetwork();
        new TreeMap<>(disks).forEach(run::replaceDisk);
        for (String name : order) {
            run.startNodes(List.of(name));
            run.runClients(RECOVERY_TIME);
        }
    }

    private static boolean isWithinBudget(Map<String, Disk> disks) {
        return RecoveryRun.isWithinBudget(disks, MACHINE_COUNT, MACHINE_COUNT);
    }

    private static List<String> selectNodes(Map<String, Outage> outages, Outage... selected) {
        return NODES.stream()
                .filter(name -> List.of(selected).contains(outages.get(name)))
                .toList();
    }

    private static <T> Map<String, T> assignToNodes(List<T> values) {
        Map<String, T> valuesByNode = new TreeMap<>();
        values.forEach(value -> valuesByNode.put(NODES.get(valuesByNode.size()), value));
        return valuesByNode;
    }

    private static <T> Stream<List<T>> listTuples(List<T> values, int length) {
        return length == 0
                ? Stream.of(List.of())
                : listTuples(values, length - 1)
                        .flatMap(tuple -> values.stream().map(value -> append(tuple, value)));
    }

    private static Stream<List<String>> listPermutations(List<String> names) {
        return names.isEmpty()
                ? Stream.of(List.of())
                : names.stream()
                        .flatMap(last -> listPermutations(names.stream()
                                        .filter(name -> !name.equals(last))
                                        .toList())
                                .map(order -> append(order, last)));
    }

    private static <T> List<T> append(List<T> values, T value) {
        List<T> result = new ArrayList<>(values);
        result.add(value);
        return result;
    }
}
