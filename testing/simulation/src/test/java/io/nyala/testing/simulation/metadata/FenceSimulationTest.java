package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.Futures;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.proto.RecoveryRequest;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.testing.simulation.MembershipCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FenceSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("nyala.simulation.seeds", 20);
    private static final int FIRST_SEED = Integer.getInteger("nyala.simulation.firstSeed", 0);
    private static final int MAX_DETECTION_SEED_COUNT = 400;
    private static final Duration FAULT_DURATION = Duration.ofSeconds(60);

    @Test
    void promisesHoldUnderRandomFaults() {
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            runScenario(seed, 3 + seed % 8, FAULT_DURATION);
        }
    }

    @Test
    void promisesHoldWithThousandWorkers() {
        IntStream.rangeClosed(1, Math.ceilDiv(SEED_COUNT, 100))
                .forEach(seed -> runScenario(seed, 1000, Duration.ofSeconds(15)));
    }

    @ParameterizedTest
    @EnumSource(names = {"MAJORITY_APPLIES_COMMIT", "OLD_SET_CONFIRMS_CHANGE", "CATCH_UP_AFTER_RESTART"})
    void staleReadIsFoundWithoutRule(FenceRule disabledRule) {
        Set<FenceRule> rules = EnumSet.complementOf(EnumSet.of(disabledRule));

        Optional<String> violation = IntStream.range(0, MAX_DETECTION_SEED_COUNT)
                .boxed()
                .flatMap(seed -> {
                    MetadataCluster cluster = new MetadataCluster(seed, 10, rules);
                    FenceWorkload workload = new FenceWorkload(cluster);
                    new FenceScenario(cluster, workload).runFaults(FAULT_DURATION);
                    return workload.getViolations().stream().map(text -> "seed " + seed + ": " + text);
                })
                .findFirst();

        System.out.println("Without " + disabledRule + ": " + violation.orElse("no violation"));
        assertThat(violation).get().asString().contains("without the acknowledged schema");
    }

    @Test
    void declaringLostWitnessesPoweredOffRestoresSyncWrites() {
        MetadataCluster cluster = new MetadataCluster(1, 8, FenceRule.ALL);
        FenceWorkload workload = new FenceWorkload(cluster);
        List<String> lostNames =
                cluster.getService("worker-0").getSnapshot().getWitnessNames().subList(0, 4);
        String runningName = cluster.getWorkerNames().stream()
                .filter(name -> !lostNames.contains(name))
                .findFirst()
                .orElseThrow();
        lostNames.forEach(name -> cluster.network.getProcess(name).killProcess());
        cluster.simulator.runFor(Duration.ofSeconds(10));

        CompletableFuture<CommitResult> refused = workload.startWrite(runningName, true);
        CompletableFuture<CommitResult> unsynchronized = workload.startWrite(runningName, false);
        workload.startRead(runningName);
        cluster.simulator.runFor(Duration.ofSeconds(15));
        assertThatThrownBy(() -> Futures.awaitResult(refused)).hasMessageContaining("majority of the witnesses");
        assertThatThrownBy(() -> Futures.awaitResult(unsynchronized)).hasMessageContaining("majority of the witnesses");

        cluster.sendRecoveryRequest(
                RecoveryRequest.newBuilder().addAllPoweredOffNames(lostNames).build());
        cluster.simulator.runFor(Duration.ofSeconds(1));
        CompletableFuture<CommitResult> accepted = workload.startWrite(runningName, true);
        cluster.simulator.runFor(Duration.ofSeconds(1));

        assertThat(accepted).isCompleted();
        assertThat(cluster.getService(runningName).getSnapshot().getWitnessNames())
                .hasSize(4)
                .doesNotContainAnyElementsOf(lostNames);
        assertThat(workload.failedReadCount).isZero();
        assertThat(workload.getViolations()).isEmpty();
    }

    @Test
    void isolatedWorkerRefusesReadsUnlessStaleReadsAreAllowed() {
        MetadataCluster cluster = new MetadataCluster(1, 6, FenceRule.ALL);
        cluster.network.isolateMachines(Set.of("worker-5"));

        CompletableFuture<MetadataSnapshot> strictRead =
                cluster.getService("worker-5").getFencedSnapshot(0, false);
        CompletableFuture<MetadataSnapshot> staleRead =
                cluster.getService("worker-5").getFencedSnapshot(0, true);
        CompletableFuture<MetadataSnapshot> futureRead =
                cluster.getService("worker-5").getFencedSnapshot(1_000_000, true);
        cluster.simulator.runFor(Duration.ofSeconds(15));

        assertThat(staleRead).isCompleted();
        assertThat(List.of(strictRead, futureRead)).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void readsBesideFrequentCommitsAreMonotonicAndNeedNoConfirmation() {
        MetadataCluster cluster = new MetadataCluster(1, 20, FenceRule.ALL);
        FenceWorkload workload = new FenceWorkload(cluster);
        AtomicLong maxReadVersion = new AtomicLong();
        List<CompletableFuture<?>> reads = new ArrayList<>();

        for (int index = 0; index < 500; index++) {
            workload.startWrite(cluster.simulator.chooseElement(cluster.getWorkerNames()), true);
            workload.startRead(cluster.simulator.chooseElement(cluster.getWorkerNames()));
            long minVersion = maxReadVersion.get();
            reads.add(cluster.getService(cluster.simulator.chooseElement(cluster.getWorkerNames()))
                    .getFencedSnapshot(0, false)
                    .thenAccept(snapshot -> {
                        assertThat(snapshot.getVersion()).isGreaterThanOrEqualTo(minVersion);
                        maxReadVersion.accumulateAndGet(snapshot.getVersion(), Math::max);
                    }));
            cluster.simulator.runFor(cluster.simulator.chooseDuration(Duration.ofMillis(2)));
        }
        cluster.simulator.runFor(Duration.ofSeconds(1));

        assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
        assertThat(workload.getAcknowledgedCount()).isEqualTo(reads.size());
        assertThat(workload.getViolations()).isEmpty();
        assertThat(cluster.getWorkerNames())
                .allSatisfy(name -> assertThat(
                                cluster.network.getProcess(name).getReceivedBytes(MetadataMessages.CONFIRM_POSITION))
                        .isZero());
    }

    private static void runScenario(int seed, int workerCount, Duration duration) {
        MetadataCluster cluster = new MetadataCluster(seed, workerCount, FenceRule.ALL);
        FenceWorkload workload = new FenceWorkload(cluster);
        FenceScenario scenario = new FenceScenario(cluster, workload);
        scenario.runFaults(duration);
        assertThat(workload.getViolations()).as("seed %d", seed).isEmpty();
        assertThat(workload.countPendingRequests())
                .as("hanging requests with seed %d", seed)
                .isZero();

        cluster.waitUntilSettled();
        CompletableFuture<CommitResult> write = workload.startWrite("worker-0", true);
        cluster.simulator.runFor(Duration.ofSeconds(3));
        assertThat(write).as("write after the faults of seed %d", seed).isCompleted();

        // Both services fail; then one worker restarts, or all of them if three restarted witnesses are a majority.
        cluster.catalog.names.forEach(name -> cluster.network.getProcess(name).killProcess());
        cluster.network.getProcess(MembershipCluster.HEALTH).killProcess();
        (seed % 2 == 0 && workerCount > 3 ? cluster.getWorkerNames() : List.of("worker-1"))
                .forEach(cluster::startWorker);
        workload.resetSessions();
        int failedBeforeOutage = workload.failedReadCount;
        IntStream.range(0, 200).forEach(_ -> scenario.runClientStep(false));
        cluster.simulator.runFor(Duration.ofSeconds(15));
        assertThat(workload.failedReadCount)
                .as("reads that failed in the outage of seed %d", seed)
                .isEqualTo(failedBeforeOutage);
        assertThat(workload.getViolations()).as("seed %d", seed).isEmpty();
    }
}
