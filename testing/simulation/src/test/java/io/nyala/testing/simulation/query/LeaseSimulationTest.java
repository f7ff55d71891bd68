package io.nyala.testing.simulation.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.runtime.lease.LeaseClient;
import io.nyala.runtime.lease.LeaseServer;
import io.nyala.testing.simulation.SimulatedNetwork;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** The real lease servers and clients of one resource group. The view never changes, as if the health service were down. */
class LeaseSimulationTest {
    private static final int WORKER_COUNT = 6;
    private static final int SLOT_COUNT = 3;
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private final Map<SimulatedTransport, LeaseClient> clients = new LinkedHashMap<>();
    private final List<SimulatedTransport> runningCoordinators = new ArrayList<>();
    private LeaseClient.Limits limits = new LeaseClient.Limits(SLOT_COUNT, Long.MAX_VALUE, 1);
    private Simulator simulator;
    private SimulatedNetwork network;
    private SimulatedTransport victim;
    private int maxRunningCount;
    private int finishedCount;
    private int refusedCount;

    /** Each worker, and so the owner, is the victim of some repetitions. */
    @BeforeEach
    void startCluster(RepetitionInfo repetition) {
        simulator = new Simulator(repetition.getCurrentRepetition());
        network = new SimulatedNetwork(simulator);
        network.setConditions(Duration.ofMillis(20), 0);
        simulator.runFor(Duration.ofSeconds(1));
        List<SimulatedTransport> processes = IntStream.range(0, WORKER_COUNT)
                .mapToObj(index -> network.startProcess("worker-" + index))
                .toList();
        MembershipView view = new MembershipView(processes.stream()
                .map(process -> WorkerInfo.createAlive(
                        process.getLocalIdentity().name(),
                        process.getLocalIdentity().incarnation(),
                        process.getLocalAddress(),
                        "rack"))
                .toList());
        for (SimulatedTransport process : processes) {
            LeaseServer.registerHandlers(process);
            clients.put(process, new LeaseClient(process, () -> view));
        }
        victim = processes.get(repetition.getCurrentRepetition() % WORKER_COUNT);
    }

    @RepeatedTest(3 * WORKER_COUNT)
    void theLimitHoldsWhenAWorkerIsKilled() {
        clients.remove(victim);
        submitQueries(10, Duration.ofSeconds(8));
        simulator.schedule(Duration.ofSeconds(10), victim::killProcess);

        simulator.runUntil("all queries have run", TIMEOUT, () -> finishedCount == 10 * clients.size());
        assertThat(maxRunningCount).isEqualTo(SLOT_COUNT);
    }

    @RepeatedTest(3 * WORKER_COUNT)
    void theLimitHoldsWhileAWorkerIsFrozenAndAtMostDoublesWhenItReturns() {
        clients.remove(victim);
        submitQueries(10, Duration.ofSeconds(8));
        simulator.runFor(Duration.ofSeconds(10));
        victim.pauseProcess();
        simulator.runUntil("half of the queries have run", TIMEOUT, () -> finishedCount >= 25);
        assertThat(maxRunningCount).isEqualTo(SLOT_COUNT);
        victim.resumeProcess();

        simulator.runUntil("all queries have run", TIMEOUT, () -> finishedCount == 10 * clients.size());
        assertThat(maxRunningCount).isLessThanOrEqualTo(2 * SLOT_COUNT);
    }

    @RepeatedTest(WORKER_COUNT)
    void eachSideOfAPartitionRunsAtMostTheLimit() {
        submitQueries(10, Duration.ofSeconds(8));
        simulator.runFor(Duration.ofSeconds(10));
        network.isolateMachines(Set.of(victim.getLocalIdentity().name()));

        simulator.runUntil("all queries have run", TIMEOUT, () -> finishedCount == 10 * WORKER_COUNT);
        assertThat(maxRunningCount).isLessThanOrEqualTo(2 * SLOT_COUNT);
    }

    @RepeatedTest(WORKER_COUNT)
    void theSlotsOfAFrozenCoordinatorExpire() {
        IntStream.range(0, SLOT_COUNT).forEach(_ -> submitQuery(victim, TIMEOUT));
        simulator.runFor(Duration.ofSeconds(1));
        clients.remove(victim);
        submitQueries(1, Duration.ofMillis(10));
        simulator.runFor(Duration.ofMinutes(1));
        assertThat(finishedCount).isZero();
        victim.pauseProcess();

        simulator.runUntil("the queued queries have run", Duration.ofSeconds(7), () -> finishedCount == clients.size());
    }

    @RepeatedTest(2)
    void aFullQueueRefusesAndARaisedLimitAdmitsItsQueries() {
        limits = new LeaseClient.Limits(SLOT_COUNT, 2, 1);
        clients.keySet().forEach(coordinator -> submitQuery(coordinator, TIMEOUT));
        simulator.runFor(Duration.ofMinutes(1));
        assertThat(List.of(maxRunningCount, refusedCount)).containsExactly(SLOT_COUNT, 1);

        limits = new LeaseClient.Limits(SLOT_COUNT + 1, 0, 2);
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(List.of(maxRunningCount, refusedCount)).containsExactly(SLOT_COUNT + 1, 1);
    }

    private void submitQueries(int countPerWorker, Duration maxDuration) {
        for (int index = 0; index < countPerWorker; index++) {
            clients.keySet().forEach(coordinator -> submitQuery(coordinator, simulator.chooseDuration(maxDuration)));
        }
    }

    private void submitQuery(SimulatedTransport coordinator, Duration duration) {
        LeaseClient.Lease lease = clients.get(coordinator).requestLease(20_000, 1, false, () -> limits);
        lease.getGrantFuture().thenAccept(isGranted -> {
            if (!isGranted) {
                refusedCount++;
                lease.close();
                return;
            }
            runningCoordinators.add(coordinator);
            maxRunningCount = Math.max(maxRunningCount, runningCoordinators.size());
            simulator.schedule(duration, () -> {
                runningCoordinators.remove(coordinator);
                finishedCount++;
                lease.close();
            });
        });
    }
}
