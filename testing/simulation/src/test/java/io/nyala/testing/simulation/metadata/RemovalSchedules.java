package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.epoch.WitnessSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Schedules in which an operator removes witnesses that the catalog cannot reach. */
final class RemovalSchedules {
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(15);

    enum Order {
        SEQUENTIAL,
        CONCURRENT,
        /** Each witness is isolated, removed and, if possible, replaced before the next one is isolated. */
        WITH_REPLACEMENT,
        /** The others are isolated as soon as the catalog has logged the replacement of the first. */
        DURING_REPLACEMENT
    }

    private RemovalSchedules() {}

    /** The removed witnesses keep running behind a partition, and serve reads for as long as they can. */
    static void removeIsolatedWitnesses(RecoveryRun run, int removedCount, Order order) {
        List<String> witnessNames = new ArrayList<>(getWitnesses(run).names());
        Collections.shuffle(witnessNames, run.simulator.getRandom());
        List<String> removedNames = witnessNames.subList(0, removedCount);
        String coordinatorName = run.cluster.getWorkerNames().stream()
                .filter(name -> !removedNames.contains(name))
                .findFirst()
                .orElseThrow();
        Set<String> isolatedNames = new HashSet<>();
        run.addPartition(
                removedNames.toString(),
                (sender, receiver) -> isolatedNames.contains(sender) != isolatedNames.contains(receiver));
        if (order == Order.DURING_REPLACEMENT && witnessNames.size() > 3) {
            isolatedNames.add(removedNames.getFirst());
            run.simulator.runUntil(
                    "the witnesses change",
                    RECOVERY_TIME,
                    () -> !getWitnesses(run).names().contains(removedNames.getFirst()));
        }
        for (String name : removedNames) {
            isolatedNames.addAll(order == Order.WITH_REPLACEMENT ? List.of(name) : removedNames);
            CompletableFuture<?> removal = run.removeWorker(name, coordinatorName);
            if (order != Order.CONCURRENT) {
                run.waitFor(removal);
            }
            if (order == Order.WITH_REPLACEMENT) {
                run.runClients(RECOVERY_TIME);
            }
        }
        run.simulator.runFor(RECOVERY_TIME);
        boolean isAcknowledged = run.waitFor(run.workload.startAppend(coordinatorName, true));
        run.runClients(RECOVERY_TIME);
        if (removedCount < WitnessSet.getReadQuorum(witnessNames)) {
            assertThat(isAcknowledged)
                    .as("a write after the removal of a minority")
                    .isTrue();
        } else if (!isAcknowledged && run.simulator.getRandom().nextBoolean()) {
            run.killNodes(removedNames);
            run.declarePoweredOff(removedNames);
            int workerCount = run.cluster.getWorkerNames().size();
            boolean lacksQuorum = workerCount > 3 && workerCount - removedCount < 3;
            if (lacksQuorum && order != Order.WITH_REPLACEMENT && order != Order.DURING_REPLACEMENT) {
                assertThat(run.waitFor(run.workload.startAppend(coordinatorName, true)))
                        .as("a write after a refused --powered-off")
                        .isFalse();
            }
            if (lacksQuorum) {
                run.runClients(RECOVERY_TIME);
                removedNames.forEach(name -> run.replaceDisk(name, RecoveryRun.Disk.EMPTY));
                run.healNetwork();
                run.startNodes(removedNames);
            }
            assertThat(run.waitFor(run.workload.startAppend(coordinatorName, true)))
                    .as("a write after --powered-off")
                    .isTrue();
        }
    }

    /** The operator mistakes the frozen witnesses for powered off. They resume behind a partition. */
    static void removeFrozenWitnesses(RecoveryRun run, int removedCount) {
        List<String> readQuorumNames = selectReadQuorum(run);
        run.pauseNodes(readQuorumNames);
        run.isolateNodes(readQuorumNames);
        readQuorumNames.stream()
                .limit(removedCount)
                .forEach(name -> assertThat(run.waitFor(run.removeWorker(name, "worker-0")))
                        .isTrue());
        assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isFalse();
        run.declarePoweredOff(readQuorumNames);
        assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isTrue();
        run.resumeNodes(readQuorumNames);
        run.runClients(RECOVERY_TIME);
    }

    /** Neither a declaration before the outage nor a partial one has an effect. */
    static void restartPoweredOffWitnesses(RecoveryRun run) {
        List<String> readQuorumNames = selectReadQuorum(run);
        run.declarePoweredOff(readQuorumNames);
        run.simulator.runFor(Duration.ofMillis(100));
        run.isolateNodes(readQuorumNames);
        assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isFalse();
        run.declarePoweredOff(readQuorumNames.subList(0, 2));
        assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isFalse();
        run.killNodes(readQuorumNames);
        run.declarePoweredOff(readQuorumNames);
        assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isTrue();
        run.startNodes(readQuorumNames);
        run.runClients(RECOVERY_TIME);
    }

    /** Two witnesses miss their replacement. A third knows it, but misses a later commit, and then joins them. */
    static void isolateFormerWitnesses(RecoveryRun run) {
        List<String> formerNames = run.getWitnessNames().subList(0, 3);
        run.isolateNodes(formerNames.subList(0, 2));
        run.simulator.runFor(RECOVERY_TIME);
        run.isolateNodes(formerNames.subList(2, 3));
        assertThat(run.waitFor(run.workload.startAppend(
                        run.listOtherWorkers(formerNames).getFirst(), true)))
                .isTrue();
        run.simulator.runFor(RECOVERY_TIME);
        run.regroupNodes(formerNames);
        run.waitFor(run.workload.startRead(formerNames.getFirst()));
    }

    /** The dead witness must not stay in a set of two, of which it would be a read quorum. */
    static void removeRunningAndDeadWitness(RecoveryRun run) {
        run.killNodes(List.of("worker-2"));
        run.simulator.runFor(RECOVERY_TIME);
        assertThat(run.waitFor(run.removeWorker("worker-1", "worker-0"))).isTrue();
        run.simulator.runFor(RECOVERY_TIME);
        assertThat(run.cluster.getService("worker-1").isRetired()).isTrue();
        assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isTrue();
    }

    /** Returns three of five witnesses, without worker-0. */
    private static List<String> selectReadQuorum(RecoveryRun run) {
        return run.getWitnessNames().subList(2, 5);
    }

    private static WitnessSet getWitnesses(RecoveryRun run) {
        return run.cluster.catalog.findLeader().orElseThrow().store.getState().getWitnesses();
    }
}
