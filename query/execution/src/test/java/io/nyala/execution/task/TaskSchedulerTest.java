package io.nyala.execution.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.share.ShareOwner;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TaskSchedulerTest {
    private final TaskScheduler scheduler = new TaskScheduler(2);
    private final CompletableFuture<Throwable> reportedError = new CompletableFuture<>();

    @AfterEach
    void closeScheduler() {
        scheduler.close();
    }

    @Test
    void runsEachParallelJobOnce() {
        Queue<Integer> jobIndexes = new ConcurrentLinkedQueue<>();
        createGroup().runInParallel(1000, jobIndexes::add).join();
        assertThat(jobIndexes.stream().sorted())
                .isEqualTo(IntStream.range(0, 1000).boxed().toList());
    }

    @Test
    void usesBothThreadsForOneQuery() {
        TaskGroup group = createGroup();
        CompletableFuture<Void> secondTaskRan = new CompletableFuture<>();
        group.submitAction(TaskGroup.READY, secondTaskRan::join);
        group.submitAction(TaskGroup.READY, () -> secondTaskRan.complete(null));
        assertThat(secondTaskRan).succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void tasksThatNeverFinishDoNotStarveAnotherQuery() {
        TaskGroup busyGroup = createGroup();
        List<WaitingTask> tasks = IntStream.range(0, 8)
                .mapToObj(_ -> new WaitingTask(busyGroup, TaskGroup.READY))
                .toList();
        tasks.forEach(busyGroup::submitTask);
        tasks.forEach(task -> task.started.join());
        CompletableFuture<Void> otherQueryRan = new CompletableFuture<>();
        createGroup().submitAction(TaskGroup.READY, () -> otherQueryRan.complete(null));
        otherQueryRan.join();
        busyGroup.stopTasks();
        busyGroup.getTerminationFuture().join();
        assertThat(tasks).allSatisfy(task -> assertThat(task.releaseCount).hasValue(1));
    }

    @Test
    void stoppingAGroupReleasesATaskThatWaitsForAFuture() {
        TaskGroup group = createGroup();
        WaitingTask task = new WaitingTask(group, new CompletableFuture<>());
        group.submitTask(task);
        task.started.join();
        assertThat(scheduler.getRunnableTaskCount()).isZero();
        group.stopTasks();
        group.getTerminationFuture().join();
        assertThat(task.releaseCount).hasValue(1);
        assertThat(reportedError).isNotDone();
    }

    @Test
    void reportsTheFailureOfAnAwaitedFutureToTheGroup() {
        TaskGroup group = createGroup();
        CompletableFuture<Void> input = new CompletableFuture<>();
        group.submitTask(new WaitingTask(group, input));
        input.completeExceptionally(new IllegalStateException("input failed"));
        assertThat(reportedError.join()).hasMessageContaining("input failed");
    }

    @Test
    void countsTheStarvedTimeOfOverlappingSlicesOnce() throws InterruptedException {
        long startNanos = System.nanoTime();
        QueryQueue queue = scheduler.createQueue(ShareOwner.SYSTEM, false, 0);
        TaskGroup group = new TaskGroup(queue, reportedError::complete, () -> false);
        CompletableFuture<Void> secondTaskStarted = new CompletableFuture<>();
        CompletableFuture<Void> delay =
                secondTaskStarted.thenRunAsync(() -> {}, CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS));
        group.submitAction(TaskGroup.READY, delay::join);
        group.submitAction(TaskGroup.READY, () -> {
            secondTaskStarted.complete(null);
            delay.join();
        });
        while (queue.getQueuedNanos() < 300_000_000 || queue.getStarvedNanos() < 100_000_000) {
            Thread.sleep(1);
        }
        assertThat(queue.getStarvedNanos()).isLessThan(System.nanoTime() - startNanos);
    }

    @Test
    void countsTheWaitOfAQueryThatHasNotRunYet() {
        CompletableFuture<Void> release = new CompletableFuture<>();
        for (int threadIndex = 0; threadIndex < 2; threadIndex++) {
            CompletableFuture<Void> started = new CompletableFuture<>();
            createGroup().submitAction(TaskGroup.READY, () -> {
                started.complete(null);
                release.join();
            });
            started.join();
        }
        QueryQueue queue = scheduler.createQueue(ShareOwner.SYSTEM, false, 0);
        new TaskGroup(queue, reportedError::complete, () -> false).submitAction(TaskGroup.READY, () -> {});
        long queuedNanos = queue.getQueuedNanos();
        release.complete(null);
        assertThat(queuedNanos).isPositive();
    }

    /** Covers the races between a submitter and a thread that becomes idle or exits. A lost wake-up would hang. */
    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "70, false", "3, true"})
    void runsEveryTaskOfConcurrentSubmitters(int threadCount, boolean isClosed) {
        try (TaskScheduler pool = new TaskScheduler(threadCount);
                ExecutorService submitters = Executors.newFixedThreadPool(4)) {
            if (isClosed) {
                pool.close();
            }
            IntStream.range(0, 4)
                    .mapToObj(roleId -> CompletableFuture.runAsync(() -> runQueries(pool, roleId), submitters))
                    .toList()
                    .forEach(CompletableFuture::join);
            assertThat(pool.getRunnableTaskCount()).isZero();
        }
    }

    private void runQueries(TaskScheduler pool, int roleId) {
        for (int queryIndex = 0; queryIndex < 3000; queryIndex++) {
            TaskGroup group = new TaskGroup(
                    pool.createQueue(ShareOwner.ofRole(roleId), false, 0), reportedError::complete, () -> false);
            int jobCount = queryIndex % 5;
            AtomicInteger runCount = new AtomicInteger();
            group.submitAction(
                    TaskGroup.READY,
                    () -> group.submitAction(
                            group.runInParallel(jobCount, _ -> runCount.incrementAndGet()), group::stopTasks));
            group.getTerminationFuture().join();
            assertThat(runCount).hasValue(jobCount);
        }
    }

    private TaskGroup createGroup() {
        return new TaskGroup(scheduler.createQueue(ShareOwner.SYSTEM, false, 0), reportedError::complete, () -> false);
    }

    /** Returns awaitedFuture from every time slice, and never finishes. */
    private static final class WaitingTask extends Task {
        final CompletableFuture<Void> started = new CompletableFuture<>();
        final AtomicInteger releaseCount = new AtomicInteger();
        private final CompletableFuture<?> awaitedFuture;

        WaitingTask(TaskGroup group, CompletableFuture<?> awaitedFuture) {
            super(group);
            this.awaitedFuture = awaitedFuture;
        }

        @Override
        protected CompletableFuture<?> runUntil(long deadlineNanos) {
            started.complete(null);
            return awaitedFuture;
        }

        @Override
        protected void releaseResources() {
            releaseCount.incrementAndGet();
        }
    }
}
