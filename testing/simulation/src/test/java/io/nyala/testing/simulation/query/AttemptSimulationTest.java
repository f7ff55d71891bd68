package io.nyala.testing.simulation.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import io.nyala.testing.simulation.query.QueryCluster.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent queries under seeded faults. -Dnyala.attemptSeedCount and -Dnyala.attemptWorkerCount set the size of the run. */
class AttemptSimulationTest {
    private static final int WORKER_COUNT = Integer.getInteger("nyala.attemptWorkerCount", 9);
    private static final int QUERY_COUNT = 40;

    /** @param isWide whether every query is a shuffle to all workers, which uses relays */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyQueryEndsWithAllRowsOrAnErrorAndLeavesNothing(boolean isWide) {
        int seedCount = Integer.getInteger("nyala.attemptSeedCount", 150);
        long answeredCount = 0;
        for (int seed = 0; seed < seedCount; seed++) {
            try {
                answeredCount += runSeed(seed, isWide);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
        assertThat(answeredCount).isGreaterThan((long) seedCount * QUERY_COUNT / 2);
    }

    private static long runSeed(int seed, boolean isWide) {
        QueryCluster cluster = new QueryCluster(seed, WORKER_COUNT);
        Simulator simulator = cluster.simulator;
        RandomGenerator random = simulator.getRandom();
        cluster.network.setConditions(Duration.ofMillis(1 + random.nextInt(30)), random.nextInt(3) * 0.005);
        List<Run> runs = new ArrayList<>();
        for (int index = 0; index < QUERY_COUNT; index++) {
            String name = simulator.chooseElement(cluster.membership.getWorkerNames());
            if (cluster.network.getProcess(name).isRunning()) {
                ModelQuery query = ModelQuery.createRandom(random, WORKER_COUNT);
                Run run = cluster.startQuery(
                        name,
                        isWide ? query.toWideShuffle() : query,
                        new RunOptions(
                                1 + random.nextInt(3),
                                0,
                                random.nextInt(4) > 0,
                                isWide ? 0 : random.nextInt(4000),
                                false));
                runs.add(run);
                if (random.nextInt(10) == 0) {
                    simulator.schedule(simulator.chooseDuration(Duration.ofMillis(60)), run::cancelQuery);
                }
            }
            simulator.runFor(simulator.chooseDuration(Duration.ofMillis(40)));
            if (random.nextInt(6) == 0) {
                injectFault(cluster);
            }
        }
        simulator.runUntil(
                "every query has ended",
                Duration.ofSeconds(30),
                () -> runs.stream().allMatch(run -> run.isEnded || run.process.isKilled()));
        AttemptScheduleTest.awaitRelease(cluster);
        assertThat(runs).noneMatch(run -> run.error != null && run.error.getSqlState() == SqlState.INTERNAL_ERROR);
        return runs.stream().filter(run -> run.isEnded && run.error == null).count();
    }

    private static void injectFault(QueryCluster cluster) {
        Simulator simulator = cluster.simulator;
        String name = simulator.chooseElement(cluster.membership.getWorkerNames());
        String otherName = simulator.chooseElement(cluster.membership.getWorkerNames());
        SimulatedTransport process = cluster.network.getProcess(name);
        Runnable repair = switch (simulator.getRandom().nextInt(6)) {
            case 0 -> {
                process.killProcess();
                yield () -> cluster.startWorker(name);
            }
            case 1 -> {
                process.pauseProcess();
                yield process::resumeProcess;
            }
            case 2 -> cluster.network.isolateMachines(Set.of(name))::close;
            case 3 ->
                cluster.network.addPartition((sender, receiver) -> sender.equals(name) && receiver.equals(otherName))
                        ::close;
            case 4 -> {
                cluster.slowdowns.put(name, 1 + simulator.getRandom().nextInt(200));
                yield () -> cluster.slowdowns.remove(name);
            }
            default -> {
                cluster.scanErrors.put(name, new NyalaException(SqlState.IO_ERROR, "the disk has failed"));
                yield () -> cluster.scanErrors.remove(name);
            }
        };
        Duration maxLength = Duration.ofMillis(simulator.getRandom().nextBoolean() ? 200 : 10_000);
        simulator.schedule(simulator.chooseDuration(maxLength), repair);
    }
}
