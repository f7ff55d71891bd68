package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.history.ForkHolds;
import io.nyala.metadata.state.MetadataState;
import io.nyala.testing.simulation.metadata.RecoveryRun.Disk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Schedules in which queries meet a commit that a majority of the witnesses lacks. */
final class StabilitySchedules {
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(15);

    private StabilitySchedules() {}

    /** A query on the only worker with a commit must not return it, since an old catalog disk then loses it. The worker rejoins. */
    static void loseCommitOfOneWorker(RecoveryRun run) {
        List<String> witnessNames = run.getWitnessNames();
        String holderName = commitWithoutWitnesses(run);
        assertThat(run.waitFor(run.workload.startRead(holderName)))
                .as("a read through the catalog")
                .isTrue();
        run.cluster.getDisk(holderName).syncLog();
        run.killNodes(run.nodeNames);
        run.replaceDisk("catalog-0", Disk.OLD);
        run.startNodes(List.of("catalog-0"));
        run.startNodes(witnessNames);
        assertThat(run.waitFor(run.workload.startAppend(witnessNames.getFirst(), true)))
                .isTrue();
        run.startNodes(List.of(holderName));
        assertThat(run.waitFor(run.workload.startAppend(holderName, true)))
                .as("a write on the worker with the superseded commit")
                .isTrue();
        run.simulator.runFor(RECOVERY_TIME);
        assertThat(run.cluster.getService(holderName).listAlerts())
                .singleElement()
                .asString()
                .contains("superseded");
    }

    /** The recovery that loses the commit relies on empty disks. The worker rejoins, and the cluster keeps the files of its archive. */
    static void loseCommitWithEmptyDisks(RecoveryRun run) {
        List<String> witnessNames = run.getWitnessNames();
        run.pauseNodes(run.listOtherWorkers(witnessNames).subList(1, 5));
        String holderName = commitWithoutWitnesses(run);
        run.cluster.getDisk(holderName).syncLog();
        MetadataState supersededState = run.cluster.getService(holderName).getSnapshot();
        run.killNodes(run.nodeNames);
        run.cluster.catalog.names.forEach(name -> run.replaceDisk(name, Disk.EMPTY));
        run.replaceDisk(witnessNames.getFirst(), Disk.EMPTY);
        run.startNodes(
                run.nodeNames.stream().filter(name -> !name.equals(holderName)).toList());
        assertThat(run.waitFor(run.workload.startAppend(witnessNames.getLast(), true)))
                .isTrue();
        run.startNodes(List.of(holderName));
        run.simulator.runFor(RECOVERY_TIME);
        assertThat(run.cluster.getService(holderName).getHaltReason())
                .as("the worker with the unacknowledged commit")
                .isNotDone();
        for (int compactionIndex = 0; compactionIndex < 8; compactionIndex++) {
            run.workload.startCompaction(holderName);
            run.simulator.runFor(SimulatedCatalog.DELETION_GRACE_PERIOD.multipliedBy(2));
        }
        run.cluster.getWorkerNames().forEach(name -> run.workload.checkFiles(name, supersededState));

        run.cluster.getDisk(holderName).archivedStates.clear();
        run.simulator.runFor(RECOVERY_TIME);
        assertThat(ForkHolds.readFrom(readSnapshot(run, holderName)).getWorkerNames())
                .isEmpty();
    }

    /**
     * A partition follows the delta of a commit, which only the witnesses' side can then complete. Both sides must go on reading, so
     * they disagree, but a session that has seen the commit gets no earlier version.
     */
    static void completeCommitBehindPartition(RecoveryRun run) {
        long writeId = run.beginWrite("worker-0");
        run.addPartition(
                "worker-1 and worker-2 to the others",
                (sender, receiver) -> sender.matches("worker-[12]") && !receiver.matches("worker-[12]"));
        run.workload.commitRow(run.cluster.getService("worker-0"), writeId, true);
        run.simulator.runFor(Duration.ofMillis(100));
        run.isolateNodes(List.of("worker-1", "worker-2"));
        MetadataSnapshot snapshot = readSnapshot(run, "worker-1");
        assertThat(RecoveryWorkload.listRows(snapshot)).hasSize(2);
        assertThat(run.waitFor(run.workload.startRead("worker-0")))
                .as("a read through the catalog")
                .isTrue();
        assertThat(run.waitFor(run.cluster.getService("worker-0").getFencedSnapshot(snapshot.getVersion(), false)))
                .as("a read of the session that has seen the commit")
                .isFalse();
    }

    /** The witnesses answer a recovery without a commit, and then get it from a query before they get the new epoch. */
    static void stabilizeCommitDuringRecovery(RecoveryRun run) {
        List<String> witnessNames = run.getWitnessNames();
        String holderName = commitWithoutWitnesses(run);
        long epoch = run.cluster.getService(holderName).getSnapshot().getEpoch();
        run.killNodes(witnessNames);
        run.killNodes(List.of("catalog-0"));
        run.replaceDisk("catalog-0", Disk.OLD);
        run.isolateNodes(List.of(holderName));
        run.startNodes(run.nodeNames);
        while (run.cluster.catalog.getReplica("catalog-0").store.getState().getEpoch() <= epoch) {
            run.simulator.runFor(Duration.ofNanos(50_000));
        }
        run.healNetwork();
        run.isolateNodes(List.of("catalog-0"));
        run.simulator.runFor(RECOVERY_TIME);
        MetadataSnapshot snapshot = readSnapshot(run, holderName);
        assertThat(RecoveryWorkload.listRows(snapshot)).hasSize(2);
        run.healNetwork();
        run.runClients(RECOVERY_TIME);
        run.workload.checkObservedRows(
                "the catalog",
                run.cluster.catalog.findLeader().orElseThrow().store.getState());
    }

    /** Reads go on through the catalog, also after a failover if no commit is pending. */
    static void loseWitnessesDuringCommit(RecoveryRun run) {
        long writeId = run.beginWrite("worker-0");
        run.pauseNodes(List.of("worker-2", "worker-3", "worker-4"));
        run.workload.commitRow(run.cluster.getService("worker-0"), writeId, true);
        run.simulator.runFor(Duration.ofMillis(100));
        for (String name : List.of("worker-0", "worker-1", "worker-0")) {
            assertThat(RecoveryWorkload.listRows(readSnapshot(run, name))).hasSize(1);
        }
        run.resumeNodes(run.nodeNames);
        run.simulator.runFor(RECOVERY_TIME);
        run.killNodes(List.of("worker-2", "worker-3", "worker-4"));
        run.killNodes(List.of(run.cluster.catalog.findLeaderName().orElseThrow()));
        run.simulator.runFor(RECOVERY_TIME);
        run.killNodes(List.of("worker-1"));
        run.startNodes(List.of("worker-1"));
        assertThat(RecoveryWorkload.listRows(readSnapshot(run, "worker-1"))).hasSize(2);
    }

    /** The commit of one witness may have been acknowledged, so a query completes it on the two others that run. */
    static void loseCatalogDuringCommit(RecoveryRun run) {
        long writeId = run.beginWrite("worker-0");
        run.addPartition(
                "catalog to all but worker-0",
                (sender, receiver) ->
                        sender.startsWith("catalog") && receiver.startsWith("worker") && !receiver.equals("worker-0"));
        run.workload.commitRow(run.cluster.getService("worker-0"), writeId, true);
        run.simulator.runFor(Duration.ofMillis(100));
        run.killNodes(run.cluster.catalog.names);
        run.killNodes(List.of("worker-3", "worker-4"));
        assertThat(RecoveryWorkload.listRows(readSnapshot(run, "worker-0"))).hasSize(2);
    }

    /** One of two witnesses is a read quorum but no majority, so it must know that the last commit is stable. */
    static void loseCatalogAndCoordinator(RecoveryRun run) {
        assertThat(run.waitFor(run.workload.startAppend("worker-0", true))).isTrue();
        run.killNodes(run.cluster.catalog.names);
        run.killNodes(List.of("worker-0"));
        assertThat(RecoveryWorkload.listRows(readSnapshot(run, "worker-1"))).hasSize(2);
    }

    /** No majority can confirm the last commit, so the operator's choice of the history must suffice for reads. */
    static void abandonWitnesses(RecoveryRun run) {
        List<String> lostNames = List.of("worker-2", "worker-3", "worker-4");
        run.killNodes(run.nodeNames);
        run.startNodes(
                run.nodeNames.stream().filter(name -> !lostNames.contains(name)).toList());
        run.simulator.runFor(RECOVERY_TIME);
        run.abandonNodes(lostNames);
        assertThat(RecoveryWorkload.listRows(readSnapshot(run, "worker-0"))).hasSize(1);
    }

    /** Leaves the witnesses paused, and returns the name of the worker that has applied the commit. */
    static String commitWithoutWitnesses(RecoveryRun run) {
        List<String> witnessNames = run.getWitnessNames();
        String holderName = run.listOtherWorkers(witnessNames).getFirst();
        long writeId = run.beginWrite(holderName);
        run.simulator.runFor(Duration.ofMillis(100));
        run.saveDisks();
        run.pauseNodes(witnessNames);
        run.workload.commitRow(run.cluster.getService(holderName), writeId, true);
        run.simulator.runFor(Duration.ofSeconds(1));
        return holderName;
    }

    private static MetadataSnapshot readSnapshot(RecoveryRun run, String workerName) {
        CompletableFuture<MetadataSnapshot> read = run.workload.startRead(workerName);
        run.waitFor(read);
        return read.join();
    }
}
