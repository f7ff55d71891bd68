package io.nyala.daemon.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class WarmUpTest {
    private static final int QUERY_COUNT = 11;
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

    private record TestActivity(BooleanSupplier busyCheck, boolean hasSteadyWork) implements WarmUp.Activity {
        @Override
        public boolean isConnecting() {
            return false;
        }

        @Override
        public boolean isBusy() {
            return busyCheck.getAsBoolean();
        }
    }

    @Test
    void runsEveryStatementAndLeavesNoFile(@TempDir Path root) throws InterruptedException {
        Path directory = root.resolve("warm-up");
        int laterRoundCount = WarmUp.FIRST_LARGE_ROUND_INDEX + 2;

        WarmUp warmUp = WarmUp.startRounds(
                directory, 1 + laterRoundCount, LONG_TIMEOUT, null, new TestActivity(() -> false, false));
        warmUp.close();

        assertThat(warmUp.getStatementCount())
                .isEqualTo(SampleStatements.STATEMENTS.size()
                        + laterRoundCount * (QUERY_COUNT + WarmUp.SMALL_QUERIES_PER_ROUND)
                        + SampleStatements.LARGE_INSERTS.size()
                        + 3 * SampleStatements.LARGE_QUERIES.size());
        assertThat(directory).doesNotExist();
    }

    @Test
    void continuesBetweenRealQueriesWithSmallQueriesOnly(@TempDir Path directory) throws InterruptedException {
        AtomicInteger checkCount = new AtomicInteger();

        WarmUp warmUp = WarmUp.startRounds(
                directory, 2, LONG_TIMEOUT, null, new TestActivity(() -> checkCount.incrementAndGet() % 50 == 0, true));
        warmUp.close();

        assertThat(warmUp.getStatementCount())
                .isEqualTo(SampleStatements.STATEMENTS.size() + WarmUp.SMALL_QUERIES_PER_ROUND);
    }

    @Test
    void runsOnlyTheFirstRoundWhileTheWorkerIsBusy(@TempDir Path directory) throws InterruptedException {
        CountDownLatch busyChecks = new CountDownLatch(5);
        BooleanSupplier isBusy = () -> {
            busyChecks.countDown();
            return true;
        };

        WarmUp warmUp = WarmUp.startRounds(directory, 40, Duration.ZERO, null, new TestActivity(isBusy, true));
        busyChecks.await();
        warmUp.close();

        assertThat(warmUp.getStatementCount()).isEqualTo(SampleStatements.STATEMENTS.size());
    }
}
