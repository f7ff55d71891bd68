package io.nyala.runtime.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.nyala.worker.proto.ResourceRequest;
import io.nyala.worker.proto.ResourceRequest.Admission;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * Decides which large queries run on one worker. A permit stands for a query's estimated state; it reserves no memory.
 * The role with the fewest permits goes first. It does no I/O. Thread-safe.
 */
final class PermitQueue {
    /** One permit takes at most this part of the capacity, and that part is kept for a role's first query of a size class. */
    private static final int MAX_PERMIT_DIVISOR = 4;

    private static final int MIN_PERMIT_DIVISOR = 12;
    private static final long BASE_PERMIT_BYTES = 16 << 20;
    private static final long PERMIT_BYTES_PER_THREAD = 4 << 20;

    private record Share(int roleId, int sizeClass) {}

    private static final class Permit {
        final Share share;
        final long byteCount;
        final CompletableFuture<Void> grantFuture = new CompletableFuture<>();
        int holderCount;

        Permit(Share share, long byteCount) {
            this.share = share;
            this.byteCount = byteCount;
        }
    }

    private final long capacityBytes;

    /** What a query holds besides its state: pre-aggregation tables, exchange buffers and batches in flight. */
    private final long bufferBytes;

    @GuardedBy("this")
    private final Map<Long, Permit> permitsById = new HashMap<>();
    /** In arrival order. */
    @GuardedBy("this")
    private final Set<Permit> waiters = new LinkedHashSet<>();

    @GuardedBy("this")
    private final Map<Integer, Integer> countsByRoleId = new HashMap<>();

    @GuardedBy("this")
    private final Map<Share, Integer> countsByShare = new HashMap<>();

    @GuardedBy("this")
    private long grantedBytes;

    PermitQueue(long capacityBytes, int threadCount) {
        this.capacityBytes = capacityBytes;
        bufferBytes =
                Math.min(BASE_PERMIT_BYTES + PERMIT_BYTES_PER_THREAD * threadCount, capacityBytes / MIN_PERMIT_DIVISOR);
    }

    /**
     * Adds a holder to the permit of resources, and queues the permit if it is new. Each call needs one releasePermit.
     *
     * @param isForced whether to grant the permit at once, also beyond the capacity
     * @return a future that completes when the permit is granted; its callbacks must not block
     */
    CompletableFuture<Void> acquirePermit(ResourceRequest resources, long stateBytes, boolean isForced) {
        List<Permit> granted = new ArrayList<>();
        Permit permit;
        synchronized (this) {
            permit = permitsById.get(resources.getPermitId());
            if (permit == null) {
                permit = enqueuePermit(resources, stateBytes);
            }
            permit.holderCount++;
            if (isForced && waiters.contains(permit)) {
                grantPermit(permit, granted);
            }
            grantWaiters(granted);
        }
        granted.forEach(next -> next.grantFuture.complete(null));
        return permit.grantFuture;
    }

    void releasePermit(long permitId) {
        List<Permit> granted = new ArrayList<>();
        synchronized (this) {
            Permit permit = Objects.requireNonNull(permitsById.get(permitId));
            if (--permit.holderCount > 0) {
                return;
            }
            permitsById.remove(permitId);
            if (!waiters.remove(permit)) {
                countPermit(permit, -1);
            }
            grantWaiters(granted);
        }
        granted.forEach(next -> next.grantFuture.complete(null));
    }

    synchronized int getGrantedCount() {
        return permitsById.size() - waiters.size();
    }

    @GuardedBy("this")
    private Permit enqueuePermit(ResourceRequest resources, long stateBytes) {
        long byteCount = resources.getAdmission() == Admission.EXCLUSIVE
                ? capacityBytes
                : bufferBytes + Math.min(stateBytes, capacityBytes / MAX_PERMIT_DIVISOR - bufferBytes);
        Permit permit = new Permit(new Share(resources.getRoleId(), resources.getSizeClass()), byteCount);
        permitsById.put(resources.getPermitId(), permit);
        waiters.add(permit);
        return permit;
    }

    /** No waiter overtakes the one that is next, so small permits cannot starve a large one of the same share. */
    @GuardedBy("this")
    private void grantWaiters(List<Permit> granted) {
        Map<Integer, Integer> roleCounts = countsByRoleId;
        Map<Share, Integer> shareCounts = countsByShare;
        Comparator<Permit> order = Comparator.<Permit>comparingInt(
                        permit -> roleCounts.getOrDefault(permit.share.roleId(), 0))
                .thenComparingInt(permit -> shareCounts.getOrDefault(permit.share, 0));
        while (!waiters.isEmpty()) {
            Permit next = Collections.min(waiters, order);
            long limitBytes = countsByShare.containsKey(next.share)
                    ? capacityBytes - capacityBytes / MAX_PERMIT_DIVISOR
                    : capacityBytes;
            if (grantedBytes + next.byteCount > limitBytes) {
                return;
            }
            grantPermit(next, granted);
        }
    }

    @GuardedBy("this")
    private void grantPermit(Permit permit, List<Permit> granted) {
        waiters.remove(permit);
        countPermit(permit, 1);
        granted.add(permit);
    }

    @GuardedBy("this")
    private void countPermit(Permit permit, int delta) {
        grantedBytes += delta * permit.byteCount;
        BinaryOperator<Integer> addOrRemove = (left, right) -> left + right == 0 ? null : left + right;
        countsByRoleId.merge(permit.share.roleId(), delta, addOrRemove);
        countsByShare.merge(permit.share, delta, addOrRemove);
    }
}
