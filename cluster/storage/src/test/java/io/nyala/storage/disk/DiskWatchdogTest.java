package io.nyala.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A probe is blocked until the test runs it. */
class DiskWatchdogTest {
    private static final int FAILURE_CHECK_COUNT = DiskWatchdog.PROBE_CHECK_COUNT + DiskWatchdog.BLOCKED_CHECK_COUNT;

    private final Queue<Runnable> probes = new ArrayDeque<>();
    private final List<NyalaException> errors = new ArrayList<>();
    private DiskWatchdog watchdog = new DiskWatchdog("a", SqlState.IO_ERROR, _ -> {}, probes::add);

    @Test
    void aBlockedDiskFailsRunningAndNewWritesUntilItAnswers() {
        watchdog.watchWrite(errors::add);
        runChecks(FAILURE_CHECK_COUNT - 1);
        assertThat(errors).isEmpty();
        runChecks(2);
        assertThat(errors).hasSize(1);

        watchdog.watchWrite(errors::add);
        assertThat(errors).hasSize(2);

        probes.remove().run();
        watchdog.watchWrite(errors::add);
        runChecks(1);
        assertThat(errors).hasSize(2);
    }

    @Test
    void aSlowDiskThatCompletesProbesOrCopiesFailsNoWrite() {
        watchdog.watchWrite(errors::add);
        for (int round = 0; round < 5; round++) {
            runChecks(FAILURE_CHECK_COUNT - 1);
            probes.remove().run();
        }
        for (int round = 0; round < 5; round++) {
            runChecks(DiskWatchdog.BLOCKED_CHECK_COUNT - 1);
            watchdog.recordProgress();
        }
        assertThat(errors).isEmpty();
    }

    @Test
    void shortWritesCauseNoProbe() {
        for (int round = 0; round < 10; round++) {
            try (var _ = watchdog.watchWrite(errors::add)) {
                runChecks(DiskWatchdog.PROBE_CHECK_COUNT - 1);
            }
        }
        assertThat(probes).isEmpty();
    }

    @Test
    void jobsFailOnlyWhileACallRunsAndNoneCompletes() {
        watchdog = new DiskWatchdog(Path.of("spill"));
        Queue<Runnable> tasks = new ArrayDeque<>();
        CompletableFuture<Integer> queuedJob = watchdog.submitJob(() -> 1, tasks::add);
        runChecks(2 * FAILURE_CHECK_COUNT);

        try (var _ = watchdog.beginCall()) {
            for (int round = 0; round < 5; round++) {
                runChecks(DiskWatchdog.BLOCKED_CHECK_COUNT - 1);
                watchdog.beginCall().close();
            }
            assertThat(queuedJob).isNotDone();

            runChecks(DiskWatchdog.BLOCKED_CHECK_COUNT);
            assertThat(queuedJob).isCompletedExceptionally();
            assertThat(watchdog.submitJob(() -> 2, tasks::add)).isCompletedExceptionally();
            assertThat(tasks).hasSize(1);
        }

        assertThat(watchdog.submitJob(() -> 3, Runnable::run)).isCompletedWithValue(3);
    }

    private void runChecks(int checkCount) {
        for (int index = 0; index < checkCount; index++) {
            watchdog.checkDisk();
        }
    }
}
