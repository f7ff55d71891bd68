package io.nyala.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.memory.MemoryPool;
import io.nyala.vector.Batch;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.LongVector;
import io.nyala.vector.Vector;
import io.nyala.vector.type.DataType;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FloatKeyGroupTableTest {
    private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.DOUBLE);
    private static final List<Double> FLOATS =
            Arrays.asList(null, 0.0, -0.0, 1.5, -1e300, Double.NaN, Double.longBitsToDouble(-1L));

    @Test
    void keepsTheFirstOfEqualKeys() {
        Random random = new Random(1);
        FlatVector dictionary = Batch.fromRows(
                        List.of(DataType.DOUBLE),
                        FLOATS.stream().map(Collections::singletonList).toList())
                .getColumn(0)
                .toFlat();
        for (int trial = 0; trial < 200; trial++) {
            GroupTable table = GroupTable.create(
                    TYPES,
                    new MemoryPool(1L << 30).registerQuery(1L << 30, _ -> {}).createReservation("Aggregate"));
            Map<List<Object>, List<Object>> firstKeys = new HashMap<>();
            for (int batchIndex = 0; batchIndex < 4; batchIndex++) {
                int rowCount = random.nextInt(1, 40);
                Vector floats = new DictionaryVector(
                        dictionary, random.ints(rowCount, 0, FLOATS.size()).toArray(), rowCount);
                Vector[] keys = {
                    new LongVector(random.longs(rowCount, 0, 9).toArray(), null, rowCount),
                    random.nextBoolean() ? floats : floats.toFlat()
                };
                int[] groupIds = new int[rowCount];
                table.assignGroups(keys, rowCount, groupIds);
                for (int row = 0; row < rowCount; row++) {
                    List<Object> key = new Batch(keys, rowCount).getRow(TYPES, row);
                    List<Object> normalKey = Arrays.asList(
                            key.get(0), key.get(1) instanceof Double value ? (Object) (value + 0.0) : null);
                    assertThat(new Batch(table.getKeys(groupIds[row], 1), 1).getRow(TYPES, 0))
                            .isEqualTo(firstKeys.computeIfAbsent(normalKey, _ -> key));
                }
                assertThat(table.getGroupCount()).isEqualTo(firstKeys.size());
            }
        }
    }
}
