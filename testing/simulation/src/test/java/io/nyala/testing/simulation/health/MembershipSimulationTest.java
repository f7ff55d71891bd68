package io.nyala.testing.simulation.health;

import static io.nyala.health.FailureDetectorConfig.DEFAULT;
import static io.nyala.testing.simulation.MembershipCluster.HEALTH;
import static io.nyala.testing.simulation.health.MembershipScenario.DETECTION_BOUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.health.FailureDetectorConfig;
import io.nyala.health.MembershipClient;
import io.nyala.health.WorkerInfo;
import io.nyala.health.proto.Member;
import io.nyala.rpc.Registration;
import io.nyala.testing.simulation.MembershipCluster;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the real health protocol. The system property nyala.simulation.seeds sets the number of seeds per scenario. */
class MembershipSimulationTest {
    private static final int WORKER_COUNT = 20;
    private static final Duration SETTLING_TIME = Duration.ofSeconds(15);

    static LongStream getSeeds() {
        return LongStream.range(0, Integer.getInteger("nyala.simulation.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void pauseOrRestartOfTheServiceHarmsNoWorker(long seed) {
        MembershipScenario scenario = pauseService(seed, DEFAULT);
        scenario.cluster.startHealthService();
        scenario.simulator.runFor(SETTLING_TIME);
        assertThat(scenario.everDead).isEmpty();
        assertThat(scenario.everSuspect).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void workerThatOnlyTheServiceCannotHearStaysAlive(long seed) {
        MembershipScenario scenario = blockHeartbeats(seed, DEFAULT);
        assertThat(scenario.everDead).isEmpty();
        assertThat(scenario.awaitConvergence()).isZero();
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void serviceInAMinorityDeclaresNobodyDead(long seed) {
        assertThat(isolateServiceWithMinority(seed, DEFAULT).everDead).isEmpty();
    }

    @Test
    void scenariosFailWithoutTheirRules() {
        Duration suspectTimeout = DEFAULT.suspectTimeout();
        Duration probeTimeout = DEFAULT.probeTimeout();
        var withoutConfirmation =
                new FailureDetectorConfig(suspectTimeout, probeTimeout, 0, 0.5, DEFAULT.maxTickStep());
        var withoutDoubt = new FailureDetectorConfig(suspectTimeout, probeTimeout, 2, 1, DEFAULT.maxTickStep());
        var withoutPauseRuleOrDoubt = new FailureDetectorConfig(suspectTimeout, probeTimeout, 2, 1, Duration.ofDays(1));
        assertThat(blockHeartbeats(0, withoutConfirmation).everDead).isNotEmpty();
        assertThat(isolateServiceWithMinority(0, withoutDoubt).everDead).isNotEmpty();
        assertThat(pauseService(0, withoutDoubt).everSuspect).isEmpty();
        assertThat(pauseService(0, withoutPauseRuleOrDoubt).everSuspect).isNotEmpty();
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void frozenWorkerIsDeclaredDeadAndRejoinsUnderANewIncarnation(long seed) {
        MembershipScenario scenario = new MembershipScenario(seed, WORKER_COUNT, DEFAULT);
        String faultyName = scenario.simulator.chooseElement(scenario.workers);
        SimulatedTransport process = scenario.network.getProcess(faultyName);
        long incarnation = process.getLocalIdentity().incarnation();
        process.pauseProcess();
        scenario.awaitDeath(List.of(faultyName), DETECTION_BOUND);
        scenario.simulator.runFor(scenario.simulator.chooseDuration(SETTLING_TIME));
        process.resumeProcess();
        scenario.awaitConvergence();
        assertThat(process.getLocalIdentity().incarnation()).isGreaterThan(incarnation);
        assertThat(scenario.everDead).containsExactly(faultyName);
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void announcedPauseDelaysOnlyADeathBySilence(long seed) {
        MembershipScenario scenario = new MembershipScenario(seed, WORKER_COUNT, DEFAULT);
        List.of("worker-0", "worker-1")
                .forEach(name -> scenario.cluster.getClient(name).setPauseSupplier(() -> 13_000));
        scenario.cluster.getClient("worker-2").setPauseSupplier(() -> Integer.MAX_VALUE);
        scenario.simulator.runFor(Duration.ofSeconds(2));

        scenario.pauseProcess("worker-0", Duration.ofMillis(12_400));
        scenario.awaitConvergence();
        assertThat(scenario.everDead).isEmpty();
        assertThat(scenario.everSuspect).containsExactly("worker-0");

        scenario.network.getProcess("worker-1").killProcess();
        scenario.awaitDeath(List.of("worker-1"), Duration.ofSeconds(1));
        scenario.network.getProcess("worker-0").pauseProcess();
        scenario.awaitDeath(List.of("worker-0"), Duration.ofSeconds(17));
        scenario.network.getProcess("worker-2").pauseProcess();
        scenario.awaitDeath(List.of("worker-2"), Duration.ofSeconds(34));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void workersRestartAndDieWhileTheServiceIsDown(long seed) {
        MembershipScenario scenario = new MembershipScenario(seed, WORKER_COUNT, DEFAULT);
        scenario.network.getProcess("worker-0").killProcess();
        scenario.awaitDeath(List.of("worker-0"), Duration.ofSeconds(1));
        scenario.network.getProcess(HEALTH).killProcess();
        scenario.network.getProcess("worker-1").killProcess();
        scenario.startWorker("worker-0");
        scenario.startWorker("worker-2");
        scenario.awaitConvergence();

        scenario.network.getProcess("worker-3").pauseProcess();
        scenario.cluster.startHealthService();
        scenario.awaitDeath(List.of("worker-1", "worker-3"), Duration.ofSeconds(7));
        assertThat(scenario.everDead).containsExactly("worker-0", "worker-1", "worker-3");
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void workerLearnsOfItsDeathFromPeersOnceTheServiceIsDown(long seed) {
        MembershipScenario scenario = new MembershipScenario(seed, WORKER_COUNT, DEFAULT);
        scenario.network.addPartition((sender, receiver) -> sender.equals(HEALTH) && receiver.equals("worker-0"));
        scenario.network.getProcess("worker-0").pauseProcess();
        scenario.awaitDeath(List.of("worker-0"), DETECTION_BOUND);
        scenario.simulator.runFor(SETTLING_TIME);
        scenario.network.getProcess("worker-0").resumeProcess();
        scenario.network.getProcess(HEALTH).killProcess();
        scenario.awaitConvergence();
        assertThat(scenario.everDead).containsExactly("worker-0");
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void viewsConvergeAfterRandomFaults(long seed) {
        MembershipScenario scenario = new MembershipScenario(seed, 3 + (int) (seed * 5 % 28), DEFAULT);
        Simulator simulator = scenario.simulator;
        Map<String, List<Member>> oldDisks = new HashMap<>();
        scenario.workers.forEach(name -> oldDisks.put(name, scenario.cluster.readDisk(name)));
        scenario.network.setConditions(Duration.ofMillis(50), 0.02);
        for (int faultIndex = 0; faultIndex < 60; faultIndex++) {
            injectFault(scenario, oldDisks);
            simulator.runFor(simulator.chooseDuration(Duration.ofSeconds(4)));
        }
        scenario.network.setConditions(Duration.ofMillis(2), 0);
        simulator.runFor(Duration.ofSeconds(20).plus(SETTLING_TIME));
        assertThat(scenario.getRunningWorkers()).isEqualTo(scenario.workers);
        assertThat(scenario.awaitConvergence()).isZero();
    }

    @Test
    void slowFlagsAndLoadsReachEveryWorkerAndFlagsExpire() {
        MembershipScenario scenario = new MembershipScenario(0, WORKER_COUNT, DEFAULT);
        scenario.cluster.getClient("worker-7").setLoadSupplier(() -> 100);
        scenario.workers.subList(1, 9).forEach(scenario.cluster.getClient("worker-0")::reportSlowNode);
        scenario.workers.subList(1, 9).forEach(scenario.cluster.getClient("worker-0")::reportSlowNode);
        scenario.simulator.runFor(Duration.ofSeconds(2));
        assertThat(scenario.cluster.getClient("worker-19").getView().getWorkers())
                .noneMatch(WorkerInfo::slow);
        scenario.workers.subList(1, 9).forEach(scenario.cluster.getClient("worker-0")::reportSlowNode);
        scenario.simulator.runFor(Duration.ofSeconds(3));
        MembershipClient observer = scenario.cluster.getClient("worker-19");
        assertThat(observer.getView().findWorker("worker-7").load()).isEqualTo(96);
        assertThat(observer.getView().getWorkers())
                .filteredOn(WorkerInfo::slow)
                .extracting(WorkerInfo::name)
                .containsExactly("worker-1", "worker-2");
        scenario.simulator.runFor(Duration.ofSeconds(30));
        assertThat(observer.getView().getWorkers()).noneMatch(WorkerInfo::slow);
    }

    @Test
    void onlyAHighLoadIsPublishedSeveralTimesASecond() {
        MembershipScenario scenario = new MembershipScenario(0, WORKER_COUNT, DEFAULT);
        MembershipClient observer = scenario.cluster.getClient("worker-19");
        AtomicInteger idleReportCount = new AtomicInteger();
        observer.setLoadSupplier(idleReportCount::incrementAndGet);
        AtomicInteger load = new AtomicInteger(128);
        scenario.cluster.getClient("worker-7").setLoadSupplier(load::get);
        scenario.simulator.runFor(Duration.ofSeconds(2));
        for (int step = 0; step < 10; step++) {
            load.set(2 * load.get());
            scenario.simulator.runFor(Duration.ofMillis(600));
            assertThat(observer.getView().findWorker("worker-7").load()).isEqualTo(load.get());
        }
        assertThat(idleReportCount).hasValue(8);
    }

    @Test
    void loadsAreUnknownWhileTheServiceIsUnreachable() {
        MembershipScenario scenario = new MembershipScenario(0, WORKER_COUNT, DEFAULT);
        scenario.cluster.getClient("worker-7").setLoadSupplier(() -> 640);
        MembershipClient observer = scenario.cluster.getClient("worker-19");
        scenario.simulator.runFor(Duration.ofSeconds(3));
        scenario.network.getProcess(HEALTH).pauseProcess();
        scenario.simulator.runFor(SETTLING_TIME);
        assertThat(observer.getView().findWorker("worker-7").load()).isZero();

        scenario.network.getProcess(HEALTH).resumeProcess();
        scenario.simulator.runFor(SETTLING_TIME);
        assertThat(observer.getView().findWorker("worker-7").load()).isEqualTo(640);
    }

    /** The connection stays open for longer than the pause, and the last digest shows congestion. */
    @Test
    void loadsExpireEarlyInAPauseOfTheService() {
        MembershipScenario scenario = new MembershipScenario(0, WORKER_COUNT, DEFAULT);
        scenario.cluster.getClient("worker-7").setLoadSupplier(() -> 640);
        MembershipClient observer = scenario.cluster.getClient("worker-19");
        scenario.simulator.runFor(Duration.ofSeconds(3));
        for (int step = 0; step < 100; step++) {
            scenario.simulator.runFor(Duration.ofMillis(100));
            assertThat(observer.getView().findWorker("worker-7").load()).isEqualTo(640);
        }
        scenario.network.getProcess(HEALTH).pauseProcess();
        scenario.cluster.getClient("worker-7").setLoadSupplier(() -> 0);
        scenario.simulator.runFor(Duration.ofSeconds(3));
        for (int step = 0; step < 150; step++) {
            assertThat(observer.getView().findWorker("worker-7").load())
                    .as("step %d", step)
                    .isZero();
            scenario.simulator.runFor(Duration.ofMillis(100));
            if (step == 70) {
                scenario.network.getProcess(HEALTH).resumeProcess();
            }
        }
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void deadWorkerRejoinsWithoutALinkToTheService(long seed) {
        MembershipScenario scenario = new MembershipScenario(seed, WORKER_COUNT, DEFAULT);
        scenario.network.addPartition(
                (sender, receiver) -> List.of(sender, receiver).containsAll(List.of("worker-0", HEALTH)));
        scenario.simulator.runFor(SETTLING_TIME);
        scenario.network.getProcess("worker-0").pauseProcess();
        scenario.awaitDeath(List.of("worker-0"), SETTLING_TIME);
        scenario.network.getProcess("worker-0").resumeProcess();
        scenario.awaitConvergence();
        long incarnation =
                scenario.network.getProcess("worker-0").getLocalIdentity().incarnation();
        scenario.simulator.runFor(Duration.ofSeconds(60));
        assertThat(scenario.network.getProcess("worker-0").getLocalIdentity().incarnation())
                .isEqualTo(incarnation);
    }

    @Test
    void thousandWorkersLoseARackAndSurviveAServicePause() {
        MembershipScenario scenario = new MembershipScenario(0, 1000, DEFAULT);
        Simulator simulator = scenario.simulator;
        scenario.workers.forEach(name -> scenario.cluster
                .getClient(name)
                .setLoadSupplier(() -> simulator.getRandom().nextInt(200)));
        simulator.runFor(Duration.ofSeconds(2));
        SimulatedTransport worker = scenario.network.getProcess("worker-1");
        SimulatedTransport service = scenario.network.getProcess(HEALTH);
        long workerBytes = -worker.getSentBytes();
        long serviceBytes = -service.getSentBytes();
        simulator.runFor(Duration.ofSeconds(5));
        workerBytes = (workerBytes + worker.getSentBytes()) / 5;
        serviceBytes = (serviceBytes + service.getSentBytes()) / 5;
        assertThat(workerBytes + serviceBytes / 1000).isLessThan(1500);
        scenario.workers.forEach(name -> scenario.cluster.getClient(name).setLoadSupplier(() -> 0));

        scenario.pauseProcess(HEALTH, Duration.ofSeconds(10));
        simulator.runFor(Duration.ofSeconds(5));
        assertThat(scenario.everDead).isEmpty();

        Set<String> rack = IntStream.range(0, 100)
                .mapToObj(index -> "worker-" + index * MembershipCluster.RACK_COUNT)
                .collect(Collectors.toSet());
        scenario.network.isolateMachines(rack);
        scenario.awaitDeath(rack, Duration.ofSeconds(6));
        assertThat(scenario.everDead).isEqualTo(rack);
    }

    private static MembershipScenario pauseService(long seed, FailureDetectorConfig config) {
        MembershipScenario scenario = new MembershipScenario(seed, WORKER_COUNT, config);
        for (int pauseSeconds : new int[] {3, 10, 60}) {
            scenario.pauseProcess(HEALTH, Duration.ofSeconds(pauseSeconds));
            scenario.simulator.runFor(SETTLING_TIME.plus(scenario.simulator.chooseDuration(Duration.ofSeconds(1))));
        }
        // A paused virtual machine receives nothing either, so no heartbeat is waiting when it resumes.
        scenario.network.setConditions(Duration.ofMillis(100), 0);
        try (Registration _ = scenario.network.isolateMachines(Set.of(HEALTH))) {
            scenario.pauseProcess(HEALTH, Duration.ofSeconds(5));
        }
        scenario.simulator.runFor(SETTLING_TIME);
        return scenario;
    }

    private static MembershipScenario blockHeartbeats(long seed, FailureDetectorConfig config) {
        MembershipScenario scenario = new MembershipScenario(seed, WORKER_COUNT, config);
        scenario.network.addPartition((sender, receiver) -> sender.equals("worker-0") && receiver.equals(HEALTH));
        scenario.simulator.runFor(Duration.ofSeconds(30));
        return scenario;
    }

    private static MembershipScenario isolateServiceWithMinority(long seed, FailureDetectorConfig config) {
        MembershipScenario scenario = new MembershipScenario(seed, WORKER_COUNT, config);
        try (Registration _ = scenario.network.isolateMachines(Set.of(HEALTH, "worker-0", "worker-1", "worker-2"))) {
            scenario.simulator.runFor(Duration.ofSeconds(30));
        }
        scenario.simulator.runFor(SETTLING_TIME);
        scenario.awaitConvergence();
        return scenario;
    }

    /** Every fault ends within 20 s. */
    private static void injectFault(MembershipScenario scenario, Map<String, List<Member>> oldDisks) {
        Simulator simulator = scenario.simulator;
        String worker = simulator.chooseElement(scenario.workers);
        String node = simulator.getRandom().nextInt(4) == 0 ? HEALTH : worker;
        String otherNode = simulator.getRandom().nextBoolean() ? HEALTH : simulator.chooseElement(scenario.workers);
        SimulatedTransport process = scenario.network.getProcess(node);
        Runnable repair = switch (simulator.getRandom().nextInt(5)) {
            case 0 -> {
                process.pauseProcess();
                yield process::resumeProcess;
            }
            case 1 -> {
                process.killProcess();
                scenario.cluster.replaceDisk(
                        worker,
                        simulator.chooseElement(
                                List.of(List.of(), oldDisks.get(worker), scenario.cluster.readDisk(worker))));
                yield node.equals(HEALTH) ? scenario.cluster::startHealthService : () -> scenario.startWorker(worker);
            }
            case 2 -> scenario.network.isolateMachines(Set.of(node))::close;
            case 3 -> scenario.network.addPartition((sender, _) -> sender.equals(node))::close;
            default ->
                scenario.network.addPartition((sender, receiver) -> sender.equals(node) && receiver.equals(otherNode))
                        ::close;
        };
        simulator.schedule(simulator.chooseDuration(Duration.ofSeconds(20)), repair);
    }
}
