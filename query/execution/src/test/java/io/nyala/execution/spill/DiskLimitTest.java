package io.nyala.execution.spill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskLimitTest {
    @Test
    void aLimitFromAFullDiskRisesOnceSpaceIsFreeAndNeverFalls() {
        AtomicLong freeBytes = new AtomicLong();
        DiskLimit limit = new DiskLimit(freeBytes::get);
        assertThat(limit.isExceededBy(1)).isTrue();

        freeBytes.set(1000);
        assertThat(limit.isExceededBy(1)).isFalse();

        freeBytes.set(10);
        assertThat(limit.isExceededBy(1001)).isTrue();
        assertThat(limit.isExceededBy(1000)).isFalse();
    }
}
