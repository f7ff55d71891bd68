package io.nyala.benchmark.tpc;

import io.nyala.benchmark.suite.QuerySuite;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;

/** TPC-H, with the generator and the query texts of the Maven artifact io.trino.tpch:tpch. */
public record TpchSuite(double scaleFactor) implements QuerySuite {
    private static final int QUERY_COUNT = 22;
    /** The files per unit of scale factor, for about a million rows each. */
    private static final Map<String, Double> FILE_RATES =
            Map.of("lineitem", 6.4, "orders", 1.6, "partsupp", 0.8, "part", 0.4, "customer", 0.4);

    /** Large tables have at least this many files, so that even the smallest data set spans several workers. */
    static final int MIN_FILE_COUNT = 4;

    @Override
    public String getName() {
        return QuerySuite.formatName("tpch", scaleFactor);
    }

    @Override
    public List<TableDefinition> listTables() {
        return TpchTable.getTables().stream().map(table -> defineTable(table)).toList();
    }

    @Override
    public Map<String, String> readQueries() {
        Map<String, String> queries = new LinkedHashMap<>();
        for (int number = 1; number <= QUERY_COUNT; number++) {
            String text = QuerySuite.readResource("/io/trino/tpch/queries/q" + number + ".sql")
                    .replaceAll("--.*", "")
                    // The view of query 15 becomes a CTE, and the fraction of query 11 follows the specification.
                    .replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);(.*);", "WITH $1 AS ($2)$3")
                    .replace(
                            "* 0.0001",
                            "* "
                                    + new BigDecimal("0.0001")
                                            .divide(BigDecimal.valueOf(scaleFactor), 10, RoundingMode.HALF_UP)
                                            .stripTrailingZeros()
                                            .toPlainString());
            queries.put(Integer.toString(number), text.strip());
        }
        return queries;
    }

    private <E extends TpchEntity> TableDefinition defineTable(TpchTable<E> table) {
        List<TpchColumn<E>> columns = table.getColumns();
        Double fileRate = FILE_RATES.get(table.getTableName());
        return new TableDefinition(
                table.getTableName(),
                columns.stream()
                        .map(column -> new ColumnDefinition(column.getColumnName(), formatType(column)))
                        .toList(),
                fileRate == null ? 1 : (int) Math.max(MIN_FILE_COUNT, Math.round(fileRate * scaleFactor)),
                (partIndex, partCount) -> StreamSupport.stream(
                                table.createGenerator(scaleFactor, partIndex + 1, partCount)
                                        .spliterator(),
                                false)
                        .map(row -> columns.stream()
                                .map(column -> formatValue(column, row))
                                .toList()));
    }

    private static String formatType(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> "bigint";
            case INTEGER -> "integer";
            case DATE -> "date";
            case DOUBLE -> "decimal(12,2)";
            case VARCHAR -> "varchar";
        };
    }

    private static <E extends TpchEntity> String formatValue(TpchColumn<E> column, E row) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> Long.toString(column.getIdentifier(row));
            case INTEGER -> Integer.toString(column.getInteger(row));
            case DATE -> LocalDate.ofEpochDay(column.getDate(row)).toString();
            case DOUBLE ->
                BigDecimal.valueOf(Math.round(column.getDouble(row) * 100), 2).toPlainString();
            case VARCHAR -> column.getString(row);
        };
    }
}
