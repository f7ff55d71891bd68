package io.nyala.benchmark.freight.data;

import io.nyala.vector.type.DataType;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * The ledger tables that bring the data set to 12,000 tables and 2 million partitions. Each partition is one day, and
 * holds one file of a shared pool. Partition 0 is the most recent.
 */
public final class ColdTables {
    public static final List<String> CATEGORIES = List.of("customs", "fuel", "insurance", "labour", "storage", "tolls");
    private static final int TABLE_COUNT = 12_000 - 7;
    private static final int PARTITION_COUNT = 2_000_000 - 100_000 - 2 * FreightData.DAY_COUNT;
    private static final int SKEW_OFFSET = 40;
    private static final int POOL_SIZE = 1024;
    private static final int ROW_BITS = 20;

    private final FreightData data;
    private final int[] partitionCounts;

    ColdTables(FreightData data) {
        this.data = data;
        this.partitionCounts = new int[data.hasAllTables ? TABLE_COUNT : 0];
        double totalWeight = IntStream.range(0, TABLE_COUNT)
                .mapToDouble(index -> 1.0 / (index + SKEW_OFFSET))
                .sum();
        Arrays.setAll(partitionCounts, index -> (int) Math.ceil(PARTITION_COUNT / totalWeight / (index + SKEW_OFFSET)));
    }

    public int getTableCount() {
        return partitionCounts.length;
    }

    public int getPartitionCount(int tableIndex) {
        return partitionCounts[tableIndex];
    }

    public static String getTableName(int tableIndex) {
        return ColumnSpec.formatSerial("ledger_", 5, tableIndex);
    }

    public static LocalDate getDate(int partitionIndex) {
        return FreightData.getDate(FreightData.DAY_COUNT - 1L - partitionIndex);
    }

    public void scanPartitions(int tableIndex, int firstPartitionIndex, int lastPartitionIndex, LongConsumer visitor) {
        for (int index = firstPartitionIndex;
                index <= Math.min(lastPartitionIndex, partitionCounts[tableIndex] - 1);
                index++) {
            FileSpec file = getFile(tableIndex, index);
            for (int row = 0; row < file.rowCount(); row++) {
                visitor.accept(file.firstKey() + row);
            }
        }
    }

    public long getAccountId(long id) {
        return data.drawZipf(id, 81, 2000);
    }

    public long getAmount(long id) {
        return data.drawUniform(id, 82, 1_000_000);
    }

    public long getCategory(long id) {
        return data.drawUniform(id, 83, CATEGORIES.size());
    }

    public TableSpec getTable(int tableIndex) {
        List<ColumnSpec> columns = List.of(
                ColumnSpec.of("entry_id", DataType.BIGINT, id -> id),
                ColumnSpec.of("account_id", DataType.INTEGER, this::getAccountId),
                ColumnSpec.of("amount", ColumnSpec.MONEY, this::getAmount),
                ColumnSpec.ofLabel("category", CATEGORIES, this::getCategory),
                ColumnSpec.ofSerial(
                        "invoice_code",
                        "INV-",
                        8,
                        id -> data.drawNullable(id, 84, 50, data.drawUniform(id, 85, 100_000_000))));
        return new TableSpec(
                getTableName(tableIndex),
                columns,
                List.of(ColumnSpec.of("entry_day", DataType.DATE, _ -> FreightData.NULL)),
                () -> IntStream.range(0, partitionCounts[tableIndex]).mapToObj(index -> getFile(tableIndex, index)));
    }

    private FileSpec getFile(int tableIndex, int partitionIndex) {
        long poolIndex = data.drawUniform((long) tableIndex << Integer.SIZE | partitionIndex, 80, POOL_SIZE);
        return new FileSpec(
                "entry_day=" + getDate(partitionIndex),
                poolIndex << ROW_BITS,
                data.drawRowCount(poolIndex, 86, 2000),
                true);
    }
}
