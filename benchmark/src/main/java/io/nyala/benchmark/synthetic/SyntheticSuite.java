package io.nyala.benchmark.synthetic;

import static java.util.Objects.requireNonNull;

import io.nyala.benchmark.suite.QueryAnswer;
import io.nyala.benchmark.suite.QuerySuite;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Tables that DuckDB generates from a seed, and queries over them. Both are SQL resources, in which ${name} stands for a
 * parameter of the data's shape.
 */
public final class SyntheticSuite implements QuerySuite {
    private static final Pattern NAMED_STATEMENT = Pattern.compile("(?ms)^-- name: (\\w+)\\n(.*?);$");
    private static final Pattern PARAMETER = Pattern.compile("\\$\\{(\\w+)}");
    private static final List<String> ORDERS = List.of("entity", "time", "random");
    private static final Map<String, String> COMMON_SHAPE = Map.of(
            "seed", "1",
            "row_group_rows", "245760",
            "compression", "snappy",
            "cardinality", "1",
            "text_length", "1",
            "skew", "3");

    public enum Subject {
        /** The query shapes of ClickBench. */
        CLICKS(Map.of("rows", "12000000", "file_rows", "480000", "order", "entity", "null_fraction", "0")),
        /** The query shapes of the Time Series Benchmark Suite. */
        SENSORS(Map.of("rows", "48000000", "file_rows", "960000", "order", "time", "null_fraction", "0.02")),
        /** Joins of several fact tables with frequent keys and correlated filters, and each other operator on skewed data. */
        MARKET(Map.of("rows", "24000000", "file_rows", "1500000", "order", "time", "null_fraction", "0.02"));

        @SuppressWarnings("ImmutableEnumChecker") // Map.of is immutable.
        private final Map<String, String> defaultShape;

        Subject(Map<String, String> defaultShape) {
            this.defaultShape = defaultShape;
        }
    }

    private final String subjectName;
    private final Map<String, String> shape = new TreeMap<>(COMMON_SHAPE);
    private final List<TableDefinition> tables = new ArrayList<>();

    public SyntheticSuite(Subject subject, Map<String, String> shapeOverrides) throws SQLException {
        subjectName = subject.name().toLowerCase(Locale.ROOT);
        shape.putAll(subject.defaultShape);
        if (!shape.keySet().containsAll(shapeOverrides.keySet())) {
            throw new IllegalArgumentException("the parameters of --shape must be among " + shape.keySet());
        }
        shape.putAll(shapeOverrides);
        if (!ORDERS.contains(getParameter("order"))) {
            throw new IllegalArgumentException("order must be among " + ORDERS + ", not " + getParameter("order"));
        }
        for (Map.Entry<String, String> table : readStatements("tables").entrySet()) {
            tables.add(defineTable(table.getKey(), table.getValue()));
        }
    }

    @Override
    public String getName() {
        return "%s_%08x".formatted(subjectName, (shape.toString() + readStatements("tables")).hashCode());
    }

    @Override
    public List<TableDefinition> listTables() {
        return tables;
    }

    @Override
    public Map<String, String> readQueries() {
        return readStatements("queries");
    }

    @Override
    public String formatFileOptions() {
        return substituteParameters("COMPRESSION ${compression}, ROW_GROUP_SIZE ${row_group_rows}");
    }

    /** A query that reads the view row_indexes defines a fact table, which is split into files of file_rows rows. */
    private TableDefinition defineTable(String name, String query) throws SQLException {
        long rowCount = Long.parseLong(getParameter("rows"));
        int fileCount = query.contains("row_indexes")
                ? Math.toIntExact(Math.ceilDiv(rowCount, Long.parseLong(getParameter("file_rows"))))
                : 1;
        RowScript script = (partIndex, partCount) ->
                formatPrelude(rowCount * partIndex / partCount, rowCount * (partIndex + 1) / partCount)
                        + "INSERT INTO part_rows " + query;
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
            List<ColumnDefinition> columns =
                    QueryAnswer.fetchAnswer(duckDb, formatPrelude(0, 1) + "DESCRIBE " + query).rows().stream()
                            .map(row -> new ColumnDefinition(
                                    row.get(0).toString(), row.get(1).toString().replace("DOUBLE", "DOUBLE PRECISION")))
                            .toList();
            return new TableDefinition(name, columns, fileCount, script);
        }
    }

    private String formatPrelude(long firstRow, long endRow) {
        return substituteParameters(QuerySuite.readResource("/synthetic/macros.sql"))
                + "CREATE VIEW row_indexes AS FROM range(%d, %d) AS indexes (row_index);".formatted(firstRow, endRow);
    }

    private Map<String, String> readStatements(String kind) {
        Map<String, String> statements = new LinkedHashMap<>();
        NAMED_STATEMENT
                .matcher(substituteParameters(
                        QuerySuite.readResource("/synthetic/%s-%s.sql".formatted(subjectName, kind))))
                .results()
                .forEach(match -> statements.put(match.group(1), match.group(2)));
        return statements;
    }

    private String substituteParameters(String text) {
        return PARAMETER.matcher(text).replaceAll(match -> getParameter(match.group(1)));
    }

    private String getParameter(String name) {
        return requireNonNull(shape.get(name), name);
    }
}
