package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.access.Role;
import io.nyala.metadata.state.MetadataState;
import io.nyala.testing.simulation.metadata.RecoveryRun.Disk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery from the witnesses loses an epoch that none of them had, and another disk later returns with it. */
class LostEpochSimulationTest {
    static final Duration RECOVERY_TIME = Duration.ofSeconds(15);
    private static final String REMOVED_NAME = "absent";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void workerWithARemovalOfALostEpochCatchesUp(boolean isRestarted) {
        RecoveryRun.assertNoViolation(3, 6, run -> {
            String holderName = removeWorkerWithoutWitnesses(run);
            loseCatalogDisks(run, holderName);
            if (isRestarted) {
                run.cluster.getDisk(holderName).syncLog();
                run.killNodes(List.of(holderName));
                run.startNodes(List.of(holderName));
            }
            assertWorkerCatchesUp(run, holderName);
        });
    }

    @Test
    void catalogDisksWithARemovalOfALostEpochCatchUp() {
        RecoveryRun.assertNoViolation(3, 6, run -> {
            String holderName = removeWorkerWithoutWitnesses(run);
            run.saveDisks();
            loseCatalogDisks(run, holderName);
            restoreCatalogDisks(run);
            assertWorkerCatchesUp(run, holderName);
        });
    }

    @Test
    void removalSurvivesTheCatalogOnceTheWitnessesHaveIt() {
        RecoveryRun.assertNoViolation(3, 6, run -> {
            String holderName = removeWorkerWithoutWitnesses(run);
            run.healNetwork();
            run.resumeNodes(run.nodeNames);
            run.simulator.runFor(RECOVERY_TIME);
            loseCatalogDisks(run, holderName);
            assertThat(getLeaderState(run).getWorkerLifecycle(REMOVED_NAME)).isEqualTo(WorkerLifecycle.REMOVED);
        });
    }

    @Test
    void workerWithASupersededCommitBeforeALostEpochArchivesIt() {
        RecoveryRun.assertNoViolation(3, 6, run -> {
            String holderName = commitAndChangeLeaderWithoutWitnesses(run);
            loseCatalogDisks(run, holderName);
            assertWorkerCatchesUp(run, holderName);
            assertThat(run.cluster.getDisk(holderName).archivedStates).hasSize(1);
        });
    }

    /** A query gives the witnesses the commit and the lost epoch after they have answered the recovery without them. */
    @Test
    void commitBeforeALostEpochBecomesStableDuringARecovery() {
        RecoveryRun.assertNoViolation(3, 6, run -> {
            String holderName = commitAndChangeLeaderWithoutWitnesses(run);
            long epoch = run.cluster.getService(holderName).getSnapshot().getEpoch();
            eraseCatalogDisks(run, holderName);
            while (run.cluster.catalog.names.stream()
                    .allMatch(name -> run.cluster
                                    .catalog
                                    .getReplica(name)
                                    .store
                                    .getState()
                                    .getEpoch()
                            < epoch)) {
                run.simulator.runFor(Duration.ofNanos(50_000));
            }
            run.regroupNodes(run.cluster.catalog.names);
            run.simulator.runFor(RECOVERY_TIME);
            assertThat(run.waitFor(run.workload.startRead(holderName))).isTrue();
            assertThat(run.workload.observedRows).hasSize(2);
            assertWorkerCatchesUp(run, holderName);
        });
    }

    /** The new leader has later commits, so it cannot adopt the superseded one, and it needs that witness for a majority. */
    @Test
    void witnessWithASupersededCommitConfirmsTheEpochOfALaterLeader() {
        RecoveryRun.assertNoViolation(3, 3, run -> {
            long writeId = run.beginWrite("worker-0");
            run.isolateNodes(List.of("worker-1", "worker-2"));
            run.workload.commitRow(run.cluster.getService("worker-0"), writeId, true);
            run.simulator.runFor(Duration.ofSeconds(1));
            run.killNodes(List.of("worker-0"));
            eraseCatalogDisks(run, "worker-0");
            run.simulator.runFor(RECOVERY_TIME);
            assertThat(run.waitFor(run.workload.startAppend("worker-1", true))).isTrue();
            run.killNodes(
                    List.of("worker-2", run.cluster.catalog.findLeaderName().orElseThrow()));
            run.simulator.runFor(RECOVERY_TIME);
            run.startNodes(List.of("worker-0"));
            assertWorkerCatchesUp(run, "worker-0");
        });
    }

    /** The catalog loses a commit, and gets it back from old disks just after a worker has applied one of the epoch in between. */
    @Test
    void workerWithAnUnacknowledgedCommitOfALostEpochCatchesUp() {
        RecoveryRun.assertNoViolation(3, 6, run -> {
            String holderName = run.listOtherWorkers(run.getWitnessNames()).getFirst();
            run.addPartition(
                    "catalog to workers",
                    (sender, receiver) -> sender.startsWith("catalog") && receiver.startsWith("worker"));
            startSchemaCreation(run, holderName, "first");
            run.saveDisks();
            eraseCatalogDisks(run, holderName);
            run.healNetwork();
            run.simulator.runFor(RECOVERY_TIME);
            run.isolateNodes(run.getWitnessNames());
            startSchemaCreation(run, holderName, "second");
            run.killNodes(run.cluster.catalog.names);
            run.simulator.runFor(RECOVERY_TIME);
            run.regroupNodes(List.of(holderName));
            restoreCatalogDisks(run);
            run.runClients(RECOVERY_TIME);
            run.simulator.runFor(Duration.ofSeconds(1));
            assertWorkerCatchesUp(run, holderName);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catalogDisksWithAnUnacknowledgedCommitBeforeALostEpochCatchUp(boolean areWitnessesRestarted) {
        RecoveryRun.assertNoViolation(3, 6, run -> {
            String holderName = commitAndChangeLeaderWithoutWitnesses(run);
            run.saveDisks();
            loseCatalogDisks(run, holderName);
            List<String> restartedNames = areWitnessesRestarted ? run.getWitnessNames() : List.of();
            run.killNodes(restartedNames);
            restoreCatalogDisks(run);
            run.startNodes(restartedNames);
            assertWorkerCatchesUp(run, run.listOtherWorkers(List.of(holderName)).getFirst());
        });
    }

    static void startSchemaCreation(RecoveryRun run, String workerName, String schemaName) {
        Change change = new Change.CreateSchema(RecoveryWorkload.TABLE_ID + 1, schemaName, Role.ADMINISTRATOR_ID);
        run.cluster.getService(workerName).submitCommit(List.of(change), List.of(), true, MetadataService.TIMEOUT);
        run.simulator.runFor(Duration.ofSeconds(1));
    }

    /** The leader adopts the worker's commit, and must not return to the witnesses' state that has superseded it. */
    @Test
    void leaderAdoptsASupersededCommitOfAWorkerOnlyOnce() {
        RecoveryRun.assertNoViolation(3, 6, run -> {
            String holderName = run.listOtherWorkers(run.getWitnessNames()).getFirst();
            run.isolateNodes(run.getWitnessNames());
            startSchemaCreation(run, holderName, "first");
            run.cluster.getDisk(holderName).syncLog();
            run.killNodes(List.of(holderName));
            eraseCatalogDisks(run, holderName);
            run.simulator.runFor(RECOVERY_TIME);

            run.killNodes(run.cluster.catalog.names);
            run.healNetwork();
            run.startNodes(List.of(holderName));
            run.simulator.runFor(RECOVERY_TIME);
            run.startNodes(run.cluster.catalog.names);

            assertWorkerCatchesUp(run, holderName);
        });
    }

    /** Returns the name of the only worker that has applied the commit and the new epoch. */
    static String commitAndChangeLeaderWithoutWitnesses(RecoveryRun run) {
        String holderName = run.listOtherWorkers(run.getWitnessNames()).getFirst();
        commitWithoutWitnesses(run, holderName);
        changeLeader(run);
        return holderName;
    }

    /** Leaves the witnesses cut off. */
    static void commitWithoutWitnesses(RecoveryRun run, String workerName) {
        long writeId = run.beginWrite(workerName);
        run.isolateNodes(run.getWitnessNames());
        run.workload.commitRow(run.cluster.getService(workerName), writeId, true);
        run.simulator.runFor(Duration.ofSeconds(1));
    }

    /** The catalog recovers from the witnesses and confirms commits, while holderName is cut off. */
    static void loseCatalogDisks(RecoveryRun run, String holderName) {
        eraseCatalogDisks(run, holderName);
        run.runClients(RECOVERY_TIME);
        run.simulator.runFor(Duration.ofSeconds(1));
    }

    /** Two replicas return with the saved disks, and the third with an empty one. */
    static void restoreCatalogDisks(RecoveryRun run) {
        List<String> names = run.cluster.catalog.names;
        run.killNodes(names);
        names.forEach(name -> run.replaceDisk(name, name.equals(names.getLast()) ? Disk.EMPTY : Disk.OLD));
        run.startNodes(names);
    }

    static void assertWorkerCatchesUp(RecoveryRun run, String workerName) {
        run.healNetwork();
        run.runClients(RECOVERY_TIME);
        assertThat(run.cluster.getService(workerName).getHaltReason())
                .as("the halt of the worker")
                .isNotDone();
        assertThat(run.waitFor(run.workload.startAppend(workerName, true)))
                .as("a write after the return")
                .isTrue();
    }

    static void eraseCatalogDisks(RecoveryRun run, String holderName) {
        run.killNodes(run.cluster.catalog.names);
        run.cluster.catalog.names.forEach(name -> run.replaceDisk(name, Disk.EMPTY));
        run.simulator.runFor(RECOVERY_TIME);
        run.regroupNodes(List.of(holderName));
        run.startNodes(run.cluster.catalog.names);
    }

    private static String removeWorkerWithoutWitnesses(RecoveryRun run) {
        List<String> witnessNames = run.getWitnessNames();
        String holderName = run.listOtherWorkers(witnessNames).getFirst();
        run.isolateNodes(witnessNames);
        changeLeader(run);
        assertThat(run.waitFor(run.removeWorker(REMOVED_NAME, holderName))).isTrue();
        run.workload.removedNames.clear();
        run.simulator.runFor(Duration.ofSeconds(1));
        return holderName;
    }

    static void changeLeader(RecoveryRun run) {
        List<String> leaderNames = List.of(run.cluster.catalog.findLeaderName().orElseThrow());
        run.pauseNodes(leaderNames);
        run.simulator.runFor(RECOVERY_TIME);
        run.resumeNodes(leaderNames);
        run.simulator.runFor(RECOVERY_TIME);
    }

    private static MetadataState getLeaderState(RecoveryRun run) {
        return run.cluster.catalog.findLeader().orElseThrow().store.getState();
    }
}
