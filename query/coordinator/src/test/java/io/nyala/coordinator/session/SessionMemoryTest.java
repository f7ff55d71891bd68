package io.nyala.coordinator.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.SqlState;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.runtime.admission.WorkerMemory;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SessionMemoryTest {
    private static final String LARGE_STATEMENT = "SELECT 1" + ",1".repeat(100_000);

    private final MemoryPool pool = new MemoryPool(40 << 20);
    private final WorkerMemory quotas = WorkerMemory.createQuotas(pool);
    private final SessionMemory first = new SessionMemory(quotas);
    private final SessionMemory second = new SessionMemory(quotas);

    @Test
    void aLargeStatementWaitsUntilAnotherHasEnded() {
        first.reserveStatement(LARGE_STATEMENT, _ -> {});
        long reservedBytes = pool.getReservedBytes();
        assertThat(reservedBytes).isGreaterThan(10 << 20);

        second.reserveStatement(LARGE_STATEMENT, grant -> {
            assertThat(grant).isNotDone();
            first.releaseStatement();
            assertThat(grant).isDone();
        });
        assertThat(pool.getReservedBytes()).isEqualTo(reservedBytes);
        second.reserveStatement("SELECT 1", _ -> {});
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void aWaitThatEndsWithoutTheGrantHoldsNothing() {
        first.reserveStatement(LARGE_STATEMENT, _ -> {});

        assertThatThrownBy(() -> second.reserveStatement(LARGE_STATEMENT, _ -> {}))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.OUT_OF_MEMORY);
        first.releaseStatement();
        assertThat(quotas.statements().getUsedBytes()).isZero();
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
        assertThatThrownBy(() -> first.reserveStatement(LARGE_STATEMENT.repeat(2), CompletableFuture::join))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.OUT_OF_MEMORY);
    }

    @Test
    void aSessionThatRetainsLittleIsUnaffectedByOneThatRetainsMuch() {
        first.setRetainedBytes(6 << 20, null);
        second.setRetainedBytes(100 << 10, null);

        assertThat(first.isOverQuota()).isTrue();
        assertThat(second.isOverQuota()).isFalse();
    }
}
