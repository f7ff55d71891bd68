package io.nyala.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.vector.Batch;
import io.nyala.vector.ConstantVector;
import io.nyala.vector.DictionaryVector;
import io.nyala.vector.Values;
import io.nyala.vector.Vector;
import io.nyala.vector.VectorBuilder;
import io.nyala.vector.type.DataType;
import io.nyala.vector.type.Interval;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Random rows of boxed values, and comparisons of them. */
public final class TestRows {
    /** Integers with a dense range; BIGINT values are spread over all 64 bits. */
    public static final DataType DENSE = DataType.INTEGER;

    public static final List<DataType> KEY_TYPES = List.of(
            DENSE,
            DataType.BIGINT,
            DataType.DATE,
            DataType.TEXT,
            DataType.DOUBLE,
            DataType.ofNumeric(38, 2),
            DataType.NUMERIC,
            DataType.INTERVAL);

    private TestRows() {}

    /** Returns rows in which each column has up to distinctCount values, and NULL with probability nullFraction. */
    public static List<List<Object>> createRows(
            List<DataType> types, int rowCount, int distinctCount, double nullFraction, Random random) {
        List<List<Object>> rows = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            rows.add(types.stream()
                    .map(type -> random.nextDouble() < nullFraction
                            ? null
                            : createValue(type, random.nextInt(distinctCount)))
                    .toList());
        }
        return rows;
    }

    public static List<Object> createRow(Object... values) {
        return Arrays.asList(values);
    }

    public static List<Object> joinRows(List<?> left, List<?> right) {
        List<Object> row = new ArrayList<>(left);
        row.addAll(right);
        return row;
    }

    public static void assertSameRows(List<List<Object>> actualRows, List<List<Object>> expectedRows) {
        assertSameSequence(
                actualRows.stream().sorted(Values::compareLists).toList(),
                expectedRows.stream().sorted(Values::compareLists).toList());
    }

    public static void assertSameSequence(List<List<Object>> actualRows, List<List<Object>> expectedRows) {
        for (int row = 0; row < Math.min(actualRows.size(), expectedRows.size()); row++) {
            if (Values.compareLists(actualRows.get(row), expectedRows.get(row)) != 0) {
                assertThat(actualRows.get(row)).as("row %d", row).isEqualTo(expectedRows.get(row));
            }
        }
        assertThat(actualRows.size()).as("row count").isEqualTo(expectedRows.size());
    }

    /** Splits rows into batches. Runs of batches share their dictionaries, as those of one column chunk do. */
    static List<Batch> createBatches(List<DataType> types, List<List<Object>> rows, Random random) {
        List<Batch> batches = new ArrayList<>();
        int maxChunkSize = Math.max(8, rows.size() / 3);
        for (int chunkStart = 0; chunkStart < rows.size(); ) {
            int chunkEnd = Math.min(rows.size(), chunkStart + 1 + random.nextInt(maxChunkSize));
            List<List<Object>> chunkRows = rows.subList(chunkStart, chunkEnd);
            Batch chunk = Batch.fromRows(types, chunkRows);
            Vector[] columns = new Vector[types.size()];
            Arrays.setAll(
                    columns,
                    index -> random.nextBoolean()
                            ? chunk.getColumn(index)
                            : encodeColumn(chunk.getColumn(index), types.get(index)));
            for (int first = 0; first < chunkRows.size(); first += Batch.TARGET_ROW_COUNT) {
                batches.add(new Batch(columns, chunkRows.size())
                        .sliceRows(first, Math.min(Batch.TARGET_ROW_COUNT, chunkRows.size() - first)));
            }
            chunkStart = chunkEnd;
        }
        return batches;
    }

    private static Vector encodeColumn(Vector column, DataType type) {
        Map<Object, Integer> ids = new LinkedHashMap<>();
        int[] rowIds = new int[column.size()];
        Arrays.setAll(rowIds, row -> ids.computeIfAbsent(column.getValue(type, row), _ -> ids.size()));
        VectorBuilder dictionary = VectorBuilder.create(type, ids.size());
        ids.keySet().forEach(dictionary::appendValue);
        return ids.size() == 1
                ? new ConstantVector(dictionary.build(), rowIds.length)
                : new DictionaryVector(dictionary.build(), rowIds, rowIds.length);
    }

    private static Object createValue(DataType type, int index) {
        long scattered = index * 0x9E3779B97F4A7C15L;
        return switch (type.kind()) {
            case BOOLEAN -> index % 2 == 0;
            case INTEGER -> index - 3L;
            case DATE -> index * 37L;
            case BIGINT -> index == 1 ? Long.MAX_VALUE : index == 2 ? Long.MIN_VALUE : scattered;
            case DOUBLE ->
                index == 1 ? Double.NaN : index == 2 ? -0.0 : index == 3 ? Double.NEGATIVE_INFINITY : scattered / 1e9;
            case NUMERIC ->
                type.isFixedNumeric()
                        ? new BigDecimal(BigInteger.valueOf(scattered).shiftLeft(index % 3 * 20), type.scale())
                        : BigDecimal.valueOf(index / 2).add(BigDecimal.valueOf(index % 5, 30 * (index % 2)));
            case INTERVAL -> new Interval(index % 3, 30 * (index / 3), index % 2);
            default -> "a common préfix\0".substring(0, index % 17) + (index < 17 ? "" : Integer.toString(index, 36));
        };
    }
}
