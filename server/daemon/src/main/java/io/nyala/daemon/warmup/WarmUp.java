package io.nyala.daemon.warmup;

import io.nyala.common.FileTrees;
import io.nyala.common.NyalaException;
import io.nyala.coordinator.Coordinator;
import io.nyala.daemon.session.LocalSession;
import io.nyala.execution.ExecutionConfig;
import io.nyala.execution.ExecutionEngine;
import io.nyala.execution.scan.FileTableAccess;
import io.nyala.execution.spill.DiskLimit;
import io.nyala.health.FixedMembership;
import io.nyala.health.WorkerInfo;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import io.nyala.storage.LocalFileStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs common statements on two private workers inside this process, with small tables of their own, so that the first
 * real queries do not pay for class initialisation, call site linkage and interpreted kernels. It needs no other node, and leaves nothing in
 * the cluster's metadata, history or metrics. See journal/cold-start.md.
 */
public final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final ExecutionConfig EXECUTION_CONFIG = new ExecutionConfig(2, 32 << 20, 32 << 20);

    private static final Pattern QUERY_PATTERN = Pattern.compile("\\A(--.*\n)*(SELECT|WITH) ");

    private static final Duration FIRST_ROUND_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_IGNORED_START_COUNT = 10;

    /** The earlier rounds are short, so that the planner is compiled before the worker joins. */
    static final int FIRST_LARGE_ROUND_INDEX = 8;

    private final CountDownLatch firstRoundEnded = new CountDownLatch(1);
    private final Path directory;
    private final List<NettyTransport> transports = new ArrayList<>();
    private final List<ExecutionEngine> engines = new ArrayList<>();
    private final List<LocalSession> sessions = new ArrayList<>();
    private int statementCount;

    WarmUp(Path directory) {
        this.directory = directory;
    }

    /** Returns the statements that create the tables, query them, and change them. */
    public static List<String> readStatements() throws IOException {
        return List.of(readResource("warm-up.sql").split(";\n", 0));
    }

    /** Returns the statements that set a session up for a round. Small tables alone would get cached results, and no exchange. */
    public static String getRoundSettings(int roundIndex) {
        return switch (roundIndex % 4) {
            case 0 -> "RESET ALL";
            case 2 -> "RESET ALL; SET query_cache = off";
            default ->
                "SET query_cache = off; SET node_opening_micros = 0;"
                        + " SET disabled_optimizer_rules = 'check_benefits,gather_small_inputs'";
        };
    }

    private static String readResource(String name) throws IOException {
        try (InputStream input = Objects.requireNonNull(WarmUp.class.getResourceAsStream(name))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    /** Returns the statements of readStatements that only read. */
    public static List<String> readQueries() throws IOException {
        return readStatements().stream().filter(QUERY_PATTERN.asPredicate()).toList();
    }

    /**
     * Returns after the first round, which links the code, and at the latest when all rounds are done or timeout has
     * passed. The remaining rounds then run in the background until the worker has real work or the result is closed.
     * Uses and then deletes directory. A failure, such as a full disk, is logged: a cold worker is still a worker.
     */
    public static AutoCloseable startRounds(Path directory, int roundCount, Duration timeout, BooleanSupplier hasWork)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        WarmUp warmUp = new WarmUp(directory);
        AtomicBoolean isClosed = new AtomicBoolean();
        Thread thread = Thread.ofPlatform()
                .daemon()
                .name("warm-up")
                .start(() -> warmUp.runAndClose(roundCount, () -> isClosed.get() || hasWork.getAsBoolean()));
        if (warmUp.firstRoundEnded.await(FIRST_ROUND_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
            thread.join(timeout.minusNanos(System.nanoTime() - startNanos));
        }
        return () -> {
            isClosed.set(true);
            thread.join(FIRST_ROUND_TIMEOUT);
        };
    }

    /** A few queries, such as a readiness check, must not end the warm-up, since they compile almost nothing. */
    public static boolean hasSteadyWork(Coordinator coordinator) {
        return coordinator.getQueryRunner().getReceivedStartCount() > MAX_IGNORED_START_COUNT
                || coordinator.getQueryHistory().getRunningQueryCount() > 1;
    }

    private void runAndClose(int roundCount, BooleanSupplier isStopped) {
        long startNanos = System.nanoTime();
        try (WarmUp warmUp = this) {
            warmUp.runStatements(roundCount, isStopped);
            LOG.info(
                    "Warmed up with {} statements in {} ms",
                    statementCount,
                    (System.nanoTime() - startNanos) / 1_000_000);
        } catch (IOException | UncheckedIOException | NyalaException e) {
            LOG.warn("The warm-up failed, so the first queries will be slower", e);
        } finally {
            firstRoundEnded.countDown();
        }
    }

    @Override
    public void close() {
        sessions.forEach(LocalSession::close);
        engines.forEach(ExecutionEngine::close);
        transports.forEach(NettyTransport::close);
        FileTrees.deleteTree(directory);
    }

    /** The workers take turns as coordinator, so that each has files which the other must read through it. */
    int runStatements(int roundCount, BooleanSupplier isStopped) throws IOException {
        FileTrees.deleteTree(directory);
        startWorkers();
        executeStatements(readStatements(), isStopped);
        firstRoundEnded.countDown();
        List<String> queries = readQueries();
        for (int roundIndex = 1; roundIndex < roundCount && !isStopped.getAsBoolean(); roundIndex++) {
            for (LocalSession session : sessions) {
                session.executeStatement(getRoundSettings(roundIndex));
            }
            if (roundIndex == FIRST_LARGE_ROUND_INDEX) {
                executeStatements(List.of(readResource("more-rows.sql")), isStopped);
            }
            executeStatements(queries, isStopped);
        }
        return statementCount;
    }

    private void executeStatements(List<String> statements, BooleanSupplier isStopped) {
        for (int index = 0; index < statements.size() && !isStopped.getAsBoolean(); index++) {
            sessions.get(statementCount++ % sessions.size()).executeStatement(statements.get(index));
        }
    }

    private void startWorkers() throws IOException {
        List<WorkerInfo> workers = new ArrayList<>();
        for (String name : List.of("warm-up-1", "warm-up-2")) {
            transports.add(NettyTransport.start(TransportConfig.forLoopback(name)));
            NodeIdentity identity = transports.getLast().getLocalIdentity();
            workers.add(WorkerInfo.createAlive(
                    name, identity.incarnation(), transports.getLast().getLocalAddress(), name));
        }
        MemoryMetadataService metadata = new MemoryMetadataService();
        for (int index = 0; index < workers.size(); index++) {
            WorkerInfo worker = workers.get(index);
            LocalFileStore store = new LocalFileStore(directory.resolve("files"), worker.name());
            engines.add(new ExecutionEngine(EXECUTION_CONFIG, new FileTableAccess(store)));
            Coordinator coordinator = new Coordinator(
                    transports.get(index),
                    new FixedMembership(
                            workers.stream().collect(Collectors.toMap(WorkerInfo::name, info -> info)), worker.name()),
                    metadata,
                    store,
                    engines.getLast(),
                    EXECUTION_CONFIG,
                    directory.resolve(worker.name()),
                    DiskLimit.ofBytes(Long.MAX_VALUE),
                    null);
            sessions.add(new LocalSession(coordinator, "admin"));
        }
    }
}
