package io.nyala.daemon.warmup;

import io.nyala.coordinator.Coordinator;
import io.nyala.runtime.attempt.QueryRunner;
import io.nyala.runtime.history.QueryHistory;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Observes the queries that the real worker coordinates or executes. Confined to one thread. */
public final class WorkerActivity implements WarmUp.Activity {
    private static final int MAX_IGNORED_START_COUNT = 10;

    private final QueryRunner runner;
    private final QueryHistory history;
    private final LongSupplier finishedQueryCount;
    private final BooleanSupplier isConnecting;
    private long previousEventCount;

    /** @param isConnecting whether the worker's handshakes with its peers are in progress */
    public WorkerActivity(Coordinator coordinator, LongSupplier finishedQueryCount, BooleanSupplier isConnecting) {
        this.finishedQueryCount = finishedQueryCount;
        runner = coordinator.getQueryRunner();
        history = coordinator.getQueryHistory();
        this.isConnecting = isConnecting;
        previousEventCount = countEvents();
    }

    @Override
    public boolean isBusy() {
        long eventCount = countEvents();
        boolean hasNewEvents = eventCount != previousEventCount;
        previousEventCount = eventCount;
        return hasNewEvents
                || isConnecting.getAsBoolean()
                || runner.getHostedAttemptCount() > 0
                || history.getRunningQueryCount() > 0;
    }

    @Override
    public boolean isConnecting() {
        return isConnecting.getAsBoolean();
    }

    @Override
    public boolean hasSteadyWork() {
        return runner.getReceivedStartCount() > MAX_IGNORED_START_COUNT || history.getRunningQueryCount() > 1;
    }

    private long countEvents() {
        return runner.getReceivedStartCount() + finishedQueryCount.getAsLong();
    }
}
