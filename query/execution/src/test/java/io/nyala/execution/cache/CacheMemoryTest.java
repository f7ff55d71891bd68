package io.nyala.execution.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.QueryMemory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CacheMemoryTest {
    private static final int MIB = 1 << 20;

    private final MemoryPool pool = new MemoryPool(80 * MIB);
    private final QueryCache cache = new QueryCache(pool);

    @BeforeEach
    void fillCache() {
        CachedRows rows = new CachedRows(List.of(ByteString.copyFrom(new byte[MIB / 2])));
        for (long index = 0; index < 100; index++) {
            cache.putEntry(new CacheKeyBuilder().addValue(index).buildKey(), rows);
        }
    }

    @Test
    void takesAtMostItsShareOfThePool() {
        assertThat(pool.getReservedBytes()).isBetween(9L * MIB, 10L * MIB);
        assertThat(pool.getPinnedBytes()).isZero();
        assertThat(pool.getQueryBytes()).isZero();
    }

    @Test
    void releasesItsMemoryToAQuery() {
        try (QueryMemory query = pool.registerQuery(80 * MIB, _ -> {})) {
            assertThat(query.createReservation("test").reserveWhenAvailable(78 * MIB))
                    .succeedsWithin(Duration.ofMinutes(1));
            assertThat(cache.getUsedBytes()).isZero();
        }
    }
}
