package io.nyala.coordinator.log;

import com.google.protobuf.ByteString;
import io.nyala.common.Futures;
import io.nyala.common.HeapBudget;
import io.nyala.coordinator.session.SessionServices;
import io.nyala.coordinator.system.SystemLog;
import io.nyala.coordinator.write.MaintenanceTransaction;
import io.nyala.coordinator.write.TableWriteRunner;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.Change;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.proto.LogRecords;
import io.nyala.runtime.proto.LogRequest;
import io.nyala.runtime.proto.LogWatermarks;
import io.nyala.storage.compaction.ClockQuorum;
import io.nyala.vector.Batch;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Gatherers;

/**
 * One round that loads the segments of all workers into a system log's table, and drops its expired days. Each commit also
 * replaces the watermarks that it has read, so no segment is loaded twice, whichever workers run rounds. For one thread.
 */
final class LogCollection {
    static final int READ_SEGMENTS = 160;

    private static final int CONCURRENT_REQUEST_COUNT = 32;
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);

    /** The vectors of a record take about three times its encoded size. */
    private static final long MAX_COMMIT_BYTES = HeapBudget.SYSTEM_LOG.getLimitBytes() / 4;

    private final SystemLog log;
    private final SessionServices services;
    private final RpcTransport transport;
    private final List<ByteString> records = new ArrayList<>();
    private final List<Change> objectDrops = new ArrayList<>();
    private final Map<String, Long> receivedSequences = new TreeMap<>();
    private LogWatermarks committedWatermarks = LogWatermarks.getDefaultInstance();
    private ByteString committedValue = ByteString.EMPTY;
    private long byteCount;

    /** The earliest date of any worker, so that one wrong clock expires nothing. */
    private long epochDay = LocalDate.now(ZoneOffset.UTC).toEpochDay();

    /** The workers whose dates epochDay includes. */
    private final Set<String> clockOwnerNames = new HashSet<>();

    LogCollection(SystemLog log, SessionServices services, RpcTransport transport) {
        this.log = log;
        this.services = services;
        this.transport = transport;
        clockOwnerNames.add(transport.getLocalIdentity().name());
    }

    static LogWatermarks readWatermarks(SystemLog log, MetadataSnapshot snapshot) throws IOException {
        return LogWatermarks.parseFrom(snapshot.getClusterExtensions().getValue(log.watermarks()));
    }

    void runRound(int retentionDays) throws IOException {
        // A removed worker hands over its records itself.
        MetadataSnapshot snapshot = loadSegments((name, lifecycle) -> lifecycle != WorkerLifecycle.REMOVED, true);
        int clockCount =
                ClockQuorum.countRequiredClocks(snapshot, services.membership().getView());
        log.findExpiry(snapshot, epochDay - retentionDays)
                .filter(_ -> clockOwnerNames.size() >= clockCount)
                .ifPresent(drop -> MaintenanceTransaction.runStatement(services, context -> context.addChange(drop)));
    }

    /** Loads only the segments of workerName, which may have been removed, and returns the watermarks that follow. */
    LogWatermarks loadWorker(String workerName) throws IOException {
        loadSegments((name, _) -> name.equals(workerName), false);
        return committedWatermarks;
    }

    /** The watermark of a removed worker stays, since that worker may still hold segments that the table has. */
    private MetadataSnapshot loadSegments(BiPredicate<String, WorkerLifecycle> isSelected, boolean loadsObjects)
            throws IOException {
        // A fenced snapshot has only commits that no recovery loses, so workers may delete what it has.
        MetadataSnapshot snapshot = Futures.awaitResult(services.metadata().getFencedSnapshot(0, false));
        committedValue = snapshot.getClusterExtensions().getValue(log.watermarks());
        committedWatermarks = readWatermarks(log, snapshot);
        receivedSequences.putAll(committedWatermarks.getSequencesMap());
        Queue<WorkerInfo> workers =
                new ArrayDeque<>(services.membership().getView().getWorkers());
        workers.removeIf(worker -> worker.state() != WorkerState.ALIVE
                || !isSelected.test(worker.name(), snapshot.getWorkerLifecycle(worker.name())));
        Queue<CatalogObject> objects = new ArrayDeque<>(loadsObjects ? log.listCommittedObjects(snapshot) : List.of());
        while (!workers.isEmpty()) {
            if (objects.isEmpty()) {
                requestSegments(workers);
            } else {
                takeRecords(objects.remove());
            }
            if (byteCount >= MAX_COMMIT_BYTES || (workers.isEmpty() && !records.isEmpty())) {
                commitRecords();
            }
        }
        return snapshot;
    }

    /** Asks the first of workers, and queues those again that have more. One that does not answer keeps its segments. */
    private void requestSegments(Queue<WorkerInfo> workers) {
        Map<WorkerInfo, CompletableFuture<LogRecords>> responses = new LinkedHashMap<>();
        while (!workers.isEmpty() && responses.size() < CONCURRENT_REQUEST_COUNT) {
            WorkerInfo worker = workers.remove();
            LogRequest request = LogRequest.newBuilder()
                    .setLogName(log.name())
                    .setCommittedSequence(committedWatermarks.getSequencesOrDefault(worker.name(), 0))
                    .setAfterSequence(receivedSequences.getOrDefault(worker.name(), 0L))
                    .build();
            responses.put(
                    worker,
                    worker.getConnection(transport, Lane.BULK)
                            .request(READ_SEGMENTS, request, LogRecords.parser(), PEER_TIMEOUT)
                            .exceptionally(_ -> LogRecords.newBuilder()
                                    .setEpochDay(Long.MAX_VALUE)
                                    .build()));
        }
        responses.forEach((worker, future) -> {
            LogRecords response = Futures.awaitResult(future);
            records.addAll(response.getRecordsList());
            byteCount += response.getSerializedSize();
            if (response.getEpochDay() != Long.MAX_VALUE) {
                epochDay = Math.min(epochDay, response.getEpochDay());
                clockOwnerNames.add(worker.name());
            }
            if (response.getLastSequence() != 0) {
                receivedSequences.put(worker.name(), response.getLastSequence());
            }
            if (response.getHasMore()) {
                workers.add(worker);
            }
        });
    }

    /** The drop fails the commit if another round has loaded object. */
    private void takeRecords(CatalogObject object) {
        records.addAll(SystemLog.listRecords(object));
        byteCount += object.definition().size();
        objectDrops.add(new Change.DropObject(object.id()));
    }

    private void commitRecords() {
        LogWatermarks watermarks =
                LogWatermarks.newBuilder().putAllSequences(receivedSequences).build();
        ByteString value = watermarks.toByteString();
        MaintenanceTransaction.runStatement(services, context -> {
            context.addChanges(log.listMissingDefinitions(context.getScope().getSnapshot()));
            context.addChange(new Change.SetExtension(
                    Change.SetExtension.CLUSTER_ID, log.watermarks().getTag(), value, committedValue));
            context.addChanges(objectDrops);
            TableMetadata table =
                    context.getScope().getSnapshot().findTable(log.tableId()).orElseThrow();
            List<Batch> batches = records.stream()
                    .map(log::parseRecord)
                    .gather(Gatherers.windowFixed(Batch.TARGET_ROW_COUNT))
                    .map(window -> log.createBatch(table, window))
                    .toList();
            TableWriteRunner writer = new TableWriteRunner(context, table);
            writer.appendFiles(writer.writeBatches(context.getScope(), batches));
        });
        committedWatermarks = watermarks;
        committedValue = value;
        records.clear();
        objectDrops.clear();
        byteCount = 0;
    }
}
