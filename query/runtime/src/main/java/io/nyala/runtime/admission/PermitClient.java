package io.nyala.runtime.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.health.WorkerInfo;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import io.nyala.worker.proto.PermitRequest;
import io.nyala.worker.proto.PermitResponse;
import io.nyala.worker.proto.ResourceRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Acquires the permits of one query on its workers. It waits for a worker only while it holds no permit of a worker with
 * a greater name, so waiting queries form no cycle. All other requests go out in parallel. A worker that does not answer
 * is skipped, and left to the attempt's failure handling. Thread-safe.
 */
public final class PermitClient implements AutoCloseable {
    private static final Duration TIMEOUT = PermitServer.POLL_INTERVAL.multipliedBy(2);

    private record Target(WorkerInfo worker, long stateBytes) {}

    private final RpcTransport transport;
    private final ResourceRequest resources;
    private final CompletableFuture<Void> grantFuture = new CompletableFuture<>();
    /** The connections on which a permit may be held or queued. */
    @GuardedBy("this")
    private final Map<Target, Connection> connections = new HashMap<>();

    private final Set<Target> silentTargets = ConcurrentHashMap.newKeySet();

    @GuardedBy("this")
    private boolean isClosed;

    private volatile boolean holdsPermit;

    public PermitClient(RpcTransport transport, ResourceRequest resources) {
        this.transport = transport;
        this.resources = resources;
    }

    /** Returns a future that completes once each of the workers has granted its permit. Call it once. */
    public CompletableFuture<Void> acquirePermits(Map<WorkerInfo, Long> stateBytesByWorker) {
        tryTargets(stateBytesByWorker.entrySet().stream()
                .map(entry -> new Target(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparing(target -> target.worker().name()))
                .toList());
        return grantFuture;
    }

    /** Whether the first of the workers has granted its permit, so that the query has left the queue that all arrivals join. */
    public boolean holdsPermit() {
        return holdsPermit;
    }

    /** Releases the permits, and leaves any queue. */
    @Override
    public synchronized void close() {
        isClosed = true;
        List.copyOf(connections.keySet()).forEach(this::releasePermit);
    }

    private void tryTargets(List<Target> targets) {
        List<CompletableFuture<Boolean>> answers =
                targets.stream().map(target -> requestPermit(target, false)).toList();
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)).thenRun(() -> {
            int refusedIndex =
                    answers.stream().map(CompletableFuture::join).toList().indexOf(false);
            if (refusedIndex != 0) {
                holdsPermit = true;
            }
            if (refusedIndex < 0) {
                grantFuture.complete(null);
                return;
            }
            List<Target> laterTargets = targets.subList(refusedIndex + 1, targets.size());
            laterTargets.forEach(this::releasePermit);
            awaitTarget(targets.get(refusedIndex), laterTargets);
        });
    }

    private void awaitTarget(Target target, List<Target> laterTargets) {
        requestPermit(target, true).thenAccept(isGranted -> {
            if (isGranted) {
                holdsPermit = true;
                tryTargets(laterTargets);
            } else {
                awaitTarget(target, laterTargets);
            }
        });
    }

    /** The future never completes after close. */
    private synchronized CompletableFuture<Boolean> requestPermit(Target target, boolean mayWait) {
        if (isClosed) {
            return new CompletableFuture<>();
        }
        if (silentTargets.contains(target)) {
            return CompletableFuture.completedFuture(true);
        }
        PermitRequest request = PermitRequest.newBuilder()
                .setResources(resources)
                .setStateBytes(target.stateBytes())
                .setMayWait(mayWait)
                .build();
        return connections
                .computeIfAbsent(target, _ -> target.worker().getConnection(transport, Lane.CONTROL))
                .request(PermitServer.ACQUIRE, request, PermitResponse.parser(), TIMEOUT)
                .thenApply(PermitResponse::getIsGranted)
                .exceptionally(_ -> {
                    silentTargets.add(target);
                    return true;
                });
    }

    private synchronized void releasePermit(Target target) {
        Connection connection = connections.remove(target);
        if (connection != null) {
            connection.send(
                    PermitServer.RELEASE,
                    ResourceRequest.newBuilder()
                            .setPermitId(resources.getPermitId())
                            .build());
        }
    }
}
