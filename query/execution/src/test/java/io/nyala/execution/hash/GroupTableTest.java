package io.nyala.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Feeds integer keys in patterns that move the table between runs, the array and hashing. */
class GroupTableTest {
    private static final long[] BASES = {0, -500, 1_000_000_007L, Long.MIN_VALUE, Long.MAX_VALUE - 100_000};

    @Test
    void numbersEachIntegerKeyOnce() {
        Random random = new Random(1);
        for (int trial = 0; trial < 3000; trial++) {
            MemoryReservation reservation =
                    new MemoryPool(1L << 30).registerQuery(1L << 30, _ -> {}).createReservation("Sort");
            GroupTable table = GroupTable.create(List.of(DataType.BIGINT), reservation);
            Set<Long> distinctKeys = new HashSet<>();
            long base = BASES[random.nextInt(BASES.length)];
            long lastKey = base;
            for (int batchIndex = random.nextInt(12); batchIndex >= 0; batchIndex--) {
                int pattern = random.nextInt(12);
                int spread = 1 + random.nextInt(random.nextBoolean() ? 3 : 60);
                lastKey = pattern == 0
                        ? BASES[random.nextInt(BASES.length)]
                        : pattern == 1 ? base + random.nextInt(2000) : lastKey;
                VectorBuilder builder = VectorBuilder.create(DataType.BIGINT, 0);
                for (int row = random.nextInt(random.nextBoolean() ? 3 : 150); row >= 0; row--) {
                    lastKey = pattern == 2 ? base + random.nextInt(spread * 20) : lastKey + random.nextInt(spread);
                    builder.appendValue((pattern == 3 && random.nextInt(4) == 0) ? null : (Object) lastKey);
                }
                checkBatch(table, builder.build(), distinctKeys);
            }
        }
    }

    private static void checkBatch(GroupTable table, Vector keys, Set<Long> distinctKeys) {
        int[] groupIds = new int[keys.size()];
        table.assignGroups(new Vector[] {keys}, keys.size(), groupIds);
        Vector groupKeys = table.getKeys(0, table.getGroupCount())[0];
        for (int row = 0; row < keys.size(); row++) {
            Long key = (Long) keys.getValue(DataType.BIGINT, row);
            distinctKeys.add(key);
            assertThat(groupKeys.getValue(DataType.BIGINT, groupIds[row])).isEqualTo(key);
        }
        assertThat(table.getGroupCount()).isEqualTo(distinctKeys.size());
    }
}
