package io.nyala.runtime.lease;

import io.nyala.common.MonotonicClock;
import io.nyala.health.MembershipView;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Registration;
import io.nyala.rpc.RpcTransport;
import io.nyala.runtime.proto.LeaseRequest;
import io.nyala.runtime.proto.LeaseRequest.State;
import io.nyala.runtime.proto.LeaseResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Acquires and renews the slots of one coordinator's queries in their resource groups. See journal/resource-groups.md. Thread-safe. */
public final class LeaseClient {
    /** A group's limits at metadataVersion. */
    public record Limits(long maxRunningCount, long maxQueuedCount, long metadataVersion) {}

    /** One query's slot or queue position. Close it whether or not it has been granted. Its fields are confined to the control loop. */
    public final class Lease implements Registration {
        private final LeaseRequest.Builder request;
        private final Supplier<Limits> limitSupplier;
        private final long startNanos = clock.getNanos();
        private final CompletableFuture<Boolean> grantFuture = new CompletableFuture<>();
        private @Nullable Connection connection;
        private boolean isClosed;
        private int localFailureCount;

        private Lease(LeaseRequest.Builder request, Supplier<Limits> limitSupplier) {
            this.request = request;
            this.limitSupplier = limitSupplier;
        }

        /** Completes with true when the query may run, or with false if the queue is full. Its callbacks must not block. */
        public CompletableFuture<Boolean> getGrantFuture() {
            return grantFuture;
        }

        @Override
        public void close() {
            transport.getControlLoop().execute(() -> {
                isClosed = true;
                sendRelease();
            });
        }

        private void sendRequest() {
            if (isClosed) {
                return;
            }
            OwnerSelector.Selection selection = owners.selectOwner(request.getGroupId());
            if (selection.handoverNanos() > 0 && request.getState() != State.RUNNING) {
                sendRelease();
                transport.getControlLoop().schedule(Duration.ofNanos(selection.handoverNanos()), this::sendRequest);
                return;
            }
            Connection ownerConnection = selection.owner().getConnection(transport, Lane.CONTROL);
            if (ownerConnection != connection) {
                // The former owner keeps counting a running query until its lease expires, for the coordinators that
                // still ask it.
                if (request.getState() != State.RUNNING) {
                    sendRelease();
                }
                connection = ownerConnection;
            }
            Limits limits = limitSupplier.get();
            request.setMaxRunningCount(limits.maxRunningCount())
                    .setMaxQueuedCount(limits.maxQueuedCount())
                    .setMetadataVersion(limits.metadataVersion())
                    .setAgeNanos(clock.getNanos() - startNanos);
            ownerConnection
                    .request(
                            LeaseServer.ACQUIRE, request.build(), LeaseResponse.parser(), OwnerSelector.REQUEST_TIMEOUT)
                    .whenCompleteAsync(
                            (response, error) -> {
                                if (error == null) {
                                    handleOutcome(response.getOutcome());
                                } else {
                                    handleFailure(selection.owner().name());
                                }
                            },
                            transport.getControlLoop());
        }

        private void handleOutcome(LeaseResponse.Outcome outcome) {
            localFailureCount = 0;
            if (outcome == LeaseResponse.Outcome.REFUSED) {
                grantFuture.complete(false);
            } else if (request.getState() == State.RUNNING) {
                sendRequest();
            } else if (outcome == LeaseResponse.Outcome.GRANTED) {
                markRunning();
            } else {
                request.setState(request.getState() == State.NEW ? State.QUEUED : request.getState());
                sendRequest();
            }
        }

        private void handleFailure(String ownerName) {
            if (!ownerName.equals(transport.getLocalIdentity().name())) {
                owners.markUnreachable(ownerName);
                sendRequest();
            } else if (++localFailureCount < MAX_LOCAL_FAILURE_COUNT) {
                transport.getControlLoop().schedule(LeaseServer.POLL_INTERVAL, this::sendRequest);
            } else {
                markRunning();
            }
        }

        private void markRunning() {
            request.setState(State.RUNNING);
            grantFuture.complete(true);
            transport.getControlLoop().schedule(FIRST_RENEWAL_DELAY, this::sendRequest);
        }

        private void sendRelease() {
            if (connection != null) {
                connection.send(
                        LeaseServer.RELEASE,
                        LeaseRequest.newBuilder()
                                .setLeaseId(request.getLeaseId())
                                .build());
                connection = null;
            }
        }
    }

    /** Most queries end sooner, and so send no renewal. */
    private static final Duration FIRST_RENEWAL_DELAY = Duration.ofMillis(100);

    /** A pause of this worker fails one request to itself. After this many in a row, the query runs without a slot. */
    private static final int MAX_LOCAL_FAILURE_COUNT = 3;

    private final RpcTransport transport;
    private final MonotonicClock clock;
    private final OwnerSelector owners;

    public LeaseClient(RpcTransport transport, Supplier<MembershipView> viewSupplier) {
        this.transport = transport;
        clock = transport.getControlLoop();
        owners = new OwnerSelector(transport, viewSupplier);
    }

    /** Call it on the control loop when the view changes. A handover otherwise starts only with the next request. */
    public void refreshView() {
        owners.refreshView();
    }

    /**
     * @param isResumed whether an earlier plan of the statement has had a slot
     * @param limitSupplier is called for each renewal, and must not block
     */
    public Lease requestLease(int groupId, int roleId, boolean isResumed, Supplier<Limits> limitSupplier) {
        Lease lease = new Lease(
                LeaseRequest.newBuilder()
                        .setLeaseId(ThreadLocalRandom.current().nextLong())
                        .setGroupId(groupId)
                        .setRoleId(roleId)
                        .setState(isResumed ? State.RESUMED : State.NEW),
                limitSupplier);
        transport.getControlLoop().execute(lease::sendRequest);
        return lease;
    }
}
