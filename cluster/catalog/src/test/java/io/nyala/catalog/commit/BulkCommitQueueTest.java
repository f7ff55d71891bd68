package io.nyala.catalog.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkCommitQueueTest {
    private final BulkCommitQueue queue = new BulkCommitQueue(100);

    @Test
    void queuedCommitKeepsItsPositionWhileItAsksAgain() {
        assertThat(queue.requestAdmission(1, 150)).isCompletedWithValue(true);
        queue.startCommit(1);
        for (int round = 0; round < 10; round++) {
            CompletableFuture<Boolean> second = queue.requestAdmission(2, 60);
            CompletableFuture<Boolean> third = queue.requestAdmission(3, 60);
            advanceTicks(10);
            assertThat(second).isCompletedWithValue(false);
            assertThat(third).isCompletedWithValue(false);
        }
        CompletableFuture<Boolean> third = queue.requestAdmission(3, 60);
        queue.finishCommit(1);

        assertThat(queue.requestAdmission(2, 60)).isCompletedWithValue(true);
        assertThat(third).isNotDone();
    }

    @Test
    void admissionWithoutACommitExpires() {
        IntStream.range(0, 4)
                .forEach(commitId ->
                        assertThat(queue.requestAdmission(commitId, 1)).isCompletedWithValue(true));
        advanceTicks(45);
        CompletableFuture<Boolean> fifth = queue.requestAdmission(4, 1);
        assertThat(fifth).isNotDone();
        advanceTicks(5);
        assertThat(fifth).isCompletedWithValue(true);
    }

    private void advanceTicks(int tickCount) {
        IntStream.range(0, tickCount).forEach(_ -> queue.handleTick());
    }
}
