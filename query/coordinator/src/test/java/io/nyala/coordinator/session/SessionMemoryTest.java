package io.nyala.coordinator.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.SqlState;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.runtime.admission.FairQuota;
import io.nyala.runtime.admission.WorkerMemory;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SessionMemoryTest {
    private static final String LARGE_STATEMENT = "SELECT 1" + ",1".repeat(100_000);

    private final MemoryPool pool = new MemoryPool(40 << 20);
    private final WorkerMemory quotas = WorkerMemory.createQuotas(pool);
    private Consumer<CompletableFuture<Void>> waiter = _ -> {};
    private final SessionMemory first = new SessionMemory(quotas, this::acquireBytes);
    private final SessionMemory second = new SessionMemory(quotas, this::acquireBytes);

    @Test
    void aLargeStatementWaitsUntilAnotherHasEnded() {
        first.reserveStatement(LARGE_STATEMENT);
        long reservedBytes = pool.getReservedBytes();
        assertThat(reservedBytes).isGreaterThan(10 << 20);

        waiter = grant -> {
            assertThat(grant).isNotDone();
            first.releaseStatement();
            assertThat(grant).isDone();
        };
        second.reserveStatement(LARGE_STATEMENT);

        assertThat(pool.getReservedBytes()).isEqualTo(reservedBytes);
        second.reserveStatement("SELECT 1");
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void aWaitThatEndsWithoutTheGrantHoldsNothing() {
        first.reserveStatement(LARGE_STATEMENT);

        assertThatThrownBy(() -> second.reserveStatement(LARGE_STATEMENT))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.OUT_OF_MEMORY);
        first.releaseStatement();

        assertThat(quotas.statements().getUsedBytes()).isZero();
    }

    @Test
    void theLargestPlanIsChargedUntilItsRelease() {
        first.reservePlan(10 << 10);
        assertThat(pool.getReservedBytes()).isZero();

        first.reservePlan(2 << 20);
        first.reservePlan(1 << 20);
        assertThat(pool.getReservedBytes()).isBetween(2L << 20, 5L << 19);

        first.releasePlan();
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void evaluatedValuesShareTheQuotaUntilTheStatementEnds() {
        first.addEvaluationBytes(15 << 20);
        assertThatThrownBy(() -> second.addEvaluationBytes(6 << 20))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.OUT_OF_MEMORY);

        first.releaseStatement();
        first.addEvaluationBytes(-(15 << 20));
        assertThat(quotas.statements().getUsedBytes()).isZero();
    }

    @Test
    void refusesAStatementThatCanNeverFit() {
        assertThatThrownBy(() -> first.reserveStatement(LARGE_STATEMENT.repeat(2)))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.OUT_OF_MEMORY);
    }

    @Test
    void aSessionThatRetainsLittleIsUnaffectedByOneThatRetainsMuch() {
        first.setRetainedBytes(6 << 20, null);
        second.setRetainedBytes(100 << 10, null);

        assertThat(first.isOverQuota()).isTrue();
        assertThat(second.isOverQuota()).isFalse();
    }

    private boolean acquireBytes(FairQuota.Account account, long totalBytes) {
        CompletableFuture<Void> grant = account.growTo(totalBytes, 1, false);
        waiter.accept(grant);
        return grant.isDone();
    }
}
