package io.nyala.benchmark.freight.data;

import io.nyala.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Lays out the fact tables in hash buckets of shipment_id, with one file per day and bucket. */
public final class BucketedTables {
    private BucketedTables() {}

    public static TableSpec bucketTable(TableSpec table, int bucketCount) {
        LongUnaryOperator shipmentIds = table.columns().stream()
                .filter(column -> column.name().equals("shipment_id"))
                .findFirst()
                .orElseThrow()
                .values();
        List<long[]> keysByFile = new ArrayList<>();
        List<FileSpec> files = new ArrayList<>();
        table.files()
                .get()
                .collect(Collectors.groupingBy(FileSpec::partitionPath))
                .forEach((path, dayFiles) -> {
                    List<LongStream.Builder> buckets = LongStream.range(0, bucketCount)
                            .mapToObj(_ -> LongStream.builder())
                            .toList();
                    for (FileSpec file : dayFiles) {
                        LongStream.range(file.firstKey(), file.firstKey() + file.rowCount())
                                .forEach(key -> buckets.get((int) (shipmentIds.applyAsLong(key) % bucketCount))
                                        .accept(key));
                    }
                    for (int bucket = 0; bucket < bucketCount; bucket++) {
                        long[] keys = buckets.get(bucket).build().toArray();
                        files.add(new FileSpec(
                                path + "/bucket=" + bucket,
                                (long) keysByFile.size() << Integer.SIZE,
                                keys.length,
                                false));
                        keysByFile.add(keys);
                    }
                });
        LongUnaryOperator rowKeys = key -> keysByFile.get((int) (key >>> Integer.SIZE))[(int) key];
        return new TableSpec(
                table.name() + "_" + bucketCount,
                table.columns().stream()
                        .map(column -> new ColumnSpec(
                                column.name(), column.type(), column.values().compose(rowKeys), column.texts()))
                        .toList(),
                List.of(
                        table.partitionKey().getFirst(),
                        ColumnSpec.of(
                                "bucket",
                                DataType.INTEGER,
                                key -> shipmentIds.applyAsLong(rowKeys.applyAsLong(key)) % bucketCount)),
                files::stream);
    }
}
