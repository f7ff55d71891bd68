package io.nyala.benchmark.freight.data;

import io.nyala.vector.Batch;
import io.nyala.vector.Vector;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A generated table. The files hold columns; the values of partitionKey are in their paths. */
public record TableSpec(
        String name, List<ColumnSpec> columns, List<ColumnSpec> partitionKey, Supplier<Stream<FileSpec>> files) {
    public List<ColumnSpec> getAllColumns() {
        return Stream.concat(columns.stream(), partitionKey.stream()).toList();
    }

    public String formatCreateStatement() {
        String definitions = getAllColumns().stream()
                .map(column -> column.name() + " " + column.type())
                .collect(Collectors.joining(", "));
        return "CREATE TABLE %s (%s)%s"
                .formatted(
                        name,
                        definitions,
                        partitionKey.isEmpty() ? "" : " PARTITIONED BY (" + joinNames(partitionKey) + ")");
    }

    public static String joinNames(List<ColumnSpec> columns) {
        return columns.stream().map(ColumnSpec::name).collect(Collectors.joining(", "));
    }

    public static Batch generateBatch(List<ColumnSpec> columns, long firstKey, int rowCount) {
        return new Batch(
                columns.stream()
                        .map(column -> column.generateVector(firstKey, rowCount))
                        .toArray(Vector[]::new),
                rowCount);
    }
}
