package io.nyala.runtime.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.format.Feature;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.RpcTransport;
import io.nyala.worker.proto.PermitRelease;
import io.nyala.worker.proto.PermitRequest;
import io.nyala.worker.proto.PermitResponse;
import io.nyala.worker.proto.ResourceRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Acquires the permits of one query on its workers: all of them or none. After a refusal it defers the others, waits for
 * the worker that refused, and then asks all again in parallel. PermitQueue keeps it from starving. A worker that does not
 * answer is skipped, and left to the attempt's failure handling. Thread-safe.
 *
 * <p>Below Feature.DEFERRED_PERMITS it keeps the permits of the workers with smaller names while it waits. Coordinators of
 * release 0.6 do so, and would take every free permit before a query that needs all at once.
 */
public final class PermitClient implements AutoCloseable {
    private static final Duration TIMEOUT = PermitServer.POLL_INTERVAL.multipliedBy(2);
    private static final long MIN_BACKOFF_NANOS = 1_000_000;
    private static final long MAX_BACKOFF_NANOS = 500_000_000;

    private record Target(WorkerInfo worker, long stateBytes) {}

    private final RpcTransport transport;
    private final ResourceRequest resources;
    private final boolean defersPermits;
    private final long waitStartMicros;
    private final CompletableFuture<Void> grantFuture = new CompletableFuture<>();
    /** The connections on which a permit may be held, queued or deferred. */
    @GuardedBy("this")
    private final Map<Target, Connection> connections = new LinkedHashMap<>();

    private final Set<Target> silentTargets = ConcurrentHashMap.newKeySet();

    @GuardedBy("this")
    private boolean isClosed;

    @GuardedBy("this")
    private final SplittableRandom random;

    /** The longest delay after the next refusal. */
    @GuardedBy("this")
    private long backoffNanos;

    private volatile boolean holdsPermit;

    public PermitClient(RpcTransport transport, ResourceRequest resources, int featureLevel) {
        this(transport, resources, featureLevel, TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
    }

    /** @param waitStartMicros that of PermitRequest, which must be positive. A wrong clock only changes the order of waiters */
    public PermitClient(RpcTransport transport, ResourceRequest resources, int featureLevel, long waitStartMicros) {
        defersPermits = Feature.DEFERRED_PERMITS.isEnabledAt(featureLevel);
        this.waitStartMicros = defersPermits ? waitStartMicros : 0;
        this.transport = transport;
        this.resources = resources;
        random = new SplittableRandom(resources.getPermitId());
    }

    /** Returns a future that completes once each of the workers has granted its permit. Call it once. */
    public CompletableFuture<Void> acquirePermits(Map<WorkerInfo, Long> stateBytesByWorker) {
        tryTargets(stateBytesByWorker.entrySet().stream()
                .map(entry -> new Target(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparing(target -> target.worker().name()))
                .toList());
        return grantFuture;
    }

    /** Whether the query has been first in a worker's queue, so that only older queries and other owners still precede it. */
    public boolean holdsPermit() {
        return holdsPermit;
    }

    /** Releases the permits, and leaves any queue. */
    @Override
    public synchronized void close() {
        isClosed = true;
        connections.keySet().forEach(target -> releasePermit(target, false));
        connections.clear();
    }

    private void tryTargets(List<Target> targets) {
        List<CompletableFuture<Boolean>> answers =
                targets.stream().map(target -> requestPermit(target, false)).toList();
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)).thenRun(() -> {
            int refusedIndex =
                    answers.stream().map(CompletableFuture::join).toList().indexOf(false);
            if (refusedIndex < 0) {
                grantFuture.complete(null);
                return;
            }
            if (!defersPermits) {
                holdsPermit = holdsPermit() || refusedIndex > 0;
                List<Target> laterTargets = targets.subList(refusedIndex + 1, targets.size());
                laterTargets.forEach(target -> releasePermit(target, false));
                awaitTarget(targets.get(refusedIndex), laterTargets);
                return;
            }
            for (int index = 0; index < targets.size(); index++) {
                if (answers.get(index).join()) {
                    releasePermit(targets.get(index), true);
                }
            }
            runAfterBackoff(() -> awaitTarget(targets.get(refusedIndex), targets));
        });
    }

    /**
     * A permit counts toward its owner's share as soon as it is granted. So two queries that each hold one can be refused each
     * other's, and swap them without end unless their rounds drift apart.
     */
    private void runAfterBackoff(Runnable step) {
        long delayNanos;
        synchronized (this) {
            delayNanos = random.nextLong(backoffNanos + 1);
            backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        }
        transport.getControlLoop().schedule(Duration.ofNanos(delayNanos), step);
    }

    private void awaitTarget(Target target, List<Target> targets) {
        requestPermit(target, true).thenAccept(isGranted -> {
            if (isGranted) {
                holdsPermit = true;
                tryTargets(targets);
            } else {
                awaitTarget(target, targets);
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
                .setWaitStartMicros(waitStartMicros)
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

    private synchronized void releasePermit(Target target, boolean isDeferred) {
        Connection connection = connections.get(target);
        if (connection != null) {
            connection.send(
                    PermitServer.RELEASE,
                    PermitRelease.newBuilder()
                            .setPermitId(resources.getPermitId())
                            .setIsDeferred(isDeferred)
                            .build());
        }
    }
}
