package io.nyala.execution.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
    private static final long MEBIBYTE = 1 << 20;

    private final MemoryPool pool = new MemoryPool(100 * MEBIBYTE);
    private final List<String> failedQueries = new ArrayList<>();
    private final QueryMemory first = pool.registerQuery(90 * MEBIBYTE, _ -> failedQueries.add("first"));
    private final QueryMemory second = pool.registerQuery(90 * MEBIBYTE, _ -> failedQueries.add("second"));

    @Test
    void refusedReservationKeepsItsSize() {
        MemoryReservation reservation = first.createReservation();
        reservation.setBytes(10 * MEBIBYTE);
        assertThatThrownBy(() -> reservation.addBytes(81 * MEBIBYTE)).hasMessageContaining("limit of 90 MiB");
        assertThat(pool.getReservedBytes()).isEqualTo(10 * MEBIBYTE);
        reservation.close();
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void smallQueryEvictsTheLargestOnce() {
        MemoryReservation largeReservation = first.createReservation();
        largeReservation.setBytes(85 * MEBIBYTE);
        second.createReservation().setBytes(20 * MEBIBYTE);
        second.createReservation().setBytes(5 * MEBIBYTE);
        assertThat(failedQueries).containsExactly("first");
        assertThatThrownBy(() -> largeReservation.addBytes(MEBIBYTE)).hasMessageContaining("this is the largest");
        first.close();
        largeReservation.close();
        assertThat(pool.getReservedBytes()).isEqualTo(25 * MEBIBYTE);
    }

    @Test
    void largestQueryFailsItself() {
        first.createReservation().setBytes(30 * MEBIBYTE);
        assertThatThrownBy(() -> second.createReservation().setBytes(80 * MEBIBYTE))
                .hasMessageContaining("this is the largest");
        assertThat(failedQueries).isEmpty();
    }
}
