package io.nyala.benchmark.metadata;

import io.nyala.function.datetime.Timestamps;
import io.nyala.metadata.bounds.BoundsCollector;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.time.LocalDate;
import java.util.List;
import java.util.random.RandomGenerator;

/** The bounds of files that do not exist, in which ids and times ascend with the file's index and two measures do not. */
final class SyntheticBounds {
    static final int ROW_COUNT = 5000;
    static final int GATEWAY_COUNT = 200;
    static final long FIRST_DAY = LocalDate.of(2020, 1, 1).toEpochDay();

    /** These fill the budget. */
    static final List<Column> COLUMNS = List.of(
            new Column(3, "id", DataType.BIGINT, false),
            new Column(4, "at", DataType.TIMESTAMPTZ, false),
            new Column(5, "sensor_id", DataType.INTEGER, false),
            new Column(6, "temperature", DataType.DOUBLE, false),
            new Column(7, "amount", DataType.BIGINT, false));

    private static final List<DataType> TYPES =
            COLUMNS.stream().map(Column::type).toList();
    private static final List<Integer> COLUMN_IDS =
            COLUMNS.stream().map(Column::id).toList();

    private SyntheticBounds() {}

    /** The file belongs to day fileIndex / GATEWAY_COUNT and to gateway fileIndex % GATEWAY_COUNT. */
    static FileAttributes createBounds(long fileIndex, RandomGenerator random) {
        long dayMicros = (FIRST_DAY + fileIndex / GATEWAY_COUNT) * Timestamps.MICROS_PER_DAY;
        long firstSensorId = fileIndex % GATEWAY_COUNT * 500;
        BoundsCollector collector = new BoundsCollector(COLUMNS, COLUMN_IDS);
        collector.addBatch(Batch.fromRows(
                TYPES,
                List.of(
                        List.of(
                                fileIndex * ROW_COUNT,
                                dayMicros + random.nextInt(60_000_000),
                                firstSensorId,
                                random.nextDouble(-25, -20),
                                random.nextLong(100)),
                        List.of(
                                (fileIndex + 1) * ROW_COUNT - 1,
                                dayMicros + Timestamps.MICROS_PER_DAY - 1 - random.nextInt(60_000_000),
                                firstSensorId + 499,
                                random.nextDouble(30, 35),
                                random.nextLong(900_000, 1_000_000)))));
        return collector.build();
    }
}
