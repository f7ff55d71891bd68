package io.nyala.testing.lake;

import static io.nyala.testing.lake.IcebergTables.appendRow;
import static io.nyala.testing.lake.IcebergTables.createRecord;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which bounds of a uuid key let a refresh skip a file for an equality delete. */
class IcebergUuidDeleteTest extends IcebergTestBase {
    private static final Schema UUID_SCHEMA = new Schema(optional(1, "id", Types.UUIDType.get()));
    private static final UUID KEY = new UUID(5, 5);

    /** The file has KEY whatever its entry says, so only a refresh that skips it keeps the row. */
    @ParameterizedTest
    @CsvSource({"6, 9, 1, 1", "-9, -6, 1, 1", "5, 9, 1, 0", "9, 6, 1, 0", "-9, 3, 1, 0", "6, -9, 1, 0", "6, 9, 2, 0"})
    void deleteSkipsOnlyOneRowGroupWhoseBoundsHoldInBothOrders(
            long minHighBits, long maxHighBits, int rowGroupCount, int expectedRowCount) throws Exception {
        DataFile file = appendRow(createTable("source", UUID_SCHEMA, PartitionSpec.unpartitioned(), 2), KEY);
        Table table = createTable("t", UUID_SCHEMA, PartitionSpec.unpartitioned(), 2);
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .copy(file)
                        .withMetrics(new Metrics(
                                1L,
                                file.columnSizes(),
                                file.valueCounts(),
                                file.nullValueCounts(),
                                null,
                                createBound(minHighBits),
                                createBound(maxHighBits)))
                        .withSplitOffsets(
                                LongStream.range(4, 4 + rowGroupCount).boxed().toList())
                        .build())
                .commit();
        IcebergTables.deleteEqualRows(table, createRecord(table.spec().partitionType()), "id", KEY);

        execute(formatCreate("t"));

        assertThat(queryRows("SELECT count(*) FROM t")).containsExactly(String.valueOf(expectedRowCount));
    }

    private static Map<Integer, ByteBuffer> createBound(long highBits) {
        return Map.of(1, Conversions.toByteBuffer(Types.UUIDType.get(), new UUID(highBits, 9)));
    }
}
