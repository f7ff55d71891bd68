package io.nyala.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.execution.memory.MemoryPool;
import io.nyala.execution.memory.MemoryReservation;
import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.FlatVector;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds keys whose ranges, NULLs and encodings change, so that the table packs its groups again or stops packing. */
class PackedGroupTableTest {
    private static final List<DataType> TYPES =
            List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT, DataType.ofNumeric(30, 0));
    private static final long[] BASES = {0, -40, 1_000_000_007L, 1L << 61, Long.MIN_VALUE, Long.MAX_VALUE - 5};

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheGroupIdOfEachKey(boolean freezesTable) {
        for (int trial = 0; trial < 600; trial++) {
            List<DataType> types = Stream.generate(() -> TYPES.get(random.nextInt(TYPES.size())))
                    .limit(1 + random.nextInt(4))
                    .toList();
            MemoryPool pool = new MemoryPool(1L << 30);
            try (MemoryReservation reservation =
                    pool.registerQuery(1L << 30, _ -> {}).createReservation("Sort")) {
                checkTable(
                        GroupTable.create(types, reservation),
                        types,
                        trial % 5 == 0 ? 3000 : 100,
                        freezesTable ? 4 : 0);
            }
            assertThat(pool.getReservedBytes()).isZero();
        }
    }

    private void checkTable(GroupTable table, List<DataType> types, int maxRowCount, int frozenBatchCount) {
        Map<List<Object>, Integer> expectedGroups = new HashMap<>();
        long[] bases = random.longs(types.size()).map(_ -> drawBase()).toArray();
        for (int batchIndex = random.nextInt(10) + frozenBatchCount; batchIndex >= 0; batchIndex--) {
            int rowCount = 1 + random.nextInt(maxRowCount);
            Vector[] keys = new Vector[types.size()];
            for (int column = 0; column < keys.length; column++) {
                bases[column] = random.nextInt(40) == 0 ? drawBase() : bases[column] + random.nextInt(9) - 3;
                keys[column] = createColumn(types.get(column), bases[column], rowCount);
            }
            int[] groupIds = new int[rowCount];
            if (batchIndex == frozenBatchCount - 1) {
                table.freezeGroups();
            }
            table.assignGroups(keys, rowCount, groupIds);
            for (int row = 0; row < rowCount; row++) {
                if (batchIndex < frozenBatchCount) {
                    Integer foundGroup = groupIds[row] < 0 ? null : groupIds[row];
                    assertThat(foundGroup).isIn(null, expectedGroups.get(new Batch(keys, rowCount).getRow(types, row)));
                    continue;
                }
                Integer formerGroup = expectedGroups.put(new Batch(keys, rowCount).getRow(types, row), groupIds[row]);
                assertThat(formerGroup).isIn(null, groupIds[row]);
            }
        }
        assertThat(table.getGroupCount()).isEqualTo(expectedGroups.size());
        expectedGroups.forEach((key, group) -> assertThat(new Batch(table.getKeys(group, 1), 1).getRow(types, 0))
                .isEqualTo(key));
    }

    private int[] drawIds(int rowCount, int valueCount) {
        int[] ids = random.ints(rowCount, 0, valueCount).toArray();
        int meanRunLength = random.nextBoolean() ? 1 : 1 << random.nextInt(11);
        for (int row = 1; row < rowCount; row++) {
            ids[row] = ids[random.nextInt(meanRunLength) == 0 ? row : row - 1];
        }
        return ids;
    }

    private long drawBase() {
        return BASES[random.nextInt(BASES.length)];
    }

    private Vector createColumn(DataType type, long base, int rowCount) {
        int encoding = random.nextInt(5);
        int valueCount = encoding == 0 ? 1 : encoding < 3 ? 1 + random.nextInt(3 * rowCount) : rowCount;
        int spread = 1 << random.nextInt(random.nextInt(4) == 0 ? 24 : 4);
        boolean hasNulls = random.nextInt(6) == 0;
        VectorBuilder builder = VectorBuilder.create(type, valueCount);
        for (int index = 0; index < valueCount; index++) {
            long number = base + random.nextInt(spread);
            Object value = switch (type.kind()) {
                case TEXT -> Long.toString(number);
                case NUMERIC -> BigDecimal.valueOf(number);
                default -> number;
            };
            builder.appendValue(hasNulls && random.nextBoolean() ? null : value);
        }
        FlatVector values = builder.build();
        return switch (encoding) {
            case 0 -> new ConstantVector(values, rowCount);
            case 1, 2 -> new DictionaryVector(values, drawIds(rowCount, valueCount), rowCount);
            default -> values;
        };
    }
}
