package io.nyala.testing.simulation.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.execution.ExecutionStatistics;
import io.nyala.execution.QueryHandle;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.format.Feature;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.rpc.NodeIdentity;
import io.nyala.runtime.admission.PermitClient;
import io.nyala.runtime.admission.PermitServer;
import io.nyala.testing.simulation.SimulatedNetwork;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import io.nyala.worker.NodeAssignment;
import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.ResourceRequest.Admission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The real permit servers and clients, with queries that need overlapping sets of workers at the same time. */
class PermitSimulationTest {
    private static final int WORKER_COUNT = 12;
    private static final int QUERY_COUNT = 100;
    private static final long CAPACITY_BYTES = 1L << 30;
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private final Map<WorkerInfo, PermitServer> servers = new LinkedHashMap<>();
    private final Map<WorkerInfo, Integer> runningQuarters = new HashMap<>();
    private Simulator simulator;
    private SimulatedNetwork network;
    private IntSupplier featureLevels = () -> FeatureLevel.SUPPORTED;
    private int startedCount;
    private int finishedCount;

    @RepeatedTest(40)
    void everyQueryRunsAndNoWorkerExceedsItsCapacity(RepetitionInfo repetition) {
        startCluster(repetition.getCurrentRepetition());
        runRandomQueries();
    }

    /** Without a backoff, these seeds lead to two queries of one role that exchange their permits in every round. */
    @ParameterizedTest
    @ValueSource(longs = {57, 79, 349})
    void queriesThatAreRefusedEachOthersPermitsRun(long seed) {
        startCluster(seed);
        runRandomQueries();
    }

    /** Queries of both levels wait when the cluster raises its level. */
    @RepeatedTest(40)
    void queriesOfBothFeatureLevelsRun(RepetitionInfo repetition) {
        startCluster(repetition.getCurrentRepetition());
        featureLevels = () ->
                Feature.DEFERRED_PERMITS.getLevel() - simulator.getRandom().nextInt(2);
        runRandomQueries();
    }

    /** Below that level, the client sends the messages of release 0.6. */
    @Test
    void wideQueryIsNotOvertakenDuringAnUpgrade() {
        startCluster(1);
        featureLevels = () -> Feature.DEFERRED_PERMITS.getLevel() - 1;
        Duration maxDuration = Duration.ofSeconds(1);
        for (int clientIndex = 0; clientIndex < 6; clientIndex++) {
            servers.keySet().forEach(worker -> repeatQueries(worker, maxDuration));
        }
        simulator.runFor(maxDuration);
        CompletableFuture<Void> grant = createClient(
                        network.getProcess("worker-1"), createRequest(0, Admission.RESERVED))
                .acquirePermits(createWideQueryBytes());

        simulator.runUntil("the wide query runs", maxDuration.multipliedBy(2 * WORKER_COUNT), grant::isDone);
    }

    private void runRandomQueries() {
        for (int index = 0; index < QUERY_COUNT; index++) {
            Map<WorkerInfo, Long> workers = new LinkedHashMap<>();
            for (int count = 1 + simulator.getRandom().nextInt(WORKER_COUNT); count > 0; count--) {
                workers.put(simulator.chooseElement(List.copyOf(servers.keySet())), Long.MAX_VALUE);
            }
            ResourceRequest resources =
                    createRequest(index, index % 10 == 0 ? Admission.EXCLUSIVE : Admission.RESERVED);
            simulator.schedule(simulator.chooseDuration(Duration.ofMillis(50)), () -> runQuery(resources, workers));
        }

        simulator.runUntil("all queries have run", TIMEOUT, () -> finishedCount == QUERY_COUNT);
        simulator.runUntil(
                "all permits are free",
                TIMEOUT,
                () -> servers.values().stream().allMatch(server -> server.getGrantedCount() == 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKilledOrFrozenWorkerBlocksNeitherAsHolderNorAsServer(boolean isKilled) {
        startCluster(1);
        Map<WorkerInfo, Long> workers = servers.keySet().stream().collect(Collectors.toMap(worker -> worker, _ -> 0L));
        SimulatedTransport holder = network.getProcess("worker-3");
        CompletableFuture<Void> held =
                createClient(holder, createRequest(1, Admission.EXCLUSIVE)).acquirePermits(workers);
        simulator.runUntil("the first query runs", TIMEOUT, held::isDone);
        CompletableFuture<Void> waiting = createClient(
                        network.getProcess("worker-5"), createRequest(2, Admission.RESERVED))
                .acquirePermits(workers);
        simulator.runFor(Duration.ofMinutes(1));
        assertThat(waiting).isNotDone();

        if (isKilled) {
            holder.killProcess();
        } else {
            holder.pauseProcess();
        }
        simulator.runUntil("the second query runs", Duration.ofSeconds(12), waiting::isDone);
    }

    @Test
    void queriesThatWaitForOneWorkerHoldNoPermitOnTheOthers() {
        startCluster(1);
        SimulatedTransport coordinator = network.getProcess("worker-0");
        WorkerInfo fullWorker = List.copyOf(servers.keySet()).get(9);
        WorkerInfo otherWorker = List.copyOf(servers.keySet()).get(1);
        PermitClient holder = createClient(coordinator, createRequest(0, Admission.EXCLUSIVE));
        simulator.runUntil("one worker is full", TIMEOUT, holder.acquirePermits(Map.of(fullWorker, 0L))::isDone);
        for (int index = 1; index <= 20; index++) {
            PermitClient client = createClient(coordinator, createRequest(3 * index, Admission.RESERVED));
            client.acquirePermits(createWideQueryBytes()).thenRun(() -> {
                client.close();
                finishedCount++;
            });
        }
        simulator.runFor(Duration.ofSeconds(2));
        servers.forEach((worker, server) ->
                assertThat(server.getGrantedCount()).as(worker.name()).isEqualTo(worker.equals(fullWorker) ? 1 : 0));

        CompletableFuture<Void> narrowGrant = createClient(coordinator, createRequest(300, Admission.RESERVED))
                .acquirePermits(Map.of(otherWorker, Long.MAX_VALUE));
        simulator.runUntil("a query on another worker runs", Duration.ofMillis(100), narrowGrant::isDone);
        holder.close();
        simulator.runUntil("the wide queries have run", TIMEOUT, () -> finishedCount == 20);
    }

    /** The longer queries outlast the first deferral. */
    @ParameterizedTest
    @CsvSource({"RESERVED, 1", "EXCLUSIVE, 1", "RESERVED, 30", "EXCLUSIVE, 30"})
    void aStandingQueueOnEveryWorkerDoesNotStarveAWideQuery(Admission admission, int maxQuerySeconds) {
        startCluster(1);
        Duration maxDuration = Duration.ofSeconds(maxQuerySeconds);
        for (int clientIndex = 0; clientIndex < 6; clientIndex++) {
            servers.keySet().forEach(worker -> repeatQueries(worker, maxDuration));
        }
        simulator.runFor(maxDuration);
        CompletableFuture<Void> grant = createClient(network.getProcess("worker-1"), createRequest(0, admission))
                .acquirePermits(createWideQueryBytes());

        simulator.runUntil("the wide query runs", maxDuration.multipliedBy(5), grant::isDone);
    }

    /** OverloadTest shows this on real workers, but cannot bound its time. */
    @Test
    void furtherRoleGetsItsPermitWithin10SecondsBesideLongQueries() {
        startCluster(1, 128 << 20); // A permit takes a twelfth of it.
        Map.Entry<WorkerInfo, PermitServer> server =
                servers.entrySet().iterator().next();
        List<CompletableFuture<?>> starts = new ArrayList<>();
        while (starts.size() < 13) {
            ResourceRequest resources = createRequest(starts.size(), Admission.RESERVED).toBuilder()
                    .setRoleId(starts.size())
                    .setIsUnderestimated(true)
                    .build();
            starts.add(createClient(network.getProcess("worker-1"), resources)
                    .acquirePermits(Map.of(server.getKey(), 0L))
                    .thenApply(_ -> server.getValue().startAttempt(createAssignment(resources), GrownQuery::new)));
        }

        simulator.runFor(Duration.ofSeconds(1));
        assertThat(server.getValue().getGrantedCount()).isEqualTo(12);
        simulator.runUntil(
                "every role has a running query",
                Duration.ofSeconds(9),
                () -> starts.stream().allMatch(start -> start.state() == Future.State.SUCCESS));
    }

    @Test
    void grownShortQueriesFitTheCapacityOfAWorker() {
        assertThat(measureGrownQueryBytes()).isPositive().isLessThanOrEqualTo(CAPACITY_BYTES);
    }

    /** Starts QUERY_COUNT short queries on one worker, and returns the in-flight bytes of those that it lets run. */
    private long measureGrownQueryBytes() {
        startCluster(1);
        PermitServer server = servers.values().iterator().next();
        ResourceRequest resources =
                ResourceRequest.newBuilder().setIsRestartable(true).build();
        List<QueryHandle> handles = new ArrayList<>();
        while (handles.size() < QUERY_COUNT) {
            handles.add(server.startAttempt(createAssignment(resources), GrownQuery::new));
        }
        simulator.runFor(Duration.ofSeconds(1));
        return handles.stream().mapToLong(QueryHandle::getInFlightBytes).sum();
    }

    private static NodeAssignment createAssignment(ResourceRequest resources) {
        return new NodeAssignment(
                1, "query", 0, 1, null, 1, 0, false, false, resources, List.of(), List.of(), null, null, List.of(),
                Map.of(), Map.of());
    }

    private void startCluster(long seed) {
        startCluster(seed, CAPACITY_BYTES);
    }

    private void startCluster(long seed, long capacityBytes) {
        simulator = new Simulator(seed);
        network = new SimulatedNetwork(simulator);
        network.setConditions(Duration.ofMillis(20), 0);
        simulator.runFor(Duration.ofSeconds(1));
        for (int index = 0; index < WORKER_COUNT; index++) {
            SimulatedTransport process = network.startProcess("worker-" + index);
            NodeIdentity identity = process.getLocalIdentity();
            servers.put(
                    WorkerInfo.createAlive(identity.name(), identity.incarnation(), process.getLocalAddress(), "rack"),
                    new PermitServer(process, capacityBytes, 1, () -> 0));
        }
    }

    /** Some queries are cancelled while they wait. */
    private void runQuery(ResourceRequest resources, Map<WorkerInfo, Long> workers) {
        SimulatedTransport coordinator =
                network.getProcess("worker-" + simulator.getRandom().nextInt(WORKER_COUNT));
        PermitClient client = createClient(coordinator, resources);
        CompletableFuture<Void> grant = client.acquirePermits(workers);
        Runnable finish = () -> {
            client.close();
            finishedCount++;
        };
        if (simulator.getRandom().nextInt(5) == 0) {
            simulator.schedule(simulator.chooseDuration(Duration.ofSeconds(3)), finish);
            return;
        }
        int quarterCount = resources.getAdmission() == Admission.EXCLUSIVE ? 4 : 1;
        grant.thenRun(() -> coordinator.execute(() -> {
            workers.keySet()
                    .forEach(worker -> assertThat(runningQuarters.merge(worker, quarterCount, Integer::sum))
                            .isLessThanOrEqualTo(4));
            simulator.schedule(simulator.chooseDuration(Duration.ofSeconds(2)), () -> {
                workers.keySet().forEach(worker -> runningQuarters.merge(worker, -quarterCount, Integer::sum));
                finish.run();
            });
        }));
    }

    /** Queries that begin to wait in the same 10 ms have the same time, as with a coarse clock. */
    private PermitClient createClient(SimulatedTransport coordinator, ResourceRequest resources) {
        return new PermitClient(
                coordinator,
                resources,
                featureLevels.getAsInt(),
                1 + coordinator.getControlLoop().getNanos() / 10_000_000);
    }

    /** Runs queries of role 0 on worker, one after another, each for up to maxDuration. */
    private void repeatQueries(WorkerInfo worker, Duration maxDuration) {
        SimulatedTransport coordinator = network.getProcess("worker-0");
        PermitClient client = createClient(coordinator, createRequest(3 * ++startedCount, Admission.RESERVED));
        client.acquirePermits(Map.of(worker, Long.MAX_VALUE))
                .thenRun(() -> simulator.schedule(simulator.chooseDuration(maxDuration), () -> {
                    client.close();
                    repeatQueries(worker, maxDuration);
                }));
    }

    private Map<WorkerInfo, Long> createWideQueryBytes() {
        return servers.keySet().stream().collect(Collectors.toMap(worker -> worker, _ -> Long.MAX_VALUE));
    }

    private static ResourceRequest createRequest(int permitId, Admission admission) {
        return ResourceRequest.newBuilder()
                .setPermitId(permitId)
                .setRoleId(permitId % 3)
                .setAdmission(admission)
                .build();
    }

    /** A query that holds 32 MiB of pages from its start until it is canceled. */
    private static final class GrownQuery implements QueryHandle {
        private final CompletableFuture<Void> completionFuture = new CompletableFuture<>();

        @Override
        public CompletableFuture<Void> getCompletionFuture() {
            return completionFuture;
        }

        @Override
        public CompletableFuture<Void> getGrowthFuture() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public long getInFlightBytes() {
            return completionFuture.isDone() ? 0 : 32 << 20;
        }

        @Override
        public void cancelQuery(NyalaException cause) {
            completionFuture.completeExceptionally(cause);
        }

        @Override
        public ExecutionStatistics getStatistics() {
            return new ExecutionStatistics(0, 0, 0, 0, 0, List.of());
        }
    }
}
