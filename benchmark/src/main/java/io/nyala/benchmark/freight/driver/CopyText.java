package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.freight.data.ColumnSpec;
import io.nyala.benchmark.freight.data.TableSpec;
import io.nyala.vector.Batch;
import io.nyala.vector.type.DataType;
import java.io.StringReader;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Sends generated rows in the text format of COPY. */
final class CopyText {
    private CopyText() {}

    static List<String> formatRows(List<ColumnSpec> columns, long firstKey, int rowCount) {
        Batch batch = TableSpec.generateBatch(columns, firstKey, rowCount);
        return IntStream.range(0, rowCount)
                .mapToObj(row -> IntStream.range(0, columns.size())
                        .mapToObj(index -> {
                            DataType type = columns.get(index).type();
                            return formatValue(type, batch.getColumn(index).getValue(type, row));
                        })
                        .collect(Collectors.joining("\t")))
                .toList();
    }

    static WriterSession.Write createCopy(TableSpec table, Stream<String> rows) {
        String sql = "COPY %s (%s) FROM STDIN".formatted(table.name(), TableSpec.joinNames(table.getAllColumns()));
        String text = rows.collect(Collectors.joining("\n", "", "\n"));
        return connection -> connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(text));
    }

    private static String formatValue(DataType type, @Nullable Object value) {
        if (value == null) {
            return "\\N";
        }
        return switch (type.kind()) {
            case DATE -> LocalDate.ofEpochDay((Long) value).toString();
            case TIMESTAMP ->
                LocalDateTime.ofEpochSecond((Long) value / 1_000_000, 0, ZoneOffset.UTC)
                        .format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
            default -> value.toString();
        };
    }
}
