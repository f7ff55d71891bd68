package io.nyala.benchmark.operator;

import io.nyala.benchmark.suite.QueryAnswer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The tables of ComparisonCase at one size, as Parquet files that DuckDB writes and both engines read.
 *
 * @param rowCount the rows of facts and of readings; dimension has a tenth as many, wide_rows a twentieth, and small_files a fifth
 */
record ComparisonData(long rowCount, Path importDirectory) {
    private static final int WIDE_COLUMN_COUNT = 100;
    private static final int SMALL_FILE_ROW_COUNT = 1000;
    private static final int FILE_ROW_COUNT = 500_000;

    /** The columns of facts from the row index id, and the row count n of dimension. */
    private static final String FACT_COLUMNS = """
            id, id // 4 AS sorted_key, (hash(id, 1) % 100)::int AS small_key, (hash(id, 2) % n)::int AS dense_key,
            (hash(dense_key) >> 1)::bigint AS sparse_key, floor(n ^ (hash(id, 3) / 2 ^ 64))::int AS skewed_key,
            'label ' || hash(id, 4) % 8 AS label, 'Customer ' || dense_key AS name, md5(id::text) AS unique_text,
            (hash(id, 5) % 10000000 * 0.01)::numeric(12, 2) AS price,
            DATE '2020-01-01' + (hash(id, 6) % 2000)::int AS event_day""";

    private static final String DIMENSION_COLUMNS = """
            id::int AS dense_key, (hash(id::int) >> 1)::bigint AS sparse_key, 'Customer ' || id AS name,
            'category ' || hash(id, 1) % 50 AS category, (hash(id, 2) % 100)::int AS weight""";

    /** Each flat column has the values of the field with its name. */
    private static final String READING_COLUMNS = """
            (hash(id, 1) % 100000)::int AS speed, {'speed': speed, 'heading': (hash(id, 2) % 360)::int} AS gps,
            if(hash(id, 3) % 10 > 1, 'state ' || hash(id, 4) % 8, NULL) AS state,
            if(hash(id, 3) % 10 > 0, {'status': {'state': state, 'since': id}}, NULL) AS engine,
            MAP {'door': 'door ' || hash(id, 5) % 4, 'driver': 'driver ' || hash(id, 6) % 1000} AS tags,
            [{'code': (hash(id, i) % 100)::int, 'minutes': (hash(i, id) % 600)::int}
                FOR i IN range((hash(id, 7) % 7)::int)] AS stops""";

    private record Table(String columns, long rowCount, int fileRowCount) {}

    /** Applies format to the name of each column of wide_rows other than id. */
    static String formatWideColumns(String format) {
        return IntStream.range(0, WIDE_COLUMN_COUNT)
                .mapToObj(index -> format.formatted(getWideColumnName(index)))
                .collect(Collectors.joining(", "));
    }

    long getWideRowCount() {
        return rowCount / 20;
    }

    /** Creates the files and tables that are missing, and makes their schema the current one of both connections. */
    void prepareEngines(Connection nyala, Connection duckDb, Predicate<String> tableFilter)
            throws SQLException, IOException {
        String schema = "rows_" + rowCount;
        try (Statement nyalaStatement = nyala.createStatement();
                Statement duckDbStatement = duckDb.createStatement()) {
            String selection = "CREATE SCHEMA IF NOT EXISTS %1$s; SET search_path = %1$s".formatted(schema);
            nyalaStatement.execute(selection);
            duckDbStatement.execute(selection);
            for (Map.Entry<String, Table> entry : getTables().entrySet()) {
                String name = entry.getKey();
                if (!tableFilter.test(name)) {
                    continue;
                }
                Path directory = importDirectory.resolve(schema, name);
                writeFiles(duckDbStatement, entry.getValue(), directory);
                duckDbStatement.execute("CREATE VIEW %s AS FROM '%s/*.parquet'".formatted(name, directory));
                String columns = QueryAnswer.fetchAnswer(duckDb, "DESCRIBE " + name).rows().stream()
                        .map(column -> column.get(0) + " " + column.get(1))
                        .collect(Collectors.joining(", "));
                nyalaStatement.execute("CREATE TABLE IF NOT EXISTS %s (%s)".formatted(name, columns));
                if (QueryAnswer.fetchAnswer(nyala, "SELECT 1 FROM " + name + " LIMIT 1")
                        .rows()
                        .isEmpty()) {
                    nyalaStatement.execute("ALTER TABLE %1$s IMPORT FILES FROM '%2$s/%1$s'".formatted(name, schema));
                }
            }
        }
    }

    private Map<String, Table> getTables() {
        String wideColumns = IntStream.range(0, WIDE_COLUMN_COUNT)
                .mapToObj(index -> "%s(hash(id, %d) %% %d)::int AS %s"
                        .formatted(
                                isTextColumn(index) ? "'value ' || " : "",
                                index,
                                100_000 >> (index % 13),
                                getWideColumnName(index)))
                .collect(Collectors.joining(", ", "id, ", ""));
        return Map.of(
                "facts",
                new Table(FACT_COLUMNS, rowCount, FILE_ROW_COUNT),
                "readings",
                new Table(READING_COLUMNS, rowCount, FILE_ROW_COUNT),
                "dimension",
                new Table(DIMENSION_COLUMNS, rowCount / 10, FILE_ROW_COUNT),
                "wide_rows",
                new Table(wideColumns, getWideRowCount(), FILE_ROW_COUNT),
                "small_files",
                new Table(FACT_COLUMNS, rowCount / 5, SMALL_FILE_ROW_COUNT));
    }

    private void writeFiles(Statement duckDb, Table table, Path directory) throws SQLException, IOException {
        Files.createDirectories(directory);
        for (long firstRow = 0; firstRow < table.rowCount(); firstRow += table.fileRowCount()) {
            Path file = directory.resolve(firstRow + ".parquet");
            if (!Files.exists(file)) {
                long endRow = Math.min(table.rowCount(), firstRow + table.fileRowCount());
                duckDb.execute("COPY (SELECT %s FROM (SELECT range AS id, %d::ubigint AS n FROM range(%d, %d))) TO '%s'"
                        .formatted(table.columns(), rowCount / 10, firstRow, endRow, file));
            }
        }
    }

    private static boolean isTextColumn(int index) {
        return index % 4 == 3;
    }

    private static String getWideColumnName(int index) {
        return (isTextColumn(index) ? "text_" : "number_") + index;
    }
}
