package io.nyala.storage.transfer;

import io.nyala.common.Futures;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.rpc.Lane;
import io.nyala.storage.local.DiskSet;
import io.nyala.storage.proto.Acknowledgement;
import io.nyala.storage.proto.DisksResponse;
import io.nyala.storage.proto.TaskStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Collects the state of the disks, and the maintenance tasks, of all workers. */
public record DiskReporter(ClusterServices services, DiskSet disks, Supplier<Stream<TaskStatus>> localTasks) {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    public void registerHandler() {
        services.transport()
                .registerHandler(ClusterServices.DISKS_MESSAGE, message -> message.respond(describeLocalDisks()));
    }

    /** Blocks. Omits the workers that do not answer within REQUEST_TIMEOUT. */
    public DisksResponse collectReports() {
        List<CompletableFuture<DisksResponse>> responses = services.membership().getView().getWorkers().stream()
                .filter(worker -> worker.state() != WorkerState.DEAD)
                .map(this::requestDisks)
                .toList();
        DisksResponse.Builder merged = DisksResponse.newBuilder();
        responses.forEach(response -> merged.mergeFrom(Futures.awaitResult(response)));
        return merged.build();
    }

    private CompletableFuture<DisksResponse> requestDisks(WorkerInfo worker) {
        return worker.name().equals(services.getLocalName())
                ? CompletableFuture.completedFuture(describeLocalDisks())
                : worker.getConnection(services.transport(), Lane.CONTROL)
                        .request(
                                ClusterServices.DISKS_MESSAGE,
                                Acknowledgement.getDefaultInstance(),
                                DisksResponse.parser(),
                                REQUEST_TIMEOUT)
                        .exceptionally(_ -> DisksResponse.getDefaultInstance());
    }

    private DisksResponse describeLocalDisks() {
        return DisksResponse.newBuilder()
                .addAllDisks(disks.describeDisks(services.getLocalName()))
                .addAllTasks(localTasks
                        .get()
                        .map(task -> task.toBuilder()
                                .setWorkerName(services.getLocalName())
                                .build())
                        .toList())
                .build();
    }
}
