package io.nyala.runtime.lease;

import io.nyala.common.share.ShareOwner;
import io.nyala.common.share.ShareUsage;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.InboundMessage;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.proto.LeaseRequest;
import io.nyala.runtime.proto.LeaseRequest.State;
import io.nyala.runtime.proto.LeaseResponse;
import io.nyala.runtime.proto.LeaseResponse.Outcome;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the running and queued queries of the resource groups for which coordinators choose this worker as the owner. It
 * stores nothing: renewals rebuild its state. Confined to the control loop.
 */
public final class LeaseServer {
    static final int ACQUIRE = 165;
    static final int RELEASE = 166;

    /** A renewal is answered after this long, or as soon as its queued query is granted a slot. */
    static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(5);

    private static final class Lease {
        final LeaseRequest request;
        final long startNanos;
        Registration closeListener = () -> {};
        Registration expiryTimer = () -> {};
        CompletableFuture<Outcome> answer = new CompletableFuture<>();
        Outcome outcome = Outcome.QUEUED;

        Lease(LeaseRequest request, long nowNanos) {
            this.request = request;
            startNanos = nowNanos - request.getAgeNanos();
        }

        ShareOwner getRole() {
            return ShareOwner.ofRole(request.getRoleId());
        }
    }

    private static final class Group {
        final Set<Lease> waiters = new LinkedHashSet<>();
        final ShareUsage runningCounts = new ShareUsage();
        int runningCount;
        LeaseRequest limits = LeaseRequest.getDefaultInstance();

        void grantWaiters() {
            while (!waiters.isEmpty() && runningCount < limits.getMaxRunningCount()) {
                grantLease(Collections.min(
                        waiters,
                        Comparator.<Lease, Boolean>comparing(lease -> lease.request.getState() != State.RESUMED)
                                .thenComparing(Lease::getRole, runningCounts)
                                .thenComparingLong(lease -> lease.startNanos)));
            }
        }

        void grantLease(Lease lease) {
            if (waiters.remove(lease)) {
                runningCount++;
                runningCounts.addAmount(lease.getRole(), 1);
                lease.outcome = Outcome.GRANTED;
                lease.answer.complete(Outcome.GRANTED);
            }
        }
    }

    private final ControlLoop loop;

    private final Map<Long, Lease> leasesById = new HashMap<>();
    private final Map<Integer, Group> groupsById = new HashMap<>();

    private LeaseServer(ControlLoop loop) {
        this.loop = loop;
    }

    public static void registerHandlers(RpcTransport transport) {
        LeaseServer server = new LeaseServer(transport.getControlLoop());
        transport.registerHandler(ACQUIRE, server::receiveAcquire);
        transport.registerHandler(RELEASE, message -> {
            server.releaseLease(message.parsePayload(LeaseRequest.parser()).getLeaseId());
            message.respond(LeaseResponse.getDefaultInstance());
        });
    }

    private void receiveAcquire(InboundMessage message) {
        loop.checkInLoop();
        LeaseRequest request = message.parsePayload(LeaseRequest.parser());
        long leaseId = request.getLeaseId();
        Group group = groupsById.computeIfAbsent(request.getGroupId(), _ -> new Group());
        if (request.getMetadataVersion() >= group.limits.getMetadataVersion()) {
            group.limits = request;
        }
        boolean isNew = !leasesById.containsKey(leaseId);
        Lease lease = leasesById.computeIfAbsent(leaseId, _ -> new Lease(request, loop.getNanos()));
        if (isNew) {
            group.waiters.add(lease);
        }
        if (request.getState() == State.RUNNING) {
            group.grantLease(lease);
        }
        group.grantWaiters();
        CompletableFuture<Outcome> answer = new CompletableFuture<>();
        lease.answer = answer;
        message.respondWhenComplete(answer.thenApply(
                outcome -> LeaseResponse.newBuilder().setOutcome(outcome).build()));
        if (lease.outcome == Outcome.QUEUED
                && request.getState() == State.NEW
                && group.waiters.size() > group.limits.getMaxQueuedCount()) {
            releaseLease(leaseId);
            answer.complete(Outcome.REFUSED);
            return;
        }
        if (isNew || (lease.outcome == Outcome.GRANTED && request.getState() != State.RUNNING)) {
            answer.complete(lease.outcome);
        } else {
            loop.schedule(POLL_INTERVAL, () -> answer.complete(lease.outcome));
        }
        lease.expiryTimer.close();
        lease.expiryTimer = loop.schedule(LEASE_TIMEOUT, () -> releaseLease(leaseId));
        lease.closeListener.close();
        lease.closeListener = message.getConnection().addCloseListener(_ -> releaseLease(leaseId));
    }

    private void releaseLease(long leaseId) {
        loop.checkInLoop();
        Lease lease = leasesById.remove(leaseId);
        if (lease == null) {
            return;
        }
        lease.expiryTimer.close();
        lease.closeListener.close();
        Group group = Objects.requireNonNull(groupsById.get(lease.request.getGroupId()));
        if (!group.waiters.remove(lease)) {
            group.runningCount--;
            group.runningCounts.addAmount(lease.getRole(), -1);
            group.grantWaiters();
        }
        if (group.runningCount == 0) {
            groupsById.remove(lease.request.getGroupId());
        }
    }
}
