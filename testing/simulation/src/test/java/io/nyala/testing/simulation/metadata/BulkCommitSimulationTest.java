package io.nyala.testing.simulation.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.metadata.CommitResult;
import io.nyala.metadata.MetadataService;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.fence.FenceRule;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.protocol.MetadataMessages;
import io.nyala.metadata.statistics.WriteStatistics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkCommitSimulationTest {
    private static final int FILE_COUNT = 5000;

    @Test
    void pausedSubscriberDoesNotDelayABulkCommit() {
        try (RecoveryRun run = new RecoveryRun(1, 3, 8, FenceRule.ALL)) {
            List<String> witnessNames = run.getWitnessNames();
            String pausedName = run.listOtherWorkers(witnessNames).getFirst();
            long writeId = run.beginWrite(witnessNames.getFirst());
            List<NewFile> files = IntStream.range(0, FILE_COUNT)
                    .mapToObj(index -> new NewFile(
                            FileIds.createFileId(writeId, index),
                            1,
                            1,
                            run.simulator.getRandom().nextInt(),
                            witnessNames.subList(0, 3),
                            new ColumnMapping(Map.of(1, "value")),
                            List.of(run.simulator.getRandom().nextLong())))
                    .toList();
            run.pauseNodes(List.of(pausedName));

            CompletableFuture<CommitResult> commit = run.cluster
                    .getService(witnessNames.getFirst())
                    .submitCommit(
                            List.of(new Change.AddFiles(RecoveryWorkload.TABLE_ID, files, WriteStatistics.EMPTY)),
                            List.of(writeId),
                            true,
                            MetadataService.TIMEOUT);
            run.simulator.runFor(Duration.ofMillis(500));

            assertThat(commit).as("the commit after 500 ms of virtual time").isCompleted();
            assertThat(run.cluster
                            .network
                            .getProcess(witnessNames.getLast())
                            .getReceivedBytes(MetadataMessages.PREFETCH_BLOBS))
                    .isPositive();
        }
    }
}
