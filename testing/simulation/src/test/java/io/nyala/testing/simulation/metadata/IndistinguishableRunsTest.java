package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.testing.simulation.metadata.RecoveryRun.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/**
 * Pairs of runs in which some nodes start from equal states and receive the same messages, so that they must act alike. One run of
 * each pair must serve, and the other is a known issue. A pair that differs has evidence with which the issue can be fixed.
 */
class IndistinguishableRunsTest {
    private static final List<String> SILENT_NAMES = SingleWitnessSimulationTest.LATER_NAMES;
    private static final List<String> IMAGED_NAMES = List.of("catalog-0", "worker-0");
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(10);

    /** @param messages the sender and type of each message from a node that is not silent, sorted */
    private record Observation(long initialVersion, List<String> messages, int rowCount) {}

    /** This is catalog-32. */
    @Test
    void catalogSideCannotTellWitnessesThatReadACommitFromFrozenOnes() {
        Observation frozen = observeCommitWithSilentWitnesses(false);
        assertThat(frozen.rowCount()).isEqualTo(1);
        assertThat(observeCommitWithSilentWitnesses(true)).isEqualTo(frozen);
    }

    /** This is catalog-33. */
    @Test
    void onlyReplicaAndWitnessCannotTellAnImageFromARestart() {
        Observation restart = observeStartOfOneMachine(false);
        assertThat(restart.rowCount()).isEqualTo(2);
        assertThat(observeStartOfOneMachine(true)).isEqualTo(restart);
    }

    /** This is catalog-1481. */
    @Test
    void twoOfFiveWitnessesCannotTellAnOutageFromAPartitionWithAnAcknowledgedCommit() {
        Observation outage = observeMinorityOfWitnesses(false);

        assertThat(outage.rowCount()).isEqualTo(1);
        assertThat(observeMinorityOfWitnesses(true)).isEqualTo(outage);
    }

    /** This is catalog-1482. */
    @Test
    void isolatedWitnessesCannotTellThatTheyWereDeclaredPoweredOff() {
        Observation outage = observeIsolatedWitnesses(false);

        assertThat(outage.rowCount()).isEqualTo(1);
        assertThat(observeIsolatedWitnesses(true)).isEqualTo(outage);
    }

    private static Observation observeMinorityOfWitnesses(boolean hasCommit) {
        try (RecoveryRun run = createRun(5)) {
            List<String> silentNames = List.of("catalog-0", "worker-2", "worker-3", "worker-4");
            run.isolateNodes(silentNames);
            if (hasCommit) {
                CompletableFuture<?> append = run.workload.startAppend("worker-2", true);
                run.simulator.runFor(OBSERVATION_TIME);
                assertThat(append).isCompleted();
            } else {
                run.pauseNodes(silentNames);
                run.simulator.runFor(OBSERVATION_TIME);
            }
            return observeRead(run, silentNames, true);
        }
    }

    private static Observation observeIsolatedWitnesses(boolean isDeclared) {
        try (RecoveryRun run = createRun(3)) {
            List<String> witnessNames = List.of("worker-0", "worker-1");
            List<String> silentNames = List.of("catalog-0", "worker-2", "health");
            run.isolateNodes(witnessNames);
            if (!isDeclared) {
                run.pauseNodes(silentNames);
            }
            run.simulator.runFor(OBSERVATION_TIME);
            run.declarePoweredOff(isDeclared ? witnessNames : List.of());
            CompletableFuture<?> append = run.workload.startAppend("worker-2", true);
            run.simulator.runFor(OBSERVATION_TIME);
            assertThat(append.state() == Future.State.SUCCESS).isEqualTo(isDeclared);
            return observeRead(run, silentNames, false);
        }
    }

    private static Observation observeCommitWithSilentWitnesses(boolean witnessesRead) {
        try (RecoveryRun run = createRun(3)) {
            long writeId = run.beginWrite("worker-0");
            run.addPartition(
                    "from " + SILENT_NAMES,
                    (sender, receiver) -> SILENT_NAMES.contains(sender) && !SILENT_NAMES.contains(receiver));
            run.workload.commitRow(run.cluster.getService("worker-0"), writeId, true);
            run.simulator.runFor(Duration.ofMillis(100));
            run.isolateNodes(SILENT_NAMES);
            if (!witnessesRead) {
                run.pauseNodes(SILENT_NAMES);
                return observeRead(run, SILENT_NAMES, false);
            }
            CompletableFuture<MetadataSnapshot> read = run.workload.startRead(SILENT_NAMES.getFirst());
            Observation observation = observeRead(run, SILENT_NAMES, false);
            assertThat(RecoveryWorkload.listRows(read.resultNow())).hasSize(2);
            return observation;
        }
    }

    private static Observation observeStartOfOneMachine(boolean hasGrown) {
        try (RecoveryRun run = createRun(3)) {
            SingleWitnessSimulationTest.reduceToOneWitness(run);
            run.saveDisks();
            if (hasGrown) {
                run.startNodes(SILENT_NAMES);
            }
            run.simulator.runFor(OBSERVATION_TIME);
            CompletableFuture<?> append = hasGrown
                    ? run.workload.startAppend(SILENT_NAMES.getFirst(), true)
                    : CompletableFuture.completedFuture(null);
            run.simulator.runFor(OBSERVATION_TIME);
            assertThat(append).isCompleted();

            run.killNodes(run.nodeNames);
            IMAGED_NAMES.forEach(name -> run.replaceDisk(name, Disk.OLD));
            run.cluster.membership.replaceDisk("worker-0", List.of());
            run.cluster.membership.startHealthService();
            run.startNodes(IMAGED_NAMES);
            return observeRead(run, SILENT_NAMES, false);
        }
    }

    /** Delays are constant, because the silent nodes would otherwise change them through the shared random generator. */
    private static RecoveryRun createRun(int workerCount) {
        RecoveryRun run = new RecoveryRun(1, 1, workerCount, FenceRule.ALL);
        run.cluster.network.setConditions(Duration.ofNanos(1), 0);
        return run;
    }

    private static Observation observeRead(RecoveryRun run, List<String> silentNames, boolean allowsStaleRead) {
        long initialVersion = run.cluster.getService("worker-0").getSnapshot().getVersion();
        List<String> messages = new ArrayList<>();
        run.cluster.network.setMessageDelays((messageType, connection) -> {
            if (!silentNames.contains(connection.getPeer().name())) {
                messages.add(connection.getPeer().name() + " " + messageType);
            }
            return Duration.ZERO;
        });
        run.simulator.runFor(OBSERVATION_TIME);
        CompletableFuture<MetadataSnapshot> read =
                run.cluster.getService("worker-0").getFencedSnapshot(0, allowsStaleRead);
        run.simulator.runFor(OBSERVATION_TIME);
        assertThat(messages).isNotEmpty();
        return new Observation(
                initialVersion,
                messages.stream().sorted().toList(),
                RecoveryWorkload.listRows(read.resultNow()).size());
    }
}
