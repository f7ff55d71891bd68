package io.nyala.runtime.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CacheHoldersTest {
    private static final List<String> NAMES =
            IntStream.range(0, 50).mapToObj(index -> "worker-" + index).toList();

    @Test
    void setsAreBalancedAndALostWorkerMovesOnlyItsOwn() {
        CacheHolders all = new CacheHolders(NAMES);
        CacheHolders remaining = new CacheHolders(NAMES.subList(1, NAMES.size()));
        Map<String, Integer> setCounts = new HashMap<>();
        for (int index = 0; index < 10_000; index++) {
            List<String> holders = all.listHolders(Integer.MIN_VALUE + index);
            setCounts.merge(holders.getFirst(), 1, Integer::sum);
            assertThat(remaining.listHolders(Integer.MIN_VALUE + index))
                    .hasSize(3)
                    .doesNotHaveDuplicates()
                    .startsWith(holders.stream()
                            .filter(name -> !name.equals("worker-0"))
                            .toArray(String[]::new));
        }
        assertThat(setCounts.values())
                .hasSize(50)
                .allSatisfy(count -> assertThat(count).isBetween(150, 250));
    }
}
