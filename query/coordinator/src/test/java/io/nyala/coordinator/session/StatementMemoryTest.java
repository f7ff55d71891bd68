package io.nyala.coordinator.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.common.SqlState;
import org.junit.jupiter.api.Test;

class StatementMemoryTest {
    @Test
    void refusesALargeStatementUntilAnotherHasEnded() {
        StatementMemory memory = new StatementMemory(20 << 20);
        String sql = "SELECT 1" + ",1".repeat(100_000);
        long reservedBytes = memory.reserveBytes(sql);

        assertThatThrownBy(() -> memory.reserveBytes(sql))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.OUT_OF_MEMORY);
        assertThat(memory.reserveBytes("SELECT 1")).isZero();
        memory.releaseBytes(reservedBytes);
        assertThat(memory.reserveBytes(sql)).isEqualTo(reservedBytes);
    }
}
