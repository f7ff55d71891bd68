package io.nyala.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.memory.MemoryPool;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Feeds runs of equal pairs of integers, many of which have equal 64-bit hashes. */
class KeyRunsTest {
    private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT);

    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 50000", "5, 0", "5, 100", "3000, 20000"})
    void separatesKeysWithEqualHashes(int meanRunLength, int expectedGroupCount) {
        GroupTable table = GroupTable.create(
                TYPES, new MemoryPool(1L << 30).registerQuery(1L << 30, _ -> {}).createReservation("Aggregate"));
        table.expectGroups(expectedGroupCount);
        Set<List<Object>> distinctKeys = new HashSet<>();
        for (int batchIndex = 0; batchIndex < 12; batchIndex++) {
            List<List<Object>> rows = new ArrayList<>();
            for (int row = random.nextInt(5000); row >= 0; row--) {
                rows.add(rows.isEmpty() || random.nextInt(meanRunLength) == 0 ? drawKey() : rows.getLast());
            }
            int[] groupIds = new int[rows.size()];
            table.assignGroups(Batch.fromRows(TYPES, rows).columns(), rows.size(), groupIds);
            distinctKeys.addAll(rows);
            assertThat(table.getGroupCount()).isEqualTo(distinctKeys.size());
            Batch keys = new Batch(table.getKeys(0, distinctKeys.size()), distinctKeys.size());
            assertThat(IntStream.of(groupIds)
                            .mapToObj(group -> keys.getRow(TYPES, group))
                            .toList())
                    .isEqualTo(rows);
        }
    }

    /** The second value cancels the hash of the first, unless it is NULL or the 0 that a NULL row stores. */
    private List<Object> drawKey() {
        long first = random.nextInt(6);
        if (random.nextInt(4) == 0) {
            return Arrays.asList(first, random.nextBoolean() ? null : (Object) 0L);
        }
        return List.of(
                first, Long.rotateLeft(KeyHasher.combineHash(KeyHasher.TABLE_SEED, first), 32) ^ random.nextInt(5000));
    }
}
