package io.nyala.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.metadata.Change;
import io.nyala.storage.TestWorkers;
import io.nyala.storage.config.StorageConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Worker a scrubs. Each new scrubber stands for a restart. */
class ReplicaScrubberTest {
    private final Path root;
    private final TestWorkers workers;
    private Instant now = Instant.parse("2026-01-01T00:00:00Z");

    ReplicaScrubberTest(@TempDir Path root) {
        this.root = root;
        workers = new TestWorkers(root, "a", "b");
    }

    @AfterEach
    void stopWorkers() {
        workers.close();
    }

    @Test
    void findsCorruptReplicasOfCurrentAndOfEarlierVersions() {
        long retiredId = workers.addFile("a", "b");
        workers.commit(new Change.DropPartitions(TestWorkers.TABLE_ID, Map.of()));
        long currentId = workers.addFile("a", "b");
        workers.addFile("a", "b");
        List.of(retiredId, currentId).forEach(fileId -> workers.corruptFile(fileId, "a"));

        createScrubber().scrubIfDue();

        assertThat(workers.getWorker("a").suspects().copyFileIds()).containsExactlyInAnyOrder(retiredId, currentId);
    }

    @Test
    void aRestartContinuesThePassAndThePause() {
        workers.addFile("a", "b");
        // Its size ends the first round.
        workers.addAbsentFiles(1, 10L << 30, "a", "b");
        workers.addFile("a", "b");
        ReplicaScrubber scrubber = createScrubber();
        scrubber.scrubIfDue();
        assertThat(scrubber.scrubbedCount.sum()).isEqualTo(2);
        assertThat(scrubber.streamTasks())
                .singleElement()
                .satisfies(task -> assertThat(task.getDoneBytes()).isStrictlyBetween(10L << 30, task.getTotalBytes()));

        workers.addFile("a", "b");
        assertThat(countScrubbedFiles()).as("the rest of the pass").isOne();
        now = now.plus(Duration.ofHours(5));
        assertThat(countScrubbedFiles()).as("during the pause").isZero();
        now = now.plus(Duration.ofHours(1));
        assertThat(countScrubbedFiles()).as("the first round of the next pass").isEqualTo(2);
    }

    @Test
    void aDamagedCursorOrOneFromTheFutureStartsAPass() throws IOException {
        workers.addFile("a", "b");
        assertThat(countScrubbedFiles()).isOne();
        Files.writeString(root.resolve("scrub-cursor"), "damaged");
        assertThat(countScrubbedFiles()).isOne();
        now = now.minus(Duration.ofDays(365));
        assertThat(countScrubbedFiles()).isOne();
    }

    @Test
    void theRateEndsAPassWithinThePeriodUnlessThatExceedsTheRepairRate() {
        ReplicaScrubber scrubber = createScrubber();

        assertThat(scrubber.computeRate(1 << 30, now)).isEqualTo(8 << 20);
        assertThat(scrubber.computeRate(24_192_000_000_000L, now)).isEqualTo(40_000_000);
        assertThat(scrubber.computeRate(24_192_000_000_000L, now.minus(Duration.ofDays(30))))
                .isEqualTo(50 << 20);
    }

    private long countScrubbedFiles() {
        ReplicaScrubber scrubber = createScrubber();
        scrubber.scrubIfDue();
        return scrubber.scrubbedCount.sum();
    }

    private ReplicaScrubber createScrubber() {
        TestWorkers.Worker worker = workers.getWorker("a");
        return new ReplicaScrubber(
                new StorageConfig(root, root), worker.services(), worker.replicas(), worker.suspects(), () -> now);
    }
}
