package io.nyala.testing.simulation.query;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryQuota;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.health.FailureDetectorConfig;
import io.nyala.health.MembershipClient;
import io.nyala.rpc.Registration;
import io.nyala.runtime.attempt.AttemptRuntime;
import io.nyala.runtime.attempt.EventQueue;
import io.nyala.runtime.attempt.FaultDeadline;
import io.nyala.runtime.attempt.QueryEnvironment;
import io.nyala.runtime.attempt.QueryOutcome;
import io.nyala.runtime.attempt.QueryResult;
import io.nyala.runtime.attempt.QuerySupervisor;
import io.nyala.runtime.attempt.RunOptions;
import io.nyala.runtime.history.AttemptProfile;
import io.nyala.runtime.spool.SpoolDirectory;
import io.nyala.storage.local.ReplicaFailureException;
import io.nyala.testing.simulation.MembershipCluster;
import io.nyala.testing.simulation.SimulatedNetwork;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import io.nyala.worker.FragmentHost;
import io.nyala.worker.HostServices;
import io.nyala.worker.exchange.ExchangeService;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** The real supervisors, fragment hosts, exchanges and membership of several workers, around ModelExecution. */
final class QueryCluster {
    private static final long FILE_NANOS = 1_000_000;

    private record Worker(SimulatedTransport process, FragmentHost host, AttemptRuntime runtime) {}

    final Simulator simulator;
    final SimulatedNetwork network;
    final MembershipCluster membership;
    /** How many times longer than usual a worker's scans take. */
    final Map<String, Integer> slowdowns = new HashMap<>();
    /** By file id, how many times the usual processor time its scan takes on any worker. */
    final Map<Long, Integer> fileCosts = new HashMap<>();
    /** The error of a worker's scans. */
    final Map<String, NyalaException> scanErrors = new HashMap<>();
    /** Takes a worker's name and a file id. */
    BiPredicate<String, Long> isReplicaDamaged = (_, _) -> false;

    /** The worker of each scan of a file, in order. */
    final List<String> scanningWorkerNames = new ArrayList<>();

    /** The worker that has last begun to scan each file. */
    final Map<Long, String> scannerNamesByFileId = new HashMap<>();

    private final List<ModelExecution> executions = new ArrayList<>();
    private final Map<String, Worker> workers = new TreeMap<>();
    private final SpoolDirectory spools = new SpoolDirectory(
            Path.of("unused"),
            new MemoryQuota(new MemoryPool(1L << 40), "results", Long.MAX_VALUE),
            DiskLimit.ofBytes(0));

    QueryCluster(long seed, int workerCount) {
        simulator = new Simulator(seed);
        network = new SimulatedNetwork(simulator);
        membership = new MembershipCluster(network, workerCount, FailureDetectorConfig.DEFAULT, true);
        membership.startHealthService();
        membership.getWorkerNames().forEach(this::startWorker);
        simulator.runFor(Duration.ofSeconds(3));
    }

    /** Starts or restarts the process of a worker. */
    void startWorker(String name) {
        MembershipClient client = membership.startWorker(name);
        SimulatedTransport process = network.getProcess(name);
        FragmentHost host = new FragmentHost(new HostServices(
                process,
                (fragments, _) -> {
                    executions.add(new ModelExecution(
                            process,
                            file -> startScan(name, file.fileId()),
                            slowdowns.getOrDefault(name, 1),
                            fragments));
                    return executions.getLast();
                },
                new ExchangeService(process),
                (_, _, _) -> {},
                process,
                null));
        workers.put(name, new Worker(process, host, new AttemptRuntime(process, client, host, 1)));
    }

    Run startQuery(String coordinatorName, ModelQuery query, RunOptions options) {
        return startQuery(coordinatorName, query, options, new HashSet<>(), new FaultDeadline());
    }

    /** @param suspectNames like faultDeadline, shared by the queries of one statement */
    Run startQuery(
            String coordinatorName,
            ModelQuery query,
            RunOptions options,
            Set<String> suspectNames,
            FaultDeadline faultDeadline) {
        return new Run(workers.get(coordinatorName), query, options, suspectNames, faultDeadline);
    }

    /** Returns the hosted attempts and open streams of all running processes. */
    int getResourceCount() {
        return workers.values().stream()
                .filter(worker -> !worker.process().isKilled())
                .mapToInt(worker ->
                        worker.host().getAttemptCount() + worker.host().getOpenStreamCount())
                .sum();
    }

    long getReceivedStartCount(String workerName) {
        return workers.get(workerName).host().getReceivedStartCount();
    }

    /** Returns the processor time of all scans so far, also of the cancelled ones. */
    long sumCpuNanos() {
        return executions.stream()
                .mapToLong(execution -> execution.getStatistics().cpuNanos())
                .sum();
    }

    private long startScan(String name, long fileId) {
        if (isReplicaDamaged.test(name, fileId)) {
            throw new ReplicaFailureException(name, fileId, "it is corrupt", null);
        }
        if (scanErrors.containsKey(name)) {
            throw scanErrors.get(name);
        }
        scanningWorkerNames.add(name);
        scannerNamesByFileId.put(fileId, name);
        return FILE_NANOS * slowdowns.getOrDefault(name, 1) * fileCosts.getOrDefault(fileId, 1);
    }

    /** One query on its coordinator. It checks its own result. */
    final class Run implements EventQueue {
        final SimulatedTransport process;
        final QuerySupervisor supervisor;
        final long startNanos = simulator.getNanos();
        boolean isEnded;
        Duration elapsed;
        NyalaException error;
        QueryResult result;
        Consumer<AttemptProfile> sampleListener = _ -> {};

        private final ModelQuery query;
        private final Queue<Runnable> events = new ArrayDeque<>();
        private Registration timer = () -> {};

        private Run(
                Worker coordinator,
                ModelQuery query,
                RunOptions options,
                Set<String> suspectNames,
                FaultDeadline faultDeadline) {
            this.process = coordinator.process();
            this.query = query;
            supervisor = new QuerySupervisor(
                    coordinator.runtime(),
                    new QueryEnvironment(
                            "query",
                            this,
                            simulator.getRandom(),
                            spools::createSpool,
                            _ -> {},
                            suspectNames,
                            faultDeadline),
                    query.createRequest(options));
            events.add(() -> supervisor.startQuery(supervisor.createSchedule()));
            process.execute(this::pollSupervisor);
        }

        @Override
        public void postEvent(Runnable event, boolean isUrgent) {
            events.add(event);
            if (isUrgent) {
                process.execute(this::pollSupervisor);
            }
        }

        /** Ends the query as a cancel request does. */
        void cancelQuery() {
            postEvent(
                    () -> {
                        throw new NyalaException(SqlState.QUERY_CANCELED, "canceled");
                    },
                    true);
        }

        Run awaitEnd(Duration timeout) {
            simulator.runUntil("the query has ended", timeout, () -> isEnded);
            return this;
        }

        private void pollSupervisor() {
            if (isEnded) {
                return;
            }
            timer.close();
            try {
                while (!events.isEmpty()) {
                    events.remove().run();
                }
                QueryOutcome outcome = supervisor.pollOutcome();
                if (outcome == null) {
                    supervisor.pollProgress().ifPresent(sampleListener);
                    timer = process.schedule(Duration.ofNanos(supervisor.getTickNanos()), this::pollSupervisor);
                    return;
                }
                if (outcome instanceof QueryOutcome.Failed(NyalaException failure)) {
                    throw failure;
                }
                result = ((QueryOutcome.Succeeded) outcome).result();
                checkResult();
            } catch (NyalaException e) {
                error = e;
            }
            isEnded = true;
            elapsed = Duration.ofNanos(simulator.getNanos() - startNanos);
            supervisor.close();
        }

        private void checkResult() {
            try (QueryResult _ = result) {
                LongStream.Builder rows = LongStream.builder();
                result.rows()
                        .readBatches()
                        .forEachRemaining(
                                batch -> ModelExecution.readRows(batch).forEach(rows));
                if (!Arrays.equals(rows.build().sorted().toArray(), query.getExpectedRows())) {
                    throw new AssertionError("the result does not hold each row of each file exactly once");
                }
            }
        }
    }
}
