package io.nyala.testing.fault.history;

import io.nyala.testing.fault.history.Event.Outcome;
import io.nyala.testing.harness.Await;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Concurrent clients that read and write through random workers, and reconnect whenever one is away. */
final class Workload {
    static final int DEFAULT_ATTEMPT_COUNT = 3;
    private static final List<Probe> ALL_PROBES = List.of(Probe.values());
    private static final Duration FINAL_CHECK_TIMEOUT = Duration.ofMinutes(3);
    private static final int OPERATIONS_PER_CONNECTION = 10;
    private static final int MAX_PAST_VERSION_COUNT = 300;
    private static final int LOAD_REPETITION_COUNT = 3;
    private static final int PREPARED_REPETITION_COUNT = 4;
    private static final int PRODUCER_COUNT = 4;

    /** Exceeds the time in which a write may follow an abandoned commit, or miss it. */
    private static final Duration RELOAD_DELAY = Duration.ofSeconds(3);

    private static final Executor THREAD_PER_TASK =
            task -> Thread.ofPlatform().daemon().start(task);

    private final HistoryFile history;
    private final List<WorkerUri> endpoints;
    private final Duration statementTimeout;
    private final boolean isSyncOnly;
    private final SplittableRandom seedSource;
    private final String schemaName;
    private final AtomicInteger writeCount = new AtomicInteger();
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final List<CompletableFuture<Void>> clientFutures = new ArrayList<>();
    private long setupVersion;

    /** Used by one thread at a time. */
    private static final class ProducerState {
        final String id;
        int sequence;
        int writeId;
        boolean isAcknowledged = true;

        ProducerState(String id) {
            this.id = id;
        }
    }

    Workload(HistoryFile history, List<WorkerUri> endpoints, long seed, Duration statementTimeout, boolean isSyncOnly) {
        this.history = history;
        this.endpoints = endpoints;
        this.statementTimeout = statementTimeout;
        this.isSyncOnly = isSyncOnly;
        this.seedSource = new SplittableRandom(seed);
        this.schemaName = "history_" + Long.toUnsignedString(seed);
    }

    /** Creates the tables in a schema named after the seed, which must be new to the cluster, and starts the clients. */
    void startClients() throws SQLException {
        try (Client client = createClient(DEFAULT_ATTEMPT_COUNT)) {
            Await.waitUntil("a worker accepts a connection", () -> connectToAnyWorker(client, seedSource));
            client.executeSql("CREATE SCHEMA " + schemaName);
            for (String sql : Probe.SETUP_STATEMENTS) {
                client.executeSql(sql);
            }
            client.runRead(ALL_PROBES, false);
            setupVersion = client.getHighestVersion();
        }
        for (int attemptCount : new int[] {1, DEFAULT_ATTEMPT_COUNT, DEFAULT_ATTEMPT_COUNT, DEFAULT_ATTEMPT_COUNT}) {
            startClient(attemptCount, 200, this::runRandomRead);
        }
        startClient(
                DEFAULT_ATTEMPT_COUNT,
                200,
                (client, random) -> client.runCacheableRead(ALL_PROBES.get(random.nextInt(ALL_PROBES.size()))));
        startWriter(WriteKind.LOAD, 1000);
        startWriter(WriteKind.LOAD, 1000);
        startWriter(WriteKind.APPEND, 1000);
        startWriter(WriteKind.OVERWRITE, 1000);
        startWriter(WriteKind.OVERWRITE, 1000);
        startWriter(WriteKind.LEDGER_APPEND, 2000);
        for (WriteKind kind : List.of(
                WriteKind.READ_OVERWRITE,
                WriteKind.READ_TRUNCATE,
                WriteKind.READ_DROP_PARTITION,
                WriteKind.READ_DROP_TABLE)) {
            startWriter(kind, 6000);
        }
        for (WriteKind kind : List.of(
                WriteKind.UPDATE_ROWS,
                WriteKind.DELETE_ROWS,
                WriteKind.MERGE_ROWS,
                WriteKind.UPDATE_LIST,
                WriteKind.UPDATE_LIST)) {
            startWriter(kind, 3000);
        }
        startWriter(WriteKind.ALTER, 2000);
        startWriter(WriteKind.COPY, 2000);
        for (int index = 0; index < 3; index++) {
            startWriter(WriteKind.TEMPORARY_APPEND, 1000);
            startWriter(WriteKind.UNDROP, 1000);
            startWriter(WriteKind.KEYED_APPEND, 1000);
            startWriter(WriteKind.UPSERT, 3000);
        }
        startClient(DEFAULT_ATTEMPT_COUNT, 600, Workload::runPreparedReads);
        for (int index = 0; index < 2; index++) {
            startClient(DEFAULT_ATTEMPT_COUNT, 1000, this::abandonAndReload);
        }
        List<ProducerState> producers = IntStream.range(0, PRODUCER_COUNT)
                .mapToObj(index -> new ProducerState(schemaName + "-" + index))
                .toList();
        startClient(DEFAULT_ATTEMPT_COUNT, 4000, (_, random) -> runProducers(producers, random));
    }

    void stopClients() {
        stopSignal.countDown();
        clientFutures.forEach(CompletableFuture::join);
    }

    /** Makes one sync write, which orders all earlier ones before it, and then reads everything on every remaining worker. */
    void runFinalReads(Predicate<String> isRemainingWorker) {
        try (Client client = createClient(DEFAULT_ATTEMPT_COUNT)) {
            Await.waitUntil(
                    "a sync write succeeds after the faults",
                    FINAL_CHECK_TIMEOUT,
                    () -> connectToAnyWorker(client, seedSource)
                            && client.runWrite(WriteKind.APPEND, writeCount.incrementAndGet(), true)
                                    == Outcome.ACKNOWLEDGED);
            for (WorkerUri endpoint : endpoints.stream()
                    .filter(candidate -> isRemainingWorker.test(candidate.name()))
                    .toList()) {
                Await.waitUntil(
                        endpoint.name() + " answers after the faults",
                        FINAL_CHECK_TIMEOUT,
                        () -> client.connectTo(endpoint, false, false) && client.runRead(ALL_PROBES, true));
            }
        } catch (AssertionError e) {
            history.appendEvent(new Event.Incident("P6", String.valueOf(e.getMessage())));
        }
    }

    private void startWriter(WriteKind kind, int maxPauseMillis) {
        List<Probe> probes = ALL_PROBES.stream()
                .filter(probe -> kind.getSetName().equals(probe.setName))
                .limit(1)
                .toList();
        startClient(DEFAULT_ATTEMPT_COUNT, maxPauseMillis, (client, random) -> {
            int writeId = writeCount.incrementAndGet();
            boolean isSync = random.nextBoolean() || isSyncOnly;
            Outcome outcome = client.runWrite(kind, writeId, isSync);
            if (kind == WriteKind.LOAD && outcome == Outcome.UNKNOWN) {
                for (int count = 0; count < LOAD_REPETITION_COUNT && outcome != Outcome.ACKNOWLEDGED; count++) {
                    if (connectToAnyWorker(client, random)) {
                        outcome = client.runWrite(kind, writeId, isSync);
                    }
                }
            }
            if (client.isConnected() && random.nextBoolean()) {
                client.runRead(probes, false);
            }
        });
    }

    private void abandonAndReload(Client client, SplittableRandom random) {
        int writeId = writeCount.incrementAndGet();
        boolean isSync = random.nextBoolean() || isSyncOnly;
        client.runWrite(WriteKind.ABANDONED_APPEND, writeId, isSync, 1 << random.nextInt(10));
        LockSupport.parkNanos(RELOAD_DELAY.toNanos());
        if (connectToAnyWorker(client, random)) {
            client.runWrite(WriteKind.RELOAD, writeId, isSync);
        }
    }

    /** Each producer sends its next write, or its last one again: always if that was not acknowledged, and otherwise at random. */
    private void runProducers(List<ProducerState> producers, SplittableRandom random) {
        WorkerUri endpoint = endpoints.get(random.nextInt(endpoints.size()));
        Phaser start = new Phaser(producers.size());
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        for (ProducerState producer : producers) {
            if (producer.isAcknowledged && (producer.sequence == 0 || random.nextInt(8) > 0)) {
                producer.sequence++;
                producer.writeId = writeCount.incrementAndGet();
                producer.isAcknowledged = false;
            }
            writes.add(CompletableFuture.runAsync(() -> runProducer(producer, endpoint, start), THREAD_PER_TASK));
        }
        writes.forEach(CompletableFuture::join);
    }

    private void runProducer(ProducerState producer, WorkerUri endpoint, Phaser start) {
        try (Client client = createClient(DEFAULT_ATTEMPT_COUNT)) {
            boolean isReady;
            try {
                isReady =
                        client.connectTo(endpoint, false, false) && client.setProducer(producer.id, producer.sequence);
            } finally {
                start.arriveAndAwaitAdvance();
            }
            if (isReady && client.runWrite(WriteKind.PRODUCER_APPEND, producer.writeId, true) == Outcome.ACKNOWLEDGED) {
                producer.isAcknowledged = true;
            }
        }
    }

    private static void runPreparedReads(Client client, SplittableRandom random) {
        Probe probe = ALL_PROBES.get(random.nextInt(ALL_PROBES.size()));
        for (int count = 0; count < PREPARED_REPETITION_COUNT && client.isConnected(); count++) {
            client.runPreparedRead(probe);
        }
    }

    private void runRandomRead(Client client, SplittableRandom random) {
        Probe first = ALL_PROBES.get(random.nextInt(ALL_PROBES.size()));
        boolean hasSucceeded = client.runRead(
                Arrays.stream(Probe.values())
                        .filter(probe -> probe == first || random.nextInt(4) == 0)
                        .toList(),
                false);
        if (hasSucceeded && random.nextInt(8) == 0) {
            client.runPastRead(
                    Probe.PAST_PROBES.get(random.nextInt(Probe.PAST_PROBES.size())),
                    Math.max(setupVersion, client.getHighestVersion() - random.nextInt(MAX_PAST_VERSION_COUNT)));
        }
    }

    private void startClient(int attemptCount, int maxPauseMillis, BiConsumer<Client, SplittableRandom> operation) {
        SplittableRandom random = seedSource.split();
        Runnable loop = () -> {
            try (Client client = createClient(attemptCount)) {
                while (!stopSignal.await(random.nextInt(maxPauseMillis), TimeUnit.MILLISECONDS)) {
                    if ((client.isConnected() && random.nextInt(OPERATIONS_PER_CONNECTION) > 0)
                            || connectToAnyWorker(client, random)) {
                        operation.accept(client, random);
                    }
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        };
        clientFutures.add(CompletableFuture.runAsync(loop, THREAD_PER_TASK));
    }

    private boolean connectToAnyWorker(Client client, SplittableRandom random) {
        return client.connectTo(
                endpoints.get(random.nextInt(endpoints.size())), random.nextBoolean(), random.nextBoolean());
    }

    private Client createClient(int maxAttemptCount) {
        return new Client(history, schemaName, statementTimeout, maxAttemptCount);
    }
}
