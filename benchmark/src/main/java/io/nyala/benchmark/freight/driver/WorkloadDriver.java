package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.ShipmentUpserts;
import io.nyala.benchmark.freight.driver.RunObserver.Timeline;
import io.nyala.benchmark.freight.driver.RunRecord.Fault;
import io.nyala.benchmark.freight.driver.RunRecord.QueryOutcome;
import io.nyala.benchmark.freight.driver.SessionPool.Session;
import io.nyala.benchmark.freight.query.FreightQuery;
import io.nyala.benchmark.freight.query.QueryClass;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleUnaryOperator;

/**
 * Sends open-loop traffic. Arrivals follow a Poisson process, with dashboards in bursts, and wait for an idle session.
 * Latency counts from the scheduled arrival to the last row.
 */
public final class WorkloadDriver {
    private static final int DASHBOARD_BURST_SIZE = 4;
    private static final String GREEDY_ROLE = "greedy";
    private static final int STANDING_QUERY_COUNT = 1000;
    /** A session that waits this long for a byte gives up its query and its connection. */
    private static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(30);
    /** The workload specifies that a sweep runs on every node, as 5,000 or more instances. */
    private static final int SWEEP_INSTANCES_PER_NODE = 23;

    /** How the driver reaches an engine. */
    public interface Target {
        Connection openSession(int sessionIndex) throws SQLException;

        default String formatSql(FreightQuery query) {
            return query.sql();
        }
    }

    private record Arrival(double seconds, QueryClass queryClass, long seed, boolean isStanding, boolean isGreedy) {}

    private final FreightData data;
    private final Target target;
    private final TrafficOptions options;
    private final WriteTraffic writes;
    private final SessionPool sessions;
    private final SessionPool trackingSessions;
    private final SessionPool greedySessions;
    private final LoginRole greedyRole;
    private final LoginRole writerRole;
    private final int upsertPeriod;
    private final List<String> workerUrls;
    private final long runId = System.currentTimeMillis();
    private final Queue<QueryOutcome> outcomes = new ConcurrentLinkedQueue<>();
    private volatile boolean stopped;

    /** Spreads the sessions over the Nyala workers at urls. */
    public WorkloadDriver(FreightData data, List<String> urls, TrafficOptions options) {
        this(data, sessionIndex -> openConnection(urls.get(sessionIndex % urls.size())), urls, options);
    }

    /** @param writeUrls the Nyala workers that take the writes, or none if target is another engine */
    public WorkloadDriver(FreightData data, Target target, List<String> writeUrls, TrafficOptions options) {
        this.data = data;
        this.target = target;
        this.options = options;
        this.sessions = new SessionPool(target, options.sessionCount, options.settings);
        this.trackingSessions = new SessionPool(target, (int) Math.ceil(options.trackingRate), options.settings);
        this.greedyRole = new LoginRole(GREEDY_ROLE, writeUrls);
        this.writerRole = new LoginRole(WriteTraffic.ROLE_NAME, writeUrls);
        List<String> greedyUrls = greedyRole.listUrls();
        this.greedySessions = new SessionPool(
                sessionIndex -> openConnection(greedyUrls.get(sessionIndex % greedyUrls.size())),
                (int) Math.ceil(options.sessionCount * options.greedyRate / options.rate),
                options.settings);
        this.upsertPeriod = ShipmentUpserts.computePeriod(data, options.upsertRate * data.sliceShare);
        this.workerUrls = writeUrls;
        this.writes = new WriteTraffic(data, options.writesAsAnalysts ? writeUrls : writerRole.listUrls());
    }

    public RunRecord runWorkload(RunObserver... observers)
            throws SQLException, InterruptedException, ExecutionException {
        resetTables(data, workerUrls);
        if (!options.isReadOnly && !options.writesAsAnalysts) {
            writerRole.prepareRole(WriteTraffic.formatOwnerChanges());
        }
        if (options.greedyRate > 0) {
            greedyRole.prepareRole("GRANT SELECT ON ALL TABLES IN SCHEMA public TO " + GREEDY_ROLE);
        }
        for (SessionPool pool : List.of(sessions, trackingSessions, greedySessions)) {
            pool.openSessions(options.seed);
        }
        List<Arrival> arrivals = drawArrivals();
        int sentCount = 0;
        long startEpochMillis = System.currentTimeMillis();
        long startNanos = System.nanoTime();
        long measuredNanos =
                startNanos + Duration.ofSeconds(options.warmupSeconds).toNanos();
        Timeline timeline = new Timeline(
                startNanos,
                measuredNanos,
                measuredNanos + Duration.ofSeconds(options.durationSeconds).toNanos());
        List<Future<List<Fault>>> observations = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool();
                ExecutorService queryExecutor = Executors.newVirtualThreadPerTaskExecutor()) {
            if (!options.isReadOnly) {
                writes.startWrites(executor, options, new ShipmentUpserts(data, upsertPeriod), timeline.endNanos());
            }
            for (RunObserver observer : observers) {
                observations.add(executor.submit(() -> observer.observeRun(timeline)));
            }
            for (Arrival arrival : arrivals) {
                if (stopped) {
                    break;
                }
                sentCount++;
                long dueNanos = startNanos + (long) (arrival.seconds() * 1e9);
                sleepUntil(dueNanos);
                queryExecutor.execute(() -> outcomes.add(runQuery(arrival, dueNanos)));
            }
        }
        Map<Long, QueryBreakdown> breakdowns;
        try (sessions;
                trackingSessions;
                greedySessions) {
            breakdowns = readBreakdowns();
        }
        if (outcomes.size() != sentCount) {
            throw new IllegalStateException(
                    "%d of %d arrivals have no outcome".formatted(sentCount - outcomes.size(), sentCount));
        }
        List<Fault> faults = new ArrayList<>();
        for (Future<List<Fault>> observation : observations) {
            faults.addAll(observation.get());
        }
        return new RunRecord(
                data.seed,
                data.scale,
                data.hasAllTables,
                data.sliceShare,
                upsertPeriod,
                options.rate,
                startEpochMillis,
                options.warmupSeconds,
                List.copyOf(outcomes),
                List.copyOf(writes.outcomes),
                faults,
                breakdowns);
    }

    public boolean hasOutcomes() {
        return !outcomes.isEmpty();
    }

    /** Ends a run without writes early. */
    public void stopArrivals() {
        stopped = true;
    }

    /** Undoes the writes of an earlier run. */
    public static void resetTables(FreightData data, List<String> urls) throws SQLException {
        new WriteTraffic(data, urls).resetTables();
    }

    public static void sleepUntil(long dueNanos) {
        while (dueNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
    }

    static double getElapsedMillis(long startNanos) {
        return (double) (System.nanoTime() - startNanos) / 1e6;
    }

    private static Connection openConnection(String url) throws SQLException {
        Connection connection = BenchmarkCluster.openConnection(url);
        connection.setNetworkTimeout(Runnable::run, (int) NETWORK_TIMEOUT.toMillis());
        return connection;
    }

    private Map<Long, QueryBreakdown> readBreakdowns() {
        if (workerUrls.isEmpty()) {
            return Map.of();
        }
        try (Connection connection = WriterSession.connectToAnyWorker(workerUrls)) {
            return QueryBreakdown.readBreakdowns(connection, runId);
        } catch (SQLException e) {
            // The clients' figures of an overloaded or faulted cluster are worth keeping without the server's.
            System.out.println("Could not read system.queries: " + e.getMessage());
            return Map.of();
        }
    }

    private List<Arrival> drawArrivals() {
        List<Arrival> arrivals = new ArrayList<>();
        for (QueryClass queryClass : options.classes) {
            // A lookup's work does not shrink with the data, so a slice gets only its share of the lookups.
            double share = queryClass.getShare() * (queryClass == QueryClass.LOOKUP ? data.sliceShare : 1);
            arrivals.addAll(drawStream(queryClass, false, count -> options.getArrivalSeconds(count / share)));
            arrivals.addAll(drawStream(queryClass, true, count -> count / share / options.greedyRate));
        }
        arrivals.addAll(drawStream(QueryClass.TRACKING, false, count -> count / options.trackingRate));
        arrivals.sort(Comparator.comparingDouble(Arrival::seconds));
        return arrivals;
    }

    /**
     * With one stream per class, runs of one seed send the same sequence of queries at any rate.
     *
     * @param arrivalSeconds the time by which a number of the stream's queries is expected
     */
    private List<Arrival> drawStream(QueryClass queryClass, boolean isGreedy, DoubleUnaryOperator arrivalSeconds) {
        SplittableRandom random =
                new SplittableRandom(options.seed + (isGreedy ? ~queryClass.ordinal() : queryClass.ordinal())).split();
        int burstSize = queryClass == QueryClass.DASHBOARD ? DASHBOARD_BURST_SIZE : 1;
        List<Arrival> arrivals = new ArrayList<>();
        for (double count = burstSize * random.nextExponential();
                arrivalSeconds.applyAsDouble(count) < options.warmupSeconds + options.durationSeconds;
                count += burstSize * random.nextExponential()) {
            for (int index = 0; index < burstSize; index++) {
                arrivals.add(
                        createArrival(arrivalSeconds.applyAsDouble(count), queryClass, random.nextLong(), isGreedy));
            }
        }
        return arrivals;
    }

    /** With probability repeatShare, the arrival is one of the standing queries of queryClass. */
    private Arrival createArrival(double seconds, QueryClass queryClass, long freshSeed, boolean isGreedy) {
        SplittableRandom random = new SplittableRandom(~freshSeed);
        if (options.repeatShare == null || random.nextDouble() >= options.repeatShare) {
            return new Arrival(seconds, queryClass, freshSeed, false, isGreedy);
        }
        long standingIndex = random.nextLong(Math.round(STANDING_QUERY_COUNT * queryClass.getShare()));
        long seed = options.seed + (long) queryClass.ordinal() * STANDING_QUERY_COUNT + standingIndex;
        return new Arrival(seconds, queryClass, seed, true, isGreedy);
    }

    private QueryOutcome runQuery(Arrival arrival, long dueNanos) {
        FreightQuery query = FreightQuery.createQuery(data, upsertPeriod, arrival.queryClass(), arrival.seed());
        WriteCounter counter = switch (query.liveTable()) {
            case NONE -> new WriteCounter();
            case SHIPMENTS -> writes.shipmentWrites;
            case UPSERTED_SHIPMENTS -> writes.upserts;
            case SENSOR_READINGS -> writes.partitionLoads;
        };
        String sql = QueryBreakdown.addTag(target.formatSql(query), runId, arrival.seed());
        if (arrival.queryClass() == QueryClass.SWEEP && data.hasFleetPartitions()) {
            sql = "SET LOCAL instances_per_node = %d; SET LOCAL node_opening_micros = 0; %s"
                    .formatted(SWEEP_INSTANCES_PER_NODE, sql);
        }
        if (options.repeatShare != null) {
            // Some templates have few distinct literals, so without a tag most fresh queries would repeat too.
            String tag = arrival.isStanding() ? "standing" : runId + " " + arrival.seed();
            sql = "SET LOCAL query_cache_tag = '" + tag + "'; " + sql;
        }
        int minWriteCount = 0;
        int workerIndex = -1;
        double sessionOpenSeconds = 0;
        SessionPool pool = arrival.isGreedy()
                ? greedySessions
                : arrival.queryClass() == QueryClass.TRACKING ? trackingSessions : sessions;
        List<String> rows = List.of();
        String error = null;
        try {
            Session session = pool.takeSession();
            sessionOpenSeconds = arrival.seconds() + (double) (session.openNanos() - dueNanos) / 1e9;
            workerIndex = session.index() % Math.max(1, workerUrls.size());
            minWriteCount = counter.acknowledgedCount.get();
            rows = executeQuery(pool, session, sql);
        } catch (SQLException | InterruptedException e) {
            error = query.templateName() + ": " + e.getMessage();
        }
        return new QueryOutcome(
                arrival.queryClass(),
                query.templateName(),
                arrival.seed(),
                arrival.seconds(),
                getElapsedMillis(dueNanos),
                AnswerChecker.computeDigest(rows),
                minWriteCount,
                counter.sentCount.get(),
                workerIndex,
                sessionOpenSeconds,
                arrival.isGreedy(),
                error);
    }

    private static List<String> executeQuery(SessionPool pool, Session session, String sql) throws SQLException {
        try (Statement statement = session.connection().createStatement()) {
            boolean hasRows = statement.execute(sql);
            while (!hasRows && statement.getUpdateCount() >= 0) {
                hasRows = statement.getMoreResults();
            }
            return AnswerChecker.readRows(statement.getResultSet());
        } finally {
            pool.returnSession(session);
        }
    }
}
