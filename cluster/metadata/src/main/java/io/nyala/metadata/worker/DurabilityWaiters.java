package io.nyala.metadata.worker;

import io.nyala.metadata.MetadataService;
import io.nyala.metadata.codec.ChangeWriter;
import io.nyala.metadata.history.Histories;
import io.nyala.metadata.proto.CommitRequest;
import io.nyala.metadata.proto.CommitResponse;
import io.nyala.metadata.proto.LogPosition;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.metadata.state.MetadataState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Implements MetadataService.waitUntilDurable, with one request to the catalog for all waiters. */
final class DurabilityWaiters {
    private record Waiter(LogPosition position, CompletableFuture<Void> result) {}

    private final LocalMetadata metadata;
    private final CatalogLink link;
    private final Executor controlLoop;
    private final List<Waiter> waiters = new ArrayList<>();
    private boolean requesting;

    DurabilityWaiters(LocalMetadata metadata, CatalogLink link, Executor controlLoop) {
        this.metadata = metadata;
        this.link = link;
        this.controlLoop = controlLoop;
    }

    /** Thread-safe. */
    CompletableFuture<Void> addWaiter(LogPosition position) {
        Waiter waiter = new Waiter(position, new CompletableFuture<>());
        controlLoop.execute(() -> {
            waiters.add(waiter);
            sendRequest();
        });
        return waiter.result;
    }

    /** Call periodically on the control loop, to repeat a request that has failed or was refused. */
    void sendRequest() {
        CatalogLink.Leader leader = link.findLeader();
        if (requesting || leader == null) {
            return;
        }
        MetadataState state = metadata.getState();
        waiters.stream()
                .filter(waiter -> !Histories.containsPosition(state, waiter.position))
                .forEach(waiter -> waiter.result.cancel(false));
        waiters.removeIf(waiter -> waiter.result.isDone());
        if (waiters.isEmpty()) {
            return;
        }
        List<Waiter> batch = List.copyOf(waiters);
        CommitRequest request = CommitRequest.newBuilder()
                .setSync(true)
                .setChanges(ChangeWriter.encodeChanges(List.of()))
                .setDurablePosition(batch.stream()
                        .map(Waiter::position)
                        .max(Histories.ORDER)
                        .orElseThrow())
                .build();
        requesting = true;
        leader.connection()
                .request(MetadataMessages.COMMIT, request, CommitResponse.parser(), MetadataService.TIMEOUT)
                .whenCompleteAsync(
                        (response, error) -> {
                            requesting = false;
                            if (error == null && response.getOutcome() == CommitResponse.Outcome.OUTCOME_APPLIED) {
                                batch.forEach(waiter -> waiter.result.complete(null));
                                sendRequest();
                            }
                        },
                        controlLoop);
    }
}
