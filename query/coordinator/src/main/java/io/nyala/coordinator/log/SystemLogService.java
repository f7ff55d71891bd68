package io.nyala.coordinator.log;

import io.nyala.common.FatalErrors;
import io.nyala.common.NyalaException;
import io.nyala.common.ServiceSteps;
import io.nyala.common.SqlState;
import io.nyala.common.ThreadPools;
import io.nyala.coordinator.session.SessionServices;
import io.nyala.coordinator.system.SystemLog;
import io.nyala.coordinator.transaction.Transaction;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.proto.LogRequest;
import io.nyala.runtime.proto.LogWatermarks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Writes this worker's records of the system logs to disk, and takes its turns at loading those of all workers. Thread-safe. */
public final class SystemLogService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SystemLogService.class);

    /** A collector that hangs is replaced after this many rounds. */
    private static final int ROUNDS_PER_TURN = 15;

    private static final int LOAD_SENDER_SEGMENTS = 161;
    private static final int WRITES_PER_ROUND = 4;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(15);

    private final SessionServices services;
    private final RpcTransport transport;
    private final Path directory;
    private final Duration interval;
    private final Map<String, LogRecorder> recordersByName = new ConcurrentHashMap<>();
    private final Map<String, Integer> retentionDaysByName = new ConcurrentHashMap<>();
    private final Executor readExecutor = ThreadPools.createOnDemandPool("system-log-read", 1);

    /** Separate from loadExecutor, so that a round that waits for the catalog does not keep records from the disk. */
    private final ScheduledExecutorService storeExecutor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("system-log-store").daemon().factory());

    /** One thread, because concurrent first rounds of two logs would both create their schema. */
    private final ScheduledExecutorService loadExecutor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("system-log-load").daemon().factory());

    /** @param interval the time between two rounds of loading */
    public SystemLogService(SessionServices services, RpcTransport transport, Path directory, Duration interval) {
        this.services = services;
        this.transport = transport;
        this.directory = directory;
        this.interval = interval;
        transport.registerHandler(LogCollection.READ_SEGMENTS, message -> {
            LogRequest request = message.parsePayload(LogRequest.parser());
            LogRecorder recorder = getRecorder(request);
            message.respondWhenComplete(
                    CompletableFuture.supplyAsync(() -> recorder.readSegments(request), readExecutor));
        });
        transport.registerHandler(LOAD_SENDER_SEGMENTS, message -> {
            LogRequest request = message.parsePayload(LogRequest.parser());
            SystemLog log = getRecorder(request).getLog();
            if (request.getLoadsAllWorkers() && !services.metadata().isCatalogReachable()) {
                // Otherwise the rounds of a long outage would queue up.
                throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, "this worker cannot reach the catalog either");
            }
            String senderName = message.getSender().name();
            loadExecutor.execute(() -> ServiceSteps.runStep(
                    () -> message.respond(
                            request.getLoadsAllWorkers()
                                    ? runRound(log)
                                    : new LogCollection(log, services, transport).loadWorker(senderName)),
                    message::respondWithError));
        });
    }

    /** Starts to store and load log. Its table keeps the current day in UTC and retentionDays before. */
    public LogRecorder openLog(SystemLog log, int retentionDays) throws IOException {
        LogRecorder recorder = new LogRecorder(log, directory.resolve(log.name()));
        retentionDaysByName.put(log.name(), retentionDays);
        recordersByName.put(log.name(), recorder);
        scheduleTask(
                storeExecutor,
                log,
                interval.dividedBy(WRITES_PER_ROUND),
                "store",
                () -> writeSegments(recorder, false));
        scheduleTask(storeExecutor, log, POLL_INTERVAL, "store", () -> {
            if (recorder.isHalfFull()) {
                writeSegments(recorder, false);
            }
        });
        scheduleTask(loadExecutor, log, interval, "load", () -> {
            if (isCollector()) {
                runOrDelegateRound(log);
            }
        });
        return recorder;
    }

    /**
     * Has another worker load this one's records of logs, which may never be read from its disk again. Blocks until their tables
     * have them, or no worker can load them, or timeout has passed.
     */
    public void handOverRecords(List<SystemLog> logs, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (SystemLog log : logs) {
            LogRecorder recorder = recordersByName.get(log.name());
            if (recorder != null && (!handOverSegments(recorder, deadlineNanos) || recorder.hasUnreadableSegment())) {
                LOG.atLevel(isRemoved() ? Level.WARN : Level.INFO)
                        .log("This worker's latest records of system.{} are only on its disk", log.name());
            }
        }
    }

    @Override
    public void close() {
        storeExecutor.shutdown();
        loadExecutor.shutdown();
        for (LogRecorder recorder : recordersByName.values()) {
            ServiceSteps.runStep(
                    () -> writeSegments(recorder, true),
                    failure -> LOG.warn(
                            "Cannot store the last records of system.{}: {}",
                            recorder.getLog().name(),
                            failure.toString()));
        }
    }

    /** The cause of a failure may be this worker's own disk, or its own connection to the catalog. */
    private void runOrDelegateRound(SystemLog log) throws IOException {
        if (!services.metadata().isCatalogReachable()) {
            delegateRound(log);
            return;
        }
        try {
            runRound(log);
        } catch (IOException | RuntimeException e) {
            delegateRound(log);
            throw e;
        }
    }

    private void delegateRound(SystemLog log) {
        List<WorkerInfo> peers = listPeers();
        if (!peers.isEmpty()) {
            LogRequest request = LogRequest.newBuilder()
                    .setLogName(log.name())
                    .setLoadsAllWorkers(true)
                    .build();
            var _ = peers.get(ThreadLocalRandom.current().nextInt(peers.size()))
                    .getConnection(transport, Lane.BULK)
                    .request(LOAD_SENDER_SEGMENTS, request, LogWatermarks.parser(), LOAD_TIMEOUT);
        }
    }

    private LogWatermarks runRound(SystemLog log) throws IOException {
        new LogCollection(log, services, transport)
                .runRound(Objects.requireNonNull(retentionDaysByName.get(log.name())));
        return LogCollection.readWatermarks(log, services.metadata().getSnapshot());
    }

    private LogRecorder getRecorder(LogRequest request) {
        LogRecorder recorder = recordersByName.get(request.getLogName());
        if (recorder == null) {
            throw new NyalaException(
                    SqlState.CANNOT_CONNECT_NOW, "this worker does not record " + request.getLogName());
        }
        return recorder;
    }

    /** Returns whether the table has all segments of recorder. A concurrent round makes an attempt fail. */
    private boolean handOverSegments(LogRecorder recorder, long deadlineNanos) throws InterruptedException {
        String localName = transport.getLocalIdentity().name();
        SystemLog log = recorder.getLog();
        LogRequest request = LogRequest.newBuilder().setLogName(log.name()).build();
        for (int attemptCount = 0; ; attemptCount++) {
            List<WorkerInfo> peers = listPeers();
            try {
                // A blocked disk must not outlast the deadline.
                storeExecutor
                        .submit(() -> {
                            // Segments that the disk refuses are read from memory.
                            ServiceSteps.runStep(() -> writeSegments(recorder, true), _ -> {});
                            return true;
                        })
                        .get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                long lastSequence = recorder.getLastStoredSequence();
                LogWatermarks watermarks =
                        LogCollection.readWatermarks(log, services.metadata().getSnapshot());
                if (watermarks.getSequencesOrDefault(localName, 0) < lastSequence && !peers.isEmpty()) {
                    watermarks = peers.get(attemptCount % peers.size())
                            .getConnection(transport, Lane.BULK)
                            .request(LOAD_SENDER_SEGMENTS, request, LogWatermarks.parser(), LOAD_TIMEOUT)
                            .get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                }
                if (watermarks.getSequencesOrDefault(localName, 0) >= lastSequence) {
                    return true;
                }
            } catch (IOException | ExecutionException | TimeoutException e) {
                LOG.debug("Cannot hand over the records of system.{}", log.name(), e);
            }
            if (peers.isEmpty() || deadlineNanos - System.nanoTime() < RETRY_INTERVAL.toNanos()) {
                return false;
            }
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    private boolean isRemoved() {
        return services.metadata()
                        .getSnapshot()
                        .getWorkerLifecycle(transport.getLocalIdentity().name())
                == WorkerLifecycle.REMOVED;
    }

    private List<WorkerInfo> listPeers() {
        MetadataSnapshot snapshot = services.metadata().getSnapshot();
        String localName = transport.getLocalIdentity().name();
        return services.membership().getView().getAvailableWorkers().stream()
                .filter(worker -> !worker.name().equals(localName)
                        && snapshot.getWorkerLifecycle(worker.name()) != WorkerLifecycle.REMOVED)
                .toList();
    }

    /** Sequences follow the clock, so that they also grow across the loss of a disk, and the watermark if the clock is set back. */
    private void writeSegments(LogRecorder recorder, boolean writesAll) throws IOException {
        long watermark = LogCollection.readWatermarks(
                        recorder.getLog(), services.metadata().getSnapshot())
                .getSequencesOrDefault(transport.getLocalIdentity().name(), 0);
        recorder.writeSegments(Math.max(watermark + 1, Transaction.getNowMicros()), writesAll);
    }

    /** Workers with different views or clocks may both collect for a round, or neither. */
    private boolean isCollector() {
        List<WorkerInfo> workers = services.fileStore()
                .getMaintenanceView(services.membership().getView())
                .getAvailableWorkers();
        long turn = System.currentTimeMillis() / interval.toMillis() / ROUNDS_PER_TURN;
        return !workers.isEmpty()
                && workers.get((int) (turn % workers.size()))
                        .name()
                        .equals(transport.getLocalIdentity().name());
    }

    /** Logs only the first of consecutive failures as a warning. */
    private static void scheduleTask(
            ScheduledExecutorService executor, SystemLog log, Duration period, String verb, ServiceSteps.Step task) {
        AtomicBoolean isFailing = new AtomicBoolean();
        Runnable guardedTask = FatalErrors.wrapEssential(() -> ServiceSteps.runStep(
                () -> {
                    task.run();
                    isFailing.set(false);
                },
                failure -> LOG.atLevel(isFailing.getAndSet(true) ? Level.DEBUG : Level.WARN)
                        .log("Cannot {} the records of system.{}: {}", verb, log.name(), failure.toString())));
        var _ = executor.scheduleWithFixedDelay(guardedTask, period.toNanos(), period.toNanos(), TimeUnit.NANOSECONDS);
    }
}
