package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.proto.AdmissionRequest;
import io.nyala.metadata.proto.AdmissionResponse;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.metadata.relation.TableHistory;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.metadata.worker.WorkerMetadataService;
import io.nyala.rpc.Lane;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkCommitSimulationTest {
    private static final int FILE_COUNT = 5000;
    private static final int QUEUE_SECONDS = 90;

    @Test
    void pausedSubscriberDoesNotDelayABulkCommit() {
        try (RecoveryRun run = new RecoveryRun(1, 3, 8, FenceRule.ALL)) {
            List<String> witnessNames = run.getWitnessNames();
            String pausedName = run.listOtherWorkers(witnessNames).getFirst();
            long writeId = run.beginWrite(witnessNames.getFirst());
            run.pauseNodes(List.of(pausedName));

            CompletableFuture<CommitResult> commit = run.cluster
                    .getService(witnessNames.getFirst())
                    .submitCommit(
                            List.of(createBulkChange(run, writeId)), List.of(writeId), true, MetadataService.TIMEOUT);
            run.simulator.runFor(Duration.ofMillis(500));

            assertThat(commit).as("the commit after 500 ms of virtual time").isCompleted();
            assertThat(run.cluster
                            .network
                            .getProcess(witnessNames.getLast())
                            .getReceivedBytes(MetadataMessages.PREFETCH_BLOBS))
                    .isPositive();
        }
    }

    @Test
    void commitHasTheTimeAtWhichItLeftTheQueue() {
        try (RecoveryRun run = new RecoveryRun(1, 1, 3, FenceRule.ALL)) {
            WorkerMetadataService service = run.cluster.getService("worker-0");
            long writeId = run.beginWrite("worker-0");
            occupyQueue(run);
            CompletableFuture<CommitResult> bulkCommit = service.submitCommit(
                    List.of(createBulkChange(run, writeId), new Change.RecordTime(0)),
                    List.of(writeId),
                    true,
                    MetadataService.TIMEOUT);
            for (int second = 0; second < QUEUE_SECONDS; second++) {
                run.simulator.runFor(Duration.ofSeconds(1));
                occupyQueue(run);
            }
            long timeMicros = TimeUnit.SECONDS.toMicros(QUEUE_SECONDS);
            CompletableFuture<CommitResult> smallCommit = service.submitCommit(
                    List.of(new Change.RecordTime(timeMicros)), List.of(), true, MetadataService.TIMEOUT);
            run.waitFor(smallCommit);
            assertThat(bulkCommit).isNotDone();
            run.simulator.runFor(Duration.ofSeconds(10));

            assertThat(bulkCommit).isCompleted();
            TableHistory history = service.getSnapshot().getHistory();
            assertThat(history.findVersion(timeMicros, Long.MAX_VALUE))
                    .isBetween(smallCommit.join().version(), bulkCommit.join().version() - 1);
            assertThat(history.findVersion(timeMicros + TimeUnit.SECONDS.toMicros(10), Long.MAX_VALUE))
                    .isGreaterThanOrEqualTo(bulkCommit.join().version());
        }
    }

    /** Requests or renews the admission of a commit that is admitted alone, and is never sent. */
    private static void occupyQueue(RecoveryRun run) {
        AdmissionRequest request = AdmissionRequest.newBuilder()
                .setCommitId(1)
                .setSizeBytes(Integer.MAX_VALUE)
                .build();
        run.waitFor(run.cluster
                .network
                .getProcess("worker-1")
                .getConnection(
                        run.cluster
                                .network
                                .getProcess(run.cluster.catalog.names.getFirst())
                                .getLocalAddress(),
                        Lane.CONTROL)
                .request(MetadataMessages.ADMIT_COMMIT, request, AdmissionResponse.parser(), MetadataService.TIMEOUT));
    }

    private static Change createBulkChange(RecoveryRun run, long writeId) {
        List<String> holderNames = run.getWitnessNames().subList(0, 3);
        List<NewFile> files = IntStream.range(0, FILE_COUNT)
                .mapToObj(index -> new NewFile(
                        FileIds.createFileId(writeId, index),
                        1,
                        1,
                        run.simulator.getRandom().nextInt(),
                        holderNames,
                        new ColumnMapping(Map.of(1, "value")),
                        List.of(run.simulator.getRandom().nextLong())))
                .toList();
        return new Change.AddFiles(RecoveryWorkload.TABLE_ID, files, WriteStatistics.EMPTY);
    }
}
