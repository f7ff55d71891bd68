package io.nyala.runtime.attempt;

import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.rpc.Registration;
import io.nyala.runtime.history.TrackedQuery;
import io.nyala.runtime.lease.LeaseClient;
import io.nyala.runtime.proto.QueryInfo;
import io.nyala.runtime.setting.GroupOption;
import io.nyala.runtime.setting.ResourceGroup;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Waits for the grants of admission on the session's thread, and meanwhile shows query as queued. */
record AdmissionWaiter(AdmittedQuery.Services services, QueryThread thread, TrackedQuery query) {
    private static final long LEASE_POLL_NANOS = 1_000_000_000;

    /** Waits until group is below max_concurrent_queries. Throws 53000 if it is at max_queued_queries. */
    Registration acquireGroupSlot(ResourceGroup group) {
        if (group.findValue(GroupOption.MAX_CONCURRENT_QUERIES).isEmpty()) {
            return () -> {};
        }
        QueryInfo info = query.getInfo();
        LeaseClient.Lease lease = services.leases()
                .requestLease(group.id(), info.getRoleId(), info.getAttemptCount() > 0, () -> readLimits(group.id()));
        try {
            if (!awaitGrant(
                    lease.getGrantFuture(),
                    () -> "waiting for a slot under " + group.describeLimit(GroupOption.MAX_CONCURRENT_QUERIES),
                    LEASE_POLL_NANOS)) {
                throw new NyalaException(
                                SqlState.INSUFFICIENT_RESOURCES,
                                "too many queued queries: the limit is "
                                        + group.describeLimit(GroupOption.MAX_QUEUED_QUERIES))
                        .withHint("Nothing was changed. Send the statement again later.");
            }
            return lease;
        } catch (RuntimeException | Error e) {
            lease.close();
            throw e;
        }
    }

    <T> T awaitGrant(CompletableFuture<T> grantFuture, Supplier<String> reasonSupplier, long pollNanos) {
        return awaitGrant(grantFuture, reasonSupplier, pollNanos, _ -> {});
    }

    /** @param timeoutCheck receives the nanoseconds since this call at each poll, and may throw */
    <T> T awaitGrant(
            CompletableFuture<T> grantFuture,
            Supplier<String> reasonSupplier,
            long pollNanos,
            LongConsumer timeoutCheck) {
        query.checkCancellation();
        if (grantFuture.isDone()) {
            return Futures.awaitResult(grantFuture);
        }
        long callNanos = System.nanoTime();
        long startNanos = callNanos - query.getInfo().getQueuedNanos();
        grantFuture.whenComplete((_, _) -> thread.wakeThread());
        services.queuedCount().incrementAndGet();
        try {
            while (!grantFuture.isDone()) {
                timeoutCheck.accept(System.nanoTime() - callNanos);
                recordState("queued", reasonSupplier.get(), startNanos);
                thread.awaitEvents(pollNanos);
                if (!grantFuture.isDone()) {
                    services.admission().admitWaiters();
                }
            }
            return Futures.awaitResult(grantFuture);
        } finally {
            services.queuedCount().decrementAndGet();
            recordState("running", "", startNanos);
        }
    }

    private void recordState(String state, String reason, long startNanos) {
        query.updateInfo(
                info -> info.setState(state).setQueueReason(reason).setQueuedNanos(System.nanoTime() - startNanos));
    }

    private LeaseClient.Limits readLimits(int groupId) {
        MetadataSnapshot snapshot = services.latestSnapshot().get();
        ResourceGroup group = ResourceGroup.findById(snapshot, groupId).orElse(ResourceGroup.NONE);
        return new LeaseClient.Limits(
                group.getLimit(GroupOption.MAX_CONCURRENT_QUERIES),
                group.getLimit(GroupOption.MAX_QUEUED_QUERIES),
                snapshot.getVersion());
    }
}
